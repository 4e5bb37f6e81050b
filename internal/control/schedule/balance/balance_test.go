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
		p := &Plan{Regions: []Region{{Markets: cores(10), Rate: rate}, {Markets: cores(10), Rate: rate}}}
		dense := p.Move(nil, Kind{}, []Cost{Free, CostOf(100)}, 600)
		sparse := p.Move(nil, Kind{}, []Cost{Free, CostOf(1e6)}, 400)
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

func TestSlotsThatWouldEndBeforeTheLinksAreNotRelieved(t *testing.T) {
	p := &Plan{Regions: []Region{{Markets: cores(10), Rate: 1000}, {Markets: cores(10), Rate: 1000}}}
	warm := p.Move(nil, Kind{}, []Cost{Free, CostOf(100)}, 1000)
	p.Move(nil, Kind{}, []Cost{CostOf(1e5), CostOf(1e5)}, 10)
	for range 300 {
		p.Improve(Shape{Stiffness: 80, Convexity: 3, LinkShare: 0.4, Toll: 0.25}, 1)
	}
	if gain, toll := float64(p.Gains(warm)[1]), p.Toll(warm, 1); p.Horizon < 400 || gain > toll/4 {
		t.Errorf("in a night of %.0f s, relieving slots that need 100 gains %.1f, at a toll of %.1f", p.Horizon, gain, toll)
	}
}

func TestThePlanFollowsALossOfSlotsWithinAFewPasses(t *testing.T) {
	p := &Plan{Regions: []Region{{Markets: cores(100), Rate: 1}, {Markets: cores(100), Rate: 1}, {Markets: cores(100), Rate: 1}}}
	p.Move(nil, Kind{}, []Cost{Free, Free, Impossible}, 15_000)
	p.Move(nil, Kind{}, []Cost{Impossible, Free, Free}, 15_000)
	for _, first := range []float64{100, 20, 180} {
		p.Regions[0].Markets = cores(first)
		for range 40 {
			p.Improve(Shape{Stiffness: 80, Convexity: 3, LinkShare: 0.4, Toll: 0.25}, 1)
		}
		for i, r := range p.Regions {
			if math.Abs(r.Finish/p.Horizon-1) > 0.08 {
				t.Errorf("with %g cores in the first region, region %d ends at %.0f s and the night at %.0f", first, i, r.Finish, p.Horizon)
			}
		}
	}
}

func cores(n float64) [Markets]Market { return [Markets]Market{AnyCore: {Cores: n}} }

func TestWorkThatNeedsScarceCoresFollowsThemAndOtherWorkMakesRoom(t *testing.T) {
	p := &Plan{Regions: []Region{{Markets: cores(100), Rate: 1e6}, {Markets: cores(100), Rate: 1e6}}}
	p.Regions[0].Markets[Steady].Cores, p.Regions[1].Markets[Steady].Cores = 5, 80
	confined := p.Move(nil, Kind{Steady: true}, []Cost{Free, CostOf(100)}, 6000)
	p.Move(nil, Kind{}, []Cost{Free, Free}, 14_000)
	for range 300 {
		p.Improve(Shape{Stiffness: 80, Convexity: 3, LinkShare: 0.4, Toll: 0.25}, 1)
	}
	for i, r := range p.Regions {
		if steady := r.Markets[Steady]; steady.Work/steady.Cores > 1.05*p.Horizon || r.Finish > 1.05*p.Horizon {
			t.Errorf("region %d ends at %.0f s, its steady cores at %.0f and the night at %.0f", i, r.Finish, steady.Work/steady.Cores, p.Horizon)
		}
	}
	if gain := p.Gains(confined)[1]; gain < 1 {
		t.Errorf("a copy to the steady cores gains %g", gain)
	}
}

func TestThePlanRecoversFromWhatIsNoNumber(t *testing.T) {
	for name, input := range map[string]func(*Plan) *float64{
		"running work":   func(p *Plan) *float64 { return &p.Regions[0].Running },
		"waiting work":   func(p *Plan) *float64 { return &p.groups[0].Work },
		"a link's rate":  func(p *Plan) *float64 { return &p.Regions[0].Rate },
		"cores":          func(p *Plan) *float64 { return &p.Regions[0].Markets[AnyCore].Cores },
		"steady cores":   func(p *Plan) *float64 { return &p.Regions[0].Markets[Steady].Cores },
		"a pipe's bytes": func(p *Plan) *float64 { return &p.Regions[0].Pipes[Serving].Owed },
	} {
		for _, bad := range []float64{math.NaN(), math.Inf(1)} {
			r := Region{Markets: [Markets]Market{AnyCore: {Cores: 10}, Steady: {Cores: 5}}, Pipes: [Pipes]Pipe{Serving: {Rate: 1e4}}, Rate: 1e4}
			p := &Plan{Regions: []Region{r, r}}
			p.Move(nil, Kind{Steady: true, Levels: Levels{Read: 8}}, []Cost{Free, CostOf(100)}, 1000)
			settle := func() (mean float64) {
				for pass := range 400 {
					if p.Improve(Shape{Stiffness: 80, Convexity: 3, LinkShare: 0.4, Toll: 0.25}, 1); pass >= 100 {
						mean += p.Regions[1].Incoming / 300
					}
				}
				return mean
			}
			want, good := settle(), *input(p)
			*input(p) = bad
			settle()
			*input(p) = good
			if got := settle(); !(math.Abs(got/want-1) < 0.1) {
				t.Errorf("after %g in %s, the empty region gets %g core-seconds, want %g", bad, name, got, want)
			}
		}
	}
}

func TestEachPassSeesAboutAllTheWorkOfVeryManyGroups(t *testing.T) {
	r := Region{Markets: cores(1000), Rate: 1e30}
	p := &Plan{Regions: []Region{r, r, r}}
	const jobs = 60_000
	for i := range jobs / 2 {
		p.Move(nil, Kind{}, []Cost{Free, Free, Free}, 1)
		p.Move(nil, Kind{}, []Cost{Free, Cost(1 + i%200), Cost(1 + i/200)}, 1)
	}
	for range 8 {
		if p.Improve(Shape{Stiffness: 80, Convexity: 3, LinkShare: 0.4, Toll: 0.25}, 1); math.Abs(3000*p.Horizon/jobs-1) > 0.02 {
			t.Fatalf("a pass saw %.0f core-seconds, of %d", 3000*p.Horizon, jobs)
		}
	}
}
