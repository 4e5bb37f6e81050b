package cache

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/waittest"
)

type hanging struct {
	io.Reader
	hang func()
}

func (h hanging) Read(p []byte) (int, error) {
	h.hang()
	return h.Reader.Read(p)
}

// Bug 6901.
func TestFilesThatHangInTheirMiddleHoldUpNoOthers(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 1<<30)
	p := r.startPlanner()
	var bad []*file
	for range maxStaging + 20 {
		bad = append(bad, r.add(16*block))
	}
	staged, read, well := r.add(40*block), r.add(40*block), make(chan struct{})
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		if req.File == staged.entry.GetId() || req.File == read.entry.GetId() {
			return r.honest(ctx, req, out)
		}
		found, _ := r.files.Load(req.File)
		f := found.(*file)
		offset, _ := req.Range(f.tree)
		return out.Send(f.tree, hanging{bytes.NewReader(f.data[offset:]), func() {
			out.Stalled(true)
			select {
			case <-well:
			case <-ctx.Done():
			}
		}})
	})
	p.stage(content.AllParts, append(bad, staged)...)
	var readers []func()
	for _, f := range bad[:20] {
		readers = append(readers, r.crowd(1, f))
	}
	waittest.Until(t, "the last file of the queue", p.knows(staged, content.AllParts))
	r.read(read)
	close(well)
	for _, wait := range readers {
		wait()
	}
	for _, f := range bad {
		waittest.Until(t, "a file that hung", p.knows(f, content.AllParts))
	}
	waittest.Until(t, "no file to be delayed", func() bool { return p.delayed.Load() == 0 })
}

func TestAJammedFileHasAtMostOneWindowOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const runs = 100
		l, well := newLink(), make(chan struct{})
		var asked atomic.Int64
		for range runs {
			go func() {
				run := &ticket{file: 1}
				defer l.leave(run)
				_, _ = l.enter(t.Context(), run, "origin", content.WideSize)
				asked.Add(1)
				time.Sleep(time.Second)
				l.stick(run)
				<-well
			}()
		}
		time.Sleep(time.Minute)
		if asked.Load() != minWindow/content.WideSize {
			t.Errorf("%d runs are out", asked.Load())
		}
		close(well)
		time.Sleep(time.Hour)
		l.mu.Lock()
		defer l.mu.Unlock()
		if asked.Load() != runs || len(l.jams) > 0 || l.inFlight()+l.staging.queued != 0 {
			t.Errorf("%d runs were asked for, and %+v is left", asked.Load(), l.staging)
		}
	})
}

// Bug 8822.
func TestAPlaceThatHangsHoldsUpOnlyItsOwnReaders(t *testing.T) {
	const hung = 2 * minWindow // so that stuck runs fill a window
	r := newRegion(t, longLease, 1, 1, 1<<30)
	f, well := r.add(4*hung), make(chan struct{})
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		offset, _ := req.Range(f.tree)
		if offset >= hung {
			return r.honest(ctx, req, out)
		}
		return out.Send(f.tree, hanging{bytes.NewReader(f.data[offset:]), func() {
			out.Stalled(true)
			select {
			case <-well:
			case <-ctx.Done():
			}
		}})
	})
	defer r.crowd(1, f)()
	defer close(well)
	l := r.caches["c0"].link
	waittest.Until(t, "the file to jam", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return len(l.jams) > 0
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := r.try(ctx, r.clientOf(r.Directory), f, 2*hung, hung); err != nil {
		t.Errorf("a reader of sound parts: %v", err)
	}
}
