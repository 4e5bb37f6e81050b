package userapi

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

func TestATaskIsNotSplitFurtherOnceItsSenderHasGone(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	spec, jobs := &api.TaskSpec{Count: 1000, Program: &api.Program{Command: []string{"true"}}}, 0
	err := new(Service).splitTask(ctx, spec, &draft{info: &queue.Info{Spec: spec}}, func(*queue.Plan) error {
		jobs++
		hangUp()
		return nil
	})
	if jobs != 1 || !errors.Is(err, context.Canceled) {
		t.Errorf("it made %d jobs, and ended with %v", jobs, err)
	}
}

func TestAMergeOfMorePartsThanTheLogTakesIsRefused(t *testing.T) {
	part := &api.File{Path: strings.Repeat("x", 100)}
	for parts, want := range map[int]error{20_000: nil, 96_000: record.ErrInvalid} {
		if err := checkParts(&queue.Unblock{Files: slices.Repeat([]*api.File{part}, parts)}); !errors.Is(err, want) {
			t.Errorf("%d parts: got %v, want %v", parts, err, want)
		}
	}
}
