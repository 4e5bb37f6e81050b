package registry

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// tenure counts the times that a name has been taken from an account.
func (s *State) tenure(name string) (n uint32) {
	for slices.Contains(s.Directory.Revoked, api.TenureID(name, n)) {
		n++
	}
	return n
}

// endTenure revokes all the logins that there have been under a name.
func (s *State) endTenure(name string) { s.revoke(api.TenureID(name, s.tenure(name))) }

// mayHaveLostLogins reports whether a login that a restore left out could still be valid. A restore's epoch is its time.
func (s *State) mayHaveLostLogins(now time.Time) bool {
	return s.Lost != nil && now.Sub(time.UnixMilli(int64(s.Lost.GetBeforeEpoch()))) < LoginLife
}

// dispossess revokes the logins under a link's name, if those are another account's. The caller holds s.changing.
func (s *Service) dispossess(ctx context.Context, link *api.Person) error {
	// The request has passed its fence, and in doing so has raised the epoch.
	_, err := s.changeLocked(context.WithValue(ctx, fenceKey{}, nil), func(next *State) error {
		return s.log.View(func(r pebble.Reader) error {
			holder := new(api.Person)
			tied, err := record.Get(r, personKeys().Text(link.GetName()), holder)
			if tied && !sameAccount(holder, link) {
				next.endTenure(link.GetName())
			}
			return err
		})
	})
	return err
}

// checkUnclaimed refuses to issue a token of a name that some account has chosen for itself, and that no admin has said is that account's.
func (s *Service) checkUnclaimed(provider *api.Provider, name string) error {
	return s.log.View(func(r pebble.Reader) error {
		holder := new(api.Person)
		if tied, err := record.Get(r, personKeys().Text(name), holder); !tied || err != nil {
			return err
		}
		chosen := name != userName(holder.GetSubject()) && provider.GetUserClaim() != "email"
		if !chosen || holder.GetLinkOrder() > 0 || holder.GetIssuer() != provider.GetIssuer() {
			return nil
		}
		if issued, err := hasToken(r, name); issued || err != nil { // the account had to show one
			return err
		}
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the account %q has logged in as %s, and would share all that is done with this token: "+
			"choose another name, or if it is the same person, first say so with `tess admin link %[2]s SUBJECT`, where SUBJECT is that account", holder.GetSubject(), name))
	})
}

// hasToken reports whether a token of the name has ever been issued.
func hasToken(r pebble.Reader, name string) (found bool, err error) {
	tokens := tokenKeys().Text(name)
	err = record.Scan(r, tokens, tokens.End(), func(record.Key, []byte) (bool, error) {
		found = true
		return false, nil
	})
	return found, err
}
