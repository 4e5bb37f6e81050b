package schedule

import (
	"testing"

	"example.org/tess/internal/control/schedule/state"
)

func TestNoPilotIsWantedForJobsOfAUserThatItMayNotServe(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		m := Machine{Region: "a", Cores: 1, OneUser: true, User: "alice"}
		g.SetSupply("f", m, 10)
		g.submit(Task{User: "bob"}, many(5, Job{})...)
		g.submit(Task{User: "alice"}, many(2, Job{})...)
		if wanted := g.Wanted("f", m, state.Never); wanted != 2 {
			t.Errorf("wanted %d pilots", wanted)
		}
	})
}

func TestNoPilotIsWantedOnAHostThatItsJobAvoids(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		m := Machine{Region: "a", Cores: 1}
		g.SetSupply("f", m, 10)
		wantedOn := func(host string) int {
			m.Host = host
			return g.Wanted("f", m, state.Never)
		}
		busy := g.join(Machine{Region: "a", Cores: 1})
		g.expect([2]uint64{g.submit(Task{User: "u"}, Job{}), busy})
		g.submit(Task{User: "u"}, Job{Avoid: []Place{{Host: "bad", Pilot: "gone"}}})
		if bad, unknown := wantedOn("bad"), wantedOn(""); bad != 0 || unknown != 1 {
			t.Errorf("wanted %d pilots where it failed, and %d elsewhere", bad, unknown)
		}
		g.RemovePilot(busy)
		g.Advance(g.state.Now + 3*lease)
		if wantedOn("bad") == 0 {
			t.Error("no pilot is wanted on the only host")
		}
	})
}
