package local

import (
	"container/list"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A witness is a mapping of a file that nothing touches, made before the file is verified. The kernel takes a page out of it when it drops
// that page from memory, and does not put it back when a reader has the device give it again. So while a witness has all its pages,
// readers have had the very pages that were verified, and the file need not be read again. One that lacks any proves nothing.
//
// It holds no memory that the kernel could not take back. But a batch system may add up the sizes of its job's processes,
// which count mapped pages, so all witnesses together stay within memory that programs are not using.
type witness struct {
	home  *witnesses
	pages []byte // nil once it is dropped
	asked time.Time
	place *list.Element
}

const (
	// memoryShare is the part of a program's memory that witnesses may have, until the program has taken half itself.
	memoryShare = 4
	// A file of up to smallFile is as soon read, and the kernel allows a process some 65,000 mappings.
	smallFile     = 16 << 10
	mostWitnesses = 16_000
	// idleWitness is how long one must not have been asked to give way to a new one.
	idleWitness = time.Minute
)

// witnesses are all those of a store. It is safe for concurrent use.
type witnesses struct {
	mu      sync.Mutex
	spare   int64
	all     list.List // of *witness, the last that was asked at the back
	pagemap *os.File  // nil if there can be none
	entries [32 << 10]byte
}

// open allows none on a file system whose reads may pass its mapped pages by, as those of a network may.
// Nor does it under a limit on address space, which the pilot needs for itself.
func (ws *witnesses) open(dir string) {
	var fs unix.Statfs_t
	var space unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_AS, &space) == nil && space.Cur == unix.RLIM_INFINITY && unix.Statfs(dir, &fs) == nil && slices.Contains([]int64{
		unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC,
	}, fs.Type) {
		ws.pagemap, _ = os.Open("/proc/self/pagemap") // or files are read each time
	}
}

func (ws *witnesses) close() {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for ws.all.Len() > 0 {
		ws.all.Front().Value.(*witness).dropLocked()
	}
	ws.pagemap.Close()
}

// Spare tells the store of memory that the machine lends, or with a negative size of as much that a program is coming to fill.
func (s *Store) Spare(memory int64) {
	ws := &s.witnesses
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for ws.spare += memory / memoryShare; ws.spare < 0 && ws.all.Len() > 0; {
		ws.all.Front().Value.(*witness).dropLocked()
	}
}

// reserve reports whether there is room for another, and takes it.
func (ws *witnesses) reserve(size int64) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for ws.spare < size || ws.all.Len() >= mostWitnesses {
		oldest := ws.all.Front()
		if oldest == nil || time.Since(oldest.Value.(*witness).asked) < idleWitness {
			return false
		}
		oldest.Value.(*witness).dropLocked()
	}
	ws.spare -= size
	return true
}

// watch returns nil if the file can have no witness. A page that cannot be read is only missing from it.
func (ws *witnesses) watch(f *os.File, size int64) *witness {
	if ws == nil || ws.pagemap == nil || size <= smallFile || !ws.reserve(size) {
		return nil
	}
	pages, err := unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err == nil {
		_ = unix.Madvise(pages, unix.MADV_DONTFORK) // a new sandbox starts sooner
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if err != nil {
		ws.spare += size
		return nil
	}
	w := &witness{home: ws, pages: pages, asked: time.Now()}
	if w.place = ws.all.PushBack(w); ws.spare < 0 { // a program has grown meanwhile
		w.dropLocked()
	}
	return w
}

func (w *witness) drop() {
	if w != nil {
		w.home.mu.Lock()
		defer w.home.mu.Unlock()
		w.dropLocked()
	}
}

func (w *witness) dropLocked() {
	if w.pages != nil {
		w.home.spare += int64(len(w.pages))
		w.home.all.Remove(w.place)
		_, w.pages = unix.Munmap(w.pages), nil // it is a whole mapping
	}
}

// whole reports whether no page has left memory since the witness was made.
func (w *witness) whole() bool {
	const entry, present = 8, 0x80 // in its last byte
	if w == nil {
		return false
	}
	ws, page := w.home, os.Getpagesize()
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w.pages == nil {
		return false
	}
	w.asked = time.Now()
	ws.all.MoveToBack(w.place)
	at := int64(uintptr(unsafe.Pointer(&w.pages[0]))) / int64(page) * entry
	for left := (len(w.pages) + page - 1) / page * entry; left > 0; {
		entries := ws.entries[:min(left, len(ws.entries))]
		if _, err := ws.pagemap.ReadAt(entries, at); err != nil {
			return false
		}
		for i := entry - 1; i < len(entries); i += entry {
			if entries[i]&present == 0 {
				return false
			}
		}
		at, left = at+int64(len(entries)), left-len(entries)
	}
	return true
}
