package disk

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A Machine is a deterministic state machine. It is registered under a tag
// from 'a' to 'z', and every key it writes must begin with that tag.
//
// The methods of all of a member's machines are called one at a time. A
// machine whose memory is read from elsewhere does its own locking.
type Machine interface {
	// Restore drops the machine's memory and rebuilds it from r. It is called
	// at start and again whenever a snapshot has replaced the database. r is
	// valid only during the call.
	Restore(r pebble.Reader) error

	// Apply executes one committed command. b is an indexed batch, shared with
	// neighbouring commands and other machines, so reads through it see every
	// earlier command. now is the leader's clock and never decreases.
	//
	// result goes to the proposer, once b is in the database. A refused command
	// is a result, and must leave b untouched. A non-nil err means the disk
	// failed; it stops the member.
	Apply(b *pebble.Batch, now time.Time, cmd []byte) (result any, err error)
}

// A Flusher is a Machine that defers writes. Flush is called once before each
// batch is committed. Where batches end differs between members, so it must
// not change what the database finally holds.
type Flusher interface {
	Flush(b *pebble.Batch) error
}

// A Notifier is a Machine that wants to know when the commands applied so far
// have become visible in the database.
type Notifier interface {
	Committed()
}
