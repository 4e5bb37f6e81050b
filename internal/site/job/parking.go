package job

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// parkedLife is how long a program that stays up waits for another piece or job of its task.
const parkedLife = 5 * time.Second

// parked is a resident between attempts, with what it needs to go on.
type parked struct {
	*resident
	key    string
	task   uint64
	held   items
	expiry *time.Timer
}

// parking keeps residents between attempts. It is safe for concurrent use.
type parking struct {
	mu      sync.Mutex
	waiting []*parked // the oldest first
	ending  sync.WaitGroup
}

// readyForAnother reports whether the program can serve another attempt, and then removes the inputs of the last.
func (r *resident) readyForAnother() bool {
	if !r.up() || !r.waiting || r.box.signalled() {
		return false
	}
	inputs, err := os.ReadDir(r.box.Inputs())
	for _, input := range inputs {
		if input.Name() != pipesDir && err == nil {
			err = os.RemoveAll(filepath.Join(r.box.Inputs(), input.Name()))
		}
	}
	return err == nil
}

func (k *parking) add(p *parked) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.waiting = append(k.waiting, p)
	k.ending.Add(1)
	p.expiry = time.AfterFunc(parkedLife, func() {
		defer k.ending.Done()
		if k.take(func(other *parked) bool { return other == p }) != nil {
			k.end(p)
		}
	})
}

// take removes and returns the oldest resident that is wanted, if any.
func (k *parking) take(wanted func(*parked) bool) *parked {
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

func (k *parking) end(p *parked) {
	p.stop()
	p.box.release()
	p.held.release()
}

// close ends every resident.
func (k *parking) close() {
	all := func(*parked) bool { return true }
	for p := k.take(all); p != nil; p = k.take(all) {
		k.end(p)
	}
	k.ending.Wait()
}

// count is how many residents wait.
func (k *parking) count() int {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.waiting)
}
