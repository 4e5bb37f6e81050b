package dispatch

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/platform/dial"
)

// A reconciler is the dispatcher's state during one generation, which a leadership begins. One goroutine owns all of it but the inbox.
// Times are in seconds since it began.
type reconciler struct {
	Config
	ctx     context.Context
	metrics *metrics
	id      uint64
	began   time.Time

	mu    sync.Mutex
	inbox []func()
	wake  chan struct{}
	heavy chan struct{} // holds a token while a slow event is in the inbox

	now      float64
	dir      *api.Directory
	settings *api.Settings
	sched    *schedule.Scheduler
	db       pebble.Reader // this turn's snapshot, which is at least as new as the feed
	views    map[uint64]*queue.View
	holding  map[uint64]bool // tasks whose hold is on its way to the log
	broken   error           // what ends the generation: a failure to read the database, or another policy

	tasks    map[uint64]*queue.Task     // those whose jobs may be bound
	skipped  map[uint64]map[uint64]bool // by task: files that no origin has, and that its jobs go on without
	attempts map[schedule.AttemptID]*attempt
	unlogged map[schedule.JobID][]*attempt // by whole job: those whose bindings are on their way to the log
	orphans  map[schedule.JobID]*attempt   // live in the log, but their pilots' leases have run out
	pilots   map[uint64]*pilot             // by incarnation
	due      [answerable + 1][]*pilot      // to be reconciled, by urgency
	troubled map[*pilot]bool               // those that say that they get nowhere
	ailments map[*pilot]api.Trouble        // what each of them last said, even if it has fallen silent since
	unsaved  unsavedAttempts
	relays   map[string]*relay   // by session
	contact  map[string]*contact // by region
	caches   map[string]*cache
	sites    map[string]*site

	// inherited lists, by region, the attempts that an earlier leader bound and that this one may not have pinned for.
	inherited map[string][]schedule.AttemptID
	pinsLeft  int // in this turn

	roll    []*pilot // all of them, in the order in which their leases are checked
	cursor  int      // the next in roll
	toCheck int

	toLookAt []uint64        // the tasks that this round of sweeps has yet to reach
	suspects map[uint64]bool // tasks that the scheduler may have forgotten
	judging  bool            // the write that will tell is on its way to the log

	pending  batch
	inFlight chan batch

	lastSweep, nextSweep, nextLent float64
	graceUntil                     float64 // no lease runs out before this
	storesFull                     bool
	rations                        rations
	storesUp                       int
	largestObject                  int64             // that two stores could hold if they were empty; 0 is unknown
	oversized                      map[*attempt]bool // those whose outputs were larger when last heard of
	storesHealing                  float64           // until when a pilot that regains the stores brings no news
	lastProgress                   float64           // when a job last committed or computed, or none was due to
}

// sweepsPerLease sets how often leases are checked.
const sweepsPerLease = 12

func newReconciler(ctx context.Context, cfg Config, m *metrics) (*reconciler, error) {
	r := &reconciler{
		Config: cfg, ctx: ctx, metrics: m, id: rand.Uint64() | 1, began: time.Now(),
		wake: make(chan struct{}, 1), heavy: make(chan struct{}, 1), dir: cfg.Node.Directory(), inFlight: make(chan batch, maxInFlight),
		views: map[uint64]*queue.View{}, holding: map[uint64]bool{}, tasks: map[uint64]*queue.Task{}, skipped: map[uint64]map[uint64]bool{},
		attempts: map[schedule.AttemptID]*attempt{}, orphans: map[schedule.JobID]*attempt{},
		unlogged: map[schedule.JobID][]*attempt{}, suspects: map[uint64]bool{}, troubled: map[*pilot]bool{}, oversized: map[*attempt]bool{},
		ailments: map[*pilot]api.Trouble{}, contact: map[string]*contact{}, inherited: map[string][]schedule.AttemptID{},
		pilots: map[uint64]*pilot{}, relays: map[string]*relay{}, caches: map[string]*cache{}, sites: map[string]*site{},
		unsaved: unsavedAttempts{byTask: map[uint64]map[*attempt]uint32{}},
	}
	r.settings = r.dir.GetLayout().GetSettings()
	// Relays may need this long to notice that the last leader has gone.
	r.graceUntil = r.lease() + dial.MatchmakerSilence.Seconds()
	var err error
	r.sched, err = schedule.New(r.scheduleConfig(), r)
	return r, err
}

func (r *reconciler) lease() float64 { return r.settings.GetLeaseS() }

func (r *reconciler) scheduleConfig() schedule.Config {
	cfg := schedule.Config{
		Policy: r.settings.GetPolicy(), Pieces: true, Lease: r.lease(), HalfLife: r.settings.GetHalfLifeS(),
		MaxRunning: int(r.settings.GetMaxRunningPerUser()), GroupWeights: map[string]float64{},
		Links: map[string]float64{}, Egress: map[string]float64{},
	}
	for _, g := range r.dir.GetLayout().GetGroups() {
		cfg.GroupWeights[g.GetName()] = g.GetWeight()
	}
	for _, region := range r.dir.GetLayout().GetRegions() {
		cfg.Links[region.GetName()] = region.GetLinkBytesPerS()
	}
	for _, o := range r.dir.GetLayout().GetOrigins() {
		cfg.Egress[o.GetName()] = o.GetEgressBytesPerS()
	}
	return cfg
}

// post has the loop call fn. It never blocks; callers bound the inbox by waiting for their results.
func (r *reconciler) post(fn func()) {
	r.mu.Lock()
	r.inbox = append(r.inbox, fn)
	r.mu.Unlock()
	r.again()
}

// oneAtATime is for callers whose events take the loop milliseconds each. It waits until
// no other is under way, so that a crowd of them cannot hold up commits. Call done afterwards.
func (s *Service) oneAtATime(ctx context.Context) (done func()) {
	if r := s.current.Load(); r != nil {
		select {
		case r.heavy <- struct{}{}:
			return func() { <-r.heavy }
		case <-ctx.Done():
		case <-r.ctx.Done():
		}
	}
	return func() {}
}

// again has the loop take another turn at once.
func (r *reconciler) again() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

func (r *reconciler) run() error {
	go r.awaitBatches()
	defer close(r.inFlight)
	r.post(r.recallUsage)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-r.ctx.Done():
			return r.ctx.Err()
		case <-r.wake:
		case <-timer.C:
		}
		r.mu.Lock()
		inbox := r.inbox
		r.inbox = nil
		r.mu.Unlock()
		began := time.Now()
		err := r.Log.View(func(db pebble.Reader) error {
			r.db = db
			defer clear(r.views)
			r.turn(inbox)
			return r.broken
		})
		if err != nil {
			return err
		}
		r.metrics.turns.Observe(time.Since(began).Seconds())
		// What is due stays so while matching is paused, so the loop must not spin on it.
		timer.Reset(max(api.Duration(min(r.nextSweep, r.sched.Due()))-time.Since(r.began), time.Millisecond))
	}
}

// turn handles all that has arrived. Nothing waits for a batch to fill: under load, turns simply get larger.
func (r *reconciler) turn(inbox []func()) {
	now := time.Since(r.began).Seconds()
	if now-r.now > r.lease()/2 { // this process stood still, and the pilots are not to blame
		r.graceUntil = max(r.graceUntil, now+r.lease()/2)
	}
	r.now, r.pinsLeft = now, pinsPerTurn
	if dir := r.Node.Directory(); dir.GetEpoch() != r.dir.GetEpoch() {
		r.redirect(dir)
	}
	r.sched.Advance(now)
	for _, fn := range inbox {
		fn()
	}
	if now >= r.nextSweep {
		r.nextSweep = now + min(r.lease()/sweepsPerLease, warmthGrace/2)
		r.sweep()
	}
	r.checkLeases()
	r.reconcileDue()
	r.deliver() // what is ready does not wait for matching
	if !r.storesFull && len(r.pending.ops) < maxOps && r.warmthKnown() {
		bound, more := r.sched.Match()
		for _, b := range bound {
			r.propose(b)
		}
		r.askForTrims()
		r.flush() // the log writes while the links are planned
		if !r.snapshotsArriving() {
			orders, morePlans := r.sched.Plan()
			r.order(orders)
			more = more || morePlans
		}
		if more {
			r.again()
		}
	}
	r.flush()
}

// snapshotsArriving reports whether large caches are still telling a new leader what they hold.
// Jobs that are known to be warm can start meanwhile, but staging would take the rest for cold.
func (r *reconciler) snapshotsArriving() bool {
	if r.now < r.lease() {
		for _, c := range r.caches {
			if !c.down && !c.complete && r.now < c.heard+warmthGrace {
				return true
			}
		}
	}
	return false
}

func (r *reconciler) deliver() {
	for _, rel := range r.relays {
		rel.deliver()
	}
}

func (r *reconciler) redirect(dir *api.Directory) {
	r.dir, r.settings = dir, dir.GetLayout().GetSettings()
	r.drainSites()
	r.check(r.sched.Configure(r.scheduleConfig()))
}

func (r *reconciler) sweep() {
	r.sweepLeases()
	r.drainSites()
	r.sweepSites()
	r.sweepRelays()
	r.sweepCaches()
	r.sweepTasks()
	stores, full := 0, 0
	r.storesUp = 0
	nodes := r.Nodes()
	for _, n := range nodes {
		if n.GetNode().GetRole() == api.Role_ROLE_STORE {
			stores++
			if n.GetUp() {
				r.storesUp++
			}
			if n.GetStatus().GetFull() {
				full++
			}
		}
	}
	r.sweepOversized(nodes)
	r.sweepRations(nodes)
	r.storesFull = full > 0 && stores-full < 2
}
