package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/tail"
	"example.org/tess/internal/localgrid/gridtest"
)

func TestOutputsAreReadAfterABusyLeaderHasDiedWithTheSecondStore(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	awaitHealthy(g)
	stores := named(g, "store")
	g.Kill(stores[0])
	done := g.Run("submit", "--wait", "--", "echo", "kept")
	later := must(strconv.ParseUint(g.Run("submit", "--wait", "--", "true"), 10, 64))
	leader := must(g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))).GetLeader()
	logged := func() (bytes int64) {
		for _, name := range must(filepath.Glob(filepath.Join(g.Process(stores[2]).Dir, tail.Folder, "*"))) {
			if info, err := os.Stat(name); err == nil {
				bytes += info.Size()
			}
		}
		return bytes
	}
	const size = 100_000
	before := logged()
	g.Signal(stores[1], syscall.SIGSTOP)
	ctx, giveUp := context.WithCancel(t.Context())
	unanswered := g.Command(ctx, "submit", "--", "echo", strings.Repeat("x", size))
	must(0, unanswered.Start())
	g.Eventually("one store has the next task", func() bool { return logged() > before+size })
	g.Kill(leader)
	g.Kill(stores[1])
	giveUp()
	_ = unanswered.Wait() // which says that it was killed
	g.Run("get", done, t.TempDir())
	if s, err := g.Admin.WithPatience(time.Second).Tasks.Status(t.Context(), &api.StatusRequest{Task: later + 1}); err == nil {
		t.Errorf("a task that one store has is shown: %v", s)
	}
}
