package replica

import (
	"errors"
	"io"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.org/tess/internal/control/replica/core"
	"example.org/tess/internal/control/replica/disk"
)

// What a leader offers to those that follow its log without being members.

// An Entry is one of the log's.
type Entry = pb.Entry

// ErrCompacted means that the log no longer has the entries, so the state must be sent.
var ErrCompacted = raft.ErrCompacted

// maxRun bounds the bytes of a Run, unless its one entry is larger.
const maxRun = 1 << 20

// growth is how far the log has got, ahead of the disk.
type growth struct {
	log       *core.Log
	writing   []*Entry // of the newest write, which the log has once it is done
	committed uint64   // the last entry that has been handed to the machines
	grown     chan struct{}
}

func (g *growth) note(out core.Output) {
	if out.Write != nil {
		g.writing = out.Write.Entries
	}
	if out.Apply != nil {
		g.committed = out.Apply.Entries[len(out.Apply.Entries)-1].GetIndex()
	}
	if (out.Write != nil || out.Apply != nil) && g.grown != nil {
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

// After returns the next entries after an index, up to the index last, if this member still leads in term.
// They are given as the members get them: before they are committed, or even on this disk.
func (r *Replica) After(term, index, last uint64) (entries []*Entry, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped || r.leader.term != term {
		return nil, ErrNotLeader
	}
	g := &r.growth
	if written, _ := g.log.LastIndex(); index < min(written, last) { // which cannot fail
		return g.log.Entries(index+1, min(written, last)+1, maxRun)
	}
	size := 0
	for _, e := range g.writing {
		if i := e.GetIndex(); i == index+1+uint64(len(entries)) && i <= last && size < maxRun {
			entries, size = append(entries, e), size+len(e.GetData())
		}
	}
	return entries, nil
}

// ExportTo is Export for a writer that must first know which entry the state reflects.
func (r *Replica) ExportTo(open func(term, index uint64) (io.Writer, error)) error {
	return r.View(func(state pebble.Reader) error {
		applied, err := disk.ReadApplied(state)
		if err != nil || applied == nil {
			return errors.Join(err, ErrNotLeader)
		}
		w, err := open(applied.Position.Term, applied.Position.Index)
		if err != nil {
			return err
		}
		return disk.Export(state, w)
	})
}
