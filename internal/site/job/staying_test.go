package job

import (
	"fmt"
	"testing"

	"example.org/tess/api"
)

func TestAFolderThatAnEarlierStepMadeIsNoOutput(t *testing.T) {
	m := newMachine(t)
	with := func(second string) outcome {
		b := staying(m, `cat "$input"; if grep -q A "$input"; then mkdir -p plots/deep; echo A >plots/deep/mass; else `+second+`; fi`)
		b.Program.Outputs = []string{"plots"}
		return m.run(b)
	}
	with(":").ends(failed, "step 2 of 2 (with space): the program wrote no output plots")
	with("mkdir -p plots").gives(map[string]string{"plots/deep/mass": "A\n", "stdout": "started\nAstarted\nB"})
	with("echo B >plots/deep/mass").gives(map[string]string{"plots/deep/mass": "A\nB\n", "stdout": "started\nAB"})
}

func TestEachStepOfAProgramThatStaysUpAddsToTheSentFile(t *testing.T) {
	m := newMachine(t)
	b := staying(m, `cat "$input" >>out`)
	b.Bundle = m.bundle(map[string]string{"out": "head "})
	m.run(b).gives(map[string]string{"out": "head Ahead B"})
}

func TestWhatAProgramThatStaysUpPrintsThroughAPipeIsKept(t *testing.T) {
	m := newMachine(t)
	for _, script := range []string{"{ %s; } 2>&1 | grep -v started", `{ exec 5<"$TESS_STEP"; %s; } | sort | grep -v started`, "{ %s; } | { grep -v started /dev/fd/7 7<&0 </dev/null; }"} {
		b := staying(m, `cat "$input"; echo | tee out`)
		b.Program.Command[2] = fmt.Sprintf(script, b.Program.Command[2])
		m.run(b).gives(map[string]string{"out": "\n\n", "stdout": "A\nB\n"})
	}
	b := staying(m, "")
	b.Program.Command[2] = `while echo >"$TESS_ASK"; do read -r step <"$TESS_STEP"; echo >out; done | cat`
	m.run(b).ends(failed, "prints through a pipe")
	b.Program.Command[2] = `sleep 600 | cat & while echo >"$TESS_ASK" && step=$(head -1 "$TESS_STEP"); do n=$((n+1)); echo $n >out; done`
	m.run(b).gives(map[string]string{"out": "1\n2\n"})
	m.run(staying(m, `echo $n | cat | cat >out`)).gives(map[string]string{"out": "1\n2\n"})
}

func TestShortStepsOfAProgramThatStaysUpAreHeldToItsDisk(t *testing.T) {
	m := newMachine(t)
	b := staying(m, `head -c 600000 /dev/zero >$TMPDIR/$n; echo $n >out`)
	b.Inputs, b.Needs.Resources.DiskBytes = b.Inputs[:1], 1_000_000
	m.run(b).gives(map[string]string{"out": "1\n"})
	m.run(b).gives(map[string]string{"out": "1\n"})
	b.Needs.Resources.DiskBytes /= 2
	m.run(b).ends(api.Outcome_OUTCOME_OUT_OF_DISK, "--disk")
}

func TestWhatAWrapperDoesAfterAProgramThatStaysUpIsDoneForEachStep(t *testing.T) {
	m := newMachine(t)
	const each, once = "1\npost\n1\npost\n", "1\n2\n"
	for wrapper, want := range map[string]string{
		`sh loop "$1" >log; echo post >>out`:                                                each,
		`trap 'echo post >>out' EXIT; sh loop`:                                              each,
		`f() { sh loop; echo post >>out; }; f`:                                              each,
		`eval 'sh loop; echo post >>out'`:                                                   each,
		`sh -c 'sh loop; echo post >>out'`:                                                  each,
		`(. ./loop); echo post >>out`:                                                       each,
		`sh loop & wait; echo post >>out`:                                                   each,
		`mkfifo p; sed s/started/post/ p | sort -o last & sh loop >p; wait; cat last >>out`: each,
		"set -e; . /dev/null\nsh loop \"$1\" 2>&1\n":                                        once,
		`sh loop && echo post >>out; exit $?`:                                               each,
		`sh loop || exit 3`:                                                                 once,
		`exec sh loop; echo post >>out`:                                                     once,
	} {
		for _, command := range [][]string{{"sh", "wrapper", "{input}"}, {"sh", "-c", wrapper, "sh", "{input}"}} {
			b := staying(m, "echo $n >out")
			b.Bundle, b.Program.Command = m.bundle(map[string]string{"loop": b.Program.Command[2], "wrapper": wrapper}), command
			if o := m.run(b); o.files["out"] != want {
				t.Errorf("%q as %q made %q: %s", wrapper, command[1], o.files["out"], o.GetReason())
			}
		}
	}
}

func TestAWrapperEndsAsItDoesWithoutStayingUp(t *testing.T) {
	m := newMachine(t)
	for wrapper, want := range map[string]api.Outcome{
		`sh loop; exit $?`: api.Outcome_OUTCOME_SUCCEEDED,
		`{ sleep 600 & sh loop; kill $!; } | tee /dev/null`:     api.Outcome_OUTCOME_SUCCEEDED,
		`trap 'trap "" TERM; kill 0' EXIT; sleep 600 & sh loop`: api.Outcome_OUTCOME_SUCCEEDED,
		`trap 'kill 0' EXIT; sh loop`:                           failed, // the shell kills itself too
	} {
		for _, stays := range []bool{true, false} {
			b, loop := staying(m, "echo >out"), "echo >out"
			if b.Program.StayUp = stays; stays {
				loop = b.Program.Command[2]
			}
			b.Bundle, b.Program.Command[2] = m.bundle(map[string]string{"loop": loop}), wrapper
			if o := m.run(b); o.GetOutcome() != want {
				t.Errorf("%q, staying up %t: %v", wrapper, stays, o.Report)
			}
		}
	}
}
