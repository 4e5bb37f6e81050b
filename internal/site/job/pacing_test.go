package job

import (
	"fmt"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/plan"
)

func TestASampleRunsTheSameEntriesAfterAReclaim(t *testing.T) {
	m := newMachine(t)
	b := ranged(m, `[ $TESS_TASK$TESS_ATTEMPT${1##*/} != 181b ] || { echo cue >&2; sleep 60; }`)
	b.Program.Sample, b.Program.SampleStretches = 0.1, 10
	first := m.run(b)
	if strings.Count(first.files["out"], "\n") != 20 || first.GetUsage().GetEntries() != 20 {
		t.Fatalf("a tenth of 200 entries is %d:\n%s", first.GetUsage().GetEntries(), first.files["out"])
	}
	b.Id.Task = 18
	m.reclaim(b, "cue", 2e9).ends(api.Outcome_OUTCOME_RECLAIMED, "")
	again := m.run(b)
	again.gives(map[string]string{"out": first.files["out"]})
	if again.GetUsage().GetEntries() != 20 {
		t.Errorf("with those of its save it counts %d entries", again.GetUsage().GetEntries())
	}
}

func TestAnAttemptGivesWayOnlyIfItsOtherStepsAreLong(t *testing.T) {
	m := newMachine(t)
	b := ranged(m, `[ ${1##*/}$2 != a10 ] || sleep 0.5`)
	b.Program.EntriesPerStep = 10
	for ratio, want := range map[float64]string{1e-3: "OUTCOME_PIECE_DONE 20", 1e9: "OUTCOME_SUCCEEDED 200"} {
		m.runner.sizers, b.GiveWay = plan.Sizers{}, ratio
		b.Id.Job++
		a := m.runner.NewAttempt(b, Options{})
		o := m.finish(a)
		if got := fmt.Sprint(o.GetOutcome(), " ", o.GetUsage().GetEntries()); got != want {
			t.Errorf("beyond %g starts: %s, not %s", ratio, got, want)
		}
		if pace := a.Pace(); pace.GetFirstStep() != api.EntrySteps/10 || pace.GetEntries() != o.GetUsage().GetEntries()-10 || pace.GetTookS() < 0.5 {
			t.Errorf("its pace, without the first range, is %v", pace)
		}
	}
}
