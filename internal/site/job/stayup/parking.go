package stayup

import (
	"slices"
	"sync"
	"time"

	"example.org/tess/internal/site/job/local"
)

// parkedLife is how long a program that stays up waits for another piece or job of its task.
const parkedLife = 5 * time.Second

// Parked is a resident between attempts, with what it needs to go on.
type Parked struct {
	*Resident
	Key    string        // of its starter, if it has one
	Memory int64         // that its attempt was given
	Hold   time.Duration // for which its slot may be held
	Task   uint64
	Held   local.Items
	expiry *time.Timer
}

// Parking keeps residents between attempts. It is safe for concurrent use.
type Parking struct {
	mu      sync.Mutex
	waiting []*Parked // the oldest first
	ending  sync.WaitGroup
}

// ReadyForAnother reports whether the program can serve another attempt, and then removes the inputs of the last.
func (r *Resident) ReadyForAnother() bool {
	return r.Up() && r.waiting && !r.Box.Signalled() && r.Box.ClearInputs(pipesDir) == nil
}

// Add keeps a resident for a short while, or for as long as its slot may be held. It is then stopped, since that may be another's.
func (k *Parking) Add(p *Parked) {
	if p.Hold > parkedLife {
		p.RunUntil(time.Now().Add(parkedLife))
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.waiting = append(k.waiting, p)
	k.ending.Add(1)
	p.expiry = time.AfterFunc(max(parkedLife, p.Hold), func() {
		defer k.ending.Done()
		if k.Take(func(other *Parked) bool { return other == p }) != nil {
			k.End(p)
		}
	})
}

// Take removes and returns the oldest resident that is wanted, if any.
func (k *Parking) Take(wanted func(*Parked) bool) *Parked {
	k.mu.Lock()
	defer k.mu.Unlock()
	i := slices.IndexFunc(k.waiting, wanted)
	if i < 0 {
		return nil
	}
	p := k.waiting[i]
	k.waiting = slices.Delete(k.waiting, i, i+1)
	if p.expiry.Stop() {
		k.ending.Done()
	}
	return p
}

// Memory is what the waiting residents' attempts were given.
func (k *Parking) Memory() (sum int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, p := range k.waiting {
		sum += p.Memory
	}
	return sum
}

// End stops a resident that is not parked, and gives back all that it holds.
func (k *Parking) End(p *Parked) {
	p.Stop()
	p.Box.Release()
	p.Held.Release()
}

// Close ends every resident.
func (k *Parking) Close() {
	all := func(*Parked) bool { return true }
	for p := k.Take(all); p != nil; p = k.Take(all) {
		k.End(p)
	}
	k.ending.Wait()
}

// Count is how many residents wait.
func (k *Parking) Count() int {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.waiting)
}
