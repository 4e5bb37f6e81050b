package pilot_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/pilot"
)

func TestAJobWaitsUntilItsRoomIsReallyFree(t *testing.T) {
	s := newScript(t, 1, pilot.Config{AnyUser: true})
	s.startStores(s.next())
	narrow, wide := s.binding(0, "ada", "sleep 600"), s.binding(1, "ada", "true")
	narrow.Needs, wide.Needs = &api.Needs{Resources: &api.Resources{Cores: 1}}, &api.Needs{Resources: &api.Resources{Cores: 4}}
	s.next().bind(narrow)
	s.expect("while the narrow job runs", func(c *call) bool { return len(c.GetHeld()) == 1 && c.GetHeld()[0].GetUsage().GetWallS() > 0.2 }).bind(wide)
	since := time.Now()
	c := s.expect("a lease later", func(c *call) bool { return time.Since(since) > time.Second })
	if len(c.GetHeld()) != 2 || c.GetHeld()[0].GetPhase() != c.GetHeld()[1].GetPhase() {
		t.Fatalf("five cores of four were in use: %v", c.SyncRequest)
	}
	c.answer <- &api.SyncResponse{Seq: c.GetSeq(), Stop: []*api.AttemptID{narrow.GetId()}}
	if r := s.report().GetReports()[0]; r.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
		t.Errorf("got %v", r)
	}
}

func TestADisplacedJobResumesFromItsSaveAndUsesNoTry(t *testing.T) {
	t.Parallel()
	g := startGrid(t, 1)
	startPilot(t, g, "two", "--tag", "two")
	// Small tasks never give way, so this one has 21 jobs. The first goes on saving until it has been moved.
	narrow := g.Run("submit", "--count", "21", "--require", "two", "--checkpoint", "state", "--save-every", "1s", "--", "sh", "-c",
		`trap 'echo $TESS_ATTEMPT >> state; exit 85' TERM; [ $TESS_JOB = 0 ] || exit 0; [ $TESS_ATTEMPT = 1 ] || exec tail -n 1 state; sleep 600 & wait`)
	// It may already give way to one of its own task, and then commits with them.
	g.Eventually("the other jobs have committed", func() bool {
		return strings.Count(g.Run("jobs", narrow, "--state", "committed"), fmt.Sprint("\n", narrow, ".")) >= 20
	})
	g.Run("wait", g.Run("submit", "--count", "1", "--require", "two", "--cores", "2", "--", "true"))
	g.Run("wait", narrow)
	if got, how := g.Run("logs", "--stdout", narrow+".0"), outcomes(attempts(t, g, narrow, 0)); got != "1" || how != "STOPPED SUCCEEDED" {
		t.Errorf("printed %q after %s", got, how)
	}
}

func TestAWideJobDisplacesANarrowOne(t *testing.T) {
	t.Parallel()
	g := startGrid(t, 1)
	startPilot(t, g, "two", "--tag", "two")
	// Small tasks never give way, so this one has 21 jobs. The first never ends, so the wide job can only run in its place.
	narrow := g.Run("submit", "--count", "21", "--require", "two", "--checkpoint", "state", "--save-every", "1s", "--", "sh", "-c",
		`trap 'echo saved >> state; exit 85' TERM; [ $TESS_JOB = 0 ] || exit 0; sleep 3600 & wait`)
	g.Eventually("the other jobs have committed", func() bool {
		return strings.Count(g.Run("jobs", narrow, "--state", "committed"), fmt.Sprint("\n", narrow, ".")) == 20
	})
	g.Eventually("the narrow job runs", func() bool { return strings.Contains(g.Run("jobs", narrow, "--state", "running"), narrow+".0") })
	stops := func() int { return strings.Count(outcomes(attempts(t, g, narrow, 0)), "STOPPED") }
	before := stops()
	g.Run("wait", g.Run("submit", "--count", "1", "--require", "two", "--cores", "2", "--", "true"))
	g.Eventually("the narrow job has given way", func() bool { return stops() > before })
}
