package dispatch

import (
	"fmt"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule"
)

func TestAFactorysNextPilotIsExpectedOnTheSameHostOnlyForAWhile(t *testing.T) {
	s := &site{pilots: map[string]*pilot{}, factories: map[string]*factory{}}
	join := func(name, at string) {
		host, user, _ := strings.Cut(at, ":")
		s.pilots[name] = &pilot{name: name, request: &api.SyncRequest{Machine: &api.Machine{Host: host}, User: user}}
	}
	expect := func(offers int, want string) {
		t.Helper()
		for i := range offers {
			f := &factory{}
			f.noteHosts(s, "f")
			s.factories["f"] = f
			var likely []string
			for _, m := range f.likely("s", schedule.Machine{}) {
				at := strings.TrimPrefix(m.Host, "s/")
				if m.OneUser {
					at += ":" + m.User
				}
				likely = append(likely, at)
			}
			if got := strings.Join(likely, " "); got != want {
				t.Fatalf("at offer %d it is expected on %q, not %q", i, got, want)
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
	join("f-5", "a")
	expect(1, "a b") // they take turns
	join("f-6", "c:ada")
	expect(1, "")
	for i, want := range []string{"a b c:ada", "a b c:ada", "a b c:ada", "a b c:ada", "b a c:ada", "a c:ada", "c:ada"} {
		join(fmt.Sprint("f-7", i), "c:ada")
		expect(1, want)
	}
}

func TestAFactoryIsToldTheTimeThatItsPilotsJoinedWith(t *testing.T) {
	r := &sites{generation: &generation{settings: &api.Settings{LeaseS: 60}}}
	s := &site{pilots: map[string]*pilot{"f-a": {name: "f-a", firstLeft: 600, request: &api.SyncRequest{TimeLeftS: new(570.0)}}}}
	if got := r.pilotStates(s, "f").GetLongestS(); got != 600 {
		t.Errorf("it is told %g s", got)
	}
}
