package blockstore

import (
	"fmt"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
)

// segment is guarded by Store.mu, except for the fields above placed, which never change.
type segment struct {
	file *file
	// nonce makes the name on disk unique, so removing an evicted segment cannot hit its successor.
	nonce  uint64
	start  uint32 // its first block
	blocks int16  // that belong in it

	placed        int16 // places given out
	wide          int16 // how many places at the start of its file are in wide records
	layout        layout
	held          int16
	writers       int16
	dropped       bool
	evictionState evictionState
	served        bool   // its last block has been read since it was last written to
	unseen        bool   // loaded from the index, and not yet found on disk
	length        int32  // of the file on disk
	writes        uint32 // counts writes
	prev, next    *segment
}

func (g *segment) first() int64 { return int64(g.start) }
func (g *segment) end() int64   { return g.first() + int64(g.blocks) }
func (g *segment) full() bool   { return g.held == g.blocks }

// place returns where in the segment's file a block lies, counted in blocks, or -1. It also returns how many are held together from there.
func (g *segment) place(block int64) (place, held int64) {
	i, place := g.layout.find(block - g.first())
	if i >= 0 && g.layout[i].held() {
		held = g.first() + g.layout[i].end() - block
	}
	if place < int64(g.wide) {
		held = min(held, int64(g.wide)-place)
	}
	return place, held
}

func (g *segment) holds(block int64) bool {
	_, held := g.place(block)
	return held > 0
}

// lacks returns the first run of blocks in [from, end) that are not held, or (end, 0).
func (g *segment) lacks(from, end int64) (first, count int64) {
	if g.full() {
		return end, 0
	}
	held := g.layout.set(from-g.first(), end-g.first(), extent.held)
	offset := held.next(from-g.first(), end-g.first(), false)
	return g.first() + offset, held.next(offset, end-g.first(), true) - offset
}

// nameFormat takes the file, the first block and the nonce. It counts wide blocks, as every release has.
const nameFormat = "%x-%x-%x"

func (g *segment) name() string {
	return fmt.Sprintf(nameFormat, g.file.id, g.start/content.WideBlocks, g.nonce)
}

// size is what g costs on disk now.
func (g *segment) size() int64 { return g.charge(int64(g.length)) }

// charge bounds what a segment of the given length costs on disk: its pages, its directory
// entry, and its index entry three times (twice in the log, once in the log's replacement).
// An entry of more than one extent for 128 KiB takes the rest from what usable leaves out.
func (g *segment) charge(length int64) int64 {
	return (length+diskPage-1)/diskPage*diskPage + 128 + 3*(int64(entryLen(0))+length/(32<<10))
}

// span returns the range of g's file that has the records of count blocks from first, which lie together from place on.
// Places are evenly spaced, though a file's last block can be shorter.
func (g *segment) span(first, count, place int64) (from, to int64) {
	const n = content.WideBlocks
	size, wide, last := g.file.Size, int64(g.wide), first+count-1
	stride, wideStride := int64(sealed.RecordLen(size, 0)), int64(sealed.WideRecordLen(size, 0))
	if place < wide {
		return place / n * wideStride, (place+count-1)/n*wideStride + int64(sealed.WideRecordLen(size, last/n*n))
	}
	from = wide/n*wideStride + (place-wide)*stride
	return from, from + (count-1)*stride + int64(sealed.RecordLen(size, last))
}
