// Package turn has the lock for work that waits for a peer or for the clock while it holds it.
//
// A sync.Mutex would do in a real grid. But virtual time stands still while any goroutine waits for one, so in internal/simgrid
// its holder would never be answered.
package turn

import "sync"

// A Lock is used as a sync.Mutex is. Its waiters get it in the order in which they came.
type Lock struct {
	once sync.Once
	held chan struct{}
}

func (l *Lock) slot() chan struct{} {
	l.once.Do(func() { l.held = make(chan struct{}, 1) })
	return l.held
}

// Lock waits for the caller's turn.
func (l *Lock) Lock() { l.slot() <- struct{}{} }

// Unlock ends it.
func (l *Lock) Unlock() { <-l.slot() }
