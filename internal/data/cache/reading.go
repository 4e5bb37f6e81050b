package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/platform/dial"
)

// maxVanished is how often a block may come and be found bad or gone before its place on disk is given up.
const maxVanished = 4

// reading is one reader's way through blocks [at, end) of a file.
type reading struct {
	cache      *Cache
	entry      *api.File
	file       *disks.File
	capability string // in a site's cache
	at, end    int64
	// ahead is the first block that was neither held nor in flight when last looked at.
	ahead int64
	// missed is how many of the blocks were not held at the start.
	missed int64
	tries  tries
	// vanished counts the times that the next block has come and was then bad or gone.
	vanished int
	// refused is since when there has been no room for the next block.
	refused  time.Time
	refusals int
}

func (c *Cache) newReading(entry *api.File, want content.File, first, count int64) *reading {
	r := &reading{cache: c, entry: entry, file: c.Blocks.File(entry.GetId(), want), at: first, end: first + count}
	r.ahead, count = r.file.Missing(r.at, r.end)
	for first = r.ahead; count > 0; first, count = r.file.Missing(first+count, r.end) {
		r.missed += count
	}
	return r
}

func (r *reading) close() { r.file.Close() }

// advance notes that the blocks before next have been sent.
func (r *reading) advance(next int64) {
	r.at, r.tries, r.vanished = next, tries{}, 0
	r.endRefusal()
	r.fetchAhead(aheadWindows)
}

// fetchAhead keeps enough of the rest in flight for one reader to fill the link.
func (r *reading) fetchAhead(windows int64) {
	if r.ahead >= r.end {
		return
	}
	s, _ := r.cache.stride(r.file, r.entry, windows)
	for r.ahead = max(r.ahead, r.at); r.ahead < min(r.end, r.at+s.depth) && (s.room > 0 || r.ahead <= r.at+s.length); {
		limit := min(r.end, r.at+s.depth+s.length)
		run, err := r.claim(r.ahead, limit, 0)
		switch {
		case err != nil:
			return // await will meet it again if it lasts
		case run == nil:
			r.ahead = limit
		default:
			r.ahead, s.room = run.end, s.room-(run.end-run.first)
		}
	}
}

// await returns when the next block is worth another look. Its error ends the read.
// Trouble at the origins is waited out here, until ctx ends.
func (r *reading) await(ctx context.Context) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	err := r.awaitBlock(ctx)
	return cmp.Or(context.Cause(ctx), err)
}

func (r *reading) awaitBlock(ctx context.Context) error {
	c := r.cache
	if r.vanished >= maxVanished {
		// The place on disk may be bad. Slowing down keeps a bad disk from filling the link.
		if err := dial.Pause(ctx, r.vanished, c.longestPause()); err != nil {
			return err
		}
		r.file.Discard(r.at) // after the pause, by when the run that brought the block has let go of it
	}
	run, err := r.claim(r.at, r.end, r.tries.failures)
	if errors.Is(err, blockstore.ErrNoRoom) && c.site == nil {
		return r.awaitRoom(ctx, err)
	}
	r.endRefusal()
	if run == nil || run.first > r.at {
		return err // the block has come meanwhile
	}
	c.link.demand(&run.ticket)
	for err = errInterrupted; errors.Is(err, errInterrupted); {
		var underused <-chan struct{}
		if r.tries.failures == 0 && r.ahead < r.end {
			underused = c.link.underused()
			r.fetchAhead(lateWindows)
		}
		err = run.await(ctx, r.file, r.at, underused)
	}
	if err == nil || ctx.Err() != nil {
		r.vanished++
		return err
	}
	if errors.Is(err, disks.ErrRefusing) || c.site != nil {
		return err
	}
	r.ahead = r.at
	return r.tries.fail(err, c.patience())
}

// tries follows the failures in a row to get some blocks.
type tries struct {
	failures     int
	corruptSince time.Time
}

// fail returns content.ErrUnavailable if it is time to give up, and otherwise nil. Wrong
// bytes may be an accident, so they count only once every source has kept to them for patience.
func (t *tries) fail(err error, patience time.Duration) error {
	t.failures++
	switch {
	case errors.Is(err, content.ErrUnavailable):
		return err
	case !errors.Is(err, content.ErrCorrupt):
		t.corruptSince = time.Time{}
	case t.corruptSince.IsZero():
		t.corruptSince = time.Now()
	case t.failures > 3 && time.Since(t.corruptSince) > patience:
		return fmt.Errorf("%w: %s", content.ErrUnavailable, err.Error())
	}
	return nil
}
