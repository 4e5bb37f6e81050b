package progress

import (
	"fmt"
	"math"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A scene is a task 100 s after its first start.
type scene struct {
	Survey
	spec *api.TaskSpec
	held map[*api.Attempt]*api.Held
}

func (s *scene) add(state string, stands float64, held *api.Held, sizes ...int64) {
	h := &queue.History{}
	if state == queue.Running {
		h.Runs = []*queue.Run{{Attempt: &api.Attempt{Id: &api.AttemptID{Attempt: 1}}}}
		s.held[h.Runs[0].GetAttempt()] = held
	}
	j := queue.NewJob(&queue.Info{Spec: s.spec}, &queue.Plan{Sizes: sizes}, h)
	j.State, s.jobs = state, append(s.jobs, job{j, stands})
}

func at(step uint32, tookS float64) *api.Held {
	return &api.Held{Usage: &api.Usage{WallS: 100, NextStep: step, Entries: uint64(step)}, Pace: &api.Pace{TookS: tookS, EndedS: tookS}}
}

func TestFigures(t *testing.T) {
	sliced, byEntries := &api.Program{Slices: 48}, &api.Program{Entries: "Events", Command: []string{"{input}"}}
	for _, c := range []struct {
		name, want string
		program    *api.Program
		build      func(*scene)
	}{
		{"one wave ends with its slowest", "0.31 380 0.3", sliced, func(s *scene) {
			s.add(queue.Running, 1, at(10, 100))
			s.add(queue.Running, 1, at(20, 100))
		}},
		{"a job waits for the slot", "0.25 300 0.24", sliced, func(s *scene) {
			s.add(queue.Running, 1, at(24, 100))
			s.add(queue.Queued, 1, nil)
		}},
		{"files weigh as their sizes", "0.20 400 100", byEntries, func(s *scene) { s.add(queue.Running, 1, at(api.EntrySteps, 100), 2e9, 8e9) }},
		{"a step hangs", "0.96 unknown", sliced, func(s *scene) { s.add(queue.Running, 1, at(46, 46)) }},
		{"a pilot talks nonsense", "1.00 unknown", sliced, func(s *scene) { s.add(queue.Running, 1, at(1e9, math.NaN())) }},
		{"one step says nothing", "0.00 unknown", nil, func(s *scene) { s.add(queue.Running, 1, nil) }},
		{"but for its estimate", "0.00 300 0.0025", nil, func(s *scene) {
			s.spec.Needs = &api.Needs{EstimateS: 400}
			s.add(queue.Running, 1, nil)
		}},
		{"a short job says nothing of long ones", "0.33 unknown", nil, func(s *scene) {
			s.status.Total, s.status.Committed, s.status.CommittedWallS = 3, 1, 1
			s.add(queue.Committed, 1, nil)
			s.add(queue.Running, 1, nil)
			s.add(queue.Running, 1, nil)
		}},
		{"a few jobs stand for a large task", "0.20 700 1", nil, func(s *scene) {
			s.exact, s.status.Total, s.status.Committed, s.status.CommittedWallS, s.status.Queued = false, 1000, 200, 200*200, 600
			s.add(queue.Running, 200, nil)
			s.add(queue.Committed, 200, nil)
			for range othersRead {
				s.add(queue.Queued, 1, nil)
			}
		}},
	} {
		status, now := &api.TaskStatus{State: queue.Running}, time.Unix(100, 0)
		s := &scene{Survey{status: status, exact: true, byEntries: c.program == byEntries}, &api.TaskSpec{Program: c.program}, map[*api.Attempt]*api.Held{}}
		c.build(s)
		s.Sum(func(a *api.Attempt) *api.Held { return s.held[a] }, now).Fill(status, now)
		got := fmt.Sprintf("%.2f unknown", status.GetProgress())
		if status.EtaS != nil {
			got = fmt.Sprintf("%.2f %.0f %.3g", status.GetProgress(), status.GetEtaS(), status.GetPerS())
		}
		if got != c.want || status.GetProgress() >= 1 {
			t.Errorf("%s: progress, time left and rate are %s, not %s", c.name, got, c.want)
		}
	}
}
