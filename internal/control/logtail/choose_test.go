package logtail

import (
	"testing"

	"example.org/tess/api"
)

func TestARestoreThatForgetsGivesWayToAGroupThatHasWorkedSince(t *testing.T) {
	const made, asked, skew = 1000, 5000, 700_000
	s := &Succession{Stores: []string{"heard"}}
	s.date(map[string]*api.TailStanding{"heard": {LedMs: skew + made - 1}}, made)
	for _, name := range []string{"heard", "unheard"} {
		for led, want := range map[int64]bool{0: false, skew + made - 1: false, skew + made + 1: true} {
			if s.overtaken(name, &api.TailStanding{LedMs: led, NowMs: skew + asked}, asked) != want {
				t.Errorf("with the %s store last led at %d, overtaken is %t", name, led, !want)
			}
		}
	}
}

func TestAStoreOnAnOldMachineDoesNotSpeakForItsReplacement(t *testing.T) {
	at := func(epoch uint64, address string) *api.Directory {
		return &api.Directory{Epoch: epoch, Nodes: []*api.Node{{Name: "s", Role: api.Role_ROLE_STORE, Address: address}}}
	}
	v := &survey{directory: at(2, "new"), heard: map[string]*api.TailStanding{}, at: map[string]string{}, seats: map[seat]bool{}}
	if v.note(seat{"s", "old"}, &api.TailStanding{Directory: at(1, "old")}); len(v.silent()) != 1 {
		t.Errorf("it waits for %v", v.silent())
	}
	v.note(seat{"s", "moved since"}, &api.TailStanding{Directory: at(2, "new")})
	v.note(seat{"s", "old"}, &api.TailStanding{Directory: at(1, "old")})
	if len(v.silent()) > 0 || v.at["s"] != "moved since" {
		t.Errorf("it believes the store at %q, and waits for %v", v.at["s"], v.silent())
	}
}
