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
	if view := newRegionView(region, h.series("r", 0, now)); view.HitRate != "80%" || view.Idle != 3 || view.Slots.Top != "8" {
		t.Errorf("hit rate %s, %d idle of %s", view.HitRate, view.Idle, view.Slots.Top)
	}
	later := now.Add(time.Hour)
	if lapped, kept := newRegionView(region, h.series("r", 0, later)), newRegionView(region, h.series("r", 1, later)); lapped.HitRate != "–" || kept.HitRate != "80%" {
		t.Errorf("an hour later, %s over 10 minutes and %s over 2 hours", lapped.HitRate, kept.HitRate)
	}
}

func TestExpectedFinish(t *testing.T) {
	if got := finish(&api.TaskStatus{Committed: 10, CommittedWallS: 6000, Running: 5, RunningS: 300, Queued: 20}); got != "in about 45m" {
		t.Errorf("got %s", got)
	}
	if got := finish(&api.TaskStatus{Committed: 1, CommittedWallS: 1, Running: 2, RunningS: 120}); got != "not known yet" {
		t.Errorf("with one short job done and two long ones running, got %s", got)
	}
}
