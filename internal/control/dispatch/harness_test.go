package dispatch_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/dispatch"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/receipts"
	"example.org/tess/internal/control/relay"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/replicatest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/relayconn"
	"example.org/tess/internal/platform/waittest"
)

// grid is a real log, queue, dispatcher and relay. The test plays the pilots and caches.
type grid struct {
	jobDisk int64 // what the next tasks ask for
	*nodetest.Grid
	*dispatch.Service
	t           *testing.T
	log         *replica.Replica
	relay       *node.Node
	stopRelay   func()
	depose      func()
	storesFull  atomic.Bool
	storesDown  atomic.Bool
	storeAlone  atomic.Bool
	unkept      atomic.Bool            // the stores lack the log
	beforeApply atomic.Pointer[func()] // of each command to the queue
	bugs        map[string]float64     // what the counters of the dispatcher's own bugs must be at the end
	copies      atomic.Int32           // the receipts.Verdict on every output
	pilots      uint64

	regionsStoresDown atomic.Bool
}

func start(t *testing.T, settings *api.Settings) *grid {
	return startBehind(t, settings, func(h http.Handler) http.Handler { return h })
}

// startBehind lets wrap come between the dispatcher and its callers.
func startBehind(t *testing.T, settings *api.Settings, wrap func(http.Handler) http.Handler) *grid {
	t.Parallel()
	q := queue.New()
	g := &grid{Grid: nodetest.New(t, settings), t: t}
	g.log = replicatest.Start(t, map[byte]replica.Machine{queue.Tag: hooked{q, g}, catalog.Tag: catalog.New()})
	g.Service = dispatch.New(dispatch.Config{Node: g.Matchmaker, Log: g.log, Queue: q, Known: g.known, Nodes: func() []*api.NodeState {
		store := &api.NodeState{Node: &api.Node{Role: api.Role_ROLE_STORE}, Up: !g.storesDown.Load(), Status: &api.NodeStatus{Full: g.storesFull.Load(), FreeBytes: 1 << 30}}
		if g.storeAlone.Load() {
			return []*api.NodeState{store, {Node: store.Node}}
		}
		if down := (&api.NodeState{Node: &api.Node{Role: api.Role_ROLE_STORE, Region: "r0"}}); g.regionsStoresDown.Load() {
			return []*api.NodeState{store, store, down, down}
		}
		return []*api.NodeState{store, store}
	}, Copies: func(_ context.Context, outputs []*api.Stored) []receipts.Verdict {
		return slices.Repeat([]receipts.Verdict{receipts.Verdict(g.copies.Load())}, len(outputs))
	}, Unkept: g.unkept.Load, Kept: func(context.Context) error {
		if g.unkept.Load() {
			return context.DeadlineExceeded
		}
		return nil
	}})
	g.Mount(func(pattern string, h http.Handler, roles ...api.Role) {
		g.Matchmaker.Handle(pattern, wrap(h), auth.Control, roles...)
	})
	g.elect()
	g.bugs = map[string]float64{"tess_dispatch_stranded_total": 0, "tess_dispatch_panics_total": 0}
	t.Cleanup(g.checkBugs)
	t.Cleanup(func() { g.depose() })
	g.relay = g.Join(&api.Node{Name: "relay", Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
	g.stopRelay = g.Run(g.relay, func(ctx context.Context) error { return relay.Serve(ctx, g.relay) })
	g.Settle(g.relay)
	return g
}

func (g *grid) known(feature uint32) bool { return feature <= queue.Mended }

// hooked is a queue that a test can slow down.
type hooked struct {
	*queue.Queue
	g *grid
}

func (h hooked) Apply(b *pebble.Batch, now time.Time, cmd []byte) (any, error) {
	if fn := h.g.beforeApply.Load(); fn != nil {
		(*fn)()
	}
	return h.Queue.Apply(b, now, cmd)
}

func (g *grid) checkBugs() {
	for _, family := range must(g.Matchmaker.Metrics.Gather()) {
		if want, ok := g.bugs[family.GetName()]; ok && family.GetMetric()[0].GetCounter().GetValue() != want {
			g.t.Errorf("%s is %v, want %v", family.GetName(), family.GetMetric()[0].GetCounter().GetValue(), want)
		}
	}
}

// elect starts a new generation.
func (g *grid) elect() {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		g.log.Lead(ctx, g.Lead)
	}()
	g.depose = func() { cancel(); <-done }
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (g *grid) command(c *queue.Command) queue.Result {
	result := must(g.log.Propose(g.t.Context(), queue.Tag, must(queue.Encode(c)))).(queue.Result)
	if result.Err != nil {
		g.t.Fatal(result.Err)
	}
	return result
}

const fileSize = 1 << 20

// submit queues a task of one job, with the catalogue's given files as its inputs.
func (g *grid) submit(memory int64, files ...uint64) uint64 {
	return g.submitAs("ada", memory, files...)
}

func (g *grid) submitAs(user string, memory int64, files ...uint64) uint64 {
	return g.submitProgram(&api.Program{Command: []string{"true"}, Checkpoint: "state"}, user, memory, files...)
}

func (g *grid) submitProgram(program *api.Program, user string, memory int64, files ...uint64) uint64 {
	plan := &queue.Plan{Files: files}
	for range files {
		plan.Sizes = append(plan.Sizes, fileSize)
	}
	var pages queue.Pager
	if err := pages.Add(plan); err != nil {
		g.t.Fatal(err)
	}
	spec := &api.TaskSpec{
		Program: program,
		Needs:   &api.Needs{Resources: &api.Resources{Cores: 1, MemoryBytes: memory, DiskBytes: g.jobDisk}},
	}
	return g.command(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{
		Info: &queue.Info{User: user, Spec: spec, Span: 1, Total: 1}, Pages: pages.Take(), Seal: &queue.Seal{},
		MaxQueued: 100, MaxQueuedPerUser: 100,
	}}}).ID
}

// register puts files with the ids 1, 2 and so on into the catalogue.
func (g *grid) register(paths ...string) {
	add := &catalog.Append{Owner: "ada", Key: "k", Name: "set", Seal: &catalog.Seal{}}
	for _, path := range paths {
		add.Files = append(add.Files, &api.File{Path: path, Size: fileSize})
	}
	must(g.log.Propose(g.t.Context(), catalog.Tag, must(catalog.Encode(&catalog.Command{Kind: &catalog.Command_Append{Append: add}}))))
}

func (g *grid) job(task uint64) (j *queue.Job) {
	if err := g.log.View(func(r pebble.Reader) (err error) {
		j, err = must(queue.Read(r, task)).Job(0)
		return err
	}); err != nil {
		g.t.Fatal(err)
	}
	return j
}

func (g *grid) eventually(what string, done func() bool) {
	g.t.Helper()
	waittest.Within(g.t, 30*time.Second, what, done)
}

type pilot struct {
	g      *grid
	client relayClient
	id     uint64
	seq    uint64
	tags   []string

	actedOn uint64            // the newest answer's request
	gotAt   map[string]uint64 // by attempt: the request during which its binding first came
}

func (g *grid) pilot(name string) *pilot {
	g.pilots++
	session := g.Keyring().Sign(auth.Relay, &api.Claims{Role: api.Role_ROLE_PILOT, Name: name, Site: "s0", Region: "r0"})
	conns := relayconn.NewClient(g.Matchmaker.Dialer, 10*time.Second)
	g.t.Cleanup(conns.Close)
	return &pilot{g: g, id: g.pilots, tags: api.BuildTags(), gotAt: map[string]uint64{}, client: relayClient{conns, g.relay.Address, session}}
}

type relayClient struct {
	conns            *relayconn.Client
	address, session string
}

func (l relayClient) Sync(ctx context.Context, req *api.SyncRequest) (*api.SyncResponse, error) {
	return l.conns.Sync(ctx, l.address, l.session, req)
}

func (p *pilot) request(req *api.SyncRequest) *api.SyncRequest {
	p.seq++
	return &api.SyncRequest{
		Incarnation: p.id, Seq: p.seq, HoldS: 0.05, DirectoryEpoch: p.g.Directory().GetEpoch(),
		Machine: &api.Machine{Tags: p.tags, Total: &api.Resources{Cores: 1, MemoryBytes: 1 << 30, DiskBytes: 1 << 30}},
		Held:    req.GetHeld(), Reports: req.GetReports(), Leaving: req.GetLeaving(), Trouble: req.GetTrouble(), Lessons: req.GetLessons(), ToCentre: req.GetToCentre(),
	}
}

// sync returns what a real pilot would act on. A relay may pass on the answer to an earlier request, which can
// repeat a binding that has arrived since, or be older than the last answer.
func (p *pilot) sync(req *api.SyncRequest) *api.SyncResponse {
	resp := must(p.client.Sync(p.g.t.Context(), p.request(req)))
	if resp.GetSeq() < p.actedOn {
		return &api.SyncResponse{}
	}
	p.actedOn = resp.GetSeq()
	resp.Bindings = slices.DeleteFunc(resp.Bindings, func(b *api.Binding) bool {
		gotAt, got := p.gotAt[api.AttemptObject(b.Id)]
		if !got {
			p.gotAt[api.AttemptObject(b.Id)] = p.seq
		}
		return got && resp.GetSeq() <= gotAt
	})
	return resp
}

// until repeats a request until a response passes.
func (p *pilot) until(what string, req *api.SyncRequest, pass func(*api.SyncResponse) bool) (resp *api.SyncResponse) {
	p.g.t.Helper()
	p.g.eventually(what, func() bool {
		resp = p.sync(req)
		return pass(resp)
	})
	return resp
}

func (p *pilot) take() *api.Binding {
	p.g.t.Helper()
	return p.until("a job is bound", nil, func(r *api.SyncResponse) bool { return len(r.Bindings) > 0 }).Bindings[0]
}

func holding(b *api.Binding) *api.SyncRequest {
	return &api.SyncRequest{Held: []*api.Held{{Id: b.Id, Phase: api.Held_PHASE_RUNNING}}}
}

// succeed reports a success that the named stores vouch for, until it is settled.
func (p *pilot) succeed(b *api.Binding, stores ...string) *api.SyncResponse {
	p.g.t.Helper()
	return p.until("the report is settled", p.success(b, stores...), func(r *api.SyncResponse) bool { return len(r.Settled) > 0 })
}

func (p *pilot) success(b *api.Binding, stores ...string) *api.SyncRequest {
	stored := &api.Stored{Object: api.AttemptObject(b.Id), ManifestHash: []byte{1}}
	for _, store := range stores {
		stored.Receipts = append(stored.Receipts, p.g.Keyring().Receipt(store, stored))
	}
	return &api.SyncRequest{Reports: []*api.Report{{Id: b.Id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored, Usage: &api.Usage{SavedS: 1}}}}
}

func (g *grid) expectCommitted(task uint64, attempt uint32) {
	g.t.Helper()
	want := api.AttemptObject(&api.AttemptID{Task: task, Attempt: attempt})
	if j := g.job(task); j.State != queue.Committed || j.Output().GetObject() != want {
		g.t.Fatalf("the job is %s with output %q, want %q", j.State, j.Output().GetObject(), want)
	}
}

// cache returns the client of a new cache in region r0.
func (g *grid) cache() api.WarmthClient {
	n := g.Join(&api.Node{Name: "cache", Role: api.Role_ROLE_CACHE, Region: "r0", CapacityBytes: 1 << 30}, "")
	g.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
	g.Settle(n, g.relay)
	return api.NewWarmthClient(n.Control, dial.MatchmakerURL)
}

func (g *grid) waitingAtRelay() float64 {
	for _, family := range must(g.relay.Metrics.Gather()) {
		if family.GetName() == "tess_relay_pilots" {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	return 0
}
