package staging

import (
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// Expect takes whether f is likely to be read, and which regions should even so give it up first.
func (p *Stager) Expect(f *state.File, expected bool, surplus []*state.Region) {
	changed := f.Expected != expected
	f.Expected = expected
	for i := range f.Held {
		h := &f.Held[i]
		is := slices.Contains(surplus, h.Cache.Region)
		changed, h.Surplus = changed || h.Surplus != is, is
	}
	if changed && len(f.Readers) == 0 {
		p.keep(f, 0)
	}
}

// dispensable reports whether r should give up f before anything else, if no job waits for it.
func dispensable(f *state.File, r *state.Region) bool {
	if !f.Expected {
		return f.Staged && f.Reads == 1 || f.Scan.Done()
	}
	return slices.ContainsFunc(f.Held, func(h state.Holding) bool { return h.Cache.Region == r && h.Surplus })
}

// Lookahead is how many seconds of its link r should have on order.
func (p *Stager) Lookahead(r *state.Region) float64 { return p.lookahead(r) }
