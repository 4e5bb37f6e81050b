package localgrid

import (
	"os"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
)

func isRetired(d *api.Directory, token string) bool {
	return !slices.Contains(d.GetKeyIds(), auth.KeyID(token))
}

func isRevoked(d *api.Directory, token string) bool {
	claims, _ := auth.Peek(token) // a damaged one counts as retired
	return slices.Contains(d.GetRevoked(), claims.GetId())
}

// renewAdmin replaces the folder's own admin's token if the grid would refuse it. Whoever has the folder has the matchmakers' keys.
func (g *Grid) renewAdmin() error {
	var newest *api.Grant
	for _, n := range g.spec.Nodes {
		if grant := node.SavedGrant(n.process(g.Dir, nil).Dir); n.matchmaker() && grant.GetDirectory().GetEpoch() > newest.GetDirectory().GetEpoch() {
			newest = grant
		}
	}
	if d := newest.GetDirectory(); d == nil || !isRetired(d, g.Config.Token) && !isRevoked(d, g.Config.Token) {
		return nil
	}
	g.Config.Token = registry.FirstAdminToken(auth.NewKeyring(newest.GetKeys()), "")
	return g.Config.Save(ConfigPath(g.Dir))
}

// dropRefusedTokens removes the join tokens whose key an admin has retired, and the sites' that are revoked, so that they are issued again.
func (g *Grid) dropRefusedTokens(d *api.Directory) error {
	for _, n := range g.spec.Nodes {
		path := n.tokenPath(g.Dir)
		invitation, err := auth.ReadInvitation("@" + path)
		if err == nil && !n.Later && (isRetired(d, invitation.Token) || !n.server() && isRevoked(d, invitation.Token)) {
			if err := os.Remove(path); err != nil {
				return err
			}
		}
	}
	return nil
}
