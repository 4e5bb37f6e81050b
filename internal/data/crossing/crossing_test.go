package crossing

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.org/tess/api"
)

// turnsOn returns those of one of the region's two stores.
func turnsOn(rate float64) *Turns {
	store := func(region string) *api.Node { return &api.Node{Role: api.Role_ROLE_STORE, Region: region} }
	d := &api.Directory{Layout: &api.Layout{Regions: []*api.Region{{Name: "r0", LinkBytesPerS: rate}}}, Nodes: []*api.Node{store("r0"), store("r0"), store("")}}
	return New(api.Role_ROLE_STORE, "r0", func() *api.Directory { return d })
}

// begin starts transfers that last until ctx ends, and counts those that have had their turn.
func begin(ctx context.Context, t *Turns, count int, size int64) *atomic.Int64 {
	begun := new(atomic.Int64)
	for range count {
		go func() {
			if _, done, err := t.Await(ctx, "r0", size, func() {}); err == nil {
				begun.Add(1)
				<-ctx.Done()
				done()
			}
		}()
	}
	synctest.Wait()
	return begun
}

func TestAsManyGoAsTheLinkCanFeed(t *testing.T) {
	for _, c := range []struct {
		rate       float64
		size, want int64
	}{{0, 1 << 30, 32}, {125e6, 1 << 30, 32}, {4 << 20, 1 << 30, 4}, {4 << 20, 64 << 10, 16}, {1 << 20, 1, 16}, {1000, 1 << 30, 1}} {
		synctest.Test(t, func(t *testing.T) {
			if got := begin(t.Context(), turnsOn(c.rate), 32, c.size).Load(); got != c.want {
				t.Errorf("%d of %d bytes went at %g bytes a second, want %d", got, c.size, c.rate, c.want)
			}
		})
	}
}

func TestHurriedTransfersLeaveOneTurnAndThoseWhoGiveUpLeaveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := turnsOn(1 << 20)
		_, done := turns.Hurry(t.Context(), "r0", 1<<20)
		ctx, cancel := context.WithCancel(t.Context())
		if got := begin(ctx, turns, 8, 1).Load(); got != 1 || turns.Clear("r0", 1) {
			t.Errorf("%d went beside a transfer that fills the link", got)
		}
		cancel()
		synctest.Wait()
		if done(); !turns.Clear("r0", heaviest) || turns.Clear("r0", heaviest+1) {
			t.Errorf("once all had ended, the link was %+v", turns.links["r0"])
		}
	})
}

func TestAWaitingTransferHearsOfThoseThatEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, moved := turnsOn(1000), 0
		first, end := context.WithCancel(t.Context())
		begin(first, turns, 1, 1)
		second := begin(t.Context(), turns, 1, 1)
		go func() {
			if _, done, err := turns.Await(t.Context(), "r0", 1, func() { moved++ }); err == nil {
				done()
			}
		}()
		synctest.Wait()
		end()
		if synctest.Wait(); second.Load() != 1 || moved != 1 {
			t.Errorf("%d began next, and the last heard of %d", second.Load(), moved)
		}
	})
}

func TestAPartyThatHangsHoldsOnlyItsShareAndOnlyUntilItIsGivenUp(t *testing.T) {
	for rate, share := range map[float64]int64{1000: 1, 8 << 20: 4} {
		synctest.Test(t, func(t *testing.T) {
			turns := turnsOn(rate)
			order, giveUp := context.WithCancel(t.Context())
			for range 32 {
				go func() { _, _, _ = turns.AwaitAs(order, "hung", "r0", 1<<30, func() {}) }()
			}
			synctest.Wait()
			others := begin(t.Context(), turns, 32, 1<<30)
			if got := others.Load(); got != share {
				t.Errorf("%d went beside those that hang at %g bytes a second, want %d", got, rate, share)
			}
			giveUp()
			if synctest.Wait(); others.Load() != max(turns.room("r0")/heaviest, 1) {
				t.Errorf("%d went once those were given up", others.Load())
			}
		})
	}
}
