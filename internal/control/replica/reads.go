package replica

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A readWatch times the oldest unfinished read, without a lock or a clock on the way of reads.
// They count themselves in one of two groups, and a tick swaps those once the older is empty.
type readWatch struct {
	turn    atomic.Uint32
	reading [2]atomic.Int64
	waited  uint64 // ticks for which the older group has not been empty
}

// tick returns for how many ticks some read has been under way. Only one goroutine may call it.
func (w *readWatch) tick() uint64 {
	if w.reading[(w.turn.Load()+1)%2].Load() > 0 {
		w.waited++
	} else {
		w.waited = 0
		w.turn.Add(1)
	}
	return w.waited
}

type watchedFS struct {
	vfs.FS
	watch *readWatch
}

func (fs watchedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return watchedFile{f, fs.watch}, nil
}

type watchedFile struct {
	vfs.File
	watch *readWatch
}

func (f watchedFile) ReadAt(p []byte, off int64) (int, error) {
	group := &f.watch.reading[f.watch.turn.Load()%2]
	group.Add(1)
	defer group.Add(-1)
	return f.File.ReadAt(p, off)
}
