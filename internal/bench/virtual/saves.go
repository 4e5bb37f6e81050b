package virtual

import "math"

// This file is the part of product.go that moves what is neither an input nor a job's output: saves, steps' outputs and software.
// In an itemised scenario they take their share of each link. In an older one saves are free, and steps' outputs go ahead of all else.

const saveCopies = 2 // that a pilot sends

// A load is something that an attempt needs on its machine before its program starts.
type load struct {
	bytes   float64
	crosses bool    // into the attempt's region
	from    *region // and out of this one, unless it comes from the centre
}

func (w *world) saveEveryS(a *attempt) float64 {
	if a.job.imaged {
		return w.imageEveryS(a)
	}
	return w.CheckpointIntervalS
}

// hasSaved reports whether a, which has computed for so long, has stored a checkpoint of its own.
func (w *world) hasSaved(a *attempt, computedS float64) bool {
	return a.stored > 0 || !a.job.imaged && computedS > w.CheckpointIntervalS
}

// saveBytes is the size of a job's checkpoint or image, or of what has changed in that since the last.
func (w *world) saveBytes(j *job, changes bool) float64 {
	switch {
	case !j.imaged:
		return float64(w.CheckpointBytes)
	case changes:
		return float64(j.AutoSave.PackedBytes) * j.AutoSave.Changed
	}
	return float64(j.AutoSave.PackedBytes)
}

func (w *world) nextSaveBytes(a *attempt) float64 { return w.saveBytes(a.job.job, a.stored+a.from > 0) }

// keepSaving has a send a checkpoint at each interval, unless the last is still on its way.
func (w *world) keepSaving(a *attempt) {
	w.after(w.saveEveryS(a), func() {
		if a.state == over || a.racer {
			return
		}
		if reached := a.reached(w.now); a.saving == nil && reached > max(a.stored, a.from) {
			bytes := w.nextSaveBytes(a)
			takesS := w.packS(a.job.job, bytes)
			if out := a.pilot.site.out; out != nil { // the clock's step is too coarse to time it by
				takesS += bytes * float64(out.live+saveCopies) / out.rate
			}
			a.saving = w.sendSave(a, bytes, func() {
				a.saving, a.stored, a.lastSaveBytes, a.lastSaveS = nil, reached, bytes, takesS
				if a.job.imaged {
					w.images.Stored, a.job.savedOn = w.images.Stored+1, a.pilot.class()
				}
			})
		}
		w.keepSaving(a)
	})
}

func (w *world) sendSave(a *attempt, bytes float64, stored func()) *flow {
	w.meter.Saves += saveCopies * bytes
	return pourOrDo(saveCopies*bytes, stored, a.pilot.site.out)
}

// lastCheckpoint is how much of its job's compute is behind the newest one that a has stored, when it has done so much.
func (w *world) lastCheckpoint(a *attempt, done float64) float64 {
	if w.Itemised() {
		return max(a.from, a.stored)
	}
	interval := w.saveEveryS(a) * a.pace
	return a.from + math.Floor((done-a.from)/interval)*interval
}

// saveOnLeaving sends a last checkpoint, and reports whether it is stored in time.
func (w *world) saveOnLeaving(a *attempt, reclaimed bool) bool {
	if !w.Itemised() {
		return true
	}
	bytes, s := w.nextSaveBytes(a), a.pilot.site
	inTime := !reclaimed || w.storedInTime(a, bytes)
	if s.leaving++; reclaimed {
		bytes /= saveCopies
	}
	w.sendSave(a, bytes, func() { s.leaving-- })
	return inTime
}

// saveSteps sends the outputs of the steps that a has finished. It went on computing meanwhile, so nothing waits for them.
func (w *world) saveSteps(a *attempt) {
	if steps := a.steps.at(a.done) - a.steps.at(a.from); w.Itemised() && steps > 0 {
		w.sendSave(a, float64(steps)*float64(w.StepOutput(a.job.Job)), func() {})
	}
}

// listLoads adds a's checkpoint, and its user's software unless its machine has that. A region fetches the software once.
func (w *world) listLoads(a *attempt) {
	j, p, here := a.job, a.pilot, a.pilot.region
	if w.Itemised() && j.saved+a.refusedBytes > 0 && !j.Divisible() {
		there := w.byName[j.savedIn]
		a.loads = append(a.loads, load{w.saveBytes(j.job, false), there != here, there})
		w.meter.Saves += w.saveBytes(j.job, false)
	}
	if j.SoftwareBytes > 0 && !p.software[j.User] {
		a.loads = append(a.loads, load{float64(j.SoftwareBytes), !here.software[j.User], nil})
		p.software[j.User], here.software[j.User] = true, true
		w.meter.Software += float64(j.SoftwareBytes)
	}
}

// fetchLoads begins the next of a's loads if none is under way, and reports whether it has them all.
func (w *world) fetchLoads(a *attempt) bool {
	for a.loading == nil && len(a.loads) > 0 {
		l := a.loads[0]
		a.loads = a.loads[1:]
		arrived := func() {
			a.loading = nil
			w.advance(a)
		}
		if l.crosses {
			a.loading = w.pourAcross(l.bytes, arrived, l.from, a.pilot.region, a.pilot.site.in)
		} else {
			a.loading = pour(l.bytes, arrived, a.pilot.site.in)
		}
	}
	return a.loading == nil
}

// pourAcross is pour through a site's link, and from one region, or with nil the centre, into another. A cut does not hold the bytes
// for its length: within a lease they count as having arrived, as if from a copy at the stores.
func (w *world) pourAcross(bytes float64, done func(), from, to *region, site *pipe) *flow {
	cut := func() bool { return w.cutOff(to) || from != nil && w.cutOff(from) }
	if cut() {
		return pour(bytes, done, site)
	}
	var out *pipe
	if from != nil {
		out = from.out
	}
	f := pour(bytes, done, site, out, to.in)
	var watch func()
	watch = func() {
		switch {
		case !f.underWay():
		case cut():
			f.cancel()
			done()
		default:
			w.after(w.lease, watch)
		}
	}
	w.after(w.lease, watch)
	return f
}

// carryPart sends a finished piece's outputs to its job's home, and then calls stored.
func (w *world) carryPart(a *attempt, bytes int64, stored func()) {
	from, home := a.pilot.region, a.job.home
	crosses := from != home || a.racer // whose part goes to the stores, and comes back from there
	switch {
	case !w.Itemised():
		at := w.sendPart(bytes, from, home)
		if a.racer && from == home {
			at = w.cross(bytes, from, from)
		}
		w.at(at+w.Latency, stored)
	case crosses && w.pourAcross(float64(bytes), func() { w.after(w.Latency, stored) }, from, home, a.pilot.site.out) != nil:
		w.countPart(float64(bytes))
	default:
		w.after(w.Latency, stored)
	}
}

// startingPace is a's pace, with the start of its program for each step spread over its compute.
func (w *world) startingPace(a *attempt) float64 {
	pace, compute := a.pilot.Pace(), a.goal-a.from
	if w.StartS == 0 || !a.job.Divisible() || compute <= 0 {
		return pace
	}
	return compute / (compute/pace + w.StartS*float64(int(a.job.end)-a.steps.at(a.from)))
}
