package relay

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/stock"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/crossing"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/turn"
)

const (
	// returnsPerLease sets how often the leader hears that the relay still keeps its reports, and at most how often it is asked for their verdicts again.
	returnsPerLease = 2
	// Those questions share the link with the outputs that they are about, so they take one part in so many of the time at most.
	askingShare = 10
)

// A returner tells the leader what the ledger has seen, and takes parked outputs to the stores.
type returner struct {
	*relay
	caches     *checkpoint.Client
	stores     *storeclient.Client
	crossings  *crossing.Turns
	line       line
	turns      chan struct{} // has a token for each output under way
	carried    sync.Map      // by api.AttemptKey: those that are, or wait for their turn
	unread     sync.Map      // by api.AttemptKey: those of them that the caches failed to give at the last try
	spare      sync.Map      // by api.AttemptKey: the reports, as they were, of those that are stored and not yet settled
	headway    headway
	backlog    chan struct{} // more waits than one line carries
	asked      time.Time     // when the leader was last asked for all verdicts
	asking     time.Duration // that this took
	working    sync.WaitGroup
	discarding turn.Lock
}

func (r *relay) returnSightings(ctx context.Context) error {
	n := r.node
	toCaches, toStores := &http.Client{Transport: n.Dialer.Bulk(api.Role_ROLE_CACHE)}, &http.Client{Transport: n.Dialer.Bulk(api.Role_ROLE_STORE)}
	defer toCaches.CloseIdleConnections()
	defer toStores.CloseIdleConnections()
	rt := &returner{relay: r, stores: storeclient.New(toStores, n.Directory), turns: make(chan struct{}, carriers), crossings: crossing.New(n.Role, n.Region, n.Directory)}
	rt.backlog = make(chan struct{}, 1)
	rt.stores.Region = n.Region
	rt.caches = checkpoint.NewClient(liveness.NewClient(toCaches), rt.stores.HTTP(), n.Region, n.Directory)
	defer rt.working.Wait()
	for line := 1; line < ledgerLines; line++ {
		rt.working.Go(func() { rt.returnParts(ctx, bulkLine+1+line, rt.backlog) })
	}
	rt.returnParts(ctx, bulkLine+1, r.toReturn)
	return ctx.Err()
}

// returnParts sends what waits, each time that it is woken. It wakes another line if a part is full.
func (rt *returner) returnParts(ctx context.Context, line int, wake <-chan struct{}) {
	for s := new(sender); sleep(ctx, rt.node.Directory().Lease()/looksPerLease, wake); {
		for part := rt.next(s.size.Size()); part != nil && ctx.Err() == nil; part = rt.next(s.size.Size()) {
			full := part.Bytes >= s.size.Size() || len(part.Sightings) >= maxBatch
			if full {
				signal(rt.backlog)
			}
			if rt.tell(ctx, line, part, s); !full && wake == rt.backlog {
				break
			} else if !full { // so that more gathers
				sleep(ctx, min(longestPause, rt.node.Directory().Lease()/60), nil)
			}
		}
	}
}

// next returns nil unless the leader is to be called. After a time alone it is, even with nothing, so that a new one knows to wait for the other regions.
func (rt *returner) next(room int) *stock.Part {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	if !rt.led || rt.silent() {
		return nil
	}
	_, sightings := rt.ledger.Size()
	gap := rt.node.Directory().Lease() / returnsPerLease
	if rt.owed != nil || sightings == 0 {
		rt.headway.Store(nil)
	}
	if rt.owed != nil || rt.ledger.Asking() || sightings == 0 {
		rt.asked = time.Now()
	} else if time.Since(rt.asked) >= max(gap, (askingShare-1)*rt.asking) {
		rt.askAgain()
	}
	part := rt.ledger.NextPart(maxBatch, room)
	if len(part.Sightings) > 0 {
		return part
	}
	rt.ledger.Returned(part, true)
	if due := rt.owed != nil && !rt.ledger.Owes() || sightings > 0 && time.Since(rt.paid) >= gap; !due {
		return nil
	}
	return rt.ledger.NextPart(0, 0)
}

func (rt *returner) askAgain() {
	rt.ledger.AskAgain()
	rt.asked, rt.asking = time.Now(), 0
}

// tell returns a part of the ledger, and follows the leader's verdicts.
func (rt *returner) tell(ctx context.Context, line int, part *stock.Part, via *sender) {
	req, stuck := &api.ReturnRequest{RelaySession: rt.session}, rt.headway.stuck(rt.node.Directory().Lease())
	for _, s := range part.Sightings {
		if s.GetReport().GetParked() != nil {
			_, unread := rt.unread.Load(s.GetReport().GetId().Key())
			s = proto.CloneOf(s)
			s.Stuck, s.NoStores, s.Report.Parked = stuck, stuck && !unread, &api.Parked{Size: s.GetReport().GetParked().GetSize()}
		}
		req.Sightings = append(req.Sightings, s)
	}
	began := time.Now()
	resp, err := rt.returns.Return(rt.patient(dial.OnLine(ctx, line)), req)
	via.ended(ctx, part.Bytes, began, err)
	rt.change(func() {
		if rt.ledger.Returned(part, err == nil); err != nil {
			return
		}
		rt.asking += time.Since(began) * time.Duration(part.Repeats) / time.Duration(max(len(part.Sightings), 1))
		for i, verdict := range resp.GetVerdicts()[:min(len(part.Sightings), len(resp.GetVerdicts()))] {
			s := part.Sightings[i]
			if verdict == api.ReturnResponse_VERDICT_SETTLED {
				rt.settle(ctx, s)
			}
			rt.follow(ctx, s.GetReport(), verdict == api.ReturnResponse_VERDICT_CARRY && rt.ledger.Parked(s.GetReport().GetId()))
		}
		if resp.GetAskAgain() {
			rt.askAgain()
		}
		if rt.paid = time.Now(); rt.owed != nil && !rt.ledger.Owes() {
			close(rt.owed)
			rt.owed = nil
			signal(rt.toVouch)
		}
	})
}

// follow starts or stops the carrying of an output.
func (rt *returner) follow(ctx context.Context, report *api.Report, carry bool) {
	key := report.GetId().Key()
	stop, carried := rt.carried.Load(key)
	if carried && !carry {
		stop.(context.CancelFunc)()
	}
	if carry {
		rt.headway.CompareAndSwap(nil, new(time.Now()))
	}
	if carried || !carry {
		return
	}
	wanted, cancel := context.WithCancel(ctx)
	rt.carried.Store(key, cancel)
	rt.working.Go(func() {
		defer cancel()
		defer rt.carried.Delete(key)
		stored, err := rt.carry(wanted, report)
		if wanted.Err() != nil {
			return
		}
		if err != nil {
			rt.node.Log.Warn("a parked output cannot be stored, so its job runs again", "attempt", report.GetId(), "err", err)
		}
		rt.spare.Store(key, report)
		rt.change(func() { rt.ledger.Carried(report.GetId(), stored) })
		signal(rt.toReturn)
	})
}

// settle frees an output's copy on the caches only now, since until the leader has heard that it is stored, it may ask another relay to carry it.
// Of those that were never carried, any but a handout's is left to expire, since a later attempt may have filed a part beside it.
func (rt *returner) settle(ctx context.Context, s *api.Sighting) {
	rt.ledger.Settle(s)
	report := s.GetReport()
	if parked, carried := rt.spare.LoadAndDelete(report.GetId().Key()); carried {
		report = parked.(*api.Report)
	} else if report.GetParked() == nil || report.GetId().GetHandout() == 0 {
		return
	}
	rt.working.Go(func() { rt.discard(ctx, report) })
}

// discard frees a parked output's room for the next cut, during which the caches could not ask whether it is still wanted.
func (rt *returner) discard(ctx context.Context, report *api.Report) {
	rt.discarding.Lock()
	defer rt.discarding.Unlock()
	rt.caches.DiscardParked(ctx, report.GetId(), report.GetParked())
}

// carry goes on for as long as the leader wants the output, unless the caches have lost it or the stores refuse it.
func (rt *returner) carry(ctx context.Context, report *api.Report) (stored *api.Stored, _ error) {
	read, key := &progress{headway: &rt.headway}, report.GetId().Key()
	defer rt.unread.Delete(key)
	read.left.Store(2 * report.GetParked().GetSize())
	for failures := 0; ; failures++ {
		narrowed, done, err := rt.awaitTurn(ctx, report.GetParked().GetSize(), failures)
		if err != nil {
			return nil, err
		}
		err = rt.caches.PassOn(ctx, report.GetId(), report.GetParked(), read, func(p *parcel.Parcel) (err error) {
			rt.unread.Delete(key)
			stored, err = rt.stores.Put(narrowed, report.GetParked().GetOutputCapability(), api.AttemptObject(report.GetId()), p)
			return err
		})
		done()
		final := slices.ContainsFunc([]error{nil, checkpoint.ErrLost, storeclient.ErrGone, storeclient.ErrRefused, storeclient.ErrTooLarge}, func(e error) bool { return errors.Is(err, e) })
		if rt.unread.Store(key, true); final || !sleep(ctx, rt.node.Directory().Lease()/looksPerLease, nil) {
			return stored, err
		}
	}
}

// linked names the region if its outputs' second copies cross its link.
func (rt *returner) linked() string {
	if placement.Apart(placement.Staying(rt.node.Directory().Servers(api.Role_ROLE_STORE, rt.node.Region))) {
		return placement.Centre
	}
	return rt.node.Region
}

// headway is when carrying last got further, or began. It is nil if none has begun since the ledger was empty or the relay alone.
type headway struct{ atomic.Pointer[time.Time] }

func (h *headway) stuck(lease time.Duration) bool {
	at := h.Load()
	return at != nil && time.Since(*at) > max(lease, 4*liveness.Patience(lease))
}

// progress counts the bytes of one output. Sending them again and again is no headway.
type progress struct {
	*headway
	left atomic.Int64
}

func (p *progress) Write(data []byte) (int, error) {
	if p.left.Add(-int64(len(data))) >= 0 {
		p.Store(new(time.Now()))
	}
	return len(data), nil
}
