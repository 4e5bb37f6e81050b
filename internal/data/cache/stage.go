package cache

import (
	"context"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/data/rootfile"
)

// maxStaging bounds the files being staged at once. More than one or two are only when
// files are small beside the link's window, or their origin is hashing them. Those whose archive
// has stalled cost nothing but memory, and count only toward maxStarted.
const maxStaging, maxStarted = 128, 4096

// An order that has failed more often than this makes way for the others.
const stubborn = 2

const longRoundTrip = 20 * time.Millisecond

// stager fetches what the planner orders, in order, one file after another from each source.
// Sources go side by side, so that one whose path is slower than the link leaves the rest of the link to the others.
type stager struct {
	cache   *Cache
	locator *locator
	wake    chan struct{}

	mu          sync.Mutex
	queue       []*order
	active      int
	leading     map[string]bool // the sources of which an order has yet to put all its runs on the link
	delayed     map[uint64]bool // files of the queue whose archive has stalled
	unavailable []*api.Unavailable
	filled      []filled // by origins; the last tellPage
}

type filled struct {
	file, parts uint64
	size, bytes int64
	at          time.Time
}

// order is guarded by stager.mu, except that tries, described and came belong to the goroutine that stages it, and lacking guards itself.
type order struct {
	*api.Stage
	source    string
	cancel    context.CancelFunc // set while it is being staged
	notBefore time.Time
	tries     tries
	failure   error // of its last pass
	putOff    bool
	// An order by column has the first until its first pass, and then the second, unless the file is to be staged whole after all.
	unlocated []*api.Selection
	ranges    rootfile.Ranges
	described rootfile.Ranges // where its description lies, as far as that is known
	came      int64           // bytes of such an order
	// lacking names the lenders that have failed it, and the former owners that have none of its file, so that each costs a round trip once and not for every run.
	lacking sync.Map
}

func newStager(c *Cache) *stager {
	return &stager{cache: c, locator: newLocator(), wake: make(chan struct{}, 1), leading: map[string]bool{}, delayed: map[uint64]bool{}}
}

func (s *stager) obey(orders *api.OrdersResponse) {
	unstage := make(map[uint64]bool, len(orders.GetUnstage()))
	for _, id := range orders.GetUnstage() {
		unstage[id] = true
	}
	s.locator.define(orders)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = slices.DeleteFunc(s.queue, func(o *order) bool {
		dropped := orders.GetReset_() || unstage[o.GetFile().GetId()]
		if dropped && o.cancel != nil {
			o.cancel()
		}
		if dropped {
			delete(s.delayed, o.GetFile().GetId())
		}
		return dropped
	})
	for _, stage := range orders.GetStage() {
		o := &order{Stage: stage, source: "region " + stage.GetFromRegion(), unlocated: s.locator.definitions(stage.GetSelections())}
		if _, servers := s.cache.sources(stage.GetFile()); stage.GetFromRegion() == "" && len(servers) > 0 {
			o.source = sourceOf(servers[0])
		}
		s.queue = append(s.queue, o)
	}
	signal(s.wake)
}

// run starts each order as soon as the one before from its source has all its runs on the link, or has stalled.
func (s *stager) run(ctx context.Context) error {
	var staging sync.WaitGroup
	defer staging.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // or a panic would wait for the others for ever
	for ctx.Err() == nil {
		o, orderCtx := s.next(ctx)
		if o == nil {
			select {
			case <-s.wake:
			case <-ctx.Done():
			}
			continue
		}
		pass := sync.OnceFunc(func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.leading, o.source)
			signal(s.wake)
		})
		if o.unlocated != nil { // it does not lead
			pass = func() {}
		}
		staging.Go(func() {
			defer pass()
			located, err := s.stage(orderCtx, o, pass)
			s.finish(o, located, err)
		})
	}
	return nil
}

func (s *stager) next(ctx context.Context) (*order, context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, ahead := time.Now(), map[string]int{}
	at := slices.IndexFunc(s.queue, func(o *order) bool {
		due := o.cancel == nil && !now.Before(o.notBefore)
		if due && o.ranges != nil || o.cancel != nil && o.unlocated != nil && !s.delayed[o.GetFile().GetId()] {
			ahead[o.source]++
		}
		return due && (o.unlocated == nil && !s.leading[o.source] || o.unlocated != nil && ahead[o.source] < locateAhead)
	})
	if at < 0 || s.active >= min(maxStaging+len(s.delayed), maxStarted) {
		return nil, nil
	}
	o := s.queue[at]
	ctx, o.cancel = context.WithCancel(ctx)
	s.active++
	if o.unlocated == nil {
		s.leading[o.source] = true
	}
	return o, ctx
}

// stage makes one pass over an order, and calls pass once the next order may have the link.
func (s *stager) stage(ctx context.Context, o *order, pass func()) (located rootfile.Ranges, _ error) {
	entry := o.GetFile()
	if err := checkSize(entry); err != nil {
		return nil, err
	}
	want, known := s.cache.relogged.content(entry)
	if !known {
		pass()
		var err error
		if want, err = s.cache.relog(ctx, entry, false); err != nil {
			return nil, err
		}
	}
	file := s.cache.Blocks.ToFill(entry.GetId(), want)
	defer file.Close()
	// On a long link, runs that are only told to come back would hold the window for a round trip.
	if owner, _ := s.cache.members.around(entry.GetId()); owner == nil && file.Content().Hash.IsZero() && s.cache.link.longestRoundTrip() > longRoundTrip {
		pass()
		s.cache.awaitHash(entry)
	}
	p := &stagingPass{s.cache, o, file, pass}
	if o.unlocated == nil && o.ranges == nil {
		return nil, p.fetch(ctx, partsOf(entry.GetSize(), o.GetParts()))
	}
	before := file.ByColumn()
	defer func() { o.came += max(file.ByColumn()-before, 0) }()
	if o.unlocated != nil {
		return s.locator.locate(ctx, p)
	}
	if err := p.fetch(ctx, blocksOf(o.ranges)); err != nil || file.Hold(o.GetSelections(), blocksOf(o.ranges)) {
		return nil, err
	}
	return nil, errLostMeanwhile
}

// partsOf is blocksOf for a mask of 64ths.
func partsOf(size int64, parts uint64) iter.Seq2[int64, int64] {
	return func(yield func(from, end int64) bool) {
		for rest := parts; rest != 0; {
			var from, count int64
			if from, count, rest = content.FirstParts(size, rest); !yield(from, from+count) {
				return
			}
		}
	}
}

// A stagingPass is one try at an order.
type stagingPass struct {
	cache *Cache
	order *order
	file  *disks.File
	pass  func() // lets the next order have the link
}

// fetch returns once runs of blocks are stored, and passes the link on as soon as they are all on it.
func (p *stagingPass) fetch(ctx context.Context, blocks iter.Seq2[int64, int64]) error {
	c, entry := p.cache, p.order.GetFile()
	var runs []*run
	var queued int64 // blocks of those that may have yet to be launched
	drain := func() error {
		p.pass()
		for ; len(runs) > 0; runs = runs[1:] {
			if err := runs[0].await(ctx, p.file, runs[0].end-1, nil); err != nil {
				return err
			}
		}
		return nil
	}
	launch := func() error {
		for _, r := range runs {
			select {
			case <-r.launched:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		queued, runs = 0, slices.DeleteFunc(runs, (*run).complete)
		if slices.ContainsFunc(runs, func(r *run) bool { return r.stalled.Load() }) {
			return drain()
		}
		return nil
	}
	for from, end := range blocks {
		for from < end {
			r, err := c.claim(p.file, &api.Input{File: entry}, from, end, math.MaxInt64, blockstore.Patient, p.order.tries.failures) // more orders will follow
			if errors.Is(err, blockstore.ErrEvicting) && ctx.Err() == nil {
				p.file.AwaitAnswer(ctx)
				continue
			} else if err != nil {
				return err
			} else if r == nil {
				break
			}
			from, runs, queued = r.end, append(runs, r), queued+r.end-r.first
			// A column's runs are short, and would leave the link idle if each waited for the last one's turn.
			if stride, _ := c.stride(p.file, entry, aheadWindows); queued >= stride.length || from < end {
				if err := launch(); err != nil {
					return err
				}
			}
		}
	}
	if err := launch(); err != nil {
		return err
	}
	return drain()
}

// finish removes an order from the queue, or leaves it there for another pass.
func (s *stager) finish(o *order, located rootfile.Ranges, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer signal(s.wake)
	o.cancel()
	o.cancel = nil
	s.active--
	if o.failure = err; err != nil {
		if err = o.tries.fail(err, s.cache.patience()); err == nil {
			pause := min(10*time.Millisecond<<min(o.tries.failures, 10), s.cache.longestPause())
			o.lacking.Clear()
			o.notBefore = time.Now().Add(pause)
			if at := slices.Index(s.queue, o); at >= 0 && o.tries.failures > stubborn { // or a few that fail would have every turn
				s.queue = append(slices.Delete(s.queue, at, at+1), o)
			}
			time.AfterFunc(pause, func() { signal(s.wake) })
			return
		}
		s.unavailable = append(s.unavailable, &api.Unavailable{File: o.GetFile().GetId(), Reason: err.Error()})
	} else if o.unlocated != nil {
		o.unlocated, o.ranges = nil, located
		return
	} else if o.GetFromRegion() == "" {
		f := filled{file: o.GetFile().GetId(), parts: o.GetParts(), size: o.GetFile().GetSize(), at: time.Now()}
		if o.ranges != nil {
			f.parts, f.bytes = 0, o.came
		}
		s.filled = append(s.filled[max(0, len(s.filled)+1-tellPage):], f)
	}
	s.queue = slices.DeleteFunc(s.queue, func(other *order) bool { return other == o })
	delete(s.delayed, o.GetFile().GetId())
}

// setDelayed records whether a file's archive has stalled, if the file is on order.
func (s *stager) setDelayed(file uint64, delayed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !delayed {
		delete(s.delayed, file)
	} else if !s.delayed[file] && slices.ContainsFunc(s.queue, func(o *order) bool { return o.GetFile().GetId() == file }) {
		s.delayed[file] = true
		signal(s.wake)
	}
}

// putOff records that an origin has answered that it cannot send a file, which is thus not on its way from tape.
func (s *stager) putOff(file uint64, failures int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.delayed, file)
	for _, o := range s.queue {
		o.putOff = o.putOff || failures >= stubborn && o.GetFile().GetId() == file
	}
}

func (s *stager) delayedFiles() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.delayed))
}

// failing returns why the first few orders have failed, for `tess why`.
func (s *stager) failing() (failing []*api.Unavailable) {
	const most = 64
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range s.queue {
		if o.failure != nil && len(failing) < most {
			failing = append(failing, &api.Unavailable{File: o.GetFile().GetId(), Reason: api.Text(o.failure.Error()), PutOff: o.putOff})
		}
	}
	return failing
}

// orderFor returns the first order for a file that names another region to copy it from, or else any, or else an empty one.
// It holds for readers too: they are fetching what the planner chose that region for.
func (s *stager) orderFor(file uint64) *order {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := new(order)
	for _, o := range s.queue {
		if o.GetFile().GetId() == file && !found.borrows(s.cache.node.Region) {
			found = o
		}
	}
	return found
}

func (o *order) borrows(own string) bool { return o.GetFromRegion() != "" && o.GetFromRegion() != own }

// history returns the orders that origins have filled.
func (s *stager) history() (staged []*api.Staged) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.filled {
		staged = append(staged, &api.Staged{File: f.file, Size: f.size, Parts: f.parts, Bytes: f.bytes, AgeS: time.Since(f.at).Seconds()})
	}
	return staged
}

func (s *stager) takeUnavailable() []*api.Unavailable {
	s.mu.Lock()
	defer s.mu.Unlock()
	unavailable := s.unavailable
	s.unavailable = nil
	return unavailable
}
