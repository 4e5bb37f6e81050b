package registry

import (
	"cmp"
	"context"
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

func (s *State) leftOut(d *api.Directory) bool {
	return d.GetEpoch() > s.Lost.GetAfterEpoch() && d.GetEpoch() < s.Lost.GetBeforeEpoch() && hmac.Equal(d.GetDenialsMac(), s.denialsMAC(d))
}

// Recall refuses what a store's directory does, if a restore left that out. A store can help to confirm a request before it has joined again.
func (s *Service) Recall(ctx context.Context, d *api.Directory) error {
	if !s.machine.State().leftOut(d) {
		return nil
	}
	_, err := s.change(ctx, func(next *State) error {
		next.recall(d, s.log.Status().Members)
		return s.replaceRetiredKeys(next)
	})
	return err
}

// recall refuses again what a directory of the lost history refused. It spares the tokens of the restored
// group's members, without which there might be no matchmaker left.
func (s *State) recall(lost *api.Directory, members []replica.Member) {
	if !s.leftOut(lost) {
		return
	}
	s.Lost.AfterEpoch = lost.Epoch
	s.recallDenials(lost, members)
	s.recallKeys(lost)
}

func (s *State) recallKeys(lost *api.Directory) {
	// A later key than the backup's is gone, and its number may have been given again.
	if oldest := slices.Min(lost.KeyIds); oldest <= s.Lost.NewestKey {
		s.retireKeysBefore(oldest)
	} else {
		s.Lost.KeysRetired = true // see replaceRetiredKeys
	}
}

func (s *State) recallDenials(lost *api.Directory, members []replica.Member) {
	d := s.Directory
	for _, id := range lost.GetRevoked() {
		if !slices.ContainsFunc(members, func(m replica.Member) bool { return s.NodeTokens[m.Name] == id }) {
			s.revoke(id)
		}
	}
	if lost.GetEpoch() > s.Lost.BansEpoch {
		s.Lost.BansEpoch = lost.GetEpoch()
		s.recallBans(lost.GetBanned())
	}
	for _, name := range lost.GetRobots() {
		d.Robots = with(d.Robots, name)
	}
}

// trustsRetiredKey reports whether a key that the lost history retired is still in use.
func (s *State) trustsRetiredKey() bool {
	return s.Lost.GetKeysRetired() && s.Masters[s.Lost.NewestKey] != nil
}

// recallBans puts the bans of a later directory of the lost history in place of those of an earlier one.
func (s *State) recallBans(banned []string) {
	d := s.Directory
	d.Banned, s.Lost.RecalledBans = without(d.Banned, s.Lost.RecalledBans), nil
	for _, name := range banned {
		if !slices.Contains(d.Banned, name) && !slices.Contains(s.Lost.Unbanned, name) {
			d.Banned, s.Lost.RecalledBans = with(d.Banned, name), with(s.Lost.RecalledBans, name)
		}
	}
}

// setBanned records an admin's decision, which no directory of a lost history overrules.
func (s *State) setBanned(names []string, banned bool) {
	d := s.Directory
	d.Banned = without(d.Banned, names)
	lost := cmp.Or(s.Lost, new(Lost))
	lost.RecalledBans = without(lost.RecalledBans, names)
	for _, name := range names {
		if banned {
			d.Banned = with(d.Banned, name)
		} else {
			lost.Unbanned = with(lost.Unbanned, name)
		}
	}
}

func without(set, words []string) []string {
	return slices.DeleteFunc(set, func(word string) bool { return slices.Contains(words, word) })
}
