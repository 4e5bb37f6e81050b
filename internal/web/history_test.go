package web

import (
	"testing"
	"time"

	"example.org/tess/api"
)

func TestHistory(t *testing.T) {
	var h history
	now := time.Unix(1_800_000_000, 0)
	var region *api.RegionState
	for _, counters := range [][2]int64{{500, 500}, {510, 600}, {-1, -1}, {510, 600}, {0, 0}, {30, 100}} { // a new leader has yet to hear the cache, which later restarts
		now = now.Add(time.Minute)
		region = &api.RegionState{Name: "r", Cores: 8, CoresComputing: 4, CoresStalled: 1}
		if counters[0] >= 0 {
			region.Caches = map[string]*api.Traffic{"c": {OriginBytes: counters[0], ServedBytes: counters[1]}}
		}
		h.record(now, []*api.RegionState{region})
	}
	if view := newRegionView(region, h.series("r", 0, now), axis{}); view.HitRate != "80%" || view.Idle != 3 || view.Slots.Top != "8" {
		t.Errorf("hit rate %s, %d idle of %s", view.HitRate, view.Idle, view.Slots.Top)
	}
	h.record(now, nil) // as a new leader may answer
	later := now.Add(time.Hour)
	if lapped, kept := newRegionView(region, h.series("r", 0, later), axis{}), newRegionView(region, h.series("r", 1, later), axis{}); lapped.HitRate != "–" || kept.HitRate != "80%" {
		t.Errorf("an hour later, %s over 10 minutes and %s over 2 hours", lapped.HitRate, kept.HitRate)
	}
}
