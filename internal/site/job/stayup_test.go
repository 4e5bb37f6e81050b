package job

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

// staying is a job over two inputs whose program does body for each step.
func staying(m *machine, body string) *api.Binding {
	b := shell(`echo started; n=0
while echo >"$TESS_ASK" && read -r job slice first last input <"$TESS_STEP"; do
n=$((n+1)); `+body+`
done`, "{input}")
	b.Inputs = []*api.Input{m.input("a", "A"), m.input("with space", "B")}
	b.Program.StayUp, b.Program.Outputs, b.Program.Merge = true, []string{"out"}, []string{"sh", "-c", "cat {parts} > {output}"}
	return b
}

const tell = `echo $n $job$(cat "$input")$TESS_JOB | tee -a out`

func TestAProgramStaysUpForTheNextJobOfItsTask(t *testing.T) {
	m := newMachine(t)
	b := staying(m, tell)
	m.run(b).gives(map[string]string{"out": "1 3A\n2 3B\n", "stdout": "started\n1 3A\n2 3B\n"})
	b.Id.Job++
	m.run(b).gives(map[string]string{"out": "3 4A\n4 4B\n", "stdout": "3 4A\n4 4B\n"})
	for _, change := range []func(){
		func() { b.Id.Task++ },
		func() { b.Dataset = "other" },
		func() { b.Labels = map[string]string{"syst": "up"} },
		func() { b.Args = []string{"{job}"} },
		func() { b.Id.Job = 5; m.run(b); b.Id.Job = 4 },
		func() { b.Program.Env = map[string]string{"A": "b"} },
		func() { b.Bundle = m.bundle(map[string]string{"sent": ""}) },
	} {
		change()
		m.run(b).gives(map[string]string{"out": "1 4A\n2 4B\n"})
	}
	if n := m.runner.parking.Count(); n > 1 {
		t.Errorf("%d programs wait for one slot", n)
	}
}

func TestAProgramThatStaysUpGetsRanges(t *testing.T) {
	m := newMachine(t)
	b, from := staying(m, `echo ${input##*/} $first $last >out`), ranged(m, "")
	b.Inputs, b.Program.Entries, b.Program.EntriesPerStep, b.Program.Stream = from.GetInputs(), "Events", 7, true
	if n := m.run(b).tiles(); n != 30 {
		t.Errorf("%d ranges", n)
	}
}

func TestAProgramMayLeaveBetweenSteps(t *testing.T) {
	m := newMachine(t)
	m.run(staying(m, tell+"; exit")).gives(map[string]string{"out": "1 3A\n1 3B\n"})
	// It asks, and leaves without reading the answer.
	m.run(staying(m, tell+`; echo >"$TESS_ASK"; exit`)).gives(map[string]string{"out": "1 3A\n1 3B\n"})
}

func TestAStepThatWasNotDoneIsNeverCounted(t *testing.T) {
	m := newMachine(t)
	for body, reason := range map[string]string{
		`echo oops >&2; exit 3`:   "step 1 of 2 (a): the program exited with code 3: oops",
		`[ $n = 2 ] || echo >out`: "step 2 of 2 (with space): the program wrote no output out",
		`exec 7>out`:              "the output out still open",
		`echo >out; printf '\n\n' >"$TESS_ASK"; sleep 60`: "before it had read the last",
	} {
		m.run(staying(m, body)).ends(api.Outcome_OUTCOME_FAILED, reason)
	}
	b := staying(m, "")
	b.Program.Command[2] = "echo >out"
	m.run(b).ends(api.Outcome_OUTCOME_FAILED, "without taking a step")
}

func TestAReclaimCostsAProgramThatStaysUpOneStep(t *testing.T) {
	m := newMachine(t)
	b := staying(m, tell+`; [ $n = 1 ] || { echo cue >&2; sleep 60; }`)
	m.reclaim(b, "cue", 2e9).ends(api.Outcome_OUTCOME_RECLAIMED, "")
	m.run(b).gives(map[string]string{"out": "1 3A\n1 3B\n", "stdout": "started\n1 3A\nstarted\n1 3B\n"})
}

func TestLimitsHoldForAProgramThatStaysUp(t *testing.T) {
	m := newMachine(t)
	b := staying(m, "sleep 60")
	b.Needs.TimeS = 0.2
	m.run(b).ends(api.Outcome_OUTCOME_OUT_OF_TIME, "--time")
	b = staying(m, `x=x; for i in $(seq 27); do x=$x$x; done; sleep 60`) // 128 MiB, with no read for the tracer to stop at
	b.Needs.Resources.MemoryBytes = 50 << 20
	m.run(b).ends(api.Outcome_OUTCOME_OUT_OF_MEMORY, "--memory")
}

func TestEachAttemptIsChargedItsOwnCPU(t *testing.T) {
	m := newMachine(t)
	b := staying(m, `[ $n != 1 ] || head -c 300000000 /dev/zero | sha256sum; echo >out`)
	first, second := m.run(b), m.run(b)
	if a, b := first.GetUsage().GetCpuS(), second.GetUsage().GetCpuS(); a < 0.1 || b > a/2 || strings.Contains(second.files["stdout"], "started") {
		t.Errorf("the attempts used %.2f and %.2f s", a, b)
	}
}

func TestAProgramThatStaysUpNeverGetsTwoFilesUnderOnePath(t *testing.T) {
	m := newMachine(t)
	b := staying(m, `[ "$input" = "$loaded" ] || data=$(cat "$input"); loaded=$input; echo $n $data >out`)
	b.Inputs = []*api.Input{m.input("run1/events", "one")}
	m.run(b).gives(map[string]string{"out": "1 one\n"})
	b.Id.Job, b.Inputs = 4, []*api.Input{m.input("run2/events", "two")}
	m.run(b).gives(map[string]string{"out": "2 two\n"})
}

// Bugs 8530 and 8531. Nothing answers or watches the reads of a file that was opened in an earlier attempt.
func TestAProgramThatStaysUpGetsANewPathInEachAttempt(t *testing.T) {
	m := newMachine(t)
	b := staying(m, `[ "$input" = "$loaded" ] || opened=$n; loaded=$input; echo $n $opened >out`)
	b.Inputs = []*api.Input{m.input("events", "one")}
	m.run(b).gives(map[string]string{"out": "1 1\n"})
	b.Id.Attempt++
	m.run(b).gives(map[string]string{"out": "2 2\n"})
}
