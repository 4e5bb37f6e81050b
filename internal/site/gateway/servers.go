package gateway

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/durable"
)

// servers are the addresses that a gateway last learned. They are kept on disk, since it may restart while no matchmaker answers.
type servers struct {
	Matchmakers []string `json:"matchmakers"`
	All         []string `json:"all"`
}

// serversOf adds the token's matchmakers, with which new pilots begin.
func serversOf(directory *api.Directory, invitation *api.Invitation) *servers {
	matchmakers := api.Addresses(directory.Servers(api.Role_ROLE_MATCHMAKER, ""))
	for _, address := range invitation.GetMatchmakers() {
		if !slices.Contains(matchmakers, address) {
			matchmakers = append(matchmakers, address)
		}
	}
	own, _ := auth.Peek(invitation.GetToken())
	nodes := slices.DeleteFunc(slices.Clone(directory.GetNodes()), func(n *api.Node) bool { // another site may advertise any address, even one inside this site
		return n.GetRole() == api.Role_ROLE_SITE_CACHE && n.GetSite() != own.GetSite()
	})
	return &servers{matchmakers, slices.Concat(api.Addresses(nodes), invitation.GetMatchmakers())}
}

// serversPath differs between grids and sites, and between tokens that name other matchmakers.
func serversPath(invitation *api.Invitation) (string, error) {
	dir, err := os.UserCacheDir()
	claims, _ := auth.Peek(invitation.GetToken())
	id := sha256.Sum256(fmt.Appendf(nil, "%x %q %q", invitation.GetCa(), claims.GetSite(), invitation.GetMatchmakers()))
	return filepath.Join(dir, "tess", fmt.Sprintf("gateway-%.8x.json", id)), err
}

func loadServers(invitation *api.Invitation) *servers {
	var s servers
	if path, err := serversPath(invitation); err == nil {
		if text, err := os.ReadFile(path); err == nil && json.Unmarshal(text, &s) == nil && len(s.Matchmakers) > 0 {
			return &s
		}
	}
	return serversOf(nil, invitation)
}

func (s *servers) save(invitation *api.Invitation) error {
	path, err := serversPath(invitation)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	text, _ := json.Marshal(s) // texts always encode
	return durable.WriteFile(path, text, 0o600)
}
