// Package disks joins the disks of one cache.
//
// Each disk is a blockstore.Store of its own, and each file that fits lies on one of them. A disk that fails, hangs or
// crawls is set aside, and its files are fetched again onto the others. Flash holds only further copies.
package disks

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/outlier"
)

// startWait is how long the disks that have opened wait for the rest.
const startWait = 30 * time.Second

// Spec is a folder, and the most that it may hold.
type Spec struct {
	Dir  string
	Size int64
}

// Config describes a Set.
type Config struct {
	Disks, Flash []Spec
	// Claim makes a folder this cache's own, until release is called.
	Claim func(dir string) (release func(), _ error)
	Lease func() time.Duration
	Log   *slog.Logger
}

// Set is safe for concurrent use.
type Set struct {
	standing
	cfg                     Config
	disks, flash            tier
	saves                   *disk
	buffers                 sync.Pool    // of sealed.Buffer
	flashBytes, copiedBytes atomic.Int64 // read from flash, and written to it
	changed                 chan struct{}
	memory                  int64        // the machine's
	files                   atomic.Int64 // that are open
	// regrouped says that the disks in use are not those whose files the leader was told of.
	regrouped atomic.Bool
	asked     map[*disk][]uint64 // the files whose eviction the last Changes asked for, in order

	// placing is held to open a file, since the choice of its disk changes with their room, and takes some.
	placing sync.Mutex
	// mu is held to open a file, and alone to change the disks in use. So only a spread file is on two of those.
	mu       sync.RWMutex
	patience time.Duration // by Consult
}

// A tier is disks that share files out among themselves.
type tier struct {
	all   []*disk
	inUse []*disk // guarded by Set.mu, and replaced whole
}

// holder returns the disk that has a file, if any has.
func (t *tier) holder(id uint64) *disk {
	for _, d := range t.inUse {
		if d.Has(id) {
			return d
		}
	}
	return nil
}

// home returns the disk that has a file or is to get it, unless none is in use. It passes over those that are too full of needed files for so many bytes.
func (t *tier) home(id uint64, size int64) *disk {
	switch len(t.inUse) {
	case 0:
		return nil
	case 1:
		return t.inUse[0]
	}
	if d := t.holder(id); d != nil {
		return d
	}
	order := content.Rendezvous(id, t.inUse, weigh)
	for _, upTo := range []api.Rank{api.Rank_RANK_ORDINARY, api.Rank_RANK_WANTED, api.Rank_RANK_NEEDED_SOON} {
		if i := slices.IndexFunc(order, func(d *disk) bool { return size == 0 || d.HasRoom(size, upTo) }); i >= 0 {
			return order[i]
		}
	}
	return order[0]
}

// Open loads the disks side by side. One that is slow to load joins later, and one that cannot be loaded is left out, unless all are.
func Open(cfg Config) (*Set, error) {
	s := &Set{cfg: cfg, changed: make(chan struct{}, 1), asked: map[*disk][]uint64{}}
	s.paces = liveness.NewJudge(func() outlier.Rule { return liveness.MoveRule(cfg.Lease()) })
	var machine unix.Sysinfo_t
	if err := unix.Sysinfo(&machine); err != nil {
		return nil, err
	}
	s.memory = int64(machine.Totalram) * int64(machine.Unit)
	s.buffers.New = func() any { return new(sealed.Buffer) }
	opened := make(chan error, len(cfg.Disks)+len(cfg.Flash))
	for t, specs := range map[*tier][]Spec{&s.disks: cfg.Disks, &s.flash: cfg.Flash} {
		for _, spec := range specs {
			t.all = append(t.all, newDisk(s, spec))
		}
	}
	for _, d := range s.all() {
		go func() { opened <- d.open() }()
	}
	var errs []error
	for late, left := time.After(startWait), cap(opened); left > 0 && (late != nil || !slices.ContainsFunc(s.disks.all, (*disk).loaded)); {
		select {
		case err := <-opened:
			errs, left = append(errs, err), left-1
		case <-late:
			late = nil
		}
	}
	s.regroup()
	if err := errors.Join(errs...); len(s.disks.inUse) == 0 || errors.Is(err, ErrNotOurs) {
		s.Close()
		return nil, err
	}
	s.saves = s.disks.inUse[max(slices.IndexFunc(s.disks.inUse, func(d *disk) bool { return d.hadSaves }), 0)]
	return s, nil
}

// ErrNotOurs marks an error of Config.Claim that is the operator's mistake, and no fault of the disk.
var ErrNotOurs = errors.New("the folder is in other use")

func (s *Set) all() []*disk { return slices.Concat(s.disks.all, s.flash.all) }

func (s *Set) inUse() []*disk {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.disks.inUse
}

// regroup puts the disks that are well in use. If none is, those in use stay so, and the cache steps aside.
func (s *Set) regroup() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range []*tier{&s.disks, &s.flash} {
		before := t.inUse
		well := slices.DeleteFunc(slices.Clone(t.all), func(d *disk) bool { return d.problem() != "" })
		if slices.Equal(well, before) || len(well) == 0 && t == &s.disks {
			continue
		}
		t.inUse = slices.DeleteFunc(slices.Clone(before), func(d *disk) bool { return !slices.Contains(well, d) })
		for _, d := range well {
			if !slices.Contains(before, d) {
				t.admit(d)
			}
		}
		if t.inUse = well; t == &s.disks {
			s.consult()
			for _, d := range well {
				s.dropStrays(d)
			}
		}
		s.regrouped.Store(true) // for flash too, since the leader then gives all ranks again
		signal(s.changed)
	}
	for _, d := range s.all() {
		d.follow(slices.Contains(s.disks.inUse, d) || slices.Contains(s.flash.inUse, d))
	}
}

// admit adds a disk to those in use. What the others have fetched in its absence stays with them.
func (t *tier) admit(d *disk) {
	if len(t.inUse) > 0 {
		for _, id := range d.Files() {
			if t.holder(id) != nil && d.set.spreadSize(t.inUse, id) == 0 {
				d.Cede(id)
			}
		}
	}
	t.inUse = append(t.inUse, d)
}

// Run watches the disks and fills the flash, until ctx ends.
func (s *Set) Run(ctx context.Context) error {
	var running sync.WaitGroup
	for _, d := range s.all() {
		running.Go(func() { d.watch(ctx) })
	}
	running.Go(func() { s.compare(ctx) })
	if len(s.flash.all) > 0 {
		for _, d := range s.disks.all {
			running.Go(func() { d.promote(ctx) })
		}
	}
	running.Wait()
	return nil
}

// Close writes what remains of the indexes. Every File must have been closed.
func (s *Set) Close() {
	var closing sync.WaitGroup
	for _, d := range s.all() {
		if d.loaded() {
			closing.Go(func() { d.Close(); d.release() })
		}
	}
	closing.Wait()
}

// Problems says what ails the disks. If none is left to serve from, the reasons are fatal to the whole cache.
func (s *Set) Problems() (fatal, others []string) {
	for _, d := range s.disks.all {
		if problem := d.problem(); problem != "" {
			fatal = append(fatal, d.name()+" "+problem)
		}
	}
	if len(fatal) < len(s.disks.all) {
		for _, reason := range fatal {
			others = append(others, reason+", so its other disks stand in for that one")
		}
		fatal = nil
	}
	for _, d := range s.flash.all {
		if problem := d.problem(); problem != "" {
			others = append(others, fmt.Sprintf("its flash %s %s, and is not used", d.Dir, problem))
		}
	}
	return fatal, others
}

// SavesFolder is the folder of checkpoints, on the disk that has them.
const SavesFolder = "checkpoints"

// Saves returns the disk that checkpoints share: the first that had some at the start, or else the first.
func (s *Set) Saves() (Spec, *blockstore.Store) { return s.saves.Spec, s.saves.Store }

// Other is a disk beside that of Saves.
type Other struct {
	Spec
	Loaded <-chan struct{}
	// Store may be called once Loaded is closed. It returns nil if the disk could not be opened.
	Store func() *blockstore.Store
}

// Others may hold checkpoints from an earlier start, and may have to take them.
func (s *Set) Others() (others []Other) {
	for _, d := range s.disks.all {
		if d != s.saves {
			others = append(others, Other{d.Spec, d.opened, func() *blockstore.Store { return d.Store }})
		}
	}
	return others
}

func (s *Set) sum(of func(*disk) int64) (total int64) {
	for _, d := range s.inUse() {
		total += of(d)
	}
	return total
}

// Size is the most that the disks in use may hold.
func (s *Set) Size() int64 { return s.sum(func(d *disk) int64 { return d.Size }) }

// Used is what they hold.
func (s *Set) Used() int64 { return s.sum(func(d *disk) int64 { n, _ := d.Usage(); return n }) }

// Room is how many bytes of files they can hold now.
func (s *Set) Room() int64 { return s.sum((*disk).Room) }

// Damaged counts their blocks that have failed a check.
func (s *Set) Damaged() int64 { return s.sum(func(d *disk) int64 { _, n := d.Usage(); return n }) }

// Unasked counts the bytes that they have evicted without the leader's leave.
func (s *Set) Unasked() int64 { return s.sum((*disk).Unasked) }

// Busy returns for how long the mean disk has had its fill of calls since the last time that this was asked; or the mean flash, if that is longer.
func (s *Set) Busy() (busy time.Duration) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, t := range []*tier{&s.disks, &s.flash} {
		var mean time.Duration
		for _, d := range t.all {
			if full := d.calls.takeFull(); slices.Contains(t.inUse, d) {
				mean += full / time.Duration(len(t.inUse))
			}
		}
		busy = max(busy, mean)
	}
	return busy
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
