package binding

import (
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/bugtest"
)

func TestASitesProgramIsToldItsJobsNumberWithReuse(t *testing.T) {
	info := &queue.Info{Spec: &api.TaskSpec{Reuse: true}, Recipe: []byte("recipe")}
	unsearched := &api.Binding{Program: &api.Program{Command: []string{"/site/bin/generate", "{input}"}}}
	names := withheld(info, &queue.Job{Files: []uint64{1}}, unsearched, brought{})
	bugtest.Shows(t, slices.Contains(names, api.JobVariable), "2531: TESS_JOB is withheld from a program that nobody has searched for it", names)
}
