package e2e

import (
	"os"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/node"
)

func TestAKeyStaysRetiredThroughRestoresOfAnEarlierBackup(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	config, members := g.Dir+"/client.yaml", named(g, "matchmaker")
	bob := g.Admin.As(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: "bob"}))
	g.Run("admin", "backup", "b")
	g.Run("admin", "key", "rotate")
	g.Run("admin", "token", "issue", "admin", "admin", "--save", config)
	g.Eventually("the key is retired", func() bool { _, _, code := g.Try("admin", "key", "retire"); return code == 0 })
	for range 2 {
		g.Eventually("a store knows that", func() bool {
			return slices.Equal(node.SavedDirectory(g.Process("store-0").Dir).GetKeyIds(), []uint32{2})
		})
		wipe(t, g, members...)
		first := g.Process(members[0])
		if err := os.Remove(config); err != nil {
			t.Fatal(err)
		}
		g.Run("admin", "restore", "b", "--dir", first.Dir, "--name", first.Name, "--address", first.Address, "--save", config)
		g.Admin = g.Admin.As(must(client.LoadConfig(config)).Token)
		startNodes(t, g, members[0])
		g.Eventually("the retired token is refused", func() bool {
			_, err := bob.Tasks.ListTasks(t.Context(), new(api.ListTasksRequest))
			return connect.CodeOf(err) == connect.CodeUnauthenticated
		})
		startNodes(t, g, members[1:]...)
		awaitHealthy(g)
	}
	g.As("carol").Run("status")
}
