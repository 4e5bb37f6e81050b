package e2e

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/node"
)

func TestRunningServersBringBackWhatABackupLacks(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	alice, bob := g.As("alice"), g.As("bob")
	lost := must(g.Admin.Admin.IssueToken(t.Context(), &api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: "carol"}))
	g.Run("admin", "backup", "b")
	g.Run("admin", "ban", "bob")
	g.Run("admin", "token", "revoke", lost.GetId())
	g.Run("admin", "key", "rotate") // so the servers' own tokens are no good afterwards
	g.Eventually("a store has the new key", func() bool { return len(node.SavedDirectory(g.Process("store-0").Dir).GetKeyIds()) == 2 })

	goBackTo(t, g, "b")
	alice.Run("submit", "--wait", "--", "true")
	refuses(t, bob, "banned", "submit", "--", "true")
	if _, err := g.Admin.As(lost.GetToken()).Tasks.ListTasks(t.Context(), new(api.ListTasksRequest)); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("the revoked token got %v", err)
	}
	g.Run("admin", "unban", "bob")
	g.Kill("store-0")
	startNodes(t, g, "store-0")
	awaitHealthy(g)
	bob.Run("status")
}

func TestMatchmakersElectALeaderWithOneThatMissedARetirement(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	members := named(g, "matchmaker")
	g.Run("admin", "key", "rotate")
	g.Run("admin", "token", "issue", "admin", "admin", "--save", g.Dir+"/client.yaml")
	g.Admin = g.Admin.As(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_ADMIN, Name: "admin"}))
	var state *api.GridState
	g.Eventually("all have the new key", func() bool {
		state = must(g.Admin.Overview.Grid(t.Context(), new(api.GridRequest)))
		for _, n := range state.GetNodes() {
			if n.GetStatus().GetKeyId() != 2 {
				return false
			}
		}
		return true
	})
	absent := members[0]
	if absent == state.GetLeader() {
		absent = members[1]
	}
	g.Kill(absent)
	g.Run("admin", "key", "retire", "--force") // without waiting for the pilot to renew
	for _, name := range members {
		if name != absent {
			g.Eventually(name+" drops the old key", func() bool { return len(node.SavedDirectory(g.Process(name).Dir).GetKeyIds()) == 1 })
		}
	}
	for _, name := range members {
		if name != absent {
			g.Kill(name)
		}
	}
	startNodes(t, g, members...)
	awaitHealthy(g)
}
