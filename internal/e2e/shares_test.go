package e2e

import (
	"strconv"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
)

func TestGroupsShareTheSlotsByWeight(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	g.Write(g.Work, "grid.yaml", []byte(g.Run("admin", "layout")+"\ngroups: [{name: higgs, weight: 3}, {name: top, weight: 1}]\n"))
	g.Run("admin", "apply", "grid.yaml")
	// The light group has more users and submits first, and neither may help it.
	var tasks []string
	for _, user := range []*gridtest.Grid{g.As("ann", "top"), g.As("bob", "top"), g.As("cyd", "higgs")} {
		tasks = append(tasks, user.Run("submit", "--count", "1000", "--", "sleep", "1"))
	}
	// Shares are of slot time. Counts of jobs would also show whose were slow to start.
	var ann, bob, cyd float64
	count := func() (jobs int) {
		for i, seconds := range []*float64{&ann, &bob, &cyd} {
			s := status(t, g, tasks[i])
			*seconds, jobs = s.GetCommittedWallS(), jobs+int(s.GetCommitted())
		}
		return jobs
	}
	g.Eventually("higgs has made up for its late start", func() bool { return count() >= 40 && cyd > 2.8*(ann+bob) })
	caughtUp := count()
	g.Eventually("100 more jobs have committed", func() bool { return count() >= caughtUp+100 })
	if ratio := cyd / (ann + bob); ratio < 2.25 || ratio > 4 || min(ann, bob) < max(ann, bob)/2 {
		t.Errorf("top had slots for %.1f and %.1f s, and higgs for %.1f; want 1 : 1 : 6", ann, bob, cyd)
	}
}

func TestFullStoresRaiseAnAlertAndCostNoTries(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	for _, name := range named(g, "store") {
		g.Kill(name)
		if err := g.Start(name, "--size", "10MB"); err != nil {
			t.Fatal(err)
		}
	}
	awaitHealthy(g)
	// Two copies of each output, so each task takes two thirds of the room.
	submit := func() string { return g.Run("submit", "--count", "25", "--", "head", "-c", "400000", "/dev/zero") }
	first := submit()
	g.Run("wait", first)
	awaitHealthy(g)
	second := submit()
	g.Eventually("the check names a full store", func() bool {
		stdout, stderr, code := g.Try("grid", "--check")
		return code == 1 && strings.Contains(stdout+stderr, "is nearly full")
	})
	g.Run("rm", first)
	g.Run("wait", second)
	awaitHealthy(g)
	for job, err := range g.Admin.Jobs(t.Context(), must(strconv.ParseUint(second, 10, 64)), "") {
		for _, attempt := range must(job, err).GetAttempts() {
			if attempt.GetOutcome() == api.Outcome_OUTCOME_FAILED {
				t.Errorf("job %d used a try: %s", job.GetJob(), attempt.GetReason())
			}
		}
	}
}
