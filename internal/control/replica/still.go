package replica

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A Still is a leader's state as it was at one moment. The member cannot close until all who hold one have released it.
type Still struct {
	Term      uint64
	Committed uint64 // it reflects no entry past this
	Serial    uint64 // it reflects all that one with a lower serial does

	r        *Replica
	snapshot pebble.Reader
	close    func()
	holders  atomic.Int64
}

// Still returns the present state, held once, if this member leads.
func (r *Replica) Still() (_ *Still, err error) {
	s := &Still{r: r, Term: r.Mark().Term}
	if s.Term == 0 || !r.enter() {
		return nil, ErrNotLeader
	}
	r.stills.Lock()
	r.stills.taken++
	s.snapshot, s.Serial = r.disk.Snapshot(), r.stills.taken
	r.stills.Unlock()
	s.close = func() {
		_ = s.snapshot.Close() // never fails
		r.users.Done()
	}
	s.Hold()
	if s.Committed, err = r.Committed(s.Term); err != nil {
		s.Release()
		return nil, err
	}
	return s, nil
}

// Hold adds a holder to a Still that has one.
func (s *Still) Hold() *Still {
	s.holders.Add(1)
	return s
}

// Release undoes a Hold. s may be nil.
func (s *Still) Release() {
	if s != nil && s.holders.Add(-1) == 0 {
		s.close()
	}
}

// View is Replica.View on the state of then. It fails once that leadership has ended.
func (s *Still) View(fn func(pebble.Reader) error) error {
	if _, err := s.r.Committed(s.Term); err != nil {
		return err
	}
	return fn(s.snapshot)
}
