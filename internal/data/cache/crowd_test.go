package cache

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"testing"

	"example.org/tess/internal/platform/diskturns"
	"example.org/tess/internal/platform/waittest"
)

func TestACrowdOnASlowDiskWaitsOutsideTheKernel(t *testing.T) {
	turns := cap(diskturns.New())
	r := newRegionAlone(t, 60, 1, 1, 1<<30)
	c, f := r.caches["c0"], r.add(block)
	r.read(f)
	waittest.Until(t, "the fetch to end", c.idle)
	path := c.segments(f)[0]
	must(t, errors.Join(os.Rename(path, path+".kept"), syscall.Mkfifo(path, 0o600))) // opening a pipe waits for its other end
	var readers sync.WaitGroup
	for range 4 * turns {
		readers.Go(func() {
			if err := r.try(t.Context(), r.clientOfOnly(c), f, 0, block); err != nil {
				t.Error(err)
			}
		})
	}
	var all, inKernel int
	waittest.Until(t, "the crowd to arrive", func() bool {
		all, _ = waittest.Inside("(*Cache).sendBlocks")
		_, inKernel = waittest.Inside("(*Handle).openSegment")
		return all >= 4*turns && inKernel >= turns
	})
	if inKernel > turns {
		t.Errorf("%d of %d readers hold a thread, and at most %d may", inKernel, all, turns)
	}
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, errors.Join(err, os.Rename(path+".kept", path)))
	defer pipe.Close()
	readers.Wait()
}
