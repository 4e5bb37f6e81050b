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
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/crossing"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/turn"
)

// returnsPerLease sets how often the leader is told again of outputs that are still parked.
const returnsPerLease = 2

// A returner tells the leader what the ledger has seen, and takes parked outputs to the stores.
type returner struct {
	*relay
	sender
	caches     *checkpoint.Client
	stores     *storeclient.Client
	crossings  *crossing.Turns
	line       line
	turns      chan struct{} // has a token for each output under way
	carried    sync.Map      // by api.AttemptKey: those that are, or wait for their turn
	spare      sync.Map      // by api.AttemptKey: the reports, as they were, of those that are stored and not yet settled
	headway    headway
	working    sync.WaitGroup
	discarding turn.Lock
}

func (r *relay) returnSightings(ctx context.Context) error {
	n := r.node
	toCaches, toStores := &http.Client{Transport: n.Dialer.Bulk(api.Role_ROLE_CACHE)}, &http.Client{Transport: n.Dialer.Bulk(api.Role_ROLE_STORE)}
	defer toCaches.CloseIdleConnections()
	defer toStores.CloseIdleConnections()
	rt := &returner{relay: r, stores: storeclient.New(toStores, n.Directory), turns: make(chan struct{}, carriers), crossings: crossing.New(n.Role, n.Region, n.Directory)}
	rt.stores.Region = n.Region
	rt.caches = checkpoint.NewClient(liveness.NewClient(toCaches), rt.stores.HTTP(), n.Region, n.Directory)
	defer rt.working.Wait()
	for full := time.Now(); sleep(ctx, n.Directory().Lease()/returnsPerLease, r.toReturn); {
		r.mu.Lock()
		owed, led := r.owed, r.led && !r.silent()
		var due []*api.Sighting
		if led {
			due = r.ledger.Sightings()
		}
		r.mu.Unlock()
		if !led {
			continue
		}
		if owed != nil || len(due) == 0 {
			rt.headway.Store(nil)
		}
		if owed != nil || time.Since(full) >= n.Directory().Lease()/returnsPerLease {
			full = time.Now()
		} else {
			due = slices.DeleteFunc(due, rt.carries)
		}
		if err := rt.tell(ctx, due, owed != nil); err != nil {
			signal(r.toReturn)
		} else if owed != nil {
			r.change(func() { r.owed = nil })
			close(owed)
		}
		sleep(ctx, max(longestPause, n.Directory().Lease()/60), nil)
	}
	return ctx.Err()
}

func (rt *returner) carries(s *api.Sighting) bool {
	_, ok := rt.carried.Load(s.GetReport().GetId().Key())
	return ok && s.GetReport().GetParked() != nil
}

// tell returns sightings. After a time alone it calls even with none, so that a new leader knows to wait for the other regions'.
func (rt *returner) tell(ctx context.Context, due []*api.Sighting, anyway bool) error {
	for ; len(due) > 0 || anyway; anyway = false {
		n, bytes := 0, 0
		for ; n < min(len(due), maxBatch) && bytes < rt.size.Size(); n++ {
			bytes += proto.Size(due[n])
		}
		req := &api.ReturnRequest{Sightings: due[:n]}
		if rt.headway.stuck(rt.node.Directory().Lease()) {
			req = proto.CloneOf(req)
			for _, s := range req.GetSightings() {
				s.Stuck = true
			}
		}
		began := time.Now()
		resp, err := rt.stocks.Return(rt.patient(ctx), req)
		if rt.ended(ctx, bytes, began, err); err != nil {
			return err
		}
		rt.change(func() {
			rt.paid = time.Now()
			for i, verdict := range resp.GetVerdicts()[:min(n, len(resp.GetVerdicts()))] {
				if verdict == api.ReturnResponse_VERDICT_SETTLED {
					rt.settle(ctx, due[i])
				}
				rt.follow(ctx, due[i].GetReport(), verdict == api.ReturnResponse_VERDICT_CARRY && rt.ledger.Parked(due[i].GetReport().GetId()))
			}
		})
		due = due[n:]
	}
	return nil
}

// follow starts or stops the carrying of an output.
func (rt *returner) follow(ctx context.Context, report *api.Report, carry bool) {
	key := report.GetId().Key()
	stop, carried := rt.carried.Load(key)
	if carried && !carry {
		stop.(context.CancelFunc)()
	}
	if carried || !carry {
		return
	}
	wanted, cancel := context.WithCancel(ctx)
	rt.carried.Store(key, cancel)
	rt.headway.CompareAndSwap(nil, new(time.Now()))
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
	read := &progress{headway: &rt.headway}
	read.left.Store(2 * report.GetParked().GetSize())
	for failures := 0; ; failures++ {
		narrowed, done, err := rt.awaitTurn(ctx, report.GetParked().GetSize(), failures)
		if err != nil {
			return nil, err
		}
		err = rt.caches.PassOn(ctx, report.GetId(), report.GetParked(), read, func(p *parcel.Parcel) (err error) {
			stored, err = rt.stores.Put(narrowed, report.GetParked().GetOutputCapability(), api.AttemptObject(report.GetId()), p)
			return err
		})
		done()
		final := slices.ContainsFunc([]error{nil, checkpoint.ErrLost, storeclient.ErrGone, storeclient.ErrRefused, storeclient.ErrTooLarge}, func(e error) bool { return errors.Is(err, e) })
		if final || !sleep(ctx, rt.node.Directory().Lease()/looksPerLease, nil) {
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
