package registry

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// Distrusted lists the tokens whose pilots' work must not be reused: those that are revoked, and the sites' whose key has been retired.
func Distrusted(r pebble.Reader, d *api.Directory) ([]string, error) {
	tokens := slices.Clone(d.GetRevoked())
	err := record.Each(r, tokenKeys(), tokenKeys().End(), func(_ record.Key, t *api.IssuedToken) (bool, error) {
		if t.GetClaims().GetRole() == api.Role_ROLE_SITE && !slices.Contains(d.GetKeyIds(), t.GetKeyId()) {
			tokens = append(tokens, t.GetClaims().GetId())
		}
		return true, nil
	})
	return tokens, err
}

// listRetiredSiteTokens has the directory name the sites' tokens that no matchmaker takes any more, since their key is retired.
func (s *Service) listRetiredSiteTokens(next *State) error {
	d := next.Directory
	d.RetiredSiteTokens = nil
	oldest := slices.Min(d.KeyIds)
	if oldest == 1 {
		return nil
	}
	return s.log.View(func(r pebble.Reader) error {
		return record.Each(r, tokenKeys(), tokenKeys().End(), func(_ record.Key, t *api.IssuedToken) (bool, error) {
			c := t.GetClaims()
			if c.GetRole() == api.Role_ROLE_SITE && t.GetKeyId() != 0 && t.GetKeyId() < oldest && !slices.Contains(next.Reprieve.GetTokens(), c.GetId()) {
				d.RetiredSiteTokens = with(d.RetiredSiteTokens, c.GetId())
			}
			return true, nil
		})
	})
}
