package tail

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// SettleTime is the longest that a restore's Look watches the leaders' calls. A leader at work sends something every second.
const SettleTime = 3 * time.Second

// calls are the open calls of Follow.
type calls struct{ open sync.Map }

type call struct {
	hangUp func()
	heard  atomic.Pointer[time.Time]

	worked, steady time.Time
}

func (cs *calls) begin(hangUp func()) (c *call, end func()) {
	c = &call{hangUp: hangUp}
	c.hear()
	cs.open.Store(c, true)
	return c, func() { cs.open.Delete(c) }
}

func (c *call) hear() { c.heard.Store(new(time.Now())) }

// works takes the time of a message from a leader in office, and reports whether that shows the leader to be alive.
// The first ones after a silence do not, since they may have waited for this store to wake.
func (c *call) works(now time.Time) bool {
	if now.Sub(c.worked) > SettleTime/2 {
		c.steady = now
	}
	c.worked = now
	return now.Sub(c.steady) >= SettleTime/4
}

func (cs *calls) list() (all []*call) {
	for key := range cs.open.Range {
		if c, ok := key.(*call); ok {
			all = append(all, c)
		}
	}
	return all
}

// settle reports whether a leader is at work. If none is, what a dead one has left on its way is not taken any more.
func (cs *calls) settle(ctx context.Context) (led bool) {
	began := time.Now()
	for ; len(cs.list()) > 0 && time.Since(began) < SettleTime; time.Sleep(SettleTime / 60) {
		// What comes at first may have waited for this store to wake.
		if ctx.Err() != nil || slices.ContainsFunc(cs.list(), func(c *call) bool { return c.heard.Load().Sub(began) > SettleTime/3 }) {
			return true
		}
	}
	cs.hangUp()
	return false
}

func (cs *calls) hangUp() {
	for _, c := range cs.list() {
		c.hangUp()
	}
}
