package dispatch

import (
	"cmp"
	"context"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/stock"
	"example.org/tess/internal/platform/auth"
)

// returns takes what relays have seen while they heard no leader.
type returns struct{ *reconciler }

// vouchLeases is how long a relay's word keeps an attempt from being given up.
const vouchLeases = 2

// sighted is what relays have said of an attempt.
type sighted struct {
	vouchedUntil float64  // one has lately seen it, so it is not given up before this
	keepers      []*relay // that have its report
	parked       bool     // its output is on its region's caches
	carrier      *relay   // that takes that to the stores
	stuckSince   float64  // when that relay first said that it gets nowhere
	futileAt     float64  // and when a new run would last have got no further
}

// keeps reports whether a relay still stands by the reports that it has returned. Any call of Return says so, unless the leader refuses them all.
func (r returns) keeps(rel *relay) bool {
	return r.now < min(rel.heard, max(rel.returned, r.contact[rel.region].refused))+vouchLeases*r.lease()
}

// stillCarries reports whether the outputs that a relay was told to carry are left to it. A second carrier costs only bytes,
// so one that is not heard beside the others gets half a lease. A call of release 0.9 has no relay to be heard.
func (r returns) stillCarries(rel *relay) bool {
	unheard := rel.vouches && r.now > max(rel.heard, r.contact[rel.region].back)+r.lease()/2
	return r.keeps(rel) && !unheard
}

// relieve reports, once for each, that a relay of a region has stopped carrying. The others may not ask for their verdicts for minutes.
func (r returns) relieve(region string) (some bool) {
	for _, rel := range r.relays {
		if rel.region == region && rel.carrying && !r.stillCarries(rel) {
			rel.carrying, some = false, true
		}
	}
	return some
}

// Return implements api.StocksHandler.
func (s stocks) Return(ctx context.Context, req *api.ReturnRequest) (*api.ReturnResponse, error) {
	r, err := s.leading()
	if err != nil {
		return nil, err
	}
	// A report whose output lacks a second copy comes back as an upload.
	asks := make([]*api.Ask, len(req.GetSightings()))
	for i, sighting := range req.GetSightings() {
		if report := sighting.GetReport(); report.GetParked() == nil && stock.Reported(report) {
			asks[i] = &api.Ask{Request: &api.SyncRequest{Reports: []*api.Report{report}}}
		} else if report != nil {
			report.Fit()
			report.Stored = nil
		}
	}
	s.vetReports(ctx, asks)
	verdicts, answer := make([]api.ReturnResponse_Verdict, len(asks)), make(chan bool, 1)
	for i, sighting := range req.GetSightings() {
		if !s.admits(sighting.GetPilot()) {
			verdicts[i] = api.ReturnResponse_VERDICT_SETTLED
		}
	}
	resp := &api.ReturnResponse{Verdicts: verdicts}
	r.post(func() {
		rel := returns{r}.caller(auth.Caller(ctx), req.GetRelaySession())
		resp.AskAgain = returns{r}.relieve(rel.region)
		returns{r}.expectOthers()
		for i, sighting := range req.GetSightings() {
			if verdicts[i] != api.ReturnResponse_VERDICT_SETTLED {
				returns{r}.take(rel, sighting, len(asks[i].GetRequest().GetHeld()) > 0, &verdicts[i])
			}
		}
		r.log(&queue.Op{}, func(logged bool) { answer <- logged })
	})
	if logged, err := await(ctx, r, answer); !logged {
		return nil, unavailable(cmp.Or(err, errNotLeading))
	}
	return resp, nil
}

// caller returns the relay that is returning sightings. One of release 0.9 names no session, and so each of its calls stands only for itself.
func (r returns) caller(claims *api.Claims, session string) (rel *relay) {
	if session != "" {
		rel = r.relay(claims, session)
	} else {
		rel = &relay{hearing: hearing{heard: r.now}, name: claims.GetName(), region: claims.GetRegion()}
		r.hearRegion(rel.region)
	}
	rel.returned = r.now
	return rel
}

// take logs what follows from a sighting, and then sets its verdict. With short, its output has yet to get its second copy.
func (r returns) take(rel *relay, s *api.Sighting, short bool, verdict *api.ReturnResponse_Verdict) {
	report, id := s.GetReport(), attemptID(s.GetReport().GetId())
	if short {
		report.Stored, report.Parked = nil, &api.Parked{}
	}
	live := func() *attempt {
		if a := r.attempts[id]; a != nil && a.logged && a.pilot.id == s.GetIncarnation() && a.pilot.name == s.GetPilot().GetName() && a.pilot.site.name == s.GetPilot().GetSite() {
			return a
		}
		return nil
	}
	op := &queue.Op{}
	if a := live(); a == nil && report.GetOutcome() == api.Outcome_OUTCOME_LOST && s.GetPilot().GetRegion() == rel.region && r.doubt(s) {
		return
	} else if a == nil {
		if op = r.adoption(s); op == nil {
			return
		}
	} else if why := stock.Refusal(r.dir, s, a.task.User); why != "" {
		r.abort(a, api.Cause_CAUSE_STOPPED, why)
	} else if report.GetParked() == nil && stock.Reported(report) {
		r.end(a, &queue.Op{Report: r.attribute(a, report)})
	}
	r.logAdoption(op, func(logged bool) {
		a := live()
		switch {
		case !logged:
			return
		case a == nil || !stock.Reported(report):
			*verdict = api.ReturnResponse_VERDICT_SETTLED
			r.overtake(s.GetIncarnation(), report.GetId(), report.GetUsage())
		case report.GetParked() != nil && !short && r.carries(rel, a, s):
			*verdict = api.ReturnResponse_VERDICT_CARRY
		}
		if a != nil && report.GetOutcome() != api.Outcome_OUTCOME_LOST {
			a.seen, a.vouchedUntil, a.parked = true, r.now+vouchLeases*r.lease(), a.parked || report.GetParked() != nil
			if stock.Reported(report) {
				a.keepers = append(slices.DeleteFunc(a.keepers, func(other *relay) bool { return other.name == rel.name }), rel)
			}
			r.withdrawOffer(a)
		}
	})
}

// carries reports whether a relay is to take a's parked output to the stores. One that is stuck gives way to one that is not.
// If none can, the job runs again, unless a new output could not be stored either.
func (r returns) carries(rel *relay, a *attempt, s *api.Sighting) bool {
	stuck := s.GetStuck()
	if other := a.carrier; other != nil && other.name != rel.name && r.stillCarries(other) && (stuck || a.stuckSince == 0) {
		return false
	}
	a.carrier, a.stuckSince, rel.carrying = rel, cmp.Or(a.stuckSince, r.now), true
	wait := r.settings.GetMaxWaitS()
	switch {
	case !stuck:
		a.stuckSince = 0
	case wait > 0 && r.now >= a.stuckSince+max(wait, orphanLeases*r.lease()):
		r.abort(a, api.Cause_CAUSE_GRID, uncarried)
	case r.health.Stores.Full || s.GetNoStores() && !r.mayCommitElsewhere(a):
		a.futileAt = r.now // so the relay has time to find the stores, if they come back for all at once
	case r.now >= max(a.stuckSince, a.futileAt)+orphanLeases*r.lease():
		r.abort(a, api.Cause_CAUSE_GRID, uncarried)
	}
	return true
}

const uncarried = "no relay could take its output from the caches to the stores"

func (r returns) mayCommitElsewhere(a *attempt) bool {
	j := r.job(a.id.JobID)
	return j != nil && r.committedSince(j.Piece(a.id.Piece, a.end), a.stuckSince) != nil
}
