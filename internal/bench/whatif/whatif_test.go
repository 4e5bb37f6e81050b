package whatif_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/bench/generate"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/virtual"
	"example.org/tess/internal/bench/whatif"
)

func night(t *testing.T) *scenario.Scenario {
	s, err := generate.Generate("night", 1, generate.Options{Scale: 0.05, Length: 0.25, Regions: 2})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func cores(s *scenario.Scenario, site string) (n float64) {
	for _, p := range s.Pilots {
		if p.Site == site {
			n += float64(p.Slots)
		}
	}
	return n
}

func TestAChangeTouchesWhatItNames(t *testing.T) {
	t.Parallel()
	s := night(t)
	r0, site := s.Regions[0], s.Pilots[0].Site
	events := func(s *scenario.Scenario) float64 {
		return float64(len(slices.DeleteFunc(slices.Clone(s.Events), func(e scenario.Event) bool { return e.Kind != scenario.KindPilot })))
	}
	for _, c := range []struct {
		change string
		figure func(*scenario.Scenario) float64
		want   float64
	}{
		{"r0.link=x2", func(s *scenario.Scenario) float64 { return s.Regions[0].LinkBytesPerS }, 2 * r0.LinkBytesPerS},
		{"r0.link=x2", func(s *scenario.Scenario) float64 { return s.Regions[1].LinkBytesPerS }, s.Regions[1].LinkBytesPerS},
		{"regions.link=8Gb/s", func(s *scenario.Scenario) float64 { return s.Regions[1].LinkBytesPerS }, 1e9},
		{"origins.link=1MB/s,origins.link=+1MB/s", func(s *scenario.Scenario) float64 { return s.Origins[0].EgressBytesPerS }, 2e6},
		{"r0.caches=+2", func(s *scenario.Scenario) float64 { return float64(len(s.Regions[0].CacheNodes)) }, float64(len(r0.CacheNodes) + 2)},
		{"r0.caches=1,r0.cache-size=1GB", func(s *scenario.Scenario) float64 { return float64(s.Regions[0].CacheBytes()) }, 1e9},
		{site + ".cores=x3", func(s *scenario.Scenario) float64 { return cores(s, site) }, 3 * cores(s, site)},
		{site + ".cores=0", func(s *scenario.Scenario) float64 { return cores(s, site) }, 0},
		{"sites.cores=x2", events, 2 * events(s)},
	} {
		changed := *s
		if err := whatif.Apply(&changed, c.change); err != nil || c.figure(&changed) != c.want {
			t.Errorf("%s gives %v and %v, not %v", c.change, c.figure(&changed), err, c.want)
		}
	}
	if !reflect.DeepEqual(s, night(t)) {
		t.Error("the original has changed")
	}
	for _, bad := range []string{"", "r0", "r0.link", "r0.link=", "r9.link=x2", "r0.colour=x2", "r0.link=x0", "r0.link=x-1", "r0.link=xNaN", "r0.link=fast", "r0.caches=0", "r0.caches=-9", "r0.cache-speed=x2", "r0.cache-size=0", site + ".cores=1e12", "r0.link=x2,"} {
		if changed := *s; whatif.Apply(&changed, bad) == nil {
			t.Errorf("%q is taken", bad)
		}
	}
}

func TestOnlyWhatIsShortIsWorthBuying(t *testing.T) {
	t.Parallel()
	s := night(t)
	if err := whatif.Apply(s, "regions.link=x0.15"); err != nil {
		t.Fatal(err)
	}
	vary := func(seed uint64) (*scenario.Scenario, error) { return whatif.Vary(s, seed), nil }
	answers, err := whatif.Compare(t.Context(), vary, []uint{1, 2, 3}, []string{"regions.link=x3", "origins.link=x1"}, virtual.Options{Policy: "planned"}, 2)
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := whatif.Print(&text, answers, 0); err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(text.String(), "\n")
	if answers[0].Finish.ErrorS == 0 || !strings.Contains(lines[2], "saves") || !strings.Contains(lines[3], "+0.0% ± 0.0") || answers[1].BoundS >= answers[0].BoundS {
		t.Errorf("the answer is:\n%s", &text)
	}
}
