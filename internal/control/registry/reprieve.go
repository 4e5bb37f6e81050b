package registry

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// replaceRetiredKeys retires a backup's keys, if the lost history did. The later keys died with that history, so nobody could call.
// It therefore makes a new key, and reprieves the servers' tokens, the restoring admin's, and those issued since the restore.
func (s *Service) replaceRetiredKeys(next *State) error {
	if !next.trustsRetiredKey() {
		return nil
	}
	tokens, group := append(slices.Collect(maps.Values(next.NodeTokens)), next.Lost.AdminToken), Mark(s.log).GetGroup()
	err := s.log.View(func(r pebble.Reader) error {
		return record.Each(r, tokenKeys(), tokenKeys().End(), func(_ record.Key, t *api.IssuedToken) (bool, error) {
			if at := t.GetClaims().GetIssuedAt(); at != nil && at.GetGroup() == group {
				tokens = append(tokens, t.GetClaims().GetId())
			}
			return true, nil
		})
	})
	next.retireBackupsKeys(tokens)
	return err
}

func (s *State) retireBackupsKeys(reprieved []string) {
	newest, masters := s.Lost.NewestKey, maps.Clone(s.Masters)
	maps.DeleteFunc(masters, func(id uint32, _ []byte) bool { return id > newest })
	if s.Directory.KeyIds[0] == newest {
		s.addKey()
	}
	s.retireKeysBefore(newest + 1)
	s.Reprieve = &Reprieve{Id: newTokenID(), Masters: masters, Tokens: without(slices.Compact(slices.Sorted(slices.Values(reprieved))), []string{""})}
}

// retireOldKeys leaves only the newest key, and no token that outlives another.
func (s *State) retireOldKeys() {
	s.revoke(s.Reprieve.GetId())
	s.retireKeysBefore(s.Directory.KeyIds[0])
}

// Reprieved returns the claims of a control token that outlives its key, or nil.
func (m *Machine) Reprieved(token string) *api.Claims { return m.State().reprieved(token) }

func (s *State) reprieved(token string) *api.Claims {
	id := auth.KeyID(token)
	master := s.Reprieve.GetMasters()[id]
	if master == nil {
		return nil
	}
	claims, err := auth.NewKeyring(auth.DeriveKeys(id, master)).Signed(auth.Control, token)
	if err != nil || !slices.Contains(s.Reprieve.Tokens, claims.GetId()) {
		return nil
	}
	return claims
}

// outgrewReprieve reports whether a server whose token is reprieved has a later one.
func (s *State) outgrewReprieve(name string, status *api.NodeStatus) bool {
	return slices.Contains(s.Reprieve.GetTokens(), s.NodeTokens[name]) && s.Masters[status.GetKeyId()] != nil
}

func (s *State) endReprieve(name string, status *api.NodeStatus) {
	if s.outgrewReprieve(name, status) {
		s.Reprieve.Tokens = without(s.Reprieve.Tokens, []string{s.NodeTokens[name]})
	}
}
