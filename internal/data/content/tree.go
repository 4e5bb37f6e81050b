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

// treeReader reads the proofs of wide blocks in order. It reads ahead on each level, as far as the blocks before end will need.
type treeReader struct {
	*Tree
	last   int64 // the last wide block
	levels [maxDepth]struct {
		first int64
		nodes []byte
	}
}

func (t *Tree) reader(end int64) *treeReader {
	return &treeReader{Tree: t, last: (end - 1) / WideBlocks}
}

// readProof fills proof with the first len(proof) bytes of the proof of the wide block that starts at block index.
func (r *treeReader) readProof(proof []byte, index int64) error {
	const mostAhead = 128
	offset, width := int64(treeHeader), wideCount(r.Size)
	for level := 0; len(proof) > 0; level, proof = level+1, proof[hashSize:] {
		sibling, read := index/WideBlocks>>level^1, &r.levels[level]
		if sibling < width && (sibling-read.first+1)*hashSize > int64(len(read.nodes)) {
			read.first = sibling &^ 1
			read.nodes = make([]byte, min((r.last>>level|1)+1-read.first, width-read.first, mostAhead)*hashSize)
			if _, err := r.nodes.ReadAt(read.nodes, offset+read.first*hashSize); err != nil {
				return fmt.Errorf("read tree: %w: %w", err, ErrCorrupt)
			}
		}
		if clear(proof[:hashSize]); sibling < width {
			copy(proof[:hashSize], read.nodes[(sibling-read.first)*hashSize:])
		}
		offset, width = offset+width*hashSize, (width+1)/2
	}
	return nil
}

func unexpectedEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
