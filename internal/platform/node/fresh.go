package node

import (
	"context"
	"sync"

	"example.org/tess/api"
)

// polls numbers the watch loop's calls. The leader answers each from a state that has every change acknowledged before it.
type polls struct {
	mu    sync.Mutex
	begun uint64
	// awaited has a channel for each call that somebody waits for, which is closed when it or a later one is answered.
	awaited map[uint64]chan struct{}
	// cutShort ends the last call, if the leader was asked to hold that.
	cutShort func()
}

// begin numbers a call, and reports whether somebody waits for its answer. If nobody does, the first who waits for the next calls cutShort.
func (p *polls) begin(cutShort func()) (number uint64, wanted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.begun++
	if p.cutShort, wanted = cutShort, p.awaited[p.begun] != nil; wanted {
		p.cutShort = nil
	}
	return p.begun, wanted
}

func (p *polls) answer(number uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for earlier, answered := range p.awaited {
		if earlier <= number {
			close(answered)
			delete(p.awaited, earlier)
		}
	}
}

func (p *polls) next() (answered <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.awaited == nil {
		p.awaited = map[uint64]chan struct{}{}
	}
	if p.awaited[p.begun+1] == nil {
		p.awaited[p.begun+1] = make(chan struct{})
		if p.cutShort != nil {
			p.cutShort()
		}
	}
	return p.awaited[p.begun+1]
}

// FreshDirectory waits for a directory that has every change made before the call. With a leader that takes one or two round trips.
// Only such a directory shows that the grid has no further server.
func (n *Node) FreshDirectory(ctx context.Context) (*api.Directory, error) {
	select {
	case <-n.polls.next():
		return n.Directory(), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
