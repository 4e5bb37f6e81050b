//go:build amd64

package autosave

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"iter"
	"math/bits"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Memory and large files go into an image as windows: 256 KiB from an address or an offset that is a multiple of that. A window that
// has not changed has the same bytes at such an offset of some file of the next image. That is the unit in which saves are stored
// once, so a save sends only what has changed, and yet stands alone. Each of a few workers writes a file of its own.

const (
	windowSize = 64 * page
	workers    = 3 // as many as a supervisor has threads for
)

type window struct {
	At    uint64
	Pages uint64 // a bit for each that it holds
	File  uint8
	Index uint32
	// exact has those that are held even if they are zeros.
	exact uint64
}

// windows collects them from pages that come in order.
type windows []window

func (all *windows) add(address uint64, exact bool) {
	at, bit := address&^(windowSize-1), uint64(1)<<(address%windowSize/page)
	if len(*all) == 0 || (*all)[len(*all)-1].At != at {
		*all = append(*all, window{At: at})
	}
	w := &(*all)[len(*all)-1]
	if w.Pages |= bit; exact {
		w.exact |= bit
	}
}

func (all *windows) addRange(from, to uint64) {
	for at := from &^ (page - 1); at < to; at += page {
		all.add(at, false)
	}
}

func (all windows) size() (size int64) {
	for _, w := range all {
		size += int64(bits.OnesCount64(w.Pages)) * page
	}
	return size
}

// runs gives the bounds of each stretch of its pages.
func (w *window) runs() iter.Seq2[uint64, uint64] {
	return func(yield func(from, to uint64) bool) {
		for left := w.Pages; left != 0; {
			from := bits.TrailingZeros64(left)
			to := from + bits.TrailingZeros64(^(left >> from))
			if left &^= 1<<to - 1; !yield(uint64(from)*page, uint64(to)*page) {
				return
			}
		}
	}
}

// A store is those files.
type store struct {
	files   [workers]*os.File
	sums    [workers][]Sum
	buffers [workers][]byte
	room    atomic.Int64 // that may still be written
}

func pagesName(worker int) string { return fmt.Sprint("pages-", worker) }

func openIn(dir *os.File, name string, flags int) *os.File {
	return os.NewFile(uintptr(must(unix.Openat(int(dir.Fd()), name, flags|unix.O_CLOEXEC|unix.O_NOFOLLOW, 0o600))), name)
}

func (s *store) open(dir *os.File, flags int) {
	for i := range s.files {
		s.files[i], s.buffers[i] = openIn(dir, pagesName(i), flags), make([]byte, 2*windowSize)
	}
	var disk unix.Statfs_t
	check(unix.Fstatfs(int(dir.Fd()), &disk))
	s.room.Store(int64(disk.Bavail) * disk.Bsize / 2) // a full disk would spoil every run on the machine
}

func (s *store) close() {
	for _, f := range s.files {
		_ = f.Close() // a failed write shows in its sums
	}
}

// each shares the windows out.
func (s *store) each(all windows, do func(worker int, w *window, buffer []byte)) {
	var next atomic.Int64
	var errs [workers]error
	var working sync.WaitGroup
	for worker := range min(workers, len(all)) {
		working.Go(func() {
			defer next.Store(int64(len(all)))
			defer catch(&errs[worker])
			for i := next.Add(1) - 1; i < int64(len(all)); i = next.Add(1) - 1 {
				do(worker, &all[i], s.buffers[worker][:windowSize])
			}
		})
	}
	working.Wait()
	for _, err := range errs {
		check(err)
	}
}

//nolint:gochecknoglobals // it is never written to
var zeros [windowSize]byte

// keep reads the windows' pages, and returns those that differ from what base reads, or else from zeros.
func (s *store) keep(all windows, read, base func(into []byte, at uint64)) windows {
	s.each(all, func(worker int, w *window, buffer []byte) {
		was := zeros[:]
		if base != nil {
			was = s.buffers[worker][windowSize:]
		}
		if w.Pages != none {
			clear(buffer)
		}
		for from, to := range w.runs() {
			if read(buffer[from:to], w.At+from); base != nil {
				base(was[from:to], w.At+from)
			}
		}
		for i := range uint64(64) {
			if w.exact>>i&1 == 0 && bytes.Equal(buffer[i*page:][:page], was[i*page:][:page]) {
				w.Pages &^= 1 << i
			}
		}
		if w.Pages == 0 {
			return
		}
		if s.room.Add(-windowSize) < 0 {
			decline("the image would take over half of the room on this machine's disk")
		}
		must(s.files[worker].Write(buffer))
		w.File, w.Index = uint8(worker), uint32(len(s.sums[worker]))
		s.sums[worker] = append(s.sums[worker], Sum{windowSize, crc32.ChecksumIEEE(buffer)})
	})
	return slices.DeleteFunc(all, func(w window) bool { return w.Pages == 0 })
}

// fill writes their pages back.
func (s *store) fill(all windows, write func(data []byte, at uint64)) {
	s.each(all, func(_ int, w *window, buffer []byte) {
		must(s.files[w.File].ReadAt(buffer, int64(w.Index)*windowSize))
		if crc32.ChecksumIEEE(buffer) != s.sums[w.File][w.Index].CRC {
			decline("the image has changed on this machine's disk")
		}
		for from, to := range w.runs() {
			write(buffer[from:to], w.At+from)
		}
	})
}
