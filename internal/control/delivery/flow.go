package delivery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/results"
)

const (
	// The leader has only a window of each delivery's jobs in hand. The rest wait in the log.
	allWindows              = 32 << 10
	leastWindow, mostWindow = 4, 1024

	// mostRefused is how many jobs may find other files in their way before the rest are not tried.
	mostRefused = 1000
	// mostDescribed bounds the lists of files that are remembered for manifests. Past it the stores are asked again.
	mostDescribed = 128 << 20
	firstRest     = 250 * time.Millisecond
)

// A flow is an open delivery. It marks its folder, has its jobs copied as they commit, and when the task has ended has the manifest written.
type flow struct {
	*queue.Delivery // as it was opened; its counts are not kept up
	p               *planner
	ctx             context.Context
	cancel          context.CancelFunc
	user            string
	url             string // these two are the destination's
	stores          []string
	claimedOn       []string    // as hosts gave them when it began
	sole            atomic.Bool // the folder may have only copies, even if this delivery drops none

	taken    map[uint32]bool // jobs that are loads, are refused, or are done and not yet logged
	loads    int
	refused  int
	refusal  string // the first
	cursor   uint32
	advance  *queue.Advance
	ended    bool // the task had, at the last look
	nextLook time.Time

	busy     bool // with its mark or its manifest, or with logging that
	resting  bool
	failures int // rests since the last success

	described      map[uint32][]byte // each an api.Consigned
	describedBytes int64
}

func newFlow(p *planner, d *queue.Delivery) *flow {
	f := &flow{Delivery: d, p: p, taken: map[uint32]bool{}, described: map[uint32][]byte{}, advance: &queue.Advance{}}
	f.ctx, f.cancel = context.WithCancel(p.ctx)
	to := f.destination()
	if to == nil { // as when a retry has opened it after a rename
		p.moves.strays.Store(true)
	}
	f.url, f.stores, f.claimedOn = to.GetUrl(), to.GetStores(), hosts(p.Front.Directory(), to)
	return f
}

func (f *flow) destination() *api.Destination {
	return f.p.Front.Directory().Destination(f.GetDestination())
}

// hasMoved reports whether the destination may be other storage by now, so that a new flow must begin.
func (f *flow) hasMoved(to *api.Destination) bool {
	return to.GetUrl() != f.url || path.IsAbs(f.url) && !slices.Equal(to.GetStores(), f.stores)
}

func (f *flow) stir() { f.p.stirred[f] = true }

func (f *flow) end() {
	if f.ctx.Err() == nil {
		f.cancel()
		f.p.described.Add(-f.describedBytes)
		f.p.delays.Delete(target{f.GetTask(), f.To()})
	}
}

func (f *flow) tell(delay string) {
	if key := (target{f.GetTask(), f.To()}); delay == "" {
		f.p.delays.Delete(key)
	} else if f.ctx.Err() == nil {
		f.p.delays.Store(key, delay)
	}
}

// order is the flow's part of one.
func (f *flow) order() (*api.DeliveryOrder, error) {
	to := f.destination()
	if to == nil {
		return nil, fmt.Errorf("grid.yaml no longer has the destination %s", f.GetDestination())
	} else if f.hasMoved(to) {
		return nil, fmt.Errorf("%s has just been given a new url or other stores", f.GetDestination())
	}
	return &api.DeliveryOrder{
		Destination: to, Folder: f.GetFolder(), SoleCopy: f.sole.Load(), Owner: results.Mark(f.GetTask(), f.p.Front.Node.Authority().Certificate),
	}, nil
}

// look takes the next step. It reads a page for each 256 jobs at worst, so a flow of millions is looked at seldom.
func (f *flow) look() {
	if f.busy || f.resting || f.ctx.Err() != nil || f.loads > f.window()/2 {
		return
	}
	if f.hasMoved(f.destination()) {
		delete(f.p.unlogged, f)
		f.end()
		f.p.follow(f.GetTask())
		return
	}
	began := time.Now()
	if err := f.p.Front.Glance(f.read); errors.Is(err, queue.ErrArchived) && record.IsRefusal(err) && f.loads == 0 {
		f.alone(func() error { return lasting(err.Error()) }, nil)
	} else if err != nil {
		f.rest(err)
	}
	f.nextLook = began.Add(10 * time.Since(began))
}

// window is how many loads the flow may have. While it fails, a few find out whether it still does.
func (f *flow) window() int {
	if f.failures > 0 {
		return leastWindow
	}
	return min(max(allWindows/(f.p.moving+1), leastWindow), mostWindow)
}

func (f *flow) read(r pebble.Reader) error {
	all, err := queue.Deliveries(r, f.GetTask())
	i := slices.IndexFunc(all, func(d *queue.Delivery) bool { return d.GetNumber() == f.GetNumber() && !d.GetClosed() })
	if err != nil || i < 0 { // the news of that is on its way
		return err
	}
	chain, err := queue.ReadChain(r, f.GetTask())
	if err != nil {
		return err
	}
	s, err := queue.Status(r, f.GetTask(), chain[0].Progress)
	if err != nil {
		return err
	}
	asked := chain[0].Info.GetDelivery()
	f.sole.Store(asked.GetDropCopies() && asked.To() == f.To())
	f.user, f.ended, f.advance.Retries = s.GetUser(), queue.HasEnded(s), uint32(len(chain)-1)
	switch left := int(s.GetCommitted()) - int(all[i].GetJobs()) - len(f.taken); {
	case !s.GetVerdict().Allows():
		if f.ended && len(f.taken) == f.refused { // a verdict that allows it opens it again
			f.alone(func() error { return lasting(s.GetVerdict().Describe()) }, nil)
		}
	case s.GetCommitted() > 0 && (!all[i].GetClaimed() || cmp.Or(all[i].GetUrl(), f.url) != f.url):
		f.alone(f.claim, func() { f.advance.Claimed = true })
	case all[i].GetClaimed() && all[i].GetUrl() == "" && f.url != "": // release 0.7 has begun it
		f.alone(func() error { return nil }, func() { f.advance.Claimed = true })
	case left > 0 && f.refused < mostRefused:
		return f.take(chain, min(left, f.window()-f.loads))
	case len(f.taken) > f.refused:
		f.p.logNow = f.p.logNow || f.ended && f.loads == 0 && f.p.unlogged[f]
	case f.refused >= mostRefused || f.ended && f.refused > 0:
		f.alone(func() error { return lasting(f.refusals()) }, nil)
	case f.ended && s.GetCommitted() == 0: // so the folder stays free for the next try
		f.alone(func() error { return nil }, func() { f.advance.Close = true })
	case f.ended:
		owner := &api.Claims{Role: api.Role_ROLE_USER, Name: f.user, Groups: chain[0].Info.GetGroups()}
		removed, lacks := all[i].GetRemoved(), uint32(0)
		f.alone(func() (err error) {
			lacks, err = f.finish(owner, s)
			return err
		}, func() { f.advance.Close, f.advance.Found = true, removed-min(removed, lacks) })
	}
	return nil
}

// alone does something while the flow does nothing else, and logs what comes of it.
func (f *flow) alone(work func() error, succeeded func()) {
	f.busy = true
	f.p.aside(func() func() {
		err := work()
		return func() {
			switch {
			case err == nil:
				f.failures = 0
				f.tell("")
				succeeded()
			case isLasting(err):
				f.advance.Close, f.advance.Stopped = true, err.Error()
			default:
				f.busy = false
				f.rest(err)
				return
			}
			f.p.unlogged[f], f.p.logNow = true, true
		}
	})
}

// take makes loads of some jobs. Those that have nothing for the folder are done at once.
func (f *flow) take(chain queue.Chain, wanted int) error {
	return chain.Undelivered(f.Delivery, f.cursor, func(v *queue.View, number uint32) (bool, error) {
		if f.taken[number] {
			return true, nil
		}
		job, err := v.Job(number)
		if err != nil {
			return false, err
		}
		if job.History.GetRemoved() && !job.Plan.GetIntermediate() {
			f.advance.Removed++
		}
		f.taken[number], f.cursor, wanted = true, number+1, wanted-1
		if stored := job.Output(); stored == nil || job.Plan.GetIntermediate() {
			f.advance.Jobs, f.p.unlogged[f] = append(f.advance.Jobs, number), true
			f.stir()
		} else {
			f.count(+1)
			f.p.unplaced = append(f.p.unplaced, &load{flow: f, job: number, stored: stored})
		}
		return wanted > 0, nil
	})
}

func (f *flow) count(change int) {
	f.p.moving += min(f.loads+change, 1) - min(f.loads, 1)
	f.loads += change
}

// putBack forgets a load, which a later look finds again.
func (f *flow) putBack(l *load) {
	delete(f.taken, l.job)
	f.count(-1)
	f.stir()
}

// settle takes what has come of a load.
func (f *flow) settle(l *load, files *api.Consigned, err error) {
	switch {
	case f.ctx.Err() != nil || err != nil && !isLasting(err):
		f.putBack(l)
		f.rest(fmt.Errorf("job %d.%d: %w", f.GetTask(), l.job, cmp.Or(err, f.ctx.Err())))
		return
	case err != nil:
		f.refused, f.refusal = f.refused+1, cmp.Or(f.refusal, err.Error())
	default:
		f.advance.ReadBack, f.p.unlogged[f] = append(f.advance.ReadBack, l.job), true
		f.advance.Bytes += l.stored.GetSize()
		f.remember(l.job, files)
	}
	if f.failures = 0; !f.resting {
		f.tell(f.refusals())
	}
	f.count(-1)
	f.stir()
}

func (f *flow) refusals() string {
	if f.refused > 1 {
		return fmt.Sprintf("%s, and %d more jobs are held up too", f.refusal, f.refused-1)
	}
	return f.refusal
}

func (f *flow) remember(job uint32, files *api.Consigned) {
	const overhead = 48
	if text, err := proto.Marshal(files); err == nil && f.p.described.Load() < mostDescribed {
		f.described[job], f.describedBytes = text, f.describedBytes+int64(len(text)+overhead)
		f.p.described.Add(int64(len(text) + overhead))
	}
}

// rest waits longer after each failure in a row, up to a quarter of a lease.
func (f *flow) rest(why error) {
	if f.resting || f.ctx.Err() != nil {
		return
	}
	f.tell(why.Error())
	pause := min(firstRest<<min(f.failures, 16), max(f.p.Front.Directory().Lease()/4, firstRest))
	f.resting, f.failures = true, f.failures+1
	time.AfterFunc(pause, func() {
		f.p.post(func() {
			f.resting = false
			f.stir()
		})
	})
}

// takeAdvance returns what is to be logged. It is now that the destination must be durable.
func (f *flow) takeAdvance() *queue.Advance {
	a := f.advance
	a.Task, a.Number, f.advance = f.GetTask(), f.GetNumber(), &queue.Advance{Retries: a.GetRetries()}
	if a.Url = f.url; a.GetClaimed() && f.p.Known(queue.Mended) {
		a.Stores, a.MarkedMs = f.claimedOn, f.p.Front.Log.Now().UnixMilli()
	}
	if to := f.destination(); f.GetDropCopies() && to.GetDurable() {
		a.Region = to.GetRegion()
	} else {
		a.Jobs, a.ReadBack = append(a.Jobs, a.ReadBack...), nil
	}
	return a
}

// wasLogged follows the proposal of an advance, whatever came of it.
func (f *flow) wasLogged(a *queue.Advance) {
	for _, job := range slices.Concat(a.GetJobs(), a.GetReadBack()) {
		delete(f.taken, job)
	}
	if a.GetClose() { // a retry may have opened it again already
		f.end()
		f.p.follow(f.GetTask())
	}
	f.busy = f.busy && !a.GetClaimed()
	f.stir()
}

// lasting is a failure that will not pass until the task's owner acts.
type lasting string

func (l lasting) Error() string { return string(l) }

func isLasting(err error) bool {
	_, ok := errors.AsType[lasting](err)
	return ok
}
