package bound

import (
	"testing"

	"example.org/tess/internal/bench/scenario"
)

func TestBoundIsTheLargestArgument(t *testing.T) {
	job := func(submit, compute float64, inputs ...string) scenario.Job {
		return scenario.Job{SubmitS: submit, ComputeS: compute, Cores: 1, Fraction: 0.5, Inputs: inputs}
	}
	for name, c := range map[string]struct {
		jobs []scenario.Job
		want float64
	}{
		"a late job":                 {[]scenario.Job{job(0, 1), job(7, 2)}, 9},
		"a late job's longest step":  {[]scenario.Job{{SubmitS: 60, ComputeS: 8, Cores: 1, Slices: 2, Inputs: []string{"f"}}}, 64},
		"slots, less a pause":        {[]scenario.Job{job(0, 4), job(0, 4), job(0, 4)}, 7},
		"no slots saved for a burst": {[]scenario.Job{job(10, 2), job(10, 2), job(10, 2)}, 13},
		"cold bytes, counted once":   {[]scenario.Job{job(0, 1, "f"), job(0, 1, "f")}, 50},
	} {
		s := &scenario.Scenario{
			Topology: scenario.Topology{
				LimitS: 100, Origins: []scenario.Origin{{Name: "o", EgressBytesPerS: 10}},
				Regions: []scenario.Region{{Name: "r", OnlineAtStart: true, LinkBytesPerS: 20}},
				Sites:   []scenario.Site{{Name: "s", Region: "r"}},
				Pilots:  []scenario.Pilot{{Name: "p", Site: "s", Slots: 2, OnlineAtStart: true}},
			},
			Files: []scenario.File{{Name: "f", Size: 1000, Origin: "o"}}, Jobs: c.jobs,
			Events: []scenario.Event{{TimeS: 2, Action: scenario.Pause, Kind: scenario.KindSite, Target: "s", DurationS: 1}},
		}
		if got := Of(s).FinishS; got != c.want {
			t.Errorf("%s: %g, want %g", name, got, c.want)
		}
	}
}

// grid has two regions with links of 10, two origins of 15 and two pilots of one slot. Its one job reads a cold file of 1,000 bytes.
func grid() *scenario.Scenario {
	s := &scenario.Scenario{
		Topology:   scenario.Topology{Version: 2, LimitS: 1000, Origins: []scenario.Origin{{Name: "o", EgressBytesPerS: 15}, {Name: "m", EgressBytesPerS: 15}}},
		Files:      []scenario.File{{Name: "f", Size: 1000, Origin: "o", Layout: "l"}},
		Layouts:    []scenario.Layout{{Name: "l", Columns: []scenario.Column{{Name: "a", Bytes: 10}, {Name: "b", Bytes: 60}, {Name: "c", Bytes: 30}}}},
		ColumnSets: []scenario.ColumnSet{{Name: "a", Columns: []string{"a"}}, {Name: "ac", Columns: []string{"a", "c"}}},
		Jobs:       []scenario.Job{{ComputeS: 8, Cores: 1, Fraction: 1, Inputs: []string{"f"}}},
	}
	for _, r := range []string{"r", "q"} {
		s.Regions = append(s.Regions, scenario.Region{Name: r, OnlineAtStart: true, LinkBytesPerS: 10, CacheNodes: []scenario.CacheNode{{Name: r + "c", Bytes: 100}}})
		s.Sites = append(s.Sites, scenario.Site{Name: r + "s", Region: r})
		s.Pilots = append(s.Pilots, scenario.Pilot{Name: r + "p", Site: r + "s", Slots: 1, OnlineAtStart: true})
	}
	return s
}

func TestEachArgumentOfAnExtendedScenario(t *testing.T) {
	type S = scenario.Scenario
	mirror := func(s *S) { s.Origins[1].Mirrors = []string{"o"} }
	event := func(s *S, at float64, action, kind, target string, duration, factor float64) {
		s.Events = append(s.Events, scenario.Event{TimeS: at, Action: action, Kind: kind, Target: target, DurationS: duration, Factor: factor})
	}
	stores := func(s *S) {
		s.Sites = append(s.Sites, scenario.Site{Name: "other", Region: "r"})
		s.RegionalStores = []scenario.Store{{Name: "a", Site: "rs"}, {Name: "b", Site: "other"}}
	}
	for name, c := range map[string]struct {
		change func(*S)
		reason string
		want   float64
	}{
		"one origin has the file": {func(*S) {}, Origins, 66.666},
		"its mirror helps":        {mirror, Links, 50},
		"until it is down": {func(s *S) {
			mirror(s)
			event(s, 10, scenario.Kill, scenario.KindOrigin, "m", 0, 0)
			event(s, 30, scenario.Join, scenario.KindOrigin, "m", 0, 0)
		}, Links, 55},
		"a region is cut off": {func(s *S) { event(s, 0, scenario.Partition, scenario.KindRegion, "q", 20, 0) }, Links, 60},
		"a link is slow":      {func(s *S) { event(s, 0, scenario.Throttle, scenario.KindRegion, "q", 20, 0.5) }, Links, 55},
		"columns count once": {func(s *S) {
			s.Jobs = append(s.Jobs, s.Jobs[0])
			s.Jobs[0].Columns, s.Jobs[1].Columns = "a", "ac"
		}, Links, 20},
		"links carry by day":             {func(s *S) { s.ScoredFromS, s.Jobs[0].SubmitS = 30, 30 }, Links, 20},
		"but not before a file is added": {func(s *S) { s.ScoredFromS, s.Jobs[0].SubmitS, s.Files[0].AddedS = 30, 30, 25 }, Links, 45},
		"nor more than caches hold":      {func(s *S) { s.ScoredFromS, s.Jobs[0].SubmitS = 300, 300 }, Room, 40},
		"caches serve": {func(s *S) {
			s.Regions[0].CacheNodes[0].ServeBytesPerS, s.Regions[1].CacheNodes[0].ServeBytesPerS = 1, 4
		}, Caches, 200},
		"one has no limit":        {func(s *S) { s.Regions[0].CacheNodes[0].ServeBytesPerS = 1 }, Caches, 0},
		"sites' links":            {func(s *S) { s.Sites[0].LinkBytesPerS, s.Sites[1].LinkBytesPerS = 2, 6 }, Sites, 125},
		"outputs leave":           {func(s *S) { s.Jobs[0].OutputBytes = 4000 }, Outputs, 200},
		"unless they can stay":    {func(s *S) { stores(s); s.Jobs[0].OutputBytes = 4000 }, Outputs, 0},
		"and are not asked for":   {func(s *S) { stores(s); s.Jobs[0].OutputBytes, s.Jobs[0].Deliver = 4000, true }, Delivery, 200},
		"the fastest machine":     {func(s *S) { s.Pilots[0].Speed = 2 }, Job, 4},
		"all machines' speeds":    {func(s *S) { s.Pilots[0].Speed = 3 }, Slots, 2},
		"a crash costs all":       {func(s *S) { s.Jobs[0].Crashes = []float64{0.25, 0.5} }, Job, 14},
		"or nothing, if it saves": {func(s *S) { s.Jobs[0].Crashes, s.Jobs[0].Checkpoints = []float64{0.5}, true }, Slots, 4},
		"GPUs":                    {func(s *S) { s.Jobs[0].GPUs, s.Pilots[1].GPUs, s.Pilots[1].Speed = 1, 1, 0.5 }, GPUs, 16},
	} {
		s := grid()
		c.change(s)
		b := Of(s)
		if got := b.Reasons[c.reason]; got != c.want || b.DeliverS < got || c.reason != Delivery && b.FinishS < got || c.reason == Delivery && b.FinishS >= got {
			t.Errorf("%s: want %s to be %g in %+v", name, c.reason, c.want, b)
		}
	}
}

// Each region holds one of the job's two files, so 1,000 bytes must cross, over two links of 10. A divisible job needs none to.
func TestTightCountsCopiesBetweenRegions(t *testing.T) {
	for slices, want := range []float64{50, 4} {
		s := grid()
		s.Files = append(s.Files, scenario.File{Name: "g", Size: 1000, Origin: "o"})
		s.Warm, s.Jobs[0].Inputs, s.Jobs[0].Slices = []scenario.Warm{{Region: "r", File: "f"}, {Region: "q", File: "g"}}, []string{"f", "g"}, slices
		s.Bounds = Of(s)
		if got, err := Tight(s); err != nil || got > want || got < 0.98*want || s.Bounds.FinishS > 8 {
			t.Errorf("with %d slices: %g beside %g, want %g: %v", slices, got, s.Bounds.FinishS, want, err)
		}
	}
}
