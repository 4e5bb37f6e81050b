package balance

import (
	"math"
	"testing"
)

func TestCostsRoundToWithinAQuarterOctave(t *testing.T) {
	for bytes := 0.01; bytes < 1e12; bytes *= 1.1 {
		if got := bytesOf(CostOf(bytes)); math.Abs(got/bytes-1) > 0.26 {
			t.Errorf("%g bytes became %g", bytes, got)
		}
	}
}

func TestTheDensestWorkGoesToAnEmptyRegionAsFarAsItsLinkAllows(t *testing.T) {
	for rate, least := range map[float64]float64{1e6: 450, 500: 20} {
		p := &Plan{Regions: []Region{{Cores: 10, Rate: rate}, {Cores: 10, Rate: rate}}}
		dense := p.Move(nil, []Cost{Free, CostOf(100)}, 600)
		sparse := p.Move(nil, []Cost{Free, CostOf(1e6)}, 400)
		for range 300 {
			p.Improve(10, 3, 0.35, 1)
		}
		empty := &p.Regions[1]
		if empty.Incoming < least || empty.bytes > 0.45*rate*p.Horizon {
			t.Errorf("at %g bytes a second, the empty region gets %g core-seconds for %g bytes", rate, empty.Incoming, empty.bytes)
		}
		if p.Regret(sparse, 0) <= p.Regret(dense, 0) || p.Gains(dense)[1] <= 0 {
			t.Errorf("the regrets are %g for dense work, and %g for sparse", p.Regret(dense, 0), p.Regret(sparse, 0))
		}
	}
}
