package stream

import (
	"cmp"
	"container/list"
	"context"
	"io"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

const (
	// grain is the least that a source fetches. Ranges are rounded to it, so that what comes anyway is kept.
	grain = content.BlockSize
	// extentBytes is the most that is fetched in one piece, and fetchers how many pieces of a run are on their way at once.
	extentBytes = 1 << 20
	fetchers    = 16
	// keptBytes is how much of what nobody waits for a run keeps.
	keptBytes = 8 << 20
	// guessBytes is about how much it fetches that has not been asked for, and staleBytes how much else may be read before that is let go.
	guessBytes = 16 << 20
	staleBytes = 64 << 20
)

// span is the bytes from start up to, and not including, end.
type span struct{ start, end int64 }

func (s span) length() int64 { return s.end - s.start }

// part is a span of an input.
type part struct {
	input *api.Input
	span
}

// rounded is what must be fetched for it.
func (p part) rounded() part {
	if p.length() > 0 {
		p.span = span{p.start / grain * grain, min((p.end+grain-1)/grain*grain, p.input.GetFile().GetSize())}
	}
	return p
}

// An extent is a part that is in memory, or on its way there.
type extent struct {
	part
	ahead  bool // it was a guess when its fetch began
	missed atomic.Bool
	cancel context.CancelFunc
	done   chan struct{} // closed when data and err are set
	data   []byte
	err    error

	// These are guarded by extents.mu.
	users       int // its fetch is one, and so is a guess
	idle, guess *list.Element
	guessedAt   int64 // of extents.asked
}

func (e *extent) Write(p []byte) (int, error) {
	e.data = append(e.data, p...)
	return len(p), nil
}

// Missed is how a source says that the cache lacks some of the bytes.
func (e *extent) Missed(int64) { e.missed.Store(true) }

// extents has what a run has just fetched, so that reads which overlap, or share a block, fetch it once.
type extents struct {
	ctx      context.Context
	source   Meter
	buffers  *buffers
	turns    chan struct{}
	fetching sync.WaitGroup

	mu        sync.Mutex
	byInput   map[*api.Input][]*extent // in order, and apart
	idle      list.List                // those with no user, the oldest first
	idleBytes int
	guesses   list.List // those that have yet to be asked for, the oldest first
	guessed   int64
	asked     int64 // bytes, so far
}

// hold returns the extents that cover the parts, and starts to fetch those that are new. They stay until release.
func (x *extents) hold(parts []part) (held []*extent) {
	x.mu.Lock()
	defer x.mu.Unlock()
	held = x.cover(parts, false)
	for _, e := range held {
		x.endGuess(e)
	}
	for _, p := range parts {
		x.asked += p.length()
	}
	for oldest := x.guesses.Front(); oldest != nil && x.asked-oldest.Value.(*extent).guessedAt > staleBytes; oldest = x.guesses.Front() {
		x.endGuess(oldest.Value.(*extent))
	}
	return held
}

// cover is the part of hold that a guess does too. It needs x.mu.
func (x *extents) cover(parts []part, ahead bool) (held []*extent) {
	for _, p := range joined(parts) {
		for p.length() > 0 {
			all := x.byInput[p.input]
			i, found := find(all, p.start)
			if !found {
				end := min(p.end, p.start+extentBytes)
				if i < len(all) {
					end = min(end, all[i].start)
				}
				all = slices.Insert(all, i, x.start(part{p.input, span{p.start, end}}, ahead))
				x.byInput[p.input] = all
			}
			e := all[i]
			x.wake(e)
			e.users++
			held, p.start = append(held, e), e.end
		}
	}
	return held
}

// joined rounds the parts, and makes one of those that then touch.
func joined(parts []part) (all []part) {
	parts = slices.Clone(parts)
	slices.SortFunc(parts, func(a, b part) int { return cmp.Compare(a.start, b.start) })
	for _, p := range parts {
		p = p.rounded()
		if n := len(all) - 1; n >= 0 && all[n].input == p.input && all[n].start <= p.start && p.start <= all[n].end {
			all[n].end = max(all[n].end, p.end)
		} else if p.length() > 0 {
			all = append(all, p)
		}
	}
	return all
}

// find returns the place of the extent that has a byte, or else of the next.
func find(all []*extent, offset int64) (i int, found bool) {
	i, _ = slices.BinarySearchFunc(all, offset+1, func(e *extent, end int64) int { return cmp.Compare(e.end, end) })
	return i, i < len(all) && all[i].start <= offset
}

func (x *extents) start(p part, ahead bool) *extent {
	ctx, cancel := context.WithCancel(x.ctx)
	e := &extent{part: p, ahead: ahead, cancel: cancel, done: make(chan struct{}), users: 1}
	x.fetching.Go(func() {
		defer cancel()
		e.err = x.fetch(ctx, e)
		x.mu.Lock()
		defer x.mu.Unlock()
		if e.err != nil {
			x.unlist(e)
		}
		close(e.done)
		x.leave(e)
	})
	return e
}

func (x *extents) fetch(ctx context.Context, e *extent) error {
	select {
	case x.turns <- struct{}{}:
		defer func() { <-x.turns }()
	case <-ctx.Done():
		return ctx.Err()
	}
	e.data = x.buffers.get(e.length())
	fetch := x.source.Copy
	if e.ahead {
		fetch = x.source.Fetch
	}
	err := fetch(ctx, e, e.input, e.start, e.length())
	if err == nil && int64(len(e.data)) != e.length() {
		return io.ErrUnexpectedEOF
	}
	return err
}

// release undoes hold. What has yet to come for nobody else is given up.
func (x *extents) release(held []*extent) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, e := range held {
		if x.leave(e); e.users == 1 && !closed(e.done) {
			x.unlist(e)
			e.cancel()
		}
	}
}

// want fetches parts that are likely to be asked for, and keeps them until they are.
func (x *extents) want(parts ...part) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, e := range x.cover(parts, true) {
		x.endGuess(e)
		e.guess, e.guessedAt, x.guessed = x.guesses.PushBack(e), x.asked, x.guessed+e.length()
	}
}

// mayGuess returns how many more bytes may be wanted.
func (x *extents) mayGuess() int64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return guessBytes - x.guessed
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// The rest need x.mu.

func (x *extents) endGuess(e *extent) {
	if e.guess != nil {
		x.guesses.Remove(e.guess)
		e.guess, x.guessed = nil, x.guessed-e.length()
		x.leave(e)
	}
}

func (x *extents) leave(e *extent) {
	e.users--
	if e.users > 0 || e.err != nil {
		return
	}
	e.idle, x.idleBytes = x.idle.PushBack(e), x.idleBytes+cap(e.data)
	for x.idleBytes > keptBytes {
		oldest := x.idle.Front().Value.(*extent)
		x.wake(oldest)
		x.unlist(oldest)
		x.buffers.put(oldest.data)
		oldest.data = nil
	}
}

func (x *extents) wake(e *extent) {
	if e.idle != nil {
		x.idle.Remove(e.idle)
		e.idle, x.idleBytes = nil, x.idleBytes-cap(e.data)
	}
}

func (x *extents) unlist(e *extent) {
	all := x.byInput[e.input]
	if i, found := find(all, e.start); found && all[i] == e {
		x.byInput[e.input] = slices.Delete(all, i, i+1)
	}
}

// buffers has a pool for each power of two.
type buffers [bits.UintSize]sync.Pool

func (b *buffers) get(size int64) []byte {
	class := bits.Len64(uint64(size - 1))
	if data, ok := b[class].Get().(*[]byte); ok {
		return (*data)[:0]
	}
	return make([]byte, 0, 1<<class)
}

func (b *buffers) put(data []byte) { b[bits.Len(uint(cap(data)-1))].Put(&data) }
