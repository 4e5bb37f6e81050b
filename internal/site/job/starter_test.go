package job

import (
	"fmt"
	"testing"

	"example.org/tess/api"
)

// started has a starter that does the work itself: it tells how many orders it has had, the last one's task, and what it finds.
func started(m *machine, holdS float64) *api.Binding {
	b := shell("echo not forked >out")
	b.Program.Outputs, b.Bundle = []string{"out"}, m.bundle(map[string]string{"sent": ""})
	b.Needs.Resources.MemoryBytes = 400 << 20
	b.Program.Warm = &api.Warm{HoldS: holdS, Starter: []string{"sh", "-c", `
		while echo + >"$TESS_ASK" && read -r order <"$TESS_STEP"; do
			case $order in *fail*) exit 3;; esac
			n=$((n+1)) task=${order#*TESS_TASK\":\"} found=$(ls; ls "$TMPDIR"; ls "$HOME")
			echo $n ${task%%\"*}$TESS_TASK $found >out
			touch left "$TMPDIR/left" "$HOME/left"
		done`}}
	return b
}

func TestAStarterServesOneUsersTasksInACleanSandbox(t *testing.T) {
	m := newMachine(t)
	b := started(m, 0)
	m.run(b).gives(map[string]string{"out": "1 17 sent\n"})
	b.Id.Task, b.Bundle = 18, m.bundle(map[string]string{"other": ""})
	m.run(b).gives(map[string]string{"out": "2 18 other\n"})
	m.run(b).gives(map[string]string{"out": "3 18 other\n"})
	for _, change := range []func(){
		func() { b.User = "bob" },
		func() { b.Program.Env = map[string]string{"A": "b"} },
		func() { b.Needs.Resources.MemoryBytes *= 2 },
		func() { b.Program.Warm.Starter = append(b.Program.Warm.Starter, "another") },
		func() { b.Args = []string{"fail"}; m.run(b).ends(failed, "exited with code 3"); b.Args = nil },
	} {
		change()
		m.run(b).gives(map[string]string{"out": "1 18 other\n"})
	}
}

func TestTheStarterOfAHeldSlotGivesWayOnlyForMemory(t *testing.T) {
	m := newMachine(t)
	b, other := started(m, 600), shell("true")
	other.User = "bob"
	for i, memory := range []int64{400 << 20, 600 << 20, 700 << 20} {
		m.run(b).gives(map[string]string{"out": fmt.Sprintln(i+1, "17 sent")})
		other.Needs.Resources.MemoryBytes = memory
		m.run(other).gives(nil)
	}
	m.run(b).gives(map[string]string{"out": "1 17 sent\n"})
}

func TestAStarterThatTakesNoOrderFailsItsJob(t *testing.T) {
	m := newMachine(t)
	b := started(m, 0)
	b.Program.Warm.Starter = []string{"true"}
	m.run(b).ends(failed, "--starter ended without taking an order")
}
