package cache

import (
	"fmt"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/waittest"
)

// briefLease makes the wait for room a second.
const briefLease = 0.2

// fillWith reads files until the cache has no room for another of their size.
func (r *region) fillWith(size int) (files []*file) {
	for range r.caches["c0"].Blocks.Room() / int64(size) {
		files = append(files, r.add(size))
	}
	r.read(files...)
	return files
}

func (p *planner) rank(rank api.Rank, files ...*file) {
	orders := &api.OrdersResponse{}
	for _, f := range files {
		orders.Ranks = append(orders.Ranks, &api.Ranked{File: f.entry.GetId(), Rank: rank})
	}
	p.orders <- orders
	p.orders <- &api.OrdersResponse{} // taken only once the last has been obeyed
}

func TestAReaderOutwaitsPinsThatNeverGo(t *testing.T) {
	r := newRegion(t, briefLease, 1, 1, 8<<20)
	p := r.startPlanner()
	pinned := r.fillWith(16 * block)
	large, shared := r.add(300*block+5), r.add(20*block)
	large.entry.Hash = nil // as if no origin had read it before
	p.rank(api.Rank_RANK_PINNED, append(pinned, large)...)
	began := time.Now()
	r.read(large)
	if took := time.Since(began); took.Seconds() < roomLeases*briefLease {
		t.Errorf("blocks went unstored after only %s", took)
	}
	r.crowd(10, shared)()
	r.read(pinned...)
	r.wantSent(0, append(pinned, large, shared)...)

	p.stage(content.AllParts, shared)
	p.rank(api.Rank_RANK_ORDINARY, pinned...)
	waittest.Until(t, "a file that has passed through to be staged", p.knows(shared, content.AllParts))
}

func TestAFastLongLinkEvictsNothingForReadsThatFit(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 8<<20)
	r.startPlanner()
	l := r.caches["c0"].link
	l.noteReply("far", reply{roundTrip: maxRoundTrip})
	l.mu.Lock()
	l.rate = 1e9
	l.mu.Unlock()
	held := r.fillWith(16 * block)
	waittest.Until(t, "the leader to owe no answer", func() bool { return r.caches["c0"].Blocks.Silence() == 0 })
	r.read(held...)
	r.wantSent(0, held...)
}

func TestWithoutALeaderReadersGoOnAndEvictNothing(t *testing.T) {
	r := newRegion(t, briefLease, 1, 1, 8<<20)
	held := r.fillWith(16 * block)
	large := r.add(300 * block)
	r.read(large)
	r.read(held...)
	r.wantSent(0, append(held, large)...)
}

func TestOneReadersWaitForRoomCountsForTheNext(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 8<<20)
	next := r.add(40 * block)
	r.startPlanner().rank(api.Rank_RANK_PINNED, append(r.fillWith(16*block), next)...)
	r.caches["c0"].passed.Store(new(time.Now()))
	r.read(next)
}

func TestStreamingJobsThatOutgrowTheCacheLeaveRoomForTheirCheckpoints(t *testing.T) {
	const saves = 12 * block
	r := newRegion(t, briefLease, 1, 1, 8<<20)
	p := r.startPlanner()
	_, blocks := r.caches["c0"].Blocks.Saves()
	must(t, blocks.Reserve(saves))
	blocks.Release(saves)
	streamed := r.add(200 * block)
	p.mu.Lock()
	p.bound = streamed.entry.GetId()
	p.mu.Unlock()
	p.rank(api.Rank_RANK_PINNED, streamed)
	r.read(streamed)
	must(t, blocks.Reserve(saves+saves/2))
	if evicted := blocks.Unasked(); evicted > 0 {
		t.Errorf("%d bytes of a bound job were evicted", evicted)
	}
}

func TestBesidePinsOnlyWhatFitsNowhereIsFetchedAgain(t *testing.T) {
	const capacity, readers = 64 << 20, 4
	for size, again := range map[int]int{40 << 20: 0, 52 << 20: 12 << 20} { // the pins leave some 15 MiB, and memory has 32
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			r := newRegion(t, longLease, 1, 1, capacity)
			p, pinned, hot := r.startPlanner(), r.add(45<<20), r.add(size)
			r.read(pinned)
			p.rank(api.Rank_RANK_PINNED, pinned)
			for range readers {
				r.read(hot)
			}
			r.read(pinned)
			if r.wantSent(0, pinned); hot.sent.Load() > int64(size+(readers-1)*again) {
				t.Errorf("for %d readers the origin sent it %.2f times", readers, float64(hot.sent.Load())/float64(size))
			}
		})
	}
}
