package logtail

import (
	"math"
	"slices"
	"sync/atomic"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
)

// One site's stores may confirm entries by themselves, and go back to a snapshot together with a small group's disks. Nothing there
// then shows that the group has grown since, and the old group would serve beside the new. So a new member gets a vote only once
// stores at two sites have the entry that admitted it. An old disk either has that entry, and waits to hear from the new member,
// or lacks it, and then the other site's store speaks against it, or is silent and is waited for (witness.go).

const growthText = "a new matchmaker gets a vote only once stores at two sites know of it. Start the stores, or make room on them. If one is gone for good, run `tess admin quorum lost NAME`"

// A Spread says how far the log is at two sites. Its methods never wait, so Raft's loop may call them.
type Spread struct{ held, wanted atomic.Uint64 }

// Reaches reports whether an entry is there, and otherwise has it sent.
func (s *Spread) Reaches(index uint64) bool {
	s.wanted.Store(index)
	return s.held.Load() >= index
}

func (o *office) nodes(passes func(*store) bool) (nodes []*api.Node) {
	for _, s := range o.stores {
		if passes(s) {
			nodes = append(nodes, s.node)
		}
	}
	return nodes
}

// spread returns how far stores at two sites have the log. Nothing is waited for if the roster has only one site.
func (o *office) spread() (index uint64) {
	if !placement.Apart(o.nodes(o.seated)) {
		return math.MaxUint64
	}
	for _, s := range o.stores {
		if s.held > index && placement.Apart(o.nodes(func(other *store) bool { return other.held >= s.held })) {
			index = s.held
		}
	}
	return index
}

// spreadTo has the log up to an index sent to a second site, if the keepers are all at one.
func (o *office) spreadTo(index uint64) {
	chosen := slices.Clip(o.nodes(func(s *store) bool { return s.chosen }))
	if index <= o.spread() || placement.Apart(chosen) {
		return
	}
	for _, s := range o.stores {
		if placement.Apart(append(chosen, s.node)) {
			s.owed = max(s.owed, index)
		}
	}
}
