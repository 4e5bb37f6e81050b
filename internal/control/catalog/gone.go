package catalog

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// The archive is immutable, so the catalogue is the record of what each origin has. Only an admin's word takes a copy off it.

// Copies is what the catalogue knows of where a path of the archive is.
type Copies struct {
	Seen []string // origins that have had it, in any version, and that no admin has said it is gone from
	Gone []string // those that one has

	Stamped  []string // those of Seen that have listed it for a dataset, or read it
	Takers   []string // those of Seen that have taken it over
	Compared []string // those of Takers on whose copies a drain has relied
	Lost     bool     // it is gone from an origin that has had it
}

// IsGoneFrom reports whether an admin's word stands for an origin.
func (c Copies) IsGoneFrom(origin string) bool { return slices.Contains(c.Gone, origin) }

func (p *Place) copies(counts func(*Registration) bool) (c Copies) {
	for _, s := range p.GetRegistrations() {
		if !counts(s) {
			continue
		}
		c.Gone = append(c.Gone, s.GetGone()...)
		keep := func(had []string) []string {
			left := slices.DeleteFunc(slices.Clone(had), func(origin string) bool { return slices.Contains(s.GetGone(), origin) })
			c.Seen, c.Lost = append(c.Seen, left...), c.Lost || len(left) < len(had)
			return left
		}
		c.Stamped = append(c.Stamped, keep(slices.Concat(api.StampedBy(s.GetStamps()), api.StampedBy(s.GetUncompared())))...)
		c.Takers = append(c.Takers, keep(s.GetTakers())...)
		c.Compared = append(c.Compared, keep(s.GetCompared())...)
	}
	c.Gone = slices.DeleteFunc(c.Gone, func(origin string) bool { return slices.Contains(c.Seen, origin) })
	return c
}

// EachUnder calls fn with each path at or under one that the archive has had on more than one user's word.
func EachUnder(r pebble.Reader, top string, fn func(path string, c Copies) error) error {
	return eachUnder(r, top, func(s *Registration) bool { return s.GetClaimant() == "" }, fn)
}

// EachNamedUnder is EachUnder, with the paths that only a user's list has named.
func EachNamedUnder(r pebble.Reader, top string, fn func(path string, c Copies) error) error {
	return eachUnder(r, top, func(*Registration) bool { return true }, fn)
}

func eachUnder(r pebble.Reader, top string, counts func(*Registration) bool, fn func(path string, c Copies) error) error {
	archive, endMark := placesKey("").Text(""), len(record.Key(nil).Text(""))
	ranges := []record.Key{archive.Text(top), record.Key(string(archive) + top + "/")}
	if top == "." {
		ranges = []record.Key{archive}
	}
	for _, under := range ranges {
		err := record.Each(r, under, under.End(), func(key record.Key, p *Place) (bool, error) {
			if !slices.ContainsFunc(p.GetRegistrations(), counts) {
				return true, nil
			}
			return true, fn(string(key[len(archive):len(key)-endMark]), p.copies(counts))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func markGone(tx *record.Txn, g *Gone) {
	for _, path := range g.GetPaths() {
		key, place := placeKey(&api.File{Path: path}), &Place{}
		if !tx.Get(key, place) {
			continue
		}
		for _, s := range place.GetRegistrations() {
			if !slices.Contains(s.GetGone(), g.GetOrigin()) {
				s.Gone = append(s.Gone, g.GetOrigin())
			}
		}
		tx.Put(key, place)
	}
}

func markShown(tx *record.Txn, shown *Shown) {
	for _, id := range shown.GetFiles() {
		entry, place := &api.File{}, &Place{}
		if !tx.Get(fileKey(id), entry) || !tx.Get(placeKey(entry), place) {
			continue
		}
		for _, s := range place.GetRegistrations() {
			if s.GetFile() != id {
				continue
			}
			s.Gone = slices.DeleteFunc(s.Gone, func(origin string) bool { return origin == shown.GetOrigin() })
			if !slices.Contains(s.GetTakers(), shown.GetOrigin()) {
				s.Takers = append(s.Takers, shown.GetOrigin())
			}
			if !shown.GetOnlyListed() && !slices.Contains(s.GetCompared(), shown.GetOrigin()) {
				s.Compared = append(s.Compared, shown.GetOrigin())
			}
		}
		tx.Put(placeKey(entry), place)
	}
}

// seenAgain takes back an admin's word for the origins that have given these stamps.
func (s *Registration) seenAgain(stamps map[string]uint64) {
	s.Gone = slices.DeleteFunc(s.Gone, func(origin string) bool { return stamps[origin] != 0 })
}

// Unchanged reports whether an origin's copy has the stamps that it was seen with for an entry.
func Unchanged(r pebble.Reader, entry *api.File, origin string, now map[string]uint64) (bool, error) {
	place := &Place{}
	_, err := record.Get(r, placeKey(entry), place)
	return slices.ContainsFunc(place.GetRegistrations(), func(s *Registration) bool {
		return s.GetFile() == entry.GetId() && s.GetStamps()[origin] != 0 && !s.changed(origin, now)
	}), err
}

// PathAt returns the path of an origin's replica of an entry, if Rucio has given it another.
func PathAt(r pebble.Reader, entry *api.File, origin string) (string, error) {
	place := &Place{}
	_, err := record.Get(r, placeKey(entry), place)
	for _, s := range place.GetRegistrations() {
		if s.GetFile() == entry.GetId() {
			return s.GetPathsAt()[origin], err
		}
	}
	return "", err
}
