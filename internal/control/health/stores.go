// Package health keeps what a leader has learned of how well pilots and stores work, and says which are fit for more.
// None of it is logged, and it has no clock: a new leader learns it again.
package health

import (
	"cmp"
	"fmt"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/syntax/units"
)

// Stores is how some stores stand together, given that each output needs two of them, at two sites.
type Stores struct {
	Listed  int
	Up      int
	Lone    bool  // some are up, and cannot commit an output between them
	Full    bool  // those that have room cannot, so no job should start
	Largest int64 // the object that two could hold if they were empty; 0 if one that is away or nearly full may be larger than it seems
}

// SurveyStores judges the stores among some servers by what they last said.
func SurveyStores(nodes []*api.NodeState) (s Stores) {
	var sizes []int64
	unknown := false
	for _, n := range nodes {
		if n.GetNode().GetRole() != api.Role_ROLE_STORE {
			continue
		}
		status := n.GetStatus()
		if n.GetUp() {
			s.Up++
		}
		unknown = unknown || !n.GetUp() || status.GetFull() || status.GetFreeBytes() == 0 || placement.SpaceOf(status).BelowReserve() < 0
		sizes = append(sizes, cmp.Or(status.GetLargestDiskBytes(), status.GetUsedBytes()+status.GetFreeBytes()))
	}
	all, roomy := placement.Stores(nodes), placement.Stores(nodes, func(n *api.NodeState) bool { return !n.GetStatus().GetFull() })
	s.Listed, s.Full = len(all), len(roomy) < len(all) && !placement.Suffice(roomy, all)
	s.Lone = s.Up > 0 && !placement.Suffice(placement.Stores(nodes, (*api.NodeState).GetUp), all)
	if slices.Sort(sizes); !unknown && len(sizes) >= 2 {
		s.Largest = sizes[len(sizes)-2]
	}
	return s
}

// TooLarge says why an output of that size could never be stored, or is empty if it could.
// That is its job's fault, or the job would run for ever.
func (s Stores) TooLarge(bytes int64) string {
	if s.Largest == 0 || bytes <= s.Largest {
		return ""
	}
	return fmt.Sprintf("its outputs take %s, and no two stores hold more than %s each", units.Size(bytes).Human(), units.Size(s.Largest).Human())
}
