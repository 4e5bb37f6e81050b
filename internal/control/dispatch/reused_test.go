package dispatch

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestTheInputsOfReusedStepsAreNotStaged(t *testing.T) {
	info := &queue.Info{Spec: &api.TaskSpec{Program: &api.Program{Command: []string{"ana", "{input}", "{scores}"}}}, Friends: []string{"scores"}}
	job := queue.NewJob(info, &queue.Plan{
		Files: []uint64{1, 2, 3}, Sizes: []int64{10, 10, 10}, Friends: []uint64{11, 12, 13}, FriendSizes: []int64{1, 1, 1},
		Reused: []*api.Reused{{Steps: []*api.SameSteps{{First: 0, End: 1}, {First: 2, End: 3, From: 1}}}},
	}, nil)
	job.Task = &queue.Header{Info: info}
	inputs := unit(1, job.Piece(0, allSteps)).Inputs
	for _, in := range inputs {
		if in.File%10 != 2 {
			t.Errorf("file %d would be staged", in.File)
		}
	}
	if share := unit(1, job.Piece(0, 2)).Share; share != 1 || len(inputs) == 0 {
		t.Errorf("the new step reads %v, and its piece is %v of the job", inputs, share)
	}
}
