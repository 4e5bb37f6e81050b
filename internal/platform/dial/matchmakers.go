package dial

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
)

const (
	// MatchmakerURL is the base URL for Connect clients that use [Dialer.Matchmakers].
	MatchmakerURL = "https://matchmaker.tess"
	// LeaderHeader carries the leader's address on a response that a follower forwarded.
	LeaderHeader = "Tess-Leader"
	// MatchmakerSilence is how long a matchmaker that is pinged may send nothing before its callers turn to another.
	// An election is over by then.
	MatchmakerSilence = 1800 * time.Millisecond

	// avoidFor outlasts a slow election. A member that leads is named by the others, and is called at once.
	avoidFor = 3 * MatchmakerSilence
	// dialWait is how long calls wait for one member's connection before another member is tried as well.
	dialWait = MatchmakerSilence / 2
)

// Matchmakers returns a transport that sends each request to the leader. When a member cannot be
// reached it tries the others until all have failed, so a request may arrive twice; every call of the API allows that.
//
// Calls share one dial to a member, and a slow dial is left to finish while the next member is tried. Where
// everything is slow, dials that were given up and made again for each call would keep each other from finishing.
func (d *Dialer) Matchmakers(addresses func() []string) http.RoundTripper {
	connect := func(ctx context.Context, address string) (connection, error) {
		t, raw := d.Control(api.Role_ROLE_MATCHMAKER, MatchmakerSilence), new(watched)
		t.TLSHandshakeTimeout, t.HTTP2.PingTimeout = 0, time.Hour
		t.IdleConnTimeout = 10 * time.Second // an idle connection is pinged, which a crowd would make costly
		t.DialContext = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
			raw.Conn, err = d.DialContext(ctx, network, address)
			return raw, err
		}
		conn, err := t.NewClientConn(ctx, "https", address)
		if err == nil {
			raw.watch(MatchmakerSilence)
		}
		return conn, err
	}
	return &lines{open: func() http.RoundTripper { return newFailover(addresses, connect) }}
}

type connection interface {
	http.RoundTripper
	Err() error
	InFlight() int
	Close() error
}

// A memberConn is the connection to one member, or the dial for it.
type memberConn struct {
	address string
	began   time.Time
	conn    connection // nil until the dial has succeeded
	leads   bool       // a follower said so during the dial
}

func (l *memberConn) up() bool { return l != nil && l.conn != nil && l.conn.Err() == nil }
func (l *memberConn) overdue() bool {
	return l != nil && l.conn == nil && time.Since(l.began) >= dialWait
}

type failover struct {
	addresses func() []string
	connect   func(ctx context.Context, address string) (connection, error)

	mu      sync.Mutex
	current string
	conns   map[string]*memberConn
	dialled chan struct{}        // closed and replaced when a dial ends
	failed  map[string]time.Time // when each last could not be reached
	reason  error                // of the last failure
}

func newFailover(addresses func() []string, connect func(context.Context, string) (connection, error)) *failover {
	return &failover{addresses: addresses, connect: connect, conns: map[string]*memberConn{}, dialled: make(chan struct{}), failed: map[string]time.Time{}}
}

func (f *failover) RoundTrip(r *http.Request) (*http.Response, error) {
	addresses, began, body := f.addresses(), time.Now(), r.Body
	for {
		l, err := f.await(r.Context(), addresses, began)
		if err != nil {
			if body != nil {
				body.Close()
			}
			return nil, err
		}
		req := r.Clone(r.Context())
		req.URL.Host, req.Host, req.Body = l.address, l.address, body
		resp, err := l.conn.RoundTrip(req)
		if err == nil {
			f.follow(addresses, l.address, resp)
			return resp, nil
		}
		if ended := context.Cause(r.Context()); ended != nil {
			if errors.Is(ended, context.DeadlineExceeded) && time.Since(began) > MatchmakerSilence {
				f.leave(addresses, l.address)
			}
			return nil, err
		}
		f.mu.Lock()
		f.fail(addresses, l, err)
		f.mu.Unlock()
		if body != nil && body != http.NoBody {
			if r.GetBody == nil {
				return nil, err
			}
			if body, err = r.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}

// await returns a connection that is up, unless every member has failed since the call began.
func (f *failover) await(ctx context.Context, addresses []string, began time.Time) (*memberConn, error) {
	if len(addresses) == 0 {
		return nil, errors.New("no matchmaker's address is known")
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for ctx.Err() == nil {
		if !slices.ContainsFunc(addresses, func(a string) bool { return f.failed[a].Before(began) }) {
			return nil, f.reason
		}
		l, dialled := f.pick(addresses), f.dialled
		if l.conn != nil {
			return l, nil
		}
		f.mu.Unlock()
		select {
		case <-dialled:
		case <-time.After(dialWait - time.Since(l.began)%dialWait):
		case <-ctx.Done():
		}
		f.mu.Lock()
	}
	return nil, ctx.Err()
}

// pick returns the current member's connection, which it dials if need be. The caller holds mu.
func (f *failover) pick(addresses []string) *memberConn {
	if f.current == "" {
		f.current = addresses[rand.IntN(len(addresses))]
	}
	if f.conns[f.current].overdue() {
		if i := slices.IndexFunc(addresses, func(a string) bool { return f.conns[a].up() }); i >= 0 {
			f.current = addresses[i]
		} else if next, hopeful := f.after(addresses); hopeful {
			f.current = next
		}
	}
	return f.dialIfDown(addresses, f.current)
}

// dialIfDown returns a member's connection, which it dials unless it is up or being dialled. The caller holds mu.
func (f *failover) dialIfDown(addresses []string, address string) *memberConn {
	l := f.conns[address]
	if l == nil || l.conn != nil && !l.up() {
		l = &memberConn{address: address, began: time.Now()}
		f.conns[l.address] = l
		go f.dial(addresses, l)
	}
	return l
}

func (f *failover) dial(addresses []string, l *memberConn) {
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	conn, err := f.connect(ctx, l.address)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		f.fail(addresses, l, fmt.Errorf("reach %s: %w", l.address, err))
	} else if l.conn = conn; l.leads || !f.conns[f.current].up() {
		f.current = l.address
	}
	close(f.dialled)
	f.dialled = make(chan struct{})
}

// fail gives up a connection, whose connection closes once it is idle. The caller holds mu.
func (f *failover) fail(addresses []string, l *memberConn, err error) {
	f.failed[l.address], f.reason = time.Now(), err
	if f.conns[l.address] != l {
		return
	}
	delete(f.conns, l.address)
	if f.current == l.address {
		f.current, _ = f.after(addresses)
	}
}

// leave turns from a member that answers pings, and may answer nothing else. If it leads, the next one says so.
func (f *failover) leave(addresses []string, from string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.current == from {
		f.current, _ = f.after(addresses)
	}
}

// follow changes member as a response suggests, unless another request has already moved away from this one.
func (f *failover) follow(addresses []string, from string, resp *http.Response) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch leader := resp.Header.Get(LeaderHeader); {
	case f.current != from:
	case leader != "" && f.conns[leader].up():
		f.current = leader
	case leader != "": // the follower forwards meanwhile, which is quicker than waiting for the connection
		f.dialIfDown(addresses, leader).leads = true
	case resp.StatusCode == http.StatusServiceUnavailable: // it may be cut off from the others
		f.current, _ = f.after(addresses)
	}
}

// after picks the member to try next, passing over those that are slow to connect or have just failed, if any is neither. During
// an election all the others refuse, and going round to a frozen leader would cost the time to find it frozen again.
func (f *failover) after(addresses []string) (address string, hopeful bool) {
	next := slices.Index(addresses, f.current) + 1
	for i := range addresses {
		if other := addresses[(next+i)%len(addresses)]; time.Since(f.failed[other]) > avoidFor && !f.conns[other].overdue() {
			return other, true
		}
	}
	return addresses[next%len(addresses)], false
}

func (f *failover) CloseIdleConnections() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range f.conns {
		if l.up() && l.conn.InFlight() == 0 {
			_ = l.conn.Close() // nothing was in flight
		}
	}
}
