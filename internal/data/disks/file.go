package disks

import (
	"context"
	"errors"
	"fmt"
	"slices"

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

// A File is like a blockstore.Handle on the file's disk, and takes turns there and reads from flash where it can.
// It may be used by one goroutine at a time.
type File struct {
	id       uint64
	stripes  []place // one, unless it is spread
	flash    place   // it has no disk if none is in use, and no handle if the file's hash was not known
	intended int64

	// If it is spread:
	size  int64
	disks []*disk // of the stripes
}

// A place is where a file or its copy is open.
type place struct {
	disk   *disk
	usable context.Context // the disk's, at the time
	handle *blockstore.Handle
	swept  [2]int64 // the blocks of the last sweep
}

// File is blockstore.Store.File.
func (s *Set) File(id uint64, want content.File) *File { return s.open(id, want, false) }

// ToFill is File for an order, and books the file's room on its disk. Readers book none: a crowd may have far more open than it will fetch.
func (s *Set) ToFill(id uint64, want content.File) *File { return s.open(id, want, true) }

func (s *Set) open(id uint64, want content.File, book bool) *File {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.spreads(want.Size) {
		return s.openSpread(id, want)
	}
	if len(s.disks.inUse) > 1 {
		s.placing.Lock()
		defer s.placing.Unlock()
	}
	d := s.disks.home(id, want.Size)
	h := d.File(id, want)
	if book {
		h.Book()
	}
	return s.opened(id, d, h)
}

// Held is blockstore.Store.Held.
func (s *Set) Held(id uint64, want content.File) *File {
	return s.stored(id, func(d *disk) *blockstore.Handle { return d.Held(id, want) })
}

func (s *Set) stored(id uint64, open func(*disk) *blockstore.Handle) *File {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, d := range s.disks.inUse {
		if h := open(d); h != nil && s.spreads(h.Content().Size) {
			defer h.Close()
			return s.openSpread(id, h.Content())
		} else if h != nil {
			return s.opened(id, d, h)
		}
	}
	return nil
}

func (s *Set) opened(id uint64, d *disk, h *blockstore.Handle) *File {
	s.files.Add(1)
	f := &File{id: id, stripes: []place{{disk: d, usable: d.whileUsable(), handle: h}}}
	if d := s.flash.home(id, 0); d != nil {
		f.flash = place{disk: d, usable: d.whileUsable(), handle: d.CopyOf(h)}
	}
	return f
}

// Close releases the file.
func (f *File) Close() {
	f.stripes[0].disk.set.files.Add(-1)
	for _, p := range f.stripes {
		p.handle.Close()
	}
	if f.flash.handle != nil {
		f.flash.handle.Close()
	}
}

// Store is that of the disk on which a block lies.
func (f *File) Store(block int64) *blockstore.Store {
	p, _ := f.at(block, block)
	return p.disk.Store
}

// AwaitAnswer is blockstore.Store.AwaitAnswer.
func (f *File) AwaitAnswer(ctx context.Context) {
	if i := slices.IndexFunc(f.stripes, func(p place) bool { return p.disk.Silence() > 0 }); i >= 0 {
		f.stripes[i].disk.AwaitAnswer(ctx)
	}
}

// Yield is blockstore.Handle.Yield.
func (f *File) Yield(yields bool) {
	for _, p := range f.stripes {
		p.handle.Yield(yields)
	}
}

// DiskSize is the most that its disk may hold.
func (f *File) DiskSize() int64 { return f.stripes[0].disk.Size }

// Watch calls giveUp with the reason if a disk that f uses is set aside, since a call to it may never return. The file must then be opened anew.
func (f *File) Watch(giveUp context.CancelCauseFunc) (stop func()) {
	var stops []func() bool
	for _, p := range append(slices.Clip(f.stripes), f.flash) {
		if p.handle != nil {
			stops = append(stops, p.watch(giveUp))
		}
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func (p *place) watch(giveUp context.CancelCauseFunc) (stop func() bool) {
	usable := p.usable
	return context.AfterFunc(usable, func() { giveUp(context.Cause(usable)) })
}

// Read calls use with the records of the next few blocks of [first, end), if first is held, and returns where they end.
// It calls waiting if it has to wait for long, and gives up when that context ends.
func (f *File) Read(waiting func() context.Context, first, end int64, use func(sealed.Records) error) (next int64, err error) {
	if f.disks != nil {
		return f.readSpread(waiting, first, end, use)
	}
	if p := &f.flash; p.handle != nil && p.usable.Err() == nil && !f.stripes[0].handle.Replaced() {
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
	return f.stripes[0].read(waiting, first, end, use)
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

// Intend is blockstore.Handle.Intend.
func (f *File) Intend(end int64) { f.intended = end }

// Place is blockstore.Handle.Place.
func (f *File) Place(first, count int64, need blockstore.Need) (*Writer, error) {
	p, until := f.at(first, f.intended)
	p.handle.Intend(until)
	return p.place(f.id, first, count, need)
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

// Prepare is blockstore.Writer.Prepare. Its success does not show that the disk takes writes.
func (w *Writer) Prepare() error { return w.onDisk(w.Writer.Prepare) }

// Flush is blockstore.Writer.Flush.
func (w *Writer) Flush() error { return w.store(w.Writer.Flush) }

// Close ends the run.
func (w *Writer) Close() {
	w.Writer.Close()
	w.at.disk.offer(w.id)
}

// store is onDisk for a call that writes blocks. Only its success ends a series of failures.
func (w *Writer) store(write func() error) error {
	err := w.onDisk(write)
	if err == nil && !w.Passing() {
		w.at.disk.noteWrite(nil)
	}
	return err
}

func (w *Writer) onDisk(call func() error) (err error) {
	d := w.at.disk
	if w.at.usable.Err() != nil || d.writes.Take(w.at.usable) != nil {
		return context.Cause(w.at.usable)
	}
	d.calls.do(1, func() int64 { err = call(); return 0 })
	d.writes.Give()
	switch {
	case err == nil || w.Passing() || errors.Is(err, blockstore.ErrReplaced): // which says nothing of the disk
		return err
	case d.noteWrite(err):
		return fmt.Errorf("%w: %w", ErrRefusing, err)
	}
	return fmt.Errorf("%w: %w", ErrDisk, err)
}
