package binding

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestTheWaitForASaveIsCountedOverAllAttemptsSinceIt(t *testing.T) {
	var earlier []*queue.Run
	// add records an attempt of ten seconds, long after the one before, and returns what the next is told.
	add := func(saves uint32) float64 {
		n := len(earlier) + 1
		earlier = append(earlier, &queue.Run{Attempt: &api.Attempt{
			Id: &api.AttemptID{Attempt: uint32(n)}, Outcome: api.Outcome_OUTCOME_STOPPED, Usage: &api.Usage{Saves: saves},
			StartedMs: int64(n) * 100_000, EndedMs: int64(n)*100_000 + 10_000,
		}})
		return NewBuilder(nil, nil, &api.Directory{}).resumes(&api.AttemptID{Attempt: uint32(n + 1)}, earlier, false)[0].GetWaitedS()
	}
	for i, c := range []struct {
		saves uint32
		want  float64
	}{{3, 0}, {0, 10}, {0, 20}, {1, 0}, {0, 10}} {
		if got := add(c.saves); got != c.want {
			t.Errorf("after attempt %d it has waited %v s, want %v", i+1, got, c.want)
		}
	}
	for range mostWaits {
		add(0)
	}
	if got := add(0); got < 1e9 {
		t.Errorf("with attempts forgotten it has waited only %v s", got)
	}
}
