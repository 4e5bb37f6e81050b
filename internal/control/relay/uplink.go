package relay

import (
	"context"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/dial"
)

const (
	// maxBatch bounds the requests in one push, so that a crowd does not delay a commit for long.
	maxBatch = 2000
	// maxBatchItems bounds the attempts that one push mentions, and so its size.
	maxBatchItems = 4000
	// longestPause keeps the search for a new leader well under the time of an election.
	longestPause = 100 * time.Millisecond
)

// enqueue makes p due. The caller holds r.mu.
func (r *relay) enqueue(p *poll) {
	if p.queued {
		return
	}
	p.queued = true
	urgency := 1
	if len(p.ask.Request.Reports) > 0 {
		urgency = 0
	}
	r.due[urgency] = append(r.due[urgency], p)
	r.signal()
}

func (r *relay) signal() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// batch takes the next requests that are due, or returns nil.
func (r *relay) batch() (*api.PushRequest, []*poll) {
	r.mu.Lock()
	defer r.mu.Unlock()
	req := &api.PushRequest{RelaySession: r.session}
	var polls []*poll
	items := 0
	for i := range r.due {
		for len(r.due[i]) > 0 && len(polls) < maxBatch && items < maxBatchItems {
			p := r.due[i][0]
			r.due[i][0], r.due[i] = nil, r.due[i][1:]
			if p.queued = false; !p.stale {
				polls, req.Asks = append(polls, p), append(req.Asks, p.ask)
				items += len(p.ask.Request.Held) + len(p.ask.Request.Reports)
			}
		}
	}
	if len(r.due[0])+len(r.due[1]) > 0 {
		r.signal()
	} else { // a hangup must not arrive before its request
		req.Hangups, r.hangups = r.hangups, nil
	}
	if len(req.Asks)+len(req.Hangups) == 0 {
		return nil, nil
	}
	return req, polls
}

// push sends whatever is due as soon as it is. Batches form by themselves while all pushers are busy.
func (r *relay) push(ctx context.Context) error {
	for failures := 0; ; {
		select {
		case <-r.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		req, polls := r.batch()
		if req == nil {
			continue
		}
		call, cancel := r.deadline(ctx)
		_, err := r.leader.Push(call, req)
		cancel()
		if err == nil {
			failures = 0
			continue
		}
		failures++
		if err := dial.Pause(ctx, failures, longestPause); err != nil {
			return err
		}
		r.mu.Lock()
		for _, p := range polls {
			if r.polls[p.ask.Request.Incarnation] == p {
				r.enqueue(p)
			}
		}
		r.mu.Unlock()
	}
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
		if r.reign != 0 { // else the leader's reign is wanted at once
			req.HoldS, req.Reign = r.node.Directory().Lease().Seconds()/4, r.reign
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
		if failures++; failures == 20 {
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
		r.reign = 0 // answers may have been lost, so the next success pushes everything again
		return
	}
	r.heard = time.Now()
	for _, a := range resp.Answers {
		// An answer to an older request is still true, and saves the pilot a round trip.
		if p := r.polls[a.Incarnation]; p != nil && a.Response != nil {
			delete(r.polls, a.Incarnation)
			p.answer <- a.Response
		}
	}
	if resp.Reign != r.reign {
		r.reign = resp.Reign
		for _, p := range r.polls {
			r.enqueue(p)
		}
	}
}
