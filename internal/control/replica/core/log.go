package core

import (
	"log/slog"
	"maps"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	entryOverhead = 256      // charged to each entry, so that a bound on bytes bounds their number
	cachedBytes   = 32 << 20 // of the newest entries stay in memory
)

// A Log is the index, in memory, of the entries that are safely on disk.
type Log struct {
	read       func(lo, hi uint64) ([]*pb.Entry, error)
	base       slot   // the newest entry that was compacted away
	baseIndex  uint64 // its index
	slots      []slot // slots[i] describes entry baseIndex+1+i
	uncachedTo uint64
	lastChange uint64
	removals   map[uint64]uint64 // the indexes of those that leave an even number of voters, by the id removed
}

type slot struct {
	term  uint64
	end   uint64    // running total of entries' sizes
	entry *pb.Entry // nil once it must be read from disk
}

// NewLog returns an empty index of the entries after base. read fetches those from lo up to hi.
func NewLog(base *Position, read func(lo, hi uint64) ([]*pb.Entry, error)) *Log {
	l := &Log{read: read}
	l.Reset(base)
	return l
}

// Reset forgets every entry, and continues after base.
func (l *Log) Reset(base *Position) {
	*l = Log{read: l.read, base: slot{term: base.GetTerm()}, baseIndex: base.GetIndex(), removals: map[uint64]uint64{}}
}

// Append adds e, dropping any entries from its index on.
func (l *Log) Append(e *pb.Entry) {
	index := e.GetIndex()
	if index <= l.lastIndex() {
		maps.DeleteFunc(l.removals, func(_, at uint64) bool { return at >= index })
	}
	l.slots = l.slots[:index-l.baseIndex-1]
	end := l.at(index-1).end + entryOverhead + uint64(len(e.GetData()))
	l.slots = append(l.slots, slot{term: e.GetTerm(), end: end, entry: e})
	if e.GetType() == pb.EntryConfChange {
		l.lastChange = index
		if id, ok := leavesEven(e); ok {
			l.removals[id] = index
		} else {
			delete(l.removals, id) // a late request to join can bring an id back
		}
	}
	l.uncachedTo = min(max(l.uncachedTo, l.baseIndex), index-1)
	for end-l.at(l.uncachedTo).end > cachedBytes {
		l.uncachedTo++
		l.at(l.uncachedTo).entry = nil
	}
}

// Holds reports whether the log reaches p, with p's term.
func (l *Log) Holds(p *Position) bool {
	term, err := l.Term(p.GetIndex())
	return err == nil && term == p.GetTerm()
}

func (l *Log) at(index uint64) *slot {
	if index == l.baseIndex {
		return &l.base
	}
	return &l.slots[index-l.baseIndex-1]
}

func (l *Log) lastIndex() uint64 { return l.baseIndex + uint64(len(l.slots)) }

func (l *Log) last() *Position {
	return &Position{Term: l.at(l.lastIndex()).term, Index: l.lastIndex()}
}

// bytesTo is the size of the entries up to and including index.
func (l *Log) bytesTo(index uint64) uint64 { return l.at(index).end - l.base.end }

// indexAt returns the last index for which bytesTo is at most size.
func (l *Log) indexAt(size uint64) uint64 {
	return l.baseIndex + uint64(sort.Search(len(l.slots), func(i int) bool { return l.slots[i].end-l.base.end > size }))
}

func (l *Log) compact(index uint64) {
	s, n := *l.at(index), index-l.baseIndex
	clear(l.slots[:n])
	l.base, l.baseIndex, l.slots = slot{term: s.term, end: s.end}, index, l.slots[n:]
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.baseIndex:
		return 0, raft.ErrCompacted
	case index > l.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.at(index).term, nil
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.baseIndex + 1, nil }

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.lastIndex(), nil }

// Entries implements raft.Storage.
func (l *Log) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	switch {
	case lo <= l.baseIndex:
		return nil, raft.ErrCompacted
	case hi > l.lastIndex()+1:
		return nil, raft.ErrUnavailable
	}
	if before := l.bytesTo(lo - 1); l.bytesTo(hi-1)-before > maxSize {
		hi = max(lo, l.indexAt(before+maxSize)) + 1
	}
	if l.at(lo).entry == nil {
		return l.read(lo, hi)
	}
	entries := make([]*pb.Entry, 0, hi-lo)
	for i := lo; i < hi; i++ {
		entries = append(entries, l.at(i).entry)
	}
	return entries, nil
}

// storage completes a Log to a raft.Storage.
type storage struct {
	*Log
	c *Core
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	b := s.c.ballot
	return &pb.HardState{Term: new(b.Term), Vote: new(b.Vote), Commit: new(b.Commit)},
		s.c.applied.GetMembership().confState(), nil
}

// Snapshot is only a description. The driver streams the state beside the message.
func (s storage) Snapshot() (*pb.Snapshot, error) { return s.c.applied.snapshot(), nil }

func (a *Applied) snapshot() *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Index: new(a.Position.Index), Term: new(a.Position.Term), ConfState: a.Membership.confState(),
	}}
}

// before reports whether a log that ends at p is less fresh than one that ends at q.
func (p *Position) before(q *Position) bool {
	return p.GetTerm() < q.GetTerm() || p.GetTerm() == q.GetTerm() && p.GetIndex() < q.GetIndex()
}

func raftLogger(l *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(l.Handler(), slog.LevelDebug)}
}
