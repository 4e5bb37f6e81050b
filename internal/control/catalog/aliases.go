package catalog

import (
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

// Strayed reports whether a pinned entry's path leads to another file at an origin than it did when it was listed.
// It goes by the stamp that is least apt to change while the file stays.
func Strayed(entry *api.File, origin string, now map[string]uint64) bool {
	then := entry.GetStamps()
	for _, key := range []string{origin + api.InodeSuffix, origin + api.MarkSuffix, origin} {
		if then[key] != 0 && now[key] != 0 {
			return then[key] != now[key]
		}
	}
	return then[origin] != 0
}
