package catalog

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// Used returns the numbers from which SkipIDs and SkipVersions count.
func Used(tx *record.Txn) (files, versions uint64) {
	highest, err := HighestVersion(tx.Batch)
	tx.Check(err)
	return counters(tx).GetFiles(), uint64(highest)
}

// HighestVersion returns the highest that any dataset has had, or that a restore has skipped.
func HighestVersion(r pebble.Reader) (uint32, error) {
	highest, err := VersionFloor(r)
	if err != nil {
		return 0, err
	}
	err = record.Each(r, datasetsKey(), datasetsKey().End(), func(_ record.Key, h *Header) (bool, error) {
		highest = max(highest, h.GetDataset().GetVersion())
		return true, nil
	})
	return highest, err
}

// LastVersion returns the highest version that a name has had, or 0.
func LastVersion(r pebble.Reader, name string) (uint32, error) {
	last, err := newest(r, name, func(*Header) bool { return true })
	return last.GetDataset().GetVersion(), err
}

// restoreSince returns an entry's File.restore. The version floor names a restore, since each one raises it.
func restoreSince(r pebble.Reader, entry *api.File, versionFloor func() (uint32, error)) (uint32, error) {
	if len(entry.GetHash()) > 0 || entry.GetObject() != "" {
		return 0, nil
	}
	floor, err := versionFloor()
	if floor == 0 || err != nil {
		return 0, err
	}
	place := &Place{}
	_, err = record.Get(r, placeKey(entry), place)
	if slices.ContainsFunc(place.GetRegistrations(), func(s *Registration) bool { return s.GetFile() == entry.GetId() && s.GetVersionFloor() == floor }) {
		return 0, err
	}
	return floor, err
}

// RestoreReaders gives a backup's versions the readers that they had in the history which a restore has dropped.
func RestoreReaders(tx *record.Txn, later []*Header) {
	for _, l := range later {
		d, h := l.GetDataset(), new(Header)
		if key := versionKey(d.GetName(), d.GetVersion()); tx.Get(key, h) && h.GetId() == l.GetId() && h.GetSeal() != nil {
			h.Dataset.Group, h.Dataset.SharedWith, h.Seal.Groups = d.GetGroup(), d.GetSharedWith(), l.GetSeal().GetGroups()
			tx.Put(key, h)
		}
	}
}
