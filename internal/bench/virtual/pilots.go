package virtual

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/bench/scenario"
)

func (w *world) move(m scenario.Move) {
	if m.Action == scenario.Throttle && m.Kind == scenario.KindRegion {
		w.byName[m.Target].rate *= m.Factor
	}
	if w.extended {
		w.moveExtended(m)
	}
	if !w.modelled(m.Event) && !m.AfterNotice {
		w.leftOut[m.Action+" "+m.Kind]++
	}
	for _, name := range m.Nodes {
		if c := w.caches[name]; c != nil {
			w.moveCache(c, m)
		}
		p := w.pilots[name]
		switch {
		case p == nil || w.extended && w.unheard(p, m) || (p.id == 0) != (m.Action == scenario.Join):
		case m.Action == scenario.Join:
			w.join(p)
		case m.Action == scenario.Reclaim:
			w.lose(w.stop(p, true))
		case m.Stops():
			corpse := w.stop(p, false)
			w.after(w.lease, func() { w.lose(corpse) })
		case m.Action == scenario.Pause || m.Action == scenario.Partition:
			w.silence(p, m.Action == scenario.Pause, m.DurationS)
		}
	}
}

// modelled reports whether all of an event's effect is in the model.
func (w *world) modelled(e scenario.Event) bool {
	if w.extended && e.Kind != scenario.KindRelay {
		return e.Action != scenario.Corrupt && e.Action != scenario.Rollback && e.Action != scenario.Slow
	}
	switch e.Kind {
	case scenario.KindPilot, scenario.KindSite:
		return e.Action != scenario.Corrupt
	case scenario.KindCache, scenario.KindRegion:
		return e.Stops() && e.Action != scenario.Rollback || e.Action == scenario.Join || e.Action == scenario.Throttle
	}
	return e.Action == scenario.Join
}

func (w *world) join(p *pilot) {
	w.born++
	p.id, w.living[w.born] = w.born, p
	w.present, p.software = w.present+p.Slots, map[scenario.Label]bool{}
	w.sched.SetPilot(p.id, p.machine())
}

// A corpse is what the leader still believes of a pilot that has stopped.
type corpse struct {
	id uint64
	*pilot
	cause api.Cause // of its attempts' ends
}

// stop ends a pilot's process. With notice its jobs save first.
func (w *world) stop(p *pilot, notice bool) corpse {
	cause := api.Cause_CAUSE_LOST
	if notice && !p.frozen {
		cause = api.Cause_CAUSE_RECLAIMED
	}
	for _, a := range p.attempts {
		w.interrupt(a, cause)
	}
	for _, a := range p.uploads {
		w.interrupt(a, api.Cause_CAUSE_LOST)
		w.meter.LostOutputs++
	}
	c := corpse{p.id, &pilot{Pilot: p.Pilot, region: p.region, attempts: append(p.attempts, p.uploads...)}, api.Cause_CAUSE_LOST}
	if notice {
		c.cause = api.Cause_CAUSE_RECLAIMED
	}
	w.living[p.id] = c.pilot
	if !p.frozen {
		w.present -= p.Slots
	}
	p.id, p.attempts, p.uploads, p.frozen = 0, nil, nil, false
	p.epoch, p.shelf = p.epoch+1, shelf{room: p.shelf.room}
	return c
}

// interrupt ends a unfinished. One that is asked to stop, or has notice of a reclaim, saves first.
func (w *world) interrupt(a *attempt, cause api.Cause) {
	reclaimed := cause == api.Cause_CAUSE_RECLAIMED
	w.become(a, over)
	j := a.job
	kept := a.from
	switch {
	case a.racer:
	case j.Divisible():
		kept = max(kept, a.steps.begin(a.steps.at(a.done)))
	case !j.Checkpoints || j.Tag == scenario.TagFails:
	case (reclaimed || cause == api.Cause_CAUSE_STOPPED) && a.done > a.from && w.saveOnLeaving(a, reclaimed):
		kept = a.done
	default:
		kept = w.lastCheckpoint(a, a.done)
	}
	if j.imaged {
		w.noteLoss(a, cause, kept)
	}
	if kept > a.from {
		if j.imaged && !j.Divisible() { // a race may have changed it
			j.savedLag = a.resumedS - a.from
		}
		j.savedLag += a.lag * (kept - a.from) / (a.done - a.from)
		j.saved, j.savedIn = min(kept, a.goal*(1-1e-9)), a.pilot.region.name
	}
	w.redone += (a.done - kept) * float64(j.Cores)
	w.noteStay(a, cause, a.done-kept)
}

// repace shares a pilot's GPUs among the attempts that need them.
func (w *world) repace(p *pilot) {
	wanted := 0
	for _, a := range p.attempts {
		wanted += a.job.GPUs
	}
	for _, a := range slices.Clone(p.attempts) {
		if a.job.GPUs == 0 || a.state == over {
			continue
		}
		w.become(a, a.state)
		if a.pace = a.fullPace * min(1, float64(p.GPUs)/float64(wanted)); a.state == computing {
			w.advance(a)
		}
	}
}

// lose is the leader's learning that a pilot is gone.
func (w *world) lose(c corpse) {
	w.sched.Reclaimed(c.Site)
	w.sched.RemovePilot(c.id)
	for _, a := range c.attempts {
		w.retry(a, c.cause)
	}
	delete(w.living, c.id)
}

// silence cuts a pilot off, or freezes it. Past its lease it loses its jobs, and comes back as good as new.
func (w *world) silence(p *pilot, freeze bool, d float64) {
	if d >= w.lease {
		c := w.stop(p, false)
		w.after(w.lease, func() { w.lose(c) })
		epoch := p.epoch
		w.after(d, func() {
			if p.epoch == epoch && p.id == 0 {
				w.join(p)
			}
		})
		return
	}
	if !freeze || p.frozen {
		return
	}
	epoch := p.epoch
	w.setFrozen(p, true)
	w.after(d, func() {
		if p.epoch == epoch {
			w.setFrozen(p, false)
		}
	})
}

func (w *world) setFrozen(p *pilot, frozen bool) {
	if p.frozen = frozen; frozen {
		w.present -= p.Slots
	} else {
		w.present += p.Slots
	}
	for _, a := range append([]*attempt(nil), p.attempts...) {
		w.advance(a)
	}
}
