// Package relay holds a region's pilots' long polls and carries them to the leader in batches,
// so that the leader has a few connections per region instead of one per pilot.
//
// While a leader answers, a relay decides nothing. While none does, it starts jobs from the region's stock and keeps pilots' reports: see package stock.
package relay

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/stock"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/relayconn"
)

// sessionLife is how long a renewed session lasts. It is renewed when half of that is left.
const sessionLife = 24 * time.Hour

// Line 0 to the leader is left to the few bytes that keep leases. Each of the next workLines has a push and a pull
// under way, so that nothing waits a round trip for the one before it. The next carries what nobody waits for.
// The rest carry the ledger, since on a link that loses packets each gets only a little.
const (
	workLines   = 3
	bulkLine    = workLines + 1
	ledgerLines = 4
)

type relay struct {
	node    *node.Node
	leader  api.DispatchClient
	session string
	wake    chan struct{} // tells a pusher that something is due
	renew   chan struct{} // likewise for renewals
	handed  *handouts

	stocks    api.StocksClient
	returns   api.StocksClient // compresses, since sightings are much alike
	toVouch   chan struct{}    // the leader may be waiting for its word
	keeper    uint64           // names this run to pilots
	began     time.Time
	changed   chan struct{} // the ledger has changes for the disk
	restocked chan struct{} // it has new tickets
	toReturn  chan struct{} // it may have news for the leader
	handedOut prometheus.Counter

	mu         sync.Mutex
	polls      map[uint64]*poll     // the newest request of each pilot that waits here, by incarnation
	due        queue                // to be pushed
	unheard    map[uint64]time.Time // when each pilot last called, unless the leader has been told so
	hangups    []*poll              // whose pilots have hung up, and the leader has yet to be told
	generation uint64               // of the leader that last answered a pull
	led        bool                 // the last pull to end had an answer
	heard      time.Time            // when a leader last answered
	ledger     *stock.Ledger
	owed       chan struct{} // if set, it is closed once the leader has all the ledger's sightings
	paid       time.Time     // when that began, or last got further
}

// A poll is one request that a pilot waits on.
type poll struct {
	ask    *api.Ask
	done   relayconn.Done // called by whoever takes the poll out of relay.polls
	timer  *time.Timer    // releases it
	came   time.Time
	lane   int // in which it waits, while it is due
	pushes int // under way, that carry it
}

// Serve runs a relay on n until ctx ends.
func Serve(ctx context.Context, n *node.Node) error {
	r := &relay{
		node:    n,
		leader:  api.NewDispatchClient(n.Control, dial.MatchmakerURL, connect.WithAcceptCompression("gzip", nil, nil)),
		session: rand.Text(),
		wake:    make(chan struct{}, 1),
		renew:   make(chan struct{}, 1),
		polls:   map[uint64]*poll{},
		unheard: map[uint64]time.Time{},
		heard:   time.Now(),
		handed:  loadHandouts(n.Dir, n.Log),

		stocks:  api.NewStocksClient(n.Control, dial.MatchmakerURL, connect.WithAcceptCompression("gzip", nil, nil)),
		returns: api.NewStocksClient(n.Control, dial.MatchmakerURL, connect.WithSendGzip()), toVouch: make(chan struct{}, 1),
		keeper: mathrand.Uint64() | 1, began: time.Now(), ledger: stock.Open(readLedger(n.Dir)),
		changed: make(chan struct{}, 1), toReturn: make(chan struct{}, 1), restocked: make(chan struct{}, 1),
		handedOut: promauto.With(n.Metrics).NewCounter(prometheus.CounterOpts{Name: "tess_relay_handouts_total", Help: "Attempts started from the region's stock."}),
	}
	path, handler := api.NewHandoutsHandler(r.handed)
	n.Handle(path, handler, auth.Relay, api.Role_ROLE_CACHE)
	n.Handle(relayconn.Path, relayconn.Handler(r.call), auth.Relay, api.Role_ROLE_PILOT)
	r.gauge("tess_relay_pilots", "Pilots with a request waiting at this relay.", func() int { return len(r.polls) })
	r.gauge("tess_relay_stock_jobs", "Jobs in the region's stock that this relay could start with no leader.", r.ledger.Stocked)
	r.gauge("tess_relay_kept_reports", "Reports that this relay keeps until a leader has them.", r.ledger.Reports)
	loops := []func(context.Context) error{r.announce, r.handed.keep, r.vouch, r.provide, r.watch, r.writeLedger, r.returnSightings}
	onLine := func(line int, loop func(context.Context) error) {
		loops = append(loops, func(ctx context.Context) error { return loop(dial.OnLine(ctx, line)) })
	}
	for line := 1; line <= workLines; line++ {
		onLine(line, r.push)
		onLine(line, func(ctx context.Context) error { return r.pull(ctx, line) })
	}
	onLine(bulkLine, r.pushRenewals)
	onLine(bulkLine, r.restock)
	return n.Serve(ctx, loops...)
}

func (r *relay) gauge(name, help string, count func() int) {
	r.node.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
		r.mu.Lock()
		defer r.mu.Unlock()
		return float64(count())
	}))
}

// call is the relayconn.Handler. A connection may outlast a session, or its site's token, so each call is checked.
func (r *relay) call(session string, req *api.SyncRequest, done relayconn.Done) (hangUp func()) {
	claims, err := r.node.Authorize(session, auth.Relay, api.Role_ROLE_PILOT)
	if err != nil {
		done(nil, err)
		return nil
	}
	return r.hold(claims, req, done)
}

// hold makes req its pilot's waiting request, and answers the older of the two if there was one.
func (r *relay) hold(claims *api.Claims, req *api.SyncRequest, done relayconn.Done) (hangUp func()) {
	if req.Incarnation == 0 || req.GetMachine().GetTotal().GetCores() == 0 {
		done(nil, connect.NewError(connect.CodeInvalidArgument, errors.New("a pilot's request needs an incarnation and a machine with cores")))
		return nil
	}
	p := &poll{ask: &api.Ask{Pilot: claims, Request: req}, done: done, came: time.Now()}
	r.mu.Lock()
	defer r.mu.Unlock()
	if old := cmp.Or(r.polls[req.Incarnation], r.due.newest[req.Incarnation]); old != nil {
		if old.ask.Pilot.Site != claims.Site || old.ask.Pilot.Name != claims.Name || old.ask.Pilot.OnlyUser != claims.OnlyUser {
			done(nil, connect.NewError(connect.CodePermissionDenied, errors.New("another pilot uses this incarnation")))
			return nil
		}
		if old.ask.Request.Seq > req.Seq {
			done(&api.SyncResponse{}, nil)
			return nil
		}
		if r.polls[req.Incarnation] == old {
			r.answer(old, &api.SyncResponse{})
		}
	}
	dir := r.node.Directory()
	wait := dir.Lease() / 3
	if dir.GetEpoch() > req.DirectoryEpoch {
		wait = 0
	} else if req.HoldS < wait.Seconds() {
		wait = api.Duration(req.HoldS)
	}
	p.timer = time.AfterFunc(wait, func() { r.release(p, false) })
	r.polls[req.Incarnation], r.unheard[req.Incarnation] = p, p.came
	r.attend(p)
	r.enqueue(p)
	return func() { r.release(p, true) }
}

// answer ends the wait of p, which is in r.polls. The caller holds r.mu.
func (r *relay) answer(p *poll, resp *api.SyncResponse) {
	claims, req := p.ask.Pilot, p.ask.Request
	delete(r.polls, req.Incarnation)
	p.timer.Stop()
	if resp.LeaderSilent = r.silent(); r.ledger.Opened() {
		resp.Keeper = r.keeper
	}
	if dir := r.node.Directory(); dir.GetEpoch() > req.DirectoryEpoch {
		resp.Directory = dir.ForPilots(claims.Region)
	}
	// A new directory may bring a new signing key.
	if claims.ExpiresMs != 0 && (resp.Directory != nil || time.Until(time.UnixMilli(claims.ExpiresMs)) < sessionLife/2) {
		renewed := proto.CloneOf(claims)
		renewed.ExpiresMs = max(claims.ExpiresMs, time.Now().Add(sessionLife).UnixMilli()) // this clock may be behind
		resp.Session = r.node.Keys.Sign(auth.Relay, renewed)
	}
	p.done(resp, nil)
}

// release answers p, empty, unless it has been answered already. It is still pushed if it is due,
// since it may be a reclaimed pilot's last word.
func (r *relay) release(p *poll, hungUp bool) {
	req := p.ask.Request
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.polls[req.Incarnation] != p {
		return
	}
	r.answer(p, &api.SyncResponse{})
	if hungUp {
		r.keep(p.ask, req.Reports) // the leader may have gone too
		if r.due.has(p) {          // the hangup waits for its request, which may be among the renewals
			r.due.add(p, asking)
		}
		delete(r.unheard, req.Incarnation)
		r.hangups = append(r.hangups, p)
		signal(r.wake)
	}
}

// announce ends the waits of pilots whose directory has become old.
func (r *relay) announce(ctx context.Context) error {
	for {
		changed := r.node.Changed()
		epoch := r.node.Directory().GetEpoch()
		r.mu.Lock()
		for _, p := range r.polls {
			if p.ask.Request.DirectoryEpoch < epoch {
				p.timer.Reset(0)
			}
		}
		r.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
