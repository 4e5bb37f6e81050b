package sandbox

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// No signal ends a process whose request a hung file system has taken. It runs no more of its own code, so it is left behind
// with its sandbox. The waits are counted in ticks, so that a machine which was frozen gives up on nothing.

const (
	killTick = 100 * time.Millisecond
	// killTicks is how long killed processes get for the next of them to end.
	killTicks = 300
)

var errStuck = errors.New("a process did not end when it was killed, as when a file system of this machine hangs")

// endAll kills whatever is left of a program, and reports whether all has ended.
func (k *supervisor) endAll(r *trace.Run, gone <-chan struct{}, patience int) bool {
	for left := patience; left > 0; {
		if r.Lasts() {
			k.killAll()
		}
		select {
		case <-gone:
			return true
		case <-r.Reaped:
			left = patience
		case <-time.After(killTick):
			left--
		}
	}
	return false
}

// kill ends the running program, or else the wait for it: the supervisor may hang too, as it starts or measures one.
// It reports whether done was closed in time.
func (c *Sandbox) kill(done <-chan struct{}) bool {
	_ = c.link.send(order{Signal: unix.SIGKILL}) // if the supervisor is gone, receive says so
	if closedWithin(done, new(2*c.killTicks), killTick) {
		return true
	}
	c.link.close()
	return false
}
