package logtail

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/node"
)

func TestAStoreOnAnOldMachineDoesNotSpeakForItsReplacement(t *testing.T) {
	at := func(epoch uint64, address string) *api.Directory {
		return &api.Directory{Epoch: epoch, Nodes: []*api.Node{{Name: "s", Role: api.Role_ROLE_STORE, Address: address}}}
	}
	v := &survey{directory: at(1, "old"), hearsay: at(2, "new"), heard: map[string]*api.TailStanding{}, at: map[string]string{}, seats: map[seat]bool{}}
	if v.note(seat{"s", "old"}, &api.TailStanding{Directory: at(1, "old")}); len(v.silent()) != 1 {
		t.Errorf("it waits for %v", v.silent())
	}
	v.note(seat{"s", "moved since"}, &api.TailStanding{Directory: at(2, "new")})
	v.note(seat{"s", "old"}, &api.TailStanding{Directory: at(1, "old")})
	if len(v.silent()) > 0 || v.at["s"] != "moved since" {
		t.Errorf("it believes the store at %q, and waits for %v", v.at["s"], v.silent())
	}
}

// The cache and the old stores were cut off together, and the grid went on with new stores. None of those is heard.
func TestARestoreDoubtsAWitnessThatWasCutOffToo(t *testing.T) {
	cache := &api.Node{Name: "cache", Role: api.Role_ROLE_CACHE}
	d := &api.Directory{Epoch: 1, Nodes: []*api.Node{cache}}
	v := &survey{hearsay: d, witnesses: map[seat]node.Roll{seatOf(cache): {Directory: d, Led: true}}}
	bugtest.Shows(t, v.witnessed(d), "3113: it says that nothing is lost", nil)
}
