package registry

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
)

// Every server holds a directory, and so the bans and revocations that a restored backup lacks. It brings them when it joins.

// denialsMAC shows that the matchmakers made those lists, or any server could shut anybody out after a restore.
func (s *State) denialsMAC(d *api.Directory) []byte {
	h := hmac.New(sha256.New, s.CaKey)
	fmt.Fprintf(h, "denials %d %q %q %q %d", d.GetEpoch(), d.GetRevoked(), d.GetBanned(), d.GetRobots(), d.GetKeyIds())
	return h.Sum(nil)
}

// recall refuses again what a directory of the lost history refused. It spares the tokens of the restored
// group's members, without which there might be no matchmaker left.
func (s *State) recall(lost *api.Directory, members []replica.Member) {
	if lost.GetEpoch() <= s.Lost.GetAfterEpoch() || lost.GetEpoch() >= s.Lost.GetBeforeEpoch() || !hmac.Equal(lost.GetDenialsMac(), s.denialsMAC(lost)) {
		return
	}
	d := s.Directory
	s.Lost.AfterEpoch = lost.Epoch
	for _, id := range lost.Revoked {
		if !slices.ContainsFunc(members, func(m replica.Member) bool { return s.NodeTokens[m.Name] == id }) {
			s.revoke(id)
		}
	}
	for _, name := range lost.Banned {
		d.Banned = with(d.Banned, name)
	}
	for _, name := range lost.Robots {
		d.Robots = with(d.Robots, name)
	}
	// A later key than the backup's is gone, and its number may have been given again.
	if oldest := slices.Min(lost.KeyIds); oldest <= s.Lost.NewestKey {
		s.retireKeysBefore(oldest)
	}
}
