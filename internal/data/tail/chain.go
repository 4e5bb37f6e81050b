// Package tail is a store's copy of the matchmakers' log: one state, and the entries after it.
//
// A store follows the leader as a Raft follower would, but neither votes nor applies, and cannot read what it keeps.
// Package logtail is the other end.
package tail

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

var (
	errFenced = errors.New("this store follows another leader, or has changed since it was looked at")
	errGap    = errors.New("this store lacks the entry before those")
)

// A Chain says what a store holds, and decides what it takes. It does no I/O. The zero Chain is an empty disk.
type Chain struct {
	leader, committed *api.TailPoint // replaced, never changed
	base              *api.TailPoint
	terms             []term // from the base on
	last, certain     uint64

	// These are on no disk, since a disk that has been put back would bring them back too.
	life    uint64
	vouched *api.TailPoint // the last leader that has vouched for this life
}

// Revive returns the chain as a new process would read it. life must not be 0, nor have been used before.
func (c *Chain) Revive(life uint64) *Chain {
	revived := c.Clone()
	revived.life, revived.vouched = life, nil
	return revived
}

// A term is a run of entries, which ends where the next begins.
type term struct{ number, first uint64 }

// Clone returns a Chain that later changes do not touch.
func (c *Chain) Clone() *Chain {
	clone := *c
	clone.terms = slices.Clone(c.terms)
	return &clone
}

// Standing describes the chain.
func (c *Chain) Standing() *api.TailStanding {
	s := &api.TailStanding{Leader: c.leader, Committed: c.committed, Base: c.base, Life: c.life}
	s.Current = c.vouched != nil && c.vouched.CompareGroup(c.committed) == 0
	if c.base != nil {
		s.Last, s.Certain = c.base.At(c.termAt(c.last), c.last), c.base.At(c.termAt(c.certain), c.certain)
	}
	return s
}

// termAt takes an index from the base's to the last.
func (c *Chain) termAt(index uint64) uint64 {
	i, found := slices.BinarySearchFunc(c.terms, index, func(t term, index uint64) int { return cmp.Compare(t.first, index) })
	if !found {
		i--
	}
	return c.terms[i].number
}

// Holds reports whether the chain has an entry, or a state that is past it.
func (c *Chain) Holds(p *api.TailPoint) bool {
	return c.base != nil && p.CompareGroup(c.base) == 0 && (p.Index < c.base.Index || p.Index <= c.last && c.termAt(p.Index) == p.Term)
}

// Append takes a leader's message or, with an error, leaves the chain as it was. It reports whether there is anything to sync.
func (c *Chain) Append(m *api.TailAppend) (changed bool, err error) {
	if !proto.Equal(m.Leader, c.leader) && (m.Leader.Compare(c.leader) <= 0 || !c.standsAs(m.Claim)) {
		return false, errFenced
	}
	if life := m.Claim.GetLife(); life != 0 && life != c.life { // what it said then may have been followed by an entry that it has now forgotten
		return false, errFenced
	}
	if m.After != nil && !c.Holds(m.After) {
		return false, errGap
	}
	if m.Vouches != 0 && m.Vouches == c.life && m.Committed != nil {
		c.vouched = m.Leader
	}
	return c.take(m), nil
}

func (c *Chain) standsAs(seen *api.TailStanding) bool {
	now := c.Standing()
	return seen != nil && proto.Equal(seen.Leader, now.Leader) && proto.Equal(seen.Committed, now.Committed) && proto.Equal(seen.Last, now.Last)
}

// take is Append for a message that has been accepted, now or before a restart. Entries that follow no longer from the base are passed over.
func (c *Chain) take(m *api.TailAppend) (changed bool) {
	if m.Leader.Compare(c.leader) > 0 {
		c.leader, changed = m.Leader, true
	}
	if m.Committed.Compare(c.committed) > 0 {
		c.committed, changed = m.Committed, true
	}
	if m.After == nil || !c.Holds(m.After) {
		return changed
	}
	index := m.After.Index
	for _, e := range m.Entries {
		index++
		switch {
		case c.Holds(c.base.At(e.Term, index)):
		case index == c.base.Index: // the state is committed, so these have been overwritten since
			return changed
		default:
			c.terms = slices.DeleteFunc(c.terms, func(t term) bool { return t.first >= index })
			if c.terms[len(c.terms)-1].number != e.Term {
				c.terms = append(c.terms, term{e.Term, index})
			}
			c.last, changed = index, true
		}
	}
	c.certain = min(c.last, max(c.certain, min(index, m.Committed.GetIndex())))
	return changed
}

// MayRebase returns an error unless the leader has claimed the chain. It reports whether a state at base would be any news.
func (c *Chain) MayRebase(leader, base *api.TailPoint) (news bool, err error) {
	if leader == nil || !proto.Equal(leader, c.leader) || base.CompareGroup(leader) != 0 {
		return false, errFenced
	}
	return base.Compare(c.base) > 0, nil
}

// Rebase takes a committed state. The entries after it stay, if they follow from it.
func (c *Chain) Rebase(head *api.TailStanding) {
	c.take(&api.TailAppend{Leader: head.Leader, Committed: head.Committed})
	base := head.Base
	first := []term{{base.Term, base.Index}}
	if c.Holds(base) && base.Index >= c.base.Index { // an earlier index in a later term is of a history that has gone on without these
		c.terms = append(first, slices.DeleteFunc(c.terms, func(t term) bool { return t.first <= base.Index })...)
		c.certain = max(c.certain, base.Index)
	} else {
		c.terms, c.last, c.certain = first, base.Index, base.Index
	}
	c.base = base
}

// Next picks from a message that was once taken the entries that follow index, as far as the chain still has them.
func (c *Chain) Next(m *api.TailAppend, index uint64) []*api.TailEntry {
	if m.After == nil || m.After.Index > index || index-m.After.Index >= uint64(len(m.Entries)) {
		return nil
	}
	entries := m.Entries[index-m.After.Index:]
	for i, e := range entries {
		if !c.Holds(m.After.At(e.Term, index+1+uint64(i))) {
			return entries[:i]
		}
	}
	return entries
}
