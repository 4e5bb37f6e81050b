package control

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/relayconn"
)

// A fleet is all the pilots, and what they have seen.
type fleet struct {
	Options
	ctx      context.Context
	grid     *grid
	stores   [2]*node.Node
	holdings map[string]string // as each store reports them, for its receipts
	pilots   []*pilot
	conns    sync.Map // of *relayconn.Client, by connKey

	running chan *pilot // those with a job, oldest first
	rate    atomic.Int64
	window  atomic.Int64 // jobs end only while fewer slots than this stand empty

	idle, started, committed, stopped atomic.Int64
	begun, ended                      atomic.Int64 // jobs whose first step has started; attempts that committed or left a part
	retried, rebound, staleSettled    atomic.Int64 // later attempts of jobs that were not, and were, interrupted
	interrupted                       sync.Map     // of *pilot, by jobKey
	waits                             atomic.Pointer[samples]
	outage                            atomic.Pointer[outage]
}

type (
	connKey struct {
		address    string
		connection int
	}
	jobKey struct {
		task       uint64
		job, piece uint32
	}
)

// An outage times the first answers to what was asked after it began.
type outage struct {
	began    time.Time
	commits  []atomic.Int64 // by region; durations, 0 until then
	binding  atomic.Int64
	bySecond []atomic.Int64 // all commits, whenever they were asked for
}

// resumed returns when the first region had a commit, and when the last did. first is 0 until all have.
func (o *outage) resumed() (first, last time.Duration) {
	first = math.MaxInt64
	for i := range o.commits {
		took := time.Duration(o.commits[i].Load())
		first, last = min(first, took), max(last, took)
	}
	return first, last
}

func (o *outage) noteCommit(p *pilot) {
	since := time.Since(o.began)
	if p.reported.After(o.began) {
		o.commits[p.site].CompareAndSwap(0, int64(since))
	}
	if second := int(since / time.Second); second < len(o.bySecond) {
		o.bySecond[second].Add(1)
	}
}

func newFleet(ctx context.Context, o Options, g *grid, background *errgroup.Group) (f *fleet, err error) {
	f = &fleet{Options: o, ctx: ctx, grid: g, running: make(chan *pilot, 2*o.Pilots)}
	for i := range f.stores {
		if f.stores[i], err = g.impersonate(ctx, background, api.Role_ROLE_STORE, storeName(i), 0); err != nil {
			return nil, err
		}
	}
	if f.holdings, err = g.holdings(ctx, len(f.stores)); err != nil {
		return nil, err
	}
	for i := range o.Pilots {
		name := fmt.Sprint("pilot-", i)
		f.pilots = append(f.pilots, &pilot{
			fleet: f, site: i % o.Regions, name: name, incarnation: rand.Uint64() | 1,
			machine: &api.Machine{Host: name, Pieces: true, Tags: api.BuildTags(), Total: &api.Resources{Cores: 1, MemoryBytes: 8 << 30, DiskBytes: int64(40+o.Shapes/25) << 30}},
		})
	}
	f.idle.Store(int64(o.Pilots))
	background.Go(func() error { f.pace(); return nil })
	return f, nil
}

// arrive has every pilot enter the grid and ask for work.
func (f *fleet) arrive(ctx context.Context) error {
	sites := make([]api.GridClient, f.Regions)
	for i := range sites {
		invitation, err := auth.ReadInvitation("@" + localgrid.TokenPath(f.grid.Dir, api.Role_ROLE_SITE, siteName(i)))
		if err != nil {
			return err
		}
		matchmakers := f.grid.admin.Dialer().Matchmakers(func() []string { return invitation.Matchmakers })
		sites[i] = api.NewGridClient(dial.WithToken(matchmakers, func() string { return invitation.Token }), dial.MatchmakerURL, uncompressed())
	}
	return flow.Parallel(ctx, len(f.pilots), 20_000, func(ctx context.Context, i int) error { return f.pilots[i].arrive(ctx, sites[f.pilots[i].site]) })
}

// relayClient returns a client for one of a relay's pilots.
func (f *fleet) relayClient(address string) *relayconn.Client {
	if f.Pilots <= f.Connections {
		return f.newClient(relayconn.Silence)
	}
	key := connKey{address, rand.IntN(1 + f.Connections/(f.Regions*f.Relays))}
	c, ok := f.conns.Load(key)
	if !ok {
		c, _ = f.conns.LoadOrStore(key, f.newClient(time.Minute))
	}
	return c.(*relayconn.Client)
}

func (f *fleet) newClient(silence time.Duration) *relayconn.Client {
	c := relayconn.NewClient(f.grid.admin.Dialer(), silence)
	context.AfterFunc(f.ctx, c.Close)
	return c
}

// uncompressed is how real pilots and caches call.
func uncompressed() connect.ClientOption { return connect.WithAcceptCompression("gzip", nil, nil) }

// store makes up an output, with the receipts of two stores.
func (f *fleet) store(id *api.AttemptID) *api.Stored {
	stored := &api.Stored{Object: api.AttemptObject(id), Size: 1 << 20}
	hash := sha256.Sum256([]byte(stored.Object))
	stored.ManifestHash = hash[:]
	for _, n := range f.stores {
		stored.Receipts = append(stored.Receipts, n.Keys.ReceiptUnder(f.holdings[n.Name], n.Name, stored))
	}
	return stored
}

// setPace makes jobs end at rate a second, as long as fewer than window slots stand empty.
func (f *fleet) setPace(rate float64, window int) {
	f.rate.Store(int64(rate))
	f.window.Store(int64(window))
}

// pace ends the oldest jobs when they are due. It does not wait for answers, so a slow leader
// meets the same load as a fast one.
func (f *fleet) pace() {
	due, last := 0.0, time.Now()
	for flow.Sleep(f.ctx, time.Millisecond) == nil {
		now := time.Now()
		due, last = due+float64(f.rate.Load())*now.Sub(last).Seconds(), now
		for n := len(f.running); n > 0 && due >= 1 && f.idle.Load() < f.window.Load(); n-- {
			if (<-f.running).finish() {
				due--
			}
		}
		if due >= 1 { // there was nothing to end
			due = 0
		}
	}
}

// noteStart and noteSettled are called with p locked.
func (f *fleet) noteStart(p *pilot, id *api.AttemptID) {
	f.idle.Add(-1)
	f.started.Add(1)
	if id.Piece == 0 {
		f.begun.Add(1)
	}
	if waits := f.waits.Load(); waits != nil && p.last != nil {
		waits.add(time.Since(p.since))
	}
	if o := f.outage.Load(); o != nil && p.since.After(o.began) {
		o.binding.CompareAndSwap(0, int64(time.Since(o.began)))
	}
	if victim, ok := f.interrupted.LoadAndDelete(jobKey{id.Task, id.Job, id.Piece}); ok {
		f.rebound.Add(1)
		go victim.(*pilot).returnStale()
	} else if id.Attempt > 1 {
		f.retried.Add(1)
	}
	if p.report == nil {
		f.running <- p
	}
}

func (f *fleet) noteSettled(p *pilot) {
	switch {
	case p.stale:
		f.staleSettled.Add(1)
	case p.report.Outcome == api.Outcome_OUTCOME_SUCCEEDED:
		f.committed.Add(1)
		fallthrough
	case p.report.Outcome == api.Outcome_OUTCOME_PIECE_DONE:
		f.ended.Add(1)
		if o := f.outage.Load(); o != nil {
			o.noteCommit(p)
		}
	}
	if p.job != nil {
		f.running <- p
	}
}
