package catalog

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

func TestOnlyAnUnreadEntryFromBeforeARestoreNamesIt(t *testing.T) {
	f := newFixture(t)
	change := func(edit func(*record.Txn)) {
		tx := &record.Txn{Batch: f.db.NewIndexedBatch()}
		edit(tx)
		f.check(tx.Batch.Commit(nil))
	}
	add := func(path string) (id uint64) {
		change(func(tx *record.Txn) { id = registerProven(tx, "", []*api.File{{Path: path, Size: 10}})[0] })
		return id
	}
	restore := func() { change(func(tx *record.Txn) { SkipVersions(tx, 1000) }) }
	want := func(id uint64, restore uint32) {
		t.Helper()
		entry, err := File(f.db, id)
		if f.check(err); entry.GetRestore() != restore {
			t.Errorf("%v should name restore %d", entry, restore)
		}
	}
	early := add("early")
	want(early, 0)
	restore()
	late := add("late")
	want(early, 1000)
	want(late, 0)
	f.apply(&Command{Kind: &Command_SetHash{&api.SetHashRequest{File: early, Hash: []byte{1}}}})
	restore()
	want(early, 0)
	want(late, 2000)
}
