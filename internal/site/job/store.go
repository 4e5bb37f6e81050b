package job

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
	"example.org/tess/internal/site/sandbox"
)

// A store holds one verified copy of each input, bundle of sent files, image and software for all the attempts on a machine.
// It is safe for concurrent use.
type store struct {
	dir     string
	backlog atomic.Int64

	mu               sync.Mutex
	items            map[key]*item // those that a new holder may have
	inputs, software shelf
	serial           int
}

type key struct {
	content string
	owner   any // set if no other attempt may see the copy
}

// A shelf has the items that nobody holds, as far as there is room.
type shelf struct {
	unused items // oldest first
	spare  int64
	// Inputs take room while they are held too, and stay only for keep.
	forInputs bool
	keep      time.Duration
	// Of software, so many of the newest always fit. They are the last job's, or a task with large software would fetch it for every job.
	spared int
}

// An item is a file or a folder of the store's. All but its holders' count is fixed once it has been fetched.
type item struct {
	path  string
	size  int64
	tree  *filetree.Tree // nil for what came as one file
	stamp stamp          // of a file as fetched

	home   *store
	shelf  *shelf
	key    key
	top    string // all that it has on disk
	copied bool   // see use
	cancel context.CancelFunc
	done   chan struct{} // closed when it has been fetched, or err is set
	err    error
	guard  *guard

	// Guarded by home.mu:
	users   int
	charged bool // to its shelf
	expiry  *time.Timer
}

// newStore keeps items in dir. Of those that no job uses, software stays up to softwareBytes,
// and an input for keepInputs, in the part of diskBytes that no attempt has been promised.
func newStore(dir string, softwareBytes, diskBytes int64, keepInputs time.Duration) (*store, error) {
	return &store{
		dir: dir, items: map[key]*item{},
		software: shelf{spare: softwareBytes}, inputs: shelf{spare: diskBytes, forInputs: true, keep: keepInputs},
	}, os.MkdirAll(dir, 0o700)
}

// A wish says how to get an item.
type wish struct {
	key   key
	shelf *shelf
	size  int64 // if it is known
	fetch func(context.Context, *item) error
	// look fails if an item that was fetched for another job has changed since.
	look func(*item) error
	// shares reports whether the error of another job's fetch is this one's too. Otherwise it fetches for itself.
	shares func(error) bool
}

// get returns an item to release, and whether it was fetched for this caller.
func (s *store) get(ctx context.Context, w wish) (*item, bool, error) {
	for {
		it, fetches := s.hold(w)
		select {
		case <-it.done:
		case <-ctx.Done():
			items{it}.release()
			return nil, fetches, ctx.Err()
		}
		if it.err == nil && (fetches || w.look(it) == nil) {
			return it, fetches, nil
		}
		it.spoil()
		items{it}.release()
		if it.err != nil && (fetches || w.shares(it.err)) {
			return nil, fetches, it.err
		}
	}
}

// hold returns an item to release. If there was none it reports that it has started a fetch, which goes on for as long as anyone holds the item.
func (s *store) hold(w wish) (it *item, fetches bool) {
	s.change(func() items {
		it = s.items[w.key]
		if fetches = it == nil; fetches {
			s.serial++
			ctx, cancel := context.WithCancel(context.Background())
			it = &item{home: s, shelf: w.shelf, key: w.key, size: w.size, top: filepath.Join(s.dir, strconv.Itoa(s.serial)), cancel: cancel, done: make(chan struct{})}
			s.items[w.key] = it
			go func() {
				defer close(it.done)
				if it.err = w.fetch(ctx, it); it.err != nil {
					it.spoil()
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

func (it *item) arrived() bool {
	select {
	case <-it.done:
		return it.err == nil
	default:
		return false
	}
}

// spoil has the next job fetch an item anew. The caller holds it.
func (it *item) spoil() {
	it.home.mu.Lock()
	defer it.home.mu.Unlock()
	it.hide()
}

// hide, charge and takeDown need home.mu.
func (it *item) hide() {
	if it.home.items[it.key] == it {
		delete(it.home.items, it.key)
	}
}

func (it *item) charge(on bool) {
	if on && !it.charged {
		it.shelf.spare -= it.size
	} else if !on && it.charged {
		it.shelf.spare += it.size
	}
	it.charged = on
}

// takeDown reports whether the item was on its shelf.
func (it *item) takeDown() bool {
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
func (s *store) change(edit func() items) {
	const mostUnused = 1000
	s.mu.Lock()
	gone := edit()
	forget := func(it *item) {
		it.takeDown()
		it.charge(false)
		it.hide()
	}
	for _, it := range gone {
		forget(it)
	}
	for _, h := range []*shelf{&s.inputs, &s.software} {
		for len(h.unused) > h.spared && (h.spare < 0 || len(h.unused) > mostUnused) {
			gone = append(gone, h.unused[0])
			forget(h.unused[0])
		}
	}
	s.mu.Unlock()
	for _, it := range gone {
		it.cancel()
		<-it.done
		_ = sandbox.RemoveAll(it.top) // the pilot's exit removes what is left
	}
}

// promise sets disk space aside for what an attempt writes, or with a negative size takes it back.
func (s *store) promise(size int64) {
	s.change(func() items {
		s.inputs.spare -= size
		return nil
	})
}

// pending is how many bytes have yet to come of the inputs that are being fetched.
func (s *store) pending() int64 { return s.backlog.Load() }

// close is called once nothing is held.
func (s *store) close() { s.change(func() items { return slices.Clone(s.inputs.unused) }) }

// items are some that one job holds.
type items []*item

// release lets go of them.
func (all items) release() {
	if len(all) == 0 {
		return
	}
	s := all[0].home
	s.change(func() (gone items) {
		newest := 0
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
			default:
				newest++
				h.spared = newest
			}
			h.unused = append(h.unused, it)
			it.charge(true)
		}
		return gone
	})
}

func (it *item) expire() {
	it.home.change(func() items {
		if it.takeDown() {
			return items{it}
		}
		return nil
	})
}

// check fails if one has changed before now, at the end of so much work. The next job then fetches it anew.
// Bytes are read if that costs little beside the work.
func (all items) check(work time.Duration) error {
	return all.each(func(g *guard) error { return g.check(work) })
}

// readSince is check for any bytes that had changed by t.
func (all items) readSince(t time.Time) error {
	return all.each(func(g *guard) error { return g.readSince(t) })
}

// rereadLater returns a function that fails if any bytes have changed by now. The items stay until it has been called, which it must be once.
func (all items) rereadLater() func() error {
	all, now := slices.Clone(all), time.Now()
	for _, it := range all {
		it.home.mu.Lock()
		it.users++
		it.home.mu.Unlock()
	}
	return func() error {
		defer all.release()
		return all.readSince(now)
	}
}

// each passes over what programs have only copies of, which were checked when they were made.
func (all items) each(check func(*guard) error) (first error) {
	for _, it := range all {
		if it.copied {
			continue
		}
		if err := check(it.guard); err != nil {
			it.spoil()
			first = cmp.Or(first, err)
		}
	}
	return first
}

// checkOriginal follows the making of a copy of the item, and fails if that may differ from what was verified.
func (it *item) checkOriginal() error { return it.guard.check(0) }
