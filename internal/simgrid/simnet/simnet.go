// Package simnet is a network in memory, on which every wait is one that testing/synctest can skip.
//
// Hosts are joined by links that have a rate, a delay, a queue and a share of lost packets. Connections behave as TCP's do in what
// servers can feel: they start slowly, back off at a loss, fill the queues that they share with others, and stall across a cut.
package simnet

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"
)

// A Link carries packets one way. Once it is in use, change it only within Net.Change.
type Link struct {
	Rate   float64 // bytes a second; 0 is no limit
	Delay  time.Duration
	Queue  time.Duration // the longest wait for the link, past which packets are dropped; 0 is no limit
	Loss   float64       // the share of packets that are lost besides
	Narrow bool          // it drops all that are of full size, as a wrong MTU does

	Carried int64 // bytes so far
	free    time.Time
}

func (l Link) String() string {
	return fmt.Sprintf("%g bytes a second, a delay of %v, a queue of %v and a loss of %g", l.Rate, l.Delay, l.Queue, l.Loss)
}

// A Net joins hosts. Its lock is never held during a wait.
type Net struct {
	route func(from, to string) []*Link

	mu        sync.Mutex
	rand      *rand.Rand
	cut       func(from, to string) bool
	hosts     map[netip.Addr]*Host // the last to have booted at each
	listeners map[netip.AddrPort]*listener
}

// New returns a network whose packets cross the links that route names for two hosts. Call it inside the bubble.
func New(seed uint64, route func(from, to string) []*Link) *Net {
	return &Net{route: route, rand: rand.New(rand.NewPCG(seed, 0)), hosts: map[netip.Addr]*Host{}, listeners: map[netip.AddrPort]*listener{}}
}

// Change calls do while no packet is being sent.
func (n *Net) Change(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

// Cut drops all packets between the hosts for which cut is true, in either order. nil heals.
func (n *Net) Cut(cut func(from, to string) bool) { n.Change(func() { n.cut = cut }) }

func (n *Net) passes(from, to *Host) bool {
	return !from.off && !to.off && (n.cut == nil || !n.cut(from.name, to.name) && !n.cut(to.name, from.name))
}

// carry queues some packets on a path. It returns how long they take, and whether any is lost.
func (n *Net) carry(path []*Link, size int) (took time.Duration, lost bool) {
	now := time.Now()
	for _, l := range path {
		wait := max(l.free.Sub(now), 0)
		if took += wait + l.Delay; l.Queue > 0 && wait > l.Queue {
			lost = true
			continue
		}
		if l.Carried += int64(size); l.Rate > 0 {
			sending := time.Duration(float64(size) / l.Rate * float64(time.Second))
			l.free, took = now.Add(wait+sending), took+sending
		}
		lost = lost || l.Loss > 0 && n.rand.Float64() > math.Pow(1-l.Loss, math.Ceil(float64(size)/packet))
	}
	return took, lost
}

// latency is how long an acknowledgement takes on a path, now and at best.
func latency(path []*Link) (now, least time.Duration) {
	for _, l := range path {
		now, least = now+max(time.Until(l.free), 0)+l.Delay, least+l.Delay
	}
	return now, least
}

// A Host is one life of a process on a machine of its own. Once it has been killed it can never send again.
type Host struct {
	net       *Net
	name      string
	ip        netip.Addr
	dead, off bool
	thaws     time.Time
	port      uint16
	conns     []*conn
}

// keepAlive is how often Go probes an idle connection, and so how soon it learns that a machine has restarted.
const keepAlive = 15 * time.Second

// Boot starts a host, or the next life of one that has been killed or has lost its power.
func (n *Net) Boot(name string, ip netip.Addr) *Host {
	n.mu.Lock()
	defer n.mu.Unlock()
	if last := n.hosts[ip]; last != nil && last.off {
		time.AfterFunc(time.Duration(n.rand.Int64N(int64(keepAlive))), func() {
			n.Change(func() {
				for _, c := range slices.Clone(last.conns) {
					c.peer.fail(syscall.ECONNRESET)
				}
			})
		})
	}
	n.hosts[ip] = &Host{net: n, name: name, ip: ip}
	return n.hosts[ip]
}

// Kill closes the host's sockets, as its kernel would.
func (h *Host) Kill() { h.end(false) }

// PowerOff silences the host. Its peers learn nothing until it has booted again.
func (h *Host) PowerOff() { h.end(true) }

// Mute is the first half of PowerOff: nothing more leaves the host. It wakes nothing, so it may be called from outside the bubble.
func (h *Host) Mute() { h.net.Change(func() { h.off = true }) }

// Freeze has the host read and send nothing for a time, as if its process were stopped. Its kernel still takes connections and bytes.
func (h *Host) Freeze(length time.Duration) {
	h.net.Change(func() { h.thaws = time.Now().Add(length) })
}

func (h *Host) frozen() bool { return !h.dead && time.Now().Before(h.thaws) }

func (h *Host) end(off bool) {
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	h.dead, h.off = true, h.off || off
	h.closeAll(off)
}

// Reset breaks a host's connections at both ends, as a firewall may.
func (n *Net) Reset(ip netip.Addr) {
	n.Change(func() {
		for _, c := range n.hosts[ip].conns {
			c.fail(syscall.ECONNRESET)
			c.peer.fail(syscall.ECONNRESET)
		}
	})
}

// CloseAll closes the host's sockets, as the exec of another program would.
func (h *Host) CloseAll() { h.net.Change(func() { h.closeAll(false) }) }

func (h *Host) closeAll(off bool) {
	for _, l := range h.net.listeners {
		if l.host == h {
			l.close()
		}
	}
	for _, c := range slices.Clone(h.conns) {
		if off {
			c.fail(net.ErrClosed)
		} else {
			c.close()
		}
	}
}

// DialContext is that of a net.Dialer, for an address of numbers.
func (h *Host) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	failed := func(err error) (net.Conn, error) { return nil, &net.OpError{Op: "dial", Net: network, Err: err} }
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return failed(err)
	}
	for again := time.Second; ; again *= 2 {
		wait, answered, err := h.knock(to.Addr())
		if err != nil {
			return failed(err)
		} else if !answered {
			wait = again
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return failed(ctx.Err())
		}
		if answered {
			c, err := h.connect(to)
			if err != nil {
				return failed(err)
			}
			return c, nil
		}
	}
}

func (h *Host) knock(ip netip.Addr) (took time.Duration, answered bool, _ error) {
	n := h.net
	n.mu.Lock()
	defer n.mu.Unlock()
	to := n.hosts[ip]
	if h.dead {
		return 0, false, syscall.ENETDOWN
	} else if to == nil || !n.passes(h, to) {
		return 0, false, nil
	}
	there, lostThere := n.carry(n.route(h.name, to.name), header)
	back, lostBack := n.carry(n.route(to.name, h.name), header)
	return there + back, !lostThere && !lostBack, nil
}

func (h *Host) connect(to netip.AddrPort) (*conn, error) {
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	l := h.net.listeners[to]
	if l == nil || h.dead || len(l.waiting) == cap(l.waiting) {
		return nil, syscall.ECONNREFUSED
	}
	const firstPort = 1 << 15
	h.port++
	near, far := join(h, netip.AddrPortFrom(h.ip, h.port|firstPort), l.host, to)
	l.waiting <- far
	return near, nil
}

// Listen is that of a net.ListenConfig, for an address of the host's own.
func (h *Host) Listen(_ context.Context, network, address string) (net.Listener, error) {
	const backlog = 4096
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	at, err := netip.ParseAddrPort(address)
	switch {
	case err != nil:
	case at.Addr() != h.ip || h.dead:
		err = fmt.Errorf("%s on %s: %w", address, h.name, syscall.EADDRNOTAVAIL)
	case h.net.listeners[at] != nil:
		err = syscall.EADDRINUSE
	default:
		h.net.listeners[at] = &listener{host: h, at: at, waiting: make(chan *conn, backlog)}
		return h.net.listeners[at], nil
	}
	return nil, &net.OpError{Op: "listen", Net: network, Err: err}
}

type listener struct {
	host    *Host
	at      netip.AddrPort
	waiting chan *conn
}

func (l *listener) Accept() (net.Conn, error) {
	if c, ok := <-l.waiting; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.host.net.Change(l.close)
	return nil
}

func (l *listener) close() {
	if all := l.host.net.listeners; all[l.at] == l {
		delete(all, l.at)
		close(l.waiting)
		for c := range l.waiting {
			c.close()
		}
	}
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.at) }
