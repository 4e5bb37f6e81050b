package registry

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// linkedName returns the name under which an account logs in: the one that it has, if it has one, and else the one that its claim gives.
// A subject never changes, so where that is the claim, any other name of the account is by an admin's link and comes first.
func (s *Service) linkedName(ctx context.Context, claimed *api.Person, bySubject bool) (string, error) {
	if err := s.log.Barrier(ctx); err != nil {
		return "", unavailable(err)
	}
	var names []string
	err := s.log.View(func(r pebble.Reader) error {
		return record.Each(r, personKeys(), personKeys().End(), func(_ record.Key, p *api.Person) (bool, error) {
			if sameAccount(p, claimed) && (!bySubject || p.GetName() != claimed.GetName()) {
				names = append(names, p.GetName())
			}
			return true, nil
		})
	})
	if len(names) != 1 {
		return claimed.GetName(), err
	}
	return names[0], err
}
