package dispatch

import (
	"testing"

	"example.org/tess/api"
)

func TestAFactorysNextPilotIsExpectedOnTheSameHostOnlyForAWhile(t *testing.T) {
	s := &site{pilots: map[string]*pilot{}, factories: map[string]*factory{}}
	join := func(name, host string) {
		s.pilots[name] = &pilot{name: name, request: &api.SyncRequest{Machine: &api.Machine{Host: host}}}
	}
	expect := func(offers int, want string) {
		t.Helper()
		for i := range offers {
			f := &factory{}
			f.noteHosts(s, "f")
			if s.factories["f"] = f; f.likelyHost() != want {
				t.Fatalf("at offer %d it is expected on %q, not %q", i, f.likelyHost(), want)
			}
		}
	}
	join("f-1", "a")
	expect(1, "")
	join("f-2", "a")
	expect(hostCycles, "a")
	expect(3, "")
	join("f-3", "a")
	expect(3, "a")
	join("f-4", "b")
	expect(1, "")
}

func TestAFactoryIsToldTheTimeThatItsPilotsJoinedWith(t *testing.T) {
	r := &reconciler{settings: &api.Settings{LeaseS: 60}}
	s := &site{pilots: map[string]*pilot{"f-a": {name: "f-a", firstLeft: 600, request: &api.SyncRequest{TimeLeftS: new(570.0)}}}}
	if got := r.pilotStates(s, "f").GetLongestS(); got != 600 {
		t.Errorf("it is told %g s", got)
	}
}
