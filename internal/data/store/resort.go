package store

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/outlier"
)

// A store at the sender's own site is nearly always the faster, so it takes part in no race. But where it may take an upload's
// second copy while no other site answers, it also does while they all but stand still. The backlog then sees to a second site.

// crawl is the bytes a second, to all other sites together, below which they count as standing still.
const crawl = 1 << 20

type tally struct{ atomic.Int64 }

func (t *tally) Write(p []byte) (int, error) {
	t.Add(int64(len(p)))
	return len(p), nil
}

// A resort watches one transfer. A nil one does nothing.
type resort struct {
	progress    atomic.Pointer[storeclient.Progress]
	stop        context.CancelFunc
	stopLooking context.CancelFunc
	receipt     chan string // empty unless a neighbour has the copy
}

// newResort returns a context for the transfer, which ends if a neighbour has taken the copy.
func (s *server) newResort(ctx context.Context, c shipment, peer *api.Node) (context.Context, *resort) {
	self := s.self()
	apart := func(n *api.Node) bool { return placement.Apart([]*api.Node{self, n}) }
	if c.mode != packs.Once || !apart(peer) {
		return ctx, nil
	}
	neighbours := slices.DeleteFunc(placement.Staying(s.seconds(c.id.Key)), apart)
	if len(neighbours) == 0 {
		return ctx, nil
	}
	ctx, stop := context.WithCancel(ctx)
	looking, stopLooking := context.WithCancel(ctx)
	r := &resort{stop: stop, stopLooking: stopLooking, receipt: make(chan string, 1)}
	go func() {
		defer close(r.receipt)
		for _, neighbour := range neighbours {
			if !s.awaitCrawl(looking, r, peer) {
				return
			}
			progress := storeclient.NewProgress()
			if receipt, err := s.sendTo(ctx, c, neighbour, progress); err == nil {
				took := r.took()
				s.racer.Paces.Condemn(peer.GetName(), int(placement.To(peer, s.Region)), outlier.Pace{Busy: took, Waited: took}, outlier.Of(progress.Took(), c.size))
				r.receipt <- receipt
				stop()
				return
			}
		}
	}()
	return ctx, r
}

// awaitCrawl reports whether a transfer has come to wait for other sites that take next to nothing.
func (s *server) awaitCrawl(ctx context.Context, r *resort, peer *api.Node) bool {
	window := storeclient.LateAfter(s.patience())
	if s.racer.Paces.Verdict(peer.GetName()) != outlier.Slow {
		window *= 4 // so that a race comes first
	}
	for {
		sent, took := s.leftSite.Load(), r.took()
		select {
		case <-ctx.Done():
			return false
		case <-time.After(window):
		}
		if r.took()-took > window*3/4 && float64(s.leftSite.Load()-sent) < crawl*window.Seconds() {
			return true
		}
	}
}

func (r *resort) watch(p *storeclient.Progress) {
	if r != nil {
		r.progress.CompareAndSwap(nil, p)
	}
}

func (r *resort) took() time.Duration {
	if p := r.progress.Load(); p != nil {
		return p.Took()
	}
	return 0
}

// end takes the transfer's result, and returns it unless a neighbour has done better.
func (r *resort) end(receipt string, err error) (string, error) {
	if r == nil {
		return receipt, err
	}
	defer r.stop()
	if r.stopLooking(); err == nil {
		r.stop()
	}
	if other := <-r.receipt; other != "" && err != nil {
		return other, nil
	}
	return receipt, err
}
