package blockstore

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"example.org/tess/api"
)

// The leader binds a job on the warmth that it has heard of, and the job's pin takes a message to arrive. So a store that
// consults a leader evicts in two steps. It condemns a segment, and Changes asks for it. The leader either retains the
// file, because a bound job reads it, or stops counting the segment as warm, in one step between two bindings. Only
// then does Settle drop the segment. Until then it can be read, and any use of it is a reprieve: the job that
// uses it may have been bound after the leader answered.

// A evictionState is how far a segment is on its way out.
type evictionState uint8

const (
	kept evictionState = iota
	condemned
	asked // for, in the last Changes
)

const (
	// A 128th of a store, up to maxHeadroom, is freed before it is needed, so that most writes wait for no answer.
	headroomShare = 128
	maxHeadroom   = 4 << 30
	// retainFor is how long a file that the leader has retained is passed over, unless it is unpinned.
	retainFor = time.Second
)

// asking is the part of a Store that waits on the leader. It is guarded by Store.mu.
type asking struct {
	patience time.Duration // 0 if there is no leader to ask
	headroom int64
	expected int64 // by Expect

	condemned segment // heads a list, oldest first
	leaving   int64   // their sizes
	awaited   int64   // what calls of Reserve are waiting for
	unasked   int64   // bytes that were evicted without leave
	// unanswered is since when the leader has owed an answer; zero if it owes none.
	unanswered time.Time
	answered   chan struct{} // closed and replaced by each Settle
	// retained holds since when. Only Settle forgets them, so they last through an outage.
	retained map[uint64]time.Time
}

// Consult makes evictions wait for the leader's leave from now on. Once the leader has
// owed an answer for patience, and until it gives one, Reserve does not.
func (s *Store) Consult(patience time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.patience, s.headroom = patience, min(s.capacity/headroomShare, maxHeadroom)
}

// Expect says how much may be written before the leader could answer. If that is more than the headroom, it is freed ahead of need.
func (s *Store) Expect(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.expected = bytes
}

// Unasked returns how many bytes have been evicted without the leader's leave since Consult.
func (s *Store) Unasked() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unasked
}

// Silence returns for how long the leader has owed an answer.
func (s *Store) Silence() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.silence()
}

func (s *Store) silence() time.Duration {
	if s.unanswered.IsZero() {
		return 0
	}
	return time.Since(s.unanswered)
}

func (s *Store) mustAsk(need Need) bool {
	return s.patience > 0 && need != Overdue && (need < saving || need == saving && s.silence() < s.patience)
}

// evictUnasked drops condemned segments until the rest fit in limit.
func (s *Store) evictUnasked(limit int64) {
	before := s.used
	var bound []uint64
	for s.used > limit && s.leaving > 0 {
		seg := s.condemned.next
		if id := seg.file.id; s.ranks[id] == api.Rank_RANK_PINNED || !s.retained[id].IsZero() {
			bound = append(bound, id)
		}
		s.drop(seg)
	}
	if s.patience > 0 {
		s.unasked += before - s.used
	}
	if len(bound) > 0 {
		s.log.Warn("a checkpoint has taken the room of running jobs' inputs", "files", slices.Compact(bound))
	}
}

func (s *Store) condemn(seg *segment) {
	seg.evictionState = condemned
	seg.moveTo(&s.condemned)
	s.leaving += seg.size()
	s.markDirty(seg.file)
	if s.unanswered.IsZero() {
		s.unanswered = time.Now()
	}
}

// uncondemn takes seg off the account of what is leaving, whether it stays or has left.
func (s *Store) uncondemn(seg *segment) {
	if seg.evictionState != kept {
		seg.evictionState = kept
		s.leaving -= seg.size()
	}
}

// ask marks f's condemned segments as asked for, and reports whether it has any. unask undoes that.
func (f *file) ask() bool { return f.changeEvictionStates(condemned, asked) }
func (f *file) unask()    { f.changeEvictionStates(asked, condemned) }

func (f *file) changeEvictionStates(from, to evictionState) (changed bool) {
	for _, seg := range f.segments {
		if seg != nil && seg.evictionState == from {
			seg.evictionState, changed = to, true
		}
	}
	return changed
}

// Settle takes the leader's answer to the last Changes. It evicts what that asked for, except from the files that were retained.
func (s *Store) Settle(retained []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(s.retained, func(_ uint64, since time.Time) bool { return now.Sub(since) > retainFor })
	for _, id := range retained {
		s.retained[id] = now
		s.retell(cmp.Or(s.files[id], &file{id: id})) // the leader has ignored its parts, even if it has gone since
	}
	for seg := range s.condemned.list {
		if !s.retained[seg.file.id].IsZero() {
			s.enqueue(seg)
		} else if seg.evictionState == asked {
			s.drop(seg)
		}
	}
	s.unanswered = now
	if s.leaving == 0 {
		s.unanswered = time.Time{}
	}
	close(s.answered)
	s.answered = make(chan struct{})
}

// Retain keeps files as if the leader had retained them, until it next answers.
func (s *Store) Retain(files []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for _, id := range files {
		s.retained[id] = now
		s.requeue(id, true)
	}
}

// AwaitAnswer returns when a write that met ErrEvicting is worth trying again, or ctx has ended.
func (s *Store) AwaitAnswer(ctx context.Context) {
	s.mu.Lock()
	answered, since := s.answered, s.unanswered
	s.mu.Unlock()
	if since.IsZero() {
		return
	}
	select {
	case <-answered:
	case <-ctx.Done():
	}
}
