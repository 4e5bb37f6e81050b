package fence

import (
	"hash/maphash"

	"golang.org/x/sys/unix"
)

// Without a tracer, nothing tells the fence that a signal has had the kernel drop its answer to a send and ask again.
// Such a repeat equals an earlier send of its thread's, so every send that does is refused.

// mostSends bounds the memory of those. Any beyond are refused too.
const mostSends = 1 << 20

type sends struct {
	refused func()
	seed    maphash.Seed
	made    map[uint64]bool
}

// RefuseRepeats comes before each program. refused is called for each such send, and is nil for a program that is traced.
func (f *Fence) RefuseRepeats(refused func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.untraced = nil; refused != nil {
		f.untraced = &sends{refused, maphash.MakeSeed(), map[uint64]bool{}}
	}
}

// admit needs the fence's lock. There need be no sends.
func (s *sends) admit(thread int, r request) error {
	if s == nil || !r.sends {
		return nil
	}
	sum := maphash.Comparable(s.seed, struct {
		int
		request
	}{thread, r})
	if s.made[sum] || len(s.made) == mostSends {
		s.refused()
		return unix.EIO
	}
	s.made[sum] = true
	return nil
}
