package pebbleio

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Open is pebble.Open, and refuses as corrupt a database that has lost count of its writes.
//
// A manifest's first record lists the tables, and only its second has that count. Pebble takes damage there for a torn tail, and
// counts from the start again. The old keys are then hidden, come back over newer ones as the count passes them, and can make a compaction panic.
func Open(dir string, opts *pebble.Options) (*pebble.DB, error) {
	db, err := pebble.Open(dir, opts)
	if err != nil {
		return nil, err
	}
	if err := checkCount(db); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

func checkCount(db *pebble.DB) error {
	levels, err := db.SSTables()
	next := db.NewBatch() // with no key, it is given the next number and does not use it up
	defer next.Close()
	if err := errors.Join(err, next.LogData(nil, nil), next.Commit(pebble.NoSync)); err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= next.SeqNum() {
			return fmt.Errorf("its manifest has lost count of its writes: %w", pebble.ErrCorruption)
		}
	}
	return nil
}
