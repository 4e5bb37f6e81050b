// Package turn has the lock for work that waits for a peer or for the clock while it holds it.
//
// Those of package sync would do in a real grid. But virtual time stands still while any goroutine waits for one of them, so in
// internal/simgrid its holder would never be answered.
package turn

import (
	"context"
	"math"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A Lock is used as a sync.Mutex or sync.RWMutex is. Its waiters get it in the order in which they came.
type Lock struct {
	once   sync.Once
	shares *semaphore.Weighted
}

const whole = math.MaxInt32

func (l *Lock) made() *semaphore.Weighted {
	l.once.Do(func() { l.shares = semaphore.NewWeighted(whole) })
	return l.shares
}

func (l *Lock) take(shares int64) { _ = l.made().Acquire(context.Background(), shares) } // only a context's end fails it

// Lock waits until nobody else has it.
func (l *Lock) Lock() { l.take(whole) }

// Unlock undoes Lock.
func (l *Lock) Unlock() { l.shares.Release(whole) }

// RLock waits until only other readers have it.
func (l *Lock) RLock() { l.take(1) }

// TryRLock is RLock if that would not wait, and reports whether it was.
func (l *Lock) TryRLock() bool { return l.made().TryAcquire(1) }

// RUnlock undoes RLock.
func (l *Lock) RUnlock() { l.shares.Release(1) }

// OnceValues is that of package sync.
func OnceValues[A, B any](f func() (A, B)) func() (A, B) {
	var l Lock
	once := sync.OnceValues(f)
	return func() (A, B) {
		l.Lock()
		defer l.Unlock()
		return once()
	}
}
