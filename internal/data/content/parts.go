package content

import "math/bits"

// AllParts is the mask of a whole file. Bit i of a mask stands for bytes [i*size/64, (i+1)*size/64).
const AllParts = ^uint64(0)

// Parts is the mask of the parts that overlap length bytes from offset.
func Parts(size, offset, length int64) uint64 {
	if length <= 0 {
		return 0
	}
	if length >= size {
		return AllParts // with the empty parts of a file under 64 bytes
	}
	partOf := func(at int64) int64 { return ((at+1)*64 - 1) / size }
	return AllParts << partOf(offset) & (AllParts >> (63 - partOf(offset+length-1)))
}

// FirstParts returns the blocks that cover the first run of adjacent parts in mask, and the mask without that run.
func FirstParts(size int64, mask uint64) (first, count int64, rest uint64) {
	from := int64(bits.TrailingZeros64(mask))
	to := from + int64(bits.TrailingZeros64(^(mask >> from)))
	if size <= BlockSize {
		return 0, Blocks(size), 0
	}
	first, count = Span(from*size/64, to*size/64-from*size/64)
	return first, count, mask & (AllParts << to)
}
