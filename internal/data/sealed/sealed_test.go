package sealed

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/node/nodetest"
)

// wire sees, and may change, everything that a server writes to its sockets.
type wire struct {
	net.Listener
	mu     sync.Mutex
	sent   []byte
	conns  []net.Conn
	flipAt int // into sent; 0 is nowhere
}

type tappedConn struct {
	net.Conn
	wire *wire
}

func (w *wire) Accept() (net.Conn, error) {
	conn, err := w.Listener.Accept()
	return tappedConn{conn, w}, err
}

func (c tappedConn) Write(p []byte) (int, error) {
	w := c.wire
	w.mu.Lock()
	if !slices.Contains(w.conns, c.Conn) { // a cache's trial of its own address gets no answer
		w.conns = append(w.conns, c.Conn)
	}
	if at := w.flipAt - len(w.sent); w.flipAt > 0 && at >= 0 && at < len(p) {
		p = slices.Clone(p)
		p[at] ^= 1
	}
	w.sent = append(w.sent, p...)
	w.mu.Unlock()
	return c.Conn.Write(p)
}

func (w *wire) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

// fixture serves a file of one block.
type fixture struct {
	t      *testing.T
	wire   *wire
	node   *node.Node
	client *Client
	data   []byte
	file   content.File
}

func start(t *testing.T, before func(context.Context, *Reply) error) *fixture {
	data := bytes.Repeat([]byte("private data "), 20)
	file, records := recordsOf(t, data)
	f := startWith(t, func(ctx context.Context, _ *api.ReadRequest, reply *Reply) error {
		if before != nil {
			if err := before(ctx, reply); err != nil {
				return err
			}
		}
		reply.Begin(file, 0)
		return reply.Send(joined(records, 0, 1))
	})
	f.data, f.file = data, file
	return f
}

// startWith leaves the file to serve.
func startWith(t *testing.T, serve func(context.Context, *api.ReadRequest, *Reply) error) *fixture {
	g := nodetest.New(t, nil)
	f := &fixture{t: t, client: NewClient(g.Matchmaker.Dialer, api.Role_ROLE_CACHE)}
	t.Cleanup(f.client.Close)
	f.node = g.Join(&api.Node{Name: "c", Role: api.Role_ROLE_CACHE, Region: "r0", CapacityBytes: 1 << 30}, "")
	f.wire = &wire{Listener: f.node.Listener}
	f.node.Listener = f.wire
	f.node.Mux.Handle(Route, Handler(serve))
	g.Run(f.node, func(ctx context.Context) error { return f.node.Serve(ctx) })
	return f
}

func (f *fixture) read(patience time.Duration) error {
	delivered := false
	fetch := Fetch{Address: f.node.Address, Request: &api.ReadRequest{Count: 1}, File: f.file, Patience: patience}
	err := f.client.Do(f.t.Context(), fetch, func(b Batch) error {
		delivered = true
		if !bytes.Equal(b.Data, f.data) {
			f.t.Error("a wrong block was delivered")
		}
		return nil
	})
	if delivered != (err == nil) {
		f.t.Errorf("delivered is %t, with the error %v", delivered, err)
	}
	return err
}

func (f *fixture) mustRead() {
	f.t.Helper()
	if err := f.read(time.Minute); err != nil {
		f.t.Fatal(err)
	}
}

func TestNothingPrivateIsOnTheWire(t *testing.T) {
	var key key
	f := start(t, func(_ context.Context, reply *Reply) error { key = reply.key; return nil }) // the first reply's, in the end
	f.mustRead()
	f.mustRead()
	f.wire.locked(func() {
		for _, secret := range [][]byte{f.data[:8], key[:8], f.file.Hash[:8]} {
			if bytes.Contains(f.wire.sent, secret) {
				t.Errorf("%x was sent in the clear", secret)
			}
		}
		if len(f.wire.conns) != 1 {
			t.Errorf("two reads took %d connections", len(f.wire.conns))
		}
	})
}

func TestAnEarlierReadersKeyOpensNoLaterReply(t *testing.T) {
	keys := make(chan key, 2)
	data := bytes.Repeat([]byte("private data "), 20)
	file, records := recordsOf(t, data)
	f := startWith(t, func(_ context.Context, _ *api.ReadRequest, reply *Reply) error {
		reply.Begin(file, 0)
		keys <- reply.key
		return reply.Send(joined(records, 0, 1))
	})
	f.data, f.file = data, file
	opensLastReply := func(key key) (opens bool) {
		f.wire.locked(func() {
			_, err := key.sealer(file.Size).open(nil, f.wire.sent[len(f.wire.sent)-len(records[0]):], 0)
			opens = err == nil
		})
		return opens
	}
	f.mustRead()
	f.mustRead()
	if earlier, own := opensLastReply(<-keys), opensLastReply(<-keys); earlier || !own {
		t.Errorf("it is opened by the earlier reader's key: %t; by its own: %t", earlier, own)
	}
}

func TestNoFlippedBitGetsThrough(t *testing.T) {
	f := start(t, nil)
	const messageLen = 3 + 1 + 8 + 32 + keyLen + 4 + macLen
	for at := 3; at < messageLen+RecordLen(f.file.Size, 0)-checksumLen; at += 7 {
		f.mustRead()
		var conns int
		f.wire.locked(func() { f.wire.flipAt, conns = len(f.wire.sent)+at, len(f.wire.conns) })
		err := f.read(time.Minute)
		f.wire.locked(func() {
			if retried := len(f.wire.conns) > conns; !retried && !errors.Is(err, content.ErrCorrupt) {
				t.Errorf("a flip at byte %d gave %v", at, err)
			}
		})
	}
}

func TestIdleConnectionThatWasClosedIsReplaced(t *testing.T) {
	f := start(t, nil)
	f.mustRead()
	f.wire.locked(func() { f.wire.conns[0].Close() })
	f.mustRead()
}

func TestHeartbeatsTellWaitingFromFrozen(t *testing.T) {
	const patience = time.Second
	waiting := start(t, func(ctx context.Context, reply *Reply) error {
		reply.Waiting(ctx)
		time.Sleep(2 * patience)
		return nil
	})
	if err := waiting.read(patience); err != nil {
		t.Errorf("waiting server: %v", err)
	}
	frozen := start(t, func(ctx context.Context, _ *Reply) error { <-ctx.Done(); return ctx.Err() })
	if err := frozen.read(patience); !errors.Is(err, liveness.ErrSilent) {
		t.Errorf("frozen server: %v", err)
	}
}
