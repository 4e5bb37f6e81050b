package disks

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
)

// Each disk copies to flash the files that the leader has pinned, and then those that it says are needed soon, in the order in
// which it said so. Flash evicts by the same ranks. A file that is needed soon takes the place of no other such, so it waits its turn.

// roomPause is how long a disk waits before it offers flash a file again for which there was no room.
const roomPause = 250 * time.Millisecond

type promotion struct {
	id     uint64
	pinned bool
}

// promotions are the files of a disk that flash may lack some of.
type promotions struct {
	queueing     sync.Mutex
	pinned, soon []promotion
	queued       map[promotion]bool
	offered      chan struct{}
}

// Flash returns the bytes of files that have been read from flash, and those that have been copied to it.
func (s *Set) Flash() (read, copied int64) { return s.flashBytes.Load(), s.copiedBytes.Load() }

// offer queues a file for flash, if its rank calls for that.
func (d *disk) offer(id uint64) {
	if len(d.set.flash.all) == 0 {
		return
	}
	rank := d.RankOf(id)
	p := promotion{id, rank == api.Rank_RANK_PINNED}
	d.queueing.Lock()
	defer d.queueing.Unlock()
	if d.queued[p] || !p.pinned && rank != api.Rank_RANK_NEEDED_SOON {
		return
	}
	queue := &d.soon
	if p.pinned {
		queue = &d.pinned
	}
	*queue, d.queued[p] = append(*queue, p), true
	signal(d.offered)
}

func (d *disk) promote(ctx context.Context) {
	for ctx.Err() == nil {
		if d.promoteFirst(ctx, &d.pinned, blockstore.Patient) || d.promoteFirst(ctx, &d.soon, blockstore.Modest) {
			continue
		}
		select {
		case <-d.offered:
		case <-time.After(roomPause):
		case <-ctx.Done():
		}
	}
}

// promoteFirst copies the first file of a queue, and reports whether that is done with.
func (d *disk) promoteFirst(ctx context.Context, queue *[]promotion, need blockstore.Need) bool {
	d.queueing.Lock()
	if len(*queue) == 0 {
		d.queueing.Unlock()
		return false
	}
	p := (*queue)[0]
	delete(d.queued, p) // blocks that come from now on queue it again
	d.queueing.Unlock()
	var err error
	if rank := d.RankOf(p.id); rank == api.Rank_RANK_PINNED || rank == api.Rank_RANK_NEEDED_SOON && !p.pinned {
		if f := d.set.stored(p.id, func(home *disk) *blockstore.Handle { return home.Stored(p.id) }); f != nil {
			err = f.copyToFlash(ctx, need)
			f.Close()
		}
	}
	d.queueing.Lock()
	defer d.queueing.Unlock()
	if errors.Is(err, blockstore.ErrNoRoom) {
		d.queued[p] = true
		return false
	}
	*queue = (*queue)[1:] // after any other failure, readers go to the disk
	return true
}

// copyToFlash copies the blocks that are stored on the file's disk, and that flash lacks.
func (f *File) copyToFlash(ctx context.Context, need blockstore.Need) error {
	if f.flash.handle == nil {
		return nil
	}
	for at, end := int64(0), content.Blocks(f.Content().Size); ctx.Err() == nil; {
		first, count := f.flash.handle.Missing(at, end)
		if count == 0 {
			break
		}
		gap, length := f.Unstored(first, first+min(count, sweepBlocks))
		if at = gap + length; gap > first {
			if err := f.copyRun(ctx, first, gap, need); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *File) copyRun(ctx context.Context, at, end int64, need blockstore.Need) error {
	w, err := f.flash.place(f.id, at, end-at, need)
	if err != nil {
		return err
	}
	defer w.Writer.Close()
	known := f.Content()
	write := func(r sealed.Records) error {
		defer f.flash.disk.set.copiedBytes.Add(content.Bytes(known.Size, r.First, r.End))
		return w.store(func() error { return w.Write(r) })
	}
	err = w.Prepare()
	for before := int64(-1); err == nil && at > before && at < end; {
		before = at
		at, err = f.stripes[0].read(func() context.Context { return ctx }, at, end, write)
	}
	return err
}
