package relay

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/stock"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
)

// This file answers pilots from the ledger. Its callers hold r.mu.

// looksPerLease sets how often a relay with no leader looks at the requests that wait.
const looksPerLease = 12

func (r *relay) silent() bool { return time.Since(r.heard) > r.node.Directory().Lease()/2 }

// leases is the ledger's time.
func (r *relay) leases() float64 {
	return time.Since(r.began).Seconds() / r.node.Directory().Lease().Seconds()
}

// attend takes a new request's part for the relay, and answers it if the relay has something to say.
func (r *relay) attend(p *poll) {
	req := p.ask.GetRequest()
	local := req.GetLocal()
	resp := &api.SyncResponse{Kept: r.keep(p.ask, local.GetEntrusted())}
	var news bool
	switch {
	case !local.GetAlone(): // the pilot may find a leader through another relay
		req.Local, news = nil, r.silent() && r.ledger.Opened()
	case r.silent():
		r.ledger.Hear(r.leases(), p.ask)
		signal(r.changed)
		resp.Handouts, news = r.hand(p), r.ledger.Opened() && !slices.Contains(local.GetKeepers(), r.keeper)
	default:
		news = true
	}
	if news || len(resp.Kept)+len(resp.Handouts) > 0 {
		r.answer(p, resp)
	}
}

func (r *relay) keep(ask *api.Ask, reports []*api.Report) []*api.AttemptID {
	if len(reports) == 0 {
		return nil
	}
	signal(r.changed)
	signal(r.toReturn)
	return r.ledger.Keep(r.leases(), ask, reports)
}

// hand gives nothing for as long as an election may take.
func (r *relay) hand(p *poll) []*api.Binding {
	if time.Since(r.heard) < dial.MatchmakerSilence || p.ask.GetRequest().GetLocal().GetFree().GetCores() == 0 {
		return nil
	}
	d := r.node.Directory()
	relays := d.Servers(api.Role_ROLE_RELAY, p.ask.GetPilot().GetRegion())
	rank := slices.IndexFunc(relays, func(n *api.Node) bool { return n.GetName() == r.node.Name })
	if rank < 0 {
		return nil
	}
	handouts := r.ledger.Hand(r.leases(), p.ask, stock.Post{Keeper: r.keeper, Rank: rank, Of: len(relays), Directory: d, NowMs: time.Now().UnixMilli(), Random: rand.Uint64, Lend: auth.Lend})
	signal(r.changed)
	r.handed.record(handouts)
	r.handedOut.Add(float64(len(handouts)))
	return handouts
}

// watch serves the requests that were waiting when the leader fell silent, or when a job or a pilot became free again.
func (r *relay) watch(ctx context.Context) error {
	for sleep(ctx, r.node.Directory().Lease()/looksPerLease, nil) {
		var waiting []*poll
		r.mu.Lock()
		if r.silent() && r.ledger.Opened() {
			r.ledger.Expire(r.leases())
			waiting = slices.Collect(maps.Values(r.polls))
		}
		r.mu.Unlock()
		for _, p := range waiting {
			r.mu.Lock() // for one at a time, so that new requests go between them
			r.lookAgain(p)
			r.mu.Unlock()
		}
	}
	return ctx.Err()
}

func (r *relay) lookAgain(p *poll) {
	if !r.silent() || r.polls[p.ask.GetRequest().GetIncarnation()] != p {
		return
	}
	if !p.alone() {
		r.answer(p, &api.SyncResponse{})
	} else if handouts := r.hand(p); len(handouts) > 0 {
		r.answer(p, &api.SyncResponse{Handouts: handouts})
	}
}

// alone reports whether the request is for the relay only. It may leave out reports, so no leader must see it.
func (p *poll) alone() bool { return p.ask.GetRequest().GetLocal().GetAlone() }

// sleep ends early at a signal, and reports whether ctx outlasted it.
func sleep(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-time.After(d):
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
