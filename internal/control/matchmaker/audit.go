package matchmaker

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/archive"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
)

// mostShort bounds how many objects with too few copies an audit remembers. Others are only counted.
const mostShort = 100_000

// An auditor finds the objects that no store has. Stores count the copies of what they hold, so only the log can tell.
//
// Reading the log's whole list is needed only if a store has been removed, or two have changed generation, since every object last had two copies.
type auditor struct {
	node     *node.Node
	log      *replica.Replica
	stores   *storeclient.Client
	jobs     *archive.Archive
	registry func() *registry.State
	wake     chan struct{}

	mu      sync.Mutex
	last    *audit
	changed chan struct{} // closed and replaced after each round
}

// An audit is what was found under some generations. It is never changed once published.
type audit struct {
	generations storeclient.Generations
	lost        []storeclient.ID
	single      []storeclient.ID // or with all their copies at one site
	unlisted    int              // those of either kind past mostShort
	unread      int              // volumes of jobs' records, whose outputs are therefore not counted
}

func (a *audit) clean() bool { return len(a.lost)+len(a.single)+a.unlisted+a.unread == 0 }

func newAuditor(n *node.Node, log *replica.Replica, stores *storeclient.Client, registry func() *registry.State) *auditor {
	return &auditor{node: n, log: log, stores: stores, registry: registry, wake: make(chan struct{}, 1), changed: make(chan struct{})}
}

func (a *auditor) directory() *api.Directory { return a.registry().GetDirectory() }

func (a *auditor) holds(ctx context.Context, stores []*api.Node, ids []storeclient.ID) map[string]storeclient.Holding {
	return lasting(a.registry(), a.stores.Holds(ctx, a.token(), stores, ids))
}

func (a *auditor) token() string {
	return a.node.Keys.SignOldest(auth.Store, &api.Claims{Role: api.Role_ROLE_STORE, Name: a.node.Name})
}

// inspect asks the stores how they stand at this moment.
func (a *auditor) inspect(ctx context.Context, stores []*api.Node, r reading) storePoll {
	return storePoll{stores, lasting(a.registry(), a.stores.Inspect(ctx, a.token(), stores, r.ticket, r.deep)), r, roll(a.directory())}
}

// result returns the audit of the poll's generations, or nil if there is none yet. It waits a moment for a short one.
func (a *auditor) result(ctx context.Context, p storePoll) *audit {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for {
		a.mu.Lock()
		last, changed := a.last, a.changed
		a.mu.Unlock()
		if last != nil && maps.Equal(last.generations, p.generations()) {
			return last
		}
		select {
		case a.wake <- struct{}{}:
		default:
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

func (a *auditor) publish(result *audit) {
	a.mu.Lock()
	defer a.mu.Unlock()
	close(a.changed)
	a.last, a.changed = result, make(chan struct{})
}

// lead keeps the audit current until ctx ends.
func (a *auditor) lead(ctx context.Context) {
	defer a.publish(nil)
	var last *audit
	var repeat time.Time // zero unless the whole list is to be read again
	for {
		d := a.directory()
		p := a.inspect(ctx, d.Servers(api.Role_ROLE_STORE, ""), reading{})
		if p.surveyed() {
			if err := a.abandon(ctx, p); err != nil && ctx.Err() == nil {
				a.node.Log.Warn("cannot look up the objects that a store has lost", "error", err)
			}
			due := !repeat.IsZero() && time.Now().After(repeat)
			next, whole, err := a.round(ctx, p, last, due)
			if err == nil {
				// A commit that was on its way to the log may name stores that have just been emptied.
				if whole && (!due || next.unlisted+next.unread > 0) {
					repeat = time.Now().Add(2 * d.Lease())
				} else if whole {
					repeat = time.Time{}
				}
				last = next
				a.publish(next)
			} else if ctx.Err() == nil && !errors.Is(err, errStoresChanged) {
				a.node.Log.Warn("cannot compare the stores with the log", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-a.wake:
		case <-time.After(node.StatusInterval(d)):
		}
	}
}

// round brings an audit up to date, and says whether that took the whole list.
func (a *auditor) round(ctx context.Context, p storePoll, last *audit, forceWhole bool) (next *audit, whole bool, err error) {
	next = &audit{generations: p.generations()}
	switch {
	case forceWhole:
		whole = true
	case last != nil && maps.Equal(last.generations, next.generations):
		next.unlisted, next.unread = last.unlisted, last.unread
		for ids := range slices.Chunk(slices.Concat(last.lost, last.single), storeclient.HoldsBatch) {
			err = errors.Join(err, a.count(ctx, p, ids, next))
		}
	default:
		whole = last != nil && !last.clean() || !p.cannotHaveLost()
	}
	if whole {
		err = a.countAll(ctx, p, next)
	}
	if err == nil && next.clean() && p.twoCopies() && !p.remember() {
		a.stores.Remember(ctx, a.token(), p.stores, next.generations)
	}
	if whole && len(next.lost) > 0 {
		for ids := range slices.Chunk(next.lost, storeclient.HoldsBatch) {
			a.node.Log.Error("no store has these objects", "objects", storeclient.Keys(ids))
		}
	}
	if unmended := a.jobs.Mend(ctx, next.lost); unmended != nil && ctx.Err() == nil { // the next round sees what that has done
		a.node.Log.Warn("cannot write old jobs' records from their spare", "error", unmended)
	}
	return next, whole, err
}

// abandon frees the stores from missing objects that the log does not refer to. The bytes of those that were deleted
// in a history which a restore has undone are gone with no tombstone to explain it, so to a store they look damaged.
func (a *auditor) abandon(ctx context.Context, p storePoll) error {
	for _, store := range p.stores {
		standing := p.answers[store.GetName()].Standing
		if standing == nil || len(standing.Missed) == 0 {
			continue
		}
		if err := a.log.Barrier(ctx); err != nil {
			return err
		}
		var orphans []storeclient.ID
		err := a.jobs.Glance(a.log, func(r pebble.Reader) error {
			for _, id := range standing.Missed {
				if referred, err := queue.Refers(r, id.Key); err != nil {
					return err
				} else if !referred {
					orphans = append(orphans, id)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		if len(orphans) > 0 {
			a.stores.Abandon(ctx, a.token(), store, orphans)
		}
	}
	return nil
}

func (a *auditor) countAll(ctx context.Context, p storePoll, into *audit) error {
	var batch []storeclient.ID
	reading, giveUp := context.WithCancel(ctx)
	defer giveUp()
	// A volume that is gone is counted as any object is. After one that is out of reach, waiting for each of the others could take days.
	unread := func(err error) {
		if !record.IsRefusal(err) {
			into.unread++
			giveUp()
		}
	}
	err := a.log.View(func(r pebble.Reader) error {
		return queue.EachPromised(a.jobs.Beside(reading, r), func(s *api.Stored) error {
			if len(s.GetManifestHash()) == 0 && p.firstRelease() { // which finds nothing by name alone
				return nil
			}
			batch = append(batch, storeclient.ID{Key: s.GetObject(), Hash: parcel.HashFrom(s.GetManifestHash())})
			if len(batch) < storeclient.HoldsBatch {
				return nil
			}
			defer func() { batch = batch[:0] }()
			return a.count(ctx, p, batch, into)
		}, unread)
	})
	if err != nil {
		return err
	}
	return a.count(ctx, p, batch, into)
}

var errStoresChanged = errors.New("a store has stopped or changed its generation")

func (a *auditor) count(ctx context.Context, p storePoll, ids []storeclient.ID, into *audit) error {
	now := storePoll{stores: p.stores, roll: p.roll, answers: a.holds(ctx, p.stores, ids)}
	if !maps.Equal(now.generations(), p.generations()) {
		return errStoresChanged
	}
	for i, id := range ids {
		holders := slices.DeleteFunc(slices.Clone(p.stores), func(n *api.Node) bool {
			answer, answered := now.answers[n.GetName()]
			return !answered || !answer.Has[i]
		})
		switch {
		case placement.Suffice(holders, p.stores):
		case len(holders) == 0 && len(into.lost) < mostShort:
			into.lost = append(into.lost, id)
		case len(holders) > 0 && len(into.single) < mostShort:
			into.single = append(into.single, id)
		default:
			into.unlisted++
		}
	}
	return nil
}
