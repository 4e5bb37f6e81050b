package sealed

import (
	"context"
	"time"
)

// maxIdle is how many unused connections are kept to each cache.
const maxIdle = 256

// A pool holds the unused connections to one cache. It makes new ones one at a time, so a burst
// of short reads shares the first few and does not leave the cache with a connection for each.
type pool struct {
	idle    chan *conn
	dialing chan struct{}
}

func newPool() *pool {
	return &pool{idle: make(chan *conn, maxIdle), dialing: make(chan struct{}, 1)}
}

// get returns an unused connection, or one from dial. It waits for another's dial for at most wait,
// so that requests find a silent cache out together, and not in turn.
func (p *pool) get(ctx context.Context, wait time.Duration, dial func() (*conn, error)) (_ *conn, reused bool, err error) {
	select {
	case c := <-p.idle:
		return c, true, nil
	default:
	}
	select {
	case c := <-p.idle:
		return c, true, nil
	case p.dialing <- struct{}{}:
		defer func() { <-p.dialing }()
	case <-time.After(wait):
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
	c, err := dial()
	return c, false, err
}

func (p *pool) put(c *conn) {
	select {
	case p.idle <- c:
	default:
		c.raw.Close()
	}
}

// drop closes the unused connections.
func (p *pool) drop() {
	for {
		select {
		case c := <-p.idle:
			c.raw.Close()
		default:
			return
		}
	}
}
