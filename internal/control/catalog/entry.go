package catalog

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// An entry is shared by every dataset that lists its file, so that the file is cached once. Hence nothing that a
// listing says may make an entry harder to read: its size and adler32 never change, and a listing that might be
// of other bytes, or might be wrong, gets an entry of its own.

// maxRegistrations bounds the work of registering a path that users disagree about.
const maxRegistrations = 8

// Register returns the files' ids. A file that is already known keeps its id, and so its warmth. Tasks frozen
// before a file got a new entry keep the old. claimant is the user on whose word alone the files exist, if any.
func Register(tx *record.Txn, claimant string, files ...*api.File) []uint64 {
	return register(tx, claimant, false, files)
}

func register(tx *record.Txn, claimant string, strict bool, files []*api.File) []uint64 {
	c := counters(tx)
	ids := make([]uint64, len(files))
	for i, f := range files {
		stamps := f.GetStamps()
		f.Stamps = nil
		place := &Place{}
		tx.Get(placeKey(f), place)
		s := place.match(tx, f, stamps, strict)
		if s == nil {
			c.Files++
			f.Id, s = c.GetFiles(), &Registration{File: c.GetFiles(), Claimant: claimant}
			tx.Put(fileKey(f.GetId()), f)
			place.add(s)
		} else if s.GetClaimant() != claimant {
			s.Claimant = ""
		}
		if claimant == "" {
			place.settleOn(tx, s, f.GetSize())
		}
		s.stamp(stamps)
		tx.Put(placeKey(f), place)
		ids[i] = s.GetFile()
	}
	tx.Put(countersKey(), c)
	return ids
}

// match finds the newest entry that f can be a listing of, and adds f's origins to it.
func (p *Place) match(tx *record.Txn, f *api.File, stamps map[string]uint64, strict bool) *Registration {
	for _, s := range slices.Backward(p.GetRegistrations()) {
		entry := &api.File{}
		tx.Get(fileKey(s.GetFile()), entry)
		if !s.fits(entry, f, stamps) || strict && s.unproven(entry, f, stamps) {
			continue
		}
		if AddOrigins(entry, f) {
			tx.Put(fileKey(entry.GetId()), entry)
		}
		return s
	}
	return nil
}

// fits reports whether nothing tells a listing from the registration's entry.
func (s *Registration) fits(entry, f *api.File, stamps map[string]uint64) bool {
	sameSum := f.Adler32 != nil && entry.Adler32 != nil && f.GetAdler32() == entry.GetAdler32() ||
		f.Adler32 == nil && (entry.Adler32 == nil || len(entry.GetHash()) > 0) // a hash proves the sum
	return entry.GetSize() == f.GetSize() && sameSum && !s.replaced(stamps)
}

// unproven reports, of a listing that fits, whether only its size ties it to bytes that were read from the archive before.
func (s *Registration) unproven(entry, f *api.File, stamps map[string]uint64) bool {
	for origin := range stamps {
		if _, known := s.GetStamps()[origin]; known {
			return false
		}
	}
	return f.Adler32 == nil && len(entry.GetHash()) > 0
}

// add appends a registration, and if there are too many forgets the oldest claim, or else the oldest.
func (p *Place) add(s *Registration) {
	if len(p.GetRegistrations()) == maxRegistrations {
		i := max(slices.IndexFunc(p.GetRegistrations(), func(old *Registration) bool { return old.GetClaimant() != "" }), 0)
		p.Registrations = slices.Delete(p.Registrations, i, i+1)
	}
	p.Registrations = append(p.Registrations, s)
}

// settleOn makes s the newest, and forgets entries of another size, which a later file of that size must not revive.
func (p *Place) settleOn(tx *record.Txn, s *Registration, size int64) {
	p.Registrations = append(slices.DeleteFunc(p.Registrations, func(other *Registration) bool {
		entry := &api.File{}
		return other == s || tx.Get(fileKey(other.GetFile()), entry) && entry.GetSize() != size
	}), s)
}

func (s *Registration) replaced(stamps map[string]uint64) bool {
	for origin, stamp := range stamps {
		if old, known := s.GetStamps()[origin]; known && old != stamp {
			return true
		}
	}
	return false
}

func (s *Registration) stamp(stamps map[string]uint64) {
	for origin, stamp := range stamps {
		if s.Stamps == nil {
			s.Stamps = map[string]uint64{}
		}
		s.Stamps[origin] = stamp
	}
}

// AddOrigins adds to an entry the origins of a second listing of its file, and reports whether any was new.
func AddOrigins(entry, f *api.File) (changed bool) {
	if len(entry.GetOrigins()) == 0 {
		return false
	}
	if len(f.GetOrigins()) == 0 {
		entry.Origins = nil
		return true
	}
	for _, origin := range f.GetOrigins() {
		if !slices.Contains(entry.GetOrigins(), origin) {
			entry.Origins, changed = append(entry.Origins, origin), true
		}
	}
	return changed
}

func setHash(tx *record.Txn, req *api.SetHashRequest) ([]byte, error) {
	var f api.File
	if !tx.Get(fileKey(req.GetFile()), &f) {
		return nil, record.Refuse(record.ErrNotFound, "the catalogue has no file %d", req.GetFile())
	}
	if len(f.GetHash()) == 0 {
		f.Hash = req.GetHash()
		tx.Put(fileKey(f.GetId()), &f)
	}
	place := &Place{}
	tx.Get(placeKey(&f), place)
	for _, s := range place.GetRegistrations() {
		if s.GetFile() == f.GetId() && bytes.Equal(f.GetHash(), req.GetHash()) {
			s.Claimant = ""
			s.stamp(req.GetStamps())
			s.seenAgain(req.GetStamps())
			tx.Put(placeKey(&f), place)
		}
	}
	return f.GetHash(), nil
}

// Lookup finds what a path in the archive means to a user: its newest entry, passing over those that rest on
// another user's word alone unless there is nothing else. It returns nil if there is none.
func Lookup(r pebble.Reader, path, user string) (*api.File, error) {
	place := &Place{}
	if found, err := record.Get(r, placeKey(&api.File{Path: path}), place); !found {
		return nil, err
	}
	registrations := place.GetRegistrations()
	for _, s := range slices.Backward(registrations) {
		if s.countsFor(user) {
			return File(r, s.GetFile())
		}
	}
	return File(r, registrations[len(registrations)-1].GetFile())
}

func (s *Registration) countsFor(user string) bool {
	return s.GetClaimant() == "" || s.GetClaimant() == user
}
