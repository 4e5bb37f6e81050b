package trace

import (
	"hash/crc32"
	"os"
)

// Block is how many bytes of an input have one sum.
const Block = block

// strayBytes is how far beyond its sums a file must be read for that to be no reader's fetching ahead.
const strayBytes = 64 << 20

// noteStray follows a read that has ended at an offset beyond the sums of a file, which have a name.
func (t *tracer) noteStray(name string, sums *os.File, end int64) {
	if info, err := sums.Stat(); err == nil && end > info.Size()/crc32.Size*block+strayBytes {
		t.tell(Strayed, "%s %d", name, end)
	}
}
