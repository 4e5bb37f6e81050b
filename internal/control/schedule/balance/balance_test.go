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
	for rate, want := range map[float64]struct{ work, linkShare float64 }{1e6: {450, 0.45}, 500: {150, 0.8}} {
		p := &Plan{Regions: []Region{{Cores: 10, Rate: rate}, {Cores: 10, Rate: rate}}}
		dense := p.Move(nil, []Cost{Free, CostOf(100)}, 600)
		sparse := p.Move(nil, []Cost{Free, CostOf(1e6)}, 400)
		for range 300 {
			p.Improve(Shape{Stiffness: 80, Convexity: 3, LinkShare: 0.4, Toll: 0.25}, 1)
		}
		empty := &p.Regions[1]
		if empty.Incoming < want.work || empty.bytes > want.linkShare*rate*p.Horizon {
			t.Errorf("at %g bytes a second, the empty region gets %g core-seconds for %g bytes", rate, empty.Incoming, empty.bytes)
		}
		if p.Regret(sparse, 0) <= p.Regret(dense, 0) || p.Gains(dense)[1] <= 0 {
			t.Errorf("the regrets are %g for dense work, and %g for sparse", p.Regret(dense, 0), p.Regret(sparse, 0))
		}
	}
}

func TestThePlanFollowsALossOfSlotsWithinAFewPasses(t *testing.T) {
	p := &Plan{Regions: []Region{{Cores: 100, Rate: 1}, {Cores: 100, Rate: 1}, {Cores: 100, Rate: 1}}}
	p.Move(nil, []Cost{Free, Free, Impossible}, 15_000)
	p.Move(nil, []Cost{Impossible, Free, Free}, 15_000)
	for _, cores := range []float64{100, 20, 180} {
		p.Regions[0].Cores = cores
		for range 40 {
			p.Improve(Shape{Stiffness: 80, Convexity: 3, LinkShare: 0.4, Toll: 0.25}, 1)
		}
		for i, r := range p.Regions {
			if math.Abs(r.Finish/p.Horizon-1) > 0.08 {
				t.Errorf("with %g cores in the first region, region %d ends at %.0f s and the night at %.0f", cores, i, r.Finish, p.Horizon)
			}
		}
	}
}
