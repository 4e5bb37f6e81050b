package schedule

import (
	"slices"
	"testing"

	"example.org/tess/internal/control/schedule/state"
)

// scattered returns a region of four-core pilots with so many running jobs each, all of which have saved.
func scattered(t *testing.T, loads ...int) (g *rig, pilots []uint64) {
	g = newRig(t, Config{})
	for _, n := range loads {
		id := g.join(Machine{Resources: Resources{Cores: 4, Memory: 4 * gib}, Region: "a"})
		pilots = append(pilots, id)
		for range n {
			g.nextID++
			attempt := AttemptID{JobID: JobID{Task: g.nextID}, Attempt: 1}
			g.Adopt(id, Task{ID: attempt.Task, User: "u"}, Job{ID: attempt, Needs: Needs{Resources: Resources{Cores: 1, Memory: gib}}, Saves: true, Estimate: 1e5}, 0)
			g.SetMovable(attempt, 0)
		}
	}
	g.match()
	return g, pilots
}

func (g *rig) dismissed(patience func(uint64) float64) (pilots []uint64, moves []AttemptID) {
	for _, d := range g.Repack("a", patience) {
		pilots, moves = append(pilots, d.Pilot), append(moves, d.Moves...)
		g.RemovePilot(d.Pilot)
	}
	return pilots, moves
}

func minute(uint64) float64 { return 60 }

func TestTheEmptiestPilotsAreDismissedOnceTheirPatienceEnds(t *testing.T) {
	g, pilots := scattered(t, 3, 1, 2, 4, 0, 2)
	if g.Advance(60); len(g.Repack("a", minute)) != 0 {
		t.Fatal("pilots were dismissed early")
	}
	g.Advance(62)
	g.match()
	gone, moves := g.dismissed(minute)
	if !slices.Equal(gone, []uint64{pilots[4], pilots[1], pilots[2]}) || len(moves) != 3 {
		t.Fatalf("of %v, dismissed %v and moved %v", pilots, gone, moves)
	}
	g.audit()
}

func TestRoomIsNotPromisedTwice(t *testing.T) {
	g, pilots := scattered(t, 1, 1, 3)
	g.Advance(100)
	g.match()
	only := func(pilot uint64) func(uint64) float64 {
		return func(id uint64) float64 { return map[uint64]float64{pilot: 60}[id] }
	}
	_, moves := g.dismissed(only(pilots[0]))
	if again, _ := g.dismissed(only(pilots[1])); len(moves) != 1 || len(again) != 0 {
		t.Fatalf("moved %v, and then dismissed %v too", moves, again)
	}
}

func TestPilotsStayIfTheirJobsCannotMove(t *testing.T) {
	for name, change := range map[string]func(g *rig, first, second *state.Pilot){
		"a job has not saved":   func(_ *rig, first, _ *state.Pilot) { first.Runs[1].Movable = false },
		"memory is short":       func(_ *rig, _, second *state.Pilot) { second.Free.Memory = gib },
		"the host is another's": func(g *rig, _, second *state.Pilot) { second.Only = g.state.User("other", "") },
		"the jobs are about to end": func(_ *rig, first, _ *state.Pilot) {
			first.Runs[0].Job.Length, first.Runs[1].Job.Length = 101, 101
		},
	} {
		g, pilots := scattered(t, 2, 2)
		g.Advance(100)
		g.match()
		change(g, g.state.Pilots[pilots[0]], g.state.Pilots[pilots[1]])
		if gone, _ := g.dismissed(minute); len(gone) != 0 {
			t.Errorf("dismissed %v though %s", gone, name)
		}
	}
}
