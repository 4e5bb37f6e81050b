package e2e

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/bugtest"
)

func TestASoleMatchmakerAnswersReadsAfterARestartWithOneStoreUp(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 1, 3)
	startAll(t, g)
	g.Run("submit", "--", "true")
	sole := named(g, "matchmaker")[0]
	for _, name := range append(named(g, "store")[1:], sole) {
		g.Kill(name)
	}
	startNodes(t, g, sole)
	awaitRefusal(t, g, "until two stores have a copy")
	_, err := g.Admin.WithPatience(3*time.Second).Tasks.ListTasks(t.Context(), new(api.ListTasksRequest))
	bugtest.Shows(t, connect.CodeOf(err) == connect.CodeUnavailable, "2392: users cannot read the queue", err)
}

func TestASoleMatchmakerThatHasRestartedCanRemoveTwoLostStores(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 1, 5)
	sole, stores := named(g, "matchmaker")[0], named(g, "store")
	join := func(names ...string) {
		startNodes(t, g, names...)
		for _, name := range names {
			g.Eventually(name+" has joined", func() bool { out, _, _ := g.Try("grid"); return strings.Contains(out, name) })
		}
	}
	join(sole, stores[0], stores[1], stores[2])
	g.Run("submit", "--", "true")
	for _, name := range []string{sole, stores[1], stores[2]} {
		g.Kill(name)
	}
	join(sole, stores[3], stores[4])
	var said string
	g.Eventually("the leader has asked the new stores", func() bool {
		var code int
		_, said, code = g.Try("admin", "node", "remove", stores[1])
		return code == 0 || strings.Contains(said, "still counting")
	})
	bugtest.Shows(t, strings.Contains(said, "still counting"), "4701: the new stores wait for the leader, and that for the removal", said)
}
