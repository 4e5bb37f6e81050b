package pace

import (
	"math/rand/v2"
	"testing"
)

// An archive gives each file some rate until it is full. A turn is held until its pass ends, so fewer are under way only by degrees.
func TestTheTurnsSettleJustPastAFullArchive(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var g Gauge
	passes, before := float64(Least), 200e6
	for _, c := range []struct{ each, all float64 }{{200e6, 100e9}, {200e6, 10e9}, {3e9, 12e9}, {50e6, 12e9}, {200e6, 1e9}, {1e6, 100e9}} {
		full := min(max(c.all/min(c.each, before), Least), Most) // it cannot see that a full archive has become faster for each file
		before = c.each
		var used, most float64
		for second := range 300 {
			rate := min(passes*c.each, c.all)
			g.Observe(rate*(0.95+0.1*random.Float64()), 1, passes)
			if second >= 100 {
				used, most = used+rate/200, max(most, passes)
			}
			passes = max(float64(g.Turns()), passes*0.9)
		}
		if used < 0.97*min(c.all, Most*c.each) || most > 2*full {
			t.Errorf("with %g for each and %g in all, up to %.0f passes got %g", c.each, c.all, most, used)
		}
	}
}
