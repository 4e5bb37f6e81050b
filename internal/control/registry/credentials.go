package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

// CredentialsTag is the tag of Credentials in the log, and the prefix of its keys.
const CredentialsTag = 'k'

// Credentials is the machine that lists the issued tokens, and ties names to logins. There are thousands of both,
// so they are kept apart from the State, which is logged whole and sent to every server at each change.
type Credentials struct{}

func tokenKeys() record.Key  { return record.Key{CredentialsTag, 't'} } // + name + id: IssuedToken
func personKeys() record.Key { return record.Key{CredentialsTag, 'p'} } // + name: Person

func tokenKey(c *api.Claims) record.Key { return tokenKeys().Text(c.GetName()).Text(c.GetId()) }

var errNameTaken = errors.New("another account has the name")

// Restore implements replica.Machine.
func (Credentials) Restore(pebble.Reader) error { return nil }

// Apply implements replica.Machine. The result is nil or errNameTaken.
func (Credentials) Apply(b *pebble.Batch, now time.Time, cmd []byte) (any, error) {
	var c Credential
	if err := proto.Unmarshal(cmd, &c); err != nil {
		return nil, fmt.Errorf("decode a credential: %w", err)
	}
	tx := record.Txn{Batch: b}
	if t := c.GetToken(); t != nil {
		if !tx.Get(tokenKey(t.GetClaims()), new(api.IssuedToken)) { // or the request is a repeat
			keepAct(&tx, now, c.GetAct())
		}
		t.IssuedMs = now.UnixMilli()
		tx.Put(tokenKey(t.GetClaims()), t)
		return nil, tx.Err()
	}
	if t := c.GetRenewed(); t != nil {
		key := t.GetKeyId()
		tx.Get(tokenKey(t.GetClaims()), t)
		t.KeyId, t.RenewedMs = max(t.GetKeyId(), key), now.UnixMilli()
		tx.Put(tokenKey(t.GetClaims()), t)
		return nil, tx.Err()
	}
	keepAct(&tx, now, c.GetAct())
	p, holder := cmp.Or(c.GetClaim(), c.GetLink()), &api.Person{}
	if c.GetLink() == nil && tx.Get(personKeys().Text(p.GetName()), holder) && !proto.Equal(p, holder) {
		return errNameTaken, tx.Err()
	}
	if c.GetLink().GetLinkOrder() > 0 {
		undoOthers(&tx, p)
	}
	tx.Put(personKeys().Text(p.GetName()), p)
	return nil, tx.Err()
}

func (s *Service) logCredential(ctx context.Context, c *Credential) error {
	act := c.Act
	cmd, err := proto.Marshal(c)
	if err != nil {
		return err
	}
	result, err := s.log.Propose(ctx, CredentialsTag, cmd)
	if err != nil {
		return unavailable(err)
	}
	s.announce(act)
	refusal, _ := result.(error)
	return refusal
}

// ListTokens implements api.AdminHandler.
func (s *Service) ListTokens(ctx context.Context, _ *api.ListTokensRequest) (*api.ListTokensResponse, error) {
	state, err := s.latest(ctx)
	if err != nil {
		return nil, err
	}
	resp := &api.ListTokensResponse{}
	err = s.log.View(func(r pebble.Reader) (err error) {
		resp, err = IssuedIn(r)
		return err
	})
	for _, t := range resp.Tokens {
		t.State = state.judge(t)
	}
	slices.SortStableFunc(resp.Tokens, func(a, b *api.IssuedToken) int { return cmp.Compare(a.GetIssuedMs(), b.GetIssuedMs()) })
	return resp, err
}

// IssuedIn reads a state's tokens, and the names that logins have.
func IssuedIn(r pebble.Reader) (*api.ListTokensResponse, error) {
	all := &api.ListTokensResponse{}
	return all, cmp.Or(
		record.Each(r, tokenKeys(), tokenKeys().End(), func(_ record.Key, t *api.IssuedToken) (bool, error) {
			all.Tokens = append(all.Tokens, t)
			return true, nil
		}),
		record.Each(r, personKeys(), personKeys().End(), func(_ record.Key, p *api.Person) (bool, error) {
			all.People = append(all.People, p)
			return true, nil
		}))
}

func (s *State) judge(t *api.IssuedToken) string {
	switch c := t.GetClaims(); {
	case s.Directory.Refuses(c):
		return "revoked"
	case s.NodeTokens[c.GetName()] == c.GetId(): // its server renews it
	case !slices.Contains(s.Directory.KeyIds, t.GetKeyId()) && !slices.Contains(s.Reprieve.GetTokens(), c.GetId()):
		return "retired"
	case c.GetExpiresMs() != 0 && c.GetExpiresMs() < time.Now().UnixMilli():
		return "expired"
	}
	return "valid"
}

// checkNotSuperseded refuses a server's token if another of its name has joined with it, or with a later one.
func (s *Service) checkNotSuperseded(state *State, c *api.Claims, address string) error {
	if at := state.Directory.Node(c.GetName()).GetAddress(); state.NodeTokens[c.GetName()] == c.GetId() && at != address {
		return fmt.Errorf("the %s at %s has joined with this token: issue a new one to bring this folder back", c.GetName(), at)
	}
	own, present := new(api.IssuedToken), new(api.IssuedToken) // one that is not listed is from before the list
	return s.log.View(func(r pebble.Reader) error {
		_, err := record.Get(r, tokenKey(c), own)
		if err == nil {
			_, err = record.Get(r, tokenKeys().Text(c.GetName()).Text(state.NodeTokens[c.GetName()]), present)
		}
		if err == nil && issuedLater(present, own, Mark(s.log).GetGroup()) {
			return fmt.Errorf("another %s has joined with a later token", c.GetName())
		}
		return err
	})
}

// issuedLater orders two listed tokens by their places in the log, since dates can be taken back.
// Only the dates order two that are from release 0.5, or from different groups before the present one.
func issuedLater(a, b *api.IssuedToken, group uint64) bool {
	switch atA, atB := a.GetClaims().GetIssuedAt(), b.GetClaims().GetIssuedAt(); {
	case atA != nil && atA.GetGroup() == atB.GetGroup():
		return atA.GetIndex() > atB.GetIndex()
	case atA.GetGroup() == group || atB.GetGroup() == group:
		return atA.GetGroup() == group
	}
	return a.GetIssuedMs() > b.GetIssuedMs()
}

// Link implements api.AdminHandler.
func (s *Service) Link(ctx context.Context, req *api.Person) (*api.Person, error) {
	state, err := s.change(ctx, func(*State) error { return nil }) // outdates the requests before it
	if err != nil {
		return nil, err
	}
	req.Issuer = state.Directory.Layout.Login.GetIssuer()
	switch err = checkName(req.Name); {
	case req.Issuer == "":
		err = errors.New("this grid has no login provider")
	case req.Subject == "":
		err = errors.New("the subject is missing")
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	s.changing.Lock() // a login may be marking one of the account's names as used
	defer s.changing.Unlock()
	if err := s.orderLink(ctx, req); err != nil {
		return nil, err
	}
	if err := s.dispossess(ctx, req); err != nil { // first, so that a link that is cut short can be repeated
		return nil, err
	}
	return req, s.logCredential(ctx, &Credential{Link: req, Act: actOf(ctx, "link %s to the account %s", req.Name, req.Subject)})
}

// claimName lets a person have a name that is theirs already, or that nobody has used. Tasks, outputs and
// datasets belong to a name, and at many providers people choose their own. So one that is in use
// but tied to nobody goes only to someone who has shown that it is theirs. The caller holds s.changing.
func (s *Service) claimName(ctx context.Context, p *api.Person, shown bool) error {
	if err := s.log.Barrier(ctx); err != nil {
		return unavailable(err)
	}
	holder, tied, used := &api.Person{}, false, false
	err := s.log.View(func(r pebble.Reader) (err error) {
		if err := checkBan(r, s.machine.State().Directory, p); err != nil {
			return err
		}
		if tied, err = record.Get(r, personKeys().Text(p.Name), holder); tied || err != nil {
			return err
		}
		if used, err = queue.HasUser(r, p.Name); !used && err == nil {
			used, err = hasToken(r, p.Name)
		}
		return err
	})
	switch {
	case err != nil:
		return err
	case tied && sameAccount(holder, p) && holder.Undone: // only the account's claim leads here, once its last link has moved away
		if holder.LinkOrder > 0 && !shown {
			return errNameTaken
		}
		return s.logCredential(ctx, &Credential{Link: p})
	case tied && sameAccount(holder, p) && !holder.Unused:
		return nil
	case tied && sameAccount(holder, p):
		holder.Unused = false
		return s.logCredential(ctx, &Credential{Link: holder})
	case tied || used && !shown:
		return errNameTaken
	}
	if !shown && s.machine.State().mayHaveLostLogins(s.log.Now()) {
		if _, err := s.changeLocked(ctx, func(next *State) error { next.endTenure(p.Name); return nil }); err != nil {
			return err
		}
	}
	return s.logCredential(ctx, &Credential{Claim: p})
}
