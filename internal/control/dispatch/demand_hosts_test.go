package dispatch

import (
	"fmt"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule"
)

func TestAFactorysNextPilotIsExpectedOnTheSameHostOnlyForAWhile(t *testing.T) {
	s := &site{name: "s", pilots: map[string]*pilot{}, factories: map[string]*factory{}}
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
			for _, m := range f.likely(s, schedule.Machine{}) {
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

// Bug 7206.
func TestAFactoryPausesOnlyWhileAllItsPilotsLandOnDrainedHosts(t *testing.T) {
	drained := &site{name: "s", downtimes: []downtime{{Downtime: &api.Downtime{Site: "s", Host: "a"}, stage: finishing}}}
	only, mixed := []berth{{host: "a"}, {host: "a"}}, []berth{{host: "a"}, {host: "b"}, {host: "a"}}
	for name, c := range map[string]struct {
		factory factory
		at      *site
		pauses  bool
	}{
		"its only host":    {factory{recent: only, quiet: 2 * hostCycles}, drained, true},
		"after the drain":  {factory{recent: only}, &site{}, false},
		"one of its hosts": {factory{recent: mixed}, drained, false},
		"one pilot so far": {factory{recent: only[:1]}, drained, false},
		"long ago":         {factory{recent: only, quiet: drainedCycles}, drained, false},
	} {
		if got := c.factory.landsOnDrained(c.at); got != c.pauses {
			t.Errorf("%s: it pauses: %v", name, got)
		}
	}
	if likely := (&factory{recent: mixed}).likely(drained, schedule.Machine{}); len(likely) != 1 || likely[0].Host != "s/b" {
		t.Errorf("work is expected for %v", likely)
	}
}

// Bug 8456.
func TestAFactoryDoesNotPauseForPilotsThatCameBeforeTheDrain(t *testing.T) {
	s := &site{name: "s", pilots: map[string]*pilot{}, factories: map[string]*factory{}}
	pauses := func(newcomers ...string) bool {
		for _, name := range newcomers {
			s.pilots[name] = &pilot{name: name, request: &api.SyncRequest{Machine: &api.Machine{Host: "a"}}}
		}
		f := &factory{}
		f.noteHosts(s, "f")
		s.factories["f"] = f
		return f.landsOnDrained(s)
	}
	pauses("f-1", "f-2")
	s.downtimes = []downtime{{Downtime: &api.Downtime{Site: "s", Host: "a"}, stage: finishing}}
	if pauses() {
		t.Error("it pauses, though its next pilot may go to another host")
	}
	if !pauses("f-3") || !pauses() {
		t.Error("it goes on, though a pilot has come to the drained host")
	}
}
