// Package local keeps verified files on this machine's disk, and tells whether they have changed there since.
//
// Whatever rests on the disk has Sums from when it was known to be right. A Stamp checks them whenever the pilot reads its file.
// An Item of the Store stays from job to job, and programs read it, so what they have used of it is checked after them.
package local

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
)

// A Store holds one verified copy of each input, bundle of sent files, image and software for all the attempts on a machine.
// It is safe for concurrent use.
type Store struct {
	dir       string
	backlog   atomic.Int64
	witnesses witnesses

	mu               sync.Mutex
	items            map[key]*Item // those that a new holder may have
	inputs, software shelf
	serial           int
	watching         bool // see watchDisk

	leftFree  int64 // of the disk
	unwritten atomic.Int64
	writing   sync.WaitGroup
}

type key struct {
	content string
	owner   any // set if no other attempt may see the copy
}

// A shelf has the items that nobody holds, as far as there is room.
type shelf struct {
	unused Items // oldest first
	spare  int64
	// Items take so many bytes, and give way past most, if that is set.
	bytes, most int64
	// Inputs take room while they are held too, and stay only for keep.
	forInputs bool
	keep      time.Duration
	// The software of the job that ended last always fits, or a task with large software would fetch it for every job.
	spared Items
}

// An Item is a file or a folder of the store's. All but its holders' count is fixed once it has been fetched.
type Item struct {
	Path   string
	Size   int64
	Tree   *filetree.Tree  // nil for what came as one file
	Stamp  Stamp           // of a file as fetched
	Blocks trace.BlockSums // of an input

	home   *Store
	shelf  *shelf
	key    key
	top    string // all that it has on disk
	copied bool   // see Use
	cancel context.CancelFunc
	done   chan struct{} // closed when it has been fetched, or err is set
	err    error
	guard  *guard
	sparse *sparse // set if it has only some blocks

	// Guarded by home.mu:
	users   int
	charged bool // to its shelf
	expiry  *time.Timer
}

// New keeps items in dir. Of those that no job uses, software stays up to softwareBytes,
// and an input for keepInputs, in the part of diskBytes that no attempt has been promised.
func New(dir string, softwareBytes, diskBytes int64, keepInputs time.Duration) (*Store, error) {
	s := &Store{
		dir: dir, items: map[key]*Item{}, leftFree: diskBytes / 4,
		software: shelf{spare: softwareBytes}, inputs: shelf{spare: diskBytes, forInputs: true, keep: keepInputs},
	}
	err := os.MkdirAll(dir, 0o700)
	s.witnesses.open(dir)
	return s, err
}

// A wish says how to get an item.
type wish struct {
	key   key
	shelf *shelf
	size  int64 // if it is known
	fetch func(context.Context, *Item) error
	// look fails if an item that was fetched for another job has changed since.
	look func(*Item) error
	// shares reports whether the error of another job's fetch is this one's too. Otherwise it fetches for itself.
	shares func(error) bool
}

// get returns an item to release, and whether it was fetched for this caller.
func (s *Store) get(ctx context.Context, w wish) (*Item, bool, error) {
	for {
		it, fetches := s.hold(w)
		select {
		case <-it.done:
		case <-ctx.Done():
			Items{it}.letGo()
			return nil, fetches, ctx.Err()
		}
		if it.err == nil && (fetches || w.look(it) == nil) {
			return it, fetches, nil
		}
		it.Spoil()
		Items{it}.letGo()
		if it.err != nil && (fetches || w.shares(it.err)) {
			return nil, fetches, it.err
		}
	}
}

// hold returns an item to release. If there was none it reports that it has started a fetch, which goes on for as long as anyone holds the item.
func (s *Store) hold(w wish) (it *Item, fetches bool) {
	s.change(func() Items {
		it = s.items[w.key]
		if fetches = it == nil; fetches {
			s.serial++
			ctx, cancel := context.WithCancel(context.Background())
			it = &Item{home: s, shelf: w.shelf, key: w.key, Size: w.size, top: filepath.Join(s.dir, strconv.Itoa(s.serial)), cancel: cancel, done: make(chan struct{})}
			s.items[w.key] = it
			go func() {
				defer close(it.done)
				if it.err = fault.Catch(func() error { return w.fetch(ctx, it) }); it.err != nil {
					it.Spoil()
				}
			}()
		}
		it.takeDown()
		it.charge(it.shelf.forInputs)
		it.users++
		return nil
	})
	return it, fetches
}

func (it *Item) arrived() bool {
	select {
	case <-it.done:
		return it.err == nil
	default:
		return false
	}
}

// Spoil has the next job fetch an item anew. The caller holds it.
func (it *Item) Spoil() {
	it.home.mu.Lock()
	defer it.home.mu.Unlock()
	it.hide()
}

// hide, charge and takeDown need home.mu.
func (it *Item) hide() {
	if it.home.items[it.key] == it {
		delete(it.home.items, it.key)
	}
}

func (it *Item) charge(on bool) {
	if on && !it.charged {
		it.shelf.spare, it.shelf.bytes = it.shelf.spare-it.Size, it.shelf.bytes+it.Size
	} else if !on && it.charged {
		it.shelf.spare, it.shelf.bytes = it.shelf.spare+it.Size, it.shelf.bytes-it.Size
	}
	it.charged = on
}

// takeDown reports whether the item was on its shelf.
func (it *Item) takeDown() bool {
	i := slices.Index(it.shelf.unused, it)
	if i >= 0 {
		it.shelf.unused = slices.Delete(it.shelf.unused, i, i+1)
	}
	if it.expiry != nil {
		it.expiry.Stop()
	}
	return i >= 0
}

// change runs edit with s.mu, and then removes the items that it returns and those for which there is no more room.
func (s *Store) change(edit func() Items) {
	s.mu.Lock()
	gone := edit()
	forget := func(it *Item) {
		it.takeDown()
		it.charge(false)
		it.hide()
	}
	for _, it := range gone {
		forget(it)
	}
	for _, h := range []*shelf{&s.inputs, &s.software} {
		for i := 0; i < len(h.unused) && h.overfull(); {
			if it := h.unused[i]; slices.Contains(h.spared, it) {
				i++
			} else {
				gone = append(gone, it)
				forget(it)
			}
		}
	}
	s.watchDisk()
	s.mu.Unlock()
	for _, it := range gone {
		it.cancel()
		<-it.done
		it.guard.forget()
		_ = sandbox.RemoveAll(it.top) // the pilot's exit removes what is left
	}
}

// Promise sets disk space aside for what an attempt writes, or with a negative size takes it back.
func (s *Store) Promise(size int64) {
	s.change(func() Items {
		s.inputs.spare -= size
		return nil
	})
}

// Pending is how many bytes have yet to come of the inputs that are being fetched.
func (s *Store) Pending() int64 { return s.backlog.Load() }

// Close is called once nothing is held.
func (s *Store) Close() {
	s.writing.Wait()
	s.change(func() Items { return slices.Clone(s.inputs.unused) })
	s.witnesses.close()
}

// Items are some that one job holds.
type Items []*Item

// Release lets go of a job's input, or of all its software at once.
func (all Items) Release() {
	if len(all) > 0 && !all[0].shelf.forInputs {
		s := all[0].home
		s.mu.Lock()
		s.software.spared = slices.Clone(all)
		s.mu.Unlock()
	}
	all.letGo()
}

func (all Items) letGo() {
	if len(all) == 0 {
		return
	}
	s := all[0].home
	s.change(func() (gone Items) {
		for _, it := range all {
			it.users--
			h := it.shelf
			switch {
			case it.users > 0:
				continue
			case s.items[it.key] != it || !it.arrived() || it.key.owner != nil || h.forInputs && h.keep == 0:
				gone = append(gone, it)
				continue
			case h.forInputs:
				it.expiry = time.AfterFunc(h.keep, it.expire)
			}
			h.unused = append(h.unused, it)
			it.charge(true)
		}
		return gone
	})
}

func (it *Item) expire() {
	it.home.change(func() Items {
		if it.takeDown() {
			return Items{it}
		}
		return nil
	})
}

// Check fails if any of their bytes have changed before now. The next job then fetches that one anew.
func (all Items) Check() error {
	t := now()
	return all.each(func(g *guard) error { return g.checkAll(t, true) })
}

// CheckLater returns a function that fails if any of their bytes have changed by now. The items stay until it has been called, which it must be once.
func (all Items) CheckLater() func() error {
	return all.later(func(g *guard, t moment) error { return g.checkAll(t, true) })
}

// CheckUsedLater is CheckLater for as much of a tree as a program has used.
func (it *Item) CheckUsedLater(used []sandbox.Used) func() error {
	return Items{it}.later(func(g *guard, t moment) error { return g.checkUsed(t, used) })
}

func (all Items) later(check func(*guard, moment) error) func() error {
	all, t := slices.Clone(all), now()
	for _, it := range all {
		it.home.mu.Lock()
		it.users++
		it.home.mu.Unlock()
	}
	return func() error {
		defer all.letGo()
		return all.each(func(g *guard) error { return check(g, t) })
	}
}

// each passes over what programs have only copies of, which their sandboxes check.
func (all Items) each(check func(*guard) error) (first error) {
	for _, it := range all {
		if it.copied {
			continue
		}
		if err := check(it.guard); err != nil {
			it.Spoil()
			first = cmp.Or(first, err)
		}
	}
	return first
}
