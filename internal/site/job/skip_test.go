package job

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestAStepIsLeftOutOnlyIfItHasFailedOnAnotherMachineToo(t *testing.T) {
	j := newCutJob(t, `case $x in A1|B1|C0) exit 1; esac`)
	j.whole.MaySkip, j.whole.Tries, j.whole.Confirmed = 6, lastTry, &api.Confirmed{}
	for _, row := range []*api.StepRange{{First: 1, End: 2}, {First: 3, End: 5}} {
		o := j.run(j.whole)
		o.ends(machineAtFault, "another machine")
		if u := o.GetUsage(); u.GetNextStep() != row.GetFirst() || u.GetFailedEnd() != row.GetEnd() || o.GetFault() != 0 {
			t.Fatalf("it reports %v, want the steps %v", o.Report, row)
		}
		j.whole.Confirmed.Steps = append(j.whole.Confirmed.Steps, row)
	}
	want := map[string]string{"out": "A0\nB0\nC1\n", "stdout": "A0\nB0\nC1\n"}
	j.run(j.whole).gives(want)
	j.whole.MaySkip = 2
	j.run(j.whole).ends(failed, "step 5 of 6")
	j.whole.MaySkip, j.whole.Confirmed = 6, &api.Confirmed{BySuccess: true}
	j.run(j.whole).gives(want)
}

func TestAMachineOnWhichNothingWorksNeitherLeavesStepsOutNorFailsTheJob(t *testing.T) {
	j := newCutJob(t, "exit 1")
	for _, allowance := range []uint32{0, 1, 6} {
		j.whole.MaySkip, j.whole.Tries, j.whole.Confirmed = allowance, lastTry, &api.Confirmed{BySuccess: true}
		j.run(j.whole).ends(machineAtFault, "another machine")
	}
}

func TestAMergeThatFailsOnTheLastTryIsTriedOnAnotherMachine(t *testing.T) {
	j := newCutJob(t, "")
	j.whole.Program.Merge = []string{"false", "{parts}", "{output}"}
	j.whole.Tries, j.whole.Confirmed = lastTry, &api.Confirmed{}
	o := j.run(j.whole)
	o.ends(machineAtFault, "another machine")
	j.whole.Confirmed.Steps = []*api.StepRange{{First: o.GetUsage().GetNextStep(), End: o.GetUsage().GetFailedEnd()}}
	j.run(j.whole).ends(failed, "merge")
}

func TestAMachineOnWhichNothingWorksRunsFewRanges(t *testing.T) {
	m := newMachine(t)
	for name, confirmed := range map[string]*api.Confirmed{
		"to find the row's end": {},
		"to leave the row out":  {Steps: []*api.StepRange{{End: 2 * api.EntrySteps}}},
	} {
		m.runner.sizers = sizers{}
		b := ranged(m, "echo ran >&2; exit 1")
		b.MaySkip, b.Tries, b.Confirmed = 2*api.EntrySteps, lastTry, confirmed
		o := m.run(b)
		if runs := strings.Count("\n"+o.files["stderr"], "\nran"); runs == 0 || runs > 20 {
			t.Errorf("it takes %d runs %s", runs, name)
		}
		if end := max(o.GetUsage().GetFailedEnd(), leftOutSteps(o.Report)); end != 2*api.EntrySteps {
			t.Errorf("it gets to step %d %s", end, name)
		}
		b.Id.Job++
		if runs := strings.Count("\n"+m.run(b).files["stderr"], "\nran"); runs > 8 {
			t.Errorf("a later attempt takes %d runs %s", runs, name)
		}
	}
}

func TestTheFileAfterABadOneStartsWithATrialRange(t *testing.T) {
	m := newMachine(t)
	b := ranged(m, `[ ${1##*/} = b ] || exit 1`)
	b.MaySkip, b.Tries, b.Program.SaveEveryS = 2*api.EntrySteps, lastTry, 1e6
	m.run(b).gives(map[string]string{"out": "b 0 1\nb 1 100\n"})
}
