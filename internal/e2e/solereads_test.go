package e2e

import (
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
