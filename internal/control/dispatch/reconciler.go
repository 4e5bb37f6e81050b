package dispatch

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/health"
	"example.org/tess/internal/control/hours"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/dial"
)

// A reconciler compares what pilots say with what the log says, and logs what the scheduler decides. It owns the pilots and
// their attempts. Its parts have the rest, and each its own side of the scheduler.
type reconciler struct {
	*generation
	sched     fleetScheduler
	backlog   *backlog
	caches    *caches
	pins      *pins
	sites     *sites
	health    *health.Grid
	foresight *foresight
	rations   rations
	stocks    *schedule.Stocks
	hours     timekeeping

	attempts  map[schedule.AttemptID]*attempt
	tracked   atomic.Int64                // how many those were after the last turn
	turning   atomic.Uint64               // the number of the turn under way, or 0
	orphans   map[schedule.JobID]*attempt // live in the log, but offered to other pilots
	oversized map[*attempt]bool           // those whose outputs fitted no stores when last heard of
	hidden    map[*attempt]hiddenSave     // that may have started without an earlier attempt's save
	unsaved   unsavedAttempts
	lapses    lapses
	pilots    map[uint64]*pilot        // by incarnation
	due       [answerable + 1][]*pilot // to be reconciled, by urgency
	relays    map[string]*relay        // by session
	contact   map[string]*contact      // by region

	adopting   map[schedule.JobID]int // how many of a job's handouts are on their way to the log, to go on
	distrusted *[]string              // as of the directory; nil until an adoption needs them

	blank *api.SyncResponse // is used again until one has news
	fetch fetcher

	roll    []*pilot // all of them, in the order in which their leases are checked
	cursor  int      // the next in roll
	toCheck int

	lastSweep, nextSweep float64
	lastProgress         float64 // when a job last committed or computed, or none was due to
	tapeUntil            float64 // until when a wait for inputs is put down to a recall from tape
	stalledUntil         float64 // and until when it is not, since other files do not come either
}

// sweepsPerLease sets how often leases are checked.
const sweepsPerLease = 12

func newReconciler(ctx context.Context, cfg Config, m *metrics) (*reconciler, error) {
	g := &generation{
		Config: cfg, ctx: ctx, metrics: m, id: rand.Uint64() | 1, began: time.Now(), dir: cfg.Node.Directory(), views: map[uint64]*queue.View{},
		wake: make(chan struct{}, 1), heavy: make(chan struct{}, 1),
		toSubmit: make(chan batch, maxInFlight), inFlight: make(chan batch, maxInFlight),
	}
	g.settings = g.dir.GetLayout().GetSettings()
	// Relays may need this long to notice that the last leader has gone.
	g.graceUntil = g.lease() + dial.MatchmakerSilence.Seconds()
	r := &reconciler{
		generation: g, health: health.New(cfg.Node.Log), attempts: map[schedule.AttemptID]*attempt{}, orphans: map[schedule.JobID]*attempt{},
		hidden: map[*attempt]hiddenSave{}, oversized: map[*attempt]bool{}, unsaved: unsavedAttempts{byTask: map[uint64]map[*attempt]uint32{}},
		pilots: map[uint64]*pilot{}, relays: map[string]*relay{}, contact: map[string]*contact{}, adopting: map[schedule.JobID]int{},
		lapses: lapses{awaiting: map[*pilot]bool{}, givenUp: map[uint64]float64{}},
	}
	r.sites = &sites{generation: g, reenrol: r.reenrol, byName: map[string]*site{}, limited: map[uint64]map[string]bool{}}
	r.backlog = &backlog{
		generation: g, sites: r.sites, opening: r.noteIdle, opened: r.offerOrphans, tasks: map[uint64]*queue.Task{}, skipped: map[uint64]map[uint64]bool{},
		chained: map[uint64]bool{}, holding: map[uint64]bool{}, unlogged: map[schedule.JobID][]*attempt{}, suspects: map[uint64]bool{},
		doubted: doubts{}, unopened: map[uint64]*queue.Task{},
	}
	r.pins = &pins{generation: g, attempts: r.attempts, inherited: map[string][]schedule.AttemptID{}}
	r.caches = &caches{generation: g, backlog: r.backlog, pins: r.pins, byName: map[string]*cache{}, links: map[string]*linkUse{}}
	s, err := schedule.New(g.scheduleConfig(), source{r.backlog, r.caches})
	r.sched, r.sites.sched, r.backlog.sched, r.pins.sched, r.caches.sched = s, s, s, s, s
	r.stocks, r.fetch, r.backlog.spans = s.Stocks(), fetcher{r: r, hints: s.Hints()}, &spans{generation: g, hints: s.Hints()}
	r.foresight = &foresight{generation: g, sched: s.Ahead(), nudged: make(chan struct{}, 1)}
	r.hours.Clerk = hours.NewClerk(s, g.id, cfg.Log.Now().UnixMilli())
	return r, err
}

func (g *generation) scheduleConfig() schedule.Config {
	cfg := schedule.Config{
		Policy: g.settings.GetPolicy(), Lease: g.lease(), HalfLife: g.settings.GetHalfLifeS(),
		MaxRunning: int(g.settings.GetMaxRunningPerUser()), GroupWeights: map[string]float64{},
		Links: map[string]float64{}, Egress: map[string]float64{}, SiteLinks: map[string]float64{},
	}
	for _, g := range g.dir.GetLayout().GetGroups() {
		cfg.GroupWeights[g.GetName()] = g.GetWeight()
	}
	for _, region := range g.dir.GetLayout().GetRegions() {
		cfg.Links[region.GetName()] = region.GetLinkBytesPerS()
	}
	for _, site := range g.dir.GetLayout().GetSites() {
		cfg.SiteLinks[site.GetName()] = site.GetLinkBytesPerS()
	}
	for _, l := range g.dir.GetLayout().GetSharedLinks() {
		cfg.SharedLinks = append(cfg.SharedLinks, schedule.SharedLink{Rate: l.GetLinkBytesPerS(), Regions: l.GetRegions()})
	}
	for _, o := range g.dir.GetLayout().GetOrigins() {
		cfg.Egress[o.GetName()] = o.GetEgressBytesPerS()
	}
	return cfg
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

func (r *reconciler) run() error {
	go r.awaitBatches()
	go r.foresight.run()
	var submitting sync.WaitGroup
	submitting.Go(r.submitBatches)
	defer submitting.Wait() // so that nothing is logged behind the next generation's first write
	defer close(r.toSubmit)
	r.post(r.backlog.recallUsage)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for turn := uint64(1); ; turn++ {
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
		r.turning.Store(turn)
		err := r.Log.View(func(db pebble.Reader) error {
			r.db = db
			defer clear(r.views)
			r.turn(inbox)
			return r.broken
		})
		r.turning.Store(0)
		if err != nil {
			return err
		}
		r.tracked.Store(int64(len(r.attempts)))
		r.metrics.turns.Observe(time.Since(began).Seconds())
		runtime.Gosched() // those whom the turn has woken wait on this core, and during a collection no other is idle to take them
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
	r.now, r.pins.left = now, pinsPerTurn
	if dir := r.Node.Directory(); dir.GetEpoch() != r.dir.GetEpoch() {
		r.redirect(dir)
	}
	r.health.Now, r.health.Lease = now, r.lease()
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
	crowded := false
	if r.roomKnown() && !r.health.Stores.Full && len(r.pending.ops) < maxOps && r.caches.warmthKnown() {
		races{r}.claimSlots()
		bound, more := r.sched.Match()
		crowded = len(bound) >= crowd
		for _, b := range prefetched(bound, r.fetch.bindings) {
			r.about(b.ID.Task, func() { r.propose(b, nil) })
		}
		r.askForTrims()
		races{r}.remedy()
		r.flush() // the log writes while the links are planned
		r.backlog.spans.foresee()
		if !r.caches.snapshotsArriving() {
			more = r.caches.plan() || more
		}
		if more {
			r.again()
		}
	}
	r.flush()
	r.catchUp(time.Since(r.began)-api.Duration(now), crowded)
}

func (r *reconciler) deliver() {
	for _, rel := range r.relays {
		rel.deliver(rel)
	}
}

func (r *reconciler) redirect(dir *api.Directory) {
	r.dir, r.settings, r.distrusted = dir, dir.GetLayout().GetSettings(), nil
	r.sites.drain()
	r.check(r.sched.Configure(r.scheduleConfig()))
}

func (r *reconciler) sweep() {
	r.sweepLeases()
	r.sites.drain()
	r.sites.sweep()
	r.sweepRelays()
	r.lapses.sweep(r.generation)
	returns{r}.sweep()
	r.caches.sweep()
	r.sweepHidden()
	r.backlog.sweep()
	r.backlog.inquire()
	nodes := r.Nodes()
	r.noteFetches(nodes, stuckLeases*r.lease())
	r.health.Stores = health.SurveyStores(nodes)
	for _, region := range r.dir.GetLayout().GetRegions() {
		name := region.GetName()
		r.sched.SetKeeps(name, placement.Policy{Copies: placement.Least}.Keeps(nodes, name), !placement.Of(r.dir).Keeps(nodes, name))
	}
	// A region that is cut off works on with its stores.
	r.backlog.watchStores(slices.DeleteFunc(slices.Clone(nodes), func(n *api.NodeState) bool { return !(returns{r}).hasSpoken(n.GetNode().GetRegion()) }))
	r.sweepRations(nodes)
	r.sweepHours()
}

// noteIdle is for when work is about to come. If none was due until now, none has been held up.
func (r *reconciler) noteIdle() {
	if len(r.attempts) == 0 && !r.sched.Runnable() {
		r.lastProgress = r.now
	}
}
