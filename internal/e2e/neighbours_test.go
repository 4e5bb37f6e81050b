package e2e

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
)

// Two users run every kind of broken task at once. No node fails, so the third's jobs may not lose a single attempt to a fault.
func TestBrokenTasksCostAnotherUserNothing(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Slots = 8
	g := gridtest.Start(t, shape)
	sums, _ := addDataset(g, "events", 12, 20_000)
	log := newRecord()
	user := func(name string) *physicist { return newPhysicist(t, g, name, log, sums, rand.New(rand.NewPCG(1, 0))) }

	var breaking sync.WaitGroup
	defer breaking.Wait()
	for i := range user("mallory").brokenTasks() {
		u := user([]string{"mallory", "trudy"}[i%2])
		u.serial = 100 * i // for keys of its own
		breaking.Go(func() { u.fails(u.brokenTasks()[i]) })
	}
	ended := make(chan struct{})
	go func() { breaking.Wait(); close(ended) }()
	for u, last := user("alice"), false; !last; {
		select {
		case <-ended:
			last = true
		default:
		}
		s := u.submitSliced("none")
		u.finish(s.id)
		u.checkSliced(s)
		for _, job := range u.jobs(s.id) {
			if slices.ContainsFunc(job.GetAttempts(), func(a *api.Attempt) bool {
				return !slices.Contains([]api.Outcome{api.Outcome_OUTCOME_SUCCEEDED, api.Outcome_OUTCOME_PIECE_DONE, api.Outcome_OUTCOME_STOPPED}, a.GetOutcome())
			}) {
				t.Errorf("job %s.%d had the attempts %v", s.id, job.GetJob(), job.GetAttempts())
			}
		}
		if said, _, code := g.Try("grid", "--check"); code != 0 {
			t.Errorf("after %v the check says: %s", time.Since(log.start), said)
		}
	}
}
