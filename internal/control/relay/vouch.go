package relay

import (
	"context"
	"maps"
	"time"

	"example.org/tess/api"
)

// This is the relay's half of the leases, whose rules are at the top of leases.go in package dispatch.

const (
	vouchesPerLease = 12
	// vouchBytes is what a vouch takes for each pilot.
	vouchBytes = 10
	// A pilot that has not called for so many leases has lost its own under any rule.
	forgetLeases = 5
)

// vouch tells the leader of the calls that no push has told it of. While pushes keep up, those are few.
func (r *relay) vouch(ctx context.Context) error {
	var last *api.AliveResponse
	for s, more := new(sender), false; ; {
		gap, slept := r.node.Directory().Lease()/vouchesPerLease, time.Now()
		if !more && !sleep(ctx, gap, r.toVouch) {
			return ctx.Err()
		}
		began := time.Now()
		woken := !more && began.Sub(slept) < gap // then a second call follows, to confirm the first
		req, calls, left := r.nextVouch(began, s.size.Size()/vouchBytes, last)
		if more = false; req == nil {
			continue
		}
		if left > 0 || began.Sub(slept) >= 2*gap { // if this process has stood still, calls may wait unread in its sockets
			req.CompleteTo = nil
		}
		resp, err := r.leader.Alive(r.patient(ctx), req)
		if s.ended(ctx, len(calls)*vouchBytes, began, err); err == nil {
			last, more = resp, left > 0 || woken
			r.vouched(resp, calls)
		}
	}
}

// nextVouch returns a request for up to most pilots, when they called, and how many are left. It returns none while no leader answers.
func (r *relay) nextVouch(now time.Time, most int, last *api.AliveResponse) (req *api.AliveRequest, calls map[uint64]time.Time, left int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	forgotten := now.Add(-forgetLeases * r.node.Directory().Lease())
	if maps.DeleteFunc(r.unheard, func(_ uint64, called time.Time) bool { return called.Before(forgotten) }); r.silent() {
		return nil, nil, 0
	}
	req, calls = &api.AliveRequest{RelaySession: r.session, Owes: r.owed != nil}, map[uint64]time.Time{}
	if last.GetGeneration() == r.generation { // or it has yet to work out what it owes that leader
		req.CompleteTo = last
	}
	for incarnation, called := range r.unheard {
		if len(calls) == most {
			break
		}
		calls[incarnation] = called
		req.Incarnations, req.AgoMs = append(req.Incarnations, incarnation), append(req.AgoMs, uint32(max(now.Sub(called), 0).Milliseconds()))
	}
	return req, calls, len(r.unheard) - len(calls)
}

func (r *relay) vouched(resp *api.AliveResponse, calls map[uint64]time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.led && !r.silent() && resp.GetGeneration() == r.generation { // pulls that are only slow leave nobody alone
		r.heard = time.Now()
	}
	for incarnation, called := range calls {
		r.told(incarnation, called)
	}
}

// told notes that the leader knows of a pilot's call. The caller holds r.mu.
func (r *relay) told(incarnation uint64, called time.Time) {
	if !r.unheard[incarnation].After(called) {
		delete(r.unheard, incarnation)
	}
}
