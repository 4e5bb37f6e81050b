package cache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/node"
)

const (
	// membersPath takes a cache's list of members as an api.Directory, and answers with the newer of two.
	membersPath    = "/v1/members"
	maxMembersSize = 1 << 20
	// formerOwners is how many of the caches after the owner are asked before an origin.
	formerOwners = 2
)

var errOtherView = errors.New("caches disagree on who is a member")

// members knows the region's caches and which of them are alive. They learn both from each
// other, so they agree and take over for each other without the matchmakers.
type members struct {
	node       *node.Node
	client     *http.Client
	diskFailed func() bool
	adopted    chan struct{}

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

type peer struct {
	probe        chan struct{}
	failures     int
	failingSince time.Time
	// slowest is how long its answers have lately taken at worst.
	slowest time.Duration
	// doubted is set when a read from it has failed, until it next answers a probe.
	doubted bool
	// gone is set after an absence too long to wait out. It takes two failed probes, since
	// one may only mean that this process was frozen.
	gone bool
}

// A peer that refuses probes is dead or restarting, and is gone after a reader's patience.
// One that is silent may only be overloaded, and taking over from it would add to the load.
// So a probe waits for half a lease, at least minProbeWait, and slowFactor times the slowest answer.
const (
	minProbeWait = 3 * time.Second
	slowFactor   = 8
	slowDecay    = 0.98 // with each answer
)

func newMembers(n *node.Node, client *http.Client, diskFailed func() bool) *members {
	m := &members{node: n, client: client, diskFailed: diskFailed, adopted: make(chan struct{}, 1), peers: map[string]*peer{}}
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
func (m *members) trustedBefore() (before []*api.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.view.list.GetNodes() {
		if p := m.peers[n.GetName()]; p != nil && !p.doubted && n.GetName() < m.node.Name {
			before = append(before, n)
		}
	}
	return before
}

// doubt brings a peer's next probe forward, and does without its copies until it answers.
func (m *members) doubt(n *api.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.peers[n.GetName()]; p != nil {
		p.doubted = true
		signal(p.probe)
	}
}

// run follows the directory, and keeps one goroutine watching each other member.
func (m *members) run(ctx context.Context) error {
	var watching sync.WaitGroup
	defer watching.Wait()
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

func (m *members) watch(ctx context.Context, name string, p *peer) {
	for {
		m.mu.Lock()
		list := m.view.list
		if list.Node(name) == nil {
			delete(m.peers, name)
			m.mu.Unlock()
			return
		}
		wait := max(m.node.Directory().Lease()/2, minProbeWait, min(slowFactor*p.slowest, time.Minute))
		m.mu.Unlock()
		patience, began := cacheclient.Patience(m.node.Directory()), time.Now()
		err := m.exchange(ctx, list.Node(name).GetAddress(), list, wait)
		if ctx.Err() != nil {
			return
		}
		m.note(name, p, err, began, patience)
		select {
		case <-time.After(min(patience/4, time.Second)):
		case <-p.probe:
		case <-ctx.Done():
		}
	}
}

func (m *members) note(name string, p *peer, err error, began time.Time, patience time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil {
		p.failures, p.doubted, p.gone = 0, false, false
		p.slowest = max(time.Since(began), time.Duration(float64(p.slowest)*slowDecay))
		return
	}
	p.doubted = true
	if p.failures++; p.failures == 1 {
		p.failingSince = began
	} else if !p.gone && time.Since(p.failingSince) > patience {
		p.gone = true
		m.node.Log.Warn("taking over from a cache", "cache", name, "error", err)
	}
}

func (m *members) exchange(ctx context.Context, address string, list *api.Directory, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	body, err := proto.Marshal(list)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+membersPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	resp, err := m.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered %s", resp.Status)
	}
	return m.adoptFrom(resp.Body)
}

func (m *members) adoptFrom(r io.Reader) error {
	body, err := io.ReadAll(io.LimitReader(r, maxMembersSize))
	if err != nil {
		return err
	}
	list := &api.Directory{}
	if err := proto.Unmarshal(body, list); err != nil {
		return err
	}
	if len(list.Servers(api.Role_ROLE_CACHE, m.node.Region)) == 0 {
		return errors.New("the list is another region's")
	}
	m.adopt(list)
	return nil
}

func (m *members) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := m.adoptFrom(r.Body); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	body, err := proto.Marshal(m.current().list)
	if err != nil || m.diskFailed() {
		http.Error(w, errDisk.Error(), http.StatusInsufficientStorage)
		return
	}
	_, _ = w.Write(body) // a caller that has gone will ask again
}
