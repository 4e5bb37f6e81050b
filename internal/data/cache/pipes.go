package cache

import (
	"cmp"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
)

// A connection is added when each has this much asked of it: pipeStep for each that there is,
// up to pipeFull, which is about what Linux lets one connection have in flight.
const (
	pipeStep = 256 << 10
	pipeFull = 3 << 20
)

// pipes are the connections to one server. Each carries many runs at once, so it never waits
// for its next request and TCP treats it as one long transfer. A slow one is given less.
type pipes struct {
	open func(*pipe) *http.Client

	mu  sync.Mutex
	all []*pipe
}

// pipe is one HTTP/2 connection, made when it is first needed.
type pipe struct {
	client *http.Client
	reads  atomic.Int64
	asked  int64 // bytes of the runs on it
}

// take picks the connection for a run. give must follow.
func (p *pipes) take(bytes int64) *pipe {
	p.mu.Lock()
	defer p.mu.Unlock()
	var least *pipe
	if len(p.all) > 0 {
		least = slices.MinFunc(p.all, func(a, b *pipe) int { return cmp.Compare(a.asked, b.asked) })
	}
	if least == nil || least.asked >= min(int64(len(p.all))*pipeStep, pipeFull) {
		least = &pipe{}
		least.client = p.open(least)
		p.all = append(p.all, least)
	}
	least.asked += bytes
	return least
}

// give ends a run. A suspect connection gets no more, and closes once it has been idle for a while.
func (p *pipes) give(used *pipe, bytes int64, suspect bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	used.asked -= bytes
	if suspect {
		p.all = slices.DeleteFunc(p.all, func(other *pipe) bool { return other == used })
		used.client.CloseIdleConnections()
	}
}

func (p *pipes) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, pipe := range p.all {
		pipe.client.CloseIdleConnections()
	}
}
