package dispatch

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/health"
	"example.org/tess/internal/control/schedule"
)

type fetching struct {
	cacheScheduler
	stalled bool
}

func (f fetching) FetchStalled() bool { return f.stalled }

func TestARecallOfOtherFilesExcusesNoStall(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		r := &reconciler{
			generation: &generation{}, health: &health.Grid{}, backlog: &backlog{}, caches: &caches{sched: fetching{stalled: stalled}},
			pilots: map[uint64]*pilot{1: {enrolled: true}}, attempts: map[schedule.AttemptID]*attempt{{}: {stalled: true}},
		}
		r.noteFetches([]*api.NodeState{{Up: true, Status: &api.NodeStatus{Recalling: 1}}}, 1)
		if cause, sound := r.stuck(); sound == stalled {
			t.Errorf("with a stalled fetch: %t, it says %q", stalled, cause)
		}
	}
}
