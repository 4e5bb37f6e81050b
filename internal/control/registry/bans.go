package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// Revoke implements api.AdminHandler. A ban is of an account, and so of every name that it has logged in with.
func (s *Service) Revoke(ctx context.Context, req *api.RevokeRequest) (*api.RevokeResponse, error) {
	_, err := s.change(ctx, func(next *State) error {
		switch what := req.What.(type) {
		case *api.RevokeRequest_TokenId:
			id := strings.ToLower(what.TokenId)
			if len(id) != tokenIDLength || strings.Trim(id, "abcdefghijklmnopqrstuvwxyz234567") != "" {
				return fmt.Errorf("%q is not a token's id, which has %d letters and digits: see `tess admin token list`", what.TokenId, tokenIDLength)
			}
			for _, n := range next.Directory.Servers(api.Role_ROLE_MATCHMAKER, "") { // it would stop, and still count towards the quorum
				if next.NodeTokens[n.GetName()] == id && !slices.Contains(next.Directory.Revoked, id) {
					return fmt.Errorf("%s runs on that token, and keeps it when given a newer one. `tess admin node remove %[1]s` revokes it, "+
						"and the matchmaker can then join again with an empty folder", n.GetName())
				}
			}
			next.revoke(id)
			next.Act = actOf(ctx, "token revoke %s", id)
			return s.checkAnAdminRemains(next, auth.Caller(ctx))
		case *api.RevokeRequest_Ban:
			next.Act = actOf(ctx, "ban %s", what.Ban)
			return s.ban(next, what.Ban, auth.Caller(ctx))
		case *api.RevokeRequest_Unban:
			names, err := s.namesOf(what.Unban)
			next.setBanned(names, false)
			next.Act = actOf(ctx, "unban %s", what.Unban)
			return err
		default:
			return errors.New("name a token or a user")
		}
	})
	return new(api.RevokeResponse), err
}

// checkAnAdminRemains lets admins shut themselves out only if another admin's token is known to be valid.
func (s *Service) checkAnAdminRemains(next *State, caller *api.Claims) error {
	remains := !next.Directory.Refuses(caller)
	err := s.log.View(func(r pebble.Reader) error {
		return record.Each(r, tokenKeys(), tokenKeys().End(), func(_ record.Key, t *api.IssuedToken) (bool, error) {
			remains = remains || t.GetClaims().GetRole() == api.Role_ROLE_ADMIN && next.judge(t) == "valid"
			return !remains, nil
		})
	})
	if err == nil && !remains {
		return errors.New("that is your own token, and no other admin's is listed: first issue one with `tess admin token issue admin NAME`")
	}
	return err
}

func (s *Service) ban(next *State, user string, caller *api.Claims) error {
	if user == api.FirstAdmin {
		return fmt.Errorf("%s is no person's name: revoke its tokens by the ids in `tess admin token list`", user)
	}
	if err := checkName(user); err != nil {
		return err
	}
	names, err := s.namesOf(user)
	next.setBanned(names, true)
	if next.Directory.Refuses(caller) {
		return errors.New("that would ban you, and perhaps leave the grid with no admin: ask another admin")
	}
	return err
}

// namesOf lists a name and the others of the account that has it.
func (s *Service) namesOf(name string) ([]string, error) {
	names := []string{name}
	err := s.log.View(func(r pebble.Reader) error {
		holder := new(api.Person)
		if tied, err := record.Get(r, personKeys().Text(name), holder); !tied || err != nil {
			return err
		}
		account, err := sharingBans(r, holder)
		if slices.Contains(account, name) {
			names = account
		}
		return err
	})
	return names, err
}

func sameAccount(a, b *api.Person) bool {
	return a.GetIssuer() == b.GetIssuer() && a.GetSubject() == b.GetSubject()
}

var errBanned = errors.New("an admin has banned")

// checkBan refuses a person whose name is banned, or whose account has a name that is.
func checkBan(r pebble.Reader, d *api.Directory, p *api.Person) error {
	if len(d.GetBanned()) == 0 {
		return nil
	}
	names, err := sharingBans(r, p)
	for _, name := range append(names, p.GetName()) {
		if slices.Contains(d.GetBanned(), name) {
			return fmt.Errorf("%w %s", errBanned, name)
		}
	}
	return err
}

// sharingBans lists the names of p's account.
func sharingBans(r pebble.Reader, p *api.Person) (names []string, err error) {
	account, err := readAccount(r, p)
	for _, other := range account {
		names = append(names, other.GetName())
	}
	return names, err
}

// revokeSpares revokes every token that has been issued to a server, since it could come back with any of them.
func (s *Service) revokeSpares(next *State, n *api.Node) error {
	tokens := tokenKeys().Text(n.GetName())
	return s.log.View(func(r pebble.Reader) error {
		return record.Each(r, tokens, tokens.End(), func(_ record.Key, t *api.IssuedToken) (bool, error) {
			if t.GetClaims().GetRole() == n.GetRole() {
				next.revoke(t.GetClaims().GetId())
			}
			return true, nil
		})
	})
}
