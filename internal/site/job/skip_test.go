package job

import (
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
