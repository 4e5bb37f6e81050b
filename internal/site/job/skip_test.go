package job

import (
	"os"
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
		if u := o.GetUsage(); u.GetNextStep() != row.GetFirst() || u.GetFailedEnd() != row.GetEnd() || o.GetCause() != api.Cause_CAUSE_PASSED_ON {
			t.Fatalf("it reports %v, want the steps %v", o.Report, row)
		}
		j.whole.Confirmed.Steps = append(j.whole.Confirmed.Steps, row)
	}
	want := map[string]string{"out": "A0\nB0\nC1\n", "stdout": "A0\nB0\nC1\n"}
	j.run(j.whole).gives(want)
	j.whole.MaySkip = 2
	j.run(j.whole).ends(failed, "step 5 of 6")
	j.whole.MaySkip, j.whole.Confirmed = 6, &api.Confirmed{}
	j.run(j.whole).ends(machineAtFault, "another machine")
}

func TestAMachineOnWhichNothingWorksNeitherLeavesStepsOutNorFailsTheJob(t *testing.T) {
	j := newCutJob(t, "exit 1")
	for _, allowance := range []uint32{0, 1, 6} {
		j.whole.MaySkip, j.whole.Tries, j.whole.Confirmed = allowance, lastTry, &api.Confirmed{}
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

func TestAMachineOnWhichNoEntryWorksHandsTheJobOnAfterAFewRuns(t *testing.T) {
	m := newMachine(t)
	for _, confirmed := range [][]*api.StepRange{nil, {{End: 2 * api.EntrySteps}}} {
		b := ranged(m, "echo ran >&2; exit 1")
		b.MaySkip, b.Tries, b.Confirmed = 2*api.EntrySteps, lastTry, &api.Confirmed{Steps: confirmed}
		o := m.run(b)
		o.ends(machineAtFault, "another machine")
		if runs, u := strings.Count("\n"+o.files["stderr"], "\nran"), o.GetUsage(); runs != 3 || u.GetNextStep() != 0 || u.GetFailedEnd() > api.EntrySteps/100 {
			t.Errorf("after %d runs it reports %v", runs, u)
		}
	}
}

func TestSamplesChangeNothingOfWhatASoundMachineLeavesOut(t *testing.T) {
	for name, c := range map[string]struct {
		script, want string
		moves        int
	}{
		"bad first entries": {`[ ${1##*/} = b -o $2 -ge 60 ] || exit 1`, "a 60 61\n", 1},
		"a bad first file":  {`[ ${1##*/} = b ] || exit 1`, "b 0 1\n", 8},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			b := ranged(m, c.script+"; echo ${1##*/} $2 $3")
			b.MaySkip, b.Tries, b.Confirmed = api.EntrySteps, lastTry, &api.Confirmed{}
			for range c.moves {
				b.Confirmed.Steps = append(b.Confirmed.Steps, &api.StepRange{End: api.EntrySteps})
			}
			if o := m.run(b); !strings.HasPrefix(o.files["out"], c.want) || o.files["stdout"] != o.files["out"] {
				t.Errorf("%s: it made %q and printed %q", o.GetReason(), o.files["out"], o.files["stdout"])
			}
		})
	}
}

func TestAStepRunsThreeTimesBeforeItIsLeftOut(t *testing.T) {
	m := newMachine(t)
	for _, checkpoint := range []string{"", "state"} {
		for failures, left := range map[int]int{2: 0, 3: 1} {
			b, runs := shell(`[ $1 = 0 ] && exit; `+pause+`[ -e sound ]`, "{slice}"), 0
			b.Program.Slices, b.Program.Checkpoint, b.Program.DiscardFiles, b.MaySkip, b.Tries = 2, checkpoint, true, 1, lastTry
			o := m.runDisturbed(b, Options{}, func(a *Attempt) {
				if runs++; runs > failures {
					_ = os.WriteFile(a.box.Work()+"/sound", nil, 0o644) // the outcome tells
				}
			})
			if o.gives(nil); len(o.GetSkipped()) != left {
				t.Errorf("with the checkpoint %q, a step fails %d times, and %v is left out", checkpoint, failures, o.GetSkipped())
			}
		}
	}
}

// A run that began ahead of the last save would be stopped for a save that nobody is making.
func TestAFailedStepRunsAgainFromThePositionOfItsSave(t *testing.T) {
	m := newMachine(t)
	b, runs := shell(`[ $1 = 1 ] && exit; `+pause+`exit 7`, "{slice}"), 0
	b.Program.Slices, b.Program.Checkpoint, b.Program.DiscardFiles, b.MaySkip, b.Tries = 2, "state", true, 1, lastTry
	m.runDisturbed(b, Options{}, func(a *Attempt) {
		if runs++; runs <= 3 && a.progress.Position != 0 { // a fourth cue is quoted in the reason for leaving it out
			t.Errorf("run %d begins at %s, and nothing has been saved", runs, a.progress.Position)
		}
	}).gives(nil)
	if runs < 3 {
		t.Errorf("the step ran %d times", runs)
	}
}
