package stream

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// XRootD's client empties its socket whatever happens, and drops in silence the answer to a request that has timed out. So
// the socket cannot show that a late answer was taken. Such an answer is kept back, and the client is told to wait
// and ask again, which it does only for a request that is still alive.

const (
	// rootWhole is the longest answer that is kept back until all of it has come. A longer one that is held up on its way spoils the run.
	rootWhole = 64 << 20
	// rootMemory is the most that a session's answers take at once.
	rootMemory = 2 * rootWhole
	// askAgainTime is how long a client has to do so. XRootD's takes up to two seconds.
	askAgainTime = 20 * time.Second
)

// rootServer serves one session, on a port of its own, so that a connection is known to be its program's before that names a file.
type rootServer struct {
	session *Session
	memory  *semaphore.Weighted
	close   context.CancelFunc
}

// ServeRoot makes the session's URLs root:// ones. It comes before Begin.
func (s *Session) ServeRoot() (err error) {
	tcp := s.listener
	if tcp == nil {
		if tcp, err = listen(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { tcp.Close() })
	s.root = &rootServer{session: s, memory: semaphore.NewWeighted(rootMemory), close: cancel}
	// ROOT takes a URL of this host for a local path, unless it names another user.
	s.prefix = "root://tess-job@" + tcp.Addr().String() + "//" + s.secret
	go func() {
		for ctx.Err() == nil {
			if conn, err := accept(tcp); err == nil {
				go s.root.serve(ctx, &counted{Conn: conn})
			} else {
				time.Sleep(tick) // it may be out of files
			}
		}
	}()
	return nil
}

// rootConn is a connection from a program. Many requests may be open on it.
type rootConn struct {
	*rootServer
	conn   *counted
	files  *rootFiles
	hangUp context.CancelFunc

	writing sync.Mutex // for a whole reply

	mu     sync.Mutex
	calls  map[uint16]*rootCall // by stream
	served int64                // see rests
}

// rootCall is a request that has yet to be answered.
type rootCall struct {
	request rootRequest
	reply   rootReply
	resp    *response
	// again is set while its client has been told to wait, and hears whether the stream's next request is the same. It needs rootConn.mu.
	again chan bool
}

func (s *rootServer) serve(ctx context.Context, conn *counted) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { conn.Close() })
	c := &rootConn{rootServer: s, conn: conn, hangUp: hangUp, calls: map[uint16]*rootCall{}}
	in, files := bufio.NewReader(conn), &rootFiles{session: s.session, address: conn.LocalAddr().String(), open: map[uint32]*handle{}}
	if c.greet(in, files) != nil {
		return
	}
	c.files, c.served = files, -1
	s.session.conns.Store(conn.RemoteAddr().String(), c)
	defer s.session.conns.CompareAndDelete(conn.RemoteAddr().String(), c)
	for {
		c.rests(conn.read.Load() - int64(in.Buffered()))
		q, err := readRootRequest(in)
		if c.rests(-1); err != nil {
			return
		}
		if c.repeats(q) {
			continue
		}
		call := &rootCall{request: q, reply: files.reply(q), resp: newResponse()}
		if !files.trusted { // so it is nothing to the run
			if c.say(q, call.reply) != nil {
				return
			}
			continue
		}
		call.resp.handle, call.resp.body = call.reply.handle, conn
		if !s.session.join(call.resp) {
			return
		}
		c.list(q.stream(), call)
		if q.code() == askRead && call.reply.handle != nil {
			call.reply.handle.follow(&call.resp.run.extents, call.reply.parts[0].span)
		}
		go c.attend(ctx, call)
	}
}

// greet takes a client up to its login. One that a pause has kept from that may have given up on the file that it came for, and would not say.
func (c *rootConn) greet(in *bufio.Reader, files *rootFiles) error {
	resp := &response{began: time.Now()}
	if !c.session.join(resp) {
		return net.ErrClosed
	}
	resp.run.requests.Done() // the run need not wait for a stranger
	defer func() { resp.end(!resp.isLate()) }()
	defer time.AfterFunc(askAgainTime, func() { resp.end(!resp.isLate()) }).Stop()
	if greeted, err := files.takeOver(in); greeted || err != nil {
		return err
	}
	if err := shakeHands(in, c.conn); err != nil {
		return err
	}
	for {
		q, err := readRootRequest(in)
		if err != nil {
			return err
		}
		reply := refuse(codeDenied, "log in first")
		if q.code() == askProtocol || q.code() == askLogin {
			reply = files.reply(q)
		}
		if err := c.say(q, reply); err != nil || q.code() == askLogin {
			return err
		}
	}
}

// say writes a reply that has no parts.
func (c *rootConn) say(q rootRequest, r rootReply) error {
	_, err := c.conn.Write(r.frame(q.stream()))
	return err
}

// repeats reports whether q needs no answer of its own, since its stream has a call open.
func (c *rootConn) repeats(q rootRequest) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	call := c.calls[q.stream()]
	switch {
	case call == nil:
		return false
	case call.again == nil: // it could not tell the answers apart
		c.hangUp()
		return true
	}
	same := bytes.Equal(call.request, q)
	call.again <- same
	call.again = nil
	return same
}

// list says which call a stream has open, if any.
func (c *rootConn) list(stream uint16, call *rootCall) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls[stream] = call
}

// attend sees a call to its end.
func (c *rootConn) attend(ctx context.Context, call *rootCall) {
	r := call.resp.run
	defer r.requests.Done()
	defer context.AfterFunc(r.ctx, c.hangUp)()
	taken, err := c.answer(ctx, call)
	if err != nil {
		if !call.resp.gone && ctx.Err() == nil && r.ctx.Err() == nil {
			r.failed(err)
		}
		c.hangUp()
	}
	call.resp.end(taken)
}

// answer reports whether the client is known to have waited for the answer.
func (c *rootConn) answer(ctx context.Context, call *rootCall) (taken bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	b := c.bring(ctx, call)
	defer b.close()
	defer cancel()
	look := time.NewTicker(tick)
	defer look.Stop()
	for {
		select {
		case <-b.done:
		case <-look.C:
		}
		ready := closed(b.done)
		if ready && b.err != nil {
			return false, b.err
		}
		c.writing.Lock()
		if call.resp.isLate() {
			again := c.putOff(call)
			c.writing.Unlock()
			if !c.askedAgain(ctx, call, again) {
				return false, nil
			}
			call.resp.wanted()
			continue
		}
		if ready {
			err := c.send(ctx, call, b.gathering)
			c.writing.Unlock()
			return err == nil && !call.resp.isLate(), err
		}
		c.writing.Unlock()
	}
}

// putOff tells the client to ask again in a second. It needs c.writing.
func (c *rootConn) putOff(call *rootCall) <-chan bool {
	again := make(chan bool, 1)
	c.mu.Lock()
	call.again = again
	c.mu.Unlock()
	// With no wait at all, XRootD's client might ask again in the very moment in which it times the request out.
	if c.say(call.request, rootReply{status: statusWait, body: append(words(1), "the caches were slow\x00"...)}) != nil {
		c.hangUp()
	}
	return again
}

func (c *rootConn) askedAgain(ctx context.Context, call *rootCall, again <-chan bool) bool {
	for {
		since := time.Now()
		select {
		case same := <-again:
			return same
		case <-ctx.Done():
			return false
		case <-time.After(askAgainTime):
		}
		if !call.resp.run.paused(since) {
			c.hangUp() // or it might yet ask, and wait for ever
			return false
		}
	}
}

// send needs c.writing.
func (c *rootConn) send(ctx context.Context, call *rootCall, g *gathering) error {
	c.list(call.request.stream(), nil) // the client may use the stream again as soon as it has the answer
	call.resp.wanted()
	var head func(int) []byte
	if vector := call.reply.vector; vector != nil {
		head = func(i int) []byte { return vector[i*elementLen:][:elementLen] }
	}
	return c.session.server.joining(call.resp, func(w *bufio.Writer) error {
		_, _ = w.Write(call.reply.frame(call.request.stream())) // later writes return its error
		return g.send(ctx, w, head)
	})
}

// brought is a call's parts, as far as they fit in rootWhole.
type brought struct {
	done      chan struct{} // closed when the rest is set
	gathering *gathering
	err       error
	free      func()
}

func (s *rootServer) bring(ctx context.Context, call *rootCall) *brought {
	var bytes int64
	for _, p := range call.reply.parts {
		bytes = min(bytes+p.rounded().length(), rootWhole)
	}
	b := &brought{done: make(chan struct{}), free: func() { s.memory.Release(bytes) }}
	go func() {
		defer close(b.done)
		if bytes > 0 { // or it would stand in line for nothing
			if b.err = s.memory.Acquire(ctx, bytes); b.err != nil {
				return
			}
		}
		b.gathering = call.resp.gather(call.reply.parts, rootWhole)
		b.err = b.gathering.await(ctx)
	}()
	return b
}

func (b *brought) close() {
	if <-b.done; b.gathering != nil {
		b.gathering.close()
		b.free()
	}
}
