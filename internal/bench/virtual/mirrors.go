package virtual

import (
	"slices"

	"example.org/tess/internal/data/content"
)

// This file is the part of product.go in which a cache waits for an origin's pass. It cannot tell a long pass from a stalled
// origin. So if that origin sends it no block of any file for a while, it asks a mirror, which begins a pass of its own.

// In a cache's patience for origins.
const (
	stalledAfter     = 3
	lastStalledAfter = 10 // for the second origin that it asks
	shunFor          = 8
)

func (w *world) originPatience() float64 { return max(w.lease/4, 3) }

// A standing is what a cache knows of an origin.
type standing struct{ heard, shunnedUntil float64 }

func (c *cache) standingOf(o *origin) *standing {
	if c.standings[o] == nil {
		c.standings[o] = &standing{}
	}
	return c.standings[o]
}

// A wait is a transfer's, for a pass.
type wait struct {
	over   bool
	gaveUp bool
	miss   *transfer // which waits off its link, if it is one
	region *region
}

// end puts a miss back at the head of its link, unless its cache has gone.
func (wt *wait) end() {
	if !wt.over && wt.miss != nil && wt.region.copyOf(wt.miss.file) != nil {
		wt.region.demand = slices.Insert(wt.region.demand, 0, *wt.miss)
	}
	wt.over = true
}

// sender is the origin that a transfer asks, or nil. It keeps to one until that stalls or stops.
func (w *world) sender(r *region, t *transfer) *origin {
	best := w.source(t.file)
	if !w.limited || best == nil {
		return best
	}
	stalled := t.wait != nil && t.wait.gaveUp
	if t.origin != nil && t.origin.reachable() && !stalled {
		return t.origin
	}
	c := r.owner(uint64(t.file))
	others := slices.DeleteFunc(slices.Clone(w.files[t.file].origin.holders), func(o *origin) bool {
		return !o.reachable() || stalled && o == t.origin || !stalled && c.standingOf(o).shunnedUntil > w.now
	})
	if len(others) > 0 {
		best = content.First(uint64(t.file), others, func(o *origin) (string, int64) { return o.name, 1 })
	}
	t.origin, t.wait, t.second = best, nil, stalled && !t.second
	return best
}

// awaitPass returns a transfer's wait for its file's pass, which it starts if need be, or nil if it need not wait.
func (w *world) awaitPass(r *region, t *transfer) *wait {
	if !w.limited {
		return nil
	} else if t.wait != nil && !t.wait.over {
		return t.wait
	} else if w.lender(t) != nil {
		return nil
	}
	o := w.sender(r, t)
	p := w.passFor(o, t.file)
	if p == nil {
		return nil
	}
	wt, known, patience := &wait{region: r}, r.owner(uint64(t.file)).standingOf(o), stalledAfter*w.originPatience()
	if t.second {
		patience = lastStalledAfter * w.originPatience()
	}
	var watch func()
	watch = func() {
		switch left := known.heard + patience - w.now; {
		case wt.over:
		case left > 0:
			w.after(max(left, w.step), watch)
		default:
			wt.gaveUp, known.shunnedUntil = true, w.now+shunFor*w.originPatience()
			wt.end()
		}
	}
	w.after(patience, watch)
	t.wait, p.waits = wt, append(p.waits, wt)
	return wt
}
