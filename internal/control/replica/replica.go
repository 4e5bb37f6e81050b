// Package replica keeps deterministic state machines identical on several
// matchmakers, with Raft over one Pebble database.
//
// Package core makes the decisions and package disk stores them. This package
// gives them a clock, goroutines and a network.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/control/replica/core"
	"example.org/tess/internal/control/replica/disk"
)

// A Replica is a running member.
type Replica struct {
	cfg     Config
	fs      vfs.FS
	reads   readWatch
	disk    *disk.Disk
	running context.Context // ends, with the reason, when the member stops
	stop    context.CancelCauseFunc
	users   sync.WaitGroup // of the disk and the network; added to only under mu, before stopped

	failed      chan struct{} // closed if Pebble has failed so that it cannot be closed
	failedOnce  sync.Once
	leaderAlive atomic.Bool // since the last tick
	verified    atomic.Bool // every table has been read since the start
	receiving   sync.Mutex  // held while a call brings a snapshot
	arrival     *arrival    // under that
	stills      struct {
		sync.Mutex
		taken uint64
	}

	mu        sync.Mutex
	stopped   bool
	ending    bool // the core has failed, and its reason is being dealt with
	core      *core.Core
	links     map[route]*link
	leader    *leaderInfo
	growth    growth
	kept      map[string]keptLog            // by reader
	stateSize uint64                        // the most bytes that a transfer has had
	snapshots map[string]context.CancelFunc // of the last transfer to each address
	installed chan struct{}                 // closed when the staged snapshot is in the database
}

// A leaderInfo says who leads. It is replaced whenever that changes.
type leaderInfo struct {
	address string
	term    uint64 // 0 unless this member leads
	ctx     context.Context
	end     context.CancelFunc
}

// Start opens cfg.Dir, restores the machines and returns at once. Joining and
// catching up go on in the background, and need Handler to be served.
func Start(cfg Config) (*Replica, error) { return start(cfg, cmp.Or(cfg.Files, vfs.Default)) }

func open(cfg Config, fs vfs.FS) (*Replica, error) {
	r := &Replica{cfg: cfg, fs: fs, failed: make(chan struct{}), links: map[route]*link{}, kept: map[string]keptLog{}, snapshots: map[string]context.CancelFunc{}}
	r.running, r.stop = context.WithCancelCause(context.Background())
	var saved core.Saved
	loaded := make(chan error, 1)
	r.useDisk(func() error {
		var err error
		saved, err = r.load()
		loaded <- err
		return nil
	})
	select {
	case err := <-loaded:
		if err != nil {
			return nil, err
		}
	case <-r.failed:
		return nil, r.Err()
	}
	r.core = core.New(core.Config{
		Name: cfg.Name, Address: cfg.Address, Seeds: r.cfg.Seeds, KeepLog: r.cfg.KeepLog, MayJoin: r.cfg.MayJoin, MayGrow: r.cfg.MayGrow,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: r.cfg.Logger, Readers: r.readers,
	}, saved)
	r.growth.log = saved.Log
	r.setLeader("", 0)
	r.do(func() {
		r.users.Go(r.tick)
		r.users.Go(r.verify)
		r.users.Go(r.makeRoom)
	})
	return r, nil
}

func (r *Replica) load() (saved core.Saved, err error) {
	if r.disk, err = openDisk(r.cfg, watchedFS{r.fs, &r.reads}, r.fatal, r.damaged); err != nil {
		return saved, err
	}
	saved, err = r.disk.Load()
	if name := saved.Ballot.GetName(); err == nil && name != "" && name != r.cfg.Name {
		err = fmt.Errorf("it belongs to %s, not %s", name, r.cfg.Name)
	}
	if err == nil {
		err = r.disk.CheckReached(saved)
	}
	if err != nil {
		return saved, errors.Join(fmt.Errorf("load %s: %w", r.cfg.Dir, err), r.disk.Close())
	}
	return saved, nil
}

func openDisk(cfg Config, fs vfs.FS, fatal, damaged func(error)) (*disk.Disk, error) {
	opening := disk.Config{FS: fs, Dir: cfg.Dir, Machines: cfg.Machines, Logger: cfg.Logger, Memory: memory, Fatal: fatal, Damaged: damaged}
	if cfg.Compactions != nil {
		opening.Compactions = cfg.Compactions()
	}
	return disk.Open(opening)
}

func (r *Replica) tick() {
	ticker := time.NewTicker(r.cfg.ElectionTimeout / core.ElectionTicks)
	defer ticker.Stop()
	// Go runs a goroutine that a timer woke before those that the network did, which can wait a second behind
	// a crowd of callers. So one is sent through the same queue, and time passes only when it has come out.
	var queued atomic.Bool
	var reading uint64
	for {
		select {
		case <-ticker.C:
			if now := r.reads.tick(); now != reading {
				reading = now
				r.do(func() { r.core.NoteReading(now) })
			}
			if r.leaderAlive.Swap(false) {
				r.do(r.core.NoteLeaderAlive)
			}
			if queued.Swap(true) {
				r.do(r.core.TickBusy)
				continue
			}
			go func() { runtime.Gosched(); queued.Store(false) }()
			r.do(r.core.Tick)
		case <-r.running.Done():
			r.mu.Lock()
			defer r.mu.Unlock()
			if !r.stopped {
				r.stopped = true
				r.core.Stop()
			}
			return
		}
	}
}

// do gives the core an event and starts the I/O that follows from it. It returns
// false, without calling event, if the member has stopped.
func (r *Replica) do(event func()) (done bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped {
		return false
	}
	// The caller may be a handler, whose panics the server swallows. The core is then half changed, and must not be used again.
	defer func() {
		if p := recover(); p != nil {
			r.stopped, done = true, true // the event may have answered its caller, who otherwise leaves with the member
			r.stop(fmt.Errorf("%w: %v\n%s", errPanic, p, debug.Stack()))
		}
	}()
	r.core.SetClock(time.Now())
	event()
	out := r.core.Flush()
	if err := r.core.Err(); err != nil && !r.ending {
		r.ending = true
		r.end(err)
	}
	for _, o := range out.Send {
		r.send(o)
	}
	r.growth.note(out)
	if out.Write != nil {
		r.useDisk(func() error { return r.write(out.Write) })
	}
	if out.Apply != nil {
		r.useDisk(func() error { return r.apply(out.Apply) })
	}
	if address, term := r.core.Leader(); address != r.leader.address || term != r.leader.term {
		r.leader.end()
		r.setLeader(address, term)
	}
	return true
}

func (r *Replica) setLeader(address string, term uint64) {
	r.leader = &leaderInfo{address: address, term: term}
	r.leader.ctx, r.leader.end = context.WithCancel(r.running)
}

func (r *Replica) write(w *core.Write) error {
	if w.Yields {
		if err := r.keepYielded(); err != nil {
			return err
		}
	}
	err := r.disk.Write(w)
	if err == nil {
		r.do(func() {
			r.core.Wrote()
			if w.Install != nil {
				close(r.installed)
			}
		})
	}
	return err
}

func (r *Replica) apply(a *core.Apply) error {
	state, outcomes, err := r.disk.Apply(a)
	if err == nil {
		r.do(func() { r.core.Applied(state, outcomes) })
	}
	return err
}

// useDisk runs work in the background. After a failed write or sync nobody knows
// what the disk holds, so the member stops, and learns it by starting again.
func (r *Replica) useDisk(work func() error) {
	r.users.Go(func() {
		defer func() {
			// Pebble panics with the error when its write-ahead log fails.
			p := recover()
			if err, ok := p.(error); ok && !errors.As(err, new(runtime.Error)) {
				r.fatal(err)
			} else if p != nil {
				panic(p)
			}
		}()
		if err := work(); err != nil {
			r.stop(fmt.Errorf("the matchmaker's state in %s failed: %w", r.cfg.Dir, err))
		}
	})
}

// fatal stops the member, and never returns into a database that cannot go on.
func (r *Replica) fatal(err error) {
	r.stop(fmt.Errorf("%w: %s: %w", errFatal, r.cfg.Dir, err))
	r.failedOnce.Do(func() { close(r.failed) })
	select {}
}

// Close stops the member, and waits for every View to return.
func (r *Replica) Close() error {
	r.stop(ErrStopped)
	idle := make(chan struct{})
	go func() {
		r.users.Wait()
		close(idle)
	}()
	select {
	case <-idle:
		return r.disk.Close()
	case <-r.failed:
		return r.Err()
	}
}

// Done is closed when the member has stopped or failed.
func (r *Replica) Done() <-chan struct{} { return r.running.Done() }

// Err says why Done was closed: ErrStopped after Close, ErrRemoved, or a disk's failure.
func (r *Replica) Err() error { return context.Cause(r.running) }

// enter keeps the database open until users.Done, unless it returns false.
func (r *Replica) enter() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.stopped {
		r.users.Add(1)
	}
	return !r.stopped
}
