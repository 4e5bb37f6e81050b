package stream

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/waittest"
)

// bench is a running session over one file, whose source can be held up or failed.
type bench struct {
	*Session
	t       *testing.T
	data    []byte
	meter   unmetered
	hook    atomic.Pointer[func(ctx context.Context, offset int64) error]
	fetched atomic.Int64
	touched atomic.Int64
	failure atomic.Pointer[error]
}

func newBench(t *testing.T, size int, slack time.Duration) *bench {
	t.Parallel()
	b, server := &bench{t: t, data: make([]byte, size)}, &Server{Slack: slack}
	_, _ = rand.NewChaCha8([32]byte{1}).Read(b.data)
	t.Cleanup(server.Close)
	b.meter.Source = b
	var err error
	b.Session, err = server.Open([]*api.Input{{File: &api.File{Path: "run/a b%?.root", Size: int64(size), Adler32: new(uint32(0xabc))}}}, 0, &b.meter)
	b.must(err)
	t.Cleanup(b.Close)
	b.Touched = func(_ *api.File, _, length int64) { b.touched.Add(length) }
	b.must(b.ServeRoot())
	t.Cleanup(b.Begin(func(err error) { b.failure.CompareAndSwap(nil, &err) }))
	return b
}

func (b *bench) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) Copy(ctx context.Context, w io.Writer, _ *api.Input, offset, length int64) error {
	if hook := b.hook.Load(); hook != nil {
		if err := (*hook)(ctx, offset); err != nil {
			return err
		}
	}
	b.fetched.Add(length)
	_, err := w.Write(b.data[offset : offset+length])
	return err
}

// before has hook come first in each fetch.
func (b *bench) before(hook func(ctx context.Context, offset int64) error) { b.hook.Store(&hook) }

// stall holds every fetch up for so long.
func (b *bench) stall(d time.Duration) {
	b.before(func(ctx context.Context, _ int64) error {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
		return ctx.Err()
	})
}

// freeze has the run find that its pilot has just been frozen.
func (b *bench) freeze() {
	r := b.current()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ticked = r.ticked.Add(-patience - r.slack)
	r.noteTime()
}

func (b *bench) settles(want error) {
	b.t.Helper()
	(&rig{Session: b.Session, t: b.t}).settles(want)
}

// check gathers spans, and compares them with the file.
func (b *bench) check(spans ...span) {
	resp := newResponse()
	b.join(resp)
	defer resp.run.requests.Done()
	var parts []part
	var got, want bytes.Buffer
	for i, s := range spans {
		parts = append(parts, part{b.inputs[0], s})
		want.WriteByte(byte(i))
		want.Write(b.data[s.start:s.end])
	}
	g := resp.gather(parts, aheadBytes)
	defer g.close()
	if err := g.send(b.t.Context(), &got, func(i int) []byte { return []byte{byte(i)} }); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
		b.t.Errorf("%v: wrong bytes: %v", spans, err)
	}
}

func TestReadersThatOverlapAndLeaveGetTheRightBytes(t *testing.T) {
	const size = 3*keptBytes + 77
	b := newBench(t, size, time.Hour)
	var readers sync.WaitGroup
	for seed := range uint64(8) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 15 {
				spans := make([]span, 1+random.IntN(8))
				for i := range spans {
					start := random.Int64N(size)
					spans[i] = span{start, min(start+random.Int64N(1<<random.IntN(23)), size)}
				}
				x := &b.current().extents
				x.release(x.hold([]part{{b.inputs[0], spans[0]}}))
				b.check(spans...)
			}
		})
	}
	readers.Wait()
	x, kept := &b.current().extents, 0
	x.fetching.Wait()
	for _, e := range x.byInput[b.inputs[0]] {
		kept += cap(e.data)
	}
	if kept > keptBytes {
		t.Errorf("%d bytes are kept", kept)
	}
}

func TestOnlyAReaderThatGoesStraightOnIsReadAheadOf(t *testing.T) {
	const size, piece = 24 << 20, 4 * grain
	for name, c := range map[string]struct{ stride, upTo, least, most int64 }{
		"columns": {3 * piece, size, size / 3, size / 3},
		"half":    {piece, size / 2, size/2 + 1<<20, size / 2 * 5 / 4},
		"all":     {piece, size, size, size},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, size, time.Hour)
			h, x := &handle{input: b.inputs[0]}, &b.current().extents
			for at := int64(0); at < c.upTo; at += c.stride {
				h.follow(x, span{at, at + piece})
				b.check(span{at, at + 100}, span{at + 100, at + piece})
			}
			x.fetching.Wait()
			if waitedFor := b.fetched.Load() - b.meter.ahead.Load(); c.stride == piece && waitedFor > streakBytes {
				t.Errorf("%d bytes count as waited for", waitedFor)
			}
			if got := b.fetched.Load(); got < c.least || got > c.most || b.touched.Load() != c.upTo/c.stride*piece {
				t.Errorf("fetched %d bytes, and noted %d", got, b.touched.Load())
			}
		})
	}
}

func TestAWaitForATurnToFetchIsAStall(t *testing.T) {
	b := newBench(t, 100, time.Hour)
	turns := b.current().extents.turns
	for range cap(turns) {
		turns <- struct{}{}
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	defer func() { <-turns }()
	reading.Go(func() { b.check(span{0, 100}) })
	waittest.Until(t, "the wait to count", func() bool { return b.meter.stalls.Load() > 0 })
}
