// Package stripe spreads one large HTTP body over several connections.
//
// The kernel's default buffers let a TCP connection have about 2 MB in flight, which is 13 MB/s across 150 ms.
// So a [Transport] opens lanes beside a large request: further requests, which a [Server] joins to it. The body
// is cut into frames, each taken by whichever lane has room, and put in order again at the other end.
// Callers and handlers see one ordinary request. If either end knows nothing of stripes, it is one.
package stripe

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/turn"
)

const (
	// LanePath takes lanes. Guard it as the routes that they serve.
	LanePath = "/v1/lane"

	idHeader   = "Tess-Stripe"      // a random name that a request shares with its lanes
	sizeHeader = "Tess-Stripe-Size" // on an answer whose body is in frames

	// A frame is its number, the length of its data, and the data. An empty one ends the body.
	frameHeader = 8 + 4
	frameData   = 64 << 10

	// So many frames of a body may wait in memory for an earlier one, and more wait in the sockets.
	// With many bodies at once, they share allWindows.
	window     = 256
	allWindows = 16 * window

	// signOfLife is how often a reader that waits for one lane is told that the others are moving.
	signOfLife = 300 * time.Millisecond
)

// ErrBroken says that a lane of a body was cut, though the request's own connection may still stand.
var ErrBroken = errors.New("a lane broke")

var errFrame = errors.New("a lane's frames are malformed")

// A splitter deals a body out in frames.
type splitter struct {
	mu     turn.Lock
	source io.Reader
	next   uint64
	err    error // io.EOF once the last frame has been dealt

	failure atomic.Pointer[error] // of the source
	dealt   atomic.Bool           // err is set
}

// deal fills buf with the next frames.
func (s *splitter) deal(buf []byte) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer func() { s.dealt.Store(s.err != nil) }()
	for n := 0; n < len(buf); {
		frame, err := s.frame(buf[n : n+frameHeader+frameData])
		if n += len(frame); err != nil || len(frame) < frameHeader+frameData {
			return buf[:n], err
		}
	}
	return buf, nil
}

func (s *splitter) frame(buf []byte) ([]byte, error) {
	if s.err != nil {
		return nil, s.err
	}
	n := 0
	for n < frameData && s.err == nil {
		var more int
		more, s.err = s.source.Read(buf[frameHeader+n:])
		n += more
	}
	switch {
	case s.err != nil && !errors.Is(s.err, io.EOF):
		s.failure.Store(new(s.err))
		return nil, s.err
	case n > 0:
		s.err = nil // the source will repeat its end, for the empty frame
	}
	binary.BigEndian.PutUint64(buf, s.next)
	binary.BigEndian.PutUint32(buf[8:], uint32(n))
	s.next++
	return buf[:frameHeader+n], nil
}

// A lane reads its share of the frames, a run at a time. Each run reaches its connection in one write.
type lane struct {
	from      *splitter
	conn      *dial.Batched // or nil
	turn      func()        // waits until it may take more
	buf, wire []byte
}

func (s *splitter) lane(run int, conn *dial.Batched) *lane {
	size := run * (frameHeader + frameData)
	return &lane{from: s, conn: conn, turn: func() {}, buf: make([]byte, size), wire: make([]byte, size+size/64)}
}

// next relies on its caller having written all that came before.
func (l *lane) next() (run []byte, err error) {
	if l.conn != nil {
		if err := l.conn.Flush(); err != nil {
			return nil, err
		}
	}
	l.turn()
	if run, err = l.from.deal(l.buf); err != nil {
		return nil, err
	}
	if l.conn != nil {
		l.conn.Hold(l.wire)
	}
	return run, nil
}

// buffers is the memory of the joiners of one Server or Transport.
type buffers struct {
	joiners atomic.Int64
	free    sync.Pool // of *[frameData]byte
}

func (b *buffers) window() uint64 { return uint64(min(window, 1+allWindows/max(b.joiners.Load(), 1))) }

// A joiner reads, in order, the frames that lanes feed it.
type joiner struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	moved   atomic.Bool
	buffers *buffers

	mu     sync.Mutex
	room   sync.Cond // next has advanced, or ctx has ended
	next   uint64
	frames map[uint64][]byte
	ready  chan struct{} // frame next may be there

	frame, rest []byte // the reader's own
	ended       bool
}

func newJoiner(ctx context.Context, b *buffers) *joiner {
	b.joiners.Add(1)
	j := &joiner{buffers: b, frames: map[uint64][]byte{}, ready: make(chan struct{}, 1)}
	j.ctx, j.fail = context.WithCancelCause(ctx)
	j.room.L = &j.mu
	context.AfterFunc(j.ctx, func() {
		b.joiners.Add(-1)
		j.mu.Lock()
		defer j.mu.Unlock()
		j.room.Broadcast()
	})
	return j
}

// feed takes a lane's frames until it ends. A lane that breaks fails the body, since frames may be lost with it.
func (j *joiner) feed(r io.Reader) (err error) {
	for r = (moving{r, &j.moved}); err == nil; {
		var header [frameHeader]byte
		if _, err = io.ReadFull(r, header[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = j.take(binary.BigEndian.Uint64(header[:]), binary.BigEndian.Uint32(header[8:]), r)
		}
	}
	j.fail(broken(err))
	return err
}

// broken keeps a lane that was cut from being taken for the body's own end, which would blame the sender's disk.
func broken(err error) error { return fmt.Errorf("%w: %s", ErrBroken, err.Error()) }

func (j *joiner) take(number uint64, size uint32, r io.Reader) error {
	j.mu.Lock()
	for number >= j.next+j.buffers.window() && j.ctx.Err() == nil {
		j.room.Wait()
	}
	stale := number < j.next
	j.mu.Unlock()
	switch {
	case j.ctx.Err() != nil:
		return context.Cause(j.ctx)
	case size > frameData || stale:
		return errFrame
	}
	buf, ok := j.buffers.free.Get().(*[frameData]byte)
	if !ok {
		buf = new([frameData]byte)
	}
	if _, err := io.ReadFull(r, buf[:size]); err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.frames[number] = buf[:size]
	if number == j.next {
		select {
		case j.ready <- struct{}{}:
		default:
		}
	}
	return nil
}

// Read returns no bytes and no error now and then while only later frames arrive, so that a slow link is not taken for a dead one.
func (j *joiner) Read(p []byte) (int, error) {
	for len(j.rest) == 0 {
		if j.ended {
			return 0, io.EOF
		}
		if j.advance() {
			continue
		}
		select {
		case <-j.ready:
		case <-j.ctx.Done():
			return 0, context.Cause(j.ctx)
		case <-time.After(signOfLife):
			if j.moved.Swap(false) {
				return 0, nil
			}
		}
	}
	n := 0
	for n < len(p) && (len(j.rest) > 0 || !j.ended && j.advance()) { // as many frames as are there
		more := copy(p[n:], j.rest)
		n, j.rest = n+more, j.rest[more:]
	}
	return n, nil
}

func (j *joiner) advance() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	frame, ok := j.frames[j.next]
	if !ok || j.next%(window/8) == 0 { // waking every lane for each frame would cost more than the frame
		j.room.Broadcast()
	}
	if !ok {
		return false
	}
	if j.frame != nil {
		j.buffers.free.Put((*[frameData]byte)(j.frame[:frameData]))
	}
	delete(j.frames, j.next)
	j.frame, j.rest, j.ended = frame, frame, len(frame) == 0
	j.next++
	return true
}

type moving struct {
	r     io.Reader
	moved *atomic.Bool
}

// Read asks for one TLS record at most, since a chunked body waits until it has filled p.
func (m moving) Read(p []byte) (int, error) {
	defer m.moved.Store(true)
	return m.r.Read(p[:min(len(p), 16<<10)])
}
