package dispatch

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestCachesAreTooSlowOnlyIfOneIsFullAndCoresWait(t *testing.T) {
	caches := map[string]*cache{}
	for name, load := range map[string]float64{"slow": 0.95, "cold": 0.2, "coping": 0.95, "down": 1} {
		caches[name] = &cache{name: name + "-0", region: name, down: name == "down", stats: &api.CacheStats{ServeLoad: load, ServeBytesPerS: 170e6}}
	}
	got := slowCaches([]*api.RegionState{
		{Name: "slow", CoresComputing: 70, CoresStalled: 30}, {Name: "cold", CoresStalled: 100}, {Name: "coping", CoresComputing: 98, CoresStalled: 2}, {Name: "down", CoresStalled: 9},
	}, caches)
	if len(got) != 1 || !strings.Contains(got[0], "30 of 100 busy cores wait for data, and slow-0 can serve no more than 170") {
		t.Errorf("got %q", got)
	}
}
