package origin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/origin/pace"
)

// Day work: each origin goes through the catalogue's datasets, the most urgent first, and gets the trees of which it is a keeper.
//
// In its first lap of a dataset it makes only those for which caches would ask it first, so mirrors and processes share the reading.
// In later laps it makes any that no other origin has or is making, so it helps one that is slow, down or unwilling. Laps go on, ever
// further apart, until nothing is lacking. Nothing of this is logged, and only a position in each dataset is held: the disk says what
// has been done, so a restart costs a look at each tree, and a lost disk costs fetching them.

const (
	sweepPage = 500  // entries
	sweepRate = 5000 // entries a second, which spares the leader
	// The longest rests between laps, in leases: a day while a tree is lacking, and otherwise a week.
	lackingRest, doneRest = 1440, 7 * 1440
)

// A sweep is how far one dataset has been gone through. It is guarded by sweeper.mu.
type sweep struct {
	laps    int    // that have ended
	next    uint64 // entry
	files   uint64
	pending int  // files of this lap that are being worked on
	lacking bool // this lap has left a file without its tree
	gained  bool // and has got one
	rest    time.Duration
	again   time.Time
}

type sweeper struct {
	*trees
	hashAhead bool
	hashRate  float64
	entries   *rate.Limiter
	working   sync.WaitGroup
	origins   string // as they were at the last round, since they decide who keeps what

	mu     sync.Mutex
	sweeps map[uint64]*sweep // by dataset
	booked time.Time         // until when passes have used up hashRate
}

// sweep works in rounds of a lease, so that a dataset which is new or has become urgent waits no longer than that.
func (s *server) sweep(ctx context.Context) error {
	w := &sweeper{trees: s.trees, hashAhead: s.hashAhead, hashRate: s.hashRate, entries: rate.NewLimiter(sweepRate, sweepPage)}
	defer w.working.Wait()
	for ctx.Err() == nil {
		changed, lease := s.Changed(), s.Directory().Lease()
		round, end := context.WithTimeout(ctx, lease)
		if s.hashAhead || len(s.Directory().Servers(api.Role_ROLE_ORIGIN, "")) > 1 {
			if err := w.round(ctx, round); err != nil && round.Err() == nil {
				s.Log.Debug("cannot learn which files need trees", "error", err)
			}
		}
		for round.Err() == nil && s.Directory().Lease() == lease {
			select {
			case <-round.Done():
			case <-changed:
				changed = s.Changed()
			}
		}
		end()
	}
	return nil
}

// round begins work until it is over. It does at least a page, however long the leader has taken.
func (w *sweeper) round(ctx, round context.Context) error {
	brief, cancel := context.WithTimeout(ctx, w.logPatience())
	defer cancel()
	resp, err := w.copies.Datasets(brief, &api.SweptDatasetsRequest{})
	if err != nil {
		return err
	}
	w.keepOnly(resp.GetDatasets())
	for _, d := range resp.GetDatasets() {
		for s := w.sweeps[d.GetId()]; w.isDue(s); {
			if err := w.page(ctx, round, d, s); err != nil || round.Err() != nil {
				return err
			}
		}
	}
	return nil
}

// keepOnly leaves a sweep for each of the datasets, and for no other. All begin again when the origins have changed.
func (w *sweeper) keepOnly(datasets []*api.SweptDataset) {
	var origins string
	for _, n := range w.node.Directory().Servers(api.Role_ROLE_ORIGIN, "") {
		origins += fmt.Sprintln(n.GetName(), n.GetSite(), n.GetDraining())
	}
	sweeps := make(map[uint64]*sweep, len(datasets))
	for _, d := range datasets {
		if sweeps[d.GetId()] = w.sweeps[d.GetId()]; sweeps[d.GetId()] == nil || origins != w.origins {
			sweeps[d.GetId()] = &sweep{files: d.GetFiles()}
		}
	}
	w.sweeps, w.origins = sweeps, origins
}

func (w *sweeper) isDue(s *sweep) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return s.next < s.files && !time.Now().Before(s.again)
}

func (w *sweeper) page(ctx, round context.Context, d *api.SweptDataset, s *sweep) error {
	if err := w.entries.WaitN(ctx, int(min(sweepPage, s.files-s.next))); err != nil {
		return err
	}
	brief, cancel := context.WithTimeout(ctx, w.logPatience())
	defer cancel()
	resp, err := w.copies.Entries(brief, &api.SweptEntriesRequest{Dataset: d.GetName(), From: s.next, Limit: sweepPage})
	if err != nil {
		return err
	}
	helps := s.laps > 0
	for _, file := range resp.GetFiles() {
		rank := slices.IndexFunc(w.peers.keepers(file), w.peers.isSelf)
		switch {
		case rank < 0 || !isOwn(file) || w.has(file):
			w.update(s, func() { s.next++ })
		case rank > 0 && !helps && len(file.GetHash()) == 0, !w.hasRoom(file):
			w.update(s, func() { s.next, s.lacking = s.next+1, true })
		default:
			if err := w.preparing.turns.takeByDay(round); err != nil {
				return err
			}
			w.update(s, func() { s.next, s.pending = s.next+1, s.pending+1 })
			w.working.Go(func() {
				defer w.preparing.turns.endByDay()
				got := w.get(ctx, file, rank == 0 || helps)
				w.update(s, func() { s.pending, s.gained, s.lacking = s.pending-1, s.gained || got, s.lacking || !got })
			})
		}
	}
	if len(resp.GetFiles()) == 0 { // it has been removed
		w.update(s, func() { s.next = s.files })
	}
	return nil
}

// update changes a sweep, and ends its lap if nothing is left of that.
func (w *sweeper) update(s *sweep, change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if change(); s.next < s.files || s.pending > 0 {
		return
	}
	lease := w.node.Directory().Lease()
	rest := min(max(2*s.rest, lease/2), lackingRest*lease)
	if !s.lacking {
		rest = doneRest * lease
	} else if s.gained {
		rest = lease / 2
	}
	*s = sweep{laps: s.laps + 1, files: s.files, rest: rest, again: time.Now().Add(rest)}
}

// get fetches a file's tree, or makes it if it may, and reports whether the origin now has it.
func (w *sweeper) get(ctx context.Context, file *api.File, mayMake bool) bool {
	// Such a file's first read has every other copy read too, and would wait for an origin that is away.
	unchecked := file.Adler32 == nil && len(file.GetHash()) == 0
	mayMake = mayMake && w.hashAhead && content.Holds(w.node.Name, file) && !w.trouble.doubts(file)
	tree, seen := w.peers.borrow(ctx, file, mayMake && unchecked)
	for tree == nil && slices.ContainsFunc(seen, func(s sighting) bool { return s.tree.GetBusy() }) && sleep(ctx, pace.Period) {
		tree, seen = w.peers.borrow(ctx, file, true)
	}
	if tree != nil {
		w.keep(file, tree)
		return true
	}
	if !mayMake || slices.ContainsFunc(seen, func(s sighting) bool {
		awaited := unchecked && content.Holds(s.origin.GetName(), file)
		if awaited && s.tree == nil {
			_ = w.trouble.mention(fmt.Errorf("makes no trees ahead of need for mirrored files with no checksum while it cannot ask the origin %s", s.origin.GetName()))
		}
		return s.tree.GetUnderWay() || awaited && !s.tree.GetConsents()
	}) || w.tape.Offline(ctx, file.GetPath()) {
		return false
	}
	// A copy that is missing or still arriving is nobody's trouble until a job needs it.
	if listed, err := w.look(ctx, file.GetPath()); err != nil || listed.Size != file.GetSize() {
		return false
	}
	if !sleep(ctx, w.book(file.GetSize())) {
		return false
	}
	p := w.preparing.begin(key(file), byDay, func(p *preparation) (*content.Tree, error) {
		if w.has(file) { // for a reader, meanwhile
			return nil, nil
		}
		return w.make(p, file)
	})
	select {
	case <-p.done:
	case <-ctx.Done():
		return false
	}
	if p.err != nil {
		_ = w.trouble.mention(fmt.Errorf("could not hash a file ahead of need: %w", p.err))
	}
	return w.has(file)
}

// book returns how long a pass must wait to keep to the operator's rate.
func (w *sweeper) book(bytes int64) time.Duration {
	if w.hashRate == 0 {
		return 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	wait := max(time.Until(w.booked), 0)
	w.booked = time.Now().Add(wait + time.Duration(float64(bytes)/w.hashRate*float64(time.Second)))
	return wait
}

// sleep reports whether ctx has lasted.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
