package e2e

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestARetrysRequireReplacesTheTasks(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	task := g.Run("submit", "--require", "typo", "--", "true")
	for _, flags := range [][]string{{"--arch", runtime.GOARCH}, {"--require", "arch=any"}} {
		g.Run("cancel", task)
		retry := g.Run(slices.Concat([]string{"retry", task, "--cancelled"}, flags)...)
		if shown := g.Run("show", "--json", retry); strings.Contains(shown, `"typo"`) != (flags[0] == "--arch") {
			t.Fatalf("after %s it is %s", flags, shown)
		}
	}
	g.Run("wait", task)
}

func TestARetryMendsAFileThatListedJobsName(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	g.Write(g.Work, "cards/a", []byte("bad"))
	g.Write(g.Work, "t.yaml", []byte("command: [grep, good]\nsend: [cards/a]\njobs:\n- args: [cards/a]\n"))
	task := g.Run("submit", "--file", "t.yaml")
	g.Try("wait", task)
	g.Write(g.Work, "cards/a", []byte("good"))
	g.Run("retry", task, "--send", "cards/a")
	g.Run("wait", task)
}
