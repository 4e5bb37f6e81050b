package registry

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/auth"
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

// restoredState returns a backup's state, and a function that has a server bring a directory of the history after it.
func restoredState(t *testing.T) (*State, func(epoch uint64, key uint32, banned ...string)) {
	s, err := NewState(&api.Layout{})
	if err != nil {
		t.Fatal(err)
	}
	s.Lost = &Lost{AfterEpoch: 10, BeforeEpoch: 100, NewestKey: 1}
	return s, func(epoch uint64, key uint32, banned ...string) {
		d := &api.Directory{Epoch: epoch, Banned: banned, KeyIds: []uint32{key}}
		d.DenialsMac = s.denialsMAC(d)
		s.recall(d, nil)
	}
}

func TestTheLatestDecisionOnABanStands(t *testing.T) {
	s, bring := restoredState(t)
	s.Directory.Banned = []string{"lifted", "old"}
	s.setBanned([]string{"lifted"}, false)
	bring(11, 1, "again", "brief", "kept", "lifted", "old")
	s.setBanned([]string{"again"}, true)
	bring(13, 1, "kept", "lifted", "old")
	bring(12, 1, "brief")
	if got := s.Directory.Banned; !slices.Equal(got, []string{"again", "kept", "old"}) {
		t.Errorf("%q are banned", got)
	}
}

func TestOfABackupsRetiredKeyOnlyTheReprievedTokensAreTaken(t *testing.T) {
	s, bring := restoredState(t)
	s.NodeTokens = map[string]string{"store": "own"}
	token := func(id string) string { return s.Keyring().Sign(auth.Control, &api.Claims{Id: id}) }
	own, other, nameless := token("own"), token("other"), token("")
	forged := auth.NewKeyring(auth.DeriveKeys(1, []byte("guess"))).Sign(auth.Control, &api.Claims{Id: "own"})
	if bring(11, 1); s.trustsRetiredKey() {
		t.Error("a key that was in use counts as retired")
	}
	if bring(12, 2); !s.trustsRetiredKey() {
		t.Fatal("the retirement is not noticed")
	}
	s.retireBackupsKeys([]string{"own", ""})
	if bring(13, 3); s.trustsRetiredKey() || !slices.Equal(s.Directory.KeyIds, []uint32{2}) {
		t.Errorf("the keys are %v", s.Directory.KeyIds)
	}
	if s.reprieved(other) != nil || s.reprieved(nameless) != nil || s.reprieved(forged) != nil {
		t.Error("a token without a reprieve is taken")
	}
	if s.endReprieve("store", &api.NodeStatus{KeyId: 1}); s.reprieved(own) == nil {
		t.Error("a server that lacks the new key is shut out")
	}
	if s.endReprieve("store", &api.NodeStatus{KeyId: 2}); s.reprieved(own) != nil {
		t.Error("its old token outlasts its need")
	}
}

func TestAReprieveThatWasEndedAfterTheBackupStaysEnded(t *testing.T) {
	s, _ := restoredState(t)
	token := s.Keyring().Sign(auth.Control, &api.Claims{Id: "saved"})
	s.retireBackupsKeys([]string{"saved"})
	s.Lost.NewestKey = 2 // as the restore of a backup of this state sets it
	for _, ended := range []bool{false, true} {
		lost, restored := proto.CloneOf(s), proto.CloneOf(s)
		if ended {
			lost.retireOldKeys()
		}
		lost.Directory.Epoch = 11
		lost.Directory.DenialsMac = lost.denialsMAC(lost.Directory)
		restored.recall(lost.Directory, nil)
		for name, state := range map[string]*State{"before": lost, "after": restored} {
			if refused := state.reprieved(token) == nil; refused != ended {
				t.Errorf("ended: %v; refused %s the restore: %v", ended, name, refused)
			}
		}
	}
}

func TestAServerThatIsBehindLiftsNoBanThatTheStoresLogShowed(t *testing.T) {
	s, bring := restoredState(t)
	s.recallDenials(&api.Directory{Epoch: 12, Banned: []string{"bob"}}, nil)
	if bring(11, 1); len(s.Directory.Banned) == 0 {
		t.Error("the ban is lifted")
	}
}
