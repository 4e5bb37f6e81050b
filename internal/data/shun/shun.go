// Package shun remembers which servers have failed, so that callers try them last until they answer again.
package shun

import (
	"context"
	"net/http"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/dial"
)

const (
	// forgetAfter ends the probing of a server that may have left the grid.
	forgetAfter = 10 * time.Minute
	// probeWait is long, since giving up would only cost a busy server another handshake.
	probeWait = 30 * time.Second
)

// List is safe for concurrent use.
type List struct {
	client  *http.Client
	ctx     context.Context
	cancel  context.CancelFunc
	probing sync.WaitGroup

	mu      sync.Mutex
	shunned map[string]bool
}

// New returns an empty list that probes servers with client.
func New(client *http.Client) *List {
	ctx, cancel := context.WithCancel(context.Background())
	return &List{client: client, ctx: ctx, cancel: cancel, shunned: map[string]bool{}}
}

// Close stops the probes.
func (l *List) Close() {
	l.mu.Lock()
	l.cancel()
	l.mu.Unlock()
	l.probing.Wait()
}

// Add shuns a server for atLeast, and then until it answers /healthz, which is tried at most gap apart.
func (l *List) Add(address string, atLeast, gap time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.shunned[address] || l.ctx.Err() != nil {
		return
	}
	l.shunned[address] = true
	l.probing.Go(func() {
		ctx, cancel := context.WithTimeout(l.ctx, forgetAfter)
		defer cancel()
		select {
		case <-time.After(atLeast):
		case <-ctx.Done():
		}
		for failures := 1; !l.healthy(ctx, address) && dial.Pause(ctx, failures, gap) == nil; failures++ {
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.shunned, address)
	})
}

func (l *List) healthy(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeWait)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+address+"/healthz", nil)
	if err != nil {
		return false
	}
	resp, err := l.client.Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}

// Has reports whether a server is shunned.
func (l *List) Has(address string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.shunned[address]
}

// Last moves the shunned servers to the end of nodes, which otherwise keep their order.
func (l *List) Last(nodes []*api.Node) []*api.Node {
	l.mu.Lock()
	defer l.mu.Unlock()
	var last []*api.Node
	first := nodes[:0]
	for _, n := range nodes {
		if l.shunned[n.GetAddress()] {
			last = append(last, n)
		} else {
			first = append(first, n)
		}
	}
	return append(first, last...)
}
