package content

import (
	"bytes"
	"fmt"
	"math/bits"
)

// File says which bytes a block belongs to.
type File struct {
	Size int64
	Hash Hash
}

// Admits returns ErrCorrupt unless what a server says that it has may be this file.
func (f File) Admits(served File) error {
	if served.Size != f.Size || !f.Hash.IsZero() && served.Hash != f.Hash {
		return fmt.Errorf("server has %d bytes with hash %s, want %d bytes with hash %s: %w", served.Size, served.Hash, f.Size, f.Hash, ErrCorrupt)
	}
	return nil
}

// Block is a piece of a file with what proves it.
type Block struct {
	Index int64
	// Proof holds ProofLen bytes: the sibling at each level from the leaf up, or zeros
	// where the tree's right edge has none.
	Proof []byte
	Data  []byte
}

// MaxProofLen bounds ProofLen.
const MaxProofLen = maxDepth * hashSize

// ProofLen is the length of the proof of every block in a file of the given size.
func ProofLen(size int64) int { return depth(size) * hashSize }

// FreshProofLen is the length of the start of a block's proof that differs from the
// previous block's. A run sends only that: two hashes a block on average.
func FreshProofLen(size, index int64) int {
	return min(bits.TrailingZeros64(uint64(index))+1, depth(size)) * hashSize
}

// A Verifier checks blocks of its File. One that follows the last is hashed only up to a node which that one's proof has established.
type Verifier struct {
	File
	next  int64 // the block after the last good one; 0 if there is none
	proof [MaxProofLen]byte
	path  [maxDepth]Hash // its ancestors, from its leaf up
}

// Verify returns ErrCorrupt unless b is the file's block number b.Index.
func (v *Verifier) Verify(b Block) error {
	if b.Index < 0 || b.Index >= Blocks(v.Size) || len(b.Data) != BlockLen(v.Size, b.Index) || len(b.Proof) != ProofLen(v.Size) {
		return fmt.Errorf("block %d does not fit a file of %d bytes: %w", b.Index, v.Size, ErrCorrupt)
	}
	return v.verifyLeaf(b, leafHash(v.Size, b.Index, b.Data))
}

func (v *Verifier) verifyLeaf(b Block, h Hash) error {
	top, want := depth(v.Size), v.Hash
	if b.Index > 0 && b.Index == v.next {
		fork := bits.TrailingZeros64(uint64(b.Index)) // the level at which the two blocks' ancestors are siblings
		ours, theirs := b.Proof[fork*hashSize:], v.proof[fork*hashSize:len(b.Proof)]
		if Hash(ours) == v.path[fork] && bytes.Equal(ours[hashSize:], theirs[hashSize:]) {
			top, want = fork, Hash(theirs)
		}
	}
	v.next = 0
	at, width := b.Index, Blocks(v.Size)
	for level := range top {
		v.path[level] = h
		switch sibling := Hash(b.Proof[level*hashSize:]); {
		case at&1 == 1:
			h = parentHash(sibling, h, width == 2)
		case at+1 < width:
			h = parentHash(h, sibling, width == 2)
		case !sibling.IsZero(): // a block has one valid proof, so all its copies are equal
			return fmt.Errorf("block %d has a malformed proof: %w", b.Index, ErrCorrupt)
		}
		at, width = at/2, (width+1)/2
	}
	if h != want {
		return fmt.Errorf("block %d: %w", b.Index, ErrCorrupt)
	}
	if top < depth(v.Size) {
		v.path[top] = h
	}
	v.next = b.Index + 1
	copy(v.proof[:], b.Proof)
	return nil
}
