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

// Bugs 8330, 8331 and 8332.
func TestRangesWaitForPilotsThatCanRunThem(t *testing.T) {
	seeded := []string{"smear", "{input}", "{first}", "{last}", "{seed}"}
	for name, c := range map[string]struct {
		spec  *api.TaskSpec
		waits bool
		seeds uint32
	}{
		"a seeded sample":   {&api.TaskSpec{Program: &api.Program{Entries: "Events", Sample: 0.1, Command: seeded}}, true, 0},
		"with few seeds":    {&api.TaskSpec{Program: &api.Program{Entries: "Events", Sample: 0.1, Command: seeded, SeedsPerFile: 4}}, true, 8},
		"with fixed ranges": {&api.TaskSpec{Program: &api.Program{Entries: "Events", Sample: 0.1, Command: seeded, EntriesPerStep: 9}}, true, 0},
		"only seeded":       {&api.TaskSpec{Program: &api.Program{Entries: "Events", Command: seeded, SeedsPerFile: 4}}, true, 4},
		"only a sample":     {&api.TaskSpec{Program: &api.Program{Entries: "Events", Sample: 0.1}}, true, 0},
		"reused ranges":     {&api.TaskSpec{Reuse: true, Program: &api.Program{Entries: "Events"}}, true, 0},
		"reused friends":    {&api.TaskSpec{Reuse: true, Program: &api.Program{}, Friends: []*api.SecondInput{{Name: "nn"}}}, true, 0},
		"only ranges":       {&api.TaskSpec{Program: &api.Program{Entries: "Events"}}, true, 0},
		"only friends":      {&api.TaskSpec{Program: &api.Program{}, Friends: []*api.SecondInput{{Name: "nn"}}}, true, 0},
		"only reuse":        {&api.TaskSpec{Reuse: true, Program: &api.Program{}}, false, 0},
	} {
		c.spec.Needs = &api.Needs{}
		(&draft{info: &queue.Info{Spec: c.spec}}).planRanges()
		if waits := slices.Contains(c.spec.GetNeeds().GetTags(), api.ComparedTag); waits != c.waits || c.spec.GetProgram().GetSeedsPerFile() != c.seeds {
			t.Errorf("%s: %v", name, c.spec)
		}
	}
}
