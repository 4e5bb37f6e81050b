// Package content names files by their BLAKE3 hash, proves each 16 KiB block against that
// hash, and moves proved blocks between nodes. It also decides which node owns a file.
//
// BLAKE3 is itself a Merkle tree, and a block is one of its subtrees. So a file's Hash is
// what b3sum prints, and no second kind of checksum is needed to read a part of a file.
package content

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"

	"lukechampine.com/blake3/guts"
)

// BlockSize is the unit in which files are proved, fetched and cached.
const BlockSize = 16 << 10

// MaxFileSize is the size of the largest file whose blocks can be proved: 64 TiB.
const MaxFileSize = BlockSize << maxDepth

const (
	maxDepth = 32
	hashSize = 32
)

// Hash is the BLAKE3 hash of a whole file. The zero Hash means "not known yet".
type Hash [hashSize]byte

// HashFrom converts a hash field of the API. Anything but 32 bytes gives the zero Hash.
func HashFrom(b []byte) Hash {
	if len(b) != hashSize {
		return Hash{}
	}
	return Hash(b)
}

// IsZero reports whether the hash is unknown.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Blocks is the number of blocks in a file of the given size.
func Blocks(size int64) int64 { return (size + BlockSize - 1) / BlockSize }

// BlockLen is the length of block index in a file of the given size.
func BlockLen(size, index int64) int { return int(min(BlockSize, size-index*BlockSize)) }

// Bytes is the length of blocks [first, end) in a file of the given size.
func Bytes(size, first, end int64) int64 {
	return min(end*BlockSize, size) - min(first*BlockSize, size)
}

// Span returns the blocks that cover length bytes from offset.
func Span(offset, length int64) (first, count int64) {
	first = offset / BlockSize
	if length == 0 {
		return first, 0
	}
	return first, Blocks(offset+length) - first
}

// depth is the number of levels between a leaf and the root.
func depth(size int64) int { return bits.Len64(uint64(max(Blocks(size), 1) - 1)) }

// leafHash is the tree's node for one block. A file of one block has it as its root.
func leafHash(size, index int64, data []byte) Hash {
	return finish(guts.CompressSlice(data, &guts.IV, uint64(index)*(BlockSize/guts.ChunkSize), 0), size <= BlockSize)
}

func parentHash(left, right Hash, root bool) Hash {
	return finish(guts.ParentNode(words(left), words(right), &guts.IV, 0), root)
}

func finish(n guts.Node, root bool) (h Hash) {
	if root {
		n.Flags |= guts.FlagRoot
	}
	for i, w := range guts.ChainingValue(n) {
		binary.LittleEndian.PutUint32(h[4*i:], w)
	}
	return h
}

func words(h Hash) (w [8]uint32) {
	for i := range w {
		w[i] = binary.LittleEndian.Uint32(h[4*i:])
	}
	return w
}
