package dispatch

import (
	"cmp"
	"context"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/stock"
	"example.org/tess/internal/platform/auth"
)

// returns takes what relays have seen while they heard no leader.
type returns struct{ *reconciler }

// vouchLeases is how long a relay's word keeps an attempt from being given up, and its parked output from being given to another relay.
const vouchLeases = 2

// sighted is what relays have said of an attempt.
type sighted struct {
	vouchedUntil float64  // one has lately seen it, so it is not given up before this
	keepers      []*relay // that have its report
	parked       bool     // its output is on its region's caches
	carrier      *relay   // that takes that to the stores
	stuckSince   float64  // when that relay first said that it gets nowhere
}

// keeps reports whether a relay still stands by the reports that it has returned. Any call of Return says so, unless the leader refuses them all.
func (r returns) keeps(rel *relay) bool {
	return r.now < min(rel.heard, max(rel.returned, r.contact[rel.region].refused))+vouchLeases*r.lease()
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
	r.post(func() {
		rel := returns{r}.caller(auth.Caller(ctx), req.GetRelaySession())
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
	return &api.ReturnResponse{Verdicts: verdicts}, nil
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
		op = r.adoption(s)
	} else if why := stock.Refusal(r.dir, s, a.task.User); why != "" {
		r.abort(a, api.Cause_CAUSE_STOPPED, why)
	} else if report.GetParked() == nil && stock.Reported(report) {
		r.end(a, &queue.Op{Report: r.attribute(a, report)})
	}
	r.log(op, func(logged bool) {
		a := live()
		switch {
		case !logged:
			return
		case a == nil || !stock.Reported(report):
			*verdict = api.ReturnResponse_VERDICT_SETTLED
			r.overtake(s.GetIncarnation(), report.GetId(), report.GetUsage())
		case report.GetParked() != nil && !short && r.carries(rel, a, s.GetStuck()):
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
// If none can, the job runs again, unless its output would then find the stores full too.
func (r returns) carries(rel *relay, a *attempt, stuck bool) bool {
	if other := a.carrier; other != nil && other.name != rel.name && r.keeps(other) && (stuck || a.stuckSince == 0) {
		return false
	}
	a.carrier, a.stuckSince = rel, cmp.Or(a.stuckSince, r.now)
	if !stuck {
		a.stuckSince = 0
	} else if r.now >= a.stuckSince+orphanLeases*r.lease() && !r.health.Stores.Full {
		r.abort(a, api.Cause_CAUSE_GRID, "no relay could take its output from the caches to the stores")
	}
	return true
}

// adoption returns what to log for an attempt that is not live. For any but a handout that is nothing.
func (r returns) adoption(s *api.Sighting) *queue.Op {
	if id := attemptID(s.GetReport().GetId()); id.Handout != 0 {
		if j := r.job(id.JobID); j != nil && cmp.Or(s.GetPilot().GetOnlyUser(), j.Task.Info.GetUser()) == j.Task.Info.GetUser() {
			op := stock.Adoption(r.dir, r.distrustedTokens(), s, j)
			op.Adopt.Begun = true
			return op
		}
	}
	return &queue.Op{}
}

func (r returns) distrustedTokens() []string {
	if r.distrusted == nil {
		tokens, err := registry.Distrusted(r.db, r.dir)
		r.check(err)
		r.distrusted = &tokens
	}
	return *r.distrusted
}

// adoptFrom logs the handouts that p mentions and the leader has not heard of, as when its relays have lost their ledgers.
func (r returns) adoptFrom(p *pilot) {
	adopt := func(report *api.Report) {
		id := report.GetId()
		if _, over := p.findOver(id); id.GetHandout() != 0 && r.own(p, id) == nil && !over {
			r.disenrol(p) // its room is not known until the log has answered
			r.log(r.adoption(stock.SightingOf(&api.Ask{Pilot: p.claims(), Request: p.request}, report)), func(bool) { p.fresh = true })
		}
	}
	for _, h := range p.request.GetHeld() {
		report := &api.Report{Id: h.GetId(), Usage: h.GetUsage()}
		if h.GetPhase() == api.Held_PHASE_UPLOADING {
			report.Parked = &api.Parked{}
		}
		adopt(report)
	}
	for _, report := range p.request.GetReports() {
		adopt(report)
	}
}

// adopted has the scheduler hear of a handout that has become live. Its pilot's last request may be from before it started.
func (r returns) adopted(a *attempt) {
	a.vouchedUntil = r.now + vouchLeases*r.lease()
	if p := a.pilot; p.request != nil && !p.expired {
		r.disenrol(p)
		p.fresh = true
	}
}
