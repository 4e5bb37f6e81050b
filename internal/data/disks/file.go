package disks

import (
	"context"
	"errors"
	"fmt"

	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/diskturns"
)

const (
	// A read of leastSweep blocks or more has up to sweepBlocks of them loaded in one go, so that a hard disk streams more than it seeks.
	// A faster disk does better with the kernel's own read-ahead.
	leastSweep, sweepBlocks = 2 * content.BatchBlocks, 32 << 20 / content.BlockSize
	// With sweepsAtOnce the disk always has the next at hand, and a short read waits behind no more.
	sweepsAtOnce = 2
	// MaxRefused and maxGarbled are how often a disk may refuse a block's read, or garble it, each time after a new fetch.
	MaxRefused, maxGarbled = 2, 8
)

var (
	// ErrDisk marks a failure as that of a disk, so that another source would not help.
	ErrDisk = errors.New("cache cannot store blocks")
	// ErrRefusing is the ErrDisk of a disk whose writes have failed for so long that others should take over.
	ErrRefusing = fmt.Errorf("%w any more", ErrDisk)
)

// A File is a blockstore.Handle on the file's disk, which takes turns there and reads from flash where it can.
// It may be used by one goroutine at a time.
type File struct {
	*blockstore.Handle
	id          uint64
	home, flash place // flash has no disk if none is in use, and no handle if the file's hash was not known
}

// A place is where a file or its copy is open.
type place struct {
	disk   *disk
	usable context.Context // the disk's, at the time
	handle *blockstore.Handle
	swept  [2]int64 // the blocks of the last sweep
}

// File is blockstore.Store.File.
func (s *Set) File(id uint64, want content.File) *File {
	return s.open(id, func(d *disk) *blockstore.Handle { return d.File(id, want) })
}

// Held is blockstore.Store.Held.
func (s *Set) Held(id uint64, want content.File) *File {
	return s.open(id, func(d *disk) *blockstore.Handle { return d.Held(id, want) })
}

func (s *Set) open(id uint64, open func(*disk) *blockstore.Handle) *File {
	s.mu.RLock()
	defer s.mu.RUnlock()
	d := s.disks.home(id)
	h := open(d)
	if h == nil {
		return nil
	}
	s.files.Add(1)
	f := &File{Handle: h, id: id, home: place{disk: d, usable: d.whileUsable(), handle: h}}
	if d := s.flash.home(id); d != nil {
		f.flash = place{disk: d, usable: d.whileUsable(), handle: d.CopyOf(h)}
	}
	return f
}

// Close releases the file.
func (f *File) Close() {
	f.home.disk.set.files.Add(-1)
	if f.Handle.Close(); f.flash.handle != nil {
		f.flash.handle.Close()
	}
}

// Store is that of the file's disk.
func (f *File) Store() *blockstore.Store { return f.home.disk.Store }

// DiskSize is the most that its disk may hold.
func (f *File) DiskSize() int64 { return f.home.disk.Size }

// Watch calls giveUp with the reason if a disk that f uses is set aside, since a call to it may never return. The file must then be opened anew.
func (f *File) Watch(giveUp context.CancelCauseFunc) (stop func()) {
	home := f.home.watch(giveUp)
	if f.flash.handle == nil {
		return func() { home() }
	}
	flash := f.flash.watch(giveUp)
	return func() { home(); flash() }
}

func (p *place) watch(giveUp context.CancelCauseFunc) (stop func() bool) {
	usable := p.usable
	return context.AfterFunc(usable, func() { giveUp(context.Cause(usable)) })
}

// Read calls use with the records of the next few blocks of [first, end), if first is held, and returns where they end.
// It calls waiting if it has to wait for long, and gives up when that context ends.
func (f *File) Read(waiting func() context.Context, first, end int64, use func(sealed.Records) error) (next int64, err error) {
	if p := &f.flash; p.handle != nil && p.usable.Err() == nil && !f.Replaced() {
		if lacks, _ := p.handle.Missing(first, first+1); lacks > first {
			counted := func(r sealed.Records) error {
				p.disk.set.flashBytes.Add(content.Bytes(f.Content().Size, r.First, r.End))
				return use(r)
			}
			if next, err = p.read(waiting, first, end, counted); next > first || err != nil {
				return next, err
			}
		}
	}
	return f.home.read(waiting, first, end, use)
}

func take(turns diskturns.Turns, waiting func() context.Context) error {
	if turns.TryTake() {
		return nil
	}
	return turns.Take(waiting())
}

func (p *place) read(waiting func() context.Context, first, end int64, use func(sealed.Records) error) (next int64, err error) {
	d := p.disk
	if end-first >= leastSweep && d.calls.seeks.Load() && (first < p.swept[0] || first >= p.swept[1]) {
		if err := p.sweep(waiting, first, min(end, first+d.set.sweepLength())); err != nil {
			return first, err
		}
	}
	if err := take(d.reads, waiting); err != nil {
		return first, err
	}
	buf := d.set.buffers.Get().(*sealed.Buffer) // only now, or a crowd would have one each
	defer d.set.buffers.Put(buf)
	var records sealed.Records
	d.calls.do(1, func() int64 {
		records, err = p.handle.Read(first, end, buf)
		return int64(len(records.Bytes))
	})
	d.reads.Give()
	if refused, garbled := p.handle.Failures(); refused >= MaxRefused || garbled >= maxGarbled {
		d.giveRest("cannot read what it has stored")
	}
	if err != nil || records.End == first {
		return first, err
	}
	return records.End, use(records)
}

// sweepLength keeps what all readers have loaded within a quarter of the machine's memory, or it would be dropped before it was sent.
func (s *Set) sweepLength() int64 {
	return min(max(s.memory/4/content.BlockSize/s.files.Load(), 2*leastSweep), sweepBlocks)
}

func (p *place) sweep(waiting func() context.Context, first, end int64) error {
	d := p.disk
	if lacks, _ := p.handle.Unstored(first, first+leastSweep); lacks < first+leastSweep {
		return nil
	}
	if err := d.sweeps.Take(waiting()); err != nil { // even with a turn, it waits for the sweeps before it
		return err
	}
	defer d.sweeps.Give()
	d.calls.do(fullDepth/sweepsAtOnce, func() int64 {
		d.asking.Lock()
		until, wait := p.handle.Preload(first, end)
		d.asking.Unlock()
		wait()
		p.swept = [2]int64{first, until}
		return (until - first) * content.BlockSize
	})
	return nil
}

// A Writer is a blockstore.Writer that takes turns at its disk, and whose failures count against it. It may outlive its File.
type Writer struct {
	*blockstore.Writer
	id uint64
	at place
}

// Place is blockstore.Handle.Place.
func (f *File) Place(first, count int64, need blockstore.Need) (*Writer, error) {
	return f.home.place(f.id, first, count, need)
}

func (p *place) place(id uint64, first, count int64, need blockstore.Need) (*Writer, error) {
	if p.usable.Err() != nil {
		return nil, context.Cause(p.usable)
	}
	w, err := p.handle.Place(first, count, need)
	if err != nil {
		return nil, err
	}
	return &Writer{w, id, *p}, nil
}

// Watch is File.Watch.
func (w *Writer) Watch(giveUp context.CancelCauseFunc) (stop func() bool) { return w.at.watch(giveUp) }

// Prepare is blockstore.Writer.Prepare.
func (w *Writer) Prepare() error { return w.onDisk(w.Writer.Prepare) }

// Flush is blockstore.Writer.Flush.
func (w *Writer) Flush() error { return w.onDisk(w.Writer.Flush) }

// Close ends the run.
func (w *Writer) Close() {
	w.Writer.Close()
	w.at.disk.offer(w.id)
}

func (w *Writer) onDisk(call func() error) (err error) {
	d := w.at.disk
	if w.at.usable.Err() != nil || d.writes.Take(w.at.usable) != nil {
		return context.Cause(w.at.usable)
	}
	d.calls.do(1, func() int64 { err = call(); return 0 })
	d.writes.Give()
	switch {
	case w.Passing() || errors.Is(err, blockstore.ErrReplaced): // which says nothing of the disk
		return err
	case d.noteWrite(err):
		return fmt.Errorf("%w: %w", ErrRefusing, err)
	case err != nil:
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	return nil
}
