package cache

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/node"
)

// formerOwners is how many of the caches after a file's owner are asked for it before an origin.
const formerOwners = 2

var errOtherView = errors.New("caches disagree on who is a member")

// members knows the region's caches and which of them are alive. They learn both from each
// other, so they agree and take over for each other without the matchmakers.
type members struct {
	node      *node.Node
	client    *http.Client
	unfit     func() bool
	adopted   chan struct{}
	writeNote func(http.Header)
	readNote  func(_ http.Header, answer bool) note

	mu    sync.Mutex
	view  *view
	peers map[string]*peer
}

// view is an immutable list of members.
type view struct {
	list *api.Directory
	id   uint64 // equal for lists that give the same owners
	// ctx ends when a view with another id is adopted.
	ctx    context.Context
	cancel context.CancelFunc
}

func newMembers(n *node.Node, client *http.Client, unfit func() bool) *members {
	m := &members{node: n, client: client, unfit: unfit, adopted: make(chan struct{}, 1), peers: map[string]*peer{}}
	m.writeNote, m.readNote = func(http.Header) {}, func(http.Header, bool) note { return note{} }
	m.adopt(n.Directory())
	return m
}

func (m *members) current() *view {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.view
}

// adopt takes d's caches of this region as the members, if d is newer.
func (m *members) adopt(d *api.Directory) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.view != nil && d.GetEpoch() <= m.view.list.GetEpoch() {
		return
	}
	next := &view{list: &api.Directory{Epoch: d.GetEpoch(), Nodes: d.Servers(api.Role_ROLE_CACHE, m.node.Region)}}
	var text strings.Builder
	for _, n := range next.list.GetNodes() {
		fmt.Fprintf(&text, "%q %d %t\n", n.GetName(), n.GetCapacityBytes(), n.GetDraining())
	}
	next.id = content.Key(text.String())
	if m.view != nil && m.view.id == next.id {
		next.ctx, next.cancel = m.view.ctx, m.view.cancel
	} else {
		if m.view != nil {
			m.view.cancel()
		}
		next.ctx, next.cancel = context.WithCancel(context.Background())
	}
	m.view = next
	signal(m.adopted)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (m *members) around(file uint64) (owner *api.Node, former []*api.Node) {
	return m.aroundIn(m.current(), file)
}

// aroundIn returns the file's owner if that is another cache. If it is this one, it returns
// the caches that may have owned the file before.
func (m *members) aroundIn(v *view, file uint64) (owner *api.Node, former []*api.Node) {
	order := content.Owners(file, v.list.GetNodes())
	m.mu.Lock()
	defer m.mu.Unlock()
	owned := false
	for _, n := range order {
		p := m.peers[n.GetName()]
		switch {
		case n.GetName() == m.node.Name:
			owned = true
		case !owned && (p == nil || !p.gone):
			return n, nil
		case owned && (p == nil || !p.doubted) && (len(former) < formerOwners || n.GetDraining()):
			former = append(former, n)
		}
	}
	return nil, former
}

// trustedBefore lists the members that are not in doubt and whose names come before this cache's.
func (m *members) trustedBefore() []*api.Node {
	return slices.DeleteFunc(m.matching(func(p *peer) bool { return !p.doubted }), func(n *api.Node) bool { return n.GetName() >= m.node.Name })
}

// matching lists some of the other members.
func (m *members) matching(is func(*peer) bool) (peers []*api.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.view.list.GetNodes() {
		if p := m.peers[n.GetName()]; p != nil && is(p) {
			peers = append(peers, n)
		}
	}
	return peers
}

// run follows the directory, and keeps one goroutine watching each other member.
func (m *members) run(ctx context.Context) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // or a panic would wait for the others for ever
	defer func() { m.current().cancel() }()
	for {
		changed := m.node.Changed()
		m.adopt(m.node.Directory())
		m.mu.Lock()
		for _, n := range m.view.list.GetNodes() {
			if name := n.GetName(); name != m.node.Name && m.peers[name] == nil {
				p := &peer{probe: make(chan struct{}, 1)}
				m.peers[name] = p
				watching.Go(func() { m.watch(ctx, name, p) })
			}
		}
		m.mu.Unlock()
		select {
		case <-changed:
		case <-m.adopted:
		case <-ctx.Done():
			return nil
		}
	}
}
