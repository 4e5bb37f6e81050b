package relay

import (
	"cmp"
	"container/heap"
	"context"
	"sync"
)

// carriers is how many parked outputs go to the stores at once.
const carriers = 16

// awaitTurn returns once an output may be carried. Only the head of the line waits for a carrier and for the link, so no small one
// is behind many large ones there.
func (rt *returner) awaitTurn(ctx context.Context, size int64, failures int) (_ context.Context, done func(), _ error) {
	if err := rt.line.enter(ctx, size, failures); err != nil {
		return nil, nil, err
	}
	defer rt.line.leave()
	select {
	case rt.turns <- struct{}{}:
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	ctx, crossed, err := rt.crossings.Await(ctx, rt.linked(), size, func() {})
	if err != nil {
		<-rt.turns
		return nil, nil, err
	}
	return ctx, func() { crossed(); <-rt.turns }, nil
}

// A line is a lock that goes to the smallest output next. Sizes differ a thousandfold, so most jobs then commit in a small part of the time
// that the link needs for all. The last ends no later, since outputs are parked only during a cut. One that has failed more often goes behind
// the others, or small ones that cannot be carried would take every turn. The zero line is ready for use.
type line struct {
	mu      sync.Mutex
	held    bool
	waiting places
}

type place struct {
	failures int
	size     int64
	left     <-chan struct{}
	turn     chan struct{} // it is taken by a receive
}

type places []place

func (p places) Len() int      { return len(p) }
func (p places) Swap(i, j int) { p[i], p[j] = p[j], p[i] }
func (p *places) Push(x any)   { *p = append(*p, x.(place)) }

func (p places) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(p[i].failures, p[j].failures), cmp.Compare(p[i].size, p[j].size)) < 0
}

func (p *places) Pop() any {
	last := (*p)[len(*p)-1]
	*p = (*p)[:len(*p)-1]
	return last
}

// enter waits for the lock. Unless it fails, leave must follow.
func (l *line) enter(ctx context.Context, size int64, failures int) error {
	l.mu.Lock()
	if !l.held {
		l.held = true
		l.mu.Unlock()
		return nil
	}
	own := place{failures: failures, size: size, left: ctx.Done(), turn: make(chan struct{})}
	heap.Push(&l.waiting, own)
	l.mu.Unlock()
	select {
	case <-own.turn:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// leave hands it to the first that still waits.
func (l *line) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.waiting) > 0 {
		next := heap.Pop(&l.waiting).(place)
		select {
		case next.turn <- struct{}{}:
			return
		case <-next.left:
		}
	}
	l.held = false
}
