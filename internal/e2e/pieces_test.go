package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
)

// One job fills an idle grid. Its finished pieces' parts are then lost with every cache, it is held, and the leader dies.
func TestAJobInPiecesCommitsEachStepOnce(t *testing.T) {
	t.Parallel()
	const steps = 8
	shape := gridtest.Small()
	shape.Regions, shape.Pilots, shape.Slots, shape.Mounts = 2, 2, 2, []string{t.TempDir()}
	g := gridtest.Start(t, shape)
	g.Eventually("every pilot has arrived", func() bool {
		sites := must(g.Admin.Overview.Grid(t.Context(), &api.GridRequest{})).GetSites()
		return sites[0].GetCores()+sites[1].GetCores() == steps
	})
	g.Write(g.Work, "step.sh", []byte(`echo $1 | tee o; until [ -e "$2"/go$(($1 % 2)) ]; do sleep 0.05; done`))
	task := g.Run("submit", "--slices", fmt.Sprint(steps), "--send", "step.sh", "--output", "o", "--merge", `sh -c 'cat {parts} >{output}'`,
		"--", "sh", "step.sh", "{slice}", shape.Mounts[0])
	attempts := func(o api.Outcome) int {
		return len(outcomes(must(g.Admin.Job(t.Context(), must(strconv.ParseUint(task, 10, 64)), 0)).Job, o))
	}
	g.Eventually("every step runs", func() bool { return attempts(api.Outcome_OUTCOME_UNSPECIFIED) == steps })
	want := "0\n1\n2\n3\n4\n5\n6\n7\n"
	g.Eventually("the log has every running piece", func() bool { out, _, _ := g.Try("logs", "--stdout", task+".0"); return out == want })
	g.Write(shape.Mounts[0], "go0", nil)
	g.Eventually("half are done", func() bool { return attempts(api.Outcome_OUTCOME_PIECE_DONE) == steps/2 })
	for _, command := range []string{"why", "show"} {
		if said := g.Run(command, task+".0"); !strings.Contains(said, "4 are in finished pieces, 4 in running ones") || !strings.Contains(said, "step 8") {
			t.Errorf("tess %s says:\n%s", command, said)
		}
	}

	wipe(t, g, named(g, "cache")...)
	startNodes(t, g, named(g, "cache")...)
	g.Run("hold", task)
	g.Kill(must(g.Admin.Overview.Grid(t.Context(), &api.GridRequest{})).GetLeader())
	g.Write(shape.Mounts[0], "go1", nil)
	g.Run("release", task)
	g.Run("wait", task)
	g.Run("get", task, "results")
	for _, name := range []string{"o", "stdout"} {
		if got := must(os.ReadFile(filepath.Join(g.Work, "results", "0", name))); string(got) != want {
			t.Errorf("%s is %q", name, got)
		}
	}
	if done := attempts(api.Outcome_OUTCOME_PIECE_DONE); done != steps+steps/2 {
		t.Errorf("%d pieces finished; only the lost ones should have run again", done)
	}
	if slices.ContainsFunc([]api.Outcome{api.Outcome_OUTCOME_FAILED, api.Outcome_OUTCOME_OUT_OF_TIME}, func(o api.Outcome) bool { return attempts(o) > 0 }) {
		t.Errorf("it used a try:\n%s", g.Run("show", task+".0"))
	}
}
