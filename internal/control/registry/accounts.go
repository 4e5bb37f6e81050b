package registry

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// accountNames lists the names that p's account has.
func (s *Service) accountNames(ctx context.Context, p *api.Person) (names []*api.Person, err error) {
	if err := s.log.Barrier(ctx); err != nil {
		return nil, unavailable(err)
	}
	err = s.log.View(func(r pebble.Reader) (err error) {
		names, err = readAccount(r, p)
		return err
	})
	return names, err
}

// readAccount leaves out a link that another undid before the account had used it.
func readAccount(r pebble.Reader, p *api.Person) (names []*api.Person, err error) {
	err = record.Each(r, personKeys(), personKeys().End(), func(_ record.Key, other *api.Person) (bool, error) {
		if sameAccount(other, p) && (!other.GetUndone() || !other.GetUnused()) {
			names = append(names, other)
		}
		return true, nil
	})
	return names, err
}

// undoOthers marks the other names of a link's account, so that none takes the link's place if that moves to another account.
func undoOthers(tx *record.Txn, link *api.Person) {
	names, err := readAccount(tx.Batch, link)
	tx.Check(err)
	for _, p := range names {
		if p.GetName() != link.GetName() {
			p.Undone = true
			tx.Put(personKeys().Text(p.GetName()), p)
		}
	}
}

// linkedName returns the name under which an account logs in: the one that an admin linked last, or else its only one, or else the one that its claim gives.
func (s *Service) linkedName(ctx context.Context, claimed *api.Person) (string, error) {
	names, err := s.accountNames(ctx, claimed)
	if names = slices.DeleteFunc(names, (*api.Person).GetUndone); len(names) > 0 {
		newest := slices.MaxFunc(names, func(a, b *api.Person) int { return cmp.Compare(a.GetLinkOrder(), b.GetLinkOrder()) })
		if newest.GetLinkOrder() > 0 || len(names) == 1 {
			return newest.GetName(), err
		}
	}
	return claimed.GetName(), err
}

// orderLink makes a link the newest of its account.
func (s *Service) orderLink(ctx context.Context, link *api.Person) error {
	names, err := s.accountNames(ctx, link)
	link.LinkOrder, link.Undone = 1, false
	for _, p := range names {
		link.LinkOrder = max(link.LinkOrder, p.GetLinkOrder()+1)
	}
	link.Unused = !slices.ContainsFunc(names, func(p *api.Person) bool { return p.GetName() == link.GetName() && !p.GetUnused() })
	return err
}
