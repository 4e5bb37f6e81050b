package schedule

import (
	"testing"

	"example.org/tess/internal/control/schedule/state"
)

func TestNoPilotIsWantedForJobsOfAUserThatItMayNotServe(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		m := Machine{Resources: Resources{Cores: 1}, Region: "a", OneUser: true, User: "alice"}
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
		m := Machine{Resources: Resources{Cores: 1}, Region: "a"}
		g.SetSupply("f", m, 10)
		wantedOn := func(host string) int {
			m.Host = host
			return g.Wanted("f", m, state.Never)
		}
		busy := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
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

func TestAPilotIsWantedOnlyIfOneOfTheLikelyOnesWouldTakeTheJob(t *testing.T) {
	g := newRig(t, Config{})
	m := Machine{Resources: Resources{Cores: 1}, Region: "a"}
	g.SetSupply("f", m, 10)
	busy := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	g.expect([2]uint64{g.submit(Task{User: "u"}, Job{}), busy})
	a, b, c := Place{Host: "s/a"}, Place{Host: "s/b"}, Place{Host: "s/c"}
	g.submit(Task{User: "u"}, Job{Avoid: []Place{a, b}})
	for name, k := range map[string]struct {
		likely []Machine
		want   int
	}{
		"it failed on both":      {[]Machine{{Place: a}, {Place: b}}, 0},
		"one is new":             {[]Machine{{Place: a}, {Place: c}}, 1},
		"that serves only other": {[]Machine{{Place: a}, {Place: c, OneUser: true, User: "other"}}, 0},
		"that serves its owner":  {[]Machine{{Place: c, OneUser: true, User: "u"}}, 1},
	} {
		if got := g.Wanted("f", m, state.Never, k.likely...); got != k.want {
			t.Errorf("%s: wanted %d pilots", name, got)
		}
	}
}

func TestPilotsWithGPUsAreWantedOnlyForJobsThatNeedThem(t *testing.T) {
	eachPolicy(t, func(t *testing.T, g *rig) {
		plain, rare := Machine{Resources: Resources{Cores: 4}, Region: "a"}, Machine{Resources: Resources{Cores: 4, GPUs: 2}, Region: "a"}
		g.SetSupply("plain", plain, 100)
		g.SetSupply("rare", rare, 100)
		g.submit(Task{User: "u"}, many(40, Job{})...)
		g.submit(Task{User: "u"}, many(6, Job{Needs: Needs{Resources: Resources{GPUs: 1}}})...)
		if without, with := g.Wanted("plain", plain, state.Never), g.Wanted("rare", rare, state.Never); without != 10 || with != 3 {
			t.Errorf("wanted %d pilots without GPUs, and %d with", without, with)
		}
	})
}
