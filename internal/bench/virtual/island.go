package virtual

import (
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/retry"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/control/stock"
	"example.org/tess/internal/platform/dial"
)

// An island is a region that is cut off for long. A real ledger hands out its stock. Each of its attempts runs a twin of its unit,
// so that the centre learns nothing of it until the link is back.
type island struct {
	*world
	region *region
	began  float64
	ledger *stock.Ledger
	pilots []*pilot
	runs   []*attempt
	twins  map[*job]*unit // of the jobs that have been handed out
	room   int64          // on its caches, for outputs
	serial uint64
}

// twin is what a unit has if it stands for another on an island.
type twin struct {
	island   *island
	of       *unit // nil for a handout
	real     *job
	launches int // of the real unit, when the link went
}

// Cut is the slot time of regions that were cut off for long.
type Cut struct {
	// SlotS is that of the pilots that were there when the link went, until they left. UsefulS is how much of it counted.
	SlotS    float64 `json:"slot_s"`
	BusyS    float64 `json:"busy_s"`
	UsefulS  float64 `json:"useful_s"`
	Stocked  int     `json:"stocked"`
	Handouts int     `json:"handouts"`
}

// listStocks does what relays do twice a lease.
func listStocks(w *world) {
	w.after(w.lease/2, func() { listStocks(w) })
	for _, r := range w.regions {
		if w.elections > 0 || w.cutOff(r) || len(r.up) == 0 {
			continue
		}
		began, before := time.Now(), r.stock
		r.stock = w.sched.Stocks().List(r.name)
		if w.planning += time.Since(began); w.extended {
			for i, id := range r.stock {
				if i >= len(before) || before[i] != id {
					w.jobs[w.tasks[id.Task].Jobs[id.Job]].stockedIn = r.name
				}
			}
		}
	}
}

func maroon(w *world, r *region, seconds float64) {
	is := &island{world: w, region: r, began: w.now, ledger: stock.Open(nil), twins: map[*job]*unit{}}
	r.island = is
	is.ledger.Listed(nil)
	for _, id := range r.stock {
		found, _ := w.sched.Stocks().Find(r.name, id) // one that has just been bound is still in the relays' stock
		j := w.Jobs[w.tasks[id.Task].Jobs[id.Job]]
		is.ledger.Add([]*api.Ticket{{
			Id: &api.AttemptID{Task: id.Task, Job: id.Job, Attempt: 1}, User: string(j.User), Steady: found.Steady,
			Needs: &api.Needs{Resources: api.NewResources(needs(&j).Resources), TimeS: found.Time},
		}})
	}
	w.cuts.Stocked += len(r.stock)
	for _, c := range r.up {
		is.room += c.size / 8 / 2 // each has two copies
	}
	for _, listed := range w.Pilots {
		if p := w.pilots[listed.Name]; p.region == r && p.id != 0 {
			is.take(p)
		}
	}
	w.after(w.lease/2, func() { w.sched.Stocks().SetAway(r.name, true) })
	w.after(cacheSilence*w.lease, func() {
		for _, c := range r.caches {
			w.sched.RemoveCache(c.name)
		}
	})
	w.after(seconds, is.rejoin)
	is.poll()
}

// take moves a pilot and its attempts to the island. The leader gives up at once those that have a rival, but not both of a pair.
func (is *island) take(p *pilot) {
	is.pilots = append(is.pilots, p)
	is.sched.RemovePilot(p.id)
	for _, a := range slices.Concat(p.attempts, p.uploads) {
		u := a.job
		if slices.ContainsFunc(u.live, func(o *attempt) bool { return o != a && (o.state != over || slices.Contains(o.pilot.uploads, o)) }) {
			referee{is.world}.kill(a)
			is.after(regionSilence*is.lease, func() { is.retry(a, api.Cause_CAUSE_LOST) })
			continue
		}
		a.job = is.twinOf(u.job, u)
		if saved := (referee{is.world}).lastSave(a); saved > a.from {
			u.saved, u.savedIn = min(saved, a.goal*(1-1e-9)), is.region.name
		}
		delete(is.attempts, a.id)
		is.runs, u.awayIn = append(is.runs, a), is.region.name
		if a.state == over {
			is.abandon(a)
			is.store(a)
		}
		orphan := &attempt{job: u, id: a.id, pilot: p, pace: 1, from: a.from, done: a.reached(is.now), state: over}
		u.live = []*attempt{orphan}
		is.after(regionSilence*is.lease, func() {
			if slices.Contains(u.live, orphan) {
				is.retry(orphan, api.Cause_CAUSE_LOST)
			}
		})
	}
	p.uploads = nil
}

func (is *island) twinOf(j *job, u *unit) *unit {
	t := unit{end: j.steps()}
	if u != nil {
		t = *u
	}
	t.job, t.live, t.twin = new(*j), nil, &twin{is, u, j, t.launches}
	return &t
}

// poll serves the pilots that have room, for as long as the cut lasts.
func (is *island) poll() {
	if is.region.island != is {
		return
	}
	for _, p := range is.pilots {
		is.serve(p)
	}
	last := is.now
	is.after(is.lease/12, func() {
		for _, p := range is.pilots {
			if p.id != 0 && is.region.island == is {
				is.cuts.SlotS += (is.now - last) * float64(p.Slots)
			}
		}
		is.poll()
	})
}

func wire(id schedule.AttemptID) *api.AttemptID {
	return &api.AttemptID{Task: id.Task, Job: id.Job, Piece: id.Piece, Attempt: id.Attempt, Handout: id.Handout}
}

func (is *island) ask(p *pilot) *api.Ask {
	is.serial++
	free := p.machine().Resources
	req := &api.SyncRequest{Incarnation: p.id, Seq: is.serial, Machine: &api.Machine{Reclaimable: p.reclaimable}}
	for _, a := range p.attempts {
		req.Held, free = append(req.Held, &api.Held{Id: wire(a.id)}), free.Plus(-1, needs(a.job.Job).Resources)
	}
	req.Local = &api.Local{Alone: true, Keepers: []uint64{0}, Free: api.NewResources(free.Max(schedule.Resources{}))}
	return &api.Ask{Request: req}
}

func (is *island) serve(p *pilot) {
	if p.id == 0 || p.frozen || is.now < is.began+max(is.lease/2, dial.MatchmakerSilence.Seconds()) {
		return
	}
	ask := is.ask(p)
	is.ledger.Hear(is.now/is.lease, ask)
	for _, b := range is.ledger.Hand(is.now/is.lease, ask, stock.Post{Random: func() uint64 { is.serial++; return is.serial }}) {
		id := schedule.AttemptID{JobID: schedule.JobID{Task: b.GetId().GetTask(), Job: b.GetId().GetJob()}, Attempt: b.GetId().GetAttempt(), Handout: b.GetId().GetHandout()}
		j := &is.jobs[is.tasks[id.Task].Jobs[id.Job]]
		if is.twins[j] == nil {
			is.twins[j] = is.twinOf(j, nil)
		}
		is.runs = append(is.runs, is.launch(is.twins[j], schedule.Binding{ID: id, Pilot: p.id}))
		is.cuts.Handouts++
	}
}

// ended takes an attempt's report. It has finished if there is no cause.
func (is *island) ended(a *attempt, cause api.Cause) {
	report := &api.Report{Id: wire(a.id), Outcome: retry.Outcome(cause)}
	switch cause {
	case api.Cause_CAUSE_UNSPECIFIED:
		report.Outcome = api.Outcome_OUTCOME_SUCCEEDED
		is.store(a)
	case api.Cause_CAUSE_LOST: // the relay would find that out for itself
		report.Outcome = api.Outcome_OUTCOME_RECLAIMED
	default:
	}
	if is.region.island == is {
		is.ledger.Keep(is.now/is.lease, is.ask(a.pilot), []*api.Report{report})
		is.serve(a.pilot)
	}
}

// store keeps a result. One for which the caches have no room counts as lost, though its pilot might hold it.
func (is *island) store(a *attempt) {
	if !is.region.keeps() {
		is.room -= is.Output(a.job.Job)
	}
	a.kept = is.room >= 0 && a.job.Commits()
}

func (is *island) rejoin() {
	is.region.island = nil
	tellCaches(is.world, is.region)
	for _, p := range is.pilots {
		if p.id != 0 {
			is.sched.SetPilot(p.id, p.machine())
		}
	}
	for _, a := range is.runs {
		end, twin := is.now, a.job
		if a.state == over {
			end = a.since
		}
		held := max(end-max(a.bound, is.began), 0) * float64(twin.Cores)
		if is.cuts.BusyS += held; is.adopt(a) {
			is.cuts.UsefulS += held
			continue
		}
		if a.state != over {
			referee{is.world}.kill(a)
		} else if a.kept {
			is.redone += (a.goal - a.from) * float64(twin.Cores)
		} else if u := is.heir(a); u != nil && twin.saved > u.saved && u.waiting {
			u.saved, u.savedLag, u.savedIn = twin.saved, twin.savedLag, twin.savedIn
			is.cuts.UsefulS += held
		}
	}
	is.sched.Stocks().SetAway(is.region.name, false)
}

// heir returns the real unit that a may still run, if any. An attempt from before the cut has none once that has been bound again.
func (is *island) heir(a *attempt) *unit {
	t := a.job.twin
	switch {
	case t.of == nil && len(t.real.units) == 1 && t.real.units[0].whole():
		return t.real.units[0]
	case t.of != nil && t.of.launches == t.launches && t.of.end == a.job.end && slices.Contains(t.real.units, t.of):
		return t.of
	}
	return nil
}

// adopt does what the queue does with an attempt that has finished or still runs, and reports whether it counts.
func (is *island) adopt(a *attempt) bool {
	j, u := a.job.twin.real, is.heir(a)
	if u == nil && a.id.Handout != 0 && a.kept && is.region.keeps() && len(j.units) > 0 {
		u = &unit{job: j, id: schedule.AttemptID{JobID: a.id.JobID}, end: j.steps()}
		for _, piece := range j.units {
			is.clear(piece)
		}
		j.units = []*unit{u}
	}
	older := func(o *attempt) bool { return o.id != a.id && o.bound <= a.bound }
	if u == nil || !a.kept && (a.state == over || slices.ContainsFunc(u.live, older)) {
		return false
	}
	is.clear(u)
	u.saved, u.savedLag, u.savedIn = a.job.saved, a.job.savedLag, a.job.savedIn
	for i, crashed := range a.job.crashed { // its other pieces may have met some meanwhile
		u.crashed[i] = u.crashed[i] || crashed
	}
	a.job, u.live = u, []*attempt{a}
	u.launches++
	switch {
	case !a.kept:
		spec := is.spec(u)
		if spec.ID, is.attempts[a.id] = a.id, a; a.id.Handout != 0 {
			spec.CutFrom = spec.End
		}
		is.sched.Adopt(a.pilot.id, is.tasks[a.id.Task].spec, spec, is.now-a.bound)
	case !u.whole() && !u.merge():
		is.storePart(a)
	default:
		is.carry(a)
	}
	return true
}

func (is *island) clear(u *unit) {
	for _, loser := range u.live {
		if loser.state != over || slices.Contains(loser.pilot.uploads, loser) {
			referee{is.world}.kill(loser)
		}
		is.sched.End(loser.id, nil)
	}
	is.sched.Withdraw(u.id.JobID)
	u.live, u.waiting, u.awayIn = nil, false, ""
}

// carry commits an output: at once from the region's stores, or once it has gone from its caches to the centre's.
func (is *island) carry(a *attempt) {
	bytes, r := float64(is.Output(a.job.Job)), is.region
	if r.keeps() {
		is.report(a)
		is.sendOn(a, r.stores[int(a.id.Job)%len(r.stores)])
		return
	}
	pipes := []*pipe{r.out}
	stores, _ := is.keepers(a)
	for _, s := range stores {
		pipes = append(pipes, s.intake)
	}
	pourOrDo(bytes, func() { is.report(a) }, pipes...)
}
