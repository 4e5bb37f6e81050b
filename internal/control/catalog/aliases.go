package catalog

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// A dataset counts one name of each file. Every other name that its listing saw is an alias: it is registered like any
// path, so that it means what was last seen there, and the dataset finds it by name but never gives it to a job unasked.

func aliasesKey(dataset uint64) record.Key { return record.Key("cl").U64(dataset) }

// addAliases changes nothing if it is repeated.
func addAliases(tx *record.Txn, a *Append) error {
	h, known := a.draft(tx)
	if err := a.checkKey(h); err != nil || h.GetDataset().GetVersion() > 0 {
		return err
	}
	if !known {
		h.Id = newDatasetID(tx)
	}
	for _, f := range a.GetFiles() {
		key, ids := aliasesKey(h.GetId()).Text(f.GetPath()), registerProven
		if tx.Get(key, &Registration{}) {
			continue
		} else if f.GetObject() != "" {
			ids = registering(false)
		}
		tx.Put(key, &Registration{File: ids(tx, a.claimant(), []*api.File{f})[0]})
		h.Dataset.Aliases++
	}
	tx.Put(draftKey(a.GetOwner(), a.GetKey()), h)
	return nil
}

// alias returns nil if the dataset has no such alias.
func (h *Header) alias(r pebble.Reader, name string) (*api.File, error) {
	if h.GetDataset().GetAliases() == 0 {
		return nil, nil
	}
	s := &Registration{}
	if found, err := record.Get(r, aliasesKey(h.GetId()).Text(name), s); !found {
		return nil, err
	}
	return File(r, s.GetFile())
}

// A name that was chosen among equals may be the link, and move. So its entry is pinned: it gets its first hash only if
// some origin still has there the file that was listed, or if all the names that it was chosen from still have the same bytes.

// PinHolds reports whether an origin's stamps are those of the file that a pinned entry was listed with.
// It goes by those that are least apt to change while the file stays. A cluster may have gained or lost copies.
func PinHolds(entry *api.File, origin string, now map[string]uint64) bool {
	then, same, numbered := entry.GetStamps(), false, false
	for key, number := range now {
		if api.StampOrigin(key) != origin || !api.IsInodeStamp(key) {
			continue
		} else if then[key] != 0 && then[key] != number {
			return false
		}
		same, numbered = same || then[key] == number, true
	}
	if numbered && slices.ContainsFunc(slices.Collect(maps.Keys(then)), func(key string) bool { return api.StampOrigin(key) == origin && api.IsInodeStamp(key) }) {
		return same
	}
	for _, key := range []string{origin + api.MarkSuffix, origin} {
		if then[key] != 0 && now[key] != 0 {
			return then[key] == now[key]
		}
	}
	return false
}

// OtherNames returns all those that a pinned and unread entry stands for, or none if they are not all known.
func OtherNames(r pebble.Reader, id uint64) ([]string, error) {
	entry, err := File(r, id)
	if err != nil || !entry.GetPinned() || len(entry.GetHash()) > 0 {
		return nil, err
	}
	place := &Place{}
	_, err = record.Get(r, placeKey(entry), place)
	for _, s := range place.GetRegistrations() {
		if s.GetFile() == id && len(s.GetOtherNames()) <= api.MostOtherNames {
			return s.GetOtherNames(), err
		}
	}
	return nil, err
}

// pinFits reports whether a sighting may share an unread entry, as far as pins go. One user's word pins none that others have listed.
func (s *Registration) pinFits(entry *api.File, v sighting) bool {
	if entry.GetPinned() {
		return slices.ContainsFunc(api.StampedBy(v.stamps), func(origin string) bool { return PinHolds(entry, origin, v.stamps) })
	}
	return !v.pinned || v.claimant == "" || v.claimant == s.GetClaimant()
}

// pin applies a sighting's pin, if it has one, and reports whether the entry has changed.
func (s *Registration) pin(entry *api.File, v sighting) bool {
	if !v.pinned || len(entry.GetHash()) > 0 {
		return false
	}
	s.OtherNames = api.AddOtherNames(s.GetOtherNames(), v.otherNames...)
	if entry.GetPinned() && v.claimant != "" {
		return false
	}
	entry.Stamps, entry.Pinned = v.stamps, true
	return true
}
