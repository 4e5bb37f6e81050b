package job

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/tess/internal/site/sandbox"
)

// parkedLife is how long a program that stays up waits for another piece or job of its task.
const parkedLife = 5 * time.Second

// parked is a resident between attempts, with what it needs to go on.
type parked struct {
	*resident
	key    string
	task   uint64
	user   string
	sent   sentFiles
	held   []*item
	expiry *time.Timer
}

// parking keeps residents between attempts. It is safe for concurrent use.
type parking struct {
	boxes    *sandbox.Host
	software *software

	mu      sync.Mutex
	waiting []*parked // the oldest first
	ending  sync.WaitGroup
}

// residentKey is the same for two attempts only if they would start the same program in the same way.
func (a *Attempt) residentKey() string {
	key := fmt.Sprintf("%q %q %q %q %v %p %d", a.plan.words, a.b.GetDataset(), a.b.GetLabels(), a.residentEnv(),
		a.shows, a.bundle, a.b.GetNeeds().GetResources().GetMemoryBytes())
	if len(a.b.GetInputs()) > 0 && !a.plan.listed.PerInput {
		return key + a.spool.dir // its arguments name this attempt's inputs
	}
	if slices.ContainsFunc(a.plan.words, func(word string) bool { return strings.Contains(word, "{job}") }) {
		return key + fmt.Sprint(" job ", a.b.GetId().GetJob())
	}
	return key
}

// acquire gets the attempt a sandbox: that of a waiting resident of its own kind, or else an empty one.
func (a *Attempt) acquire(tenant sandbox.Tenant) error {
	a.shows = tenant
	if a.staysUp() {
		key := a.residentKey()
		if p := a.runner.parking.take(func(p *parked) bool { return p.key == key }); p != nil {
			a.resident, a.box, a.sent, a.signalled = p.resident, p.box, p.sent, p.signalled
			release(p.held)
			return nil
		}
	}
	// The attempt may have been given the memory that a resident holds. A merge is brief, and its task may go on.
	if p := a.runner.parking.take(func(p *parked) bool { return !a.gathers() || p.task != a.b.GetId().GetTask() }); p != nil {
		a.runner.parking.end(p)
	}
	return a.newBox()
}

// newBox gets the attempt an empty sandbox.
func (a *Attempt) newBox() (err error) {
	if a.box, err = a.buildBox(a.shows); err == nil {
		a.signalled = a.box.WatchSignals()
	}
	return err
}

// buildBox returns a sandbox that is ready to run programs.
func (a *Attempt) buildBox(t sandbox.Tenant) (*sandbox.Sandbox, error) {
	boxes := a.runner.cfg.Sandboxes
	folders := slices.Concat([]string{"each --mount"}, slices.Sorted(maps.Values(t.Mounts)), slices.Sorted(maps.Keys(t.Software)))
	return unlessSilent(a, "a sandbox that shows "+strings.Join(folders, ", "), func() (*sandbox.Sandbox, error) {
		box, err := boxes.Acquire(t)
		if err != nil {
			return nil, err
		}
		if err := box.Ready(); err != nil {
			boxes.Discard(box)
			return nil, err
		}
		return box, nil
	}, boxes.Discard)
}

// setAside leaves the attempt's resident, if it has one, in its sandbox, and gets another sandbox for a merge.
func (a *Attempt) setAside() error {
	if !a.resident.up() {
		return nil
	}
	a.aside, a.sent = a.sent, nil
	return a.newBox()
}

// park keeps the attempt's resident for the next attempt, with its sandbox and its software, or else ends it.
// The inputs must have been closed.
func (a *Attempt) park() {
	r := a.resident
	if r == nil {
		return
	}
	r.runUntil(time.Time{})
	p := &parked{resident: r, key: a.residentKey(), task: a.b.GetId().GetTask(), user: a.b.GetUser(), sent: a.aside, held: a.held}
	a.held = nil
	if a.box == r.box {
		a.box, p.sent = nil, a.sent
	}
	if r.up() && r.waiting && !a.opts.Notice.given() && !r.signalled() && removeInputs(r.box) == nil {
		a.runner.parking.add(p)
	} else {
		a.runner.parking.end(p)
	}
}

func removeInputs(box *sandbox.Sandbox) error {
	inputs, err := os.ReadDir(box.Inputs())
	for _, input := range inputs {
		if input.Name() != pipesDir && err == nil {
			err = os.RemoveAll(filepath.Join(box.Inputs(), input.Name()))
		}
	}
	return err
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
	k.software.keepSent(p.box, p.user, p.sent)
	k.boxes.Release(p.box)
	release(p.held)
}

// close ends every resident.
func (k *parking) close() {
	all := func(*parked) bool { return true }
	for p := k.take(all); p != nil; p = k.take(all) {
		k.end(p)
	}
	k.ending.Wait()
}
