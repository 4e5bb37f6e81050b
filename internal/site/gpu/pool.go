package gpu

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A Pool is the devices that a machine lends. It is safe for concurrent use, and a nil one is empty.
type Pool struct {
	dev    string // the folder of their files
	driver map[string]string
	size   int
	room   *semaphore.Weighted

	mu   sync.Mutex
	free []card
}

// Size is how many it has, free or not.
func (p *Pool) Size() int {
	if p == nil {
		return 0
	}
	return p.size
}

// Mounts has the driver's files, by where jobs find them. The pool must not be empty.
func (p *Pool) Mounts() map[string]string { return p.driver }

// devices lists the files that a program needs to use some cards.
func (p *Pool) devices(cards []card) []string {
	paths := []string{filepath.Join(p.dev, "nvidiactl"), filepath.Join(p.dev, "nvidia-uvm")}
	for _, c := range cards {
		paths = append(paths, filepath.Join(p.dev, "nvidia"+c.Minor))
	}
	return paths
}

// A Lease is the devices of one job.
type Lease struct {
	pool  *Pool
	cards []card
}

// Take waits until n devices are free.
func (p *Pool) Take(ctx context.Context, n int) (*Lease, error) {
	if n > p.Size() {
		return nil, fmt.Errorf("this machine lends %d GPUs, and the job needs %d", p.Size(), n)
	}
	if err := p.room.Acquire(ctx, int64(n)); err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	l := &Lease{p, slices.Clone(p.free[:n])}
	p.free = p.free[n:]
	return l, nil
}

// Release gives the devices back, once no program can use them. l may be nil.
func (l *Lease) Release() {
	if l == nil {
		return
	}
	l.pool.mu.Lock()
	defer l.pool.mu.Unlock()
	l.pool.free = slices.Concat(l.cards, l.pool.free) // first, so that the next job can use the same sandbox
	l.pool.room.Release(int64(len(l.cards)))
	l.cards = nil
}

// Devices lists the machine's files that the job must see in /dev.
func (l *Lease) Devices() []string { return l.pool.devices(l.cards) }

// Env names the devices by UUID, since their numbers depend on which of them a program can see.
func (l *Lease) Env() []string {
	var ids []string
	for _, c := range l.cards {
		ids = append(ids, c.UUID)
	}
	return []string{visible + "=" + strings.Join(ids, ","), fmt.Sprint("TESS_GPUS=", len(ids))}
}
