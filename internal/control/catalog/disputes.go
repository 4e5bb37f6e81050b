package catalog

import (
	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/record"
)

func disputesKey() record.Key { return record.Key("cx") }

func (d *Dispute) key() record.Key { return disputesKey().U64(d.GetFile()).Text(d.GetOrigin()) }

func (d *Dispute) apply(tx *record.Txn) {
	if d.GetOver() {
		tx.Delete(d.key())
	} else {
		tx.Put(d.key(), d)
	}
}

// Stands reports whether a dispute has been logged, and is not over.
func (d *Dispute) Stands(r pebble.Reader) (bool, error) { return record.Get(r, d.key(), &Dispute{}) }

// EachDispute calls fn with those that stand, until it returns false.
func EachDispute(r pebble.Reader, fn func(*Dispute) bool) error {
	return record.Each(r, disputesKey(), disputesKey().End(), func(_ record.Key, d *Dispute) (bool, error) { return fn(d), nil })
}
