package logtail

import (
	"errors"
	"maps"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
)

// Matchmakers whose disks may be old ask the stores whether anything has been confirmed that they lack. One zone's stores may have
// old disks too, since a machine goes back to its snapshot whole, and nothing on a disk shows that. What a store can say is whether
// a leader in office has told it how far the log is committed since its process began. Only then has it surely forgotten nothing.
//
// An entry is hidden if neither of the two stores that confirmed it speaks of it. So while every store answers, one zone's old disks
// hide nothing. While one zone is silent, all the others must be current. If they have all restarted, the matchmakers wait for
// the silent ones or for an operator: their disks are then just as they would be if the silent zone had confirmed more with one that has gone back.

// A word is what a store's answer is worth.
type word int

const (
	silent    word = iota // it has not answered, or has spoken against the asker
	forgetful             // it has lost its copy
	restarted             // its disk may be an old one
	current               // it knows of every entry that it has helped to confirm
)

// worth weighs a store's answer to a member of this office's group.
func (o *office) worth(name string, s *api.TailStanding) word {
	switch asked := o.store(name); {
	case s.Current && s.Committed.CompareGroup(o.self) == 0:
		return current
	case forgot(s) && asked.node != nil && o.seated(asked):
		return forgetful
	}
	return restarted
}

// suspects returns the stores that could have confirmed an entry of which none has spoken. Those that are not on this roster may be on a later one.
// A paused leader may have had twins confirm one since they testified, so the leader of a new era doubts them as the testimony did.
// That of release 0.9 does not, and would elect a leader that only an operator could put in office.
func (o *office) suspects(said func(*store) word) map[*store]bool {
	found := o.hiders(said)
	for _, name := range o.twins(said) {
		if s := o.stores[name]; o.unproven && !o.mixed && !s.excused {
			found[s] = true
		}
	}
	return found
}

// hiders returns the stores that are silent or have lost their copy, and that could hide an entry with some other.
// One that an operator has removed or declared lost is not waited for, though it may be that other.
// One that has more of the group before the restore is not claimed, but has shown a disk with nothing of this group, as a new store does.
func (o *office) hiders(answer func(*store) word) map[*store]bool {
	said := func(s *store) word {
		if errors.Is(s.trouble, errOutran) && !o.seated(s) {
			return restarted
		}
		return answer(s)
	}
	found, all := map[*store]bool{}, slices.AppendSeq(slices.Clone(o.removed), maps.Values(o.stores))
	nobodyAnswers := o.count(func(s *store) bool { return said(s) > silent }) == 0
	for _, s := range o.stores {
		accomplice := func(other *store) bool {
			bothHarmed := max(said(s), said(other)) <= forgetful
			return other.zone != s.zone && (bothHarmed || said(s) == silent && said(other) < current)
		}
		if !s.excused && said(s) <= forgetful && (nobodyAnswers || slices.ContainsFunc(all, accomplice)) && !o.stillLost(s, said) {
			found[s] = true
		}
	}
	return found
}

// stillLost reports whether a store's mark of loss is good, though the disk that has it may be old. The seated stores would have
// confirmed the entry that cleared it, and so know of it, unless they are twins that have gone back without that store.
func (o *office) stillLost(s *store, said func(*store) word) bool {
	elsewhere := func(twin string) bool { return placement.Apart([]*api.Node{s.node, o.stores[twin].node}) }
	return o.ledger.GetRoster().hasLost(s.node.Name) && o.twoZones(o.seated) && !slices.ContainsFunc(o.twins(said), elsewhere)
}

// twins returns the stores that are not current, and may have confirmed an entry with another such of their site, and gone back with it.
// Today's zones do not rule that out. Any store that is not current may have been removed while it was down, in entries that
// only the twins had, and stores may have joined at other sites.
func (o *office) twins(said func(*store) word) (names []string) {
	sure := slices.Clip(o.nodes(func(s *store) bool { return said(s) == current && o.seated(s) }))
	for name, s := range o.stores {
		isTwin := func(other *store) bool {
			pair := []*api.Node{s.node, other.node}
			if other == s || max(said(s), said(other)) == current || placement.Apart(pair) {
				return false
			}
			zone := zoning(append(sure, pair...), false)
			return zone(s.node) == "" || zone(s.node) != zone(other.node)
		}
		if o.count(isTwin) > 0 {
			names = append(names, name)
		}
	}
	return slices.Sorted(slices.Values(names))
}
