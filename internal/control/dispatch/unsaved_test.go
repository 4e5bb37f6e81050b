package dispatch

import (
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/retry"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/data/checkpoint"
)

func TestAJobThatWentOnUnsavedCountsAsOneThatCannotSave(t *testing.T) {
	describe := func(program *api.Program, unsaved string) schedule.Job {
		info := &queue.Info{Spec: &api.TaskSpec{Program: program}}
		earlier := &queue.Run{Attempt: &api.Attempt{Id: &api.AttemptID{Attempt: 1}, Outcome: api.Outcome_OUTCOME_LOST, Usage: &api.Usage{Unsaved: unsaved, WallS: 7200}}}
		j := queue.NewJob(info, &queue.Plan{}, &queue.History{Runs: []*queue.Run{earlier}})
		j.Task = &queue.Header{Info: info}
		return unit(1, j.Piece(0, uint32(j.Steps.Count())))
	}
	if u := describe(&api.Program{}, ""); u.Estimate != 0 || !slices.Equal(u.Lost, []float64{7200}) {
		t.Errorf("a job with no estimate that has lost two hours: %+v", u)
	}
	saver := &api.Program{Checkpoint: "state"}
	if u := describe(saver, ""); !u.Saves {
		t.Errorf("a job that saves: %+v", u)
	}
	if u := describe(saver, "too large"); u.Saves {
		t.Errorf("a job that went on unsaved: %+v", u)
	}
}

func TestAJobIsMovedForItsLargeSavesOnlyOnce(t *testing.T) {
	large := checkpoint.ErrTooLarge.Error()
	for _, c := range []struct {
		outcome api.Outcome
		unsaved string
		moved   bool
	}{{api.Outcome_OUTCOME_STOPPED, large, true}, {api.Outcome_OUTCOME_STOPPED, "", false}, {api.Outcome_OUTCOME_LOST, large, false}} {
		earlier := &queue.Run{Attempt: &api.Attempt{Outcome: c.outcome, Usage: &api.Usage{Unsaved: c.unsaved}}}
		if (&retry.Past{Own: []*api.Attempt{earlier.GetAttempt(), {}}}).MayLeaveUnsaved() == c.moved {
			t.Errorf("wrong about %+v", c)
		}
	}
}
