package content

import (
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

// freshProofLen is the length of the start of a block's proof that differs from the
// previous block's. A run sends only that: two hashes a block on average.
func freshProofLen(size, index int64) int {
	return min(bits.TrailingZeros64(uint64(index))+1, depth(size)) * hashSize
}

// Verify returns ErrCorrupt unless b is the file's block number b.Index.
func (f File) Verify(b Block) error {
	if b.Index < 0 || b.Index >= Blocks(f.Size) || len(b.Data) != BlockLen(f.Size, b.Index) || len(b.Proof) != ProofLen(f.Size) {
		return fmt.Errorf("block %d does not fit a file of %d bytes: %w", b.Index, f.Size, ErrCorrupt)
	}
	h := leafHash(f.Size, b.Index, b.Data)
	at, width := b.Index, Blocks(f.Size)
	for proof := b.Proof; len(proof) > 0; proof = proof[hashSize:] {
		switch sibling := Hash(proof); {
		case at&1 == 1:
			h = parentHash(sibling, h, width == 2)
		case at+1 < width:
			h = parentHash(h, sibling, width == 2)
		case !sibling.IsZero(): // a block has one valid proof, so all its copies are equal
			return fmt.Errorf("block %d has a malformed proof: %w", b.Index, ErrCorrupt)
		}
		at, width = at/2, (width+1)/2
	}
	if h != f.Hash {
		return fmt.Errorf("block %d: %w", b.Index, ErrCorrupt)
	}
	return nil
}
