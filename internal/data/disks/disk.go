package disks

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/platform/diskturns"
)

const (
	// leastPatience is what a sound disk may take over a call, under load.
	leastPatience = 10 * time.Second
	// hungLooks is how many looks that patience is counted in, so that a process which was frozen does not blame its disk.
	hungLooks = 5
	// One that loses blocks is tried again after so many quarters of a lease, and twice as many each time that it fails again soon.
	firstRest, longestRest = 8, 256
)

type disk struct {
	Spec
	set *Set
	// These are set before opened is closed.
	*blockstore.Store
	release  func()
	hadSaves bool
	openErr  error
	opened   chan struct{}

	reads, writes, sweeps diskturns.Turns // apart, so that a crowd of readers does not idle the link
	asking                sync.Mutex      // held while a sweep is asked for, so that its requests stay together
	calls                 calls
	slow, probing         atomic.Bool
	promotions

	mu                        sync.Mutex
	hangs                     bool
	firstFailure, lastFailure time.Time // of a series of writes; zero after a good one
	restReason                string
	rest                      time.Duration // the last that it got
	restEnds                  time.Time
	// usable ends, with the reason, when nobody should wait for the disk. It is replaced once they may.
	usable context.Context
	giveUp context.CancelCauseFunc
}

func newDisk(s *Set, spec Spec) *disk {
	d := &disk{Spec: spec, set: s, opened: make(chan struct{}), reads: diskturns.New(), writes: diskturns.New(), sweeps: make(diskturns.Turns, sweepsAtOnce)}
	d.calls.seeks.Store(true) // a wrong guess costs a fast disk less than a slow one
	d.offered, d.queued = make(chan struct{}, 1), map[promotion]bool{}
	d.usable, d.giveUp = context.WithCancelCause(context.Background())
	return d
}

func (d *disk) open() (err error) {
	defer close(d.opened)
	if d.release, err = d.set.cfg.Claim(d.Dir); err == nil {
		if d.Store, err = blockstore.Open(d.Dir, d.Size, d.set.cfg.Log.With("disk", d.Dir)); err != nil {
			d.release()
		} else if slices.Contains(d.set.flash.all, d) {
			d.Conceal()
		} else if len(d.set.disks.all) > 1 {
			d.ShareOut(func(size int64) bool { return !d.set.spreads(size) })
		}
	}
	_, absent := os.Stat(filepath.Join(d.Dir, SavesFolder))
	d.hadSaves, d.openErr = absent == nil, err
	return err
}

func (d *disk) loaded() bool {
	select {
	case <-d.opened:
		return d.openErr == nil
	default:
		return false
	}
}

func (d *disk) name() string {
	if len(d.set.disks.all)+len(d.set.flash.all) == 1 {
		return "its disk"
	}
	return "its disk " + d.Dir
}

func (d *disk) patience() time.Duration { return max(d.set.cfg.Lease()/4, time.Second) }

// problem says what ails d, in words that follow its name.
func (d *disk) problem() string {
	select {
	case <-d.opened:
	default:
		return "has yet to load"
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.openErr != nil:
		return fmt.Sprintf("could not be opened (%v)", d.openErr)
	case d.hangs:
		return "hangs"
	case time.Now().Before(d.restEnds):
		return d.restReason
	case d.slow.Load():
		return "is far slower than the others"
	case d.refusesWrites():
		return "is full or takes no writes"
	}
	return ""
}

func (d *disk) refusesWrites() bool { return d.lastFailure.Sub(d.firstFailure) > d.patience() }

// follow brings usable up to date. A cache's last disk still serves what it has while it only refuses writes.
func (d *disk) follow(inUse bool) {
	problem := d.problem()
	d.mu.Lock()
	defer d.mu.Unlock()
	switch usable := inUse && !d.hangs && !d.slow.Load() && !time.Now().Before(d.restEnds); {
	case usable && d.usable.Err() != nil:
		d.usable, d.giveUp = context.WithCancelCause(context.Background())
	case !usable && d.usable.Err() == nil:
		d.set.cfg.Log.Warn("setting a disk aside", "reason", d.name()+" "+problem)
		d.giveUp(fmt.Errorf("%w: %s %s", ErrDisk, d.name(), problem))
	}
}

func (d *disk) whileUsable() context.Context {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.usable
}

// noteWrite records the outcome of a write, and reports whether they have failed for too long.
func (d *disk) noteWrite(err error) (refuses bool) {
	d.mu.Lock()
	before := d.refusesWrites()
	switch {
	case err == nil:
		d.firstFailure, d.lastFailure = time.Time{}, time.Time{}
	case d.firstFailure.IsZero():
		d.set.cfg.Log.Warn("cannot store blocks", "disk", d.Dir, "error", err)
		d.firstFailure, d.lastFailure = time.Now(), time.Now()
	default:
		d.lastFailure = time.Now()
	}
	refuses = d.refusesWrites()
	d.mu.Unlock()
	if refuses != before {
		d.set.regroup()
	}
	return refuses
}

// giveRest sets d aside for a while. Only real use could show that it has healed.
func (d *disk) giveRest(reason string) {
	d.mu.Lock()
	if since := time.Since(d.restEnds); since >= 0 {
		if since > longestRest*d.patience() {
			d.rest = 0
		}
		d.rest = min(max(2*d.rest, firstRest*d.patience()), longestRest*d.patience())
		d.restReason, d.restEnds = reason, time.Now().Add(d.rest)
		time.AfterFunc(d.rest, d.set.regroup)
	}
	d.mu.Unlock()
	d.set.regroup()
}

// watch looks at d until ctx ends, and passes on its news for the leader.
func (d *disk) watch(ctx context.Context) {
	select {
	case <-d.opened:
	case <-ctx.Done():
	}
	if !d.loaded() {
		return
	}
	for {
		d.set.regroup()
		period := max(d.set.cfg.Lease()/2, leastPatience) / hungLooks
		for due := time.After(period); due != nil; {
			select {
			case <-d.Changed():
				signal(d.set.changed)
			case <-due:
				due = nil
			case <-ctx.Done():
				return
			}
		}
		hung := d.calls.look()
		d.mu.Lock()
		d.hangs = hung
		refuses := d.refusesWrites()
		d.mu.Unlock()
		if refuses && !d.probing.Swap(true) {
			go func() { d.noteWrite(d.probe()); d.probing.Store(false) }()
		}
	}
}

const probeSize = 1 << 20

// probe tries a write, since nobody else does on a disk that is set aside. If a crash leaves its file, the next start removes it.
func (d *disk) probe() error {
	path := filepath.Join(d.Dir, "segments", "0-0-0")
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(make([]byte, probeSize), 0)
	return errors.Join(err, f.Close(), os.Remove(path))
}
