package pilot

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/relayconn"
	"example.org/tess/internal/site/sitetoken"
)

// uplink is a pilot's session and its choice of relay. It is safe for concurrent use.
type uplink struct {
	dialer       *dial.Dialer
	name         string
	region, site string
	siteToken    *sitetoken.Held
	newKey       chan struct{} // the directory names a later key than the session's
	grid         api.GridClient
	toGrid       *http.Client
	relayConns   *relayconn.Client
	paces        *liveness.Judge
	seed         maphash.Seed // picks its own relay

	mu       sync.Mutex
	session  string
	dir      *api.Directory
	entered  time.Time
	address  string    // of the relay in use
	left     time.Time // when it last gave up on one
	lateness int
}

// errRefused ends a pilot whose site's token is no good.
var errRefused = errors.New("the grid refuses this pilot")

// errMoved has a pilot leave, since its caches are those of its first region.
var errMoved = errors.New("its site has moved to another region")

// newUplink returns an uplink that has yet to renew.
func newUplink(cfg Config) (*uplink, error) {
	inv := cfg.Invitation
	dialer, err := dial.On(cfg.Network, inv.GetCa(), cfg.Proxy)
	if err != nil {
		return nil, err
	}
	u := &uplink{dialer: dialer, name: cfg.Name, seed: maphash.MakeSeed(), relayConns: relayconn.NewClient(dialer, relayconn.Silence)}
	u.siteToken, u.newKey = cfg.siteToken(), make(chan struct{}, 1)
	u.paces = liveness.NewJudge(u.relayRule)
	u.toGrid = dial.WithToken(dialer.Matchmakers(func() []string {
		if known := u.directory().Servers(api.Role_ROLE_MATCHMAKER, ""); len(known) > 0 {
			return api.Addresses(known)
		}
		return inv.GetMatchmakers()
	}), u.siteToken.Token)
	u.grid = api.NewGridClient(u.toGrid, dial.MatchmakerURL, connect.WithAcceptCompression("gzip", nil, nil))
	return u, nil
}

// enter gets the first session. It returns nil and no error if the pilot was told to leave first.
func (p *Pilot) enter(ctx context.Context) (*uplink, error) {
	u, err := newUplink(p.cfg)
	if err != nil {
		return nil, err
	}
	ctx, cancel := endingWith(ctx, p.notice.given)
	defer cancel()
	for failures := 1; ; failures++ {
		err := u.renew(ctx)
		switch {
		case err == nil:
			return u, nil
		case ctx.Err() != nil:
			return nil, nil //nolint:nilerr // leaving is no failure
		case errors.Is(err, errRefused):
			return nil, err
		case p.cfg.IdleExit > 0 && time.Since(p.notice.born) > p.cfg.IdleExit:
			return nil, fmt.Errorf("could not reach the grid in %s: %w", p.cfg.IdleExit, err)
		case failures == 5:
			p.log.Warn("cannot reach a matchmaker; still trying", "error", err)
		}
		_ = dial.Pause(ctx, failures, 2*time.Second) // the next call sees the end of ctx
	}
}

// renew trades the site's token for a session and a fresh directory.
func (u *uplink) renew(ctx context.Context) error {
	defer u.toGrid.CloseIdleConnections()
	resp, err := u.grid.Enter(dial.WithPatience(ctx, 30*time.Second), &api.EnterRequest{Pilot: u.name, AllCaches: true})
	if dial.Final(err) {
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	if err != nil {
		return err
	}
	u.mu.Lock()
	if u.entered.IsZero() {
		u.region, u.site = resp.GetRegion(), resp.GetSite()
	}
	u.entered = time.Now()
	moved := u.region != resp.GetRegion()
	u.mu.Unlock()
	if moved {
		return errMoved
	}
	u.learn(resp.GetSession(), resp.GetDirectory())
	return nil
}

// renewAfter is renew after a failed call. A session outlives the key of its site's token, and the
// site's move or removal, so a pilot that has jobs keeps it for as long as no relay has refused it.
func (u *uplink) renewAfter(ctx context.Context, failure error, busy bool) error {
	err := u.renew(ctx)
	outlives := errors.Is(err, errMoved) || connect.CodeOf(err) == connect.CodeUnauthenticated || connect.CodeOf(err) == connect.CodeNotFound
	if !outlives || dial.Final(failure) || !busy {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.entered = time.Now()
	return failure
}

func (u *uplink) learn(session string, dir *api.Directory) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if session != "" {
		u.session = session
	}
	if dir != nil && dir.GetEpoch() >= u.dir.GetEpoch() {
		u.dir = dir
	}
	if (session != "" || dir != nil) && u.keyOutdated() {
		signal(u.newKey)
	}
}

func (u *uplink) directory() *api.Directory {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.dir
}

func (u *uplink) token() string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.session
}

func (u *uplink) lease() time.Duration { return u.directory().Lease() }

// grace returns how late an answer may be before the pilot tries another relay.
// It doubles with each late one, so that overload does not breed more requests.
func (u *uplink) grace() time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.dir.Lease() / 6 << u.lateness
}

func (u *uplink) noteLateness(change int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.lateness = min(max(u.lateness+change, 0), 3)
}

// choose returns the relay in use, which at first is its own.
func (u *uplink) choose() (address string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if addresses := u.relays(); !slices.Contains(addresses, u.address) {
		u.address = u.own()
	}
	return u.address
}

// abandon moves to the next relay, unless the pilot has left that one already.
func (u *uplink) abandon(address string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if addresses := u.relays(); address == u.address && len(addresses) > 0 {
		u.address, u.left = addresses[(slices.Index(addresses, address)+1)%len(addresses)], time.Now()
	}
}

// relays lists the region's relays, without the draining ones if there are others.
func (u *uplink) relays() []string {
	all := u.dir.Servers(api.Role_ROLE_RELAY, "")
	if active := slices.DeleteFunc(slices.Clone(all), (*api.Node).GetDraining); len(active) > 0 {
		return api.Addresses(active)
	}
	return api.Addresses(all)
}

func (u *uplink) relayAddresses() []string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.relays()
}

// sync makes one call, to the relay that choose has returned. After a failure, or word that the relay has lost the
// leader, the next call goes to another relay. So it does if the answer is
// overdue, and then late is called while this call goes on: hanging up on a
// relay that is only slow would tell the leader that the pilot has died.
func (u *uplink) sync(ctx context.Context, address string, req *api.SyncRequest, late func()) (*api.SyncResponse, error) {
	if address == "" {
		return nil, fmt.Errorf("region %s has no relay", u.region)
	}
	due := api.Duration(req.GetHoldS()) + u.grace()
	ctx, cancel := context.WithTimeout(ctx, due+2*relayconn.Silence)
	defer cancel()
	overdue := time.AfterFunc(due, func() {
		u.noteLateness(+1)
		u.abandon(address)
		late()
	})
	resp, err := u.timedSync(ctx, address, req)
	switch {
	case !overdue.Stop():
	case err != nil || resp.GetLeaderSilent():
		u.abandon(address)
	default:
		u.noteLateness(-1)
	}
	if err != nil {
		return nil, fmt.Errorf("relay %s: %w", address, err)
	}
	u.learn(resp.GetSession(), resp.GetDirectory())
	return resp, nil
}

// needsRenewal reports whether a failed call is reason to enter again: the
// session is refused, or the relays that the pilot knows may all have moved.
func (u *uplink) needsRenewal(err error, failures int) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	since, lease := time.Since(u.entered), u.dir.Lease()
	if dial.Final(err) || len(u.relays()) == 0 {
		return since > min(lease/8, time.Second)
	}
	return !errors.Is(err, errOverdue) && failures > len(u.relays()) && since > max(lease, relayconn.Silence)
}

func (u *uplink) close() { u.relayConns.Close() }
