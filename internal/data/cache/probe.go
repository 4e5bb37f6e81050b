package cache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/cacheclient"
)

const (
	// membersPath is a probe. It takes a cache's list of members as an api.Directory, and answers with the newer of two.
	membersPath    = "/v1/members"
	maxMembersSize = 1 << 20
	// padHeader asks for an answer that fills the largest packet, since a way with a wrong MTU carries only small ones.
	padHeader, padLen = "Tess-Pad", 10_000
)

// peer is what probes have shown of another member. It is guarded by members.mu.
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
	// answered is set while its probes get an answer, if only that it has stepped aside.
	answered bool
	// called is when its own probe last came. While those come it is alive, and gets twice as many tries.
	called time.Time
}

var (
	errRefused   = errors.New("it answered")
	errSlowAside = fmt.Errorf("%w that it is slow, and has stepped aside", errRefused)
)

// A peer that refuses probes is dead or restarting, and is gone after a reader's patience.
// One that is silent may only be overloaded, and taking over from it would add to the load.
// So a probe waits for half a lease, at least minProbeWait, and slowFactor times the slowest answer.
const (
	minProbeWait = 3 * time.Second
	slowFactor   = 8
	slowDecay    = 0.98 // with each answer
)

// doubt brings a peer's next probe forward, and does without its copies until it answers.
func (m *members) doubt(n *api.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.peers[n.GetName()]; p != nil {
		p.doubted = true
		signal(p.probe)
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
		doubted := p.doubted
		m.mu.Unlock()
		patience, began := cacheclient.Patience(m.node.Directory()), time.Now()
		err := m.exchange(ctx, list.Node(name).GetAddress(), list, wait, doubted)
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
	p.answered = err == nil || errors.Is(err, errRefused)
	if err == nil {
		p.failures, p.doubted, p.gone = 0, false, false
		p.slowest = max(time.Since(began), time.Duration(float64(p.slowest)*slowDecay))
		return
	}
	p.doubted = true
	p.failures++
	if p.failures == 1 {
		p.failingSince = began
	}
	tries := 2
	if p.called.After(began) {
		tries *= 2
	}
	if !p.gone && (p.failures >= tries && time.Since(p.failingSince) > patience || errors.Is(err, errSlowAside)) {
		p.gone = true
		m.node.Log.Warn("taking over from a cache", "cache", name, "error", err)
	}
}

// unanswered reports whether there are other members, and all are gone without a word.
func (m *members) unanswered() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.peers {
		if p.answered || !p.gone {
			return false
		}
	}
	return len(m.peers) > 0
}

func (m *members) exchange(ctx context.Context, address string, list *api.Directory, wait time.Duration, padded bool) error {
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
	if m.writeNote(req.Header); padded {
		req.Header.Set(padHeader, "1")
	}
	resp, err := m.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if m.readNote(resp.Header, true).Slow {
		return errSlowAside
	}
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%w %s", errRefused, resp.Status)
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
	caller := m.readNote(r.Header, false).From
	m.mu.Lock()
	if p := m.peers[caller]; p != nil {
		p.called = time.Now()
	}
	m.mu.Unlock()
	m.writeNote(w.Header())
	if err := m.adoptFrom(r.Body); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	body, err := proto.Marshal(m.current().list)
	if err != nil || m.unfit() {
		http.Error(w, "the cache has stepped aside", http.StatusInsufficientStorage)
		return
	}
	if r.Header.Get(padHeader) != "" {
		w.Header().Set(padHeader, strings.Repeat("X", padLen)) // a letter that HTTP/2 does not compress
	}
	_, _ = w.Write(body) // a caller that has gone will ask again
}
