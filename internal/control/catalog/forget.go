package catalog

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/record"
)

// The entries of outputs and uploads outlive their objects, for as long as a task or a dataset names them.

func tombstonedKeys() record.Key { return record.Key("cb") }

// placesKey starts the keys of all the files in the objects whose names start so.
func placesKey(objects string) record.Key { return record.Key("cp" + objects) }

// MarkDeleted notes that a task's outputs are gone, if the catalogue has any.
func MarkDeleted(tx *record.Txn, b *Tombstoned) {
	tx.Check(record.Scan(tx.Batch, placesKey(b.GetObjects()), placesKey(b.GetObjects()).End(), func(record.Key, []byte) (bool, error) {
		tx.Put(tombstonedKeys().Text(b.GetObjects()), b)
		return false, nil
	}))
}

// ListTombstoned returns what MarkDeleted has noted and Forget has yet to drop.
func ListTombstoned(r pebble.Reader) (all []*Tombstoned, err error) {
	err = record.Each(r, tombstonedKeys(), tombstonedKeys().End(), func(_ record.Key, b *Tombstoned) (bool, error) {
		all = append(all, b)
		return true, nil
	})
	return all, err
}

// Objects calls fn with each object that has entries, and whose name starts with prefix.
func Objects(r pebble.Reader, prefix string, fn func(object string) error) error {
	var last []byte
	return record.Scan(r, placesKey(prefix), placesKey(prefix).End(), func(key record.Key, _ []byte) (bool, error) {
		object, _, _ := bytes.Cut(key[len(placesKey("")):], []byte{0})
		if bytes.Equal(object, last) {
			return true, nil
		}
		last = slices.Clone(object)
		return true, fn(string(object))
	})
}

func forget(tx *record.Txn, objects string) (more bool) {
	var keys []record.Key
	places := 0
	tx.Check(record.Each(tx.Batch, placesKey(objects), placesKey(objects).End(), func(key record.Key, place *Place) (bool, error) {
		keys, places = append(keys, slices.Clone(key)), places+1
		for _, s := range place.GetRegistrations() {
			keys = append(keys, fileKey(s.GetFile()))
		}
		return places < PageSize, nil
	}))
	if places < PageSize {
		keys = append(keys, tombstonedKeys().Text(objects))
	}
	for _, key := range keys {
		tx.Delete(key)
	}
	return places == PageSize
}
