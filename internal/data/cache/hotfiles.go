package cache

import (
	"math/bits"
	"sync"
	"time"

	"example.org/tess/internal/data/content"
)

// A file is hot once about hotReaders connections have asked for hotBlocks of it within
// demandPeriod. Copies cost room, so neither a crowd at a small file nor one fast reader is enough.
const (
	demandPeriod = 5 * time.Second
	hotReaders   = 56
	hotBlocks    = 512 << 20 / content.BlockSize
)

// demand finds the files whose readers are better spread over all the region's caches.
type demand struct {
	mu    sync.Mutex
	since time.Time
	files map[uint64]fileDemand
}

type fileDemand struct {
	readers [4]uint64 // a bit for each, shared by some
	blocks  int64
}

// hot counts a request, and reports whether its file is hot.
func (d *demand) hot(file, reader uint64, blocks int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.since) > demandPeriod {
		d.since, d.files = time.Now(), map[uint64]fileDemand{}
	}
	f := d.files[file]
	f.readers[reader/64%4] |= 1 << (reader % 64)
	f.blocks += blocks
	d.files[file] = f
	readers := 0
	for _, word := range f.readers {
		readers += bits.OnesCount64(word)
	}
	return readers >= hotReaders && f.blocks >= hotBlocks
}
