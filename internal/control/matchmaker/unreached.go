package matchmaker

import (
	"fmt"
	"slices"

	"example.org/tess/api"
)

// unreached names the regional servers that report, and yet cannot be called, where no other takes their place.
func unreached(state *api.GridState) (texts []string) {
	reached := &api.GridState{Nodes: slices.DeleteFunc(slices.Clone(state.Nodes), func(n *api.NodeState) bool { return n.GetStatus().GetUnreached() })}
	for _, n := range state.Nodes {
		if s := n.Node; n.Up && n.GetStatus().GetUnreached() && !hasStandIn(reached, s) {
			texts = append(texts, fmt.Sprintf("%s %s cannot be reached at %s, and no other in region %s can: check its --advertise and its firewall", s.Role.Word(), s.Name, s.Address, s.Region))
		}
	}
	return texts
}
