package stripe

import (
	"sync"
	"time"
)

// Lanes are for a path that one connection cannot fill. On a link that is full they gain nothing, and only take the shares of other
// connections, among them those on which a region gets its work. A full link shows as a queue, which lengthens the round trip.
// So while that stays longer than the path's shortest, an upload's lanes pause, down to one. They resume one by one when it is not.
//
// A sender that goes through a proxy sees only the way to that, and a link that drops packets without queuing them shows nothing.

const (
	// fullQueue is the delay in queues at which a link counts as full.
	fullQueue = 25 * time.Millisecond
	// A queue that lasts less than standing may be of a burst, or of connections that are finding their speed.
	standing = 2 * time.Second
	// leastLook is the shortest time between two changes, and how often a lane that has paused looks again.
	leastLook = 20 * time.Millisecond
)

// A gauge gives a connection's round trip, and how much of that is spent in queues.
type gauge func() (roundTrip, queued time.Duration)

// A pacer says how many lanes of one upload may take frames.
type pacer struct {
	ended func() bool // a lane has only to find out that it is over

	mu             sync.Mutex
	first          gauge // of the lane that never pauses, and so always knows
	lanes, allowed int
	next           time.Time // when the last change will have shown
	clear          time.Time // when there was last no queue
}

// join adds a lane, and returns what it calls before it takes frames.
func (p *pacer) join(g gauge) (turn func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	rank := p.lanes
	if rank == 0 {
		p.first, p.clear = g, time.Now()
	}
	if p.allowed == rank {
		p.allowed++
	}
	p.lanes++
	return func() {
		for rank >= p.look() && !p.ended() {
			time.Sleep(leastLook)
		}
	}
}

func (p *pacer) look() (allowed int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); now.After(p.next) {
		roundTrip, queued := p.first()
		if p.next = now.Add(max(roundTrip, leastLook)); queued <= fullQueue {
			p.allowed, p.clear = min(p.allowed+1, p.lanes), now
		} else if now.Sub(p.clear) > standing {
			p.allowed = max(p.allowed*3/4, 1)
		}
	}
	return p.allowed
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
