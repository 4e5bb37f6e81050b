// Package relay holds a region's pilots' long polls and carries them to the leader in batches,
// so that the leader has a few connections per region instead of one per pilot.
//
// A relay decides nothing and keeps nothing that a pilot's next request does not replace.
package relay

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
	"example.org/tess/internal/dial"
	"example.org/tess/internal/node"
)

const (
	// sessionLife is how long a renewed session lasts. It is renewed when half of that is left.
	sessionLife = 24 * time.Hour
	// maxRequest bounds a pilot's request, in bytes.
	maxRequest = 2 << 20
)

type relay struct {
	node    *node.Node
	leader  api.DispatchClient
	session string
	wake    chan struct{} // tells a pusher that something is due
	renew   chan struct{} // likewise for renewals

	mu      sync.Mutex
	polls   map[uint64]*poll // the newest request of each pilot that waits here, by incarnation
	due     [lanes][]*poll   // to be pushed
	hangups []*api.Hangup
	reign   uint64
	heard   time.Time // when a pull last returned
}

// A poll is one request that a pilot waits on.
type poll struct {
	ask    *api.Ask
	answer chan *api.SyncResponse // gets one value, from whoever takes the poll out of relay.polls
	queued bool                   // it is in relay.due
	stale  bool                   // a newer request has replaced it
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
		heard:   time.Now(),
	}
	path, handler := api.NewRelayHandler(r, connect.WithReadMaxBytes(maxRequest), connect.WithCompressMinBytes(maxRequest))
	n.Handle(path, handler, auth.Relay, api.Role_ROLE_PILOT)
	n.Metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "tess_relay_pilots", Help: "Pilots with a request waiting at this relay."},
		func() float64 {
			r.mu.Lock()
			defer r.mu.Unlock()
			return float64(len(r.polls))
		}))
	// With several calls under way, nothing waits a round trip for the one before it.
	return n.Serve(ctx, r.push, r.push, r.push, r.push, r.pushRenewals, r.pull, r.pull, r.pull)
}

// Sync implements api.RelayHandler.
func (r *relay) Sync(ctx context.Context, req *api.SyncRequest) (*api.SyncResponse, error) {
	claims := auth.Caller(ctx)
	changed := r.node.Changed()
	dir := r.node.Directory()
	p := &poll{ask: &api.Ask{Pilot: claims, Request: req}, answer: make(chan *api.SyncResponse, 1)}
	if err := r.hold(p); err != nil {
		return nil, err
	}

	wait := dir.Lease() / 3
	if dir.GetEpoch() > req.DirectoryEpoch {
		wait = 0
	} else if req.HoldS < wait.Seconds() {
		wait = api.Duration(req.HoldS)
	}
	timer := time.NewTimer(wait)
	defer timer.Stop()
	var resp *api.SyncResponse
	for resp == nil {
		select {
		case resp = <-p.answer:
		case <-timer.C:
			r.release(p, false)
			resp = <-p.answer
		case <-changed:
			changed = r.node.Changed()
			if dir = r.node.Directory(); dir.GetEpoch() > req.DirectoryEpoch {
				timer.Reset(0)
			}
		case <-ctx.Done():
			r.release(p, true)
			return nil, connect.NewError(connect.CodeUnavailable, ctx.Err())
		}
	}

	if dir.GetEpoch() > req.DirectoryEpoch {
		resp.Directory = dir.ForRegion(claims.Region)
	}
	// A new directory may bring a new signing key.
	if claims.ExpiresMs != 0 && (resp.Directory != nil || time.Until(time.UnixMilli(claims.ExpiresMs)) < sessionLife/2) {
		renewed := proto.CloneOf(claims)
		renewed.ExpiresMs = time.Now().Add(sessionLife).UnixMilli()
		resp.Session = r.node.Keys.Sign(auth.Relay, renewed)
	}
	return resp, nil
}

// hold makes p its pilot's waiting request, and answers the older of the two if there was one.
func (r *relay) hold(p *poll) error {
	req := p.ask.Request
	if req.Incarnation == 0 || req.GetMachine().GetTotal().GetCores() == 0 {
		return connect.NewError(connect.CodeInvalidArgument, errors.New("a pilot's request needs an incarnation and a machine with cores"))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if old := r.polls[req.Incarnation]; old != nil {
		if old.ask.Pilot.Site != p.ask.Pilot.Site || old.ask.Pilot.Name != p.ask.Pilot.Name {
			return connect.NewError(connect.CodePermissionDenied, errors.New("another pilot uses this incarnation"))
		}
		if old.ask.Request.Seq > req.Seq {
			p.answer <- &api.SyncResponse{}
			return nil
		}
		old.stale = true
		old.answer <- &api.SyncResponse{}
	}
	r.polls[req.Incarnation] = p
	r.enqueue(p)
	return nil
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
	delete(r.polls, req.Incarnation)
	p.answer <- &api.SyncResponse{LeaderSilent: time.Since(r.heard) > r.node.Directory().Lease()/2}
	if hungUp {
		if p.queued { // a hangup must not overtake its request
			r.due[asking] = append(r.due[asking], p)
		}
		r.hangups = append(r.hangups, &api.Hangup{Incarnation: req.Incarnation, Seq: req.Seq})
		signal(r.wake)
	}
}
