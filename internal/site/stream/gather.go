package stream

import (
	"context"
	"io"
	"sync"

	"example.org/tess/api"
)

const (
	// batchBytes is about how much of a response is fetched, and then let go, together.
	batchBytes = 2 << 20
	// aheadBytes is how much of a response is fetched before its reader has come to it.
	aheadBytes = 8 << 20
)

// A gathering brings the parts that one request asks for, many at once, and sends them in the order asked.
type gathering struct {
	resp  *response
	parts []part
	ahead int64

	next    int   // the first part that is not wholly in a batch
	taken   int64 // and how much of it is
	batches []batch
	held    int64
	first   []*extent // what await has yet to see
}

type batch struct {
	pieces  []piece
	extents []*extent
	bytes   int64
}

// A piece is a part, or some of a long one.
type piece struct {
	part
	index int
}

// gather starts to fetch the first ahead bytes of the parts. The caller must close the result.
func (r *response) gather(parts []part, ahead int64) *gathering {
	r.run.touch(parts...)
	g := &gathering{resp: r, parts: parts, ahead: ahead}
	g.fill()
	for _, b := range g.batches {
		g.first = append(g.first, b.extents...)
	}
	return g
}

func (g *gathering) fill() {
	for g.next < len(g.parts) && g.held < g.ahead {
		var b batch
		var parts []part
		for g.next < len(g.parts) && b.bytes < batchBytes {
			p := piece{g.parts[g.next], g.next}
			p.start += g.taken
			if p.length() > batchBytes {
				p.end, g.taken = p.start+batchBytes, g.taken+batchBytes
			} else {
				g.next, g.taken = g.next+1, 0
			}
			b.pieces, b.bytes, parts = append(b.pieces, p), b.bytes+p.rounded().length(), append(parts, p.part)
		}
		b.extents = g.resp.run.extents.hold(parts)
		g.batches, g.held = append(g.batches, b), g.held+b.bytes
	}
}

// await returns once all has come that gather began to fetch. It comes before send, and may be called again.
func (g *gathering) await(ctx context.Context) error {
	for ; len(g.first) > 0; g.first = g.first[1:] {
		if err := g.wait(ctx, g.first[0]); err != nil {
			return err
		}
		g.resp.arrived(g.first[0].length())
	}
	return nil
}

func (g *gathering) wait(ctx context.Context, e *extent) (err error) {
	if !closed(e.done) {
		defer g.resp.run.extents.source.Stall()()
	}
	select {
	case <-e.done:
		err = e.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if e.missed.Load() {
		g.resp.Missed(0)
	}
	return err
}

// send writes the parts, each after what head, if there is one, writes for it.
func (g *gathering) send(ctx context.Context, w io.Writer, head func(i int) []byte) error {
	for len(g.batches) > 0 {
		b := g.batches[0]
		for _, p := range b.pieces {
			if head != nil && p.start == g.parts[p.index].start {
				if _, err := w.Write(head(p.index)); err != nil {
					return err
				}
			}
			if err := g.sendPart(ctx, w, p.part, b.extents); err != nil {
				return err
			}
		}
		g.batches, g.held = g.batches[1:], g.held-b.bytes
		g.fill()
		g.resp.run.extents.release(b.extents)
	}
	return nil
}

func (g *gathering) sendPart(ctx context.Context, w io.Writer, p part, extents []*extent) error {
	for _, e := range extents {
		if e.input != p.input || p.start < e.start || p.start >= e.end || p.length() == 0 {
			continue
		}
		if err := g.wait(ctx, e); err != nil {
			return err
		}
		end := min(p.end, e.end)
		if _, err := w.Write(e.data[p.start-e.start : end-e.start]); err != nil {
			return err
		}
		p.start = end
	}
	if p.length() > 0 {
		return io.ErrUnexpectedEOF
	}
	return nil
}

func (g *gathering) close() {
	for _, b := range g.batches {
		g.resp.run.extents.release(b.extents)
	}
	g.batches = nil
}

const (
	// Once streakBytes have been read in a row, a quarter as much again is fetched ahead, up to mostGuessed. So a reader of
	// columns fetches nothing in vain, and no reader more than a quarter.
	streakBytes = 2 << 20
	mostGuessed = 4 << 20
)

// A handle is an input that a program has opened, and reads with many requests.
type handle struct {
	input *api.Input

	mu      sync.Mutex
	waits   waits // of its responses that have ended
	streak  span
	guessed int64 // the end of what has been fetched ahead
}

// read returns what the file has of a range.
func (h *handle) read(offset, length int64) part {
	size := h.input.GetFile().GetSize()
	offset = min(offset, size)
	return part{h.input, span{offset, offset + min(length, size-offset)}}
}

// follow notes a read, and fetches ahead of a program that reads straight on. If it does not, it returns
// where the reads began that this one goes on from.
func (h *handle) follow(x *extents, s span) (since int64, straight bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.start < h.streak.end-extentBytes || s.start > h.streak.end+grain/4 {
		h.streak, h.guessed = s, 0
	}
	h.streak.end = max(h.streak.end, s.end)
	if h.streak.length() < streakBytes || s.length() > extentBytes { // a longer read is fetched many pieces at once as it is
		return h.streak.start, false
	}
	const step = streakBytes / 4
	from, to := max(h.guessed, h.streak.end), (h.streak.end+min(h.streak.length()/4, mostGuessed))/step*step
	if from < to {
		h.guessed = to
		x.want(h.read(from, to-from))
	}
	return 0, true
}

// abandon notes that its reader may have given up, so that a next run finds more in the caches. There need be no handle.
func (h *handle) abandon(m Meter) {
	if h != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		m.Abandon(h.input, h.streak.start, h.streak.length(), h.input.GetFile().GetSize()-h.streak.end)
	}
}

// earlier returns the waits of its responses that have ended, after adding more. There need be no handle.
func (h *handle) earlier(more waits) waits {
	if h == nil {
		return waits{}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.waits = h.waits.plus(more)
	return h.waits
}
