package sim

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.org/tess/internal/control/replica/core"
)

// stores stands for all of them, as package logtail makes them behave: they follow the newest leader that has all that they have.
type stores struct {
	down      bool
	leader    uint64 // the term that has claimed them
	confirmed place
	links     map[place]link

	keepers  []*keeper // if there are any, they answer each for itself
	trusting bool      // and a restarted one is believed, as in release 0.9
}

type place struct{ term, index uint64 }

type link struct {
	data       string
	termBefore uint64
}

// An answer waits for the stores.
type answer struct {
	after place
	give  func()
}

func (w *world) addStores() *world {
	w.stores = &stores{links: map[place]link{}}
	return w
}

// note demands that a term and an index name one entry, with one past. It reports whether any era has begun.
func (s *stores) note(e *pb.Entry, termBefore uint64) bool {
	at, is := place{e.GetTerm(), e.GetIndex()}, link{string(e.Data), termBefore}
	if was, ok := s.links[at]; ok && was != is {
		violate("there are two entries at %v", at)
	}
	s.links[at] = is
	return core.Era(max(at.term, s.leader)) > 0
}

// follows reports whether the log that ends at p has all that is confirmed.
func (s *stores) follows(p place) bool { return s.has(p, s.confirmed) }

// has reports whether the log that ends at p has an entry.
func (s *stores) has(p, entry place) bool {
	for p.index > entry.index {
		p = place{s.links[p].termBefore, p.index - 1}
	}
	return p == entry || entry.index == 0
}

func (l *life) place() place { return place{l.reached.GetTerm(), l.reached.GetIndex()} }

func (l *life) onceKept(err error, give func()) {
	if l.stores == nil || err != nil {
		give()
	} else {
		l.waiting = append(l.waiting, answer{l.place(), give})
	}
}

// feed has a leader claim the stores and send them its log. What is on its way arrives even if the leader does not live to hear of that.
func (l *life) feed() {
	l.later(l.upTo(4*tick), l.feed)
	s, sent := l.stores, l.place()
	if _, term := l.core.Leader(); term == 0 || term != sent.term {
		return
	} else if s.keepers != nil {
		l.feedKeepers(sent)
		return
	}
	l.after(l.upTo(2*tick), func() {
		if s.down || sent.term < s.leader || sent.term == s.leader && sent.index < s.confirmed.index {
			return
		} else if !s.follows(sent) {
			violate("%s leads term %d without entry %v, which is confirmed", l.name, sent.term, s.confirmed)
		}
		s.leader, s.confirmed = sent.term, sent
		l.release(sent)
	})
}

// release gives the answers that waited for an entry.
func (l *life) release(sent place) {
	l.later(l.upTo(tick), func() {
		l.waiting = slices.DeleteFunc(l.waiting, func(a answer) bool {
			kept := a.after.term == sent.term && a.after.index <= sent.index
			if kept {
				a.give()
			}
			return kept
		})
	})
}

func (l *life) consult() {
	l.later(time.Second/4, l.consult)
	lives, s := l.core.Question(), l.stores
	if len(lives) == 0 || s.down || l.core.Status().Applied == 0 {
		return
	}
	t := &core.Testimony{Term: s.leader, Committed: &core.Position{Term: s.confirmed.term, Index: s.confirmed.index}}
	if s.keepers != nil {
		t = s.testimonyOfKeepers()
	}
	if t != nil {
		l.later(l.upTo(time.Second), func() { l.core.Testify(lives, t) })
	}
}
