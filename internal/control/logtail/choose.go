package logtail

import (
	"maps"
	"slices"

	"example.org/tess/api"
)

// A source is a state that a restore could begin with.
type source struct {
	at     *api.TailPoint
	ledger *Ledger
}

// furthest names the stores that have the furthest log, if any has one.
//
// An entry was told only when two stores had it and, after it, an entry of the telling leader's term. Every log that ends at or past
// that entry has all that was committed before it. It may also end in entries that never were, whose proposers got no answer.
func furthest(heard map[string]*api.TailStanding) (names []string) {
	var last *api.TailPoint
	for _, name := range slices.Sorted(maps.Keys(heard)) {
		if p := heard[name].GetLast(); p.Compare(last) > 0 {
			last, names = p, []string{name}
		} else if p != nil && p.Compare(last) == 0 {
			names = append(names, name)
		}
	}
	return names
}

// outruns reports whether a backup has all that the stores have, and more. One that was saved from an old disk can be further, and lack that.
func (backup source) outruns(heard map[string]*api.TailStanding) bool {
	for _, s := range heard {
		group := backup.at.CompareGroup(s.GetCommitted()) // a store that has heard a later group can no longer speak against this one
		if backup.at.Compare(s.GetLast()) <= 0 || group < 0 || group == 0 && backup.ledger.lacks(s.Committed, backup.at) {
			return false
		}
	}
	return backup.ledger.GetSuccession() == nil
}

// forkedFrom names the stores that have been told of a committed entry which cannot be in one history with a state.
func (s source) forkedFrom(heard map[string]*api.TailStanding) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(heard)), func(name string) bool {
		committed := heard[name].Committed
		return committed == nil || committed.CompareGroup(s.at) != 0 || !s.ledger.contradicts(committed, s.at)
	})
}

// outranBy reports whether a store that the restore did not know has more of the old group's log than it found.
func (f *Forebear) outranBy(name string, store *api.TailStanding) bool {
	return f != nil && store.Last.CompareGroup(f.End) == 0 && store.Last.Compare(f.End) > 0 && !slices.Contains(f.Without, name)
}

// successor returns the ledger of the group that goes on from a state. floor is an epoch above those that only unheard stores know.
func (s source) successor(heard map[string]*api.TailStanding, floor uint64) *Ledger {
	l := &Ledger{Epoch: max(s.at.Epoch+1, floor), Required: true, Roster: s.ledger.GetRoster(), Succession: new(Succession)}
	for _, name := range slices.Sorted(maps.Keys(heard)) {
		standing := heard[name]
		l.Epoch = max(l.Epoch, standing.Leader.GetEpoch()+1)
		l.Succession.Stores = append(l.Succession.Stores, name)
		if standing.Last.Compare(l.Succession.Of) > 0 {
			l.Succession.Of = standing.Last
		}
	}
	return l
}

// date makes a succession give way to an old group that is at work after nowMs.
func (s *Succession) date(heard map[string]*api.TailStanding, nowMs int64) {
	s.MadeMs = nowMs
	for _, name := range s.Stores {
		s.LedMs = append(s.LedMs, heard[name].LedMs)
	}
}

// overtaken reports whether a store, which was asked at askedMs, shows that the grid has gone on since the restore.
func (s *Succession) overtaken(name string, store *api.TailStanding, askedMs int64) bool {
	switch i := slices.Index(s.GetStores(), name); {
	case s.GetDrill():
		return true
	case i >= 0:
		return store.Last.Compare(s.Of) > 0 || i < len(s.LedMs) && store.LedMs > s.LedMs[i]
	case s.GetMadeMs() == 0:
		return false
	}
	// Each span is by one clock. If that has jumped, the worst is that the restore must be made again with the store in reach.
	unled := store.NowMs - store.LedMs
	return store.LedMs != 0 && unled >= 0 && unled < askedMs-s.MadeMs
}

// emptied names the stores that may have had more than they have: their log is damaged, or their disk is empty.
func emptied(heard map[string]*api.TailStanding) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(heard)), func(name string) bool { return !forgot(heard[name]) })
}

func forgot(s *api.TailStanding) bool { return s.GetDamaged() || s.GetLeader() == nil }
