package sealed

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/door"
	"example.org/tess/internal/platform/turn"
)

const minBeat = 5 * time.Millisecond

// ErrBusy answers a request with may_refer: the file is in such demand that any of the region's caches should be asked.
var ErrBusy = errors.New("file is in high demand")

// Handler upgrades connections, and calls serve for each request on them. serve must authorise
// the request, and then call Begin and send every record, or return an error.
func Handler(serve func(context.Context, *api.ReadRequest, *Reply) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		secure := dial.Upgraded(w, r, protocol)
		if secure == nil {
			return
		}
		// Closing the TLS side would put an alert among the records.
		conn := secure.NetConn()
		defer conn.Close()
		defer context.AfterFunc(r.Context(), func() { conn.Close() })()
		messages, err := newMessages(secure)
		reply := &Reply{Reader: rand.Uint64(), conn: conn, messages: messages, stopWaiting: func() {}}
		for buf := []byte(nil); err == nil; {
			var req *api.ReadRequest
			reply.extendDeadline()
			if req, err = readRequest(secure, &buf); err == nil {
				door.SetIdle(secure, false)
				reply.beat = max(time.Duration(req.GetBeatMs())*time.Millisecond, minBeat)
				reply.follows = false
				err = reply.end(serve(r.Context(), req, reply))
				door.SetIdle(secure, true)
			}
		}
	})
}

// Reply answers the requests of one connection, one at a time.
type Reply struct {
	// Reader tells this connection from others.
	Reader uint64

	conn     net.Conn
	beat     time.Duration
	extended time.Time
	key      key // of this reply alone
	sealer   *sealer
	follows  bool // a record has been sent
	// stopWaiting ends the last call of Waiting.
	stopWaiting func()

	mu       turn.Lock // orders heartbeats and the rest
	messages *messages
	unsent   []byte // messages that go out with the next write
	err      error  // of a write, after which the connection is of no use
}

// Begin names the file, and says how many of the blocks were not held when asked for. It goes out together with the first records.
func (r *Reply) Begin(f content.File, missed int64) {
	_, _ = cryptorand.Read(r.key[:]) // it never fails
	r.sealer = r.key.sealer(f.Size)
	message := binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), kindFile), uint64(f.Size))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unsent = r.messages.seal(r.unsent, binary.BigEndian.AppendUint32(append(append(message, f.Hash[:]...), r.key[:]...), uint32(min(missed, math.MaxUint32))))
}

// Send sends the next blocks. It overwrites their records.
func (r *Reply) Send(records Records) error {
	r.extendDeadline()
	parts := make([][]byte, 0, content.BatchBlocks)
	for at, record := range records.each(r.sealer.size) {
		parts, r.follows = append(parts, r.sealer.seal(record, at, r.follows)), true
	}
	return r.write(nil, parts...)
}

// extendDeadline moves the deadline only now and then, since doing so costs as much as a small read.
func (r *Reply) extendDeadline() {
	if time.Since(r.extended) > idleLimit/8 {
		r.extended = time.Now()
		_ = r.conn.SetDeadline(r.extended.Add(idleLimit)) // fails only once closed, as the next use will
	}
}

func (r *Reply) write(message []byte, records ...[]byte) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.writeLocked(message, records...)
}

func (r *Reply) writeLocked(message []byte, records ...[]byte) error {
	if message != nil {
		r.unsent = r.messages.seal(r.unsent, message)
	}
	if r.err == nil {
		buffers := append(append(make(net.Buffers, 0, 1+len(records)), r.unsent), records...)
		_, r.err = buffers.WriteTo(r.conn)
	}
	r.unsent = r.unsent[:0]
	return r.err
}

// Waiting sends heartbeats until ctx or this request ends, in place of any earlier call. The context that it returns also ends when the client has gone.
func (r *Reply) Waiting(ctx context.Context) context.Context {
	r.stopWaiting()
	ctx, cancel := context.WithCancel(ctx)
	r.mu.Lock() // the first beat must find its timer
	defer r.mu.Unlock()
	var timer *time.Timer
	period := r.beat
	timer = time.AfterFunc(period, func() {
		if r.heartbeat(ctx) {
			timer.Reset(period)
		} else {
			cancel()
		}
	})
	r.stopWaiting = func() { cancel(); timer.Stop() }
	return ctx
}

func (r *Reply) heartbeat(ctx context.Context) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return ctx.Err() == nil && r.conn.SetDeadline(time.Now().Add(idleLimit)) == nil && r.writeLocked([]byte{kindBeat}) == nil
}

// end finishes a reply with serve's error, and returns an error if the connection is spent.
// A last heartbeat may trail a reply; the client skips it at the start of the next.
func (r *Reply) end(err error) error {
	r.stopWaiting()
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ErrBusy):
		return r.write([]byte{kindBusy})
	default:
		return r.write(content.AppendError([]byte{kindError}, err))
	}
}
