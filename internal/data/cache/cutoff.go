package cache

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
)

// A cache whose own way to an origin or store is broken connects through another of the region's. It stays its files' owner, and TLS
// ends at the server. If no other answers it either, it cannot tell who is cut off. It then lets its readers and the leader find out.

const (
	// detourPath turns a connection into one to the origin or store of that name.
	detourPath, detourProtocol = "/v1/detour/", "tess-detour/1"
	// detourAfter allows for a long round trip and a lost packet.
	detourAfter = 1500 * time.Millisecond
	detourPeers = 3
	// cutLooks is how many looks in a row, a patience apart, must find no way to a server and no peer.
	cutLooks = 3
)

// ways is what a cache knows of its ways out. All are by the server's name.
type ways struct {
	// suspects failed a run which no other could supply. Each has the number of looks that have not reached it.
	suspects sync.Map
	// detours has those that are reached through a peer, with true once a look has found no direct way either.
	detours sync.Map
	// mute has those to which a direct connection opened and then carried nothing, as with a wrong MTU, and when.
	mute sync.Map
}

// muteLeases is how long a way that was mute comes after the others.
const muteLeases = 20

// A sourceConn is a connection to an origin or a store.
type sourceConn struct {
	net.Conn
	ways   *ways
	server string
	direct bool
}

// wasMute has the next connection prefer the other way.
func (s *sourceConn) wasMute() {
	if s.direct {
		s.ways.mute.Store(s.server, time.Now())
	} else {
		s.ways.mute.Delete(s.server)
	}
}

func (c *Cache) muteWay(server string) bool {
	since, was := c.ways.mute.Load(server)
	return was && time.Since(since.(time.Time)) < muteLeases*c.node.Directory().Lease()
}

func (w *ways) missed(looks int) (names []string) {
	for name, n := range w.suspects.Range {
		if n.(int) >= looks {
			names = append(names, name.(string))
		}
	}
	slices.Sort(names)
	return names
}

func isSource(n *api.Node) bool {
	return n.GetRole() == api.Role_ROLE_ORIGIN || n.GetRole() == api.Role_ROLE_STORE
}

// connect takes the first way to a server that opens, and gives the direct one a start.
func (c *Cache) connect(ctx context.Context, network, address string) (_ net.Conn, err error) {
	nodes := c.node.Directory().GetNodes()
	i := slices.IndexFunc(nodes, func(n *api.Node) bool { return isSource(n) && n.GetAddress() == address })
	if i < 0 {
		return c.node.Dialer.DialContext(ctx, network, address)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	type way struct {
		conn   net.Conn
		err    error
		direct bool
	}
	name, opened, failed := nodes[i].GetName(), make(chan way), make(chan struct{})
	offer := func(w way) {
		select {
		case opened <- w:
		case <-ctx.Done():
			if w.err == nil {
				w.conn.Close()
			}
		}
	}
	start, mute := detourAfter, c.muteWay(name)
	if sure, _ := c.ways.detours.Load(name); sure == true || mute {
		start = 0
	}
	peers := c.members.matching(func(p *peer) bool { return p.answered })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	peers = peers[:min(len(peers), detourPeers)]
	go func() {
		if mute && len(peers) > 0 {
			select {
			case <-time.After(min(detourAfter, c.originPatience()/2)):
			case <-ctx.Done():
				return
			}
		}
		conn, err := c.node.Dialer.DialContext(ctx, network, address)
		offer(way{conn, err, true})
	}()
	for _, peer := range peers {
		go func() {
			select {
			case <-time.After(start):
			case <-failed:
			case <-ctx.Done():
				return
			}
			conn, err := c.node.Dialer.Upgrade(ctx, api.Role_ROLE_CACHE, peer.GetAddress(), detourPath+name, detourProtocol, c.node.Token(auth.Data))
			offer(way{conn, err, false})
		}()
	}
	for range 1 + len(peers) {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("connect to %s: %w", address, ctx.Err())
		case w := <-opened:
			if w.err == nil && !w.direct {
				c.ways.detours.LoadOrStore(name, false)
			}
			if w.err == nil {
				return &sourceConn{w.conn, &c.ways, name, w.direct}, nil
			} else if w.direct {
				err = w.err
				close(failed)
			}
		}
	}
	return nil, err
}

func (c *Cache) serveDetour(w http.ResponseWriter, r *http.Request) {
	target := c.node.Directory().Node(r.PathValue("server"))
	if !isSource(target) || auth.Caller(r.Context()).GetRegion() != c.node.Region {
		http.Error(w, "a cache connects only its own region's caches, and only to origins and stores", http.StatusForbidden)
		return
	}
	server, err := c.node.Dialer.DialContext(r.Context(), "tcp", target.GetAddress())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer server.Close()
	peer := dial.Upgraded(w, r, detourProtocol)
	if peer == nil {
		return
	}
	defer peer.Close()
	ended := make(chan struct{}, 2)
	go func() { _, _ = io.Copy(server, peer); ended <- struct{}{} }() // either end sees its connection close
	go func() { _, _ = io.Copy(peer, server); ended <- struct{}{} }()
	select {
	case <-ended:
	case <-r.Context().Done():
	}
}

func (c *Cache) upstreamOf(server *api.Node) *upstream {
	if server.GetRole() == api.Role_ROLE_STORE {
		return c.stores
	}
	return c.origins
}

// reaches reports whether a server gives any answer.
func (c *Cache) reaches(ctx context.Context, server *api.Node) bool {
	u, address := c.upstreamOf(server), server.GetAddress()
	signs := func() int64 { return u.failed.Heard(address) + u.source(address).reads.Load() }
	before := signs()
	_, _ = u.failed.Fetch(ctx, liveness.Request{Method: http.MethodGet, Address: address, Path: "/healthz"}, c.originPatience())
	return signs() != before
}

// watchWays follows the suspects and the detours, until each server is in direct reach again or has left.
func (c *Cache) watchWays(ctx context.Context) error {
	for {
		select {
		case <-time.After(c.patience()):
		case <-ctx.Done():
			return nil
		}
		var looking sync.WaitGroup
		for name, looks := range c.ways.suspects.Range {
			looking.Go(func() {
				if server := c.node.Directory().Node(name.(string)); server == nil || c.reaches(ctx, server) {
					c.ways.suspects.Delete(name)
				} else {
					c.ways.suspects.Store(name, looks.(int)+1)
				}
			})
		}
		for name := range c.ways.detours.Range {
			looking.Go(func() { c.reviewDetour(ctx, name.(string)) })
		}
		looking.Wait()
		c.ail(stranded, c.whyStranded())
	}
}

func (c *Cache) reviewDetour(ctx context.Context, name string) {
	if c.muteWay(name) {
		return
	}
	if server := c.node.Directory().Node(name); server != nil {
		ctx, cancel := context.WithTimeout(ctx, c.originPatience())
		defer cancel()
		conn, err := c.node.Dialer.DialContext(ctx, "tcp", server.GetAddress())
		if err != nil {
			c.ways.detours.Store(name, true)
			return
		}
		conn.Close()
		c.upstreamOf(server).source(server.GetAddress()).close()
	}
	c.ways.detours.Delete(name)
}

// whyStranded says why another cache may do better, if no peer answers. One whose probes still arrive says what it misses itself.
func (c *Cache) whyStranded() string {
	if !c.members.unanswered() {
		return ""
	}
	callers := c.callers.fresh()
	for _, name := range c.ways.missed(cutLooks) {
		if len(callers) == 0 || slices.ContainsFunc(callers, func(n note) bool { return !slices.Contains(n.Misses, name) }) {
			return fmt.Sprintf("it cannot reach the %s %s, nor any other cache", c.node.Directory().Node(name).GetRole().Word(), name)
		}
	}
	return ""
}

func (c *Cache) detourProblems() (problems []string) {
	for name, sure := range c.ways.detours.Range {
		if sure == true {
			problems = append(problems, fmt.Sprintf("it cannot reach the %s %s but through another cache", c.node.Directory().Node(name.(string)).GetRole().Word(), name))
		}
	}
	slices.Sort(problems)
	return problems
}
