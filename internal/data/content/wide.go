package content

import (
	"fmt"
	"iter"
)

// A wide block is four blocks, or fewer at a file's end. Caches of release 0.6 stored these.
const (
	WideBlocks = 1 << wideLevels
	WideSize   = WideBlocks * BlockSize
	wideLevels = 2
)

// Wide is a wide block. Its Index is that of its first block, and its Proof is the part that its blocks' proofs share.
type Wide Block

// WideLen is the length of the wide block that starts at block index.
func WideLen(size, index int64) int { return int(min(WideSize, size-index*BlockSize)) }

// WideProofLen is the length of the proof of every wide block in a file of the given size.
func WideProofLen(size int64) int { return ProofLen(size) - innerProofLen(size) }

// innerProofLen is the length of the part of a block's proof that lies within its wide block.
func innerProofLen(size int64) int { return min(depth(size), wideLevels) * hashSize }

// WideSpan counts, in wide blocks, those that cover count blocks from first.
func WideSpan(first, count int64) (wideFirst, wideCount int64) {
	return first / WideBlocks, (first+count+WideBlocks-1)/WideBlocks - first/WideBlocks
}

// Widen rounds blocks [first, end) of a file outwards to wide ones.
func Widen(size, first, end int64) (wideFirst, wideEnd int64) {
	return first &^ (WideBlocks - 1), min((end+WideBlocks-1)&^(WideBlocks-1), Blocks(size))
}

// subtree has the nodes of a wide block: its leaves, the two above them, and its top. Those past the file's end are zero.
type subtree [2*WideBlocks - 1]Hash

func hashWide(size, index int64, data []byte) (t subtree) {
	for i := 0; i == 0 || len(data) > 0; i++ {
		n := min(len(data), BlockSize)
		t[i], data = leafHash(size, index+int64(i), data[:n]), data[n:]
	}
	join := func(left, right Hash, level int) Hash {
		if right.IsZero() {
			return left
		}
		return parentHash(left, right, level == depth(size))
	}
	t[4], t[5] = join(t[0], t[1], 1), join(t[2], t[3], 1)
	t[6] = join(t[4], t[5], 2)
	return t
}

// Split verifies w, and calls use with those of its blocks that lie in [first, end). Each one's Proof is reused afterwards.
func (v *Verifier) Split(w Wide, first, end int64, use func(Block) error) error {
	if w.Index < 0 || w.Index >= Blocks(v.Size) || w.Index%WideBlocks != 0 || len(w.Data) != WideLen(v.Size, w.Index) || len(w.Proof) != WideProofLen(v.Size) {
		return fmt.Errorf("the wide block at %d does not fit a file of %d bytes: %w", w.Index, v.Size, ErrCorrupt)
	}
	for b, leaf := range w.Blocks(v.Size, first, end) {
		if err := v.verifyLeaf(b, leaf); err != nil {
			return err
		}
		if err := use(b); err != nil {
			return err
		}
	}
	return nil
}

// Blocks yields those of w's blocks that lie in [first, end), unverified, and their hashes. Each one's Proof is reused afterwards.
func (w Wide) Blocks(size, first, end int64) iter.Seq2[Block, Hash] {
	return func(yield func(Block, Hash) bool) {
		var proof [MaxProofLen]byte
		t := hashWide(size, w.Index, w.Data)
		copy(proof[wideLevels*hashSize:], w.Proof)
		for index := max(first, w.Index); index < min(end, w.Index+WideBlocks, Blocks(size)); index++ {
			i := index - w.Index
			copy(proof[:], t[i^1][:])
			copy(proof[hashSize:], t[WideBlocks+(i/2^1)][:])
			if !yield(Block{index, proof[:ProofLen(size)], w.Data[i*BlockSize:][:BlockLen(size, index)]}, t[i]) {
				return
			}
		}
	}
}

// Add copies the next block of a file of the given size into w, and reports whether w is now whole. The block after that starts it afresh.
func (w *Wide) Add(size int64, b Block) (whole bool) {
	if b.Index%WideBlocks == 0 {
		w.Index, w.Proof, w.Data = b.Index, append(w.Proof[:0], b.Proof[innerProofLen(size):]...), w.Data[:0]
	}
	w.Data = append(w.Data, b.Data...)
	return len(w.Data) == WideLen(size, w.Index)
}
