package content

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// A stored tree is its format's magic, the file's size, its hash, and then some levels of nodes, from the lowest up. Blocks are level 0.
// The levels in between are worked out for each read, a page at a time. With the blocks' own nodes stored, a tree takes 0.2% of its
// file's size, and no byte is read that was not asked for. Higher levels alone cost column reads dearly: see journal/trees-by-day.md.
const (
	magicLen   = 8
	treeHeader = magicLen + 8 + hashSize
	// A page is the 64 stored nodes below one that is pageLevels higher.
	pageLevels = 6
)

type treeFormat struct {
	magic         string
	lowest, every int // the levels that are stored
}

func currentFormat() treeFormat { return treeFormat{"tesstre2", 0, pageLevels} }

// format08 is that of release 0.8, whose origins kept trees too. The nodes below their lowest level come from the file's bytes.
func format08() treeFormat { return treeFormat{"tesstre1", wideLevels, 1} }

// width is the number of nodes on a level.
func width(size int64, level int) int64 { return (max(Blocks(size), 1)-1)>>level + 1 }

// offset is where a stored level begins, or the tree's length for one that is as high as the root.
func (f treeFormat) offset(size int64, level int) int64 {
	offset := int64(treeHeader)
	for l := f.lowest; l < min(level, depth(size)); l += f.every {
		offset += width(size, l) * hashSize
	}
	return offset
}

// TreeLen is the number of bytes in the tree that BuildTree makes of a file of the given size.
func TreeLen(size int64) int64 { return currentFormat().offset(size, maxDepth) }

// Tree holds the hashes from which the proof of any block of a file is taken.
// It is safe for concurrent use.
type Tree struct {
	File
	format treeFormat
	nodes  io.ReaderAt
}

// BuildTree reads exactly size bytes from r and returns their tree, held in memory.
func BuildTree(r io.Reader, size int64) (*Tree, error) {
	if size < 0 || size > MaxFileSize {
		return nil, fmt.Errorf("a file of %d bytes is past the limit of 64 TiB: %w", size, ErrUnavailable)
	}
	buf := buffers.Get().(*buffer)
	defer buffers.Put(buf)
	var leaves []byte // it grows with what was read, so a wrong size cannot claim memory
	for i := int64(0); i < width(size, 0); i += BatchBlocks {
		data := buf[:Bytes(size, i, i+BatchBlocks)]
		if _, err := io.ReadFull(r, data); err != nil {
			return nil, fmt.Errorf("read block %d of a file of %d bytes: %w", i, size, unexpectedEOF(err))
		}
		leaves = appendLeaves(leaves, size, i, data)
	}
	return currentFormat().grow(size, leaves), nil
}

// appendLeaves appends the nodes of the blocks in data, of which the first has the given index.
func appendLeaves(nodes []byte, size, index int64, data []byte) []byte {
	for more := true; more; index, more = index+1, len(data) > 0 {
		n := min(len(data), BlockSize)
		h := leafHash(size, index, data[:n])
		nodes, data = append(nodes, h[:]...), data[n:]
	}
	return nodes
}

// appendParents appends the nodes above some of a level's.
func appendParents(nodes, children []byte, size int64, level int) []byte {
	for root := width(size, level) == 2; len(children) >= 2*hashSize; children = children[2*hashSize:] {
		h := parentHash(Hash(children), Hash(children[hashSize:]), root)
		nodes = append(nodes, h[:]...)
	}
	return append(nodes, children...) // a node without a sibling moves up unchanged
}

// grow makes the tree above a lowest level.
func (f treeFormat) grow(size int64, nodes []byte) *Tree {
	stored := make([]byte, treeHeader, f.offset(size, maxDepth))
	for level := f.lowest; len(nodes) > hashSize; level++ {
		if (level-f.lowest)%f.every == 0 {
			stored = append(stored, nodes...)
		}
		nodes = appendParents(nil, nodes, size, level)
	}
	copy(binary.BigEndian.AppendUint64(append(stored[:0], f.magic...), uint64(size))[:treeHeader][magicLen+8:], nodes)
	return &Tree{File{size, Hash(nodes)}, f, bytes.NewReader(stored)}
}

// OpenTree uses a tree that WriteTo stored, reading only the nodes that proofs need.
// Damage to those shows as ErrCorrupt from Sender.Send.
func OpenTree(r io.ReaderAt) (*Tree, error) {
	var head [treeHeader]byte
	if _, err := r.ReadAt(head[:], 0); err != nil {
		return nil, damagedTree(err)
	}
	size := binary.BigEndian.Uint64(head[magicLen:])
	for _, f := range []treeFormat{currentFormat(), format08()} {
		if string(head[:magicLen]) == f.magic && size <= MaxFileSize {
			return &Tree{File{int64(size), Hash(head[magicLen+8:])}, f, r}, nil
		}
	}
	return nil, damagedTree(fmt.Errorf("it begins with %q", head[:magicLen+8]))
}

// ReadTree reads all of a stored tree into memory, and returns ErrCorrupt unless it is want's and every node is right.
func ReadTree(r io.Reader, want File) (*Tree, error) {
	stored, err := io.ReadAll(io.LimitReader(r, max(TreeLen(want.Size), format08().offset(want.Size, maxDepth))))
	if err != nil {
		return nil, damagedTree(err)
	}
	t, err := OpenTree(bytes.NewReader(stored))
	if err != nil {
		return nil, err
	} else if err := want.Admits(t.File); err != nil {
		return nil, err
	} else if int64(len(stored)) < t.Len() {
		return nil, damagedTree(io.ErrUnexpectedEOF)
	}
	if lowest := stored[treeHeader:t.format.offset(t.Size, t.format.lowest+1)]; len(lowest) > 0 {
		var right bytes.Buffer
		if _, err := t.format.grow(t.Size, lowest).WriteTo(&right); err != nil || !bytes.HasPrefix(stored, right.Bytes()) {
			return nil, damagedTree(errors.New("its nodes do not add up"))
		}
	}
	return t, nil
}

// Check returns ErrCorrupt unless every node is right.
func (t *Tree) Check() error {
	_, err := ReadTree(io.NewSectionReader(t.nodes, 0, t.Len()), t.File)
	return err
}

func damagedTree(err error) error { return fmt.Errorf("read tree: %w: %w", err, ErrCorrupt) }

// Len is the number of bytes that WriteTo writes.
func (t *Tree) Len() int64 { return t.format.offset(t.Size, maxDepth) }

// WriteTo stores the tree for OpenTree.
func (t *Tree) WriteTo(w io.Writer) (int64, error) {
	return io.Copy(w, io.NewSectionReader(t.nodes, 0, t.Len()))
}

// cover rounds blocks [first, end) outwards to the nodes of the lowest stored level.
func (t *Tree) cover(first, end int64) (int64, int64) {
	mask := int64(1)<<t.format.lowest - 1
	return first &^ mask, min((end+mask)&^mask, Blocks(t.Size))
}

// A prover puts together the proofs of blocks, which it is given in order.
type prover struct {
	*Tree
	proof [MaxProofLen]byte
	// levels has the nodes of each level that lie in the page now in use, and the index of the first.
	levels [maxDepth]struct {
		first int64
		nodes []byte
	}
}

// hash takes the bytes of some whole nodes of the lowest stored level, whose blocks are to be proved next, and works out any levels below that.
func (p *prover) hash(index int64, data []byte) {
	if p.format.lowest == 0 {
		return
	}
	p.levels[0].first, p.levels[0].nodes = index, appendLeaves(p.levels[0].nodes[:0], p.Size, index, data)
	p.climb(0, p.format.lowest)
}

// climb works out the levels above one, and below end.
func (p *prover) climb(level, end int) {
	for ; level+1 < min(end, depth(p.Size)); level++ {
		below, above := &p.levels[level], &p.levels[level+1]
		above.first, above.nodes = below.first/2, appendParents(above.nodes[:0], below.nodes, p.Size, level)
	}
}

// node returns one of a level's nodes, or nil if it is not in the page.
func (p *prover) node(level int, index int64) []byte {
	l := &p.levels[level]
	if at := (index - l.first) * hashSize; at >= 0 && at < int64(len(l.nodes)) {
		return l.nodes[at:][:hashSize]
	}
	return nil
}

// prove returns a block's proof, of which only the first fresh bytes differ from that of the block before.
func (p *prover) prove(index int64, fresh int) ([]byte, error) {
	for level := range fresh / hashSize {
		if l := &p.levels[level]; p.node(level, index>>level) == nil { // so this is the lowest level of its page
			l.first = index >> level &^ (1<<pageLevels - 1)
			l.nodes = append(l.nodes[:0], make([]byte, min(1<<pageLevels, width(p.Size, level)-l.first)*hashSize)...)
			if _, err := p.nodes.ReadAt(l.nodes, p.format.offset(p.Size, level)+l.first*hashSize); err != nil {
				return nil, damagedTree(err)
			}
			p.climb(level, level+pageLevels)
		}
		sibling := p.proof[level*hashSize:][:hashSize]
		clear(sibling)
		copy(sibling, p.node(level, index>>level^1))
	}
	return p.proof[:ProofLen(p.Size)], nil
}

func unexpectedEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
