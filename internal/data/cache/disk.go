package cache

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/tess/internal/data/blockstore"
)

var errDisk = errors.New("cache cannot store blocks")

// diskError records the outcome of a write, and marks a failure as the disk's.
func (c *Cache) diskError(err error) error {
	if errors.Is(err, blockstore.ErrReplaced) {
		return err
	}
	if c.disk.note(err) {
		c.node.Log.Warn("cannot store blocks", "error", err)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errDisk, err)
	}
	return nil
}

// diskFailed reports whether writes have failed for so long that the other caches should take over.
func (c *Cache) diskFailed() bool { return c.disk.failedFor(c.patience()) }

// diskHealth follows a series of failed writes.
type diskHealth struct {
	mu          sync.Mutex
	first, last time.Time // zero after a good write
}

// note records the outcome of a write, and reports whether it starts a series.
func (d *diskHealth) note(err error) (began bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err == nil {
		d.first, d.last = time.Time{}, time.Time{}
		return false
	}
	d.last = time.Now()
	if d.first.IsZero() {
		d.first = d.last
	}
	return d.first.Equal(d.last)
}

// failedFor forgives a disk that nobody has tried lately, since only a write can clear it.
func (d *diskHealth) failedFor(patience time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.last.Sub(d.first) > patience && time.Since(d.last) < 8*patience
}
