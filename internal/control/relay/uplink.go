package relay

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
)

const (
	// maxBatch bounds the requests in one push, so that a crowd does not delay a commit for long.
	maxBatch = 2000
	// maxBatchItems bounds the attempts that one push mentions.
	maxBatchItems = 4000
	// maxBatchBytes ends a push. With its last request it is still far under what the leader reads.
	maxBatchBytes = 8 << 20
	// longestPause keeps the search for a new leader well under the time of an election.
	longestPause = 100 * time.Millisecond
)

// A request waits in one of three lanes.
const (
	reporting = iota // it has reports, which go first
	asking           // its pilot could take work
	renewing         // nothing waits for it
	lanes
)

// Renewals are gathered for this part of a lease, and sent in batches of maxRenewals.
const (
	renewalsPerLease = 200
	maxRenewals      = 500
)

func laneOf(req *api.SyncRequest) int {
	freed := func(h *api.Held) bool { return h.GetPhase() == api.Held_PHASE_UPLOADING }
	switch {
	case len(req.Reports) > 0:
		return reporting
	case len(req.Held) < int(req.Machine.Total.Cores), req.Leaving, len(req.Peeked) > 0, slices.ContainsFunc(req.Held, freed):
		return asking
	}
	return renewing
}

// enqueue makes p due. The caller holds r.mu.
func (r *relay) enqueue(p *poll) {
	if p.queued || p.alone() {
		return
	}
	p.queued = true
	lane := laneOf(p.ask.Request)
	r.due[lane] = append(r.due[lane], p)
	if lane == renewing {
		signal(r.renew)
	} else {
		signal(r.wake)
	}
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// A batch is one push in the making.
type batch struct {
	polls   []*poll
	items   int
	bytes   int
	hangups []*api.Hangup
}

// take moves requests from a lane to b, until it has limit. The caller holds r.mu.
func (r *relay) take(b *batch, lane, limit int) {
	for len(r.due[lane]) > 0 && len(b.polls) < limit && b.items < maxBatchItems && b.bytes < maxBatchBytes {
		p := r.due[lane][0]
		r.due[lane][0], r.due[lane] = nil, r.due[lane][1:]
		if p.queued && !p.stale {
			b.polls = append(b.polls, p)
			p.pushes++
			b.bytes += proto.Size(p.ask)
			b.items += len(p.ask.Request.Held) + len(p.ask.Request.Reports)
		}
		p.queued = false
	}
}

func (r *relay) nextUrgent() (b batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.take(&b, reporting, maxBatch)
	r.take(&b, asking, maxBatch)
	if len(r.due[reporting])+len(r.due[asking]) > 0 {
		signal(r.wake)
	}
	// A request that arrived after its hangup would revive the pilot.
	r.hangups = slices.DeleteFunc(r.hangups, func(p *poll) bool {
		if p.queued || p.pushes > 0 {
			return false
		}
		b.hangups = append(b.hangups, &api.Hangup{Incarnation: p.ask.Request.Incarnation, Seq: p.ask.Request.Seq})
		return true
	})
	return b
}

func (r *relay) nextRenewals() (b batch, more bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.take(&b, renewing, maxRenewals)
	return b, len(r.due[renewing]) > 0
}

// push sends whatever is urgent as soon as it is due. Batches form by themselves while all pushers are busy.
func (r *relay) push(ctx context.Context) error {
	for failures := 0; ; {
		select {
		case <-r.wake:
			failures = r.send(ctx, r.nextUrgent(), failures)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// pushRenewals sends the requests of pilots that are fully busy, which are most. Sent one by
// one they would cost the leader more than the jobs do, and after an election they would bury the reports.
func (r *relay) pushRenewals(ctx context.Context) error {
	for failures := 0; ; {
		select {
		case <-r.renew:
		case <-ctx.Done():
			return ctx.Err()
		}
		select {
		case <-time.After(r.node.Directory().Lease() / renewalsPerLease):
		case <-ctx.Done():
		}
		for more := true; more && ctx.Err() == nil; {
			var b batch
			b, more = r.nextRenewals()
			failures = r.send(ctx, b, failures)
		}
	}
}

// send pushes b, or makes its requests due again. It returns the number of failures in a row.
func (r *relay) send(ctx context.Context, b batch, failures int) int {
	if len(b.polls)+len(b.hangups) == 0 {
		return failures
	}
	req := &api.PushRequest{RelaySession: r.session, Hangups: b.hangups}
	for _, p := range b.polls {
		req.Asks = append(req.Asks, p.ask)
	}
	r.mu.Lock()
	owed, paid, unsure := r.owed, r.paid, r.silent() && r.ledger.Opened()
	r.mu.Unlock()
	if owed != nil { // or the leader would bind jobs again that the region has run
		sleep(ctx, r.node.Directory().Lease()/2-time.Since(paid), owed)
	}
	call, cancel := r.deadline(ctx)
	defer cancel()
	if unsure { // only a pull may find the leader again
		cancel()
	}
	if _, err := r.leader.Push(call, req); err == nil {
		failures = 0
	} else {
		failures++
		_ = dial.Pause(ctx, failures, longestPause) // the caller checks ctx
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range b.polls {
		p.pushes--
		if failures > 0 && r.polls[p.ask.Request.Incarnation] == p {
			r.enqueue(p)
		}
	}
	if len(r.hangups) > 0 {
		signal(r.wake)
	}
	return failures
}

// deadline bounds a call to the leader. Pings notice a dead one sooner; this is for one that is stuck.
func (r *relay) deadline(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, r.node.Directory().Lease()/3+2*dial.MatchmakerSilence)
}

// pull hands the leader's answers to the pilots that wait for them.
func (r *relay) pull(ctx context.Context) error {
	for failures := 0; ; {
		req := &api.PullRequest{RelaySession: r.session}
		r.mu.Lock()
		if r.generation != 0 { // else the leader's generation is wanted at once
			req.HoldS, req.Generation = r.node.Directory().Lease().Seconds()/4, r.generation
		}
		r.mu.Unlock()
		call, cancel := r.deadline(ctx)
		resp, err := r.leader.Pull(call, req)
		cancel()
		r.deliver(resp)
		if err == nil {
			failures = 0
			continue
		}
		failures++
		if failures == 20 {
			r.node.Log.Warn("no leader answers; pilots carry on with what they have", "err", err)
		}
		if err := dial.Pause(ctx, failures, longestPause); err != nil {
			return err
		}
	}
}

// deliver takes the result of a pull, which is nil if it failed.
func (r *relay) deliver(resp *api.PullResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if resp == nil {
		r.generation = 0 // answers may have been lost, so the next success pushes everything again
		signal(r.handed.noLeader)
		return
	}
	wasSilent := r.silent()
	if _, sightings := r.ledger.Size(); r.owed == nil && (wasSilent && r.ledger.Opened() || sightings > 0 && resp.Generation != r.generation) {
		r.owed, r.paid = make(chan struct{}), time.Now()
	}
	if r.heard = time.Now(); r.owed != nil {
		signal(r.toReturn)
	}
	for _, a := range resp.Answers {
		// An answer to an older request is still true, and saves the pilot a round trip.
		if p := r.polls[a.Incarnation]; p != nil && a.Response != nil {
			r.handed.record(a.Response.Bindings)
			for _, b := range a.Response.Bindings {
				r.ledger.Drop(b.GetId())
			}
			r.answer(p, a.Response)
		}
	}
	if resp.Generation != r.generation || wasSilent {
		r.generation = resp.Generation
		for _, p := range r.polls {
			if p.alone() {
				r.answer(p, &api.SyncResponse{})
			}
			r.enqueue(p)
		}
	}
}
