package dispatch

import (
	"cmp"
	"slices"
	"strings"
	"unique"

	"example.org/tess/api"
	"example.org/tess/internal/control/health"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/retry"
	"example.org/tess/internal/control/schedule"
)

// A pilot is one incarnation of a pilot process.
type pilot struct {
	// What a look at its lease reads comes first, since all of a million are looked at every few seconds.
	heard        float64 // when it was last known to have called a relay
	checked      float64 // when its lease was last looked at
	hungUp       float64 // when its connection broke; 0 if it has not
	site         *site
	relay        *relay // that holds the request
	cores        uint32 // as in the request
	expired      bool
	enrolled     bool // the scheduler gives it work
	dismissed    bool // it is to leave once its attempts have ended
	tooOld       bool // to its factory it has never joined, so that the site pauses
	congested    bool // as the scheduler has been told
	region, name string

	id        uint64
	request   *api.SyncRequest // its newest; nil if this generation has had none
	asked     float64          // when that came
	seq       uint64           // of the request
	session   *api.Claims      // with which the request came, as in call
	open      bool             // the request has had no answer
	fresh     bool             // the request has yet to be acted on
	due       urgency          // how soon it is to be reconciled
	tally     tally            // what it adds to its site's
	version   string           // as which it is in that
	firstLeft float64          // the time that it had left when it was first heard; 0 if it has no end

	peeks    []*peek
	attempts []*attempt
	over     []overAttempt // known to be stale or settled, and perhaps still mentioned by it
	awaiting bool          // it is in lapses.awaiting
	doubting bool          // it mentions attempts of which the log is being asked

	undecided []schedule.AttemptID // handouts whose verdicts wait for its next request

	health health.Pilot
}

// An overAttempt is one that a pilot may forget.
type overAttempt struct {
	id       schedule.AttemptID
	finished bool // by the pilot's own report
	won      bool // and it has checkpoints
}

// findOver returns what is known of an attempt that is over.
func (p *pilot) findOver(id *api.AttemptID) (_ overAttempt, found bool) {
	key := attemptID(id)
	for _, o := range p.over {
		if o.id == key {
			return o, true
		}
	}
	return overAttempt{}, false
}

func (r *reconciler) pilot(id uint64, name, site, region string) *pilot {
	p := r.pilots[id]
	if p == nil {
		p = r.newPilot(id, name, site, region)
		r.enlist(p)
		p.claimName()
	}
	return p
}

func (g *generation) newPilot(id uint64, name, site, region string) *pilot {
	return &pilot{id: id, name: name, region: unique.Make(region).Value(), heard: g.now, checked: g.now, health: health.Pilot{ID: id, Name: name, Site: site}}
}

func (r *reconciler) enlist(p *pilot) {
	p.site = r.sites.get(p.health.Site)
	p.health.Site = p.site.name // which all of its pilots share
	r.pilots[p.id], r.roll = p, append(r.roll, p)
}

func (p *pilot) claimName() {
	if p.site.pilots[p.name] == nil {
		p.site.pilots[p.name] = p
	}
}

// hear takes a pilot's request. A repeat of the newest is answered again.
func (r *reconciler) hear(rel *relay, c *call) {
	req, p := c.request, r.pilot(c.incarnation, c.name, c.session.GetSite(), c.session.GetRegion())
	if p.name != c.name || p.site.name != c.session.GetSite() || c.seq < p.seq {
		return
	}
	if only := c.session.GetOnlyUser(); only != "" {
		if slices.ContainsFunc(p.attempts, func(a *attempt) bool { return a.task.User != only }) || p.request != nil && p.request.GetUser() != only {
			return // it is another pilot's incarnation
		}
		req.Machine = cmp.Or(req.GetMachine(), &api.Machine{})
		req.Machine.OneUser, req.User = true, only
	}
	if p.request == nil && len(req.GetHeld())+len(req.GetReports()) == 0 && mayReplace(c.session, p.site.pilots[p.name]) {
		// The pilot may have been started again. If the old one lives after all, its next request revives it.
		if old := p.site.giveName(p); old != nil && old != p && !old.expired && old.replaceable() {
			r.expire(old)
		}
	} else if p.request == nil && p.site.pilots[p.name] != p {
		p.site.namesakes[p] = true
	}
	u := c.urgency
	if p.expired {
		u = urgent
	}
	if p.expired || p.request == nil {
		r.lapses.lives(p.id, p.region, r.now)
	}
	if p.request == nil && !req.GetLeaving() {
		p.firstLeft = req.GetTimeLeftS()
	}
	p.request, p.seq, p.cores, p.relay, p.open, p.fresh = req, c.seq, c.cores, rel, true, true
	p.session, p.heard, p.asked, p.hungUp, p.expired = c.session, r.now, r.now, 0, false
	r.enqueue(p, u)
}

// replaceable reports whether a newcomer with p's name may be taken for its successor. Two machines can come by one name,
// so a pilot that may be at work keeps its lease unless its connection has broken.
func (p *pilot) replaceable() bool {
	return p.hungUp > 0 || p.request != nil && !slices.ContainsFunc(p.attempts, func(a *attempt) bool { return a.seen })
}

// mayReplace reports whether a session may take the place of the pilot that has its name. One user's may take only that user's.
func mayReplace(session *api.Claims, old *pilot) bool {
	only := session.GetOnlyUser()
	return only == "" || old == nil || old.expired || old.session.GetOnlyUser() == only
}

// reconcile compares what p last said with what the log says, logs what follows, and answers p if there is news.
func (r *reconciler) reconcile(p *pilot) {
	if p.expired {
		return
	}
	if p.fresh {
		p.fresh = false
		r.takeRequest(p)
	}
	if r.blank == nil {
		r.blank = &api.SyncResponse{}
	}
	*r.blank = api.SyncResponse{Seq: p.seq, Peeks: p.settlePeeks()}
	reply := answer{to: p, session: p.session, response: r.blank}
	for _, a := range p.attempts {
		switch {
		case a.listed || !a.logged || a.ending || r.spokenFor(a):
		case a.seen || a.id.Handout != 0:
			if p.asked >= a.vouchedUntil { // or the request may be older than what the relay saw
				r.abort(a, api.Cause_CAUSE_LOST, "its pilot dropped it without a report")
			}
		case p.request.GetLeaving() || p.health.Troubled():
			r.end(a, &queue.Op{Undo: wireID(a.id)})
		default:
			reply.bind = append(reply.bind, a.id)
			reply.askToGiveWay(a, r.sched)
			if a.task.AutoSave {
				reply.life = r.sched.Life(a.id)
			}
			if a.task.Stream && r.sched.KeepsBlocks(a.id) {
				reply.keep = append(reply.keep, a.id)
			}
			r.backlog.askForLesson(&reply, a.id)
		}
	}
	r.lapses.await(p, len(reply.bind) > 0)
	for _, h := range p.request.GetHeld() {
		if r.isOver(p, h.GetId()) {
			reply.response.Stop = append(reply.response.Stop, h.GetId())
		}
		a := r.own(p, h.GetId())
		if a != nil && (r.sendsAway(a, h) || a.displaced && (races{r}.mayLeave(a, h) || a.outlasted || a.moved && (a.task.Checkpoints || a.id.Handout != 0))) { // which cannot be trimmed instead
			reply.response.Displace = append(reply.response.Displace, h.GetId())
		}
		if a != nil && a.trimTo != 0 && a.trimTo != h.GetTrimmedTo() {
			reply.response.Trims = append(reply.response.Trims, &api.Trim{Id: h.GetId(), EndStep: a.trimTo})
		} else if a != nil && a.trimTo != 0 { // it has been asked the same before
			r.hearTrim(a, h)
		}
	}
	for _, report := range p.request.GetReports() {
		if r.isOver(p, report.GetId()) {
			reply.response.Settled = append(reply.response.Settled, report.GetId())
			if o, _ := p.findOver(report.GetId()); o.won {
				reply.response.Committed = append(reply.response.Committed, report.GetId())
			}
		}
	}
	reply.response.Dismissed = p.dismissed && p.open && len(p.attempts) == 0
	reply.response.ToCentre = r.backlog.steerOutputs(p)
	if p.open && (reply.response.Dismissed || reply.response.ToCentre != nil || len(reply.bind)+len(reply.response.Stop)+len(reply.response.Settled)+len(reply.response.Peeks)+len(reply.response.Displace)+len(reply.response.Trims) > 0) {
		p.open, r.blank = false, nil
		p.relay.add(new(reply))
	} else if p.open && len(p.relay.order) > 0 {
		delete(p.relay.newest, p) // it has learned what an answer that still waits would say
	}
}

// own returns p's logged attempt with the id, or nil.
func (r *reconciler) own(p *pilot, id *api.AttemptID) *attempt {
	if a := r.attempt(p, attemptID(id)); a != nil && a.logged {
		return a
	}
	return nil
}

// fewAttempts are quicker to go through than to look up in a map of all, which misses the CPU's caches.
const fewAttempts = 4

// attempt returns p's attempt with the id, or nil.
func (r *reconciler) attempt(p *pilot, id schedule.AttemptID) *attempt {
	if len(p.attempts) <= fewAttempts {
		if i := slices.IndexFunc(p.attempts, func(a *attempt) bool { return a.id == id }); i >= 0 {
			return p.attempts[i]
		}
	} else if a := r.attempts[id]; a != nil && a.pilot == p {
		return a
	}
	return nil
}

// isOver reports whether p may forget an attempt. One that this generation has never heard of may have been bound
// by a newer leader, so it is over only once a write to the log has shown that this member still leads.
func (r *reconciler) isOver(p *pilot, id *api.AttemptID) bool {
	if r.own(p, id) != nil {
		return false
	}
	if _, over := p.findOver(id); over {
		return true
	}
	if !p.doubting && !slices.Contains(p.undecided, attemptID(id)) {
		p.doubting, p.undecided = true, returns{r}.adoptFrom(p)
		asked := slices.DeleteFunc(mentioned(p.request), func(id schedule.AttemptID) bool { return slices.Contains(p.undecided, id) })
		r.log(&queue.Op{}, func(accepted bool) {
			p.doubting = false
			for _, id := range asked {
				if accepted && r.own(p, wireID(id)) == nil {
					p.over = append(p.over, overAttempt{id: id})
				}
			}
			r.touch(p)
		})
	}
	return false
}

func mentioned(req *api.SyncRequest) (ids []schedule.AttemptID) {
	for _, h := range req.GetHeld() {
		ids = append(ids, attemptID(h.GetId()))
	}
	for _, report := range req.GetReports() {
		ids = append(ids, attemptID(report.GetId()))
	}
	return ids
}

func (r *reconciler) takeRequest(p *pilot) {
	r.logStays(p)
	p.undecided = nil
	if len(p.over) > 0 {
		ids := mentioned(p.request)
		p.over = slices.DeleteFunc(p.over, func(o overAttempt) bool { return !slices.Contains(ids, o.id) })
	}
	for _, a := range p.attempts {
		a.listed = false
	}
	for _, lesson := range p.request.GetLessons() {
		if a := r.own(p, lesson.GetId()); a != nil {
			r.about(a.id.Task, func() { r.backlog.learn(a.id.Task, lesson.GetColumns()) })
		}
	}
	for _, report := range p.request.GetReports() {
		if a := r.own(p, report.GetId()); a != nil {
			a.seen, a.listed = true, true
			r.about(a.id.Task, func() { r.end(a, &queue.Op{Report: r.attribute(a, report)}) })
		}
	}
	if p.enrolled && p.request.GetLeaving() && len(p.attempts) > 0 {
		r.sched.Reclaimed(p.site.name)
	}
	r.hearTrouble(p)
	r.enrol(p)
	if congested := p.request.GetBacklogBytes() > congestedBytes; congested || p.congested {
		p.congested = congested
		r.sched.SetCongested(p.id, congested)
	}
	for _, h := range p.request.GetHeld() {
		if a := r.own(p, h.GetId()); a != nil {
			r.about(a.id.Task, func() { r.hearHeld(a, h) })
		}
	}
}

func (r *reconciler) hearHeld(a *attempt, h *api.Held) {
	if dt := h.GetUsage().GetWallS() - a.judged.wall; dt > r.lease()/20 {
		a.stalled = h.GetUsage().GetStalledS()-a.judged.stalled > dt/2
		a.judged.wall, a.judged.stalled = h.GetUsage().GetWallS(), h.GetUsage().GetStalledS()
	}
	was := a.usage
	a.seen, a.listed, a.phase, a.usage = true, true, h.GetPhase(), h.GetUsage()
	r.hours.Hear(&a.stint, was, a.usage, a.phase == api.Held_PHASE_UPLOADING, r.now)
	a.unpacks = h.GetBringsSoftware()
	r.hearLoading(a, h.GetLoadsSave())
	defer r.judgeLead(a)
	r.hearUnsaved(a, was)
	r.sched.Observe(a.id, usage(a.usage))
	r.pins.unpinRedone(a)
	r.hearTrim(a, h)
	if h.GetMovable() && !a.displaced {
		r.sched.SetMovable(a.id, a.usage.GetStalledS())
	}
	if a.phase == api.Held_PHASE_UPLOADING {
		r.sched.Storing(a.id, h.GetResultBytes())
	} else if !a.stalled && !h.GetStuck() {
		r.lastProgress = r.now
	}
}

// congestedBytes is the backlog of inputs from which a machine gets work after others: about a second of a slow network.
const congestedBytes = 100 << 20

// enrol tells the scheduler whether p takes work, and of any attempts on it that the scheduler does not know.
func (r *reconciler) enrol(p *pilot) {
	req := p.request
	if p.site.region != "" && p.site.region != p.region { // its site has moved, and it knows only the old region's caches
		p.dismissed = true
	}
	if !p.dismissed && !p.enrolled && !slices.Contains(req.GetMachine().GetTags(), api.RuledTag) {
		p.dismissed, p.tooOld = true, true
		r.health.Complain(&p.health, api.TooOld("pilot "+p.name).Error(), orphanLeases*r.lease())
	}
	p.dismissed = r.sites.overdraws(p) || p.dismissed
	takesWork := !p.isDown() && !req.GetLeaving() && !p.dismissed && (!p.site.draining || len(p.site.finishing) > 0) && p.hungUp == 0 && r.health.Fit(&p.health)
	// While a pilot stays enrolled, the scheduler itself has made every attempt that is new on it.
	known := takesWork && p.enrolled
	if known && req.TimeLeftS == nil && !req.GetMachine().GetOneUser() {
		return
	}
	if takesWork {
		m := machine(req.GetMachine(), p.region)
		m.Site, m.Tags = p.site.name, p.site.vouch(m.Tags)
		m.Place, m.User = retry.Place(p.site.name, req.GetMachine().GetHost(), p.name), req.GetUser()
		if req.TimeLeftS != nil {
			m.Deadline = p.asked + req.GetTimeLeftS()
		}
		m.Deadline = p.site.deadline(req.GetMachine().GetHost(), m.Deadline)
		if tasks := p.site.finishing; p.site.draining {
			m.Finishing = func(task uint64) bool { return slices.Contains(tasks, task) }
		}
		r.sched.SetPilot(p.id, m)
		p.enrolled = true
	} else {
		r.disenrol(p)
	}
	for _, a := range p.attempts {
		ahead := a.ahead.Swap(nil)
		if a.stall.Offered != api.Trouble_TROUBLE_UNSPECIFIED && !a.ending && r.orphans[a.id.JobID] == a && !r.backlog.sched.Offers(a.id.JobID) {
			r.offerOrphan(a, r.job(a.id.JobID)) // its task has been read afresh since
		}
		if known || a.ending || a.stall.Offered != api.Trouble_TROUBLE_UNSPECIFIED || r.sched.Counts(a.id, p.id) {
			continue
		}
		r.withdrawOffer(a)
		r.about(a.id.Task, func() {
			if u, ok := r.unitOf(a, ahead); ok {
				r.sched.Adopt(p.id, r.taskSpec(a.task), u, r.now-a.bound)
			}
		})
	}
}

func machine(m *api.Machine, region string) schedule.Machine {
	tags, class := m.GetTags(), ""
	if i := slices.IndexFunc(tags, func(tag string) bool { return strings.HasPrefix(tag, api.ClassTag) }); i >= 0 { // as a tag it would multiply the shapes
		tags, class = slices.Concat(tags[:i], tags[i+1:]), strings.TrimPrefix(tags[i], api.ClassTag)
	}
	return schedule.Machine{
		Region: region, Resources: m.GetTotal().Vector(), Class: class,
		Tags: tags, Reclaimable: m.GetReclaimable(), OneUser: m.GetOneUser(), Keeps: min(m.GetKeepBytes(), m.GetTotal().GetDiskBytes()),
	}
}

func (r *reconciler) disenrol(p *pilot) {
	p.enrolled = false
	r.sched.RemovePilot(p.id)
	r.recount(p)
}
