package core

import "testing"

func TestAProbeOfAnOlderReleaseClaimsASilentSeat(t *testing.T) {
	for _, c := range []struct{ older, silent, want bool }{{true, true, true}, {true, false, false}, {false, true, false}} {
		leader := &Core{known: &Membership{Members: []*Member{{Id: 2, Name: "b", Address: "old"}}}, callers: map[string]caller{}, claims: map[uint64]string{}}
		if !c.silent {
			leader.callers["old"] = caller{name: "b"}
		}
		probe := &Envelope{From: 2, Name: "b", Address: "new", Seated: !c.older, Body: &Envelope_Probe{Probe: new(Probe)}}
		if got := leader.seated(probe); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
