package shaper

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// A limited connection gets small segments and a small window, so that its
	// sender feels the link's rate and not that of loopback's megabyte buffers.
	limitedSegment = 4096
	limitedWindow  = 32 << 10
	coarseTimes    = 4

	smallBuffer = 4 << 10 // what an idle connection holds
	largeBuffer = 256 << 10
)

// A Proxy carries a Network's connections.
type Proxy struct {
	network *Network
	address string
	server  *http.Server
	stop    context.CancelFunc
	buffers sync.Pool
}

// Listen starts a proxy on a free loopback port.
func Listen(ctx context.Context, n *Network) (*Proxy, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	p := &Proxy{network: n, address: listener.Addr().String(), stop: stop}
	p.buffers.New = func() any { return new([largeBuffer]byte) }
	p.server = &http.Server{
		Handler:           http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { p.connect(ctx, w, r) }),
		ReadHeaderTimeout: time.Minute,
	}
	go func() { _ = p.server.Serve(listener) }()
	return p, nil
}

// URL is the proxy as the named host must use it.
func (p *Proxy) URL(host string) string {
	return (&url.URL{Scheme: "http", User: url.User(host), Host: p.address}).String()
}

// Close ends every connection.
func (p *Proxy) Close() error {
	p.stop()
	return p.server.Close()
}

func (p *Proxy) connect(ctx context.Context, w http.ResponseWriter, r *http.Request) {
	credentials, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(r.Header.Get("Proxy-Authorization"), "Basic "))
	from, to, ok := p.network.ends(strings.TrimSuffix(string(credentials), ":"), r.Host)
	if r.Method != http.MethodConnect || !ok {
		http.Error(w, "this proxy connects only the processes of its replay", http.StatusForbidden)
		return
	}
	c, err := p.call(r.Context(), from, to, r.Host)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer c.server.Close()
	client, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer client.Close()
	if _, err := io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n"); err == nil {
		p.join(ctx, c, client, io.MultiReader(io.LimitReader(buffered, int64(buffered.Reader.Buffered())), client))
	}
}

// Forward returns a stand-in for an attached address, for a host whose program knows nothing of proxies. It lasts until ctx ends.
func (p *Proxy) Forward(ctx context.Context, host, address string) (string, error) {
	from, to, ok := p.network.ends(host, address)
	if !ok {
		return "", fmt.Errorf("%s or %s is not on the network", host, address)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer client.Close()
				if c, err := p.call(ctx, from, to, address); err == nil {
					defer c.server.Close()
					p.join(ctx, c, client, client)
				}
			}()
		}
	}()
	return listener.Addr().String(), nil
}

// A call is the server's half of a connection.
type call struct {
	server      net.Conn
	there, back *path
}

func (p *Proxy) call(ctx context.Context, from, to Host, address string) (c call, err error) {
	c.there, c.back = p.network.path(from, to), p.network.path(to, from)
	if c.there.open(ctx.Done()) == nil || c.back.open(ctx.Done()) == nil {
		return c, ctx.Err()
	}
	time.Sleep(c.there.delay + c.back.delay) // TCP's own handshake
	c.server, err = dial(ctx, address, len(c.there.pacers) > 0, p.network.Coarse)
	return c, err
}

// join carries a call both ways, until either end hangs up. sent is what the client sends.
func (p *Proxy) join(ctx context.Context, c call, client net.Conn, sent io.Reader) {
	if tcp, ok := client.(*net.TCPConn); ok && len(c.there.pacers) > 0 {
		_ = tcp.SetReadBuffer(2 * limitedWindow) // loopback's 64 KiB segments must still fit
	}
	ctx, hangUp := context.WithCancel(ctx)
	go func() { p.carry(ctx, c.there, sent, c.server); hangUp() }()
	go func() { p.carry(ctx, c.back, c.server, client); hangUp() }()
	<-ctx.Done()
}

func dial(ctx context.Context, address string, limited, coarse bool) (net.Conn, error) {
	d, times := net.Dialer{}, 1
	if coarse {
		times = coarseTimes
	}
	if limited {
		d.Control = func(_, _ string, c syscall.RawConn) (err error) {
			return errors.Join(c.Control(func(fd uintptr) {
				err = errors.Join(
					syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, times*limitedSegment),
					syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, times*limitedWindow))
			}), err)
		}
	}
	return d.DialContext(ctx, "tcp", address)
}

// A packet is bytes on their way. One without data is the sender's hang-up.
type packet struct {
	data   []byte
	buffer *[largeBuffer]byte // to put back, if data lies in one
	due    time.Time
}

// carry moves bytes along a path until the sender's hang-up has arrived, the
// receiver has gone or ctx ends.
func (p *Proxy) carry(ctx context.Context, way *path, from io.Reader, to io.Writer) {
	inFlight := make(chan packet, 32)
	go p.send(ctx, way, from, inFlight)
	for pk := range inFlight {
		time.Sleep(time.Until(pk.due))
		if pk.data == nil {
			return
		}
		_, err := to.Write(pk.data)
		if pk.buffer != nil {
			p.buffers.Put(pk.buffer)
		}
		if err != nil {
			return
		}
	}
}

// send reads what the sender writes, no faster than the path's links allow.
func (p *Proxy) send(ctx context.Context, way *path, from io.Reader, inFlight chan<- packet) {
	defer close(inFlight)
	small, busy := make([]byte, smallBuffer), false
	var owed time.Duration
	for {
		var pk packet
		room := small
		if busy {
			pk.buffer, _ = p.buffers.Get().(*[largeBuffer]byte)
			room = pk.buffer[:]
		}
		if !p.network.now.Load().unlimited || p.network.now.Load().frozen {
			for _, link := range way.links() {
				room = room[:min(len(room), link.turnBytes())]
			}
		}
		asked := time.Now()
		n, err := from.Read(room)
		busy = n >= smallBuffer && len(room) >= smallBuffer
		now := way.open(ctx.Done())
		if now == nil {
			return
		}
		if !now.unlimited {
			// Time spent waiting for the sender, or behind a cut, was not this machine's doing.
			owed = way.cross(n, owed-time.Since(asked))
			if n < len(room) {
				owed = 0 // nothing more was waiting
			}
		}
		pk.due = time.Now().Add(way.delay)
		if n > 0 && pk.buffer != nil {
			pk.data = room[:n]
		} else if n > 0 {
			pk.data = append([]byte(nil), room[:n]...)
		}
		select {
		case inFlight <- pk:
		case <-ctx.Done():
			return
		}
		if n == 0 && err != nil {
			return
		}
	}
}

// cross waits for n bytes to pass every link of the path, and counts them. It returns how much too late it woke.
func (p *path) cross(n int, owed time.Duration) (late time.Duration) {
	var sent time.Time
	for _, link := range p.links() {
		if t := link.book(n, owed); t.After(sent) {
			sent = t
		}
	}
	if !sent.IsZero() {
		time.Sleep(time.Until(sent))
		late = time.Since(sent)
	}
	for _, c := range p.counters {
		c.Add(int64(n))
	}
	return late
}
