package blockstore

import (
	"encoding/binary"
	"slices"

	"example.org/tess/internal/data/content"
)

// Releases before 0.7 stored wide records. Those stay where they are, at the start of their segment's file, and each counts as
// four places. None is written any more: a place among them that holds no good block is void, and its block gets another.

// Their versions of the index count in wide blocks. They are read, and never written.
const (
	// An entry gives a slot for each of some adjacent blocks: 0 if it has no place, and otherwise its place plus one, with the top bit set if it is held.
	slotsVersion = 0x7e01
	// An entry gives the extents: an offset (10 bits), the count less one (5), and whether they are held.
	wideVersion = 0x7e02
)

// wideLayout returns the layout that an entry of one of those versions gives a segment of so many blocks, and how many places it has.
// It returns nil if the entry cannot be the segment's.
func wideLayout(version uint16, before layout, blocks, offset int64, body []byte) (l layout, places int64) {
	const n = content.WideBlocks
	var padding layout // after a file's last block, unless that comes last
	add := func(offset, count int64, held bool) {
		l, padding, places = append(l, padding...), nil, places+n*count
		switch real := min(n*count, blocks-n*offset); {
		case !held || real <= 0:
			l = append(l, newExtent(0, n*count, voidFlag))
		case real < n*count:
			l, padding = l.add(newExtent(n*offset, real, heldFlag)), layout{newExtent(0, n*count-real, voidFlag)}
		default:
			l = l.add(newExtent(n*offset, real, heldFlag))
		}
	}
	if version == slotsVersion {
		for _, block := range before.withSlots(offset/n, body) {
			add(block, 1, block != none)
		}
	} else {
		for ; len(body) > 0; body = body[2:] {
			e := int64(binary.LittleEndian.Uint16(body))
			add(e&1023, e>>10&31+1, e>>15 != 0)
		}
	}
	if places >= blocks+n {
		return nil, 0
	}
	return slices.Clone(l), places
}

const none = -1

// withSlots returns the wide block that is held in each wide place, or none, once l is changed by the slots of those from offset.
func (l layout) withSlots(offset int64, slots []byte) (heldAt []int64) {
	const n = content.WideBlocks
	end, place := offset+int64(len(slots)/2), 0
	for _, e := range l {
		for block := e.offset(); block < e.end(); block, place = block+1, place+1 {
			if place%n == 0 && e.held() && (block/n < offset || block/n >= end) {
				heldAt = append(heldAt, block/n)
			} else if place%n == 0 {
				heldAt = append(heldAt, none)
			}
		}
	}
	for block := offset; block < end; block++ {
		slot := binary.LittleEndian.Uint16(slots[2*(block-offset):])
		places := int(slot &^ (1 << 15))
		for len(heldAt) < places {
			heldAt = append(heldAt, none)
		}
		if slot>>15 != 0 && places > 0 {
			heldAt[places-1] = block
		}
	}
	return heldAt
}

// padded returns a copy of g's layout whose next place is past the wide ones.
func (g *segment) padded() layout {
	l := slices.Clone(g.layout)
	if g.placed < g.wide {
		l = append(l, newExtent(0, int64(g.wide-g.placed), voidFlag))
	}
	return l
}

// without returns g's layout once a block has failed its check.
func (g *segment) without(block int64) layout {
	if place, _ := g.place(block); place >= int64(g.wide) {
		return g.layout.mark(block-g.first(), 1, 0)
	}
	first, end := content.Widen(g.file.Size, block, block+1)
	return g.layout.mark(first-g.first(), end-first, voidFlag)
}
