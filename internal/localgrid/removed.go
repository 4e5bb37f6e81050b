package localgrid

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
)

// leaveOutRemoved keeps the servers that an admin has removed from starting, since they would exit at once.
// It goes by the newest directory in the nodes' folders: a matchmaker may be among them, so none can be asked yet.
func (s *Spec) leaveOutRemoved(dir string) {
	var newest *api.Directory
	for _, n := range s.Nodes {
		if d := node.SavedDirectory(n.process(dir, nil).Dir); d.GetEpoch() > newest.GetEpoch() {
			newest = d
		}
	}
	for i, n := range s.Nodes {
		if invitation, err := auth.ReadInvitation("@" + n.tokenPath(dir)); err == nil && n.server() && newest.Node(n.Name) == nil {
			claims, _ := auth.Peek(invitation.GetToken()) // the server reports a damaged one
			s.Nodes[i].Later = slices.Contains(newest.GetRevoked(), claims.GetId())
		}
	}
}
