package dispatch_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/dispatch"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/cache"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

// teller plays a cache that holds file 1, and never takes its orders.
type teller struct {
	g      *grid
	client api.WarmthClient
	seq    uint64
	size   int64 // 1 GiB if zero
}

func (c *teller) tell(req *api.TellRequest) *api.TellResponse {
	c.seq++
	req.Incarnation, req.Seq, req.Stats = 7, c.seq, &api.CacheStats{RoomBytes: cmp.Or(c.size, 1<<30)}
	return must(dial.Retry(c.g.t.Context(), time.Second, c.client.Tell, req))
}

func (c *teller) snapshot() {
	c.tell(&api.TellRequest{Reset_: true, Files: []uint64{1}, Parts: []uint64{content.AllParts}})
}

// stayUp does what a real cache does all the time. What a silent one holds counts as lost, and no job is bound on it.
func (c *teller) stayUp() {
	if c.tell(&api.TellRequest{}).NeedSnapshot {
		c.snapshot()
	}
}

// mayEvict asks to evict file 1.
func (c *teller) mayEvict() bool {
	resp := c.tell(&api.TellRequest{Files: []uint64{1}, Parts: []uint64{0}, Evicting: []uint64{1}})
	if resp.NeedSnapshot {
		c.snapshot()
		return c.mayEvict()
	}
	return !slices.Contains(resp.Retained, 1)
}

func (g *grid) holdsFile() bool {
	return g.WarmBytes(g.t.Context(), []uint64{1}, []int64{fileSize})["r0"] == fileSize
}

func boundOnWarmFile(t *testing.T, settings *api.Settings) (*grid, *teller, *pilot, *api.Binding) {
	g := start(t, settings)
	g.register("warm")
	c, p := &teller{g: g, client: g.cache()}, g.pilot("p")
	c.snapshot()
	g.submit(1, 1)
	return g, c, p, p.until("a job is bound", nil, func(r *api.SyncResponse) bool {
		c.stayUp()
		return len(r.Bindings) > 0
	}).Bindings[0]
}

func TestABoundJobsFileIsRetainedAndStaysWarm(t *testing.T) {
	g, c, p, b := boundOnWarmFile(t, nil)
	if c.mayEvict() || !g.holdsFile() {
		t.Fatal("the file of a bound job may go, or counts as gone")
	}
	p.succeed(b, "a", "b")
	c.seq--
	if c.mayEvict() {
		t.Fatal("a repeat of the question got another answer")
	}
	if !c.mayEvict() || g.holdsFile() {
		t.Error("the file must stay, or counts as warm, after its job has ended")
	}
}

// The first attempt finished the step that reads file 1, but its save may never have been stored, or be lost.
func TestAFinishedStepsFileIsRetainedUntilTheNextAttemptIsPastIt(t *testing.T) {
	for _, election := range []bool{false, true} {
		t.Run(fmt.Sprint("election ", election), func(t *testing.T) {
			g := start(t, nil)
			g.register("first", "second")
			c, p := &teller{g: g, client: g.cache()}, g.pilot("p")
			c.tell(&api.TellRequest{Reset_: true, Files: []uint64{1, 2}, Parts: []uint64{content.AllParts, content.AllParts}})
			g.submitProgram(&api.Program{Command: []string{"true", "{input}"}}, "ada", 1, 1, 2)
			reclaimed := &api.SyncRequest{Reports: []*api.Report{{Id: p.take().Id, Outcome: api.Outcome_OUTCOME_RECLAIMED, Usage: &api.Usage{NextStep: 1}}}}
			p.until("the report is settled", reclaimed, func(r *api.SyncResponse) bool { return len(r.Settled) > 0 })
			next := holding(p.take())
			if election {
				g.depose()
				g.elect()
			}
			reach := func(step uint32) {
				next.Held[0].Usage = &api.Usage{NextStep: step, ReadBytes: 1 + int64(step)}
				g.eventually("the leader hears the pilot", func() bool {
					p.sync(next)
					seen := []*api.Attempt{{Id: next.Held[0].Id}}
					g.AddUsage(t.Context(), seen)
					return seen[0].GetUsage().GetReadBytes() == 1+int64(step)
				})
			}
			reach(0)
			if c.mayEvict() {
				t.Fatal("the file of a step that runs again may go")
			}
			reach(1)
			if !c.mayEvict() {
				t.Error("the file must stay though the job is past it")
			}
		})
	}
}

func TestANewLeaderRetainsForAttemptsWhosePilotsHaveNotReported(t *testing.T) {
	g, c, p, b := boundOnWarmFile(t, nil)
	g.depose()
	g.elect()
	if c.mayEvict() {
		t.Fatal("the file of a job that the last leader bound may go")
	}
	p.sync(holding(b))
	p.succeed(b, "a", "b")
	if !c.mayEvict() {
		t.Error("the file must stay after its job has ended")
	}
}

func TestANewLeaderJudgesWhatCanBePinnedOnceItKnowsTheCaches(t *testing.T) {
	g, c, _, _ := boundOnWarmFile(t, nil)
	g.depose()
	g.elect()
	c.size = fileSize / 2
	if !c.mayEvict() {
		t.Error("a job that is larger than the cache is pinned")
	}
	c.size = 0
	c.snapshot()
	if c.mayEvict() {
		t.Error("a job that fits is not pinned, since the caches once seemed too small")
	}
}

func TestALeaderThatHasBeenDeposedUnawaresAllowsNoEviction(t *testing.T) {
	t.Parallel()
	q := queue.New()
	log := must(replica.Start(replica.Config{Dir: t.TempDir(), Name: "old", Address: "127.0.0.1:0", Machines: map[byte]replica.Machine{queue.Tag: q}}))
	defer log.Close() // it is in no group, so no quorum confirms it
	s := dispatch.New(dispatch.Config{Node: nodetest.New(t, nil).Matchmaker, Log: log, Queue: q, Known: func(uint32) bool { return true }, Nodes: func() []*api.NodeState { return nil }})
	ctx, depose := context.WithCancel(t.Context())
	var leading sync.WaitGroup
	leading.Go(func() { s.Lead(ctx) })
	defer leading.Wait()
	defer depose()
	waittest.Until(t, "two refusals to follow a snapshot", func() bool {
		if _, err := s.Tell(ctx, &api.TellRequest{Incarnation: 7, Seq: 1, Reset_: true, Files: []uint64{1}, Parts: []uint64{content.AllParts}}); err != nil {
			return false
		}
		for range 2 { // a repeat is no different
			resp, err := s.Tell(ctx, &api.TellRequest{Incarnation: 7, Seq: 2, Files: []uint64{1}, Parts: []uint64{0}, Evicting: []uint64{1}})
			if resp.GetNeedSnapshot() { // a sweep has dropped the cache, which is in no directory
				return false
			} else if err == nil {
				t.Fatalf("it answers %v", resp)
			}
		}
		return true
	})
}

func TestASilentPilotsFilesAreRetainedUntilItsAttemptIsGivenUp(t *testing.T) {
	g, c, _, b := boundOnWarmFile(t, &api.Settings{LeaseS: 0.3})
	g.eventually("the file may go", c.mayEvict)
	if j := g.job(b.Id.Task); !j.Waiting {
		t.Errorf("the file may go while its job is %s", j.State)
	}
}

func TestAFileThatWasSentForIsRetainedUntilItHasBeenToldOf(t *testing.T) {
	g, client, _, _ := stagingFor(t)
	c := &teller{g: g, client: client, seq: 1}
	if c.mayEvict() {
		t.Fatal("the order would be lost")
	}
	c.tell(&api.TellRequest{Files: []uint64{1}, Parts: []uint64{1}})
	if !c.mayEvict() {
		t.Error("a file that is only needed must stay")
	}
}

// The cache is real, and its pins are held up for good.
func TestABoundJobsBlocksOutlastAPinThatIsLate(t *testing.T) {
	g := startBehind(t, nil, func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			if !strings.HasSuffix(req.URL.Path, "/Orders") {
				h.ServeHTTP(w, req)
				return
			}
			_, _ = io.Copy(io.Discard, req.Body)
			<-req.Context().Done()
		})
	})
	const capacity = 8 << 20
	n := g.Join(&api.Node{Name: "cache", Role: api.Role_ROLE_CACHE, Region: "r0", CapacityBytes: capacity}, "")
	c := must(cache.New(n, cache.Config{Capacity: capacity}))
	g.Run(n, func(ctx context.Context) error { return c.Serve(ctx) })
	g.Settle(n, g.relay)

	file, blocks := content.File{Size: fileSize, Hash: content.Hash{1}}, content.Blocks(fileSize)
	// fill stores what is missing of a file, as a reader's run would, and returns how many blocks that was.
	fill := func(id uint64) (missed int64) {
		h := c.Blocks.File(id, file)
		defer h.Close()
		for first, count := h.Missing(0, blocks); count > 0; first, count = h.Missing(first, blocks) {
			var w *disks.Writer
			g.eventually("there is room", func() bool { w, _ = h.Place(first, count, blockstore.Urgent); return w != nil })
			err := w.Prepare()
			for i := first; i < first+count && err == nil; i++ {
				err = w.Put(file, content.Block{Index: i, Proof: make([]byte, content.ProofLen(fileSize)), Data: make([]byte, content.BlockSize)})
				if err == nil {
					err = w.Flush()
				}
			}
			w.Close()
			missed += must(count, err)
		}
		return missed
	}
	g.register("warm")
	fill(1)
	g.submit(1, 1)
	g.pilot("p").take()
	for id := range uint64(2 * capacity / fileSize) {
		fill(2 + id)
	}
	_, saves := c.Blocks.Saves()
	if err := saves.Reserve(cache.CheckpointLimit(capacity)); err != nil {
		t.Fatal(err)
	}
	if missed := fill(1); missed > 0 {
		t.Errorf("%d blocks of a bound job were evicted", missed)
	}
}

func TestACacheIsGivenATokenForTheRelays(t *testing.T) {
	g := start(t, nil)
	token := (&teller{g: g, client: g.cache()}).tell(&api.TellRequest{Reset_: true}).GetRelayToken()
	if claims, err := g.Matchmaker.Authorize(token, auth.Relay, api.Role_ROLE_CACHE); err != nil || claims.GetRegion() != "r0" {
		t.Errorf("the token is for %v: %v", claims, err)
	}
}
