package userapi

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

func TestAListingWaitsForOneOfEachUserWhoFloods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines userLines
		var flood sync.WaitGroup
		shared := semaphore.NewWeighted(1)
		list := func(user string) {
			if err := lines.acquire(t.Context(), user, shared); err != nil {
				t.Error(err)
			}
			time.Sleep(time.Second)
			shared.Release(1)
		}
		for range 600 {
			flood.Go(func() { list("alice") })
		}
		synctest.Wait()
		began := time.Now()
		list("bob")
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("a newcomer's listing took %v", took)
		}
		flood.Wait()
		if len(lines.lines) > 0 {
			t.Errorf("%d lines are left", len(lines.lines))
		}
	})
}

func TestATaskIsNotSplitFurtherOnceItsSenderHasGone(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	spec, jobs := &api.TaskSpec{Count: 1000, Program: &api.Program{Command: []string{"true"}}}, 0
	err := splitTask(ctx, spec, &draft{info: &queue.Info{Spec: spec}}, func(*queue.Plan) error {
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
