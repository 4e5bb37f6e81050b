package matchmaker

import (
	"fmt"

	"example.org/tess/api"
)

// savesInDoubt names the peers that have stopped or restarted, and on which a server still counts for second copies of its saves.
func savesInDoubt(state *api.GridState, n *api.NodeState) (problems []problem) {
	for _, peer := range state.GetNodes() {
		name := peer.GetNode().GetName()
		if id, counts := n.GetStatus().GetSavesRestOn()[name]; counts && (!peer.GetUp() || peer.GetStatus().GetSavesIncarnation() != id) {
			problems = append(problems, problem{check: checkServer, counting: peer.GetUp(), text: fmt.Sprintf(
				"%s %s has saves or finished pieces that may have one copy, since %s stopped", n.GetNode().GetRole().Word(), n.GetNode().GetName(), name)})
		}
	}
	return problems
}
