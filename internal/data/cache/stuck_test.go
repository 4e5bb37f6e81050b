package cache

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/waittest"
)

// hangReads puts pipes in the place of a file's segments until the test ends. Opening one waits for its other end.
func (r *region) hangReads(c *testCache, f *file) {
	for _, path := range c.segments(f) {
		if err := errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)); err != nil {
			r.t.Error(err)
		}
		r.t.Cleanup(func() {
			if pipe, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
				_, _ = os.Remove(path), pipe.Close()
			}
		})
	}
}

func TestAReaderThatHasWaitedLeavesACacheWhoseReadsHang(t *testing.T) {
	r := newRegion(t, shortLease, 1, 2, 1<<30)
	c := r.caches["c0"]
	f := r.ownedBy(c, block)
	hang := sync.OnceFunc(func() { r.hangReads(c, f) }) // the fill has opened its segment by then
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		hang()
		return r.honest(ctx, req, out)
	})
	r.read(f)
}

func TestAFormerOwnerThatSendsOnlyHeartbeatsIsPassedOver(t *testing.T) {
	r := newRegion(t, shortLease, 1, 1, 1<<30)
	n := r.Join(&api.Node{Name: "former", Role: api.Role_ROLE_CACHE, Region: "r0", CapacityBytes: 1 << 30}, "")
	var asked atomic.Bool
	n.Handle(content.Route, content.Handler(func(ctx context.Context, req content.Request, out *content.Sender) error {
		asked.Store(true)
		return stalls(ctx, req, out)
	}), auth.Data, api.Role_ROLE_CACHE)
	n.Handle("POST "+membersPath, newMembers(n, nil, func() bool { return false }), auth.Data, api.Role_ROLE_CACHE)
	r.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
	r.settle()
	waittest.Until(t, "a read for which the former owner is asked", func() bool {
		r.read(r.ownedBy(r.caches["c0"], block))
		return asked.Load()
	})
}

func TestACacheWhoseReadHangsAsItLendsStepsAside(t *testing.T) {
	r := newRegion(t, shortLease, 1, 2, 1<<30)
	former, owner := r.caches["c0"], r.caches["c1"]
	f := r.ownedBy(owner, block)
	must(t, r.once(former, f))
	waittest.Until(t, "the fetch to end", former.idle)
	r.hangReads(former, f)
	loan, err := content.NewFetch(f.entry, "")
	must(t, err)
	loan.Address, loan.Count, loan.Patience = former.node.Address, 1, time.Minute
	go func() {
		_ = loan.Do(t.Context(), owner.members.client, func(content.File, content.Block) error { return nil })
	}()
	r.awaitProblem(former, "its disk hangs")
}

func TestACacheThatCannotCallOutStepsAside(t *testing.T) {
	r := newRegion(t, shortLease, 2, 1, 1<<30) // it reaches the second origin, which has nothing
	r.origins[1].answer(func(context.Context, content.Request, *content.Sender) error { return content.ErrUnavailable })
	c, cut := r.startCutFrom("cut", r.origins[0].node.Address, r.caches["c0"].node.Address)
	r.settle()
	r.read(r.ownedBy(c, block))
	r.awaitProblem(c, "cannot reach the origin o0")
	cut.Store(false)
	r.awaitProblem(c, "")
}

func TestACacheStaysIfThePeerThatItCannotCallMissesTheOriginToo(t *testing.T) {
	r := newRegion(t, shortLease, 2, 1, 1<<30)
	c, _ := r.startCutFrom("sound", r.caches["c0"].node.Address)
	r.settle()
	r.origins[0].stop()
	waittest.Until(t, "it gives up on its peer", c.members.unanswered)
	c.ways.suspects.Store("o0", 0)
	well := c.fitness.whileWell()
	select {
	case <-well.Done():
		t.Error(context.Cause(well))
	case <-time.After(3 * cutLooks * c.patience()):
	}
}

func TestACacheThatOnlyItsReadersReachStepsAside(t *testing.T) {
	r := newRegion(t, shortLease, 1, 1, 1<<30)
	r.caches["c0"].stop() // to the other cache, that is the same as a cut
	delete(r.caches, "c0")
	c, cut := r.startCutOff("cut", r.origins[0])
	r.settle()
	c.ways.suspects.Store("o0", 0)
	r.awaitProblem(c, "nor any other cache")
	cut.Store(false)
	r.awaitProblem(c, "")
}

func TestAReaderLeavesACacheThatIsCutOffFromItsPeerAndOneOrigin(t *testing.T) {
	r := newRegion(t, shortLease, 2, 0, 1<<30)
	r.origins[1].answer(func(context.Context, content.Request, *content.Sender) error { return content.ErrUnavailable })
	c := r.startBehind("cut", func(address string) bool {
		return address == r.Matchmaker.Address || address == r.origins[1].node.Address
	})
	r.startCutFrom("sound", c.node.Address)
	r.settle()
	f := r.ownedBy(c, block)
	r.read(f)
	r.wantSent(0, f)
}

func TestACacheThatNoOtherCanReplaceWaitsForItsOrigin(t *testing.T) {
	for name, grid := range map[string]struct{ origins, dead int }{
		"it is the region's only one":                    {1, 0},
		"its peer is dead, and it reaches other origins": {2, 1},
		"its peer is dead, and it reaches nobody":        {1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, shortLease, grid.origins, grid.dead, 1<<30)
			for _, c := range r.caches {
				c.stop()
			}
			clear(r.caches)
			for _, o := range r.origins[1:] {
				o.answer(func(context.Context, content.Request, *content.Sender) error { return content.ErrUnavailable })
			}
			c, cut := r.startCutOff("cut", r.origins[0])
			r.settle()
			r.client.GiveUp = c.patience()
			defer time.AfterFunc(3*cutLooks*c.patience(), func() { cut.Store(false) }).Stop()
			well := c.fitness.whileWell()
			r.read(r.add(block))
			if grid.dead == 0 { // otherwise it cannot tell its peer's death from a cut
				must(t, context.Cause(well))
			}
		})
	}
}

func TestTheLastCacheServesWhatItCanThoughItHasSteppedAside(t *testing.T) {
	r := newRegion(t, shortLease, 2, 1, 1<<30)
	r.caches["c0"].stop()
	clear(r.caches)
	c, _ := r.startCutOff("cut", r.origins[0])
	r.settle()
	held, cold := r.add(9*block), r.add(9*block)
	r.read(held)
	c.ways.suspects.Store("o0", 0)
	r.awaitProblem(c, "nor any other cache")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range 2 {
		must(t, r.try(ctx, r.client, held, 0, 9*block))
		must(t, r.try(ctx, r.client, cold, 0, 9*block))
	}
	r.wantSent(0, held, cold)
}

func TestOneCachesRefusalEndsNoReadThatAnotherServes(t *testing.T) {
	r := newRegion(t, shortLease, 1, 1, 1<<30)
	n := r.Join(&api.Node{Name: "ahead", Role: api.Role_ROLE_CACHE, Region: "r0", CapacityBytes: 1 << 30}, "")
	n.Mux.Handle(sealed.Route, sealed.Handler(func(context.Context, *api.ReadRequest, *sealed.Reply) error { return content.ErrDenied }))
	r.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
	r.settle()
	f := r.ownedBy(r.caches["ahead"], block)
	r.read(f)
	for _, when := range []string{"both answer", "the other is down"} {
		if err := r.client.Copy(t.Context(), io.Discard, r.Matchmaker.Keys.Input(f.entry, 1), 0, block); !errors.Is(err, content.ErrDenied) {
			t.Errorf("with an expired token, when %s: %v", when, err)
		}
		r.caches["c0"].stop()
	}
	r.client.GiveUp = time.Millisecond
	if err := r.client.Copy(t.Context(), io.Discard, r.Matchmaker.Keys.Input(f.entry, time.Now().Add(time.Hour).UnixMilli()), 0, block); !errors.Is(err, cacheclient.ErrUnreachable) {
		t.Errorf("with a sound token, it did not wait for the cache that is down: %v", err)
	}
}

// Trying so many in turn would take twice as long as the test waits.
func TestManySilentSourcesDoNotDelayARead(t *testing.T) {
	const origins = 20
	r := newRegion(t, shortLease, origins, 1, 1<<30)
	var addresses []string
	for _, o := range r.origins {
		addresses = append(addresses, o.node.Address)
	}
	c := r.startBehind("cut", func(address string) bool {
		if slices.Contains(addresses, address) {
			<-t.Context().Done()
			return false
		}
		return true
	})
	r.settle()
	f := r.ownedBy(c, block)
	ctx, cancel := context.WithTimeout(t.Context(), origins*minOriginPatience/2)
	defer cancel()
	must(t, r.try(ctx, r.client, f, 0, block))
}

// Looking at so many in turn would take several times as long as the test waits.
func TestManySilentSourcesDoNotDelaySteppingAside(t *testing.T) {
	r := newRegion(t, shortLease, 20, 1, 1<<30)
	c := r.startBehind("cut", func(address string) bool {
		if address != r.Matchmaker.Address {
			<-t.Context().Done()
		}
		return address == r.Matchmaker.Address
	})
	r.settle()
	for _, o := range r.origins {
		c.ways.suspects.Store(o.node.Name, 0)
	}
	r.awaitProblem(c, "nor any other cache")
}
