package virtual

import (
	"math"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
)

type store struct {
	server
	site   string
	intake *pipe
	// If the centre limits each delivery, a store has only so many under way.
	deliveries *pipe
	turns      turns
	copiers    turns // of third copies
}

const copiers = 32

func (w *world) newStore(name, site string) *store {
	s := &store{server: server{name: name}, site: site, intake: w.newPipe(w.StoreBytesPerS), turns: turns{free: math.MaxInt}, copiers: turns{free: copiers}}
	if w.DeliveryBytesPerS > 0 {
		s.turns.free, s.deliveries = new(api.Destination).Turns(), w.newPipe(math.Inf(1))
		s.deliveries.each = w.DeliveryBytesPerS
	}
	return s
}

// upload sends a finished job's output to two stores, if its turn has come, and commits it once they have it. Until then it is lost with its pilot.
func (w *world) upload(a *attempt) {
	p, r := a.pilot, a.pilot.region
	if first := p.uploads[0]; a.flow != nil || a != first && !skipsQueue(w.Output(a.job.Job), w.Output(first.job.Job)) {
		return
	}
	stores, central := w.keepers(a)
	if len(stores) < 2 {
		w.after(w.lease/4, func() {
			if slices.Contains(p.uploads, a) {
				w.upload(a)
			}
		})
		return
	}
	var link *pipe
	if central {
		link = r.out
	}
	bytes := float64(w.Output(a.job.Job))
	stored := func() {
		a.flow, p.uploads = nil, slices.DeleteFunc(p.uploads, func(o *attempt) bool { return o == a })
		w.meter.UploadWaitS += w.now - a.since
		w.after(w.Latency, func() {
			w.report(a)
			if !central {
				w.sendOn(a, stores[0])
			}
		})
		if len(p.uploads) > 0 {
			w.upload(p.uploads[0])
		}
	}
	if a.flow = pour(bytes, stored, p.site.out, link, stores[0].intake, stores[1].intake); a.flow == nil {
		stored()
	}
}

// sendOn takes an output that is only in its region over the link, once, if it is to be delivered or its third copy has no store there.
func (w *world) sendOn(a *attempt, by *store) {
	switch bytes, r := float64(w.Output(a.job.Job)), a.pilot.region; {
	case a.job.Deliver:
		deliver(w, bytes, r, by)
	case w.spills(r):
		by.copiers.take(func(endTurn func()) { pourOrDo(bytes, endTurn, r.out) })
	}
}

// spills reports whether r has too few stores for all of an output's copies. A replay on one machine keeps two.
func (w *world) spills(r *region) bool {
	return len(r.stores) < placement.Usual && (!w.AsReplayed || w.Goodput > 0)
}

func deliver(w *world, bytes float64, from *region, by *store) {
	w.undelivered++
	by.turns.take(func(endTurn func()) {
		pourOrDo(bytes, func() {
			w.undelivered, w.delivered = w.undelivered-1, w.now
			w.noteDelivery(from, bytes)
			endTurn()
		}, from.out, by.deliveries)
	})
}
