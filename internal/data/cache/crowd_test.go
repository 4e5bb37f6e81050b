package cache

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.org/tess/internal/data/content"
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

// Bug 8701.
func TestACrowdOnMoreThanTheCacheHoldsDoesNotWaitForItself(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 4<<20)
	r.startPlanner()
	var files []*file
	for range 8 {
		files = append(files, r.add(512*content.BlockSize))
	}
	gathered := make(chan struct{})
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		<-gathered
		return r.honest(ctx, req, out)
	})
	var reading sync.WaitGroup
	for first := 0; first < 512; first += 16 { // none reads a segment to its end
		for _, f := range files {
			reading.Go(func() {
				client := r.clientOf(r.Directory)
				if err := r.try(t.Context(), client, f, first*content.BlockSize, block); err != nil {
					t.Error(err)
				}
			})
		}
	}
	time.AfterFunc(2*time.Second, func() { close(gathered) })
	reading.Wait()
	if passed := r.caches["c0"].counters.passed.Load(); passed > 0 {
		t.Errorf("%d bytes went through memory, since their readers got no room", passed)
	}
}
