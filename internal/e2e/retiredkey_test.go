package e2e

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/node"
)

func TestAKeyStaysRetiredThroughRestoresOfAnEarlierBackup(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	members := named(g, "matchmaker")
	bob := g.Admin.As(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: "bob"}))
	backUpAndRetire(g)
	for range 2 {
		awaitRetirement(g)
		restoreWithNewAdmin(t, g, members)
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

func TestAMemberThatMissedTheNewKeyOfARestoreGetsItWithNoLeader(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	members := named(g, "matchmaker")
	backUpAndRetire(g)
	awaitRetirement(g)
	for _, p := range g.Processes() {
		g.Kill(p.Name)
	}
	restoreWithNewAdmin(t, g, members, "--without", strings.Join(named(g, "store"), ","))
	startNodes(t, g, members...)
	for _, name := range members {
		awaitVoting(g, name)
	}
	g.Signal(members[2], syscall.SIGSTOP)
	g.Eventually("it is silent", func() bool { return standings(g)[members[2]].State == "unreachable" })
	startNodes(t, g, "store-0")
	g.Eventually("the others have only the new key, and have told the leader", func() bool {
		state, err := g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))
		return err == nil && !slices.ContainsFunc(state.GetNodes(), func(n *api.NodeState) bool {
			return slices.Contains(members[:2], n.GetNode().GetName()) && n.GetStatus().GetKeyId() != 2
		})
	})
	g.Kill(members[1]) // it will vote again only when the third has reported to it
	startNodes(t, g, members[1])
	g.Eventually("there is no leader", func() bool {
		s := standings(g)
		return s[members[0]].State == "follower" && s[members[1]].State == "waiting"
	})
	g.Signal(members[2], syscall.SIGCONT)
	for _, name := range members {
		awaitVoting(g, name)
	}
}

func TestAStoreThatJoinedAfterTheBackupOutlivesItsRetiredKey(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 3, 4)
	members, stores := named(g, "matchmaker"), named(g, "store")
	late := stores[3]
	startNodes(t, g, slices.Concat(members, stores[:3])...)
	awaitHealthy(g)
	lateIsUp := func() bool {
		state, _ := g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))
		return slices.ContainsFunc(state.GetNodes(), func(n *api.NodeState) bool { return n.GetNode().GetName() == late && n.GetUp() })
	}
	g.Run("admin", "backup", "b")
	startNodes(t, g, late)
	g.Eventually("it has joined", lateIsUp)
	retireKey(g)
	restoreWithNewAdmin(t, g, members)
	startNodes(t, g, members[0])
	g.Eventually("it is back", lateIsUp)
}

// Bug 8203.
func TestServersReturnToABackupFromBetweenTwoRotations(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 1, 2)
	startAll(t, g)
	g.Run("submit", "--", "true")
	retireKey(g)
	g.Run("admin", "backup", "b")
	g.Run("admin", "key", "rotate")
	hasKeys := func(ids ...uint32) func() bool {
		return func() bool {
			return !slices.ContainsFunc(named(g, "store"), func(name string) bool {
				return !slices.Equal(node.SavedDirectory(g.Process(name).Dir).GetKeyIds(), ids)
			})
		}
	}
	g.Eventually("the stores have the third key", hasKeys(3, 2))
	g.Kill("store-0")
	startNodes(t, g, "store-0") // which then has only what it has saved
	restoreWithNewAdmin(t, g, named(g, "matchmaker"))
	startNodes(t, g, "matchmaker-0")
	g.Eventually("the stores have joined again", hasKeys(2))
}

// backUpAndRetire writes the backup b, and then retires its only key.
func backUpAndRetire(g *gridtest.Grid) {
	g.Run("admin", "backup", "b")
	retireKey(g)
}

func retireKey(g *gridtest.Grid) {
	g.Run("admin", "key", "rotate")
	g.Run("admin", "token", "issue", "admin", "admin", "--save", localgrid.ConfigPath(g.Dir))
	g.Eventually("the key is retired", func() bool { _, _, code := g.Try("admin", "key", "retire"); return code == 0 })
}

func awaitRetirement(g *gridtest.Grid) {
	g.Eventually("a store knows that", func() bool {
		return slices.Equal(node.SavedDirectory(g.Process("store-0").Dir).GetKeyIds(), []uint32{2})
	})
}

// restoreWithNewAdmin empties the members' folders, and restores b into the first.
func restoreWithNewAdmin(t *testing.T, g *gridtest.Grid, members []string, flags ...string) {
	t.Helper()
	wipe(t, g, members...)
	config := localgrid.ConfigPath(g.Dir)
	if err := os.Remove(config); err != nil {
		t.Fatal(err)
	}
	g.Run(restoreInto(g, "b", append(flags, "--backup-only", "--save", config)...)...)
	g.Admin = g.Admin.As(must(client.LoadConfig(config)).Token)
}

func TestARestoreRetiresAKeyBeforeAnyServerHasJoined(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	members := named(g, "matchmaker")
	backUpAndRetire(g)
	restoreWithNewAdmin(t, g, members)
	if keys := node.SavedDirectory(g.Process(members[0]).Dir).GetKeyIds(); !slices.Equal(keys, []uint32{2}) {
		t.Errorf("it starts with the keys %v", keys)
	}
}
