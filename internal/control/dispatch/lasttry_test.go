package dispatch

import (
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestAJobThatRanOutOfTimeTwiceGoesBackToWhereItHadLess(t *testing.T) {
	history := &queue.History{Tries: 2}
	for _, host := range []string{"first", "second"} {
		history.Runs = append(history.Runs, &queue.Run{Attempt: &api.Attempt{Host: host, Outcome: api.Outcome_OUTCOME_OUT_OF_TIME}})
	}
	info := &queue.Info{Spec: &api.TaskSpec{Program: &api.Program{}}}
	j := queue.NewJob(info, &queue.Plan{}, history)
	j.Task = &queue.View{Info: info}
	u := unit(1, j.Piece(0, 1))
	if len(u.Avoid) != 2 || u.Outgrew != 1 || slices.Index(u.Avoid, place("", "first", "")) != 0 {
		t.Errorf("it avoids %v, of which it outgrew %d", u.Avoid, u.Outgrew)
	}
}
