package peer

import (
	"math/big"
	"math/bits"

	"example.org/tess/internal/bench/scenario"
)

// blockBytes is the unit in which XCache fetches. It is tess's.
const blockBytes = 16 << 10

// A read is the blocks of one input that a job touches.
type read struct {
	file   *scenario.File
	size   int64 // of the file as it is stored
	blocks *big.Int
}

func newRead(archive *scenario.Archive, f *scenario.File, stored ...scenario.Range) read {
	want := read{f, archive.StoredSize(f), new(big.Int)}
	for _, r := range stored {
		for i := r.Offset / blockBytes; i*blockBytes < r.Offset+r.Length; i++ {
			want.blocks.SetBit(want.blocks, int(i), 1)
		}
	}
	return want
}

// without returns the read less some blocks, which may be nil.
func (want read) without(held *big.Int) read {
	if held != nil {
		want.blocks = new(big.Int).AndNot(want.blocks, held)
	}
	return want
}

// bytes counts a file's last block as whole.
func (want read) bytes() (n float64) {
	for _, word := range want.blocks.Bits() {
		n += blockBytes * float64(bits.OnesCount(uint(word)))
	}
	return n
}

// runs joins neighbouring blocks.
func (want read) runs() (runs []scenario.Range) {
	for i := range want.blocks.BitLen() {
		block := scenario.Range{Offset: int64(i) * blockBytes, Length: min(blockBytes, want.size-int64(i)*blockBytes)}
		switch {
		case want.blocks.Bit(i) == 0:
		case i > 0 && want.blocks.Bit(i-1) == 1:
			runs[len(runs)-1].Length += block.Length
		default:
			runs = append(runs, block)
		}
	}
	return runs
}
