package relay

import (
	"cmp"
	"context"
	"errors"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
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
	// longestPause keeps the search for a new leader well under the time of an election.
	longestPause = 100 * time.Millisecond
)

// Renewals are gathered for this part of a lease, and sent in batches of maxRenewals.
const (
	renewalsPerLease = 200
	maxRenewals      = 500
)

// enqueue makes p due. The caller holds r.mu.
func (r *relay) enqueue(p *poll) {
	if p.alone() {
		delete(r.due.newest, p.incarnation())
	} else if r.due.add(p, laneOf(p.ask.Request)); p.lane >= starting {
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
	room    int // for bytes
	hangups []*api.Hangup
}

// take moves requests from a lane to b, until it has limit. The caller holds r.mu.
func (r *relay) take(b *batch, lane, limit int) {
	for len(b.polls) < limit && b.items < maxBatchItems && b.bytes < b.room {
		p := r.due.next(lane)
		if p == nil {
			return
		}
		b.polls = append(b.polls, p)
		p.pushes++
		b.bytes += proto.Size(p.ask)
		b.items += len(p.ask.Request.Held) + len(p.ask.Request.Reports)
	}
}

func (r *relay) nextUrgent(room int) batch {
	b := batch{room: room}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.take(&b, reporting, maxBatch)
	r.take(&b, asking, maxBatch)
	if len(r.due.lanes[reporting])+len(r.due.lanes[asking]) > 0 {
		signal(r.wake)
	}
	// A request that arrived after its hangup would revive the pilot.
	r.hangups = slices.DeleteFunc(r.hangups, func(p *poll) bool {
		if r.due.has(p) || p.pushes > 0 {
			return false
		}
		b.hangups = append(b.hangups, &api.Hangup{Incarnation: p.ask.Request.Incarnation, Seq: p.ask.Request.Seq})
		return true
	})
	return b
}

func (r *relay) nextRenewals(room int) (_ batch, more bool) {
	b := batch{room: room}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.take(&b, starting, maxRenewals)
	r.take(&b, renewing, maxRenewals)
	return b, len(r.due.lanes[starting])+len(r.due.lanes[renewing]) > 0
}

// push sends whatever is urgent as soon as it is due. Batches form by themselves while all pushers are busy.
func (r *relay) push(ctx context.Context) error {
	for s := new(sender); ; {
		select {
		case <-r.wake:
			r.send(ctx, r.nextUrgent(s.size.Size()), s)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// pushRenewals sends the requests of pilots that are fully busy, which are most. Sent one by
// one they would cost the leader more than the jobs do, and after an election they would bury the reports.
func (r *relay) pushRenewals(ctx context.Context) error {
	for s := new(sender); ; {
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
			b, more = r.nextRenewals(s.size.Size())
			r.send(ctx, b, s)
		}
	}
}

// A sender is what one loop has learned of its line.
type sender struct {
	size     dial.Batch
	failures int // in a row
}

// ended takes the outcome of a call that began to move so many bytes at a time. After a failure it waits a little.
func (s *sender) ended(ctx context.Context, bytes int, began time.Time, err error) {
	if err == nil {
		s.failures = 0
		s.size.Carried(bytes, time.Since(began))
		return
	}
	s.failures++
	s.size.Failed()
	_ = dial.Pause(ctx, s.failures, longestPause) // the loop checks ctx
}

// send pushes b, or makes its requests due again.
func (r *relay) send(ctx context.Context, b batch, s *sender) {
	if len(b.polls)+len(b.hangups) == 0 {
		return
	}
	req := &api.PushRequest{RelaySession: r.session, Hangups: b.hangups}
	for _, p := range b.polls {
		req.Asks = append(req.Asks, p.ask)
	}
	unsure := r.awaitReturn(ctx)
	began, err := time.Now(), errNoLeader
	if !unsure { // only a pull may find the leader again
		_, err = r.leader.Push(r.patient(ctx), req)
	}
	s.ended(ctx, b.bytes, began, err)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range b.polls {
		if p.pushes--; err == nil {
			r.told(p.incarnation(), p.came)
		} else if r.polls[p.incarnation()] == p {
			r.enqueue(p)
		}
	}
	if len(r.hangups) > 0 {
		signal(r.wake)
	}
}

// awaitReturn holds a push back for as long as the ledger is crossing, or the leader would give the region's pilots small tasks that they have run.
// It reports whether the relay has been alone since.
func (r *relay) awaitReturn(ctx context.Context) (unsure bool) {
	for {
		r.mu.Lock()
		owed, patience, unsure := r.owed, r.node.Directory().Lease()/2-time.Since(r.paid), r.silent() && r.ledger.Opened()
		r.mu.Unlock()
		if owed == nil || patience <= 0 || !sleep(ctx, patience, owed) {
			return unsure
		}
	}
}

var errNoLeader = errors.New("no leader answers")

// patient is for a call to the leader. Pings notice a dead one sooner; this is for one that is stuck.
func (r *relay) patient(ctx context.Context) context.Context {
	return dial.WithPatience(ctx, r.node.Directory().Lease()/3+2*dial.MatchmakerSilence)
}

// pull hands the leader's answers to the pilots that wait for them.
func (r *relay) pull(ctx context.Context, line int) error {
	var got uint64
	for s := new(sender); ctx.Err() == nil; {
		req := &api.PullRequest{RelaySession: r.session, Line: uint32(line), Got: got, MaxBytes: int64(s.size.Size())}
		r.mu.Lock()
		if req.Generation = r.generation; r.led && s.failures == 0 { // else an answer is wanted at once
			req.HoldS = r.node.Directory().Lease().Seconds() / 4
		}
		r.mu.Unlock()
		var first atomic.Pointer[time.Time] // before that, the leader had nothing to say
		first.Store(new(time.Now()))
		resp, err := r.leader.Pull(httptrace.WithClientTrace(r.patient(ctx), &httptrace.ClientTrace{GotFirstResponseByte: func() { first.Store(new(time.Now())) }}), req)
		bytes := proto.Size(resp)
		got = cmp.Or(resp.GetSerial(), got)
		r.deliver(resp)
		if s.ended(ctx, bytes, *first.Load(), err); s.failures == 20 && line == 1 {
			r.node.Log.Warn("no leader answers; pilots carry on with what they have", "err", err)
		}
	}
	return ctx.Err()
}

// deliver takes the result of a pull, which is nil if it failed.
func (r *relay) deliver(resp *api.PullResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.led = resp != nil; !r.led {
		signal(r.handed.noLeader)
		return
	}
	wasSilent := r.silent()
	if _, sightings := r.ledger.Size(); wasSilent && r.ledger.Opened() || sightings > 0 && resp.Generation != r.generation {
		r.ledger.Owe()
		if r.paid = time.Now(); r.owed == nil {
			r.owed = make(chan struct{})
		}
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
		signal(r.toVouch)
		for _, p := range r.polls {
			if r.unheard[p.incarnation()] = p.came; p.alone() {
				r.answer(p, &api.SyncResponse{})
			}
			r.enqueue(p)
		}
	}
}
