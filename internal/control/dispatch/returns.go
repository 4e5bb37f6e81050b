package dispatch

import (
	"cmp"
	"context"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/control/stock"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
)

// returns takes what relays have seen while they heard no leader, and tells the scheduler which regions it has yet to hear that from.
type returns struct{ *reconciler }

// vouchLeases is how long a relay's word keeps an attempt from being given up, and its parked output from being given to another relay.
const vouchLeases = 2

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
		returns{r}.expectOthers()
		r.hearRegion(auth.Caller(ctx).GetRegion())
		for i, sighting := range req.GetSightings() {
			if verdicts[i] != api.ReturnResponse_VERDICT_SETTLED {
				returns{r}.take(auth.Caller(ctx), sighting, len(asks[i].GetRequest().GetHeld()) > 0, &verdicts[i])
			}
		}
		r.log(&queue.Op{}, func(logged bool) { answer <- logged })
	})
	if logged, err := await(ctx, r, answer); !logged {
		return nil, unavailable(cmp.Or(err, errNotLeading))
	}
	return &api.ReturnResponse{Verdicts: verdicts}, nil
}

// take logs what follows from a sighting, and then sets its verdict. With short, its output has yet to get its second copy.
func (r returns) take(relay *api.Claims, s *api.Sighting, short bool, verdict *api.ReturnResponse_Verdict) {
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
	if a := live(); a == nil && report.GetOutcome() == api.Outcome_OUTCOME_LOST && s.GetPilot().GetRegion() == relay.GetRegion() && r.doubt(s) {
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
		case report.GetParked() != nil && !short && r.carries(relay.GetName(), a, s.GetStuck()):
			*verdict = api.ReturnResponse_VERDICT_CARRY
		}
		if a != nil && report.GetOutcome() != api.Outcome_OUTCOME_LOST {
			a.vouchedUntil, a.parked = r.now+vouchLeases*r.lease(), a.parked || report.GetParked() != nil
			r.withdrawOffer(a)
		}
	})
}

// carries reports whether a relay is to take a's parked output to the stores. One that is stuck gives way to one that is not.
// If none can, the job runs again, unless its output would then find the stores full too.
func (r returns) carries(relay string, a *attempt, stuck bool) bool {
	if a.carrier != relay && r.now < a.carriedUntil && (stuck || a.stuckSince == 0) {
		return false
	}
	a.carrier, a.carriedUntil, a.stuckSince = relay, r.now+vouchLeases*r.lease(), cmp.Or(a.stuckSince, r.now)
	if !stuck {
		a.stuckSince = 0
	} else if r.now >= a.stuckSince+orphanLeases*r.lease() && !r.health.Stores.Full {
		r.abort(a, api.Cause_CAUSE_GRID, "no relay could take its output from the caches to the stores")
	}
	return true
}

// doubt reports whether it is too early to believe that a handout is lost: its relay may only have restarted, and its pilot or
// another relay know better. Its job waits meanwhile, since it may yet commit or leave saves.
func (r returns) doubt(s *api.Sighting) bool {
	id := attemptID(s.GetReport().GetId())
	if id.Handout == 0 || r.hasSpoken(s.GetPilot().GetRegion()) {
		return false
	}
	if j := r.job(id.JobID); j != nil && j.Waiting && len(j.History.GetPieces()) == 0 {
		r.backlog.sched.Withdraw(id.JobID)
		r.backlog.doubted.add(id.JobID, s)
	}
	return true
}

// hasSpoken reports whether a region has been in touch for long enough that all its pilots have been heard.
func (r returns) hasSpoken(region string) bool {
	return r.inTouch(region) && r.now > r.contact[region].back+r.lease()
}

func (r returns) inTouch(region string) bool {
	c := r.contact[region]
	return c != nil && !c.silent(r.reconciler)
}

// doubts are by task and job.
type doubts map[uint64]map[uint32][]*doubt

type doubt struct {
	*api.Sighting
	ending bool // it is on its way to the log
}

func (all doubts) add(id schedule.JobID, s *api.Sighting) {
	if all[id.Task] == nil {
		all[id.Task] = map[uint32][]*doubt{}
	}
	all[id.Task][id.Job] = append(all[id.Task][id.Job], &doubt{Sighting: s})
}

func (r returns) settle(id schedule.JobID, d *doubt) {
	jobs := r.backlog.doubted[id.Task]
	if jobs[id.Job] = slices.DeleteFunc(jobs[id.Job], func(other *doubt) bool { return other == d }); len(jobs[id.Job]) > 0 {
		return
	}
	if delete(jobs, id.Job); len(jobs) == 0 {
		delete(r.backlog.doubted, id.Task)
	}
	r.backlog.offer(id)
}

// endDoubts logs the doubted handouts whose time is up. That changes nothing for those that have been adopted since.
// A job does not wait for a region that has fallen silent again.
func (r returns) endDoubts() {
	for task, jobs := range r.backlog.doubted {
		for job, doubted := range jobs {
			// Of several relays' accounts of one handout the log takes the first.
			slices.SortStableFunc(doubted, func(a, b *doubt) int {
				u, v := a.GetReport().GetUsage(), b.GetReport().GetUsage()
				return cmp.Compare(v.GetSavedS(), u.GetSavedS())
			})
			for _, d := range doubted {
				op, region := &queue.Op{}, d.GetPilot().GetRegion()
				if d.ending || r.inTouch(region) && !r.hasSpoken(region) {
					continue
				} else if r.inTouch(region) {
					op = r.adoption(d.Sighting)
				}
				d.ending = true
				r.log(op, func(bool) { r.settle(schedule.JobID{Task: task, Job: job}, d) })
			}
		}
	}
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

// expectOthers is for a relay that has been alone. So may have been any region that this leader has yet to hear from.
func (r returns) expectOthers() {
	for _, region := range r.dir.GetLayout().GetRegions() {
		if c := r.contact[region.GetName()]; c == nil || !c.pushed {
			r.stocks.SetAway(region.GetName(), true)
		}
	}
}

// pushed is for a relay that passes on requests, which it does only once it has returned what it saw.
func (r returns) pushed(region string) {
	r.contact[region].pushed = true
	r.stocks.SetAway(region, false)
}

func (r returns) sweep() {
	r.endDoubts()
	for _, region := range r.dir.GetLayout().GetRegions() {
		switch c := r.contact[region.GetName()]; {
		case c == nil && r.now > r.lease()/2+dial.MatchmakerSilence.Seconds(), c != nil && c.silent(r.reconciler):
			r.stocks.SetAway(region.GetName(), true)
		case r.hasSpoken(region.GetName()): // it may have no pilots left
			r.pushed(region.GetName())
		}
	}
}

// hopeUntil is when the attempts of a pilot whose lease has run out are given up, even if nobody else has taken their jobs.
func (r returns) hopeUntil(p *pilot) float64 {
	longest := p.heard + api.CutLeases*r.lease()
	if c := r.contact[p.region]; c != nil && !c.silent(r.reconciler) {
		longest = min(longest, c.back+r.lease())
	}
	if p.hungUp > 0 {
		longest = 0
	}
	return max(longest, p.heard+orphanLeases*r.lease(), r.graceUntil)
}
