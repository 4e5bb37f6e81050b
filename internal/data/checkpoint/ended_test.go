package checkpoint

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/waittest"
)

// oneEnded is a leader by which only the job of that number has ended.
type oneEnded struct {
	api.UnimplementedCustodyHandler
	job   uint32
	takes time.Duration
}

func (o oneEnded) Ended(_ context.Context, req *api.EndedRequest) (*api.EndedResponse, error) {
	time.Sleep(o.takes)
	return &api.EndedResponse{Jobs: slices.DeleteFunc(req.GetJobs(), func(id *api.AttemptID) bool { return id.GetJob() != o.job })}, nil
}

func (r *region) end(job uint32) { r.lead(oneEnded{job: job}) }

func (r *region) lead(leader oneEnded) {
	path, h := api.NewCustodyHandler(leader)
	r.Matchmaker.Handle(path, h, auth.Control, api.Role_ROLE_CACHE, api.Role_ROLE_STORE)
}

func (r *region) setState(c *testCache, to api.SetNodeStateRequest_State) {
	_, err := r.Registry.SetNodeState(r.t.Context(), &api.SetNodeStateRequest{Name: c.Name, State: to})
	r.check(err)
}

func (r *region) awaitUnhanded(c *testCache, n uint64) {
	r.t.Helper()
	waittest.Until(r.t, "the count of what "+c.Name+" has not handed over", func() bool {
		status := r.Status(c.Name)
		return status.GetUnhandedSaves() == n && (n > 0 || len(status.GetProblems()) == 0)
	})
}

func TestAFullStoreDropsOnlyTheSavesOfJobsThatHaveEnded(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 0)
	start := func(name, dir string) *testCache {
		n := r.Join(&api.Node{Name: name, Role: api.Role_ROLE_STORE}, dir)
		s := NewOffsiteServer(n, n.Dir+"/checkpoints", func() (int64, int64) { return 0, 10 * limit })
		return &testCache{Node: n, stop: r.Run(n, func(ctx context.Context) error { return n.Serve(ctx, s.Run) })}
	}
	save := func(job uint32) error {
		id := attempt(job, 1)
		return r.client.Save(t.Context(), r.capability(id), id, 1, parceltest.Files{"state": parceltest.Noise("", limit/4)}.Parcel(t))
	}
	store := start("store", "")
	for job := range uint32(2) {
		waittest.Until(t, "a save", func() bool { return save(job) == nil })
	}
	store.stop()
	held, then := store.files(), time.Now().Add(-2*keptLeases*r.Directory().Lease())
	for _, name := range held {
		r.check(os.Chtimes(name, then, then))
	}
	store = start("store", store.Dir)
	waittest.Until(t, "a refusal", func() bool {
		err := save(2)
		if err == nil {
			t.Fatal("the save of a job that has not ended gave way")
		}
		return strings.Contains(err.Error(), errFull.Error())
	})

	r.end(1)
	waittest.Until(t, "room for a new job", func() bool { return save(2) == nil })
	if now := store.files(); now[0] != held[0] || slices.Contains(now, held[1]) {
		t.Errorf("of %v there are %v", held, now)
	}
}

func TestALastCacheDrainsOverTheProgressOfAJobThatHasEnded(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	only := r.caches["cache-0"]
	r.plant(attempt(0, 1), 1, only)
	r.finishPiece()
	r.awaitUnhanded(only, 2)
	r.setState(only, api.SetNodeStateRequest_STATE_DRAINING)
	r.end(0)
	r.awaitUnhanded(only, 0)
}

// Bug 5104.
func TestABusyLeaderIsWaitedForToSayWhichJobsHaveEnded(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	only := r.caches["cache-0"]
	r.plant(attempt(0, 1), 1, only)
	r.awaitUnhanded(only, 1)
	r.setState(only, api.SetNodeStateRequest_STATE_DRAINING)
	r.lead(oneEnded{takes: 3 * liveness.Patience(r.Directory().Lease())})
	r.awaitUnhanded(only, 0)
}

func TestACacheWhoseDrainIsCalledOffAnswersForItsSavesAgain(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	first := r.caches["cache-0"]
	r.plant(attempt(0, 1), 1, first)
	r.start(&testCache{Node: &node.Node{Name: "second"}})
	r.awaitUnhanded(first, 1)
	r.setState(first, api.SetNodeStateRequest_STATE_DRAINING)
	r.awaitUnhanded(first, 0)
	r.setState(first, api.SetNodeStateRequest_STATE_ACTIVE)
	r.awaitUnhanded(first, 1)
}

func TestSavesThatSeemOldAtTheStartGoOnlyIfTheirJobsHaveEnded(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	c, then := r.caches["cache-0"], time.Now().AddDate(0, 0, -30)
	r.plant(attempt(0, 1), 1, c)
	r.plant(attempt(1, 1), 1, c)
	c.stop()
	for _, name := range c.files() {
		r.check(os.Chtimes(name, then, then))
	}
	r.start(c)
	c.server.dropOld()
	r.end(1)
	waittest.Until(t, "the ended job's save to go", func() bool { return len(c.files()) < 2 })
	r.mustResume(0, []uint32{1}, 1, 1)

	c.stop()
	c.server.began = then
	if c.server.dropOld(); len(c.files()) > 0 {
		t.Errorf("a server that has run for as long keeps %v", c.files())
	}
}

func TestAStoreDropsAnEndedJobsSaveThoughNoOtherSaveWantsItsRoom(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 0)
	n := r.Join(&api.Node{Name: "store", Role: api.Role_ROLE_STORE}, "")
	s := NewOffsiteServer(n, n.Dir+"/checkpoints", func() (int64, int64) { return 0, 10 * limit })
	r.Run(n, func(ctx context.Context) error { return n.Serve(ctx, s.Run) })
	for job, size := range []int{100, 4 * limit} {
		id := attempt(uint32(job), 1)
		state := parceltest.Files{"state": make([]byte, size)}.Parcel(t)
		waittest.Until(t, "a save", func() bool { return r.client.Save(t.Context(), r.capability(id), id, 1, state) == nil })
	}
	r.end(1)
	waittest.Until(t, "the ended job's save to go", func() bool { return len(s.saveDir.versions(job{task: 1, job: 1})) == 0 })
	if len(s.saveDir.versions(job{task: 1})) != 1 {
		t.Error("the live job's went too")
	}
}
