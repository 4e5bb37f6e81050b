package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/platform/dial"
)

// A reader never evicts a bound job's blocks. It waits for room, since a job that ends frees some, and a block
// that is stored is not fetched again. But the jobs may all be waiting, or the leader be gone, so not for ever:
// its blocks then pass through memory. So that a block is not fetched again and again while the leader is silent,
// one that has passed already takes the place of others, if the cache can learn which files are bound (bound.go).

const (
	// roomLeases is how long a reader waits for room.
	roomLeases = 5
	// leaderWait is how long readers wait for a leader that does not answer. It outlasts an election.
	leaderWait = 10 * time.Second
)

var errAskRelays = fmt.Errorf("%w until the relays answer", blockstore.ErrNoRoom)

// claim is Cache.claim for a reader.
func (r *reading) claim(from, end int64, failures int) (*run, error) {
	c, in := r.cache, &api.Input{File: r.entry, Capability: r.capability}
	need := blockstore.Urgent
	if from > r.at {
		need = blockstore.Early
	}
	run, err := c.claim(r.file, in, from, end, r.end, need, failures)
	if !errors.Is(err, blockstore.ErrNoRoom) || !r.hasWaited(err) {
		return run, err
	}
	if first, _ := r.file.Missing(from, end); errors.Is(err, blockstore.ErrEvicting) && c.passes.has(r.entry.GetId(), first) {
		if word := c.bound.latest(); word == nil {
			return nil, errAskRelays
		} else if word.complete {
			if run, err := c.claim(r.file, in, from, end, r.end, blockstore.Overdue, failures); !errors.Is(err, blockstore.ErrNoRoom) {
				return run, err
			}
		}
	}
	if !c.passedLately() {
		c.node.Log.Warn("passing blocks through memory, without keeping them", "reason", err)
	}
	c.passed.Store(new(time.Now()))
	return c.claim(r.file, in, from, end, r.end, blockstore.Passing, failures)
}

// hasWaited reports whether a refusal of room has lasted long enough. One reader's wait counts for
// those that follow it, or a job that reads a little at a time would wait afresh for each piece.
func (r *reading) hasWaited(refusal error) bool {
	c := r.cache
	switch {
	case !r.refused.IsZero() && time.Since(r.refused) > c.roomWait():
		return true
	case errors.Is(refusal, blockstore.ErrEvicting):
		return c.Blocks.Silence() > min(leaderWait, c.roomWait())
	}
	return c.passedLately()
}

func (c *Cache) roomWait() time.Duration { return roomLeases * c.node.Directory().Lease() }

func (c *Cache) passedLately() bool {
	last := c.passed.Load()
	return last != nil && time.Since(*last) < c.roomWait()
}

func (r *reading) endRefusal() {
	r.refused, r.refusals = time.Time{}, 0
	r.file.Yield(false)
}

// awaitRoom returns when a claim that was refused is worth making again.
func (r *reading) awaitRoom(ctx context.Context, refusal error) error {
	c := r.cache
	r.refused = cmp.Or(r.refused, time.Now())
	r.file.Yield(true)
	if errors.Is(refusal, errAskRelays) {
		c.bound.ask(c.life)
		return ctx.Err()
	}
	if !errors.Is(refusal, blockstore.ErrEvicting) {
		r.refusals++
		return dial.Pause(ctx, 2+r.refusals, c.longestPause())
	}
	short, cancel := context.WithTimeout(ctx, c.longestPause())
	defer cancel()
	r.file.AwaitAnswer(short)
	return ctx.Err()
}

// passes are the blocks that have lately gone through memory.
type passes struct {
	mu     sync.Mutex
	blocks map[[2]uint64]uint64 // by file and group of 64
}

func (p *passes) add(file uint64, block int64) {
	const mostGroups = 1 << 18 // of a terabyte together
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.blocks == nil || len(p.blocks) >= mostGroups {
		p.blocks = map[[2]uint64]uint64{}
	}
	p.blocks[[2]uint64{file, uint64(block / 64)}] |= 1 << (block % 64)
}

func (p *passes) has(file uint64, block int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.blocks[[2]uint64{file, uint64(block / 64)}]>>(block%64)&1 == 1
}
