package registry

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
)

func TestOnlyTheLostHistorysOwnDenialsAreRecalled(t *testing.T) {
	backup, err := NewState(&api.Layout{})
	if err != nil {
		t.Fatal(err)
	}
	backup.addKey()
	backup.NodeTokens, backup.Lost = map[string]string{"member": "own", "gone": "stolen"}, &Lost{AfterEpoch: 10, BeforeEpoch: 100, NewestKey: 2}
	lost := func(epoch uint64, keys ...uint32) *api.Directory {
		d := &api.Directory{Epoch: epoch, Revoked: []string{"own", "stolen"}, Banned: []string{"bob"}, Robots: []string{"bot"}, KeyIds: keys}
		d.DenialsMac = backup.denialsMAC(d)
		return d
	}
	forged := lost(11, 2)
	forged.Banned = []string{"alice"}
	for name, d := range map[string]*api.Directory{"none": nil, "the backup's": lost(10, 2), "the restored group's": lost(101, 2), "forged": forged} {
		s := proto.CloneOf(backup)
		if s.recall(d, nil); !proto.Equal(s, backup) {
			t.Errorf("%s gave %v", name, s.Directory)
		}
	}
	for want, d := range map[int]*api.Directory{1: lost(11, 3, 2), 2: lost(11, 3)} {
		s := proto.CloneOf(backup)
		s.recall(d, []replica.Member{{Name: "member"}})
		got := s.Directory
		if !slices.Equal(got.Revoked, []string{"stolen"}) || !slices.Equal(got.Banned, d.Banned) || !slices.Equal(got.Robots, d.Robots) || len(got.KeyIds) != want || len(s.Masters) != want {
			t.Errorf("%v gave %v", d, got)
		}
		got.Banned = nil
		if s.recall(d, nil); len(got.Banned) > 0 {
			t.Error("the next server brought back a ban that had been lifted")
		}
	}
}
