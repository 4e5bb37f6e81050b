package catalog

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// These are the rules of a proven append. A cache may hold the bytes of any entry that has been read, so a listing
// shares such an entry only on proof: a sound stamp that was seen with those bytes, or their hash. An adler32 is none.

// A sighting is a listed file, with what the origins have said of it.
type sighting struct {
	*api.File
	stamps   map[string]uint64
	hash     []byte   // that it has just been found to have
	lagging  []string // origins that still have an earlier version
	floor    uint32   // Counters.version_floor
	claimant string

	pinned     bool
	otherNames []string
}

func (p *Place) sight(f *api.File, floor uint32, claimant string) sighting {
	v := sighting{File: f, stamps: f.GetStamps(), hash: f.GetHash(), floor: floor, claimant: claimant}
	v.pinned, v.otherNames = f.GetPinned() && f.Adler32 == nil && len(v.stamps) > 0, f.GetOtherNames()
	if !v.agreed() && len(p.GetRegistrations()) > 0 {
		v.lagging = p.lagging(v)
	}
	return v
}

// agreed reports whether every copy that has a stamp was just read, and all had the same bytes.
func (v sighting) agreed() bool { return len(v.hash) > 0 && string(v.hash) != api.CopiesDiffer }

// registerProven is register under these rules.
func registerProven(tx *record.Txn, claimant string, files []*api.File) []uint64 {
	c := counters(tx)
	ids := make([]uint64, len(files))
	allNew, err := AllNew(tx.Batch, files)
	tx.Check(err)
	for i, f := range files {
		place := &Place{}
		if !allNew {
			tx.Get(placeKey(f), place)
		}
		v := place.sight(f, c.GetVersionFloor(), claimant)
		pathsAt := f.GetPathsAt()
		f.Stamps, f.Pinned, f.OtherNames, f.Hash, f.PathsAt = nil, false, nil, nil, nil
		if len(v.lagging) > 0 {
			f.Origins = slices.DeleteFunc(api.StampedBy(v.stamps), func(o string) bool { return slices.Contains(v.lagging, o) })
		}
		s, entry, _ := place.find(v, func(id uint64) *api.File {
			entry := &api.File{}
			tx.Get(fileKey(id), entry)
			return entry
		})
		switch {
		case s == nil:
			c.Files++
			f.Id, entry = c.GetFiles(), f
			s = &Registration{File: f.GetId(), Claimant: claimant, Lagging: v.lagging, VersionFloor: v.floor}
			tx.Put(fileKey(f.GetId()), f)
			place.add(s)
		case AddOrigins(entry, f):
			tx.Put(fileKey(entry.GetId()), entry)
		}
		proto.Merge(s, &Registration{PathsAt: pathsAt})
		if len(entry.GetHash()) == 0 && entry.Adler32 == nil && v.agreed() && len(api.StampedBy(v.stamps)) > 1 {
			entry.Hash = v.hash
			tx.Put(fileKey(entry.GetId()), entry)
		}
		if s.pin(entry, v) {
			tx.Put(fileKey(entry.GetId()), entry)
		}
		if s.GetClaimant() != claimant {
			s.Claimant = ""
		}
		if claimant == "" {
			place.settleOn(tx, s, f.GetSize())
			s.seenAgain(v.stamps)
		}
		s.note(v, len(entry.GetHash()) > 0)
		tx.Put(placeKey(f), place)
		ids[i] = s.GetFile()
	}
	tx.Put(countersKey(), c)
	return ids
}

// AllNew reports whether one look shows that the files' paths all differ, and that none has been listed before. It does for a new folder.
func AllNew(r pebble.Reader, files []*api.File) (none bool, _ error) {
	var last record.Key
	for _, f := range files {
		key := placeKey(f)
		if bytes.Compare(last, key) >= 0 {
			return false, nil
		}
		last = key
	}
	if last == nil {
		return true, nil
	}
	none = true
	err := record.Scan(r, placeKey(files[0]), last.End(), func(record.Key, []byte) (bool, error) {
		none = false
		return false, nil
	})
	return none, err
}

// find returns the entry that a sighting shares, if any. It also reports whether more evidence could change that.
// A path means what was last listed there, and one user's word may not move an entry ahead of others. So such a
// listing shares none that lies behind what the path means to that user, unless both have the same bytes.
func (p *Place) find(v sighting, read func(id uint64) *api.File) (_ *Registration, _ *api.File, doubt bool) {
	s, entry, doubt := p.newestFit(v, read)
	if s == nil || v.claimant == "" {
		return s, entry, doubt
	}
	for _, later := range slices.Backward(p.GetRegistrations()) {
		if later == s || later.countsFor(v.claimant) && len(entry.GetHash()) > 0 && bytes.Equal(entry.GetHash(), read(later.GetFile()).GetHash()) {
			return s, entry, doubt
		} else if later.countsFor(v.claimant) {
			break
		}
	}
	return nil, nil, doubt
}

func (p *Place) newestFit(v sighting, read func(id uint64) *api.File) (_ *Registration, _ *api.File, doubt bool) {
	superseded := false
	for _, s := range slices.Backward(p.GetRegistrations()) {
		if slices.ContainsFunc(api.StampedBy(v.stamps), func(o string) bool { return s.changed(o, v.stamps) }) {
			superseded = true
			continue
		}
		entry := read(s.GetFile())
		switch some, all := s.confirmed(v); {
		case !s.fits(entry, v.File, v.stamps):
		case len(entry.GetHash()) == 0 && !s.pinFits(entry, v):
			doubt = doubt || len(v.stamps) == 0
		case len(entry.GetHash()) == 0:
			// A restore may have dropped the hash of an entry that is older than it, and left its bytes in the caches.
			if s.GetVersionFloor() == v.floor && !slices.ContainsFunc(api.StampedBy(v.stamps), func(o string) bool { return s.lags(o) != slices.Contains(v.lagging, o) }) {
				return s, entry, doubt
			}
		case len(v.hash) > 0:
			if bytes.Equal(v.hash, entry.GetHash()) {
				return s, entry, false
			}
		case slices.ContainsFunc(api.StampedBy(v.stamps), func(o string) bool { return s.GetStamps()[o] == 0 && !s.lags(o) }):
			doubt = true // a copy that was never compared may be the newer one
		case all || some && !superseded:
			return s, entry, doubt || !all
		default:
			doubt = true
		}
	}
	return nil, nil, doubt
}

// confirmed reports whether sound stamps that were seen with the entry's bytes are still there: some of them,
// and all that the sighting has from those origins.
func (s *Registration) confirmed(v sighting) (some, all bool) {
	all = true
	for _, origin := range api.StampedBy(v.stamps) {
		weak, mark := origin+api.WeakSuffix, origin+api.MarkSuffix
		if s.GetStamps()[origin] == 0 {
			continue
		}
		sound := s.GetStamps()[weak] == 0 && v.stamps[weak] == 0
		some, all = some || sound, all && sound && s.GetStamps()[mark] == v.stamps[mark]
	}
	return some, some && all
}

// seen returns the stamps among which an origin's are, or nil if it gave none.
func (s *Registration) seen(origin string) map[string]uint64 {
	for _, stamps := range []map[string]uint64{s.GetStamps(), s.GetUncompared()} {
		if stamps[origin] != 0 {
			return stamps
		}
	}
	return nil
}

// changed reports whether an origin's copy is not the one that it had.
func (s *Registration) changed(origin string, now map[string]uint64) bool {
	old := s.seen(origin)
	return slices.ContainsFunc([]string{origin, origin + api.MarkSuffix}, func(key string) bool { return old[key] != 0 && now[key] != 0 && old[key] != now[key] })
}

func (s *Registration) lags(origin string) bool {
	return slices.Contains(s.GetLagging(), origin) && s.GetStamps()[origin] == 0
}

// lagging returns the origins whose copy has stayed as it was while another's changed, and has not changed since.
// When one of those changes, nothing says which version is the newer, so all must agree at the first read.
func (p *Place) lagging(v sighting) []string {
	origins := api.StampedBy(v.stamps)
	for _, s := range slices.Backward(p.GetRegistrations()) {
		known := slices.DeleteFunc(slices.Clone(origins), func(o string) bool { return s.seen(o) == nil })
		if len(known) == 0 || !s.countsFor(v.claimant) {
			continue
		}
		moved := slices.ContainsFunc(known, func(o string) bool { return s.changed(o, v.stamps) && !s.lags(o) })
		lagging := slices.DeleteFunc(known, func(o string) bool { return s.changed(o, v.stamps) || !moved && !s.lags(o) })
		if len(lagging) == len(origins) { // the newer version is gone
			return nil
		}
		return lagging
	}
	return nil
}

// note keeps a sighting's stamps. Those of a copy that has never been compared with the entry's bytes can show a change, but prove nothing.
func (s *Registration) note(v sighting, read bool) {
	proved, uncompared := map[string]uint64{}, &Registration{Stamps: s.GetUncompared()}
	for key, stamp := range v.stamps {
		origin := api.StampOrigin(key)
		if api.IsInodeStamp(key) { // only a pin needs these
			continue
		} else if s.GetStamps()[origin] != 0 || v.agreed() || !read && !s.lags(origin) {
			proved[key] = stamp
		} else {
			uncompared.stamp(map[string]uint64{key: stamp})
		}
	}
	s.Uncompared = uncompared.GetStamps()
	s.stamp(proved)
}

// Doubtful reports whether a file of the archive may be one that has been read, and its stamps do not settle it,
// or whether a mirror seems to lag: a stamp also changes with a file's mode or disk.
func Doubtful(r pebble.Reader, f *api.File, claimant string) (bool, error) {
	_, doubt, lags, err := foresee(r, f, claimant)
	return doubt || lags, err
}

// SetApart keeps a listed file from sharing an entry that has been read, if there was no time to settle a doubt by its hash.
func SetApart(r pebble.Reader, f *api.File, claimant string) error {
	shared, doubt, _, err := foresee(r, f, claimant)
	if doubt && len(f.GetHash()) == 0 && len(shared.GetHash()) > 0 {
		f.Hash = []byte(api.CopiesDiffer) // which equals no entry's, and is never kept
	}
	return err
}

// foresee returns the entry that a listed file would share, if any.
func foresee(r pebble.Reader, f *api.File, claimant string) (shared *api.File, doubt, lags bool, _ error) {
	place := &Place{}
	if found, err := record.Get(r, placeKey(f), place); !found {
		return nil, false, false, err
	}
	floor, failure := VersionFloor(r)
	v := place.sight(f, floor, claimant)
	_, shared, doubt = place.find(v, func(id uint64) *api.File {
		entry, err := File(r, id)
		if err != nil {
			failure = err
		}
		return entry
	})
	return shared, doubt, len(v.lagging) > 0, failure
}

// Unread reports whether a listed file would have an entry with neither hash nor adler32.
func Unread(r pebble.Reader, f *api.File, claimant string) (bool, error) {
	entry, _, _, err := foresee(r, f, claimant)
	return f.Adler32 == nil && len(entry.GetHash()) == 0, err
}

// Past is what the catalogue knows of the copies of a file's path.
type Past struct {
	Copies
	Read      bool     // an entry of the file's size has a hash
	Unstamped bool     // the file is an entry that no origin has been seen with, or that not all have told of
	LeftOut   []string // origins that had no say in the entry's first read
	Expected  []string // those of them that may have had its file
}

// Expects reports whether an origin has been seen with the path, or none has listed it and it may be the one, or it has yet to have its say.
func (past Past) Expects(origin string) bool {
	return !past.IsGoneFrom(origin) && (len(past.Stamped) == 0 || slices.Contains(past.Seen, origin) || slices.Contains(past.Expected, origin))
}

// PastOf takes an entry or a listed file.
func PastOf(r pebble.Reader, f *api.File) (past Past, _ error) {
	place := &Place{}
	if _, err := record.Get(r, placeKey(f), place); err != nil {
		return past, err
	}
	past.Copies = place.copies(func(*Registration) bool { return true })
	for _, s := range place.GetRegistrations() {
		other, err := File(r, s.GetFile())
		if err != nil {
			return past, err
		}
		past.Unstamped = past.Unstamped || s.GetFile() == f.GetId() && (len(s.GetStamps()) == 0 || s.GetStamps()[api.UnheardStamp] != 0)
		for key := range s.GetStamps() {
			if origin, ok := strings.CutSuffix(key, api.LeftOutSuffix); ok && s.GetFile() == f.GetId() {
				past.LeftOut = append(past.LeftOut, origin)
				if s.GetStamps()[origin+api.ExpectedSuffix] != 0 {
					past.Expected = append(past.Expected, origin)
				}
			}
		}
		past.Read = past.Read || other.GetSize() == f.GetSize() && len(other.GetHash()) > 0
	}
	return past, nil
}

// Lags reports whether an origin's copy is one that an entry was made to replace, and is not known to have the same bytes.
func Lags(r pebble.Reader, entry *api.File, origin string, stamps map[string]uint64) (bool, error) {
	place := &Place{}
	_, err := record.Get(r, placeKey(entry), place)
	for _, s := range place.GetRegistrations() {
		if len(entry.GetHash()) == 0 || s.GetStamps()[origin] == 0 || s.changed(origin, stamps) {
			continue
		}
		if seen, err := File(r, s.GetFile()); err != nil || bytes.Equal(seen.GetHash(), entry.GetHash()) {
			return false, err
		}
	}
	return slices.ContainsFunc(place.GetRegistrations(), func(s *Registration) bool {
		return s.GetFile() == entry.GetId() && s.lags(origin) && !s.changed(origin, stamps)
	}), err
}

// Vouched reports whether an entry has been read, or still stands on more than one user's word.
func Vouched(r pebble.Reader, id uint64) (bool, error) {
	entry, err := File(r, id)
	if err != nil {
		return false, err
	}
	place := &Place{}
	_, err = record.Get(r, placeKey(entry), place)
	return len(entry.GetHash()) > 0 || slices.ContainsFunc(place.GetRegistrations(), func(s *Registration) bool { return s.GetFile() == id && s.GetClaimant() == "" }), err
}
