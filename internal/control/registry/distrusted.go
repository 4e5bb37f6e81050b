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
