package replica

import (
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.org/tess/internal/control/replica/core"
)

// What a leader offers to those that follow its log without being members.

// An Entry is one of the log's.
type Entry = pb.Entry

// ErrCompacted means that the log no longer has the entries, so the state must be sent.
var ErrCompacted = raft.ErrCompacted

// maxRun bounds the bytes of a Run, unless its one entry is larger.
const maxRun = 1 << 20

// growth is how far the log has got.
type growth struct {
	log       *core.Log
	committed uint64 // the last entry that has been handed to the machines
	grown     chan struct{}
}

func (g *growth) note(out core.Output) {
	if out.Apply != nil {
		g.committed = out.Apply.Entries[len(out.Apply.Entries)-1].GetIndex()
	}
	if out.Apply != nil && g.grown != nil {
		close(g.grown)
		g.grown = nil
	}
}

// Committed returns an index past which no reader can have seen anything, if this member still leads in term.
func (r *Replica) Committed(term uint64) (uint64, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped || r.leader.term != term {
		return 0, ErrNotLeader
	}
	return r.growth.committed, nil
}

// Holds reports whether the log on disk still has an entry, or begins right after it.
func (r *Replica) Holds(term, index uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.growth.log.Holds(&core.Position{Term: term, Index: index})
}

// FirstAfter returns the index of the first entry of a later term, or of the earliest that the log has kept.
func (r *Replica) FirstAfter(term uint64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	log := r.growth.log // none of these calls fails within its bounds
	first, _ := log.FirstIndex()
	last, _ := log.LastIndex()
	return first - 1 + uint64(sort.Search(int(last+2-first), func(i int) bool { t, _ := log.Term(first - 1 + uint64(i)); return t > term }))
}

// Grown returns a channel that is closed when Committed or After may have more to say.
func (r *Replica) Grown() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.growth.grown == nil {
		r.growth.grown = make(chan struct{})
	}
	return r.growth.grown
}

// After returns the next entries after an index, up to a committed one, if this member still leads in term.
func (r *Replica) After(term, index, last uint64) ([]*Entry, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped || r.leader.term != term {
		return nil, ErrNotLeader
	}
	if last = min(last, r.growth.committed); index >= last {
		return nil, nil
	}
	return r.growth.log.Entries(index+1, last+1, maxRun)
}
