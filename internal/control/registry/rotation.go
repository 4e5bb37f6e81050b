package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// How a key changes with nobody shut out
//
// Between rotate and retire, both keys count. Whoever holds a site's token hears of the new key, trades the token for the same claims
// under that key, and uses the new one only once it has replaced the file that it was started with. So a holder that could not be
// started again after the retirement still calls with the old key, and retire needs only to look at what the living ones call with.
// A token keeps its id, so revoking it ends its renewals too.
//
// Whoever has an old backup can make any token under the old key, and could renew that. So shutting out backups also revokes each
// token that has ever been renewed.

// RotateKey implements api.AdminHandler.
func (s *Service) RotateKey(ctx context.Context, req *api.RotateKeyRequest) (*api.RotateKeyResponse, error) {
	state, err := s.change(ctx, func(next *State) error {
		if !req.Retire {
			next.rotate(requestID(ctx), s.log.Now())
			next.Act = actOf(ctx, "key rotate, to %d", next.Directory.NewestKey())
			return nil
		}
		next.Act = actOf(ctx, "key retire%s%s, all but %d", flag(req.Force, "force"), flag(req.Backups, "backups"), next.Directory.NewestKey())
		return s.retire(ctx, next, req)
	})
	if passing, ok := errors.AsType[*connect.Error](errors.Unwrap(err)); ok && passing.Code() == connect.CodeUnavailable {
		err = passing
	}
	return &api.RotateKeyResponse{KeyIds: state.GetDirectory().GetKeyIds(), ShutOut: req.Retire && req.Backups}, err
}

// rotate adds a key, unless the same request has done so already.
func (s *State) rotate(request string, now time.Time) {
	if request == "" || request != s.RotatedBy {
		s.RotatedBy = request
		s.addKey()
		s.dateKey(now)
	}
}

// retire leaves only the newest key, unless something still needs another.
func (s *Service) retire(ctx context.Context, next *State, req *api.RotateKeyRequest) error {
	newest := next.Directory.NewestKey()
	if req.Backups {
		if err := next.shutOutBackups(); err != nil {
			return err
		}
	}
	for _, n := range s.Nodes() {
		if n.Status.GetKeyId() != newest {
			return fmt.Errorf("%s has not taken the new key; start it, mend its disk or remove it first", n.Node.Name)
		}
	}
	var all *api.ListTokensResponse
	if err := s.log.View(func(r pebble.Reader) (err error) { all, err = IssuedIn(r); return err }); err != nil {
		return err
	}
	lasting := map[string]bool{}
	var forgeable []string
	for _, t := range all.Tokens {
		if id := t.GetClaims().GetId(); req.Backups && t.GetRenewedMs() != 0 {
			forgeable = append(forgeable, id)
		} else {
			lasting[id] = t.GetKeyId() == newest
		}
	}
	if (len(next.Masters) > 1 || len(forgeable) > 0) && !req.Force {
		if err := s.checkJobsKeys(next, lasting); err != nil {
			return err
		}
		if err := s.checkSitesKeys(ctx, newest, forgeable); err != nil {
			return err
		}
	}
	for _, id := range forgeable {
		next.revoke(id)
	}
	next.retireOldKeys()
	return nil
}

// checkJobsKeys refuses a retirement that would make running jobs run again. lasting has the tokens that would outlive it.
func (s *Service) checkJobsKeys(state *State, lasting map[string]bool) error {
	settled := state.RotatedMs + Silence(state.Directory).Milliseconds() // the leader itself takes a moment to sign with a new key
	var sites []string
	jobs := s.queue.CountLive(func(run *queue.Run) bool {
		if run.GetToken() != "" && !lasting[run.GetToken()] {
			sites = with(sites, run.GetAttempt().GetSite())
			return true
		}
		return maybeSignedBefore(run.GetAttempt(), settled)
	})
	if jobs == 0 {
		return nil
	}
	remedy := "let them end"
	if len(sites) > 0 {
		remedy = fmt.Sprintf("replace the pilots of %s with ones that have a new token, unless they renew theirs within a lease", strings.Join(sites, ", "))
	}
	return fmt.Errorf("%d running jobs may need the old key to read and to store; %s, or give --force and they run again", jobs, remedy)
}

// A gatewayKey is a gateway's token.
type gatewayKey struct {
	site, id string
	key      uint32
}

// gatewaySilence is three of a gateway's turns.
const gatewaySilence = 15 * time.Second

// checkSitesKeys refuses a retirement that would shut out a living pilot, factory or gateway.
func (s *Service) checkSitesKeys(ctx context.Context, newest uint32, distrusted []string) (err error) {
	var users []string
	if s.OldKeyUsers != nil {
		if users, err = s.OldKeyUsers(ctx, newest, distrusted); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for g, heard := range s.gateways {
		if time.Since(heard) > gatewaySilence {
			delete(s.gateways, g)
		} else if g.key < newest || slices.Contains(distrusted, g.id) {
			users = with(users, "a gateway of "+g.site)
		}
	}
	const named = 10
	if len(users) == 0 {
		return nil
	} else if len(users) > named {
		users = append(users[:named], fmt.Sprintf("%d more", len(users)-named))
	}
	remedy := "Each renews its token by itself, unless its log says why not; then restart it with a new one"
	if len(distrusted) > 0 {
		remedy = "With --backups a renewed token does not count, since the thief could have renewed it: restart them with new ones"
	}
	return fmt.Errorf("these still need the old key: %s. %s, or give --force and they are shut out", strings.Join(users, ", "), remedy)
}

// Renew implements api.GridHandler.
func (s *Service) Renew(ctx context.Context, _ *api.RenewRequest) (*api.IssueTokenResponse, error) {
	claims := proto.CloneOf(auth.Caller(ctx))
	old := claims.KeyId
	claims.KeyId = 0
	listed := func(key uint32) bool {
		t := new(api.IssuedToken)
		_ = s.log.View(func(r pebble.Reader) error { _, err := record.Get(r, tokenKey(claims), t); return err }) // then the write fails too
		return t.GetKeyId() >= key
	}
	state := s.machine.State()
	if newest := state.Directory.NewestKey(); old != newest && !listed(newest) { // one write serves all of a site's pilots
		s.changing.Lock() // so that no retirement passes between the check and the write
		defer s.changing.Unlock()
		var err error
		if state, err = s.latest(ctx); err != nil {
			return nil, err
		}
		if newest = state.Directory.NewestKey(); !listed(newest) {
			if err := s.logCredential(ctx, &Credential{Renewed: &api.IssuedToken{Claims: claims, KeyId: newest}}); err != nil {
				return nil, err
			}
		}
	}
	if state.Directory.Refuses(auth.Caller(ctx)) { // the keys that checked the caller may be a moment older
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("the token has been revoked, or its key retired"))
	}
	return &api.IssueTokenResponse{Id: claims.Id, Token: state.Keyring().Sign(auth.Control, claims)}, nil
}

// maybeSignedBefore reports whether an attempt's capabilities may be from before a time. Those that a relay hands out may be of any age.
func maybeSignedBefore(a *api.Attempt, ms int64) bool {
	return a.GetStartedMs() < ms || a.GetId().GetHandout() != 0
}

// keyUndated reports whether an old key awaits its retirement, and nothing says since when. Release 0.5 dates no rotation.
func (s *State) keyUndated() bool {
	return len(s.Masters) > 1 && s.RotatedKey != s.Directory.KeyIds[0]
}

// dateKey takes an undated rotation to have happened now, which errs towards waiting for more jobs.
func (s *State) dateKey(now time.Time) {
	if s.keyUndated() {
		s.RotatedKey, s.RotatedMs = s.Directory.KeyIds[0], now.UnixMilli()
	}
}
