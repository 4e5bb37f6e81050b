package cache

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"example.org/tess/api"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/platform/dial"
)

// Between caches there is no link to measure, and runs have a fixed length.
const (
	peerRun   = 4 << 20 / content.BlockSize
	peerDepth = 4 * peerRun
)

// errDisk is what no other source would cure.
var errDisk = disks.ErrDisk

// fileOn is a file on one disk. Once that is set aside, the file's runs there are nothing to its readers.
type fileOn struct {
	disk *blockstore.Store
	id   uint64
}

// run is one try at fetching blocks [first, end) of a file. Everyone who wants one of them
// waits for the same run, and whoever still wants one after it has failed starts another.
type run struct {
	entry      *api.File
	capability string // of the reader that started it, in a site's cache
	want       content.File
	first, end int64
	failures   int // of the runs before it
	ticket     ticket
	passing    bool        // its blocks go to memory
	forHash    bool        // its block is not kept, so it matters not who owns the file
	moved      atomic.Bool // it has left a slow server, which may yet prove to have the only copy
	// got is the block after the last that has come. It belongs to the run's goroutine.
	got int64
	// launched is closed once the run has had its turn on the link, or needs none.
	launched chan struct{}
	launch   func()
	// stalled is set once the run is waiting for something other than the link.
	stalled atomic.Bool

	mu       sync.Mutex
	next     int64 // the blocks before it are stored; written only by the run's goroutine
	err      error
	progress chan struct{} // closed when next or err changes; nil if nobody waits
}

// stride says how to fetch a file, and whether this cache owns it. A reader is never fetched for more than an eighth of its disk ahead.
func (c *Cache) stride(file *disks.File, entry *api.File, windows int64) (s stride, owned bool) {
	s = stride{length: peerRun, depth: peerDepth, room: peerDepth}
	if c.site == nil {
		owner, _ := c.members.around(entry.GetId())
		owned = owner == nil
	}
	if owned {
		s = c.link.stride(windows)
	}
	most := file.DiskSize() / 8 / content.BlockSize
	s.length, s.depth, s.soon = min(s.length, most), min(s.depth, most), min(s.soon, most)
	return s, owned
}

// claim returns the run that fetches the first block of [from, end) that is not held,
// starting one if there is none. It returns nil if all are held. The caller will want no block from until on.
func (c *Cache) claim(file *disks.File, in *api.Input, from, end, until int64, need blockstore.Need, failures int) (*run, error) {
	entry := in.GetFile()
	urgent := need >= blockstore.Early
	if file.Intend(end); urgent {
		file.Intend(until)
	}
	stride, owned := c.stride(file, entry, aheadWindows)
	c.mu.Lock()
	defer c.mu.Unlock()
	// A run leaves the table only after its blocks are held, so under c.mu a block is never missed in both.
	missing := file.Missing
	if !urgent {
		missing = file.Unstored
	}
	first, count := missing(from, end)
	if count == 0 {
		return nil, nil
	}
	id := fileOn{file.Store(first), entry.GetId()}
	end = min(first+count, (first+stride.length+content.WideBlocks-1)&^(content.WideBlocks-1))
	for _, r := range c.runs[id] {
		if r.first <= first && first < r.end {
			if urgent {
				c.link.hurry(&r.ticket)
			} else if r.passing {
				return nil, blockstore.ErrNoRoom
			}
			return r, nil
		}
		if r.first > first {
			end = min(end, r.first)
		}
	}
	if owned {
		id.disk.Expect(min(stride.soon, until-end) * content.BlockSize)
	}
	w, err := file.Place(first, end-first, need)
	if err != nil {
		return nil, err
	}
	r := &run{
		entry: entry, capability: in.GetCapability(), want: file.Content(), first: first, end: end, got: first, next: first, failures: failures, passing: w.Passing(),
		ticket: ticket{file: entry.GetId(), urgent: urgent}, launched: make(chan struct{}),
	}
	r.launch = sync.OnceFunc(func() { close(r.launched) })
	r.ticket.onBarred = func() { r.stalled.Store(true); r.launch() } // so that its order lets the next have the link
	if owned {
		c.link.expect(&r.ticket, (end-first)*content.BlockSize)
	}
	c.runs[id] = append(c.runs[id], r)
	c.filling.Go(func() { c.fill(id, r, w) })
	return r, nil
}

// store fetches a run's blocks, and writes them a few at a time.
func (c *Cache) store(r *run, w *disks.Writer) error {
	var unwritten bool
	var batcher content.Batcher
	flush := func() error {
		if !unwritten {
			return nil
		}
		unwritten = false
		if err := w.Flush(); err != nil {
			return err
		}
		for block := r.next; r.passing && block < r.got; block++ {
			c.passes.add(r.entry.GetId(), block)
			c.counters.passed.Add(int64(content.BlockLen(r.want.Size, block)))
		}
		r.advance(r.got, nil)
		return nil
	}
	if err := w.Prepare(); err != nil {
		return err
	}
	err := c.fetch(r, func(file content.File, b content.Block) error {
		if err := w.Put(file, b); err != nil {
			return err
		}
		r.got, unwritten = b.Index+1, true
		if batcher.Ends(b.Index) || r.got == r.end {
			return flush()
		}
		return nil
	})
	return cmp.Or(flush(), err)
}

func (c *Cache) fill(id fileOn, r *run, w *disks.Writer) {
	unwatch := w.Watch(func(error) { c.link.leave(&r.ticket) }) // a write that hangs must not keep its share of the link
	err := c.store(r, w)
	unwatch()
	c.link.leave(&r.ticket)
	w.Close()
	r.stalled.Store(err != nil)
	r.launch()
	if err != nil && !errors.Is(err, content.ErrUnavailable) {
		if r.failures%64 == 8 {
			c.node.Log.Warn("cannot fetch, and will keep trying", "file", r.entry.GetPath(), "error", err)
		}
		// Pausing with the run still in the table makes a crowd of readers retry as one.
		_ = dial.Pause(c.life, r.failures+1, c.longestPause())
	}
	c.mu.Lock()
	c.runs[id] = slices.DeleteFunc(c.runs[id], func(other *run) bool { return other == r })
	if len(c.runs[id]) == 0 {
		delete(c.runs, id)
	}
	c.mu.Unlock()
	if err == nil {
		err = errRunEnded
	}
	r.advance(r.next, err)
}

var errInterrupted = errors.New("wait was interrupted")

// errRunEnded is the err of a run that fetched all its blocks.
var errRunEnded = errors.New("run has ended")

func (r *run) advance(next int64, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.next, r.err = next, err
	if r.progress != nil {
		close(r.progress)
		r.progress = nil
	}
}

// await returns nil once the run has stored block, or else its error. If the block has been
// lost again since, it waits for the run to end, so that another can be started.
// It returns errInterrupted if interrupt is closed first.
func (r *run) await(ctx context.Context, file *disks.File, block int64, interrupt <-chan struct{}) error {
	lost := func() bool {
		_, count := file.Missing(block, block+1)
		return count > 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.err == nil && (r.next <= block || lost()) {
		if r.progress == nil {
			r.progress = make(chan struct{})
		}
		progress := r.progress
		r.mu.Unlock()
		select {
		case <-progress:
		case <-interrupt:
			r.mu.Lock()
			return errInterrupted
		case <-ctx.Done():
		}
		r.mu.Lock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if r.next > block {
		return nil
	}
	return r.err
}

// complete reports whether the run has stored all its blocks.
func (r *run) complete() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.next == r.end
}
