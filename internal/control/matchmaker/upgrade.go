package matchmaker

import (
	"slices"

	"example.org/tess/api"
)

// vocabulary counts the releases since the first that have added commands to the log. A member stops at a command that it
// does not know, and members are upgraded one at a time, so a leader holds the new ones back until upgraded says so.
const vocabulary = 1

// upgraded reports whether no matchmaker is known to lack one of this build's commands.
func upgraded(nodes []*api.NodeState) bool {
	return !slices.ContainsFunc(nodes, func(n *api.NodeState) bool {
		return n.GetNode().GetRole() == api.Role_ROLE_MATCHMAKER && n.GetStatus() != nil && n.GetStatus().GetVocabulary() < vocabulary
	})
}
