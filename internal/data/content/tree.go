package content

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// A stored tree is treeMagic, the file's size, its hash, and then every level of nodes
// from the wide blocks up to the root. It takes a thousandth of the file's size.
const (
	treeMagic  = "tesstre1"
	treeHeader = len(treeMagic) + 8 + hashSize
)

// Tree holds the hashes from which the proof of any block of a file is taken.
// It is safe for concurrent use.
type Tree struct {
	File
	nodes io.ReaderAt
}

// BuildTree reads exactly size bytes from r and returns their tree, held in memory.
func BuildTree(r io.Reader, size int64) (*Tree, error) {
	if size < 0 || size > MaxFileSize {
		return nil, fmt.Errorf("a file of %d bytes is past the limit of 64 TiB: %w", size, ErrUnavailable)
	}
	// The buffer grows with what was read, so a wrong size cannot claim memory.
	stored := make([]byte, treeHeader)
	buf := make([]byte, min(size, WideSize))
	width := max(wideCount(size), 1)
	for i := range width {
		data := buf[:WideLen(size, i*WideBlocks)]
		if _, err := io.ReadFull(r, data); err != nil {
			return nil, fmt.Errorf("read block %d of a file of %d bytes: %w", i*WideBlocks, size, unexpectedEOF(err))
		}
		t := hashWide(size, i*WideBlocks, data)
		stored = append(stored, t[len(t)-1][:]...)
	}
	for level := stored[treeHeader:]; width > 1; width = (width + 1) / 2 {
		next := len(stored)
		for ; len(level) >= 2*hashSize; level = level[2*hashSize:] {
			h := parentHash(Hash(level), Hash(level[hashSize:]), width == 2)
			stored = append(stored, h[:]...)
		}
		stored = append(stored, level...) // a node without a sibling moves up unchanged
		level = stored[next:]
	}
	root := Hash(stored[len(stored)-hashSize:])
	copy(stored, treeMagic)
	binary.BigEndian.PutUint64(stored[len(treeMagic):], uint64(size))
	copy(stored[len(treeMagic)+8:], root[:])
	return &Tree{File{size, root}, bytes.NewReader(stored)}, nil
}

// OpenTree uses a tree that WriteTo stored, reading only the nodes that proofs need.
// Damage to those shows as ErrCorrupt from Sender.Send.
func OpenTree(r io.ReaderAt) (*Tree, error) {
	var head [treeHeader]byte
	if _, err := r.ReadAt(head[:], 0); err != nil {
		return nil, fmt.Errorf("read tree: %w: %w", err, ErrCorrupt)
	}
	size := binary.BigEndian.Uint64(head[len(treeMagic):])
	if string(head[:len(treeMagic)]) != treeMagic || size > MaxFileSize {
		return nil, fmt.Errorf("tree is damaged or of an unknown version (%q, want %q): %w", head[:len(treeMagic)], treeMagic, ErrCorrupt)
	}
	return &Tree{File{int64(size), Hash(head[len(treeMagic)+8:])}, r}, nil
}

// TreeLen is the number of bytes that WriteTo writes for a file of the given size.
func TreeLen(size int64) int64 {
	nodes := int64(1)
	for width := wideCount(size); width > 1; width = (width + 1) / 2 {
		nodes += width
	}
	return int64(treeHeader) + nodes*hashSize
}

func wideCount(size int64) int64 { return (size + WideSize - 1) / WideSize }

// WriteTo stores the tree for OpenTree.
func (t *Tree) WriteTo(w io.Writer) (int64, error) {
	return io.Copy(w, io.NewSectionReader(t.nodes, 0, TreeLen(t.Size)))
}

// readProof fills proof with the first len(proof) bytes of the proof of the wide block that starts at block index.
func (t *Tree) readProof(proof []byte, index int64) error {
	level, width := int64(treeHeader), wideCount(t.Size)
	index /= WideBlocks
	for ; len(proof) > 0; proof = proof[hashSize:] {
		if sibling := index ^ 1; sibling >= width {
			clear(proof[:hashSize])
		} else if _, err := t.nodes.ReadAt(proof[:hashSize], level+sibling*hashSize); err != nil {
			return fmt.Errorf("read tree: %w: %w", err, ErrCorrupt)
		}
		level, index, width = level+width*hashSize, index/2, (width+1)/2
	}
	return nil
}

func unexpectedEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
