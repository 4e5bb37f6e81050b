package shaper

import (
	"sync"
	"time"
)

const (
	// turn is how long one connection holds a link before the next has its go.
	turn = 4 * time.Millisecond
	// lateness is how much unused link time any sender may make up, since timers are coarse.
	lateness = 5 * time.Millisecond
	// A real link does not rest while this machine is slow to wake a sender that has bytes
	// waiting. Such a sender makes up that time too, as far as maxOwed.
	maxOwed = 50 * time.Millisecond
)

// A pacer is one direction of a link. Connections book it in turns, first come
// first served, so busy ones get equal shares.
type pacer struct {
	mu   sync.Mutex
	rate float64   // bytes a second
	free time.Time // when the last booking ends
}

func (p *pacer) scale(factor float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rate = max(p.rate*factor, 1)
}

// turnBytes is the most that one booking should carry.
func (p *pacer) turnBytes() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(1024, int(p.rate*turn.Seconds()))
}

// book returns when n more bytes will have been sent, if they have been waiting for owed.
func (p *pacer) book(n int, owed time.Duration) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if earliest := time.Now().Add(-lateness - min(max(owed, 0), maxOwed)); p.free.Before(earliest) {
		p.free = earliest
	}
	p.free = p.free.Add(time.Duration(float64(n) / p.rate * float64(time.Second)))
	return p.free
}
