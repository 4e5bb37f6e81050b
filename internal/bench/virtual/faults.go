package virtual

import "example.org/tess/internal/bench/scenario"

// This file has the faults that only extended scenarios model: those of servers, and of whole regions' links.

// A server is an origin or a store. What it has on its disk is not modelled.
type server struct {
	name string
	down bool
	cuts int
}

func (s *server) reachable() bool { return !s.down && s.cuts == 0 }

func silences(e scenario.Event) bool {
	return e.Action == scenario.Pause || e.Action == scenario.Partition
}

func ends(e scenario.Event) bool { return e.Stops() && e.Action != scenario.Reclaim }

func (w *world) moveServer(s *server, m scenario.Move, changed func()) {
	switch {
	case m.Action == scenario.Join || ends(m.Event):
		s.down = m.Action != scenario.Join
	case silences(m.Event):
		s.cuts++
		w.after(m.DurationS, func() {
			s.cuts--
			changed()
		})
	}
	changed()
}

// moveExtended does what a move does beyond starting and stopping pilots and caches.
func (w *world) moveExtended(m scenario.Move) {
	factor := 1.0
	if m.Action == scenario.Throttle {
		factor = m.Factor
	}
	switch m.Kind {
	case scenario.KindOrigin:
		o := w.origins[m.Target]
		o.rate *= factor
		w.moveServer(&o.server, m, func() {
			if !o.reachable() {
				o.stop()
			}
			w.unpark()
		})
	case scenario.KindStore:
		s := w.stores[m.Target]
		s.intake.throttle(factor)
		w.moveServer(&s.server, m, func() {})
	case scenario.KindSite:
		w.sites[m.Target].in.throttle(factor)
		w.sites[m.Target].out.throttle(factor)
	case scenario.KindCache:
		c := w.caches[m.Target]
		if c.serving.throttle(factor); silences(m.Event) {
			w.silenceCache(c, 0, m.DurationS)
		}
	case scenario.KindRegion:
		if r := w.byName[m.Target]; silences(m.Event) {
			r.cutUntil = max(r.cutUntil, w.now+m.DurationS)
			if m.Action == scenario.Partition && m.DurationS >= regionSilence*w.lease && r.island == nil {
				maroon(w, r, m.DurationS)
				return
			}
			for _, c := range r.caches {
				w.silenceCache(c, cacheSilence*w.lease, m.DurationS)
			}
		}
	case scenario.KindControl:
		if m.Target != scenario.Follower && (ends(m.Event) || silences(m.Event)) {
			w.loseLeader()
		}
	}
}

func (w *world) cutOff(r *region) bool { return w.now < r.cutUntil }

// silenceCache takes c out of the grid from one time from now until another. It keeps its disk.
func (w *world) silenceCache(c *cache, from, until float64) {
	if from >= until {
		return
	}
	w.after(from, func() {
		if c.cuts++; c.up {
			w.stopCache(c)
		}
	})
	w.after(until, func() {
		if c.cuts--; c.reachable() && !c.up {
			w.startCache(c)
		}
	})
}

// unheard follows a pilot through silences that cost it its jobs, and reports whether that is all that the move does to it.
// It returns only if it has not been stopped meanwhile, and one that starts meanwhile is heard only then.
func (w *world) unheard(p *pilot, m scenario.Move) bool {
	patience := w.lease
	if m.Kind == scenario.KindRegion && m.Action == scenario.Partition {
		patience *= regionSilence
	}
	switch {
	case m.Action == scenario.Join || m.Stops():
		p.running = m.Action == scenario.Join
	case !silences(m.Event):
	case m.DurationS < patience:
		return m.Action == scenario.Partition || p.cuts > 0
	default:
		if p.cuts++; p.id != 0 && patience == w.lease { // or it is on an island
			c := w.stop(p, false)
			w.after(patience, func() { w.lose(c) })
		}
		w.after(m.DurationS, func() {
			if p.cuts--; p.cuts == 0 && p.running && p.id == 0 {
				w.join(p)
			}
		})
	}
	return p.cuts > 0
}

// recover returns how long an attempt of a divisible job waits for the outputs of finished steps, which cross the links if
// they are in another region. If that is cut off for longer than they took, the attempt waits that long, and they are lost.
func (w *world) recover(a *attempt) (wait float64, lost bool) {
	u, here := a.job, a.pilot.region
	first := int(u.id.Piece)
	if u.merge() {
		first = 0
	}
	there, steps := w.byName[u.savedIn], a.steps.at(a.from)-first
	if there == nil || steps <= 0 {
		return 0, false
	}
	stake, bytes := a.from-a.steps.begin(first), int64(steps)*w.StepOutput(u.Job)
	if patience := max(savePatience*w.lease, stake); there != here && there.cutUntil > w.now+patience {
		w.redone += stake * float64(u.Cores)
		return patience, true
	}
	if w.Itemised() {
		a.loads = append(a.loads, load{float64(bytes), there != here, there})
	}
	switch {
	case there == here:
		return 0, false
	case w.Itemised():
		w.countPart(float64(bytes))
		return max(there.cutUntil-w.now, 0), false
	}
	return max(there.cutUntil, w.sendPart(bytes, there, here)) - w.now, false
}
