package blockstore

import "encoding/binary"

// An entry of the index's first version gives a slot for each of some adjacent blocks of a segment: 0 if the block has no
// place, and otherwise its place plus one, with the top bit set if it is held. Such entries are read, and never written.
const firstIndexVersion = 0x7e01

// withSlots returns l changed by the slots of the blocks from offset, in a segment of so many blocks; or nil if they cannot be its own.
func (l layout) withSlots(blocks, offset int64, slots []byte) layout {
	const none = -1
	end := offset + int64(len(slots)/2)
	if end > blocks {
		return nil
	}
	var heldAt []int64 // by place
	for _, e := range l {
		for block := e.offset(); block < e.end(); block++ {
			if e.held() && (block < offset || block >= end) {
				heldAt = append(heldAt, block)
			} else {
				heldAt = append(heldAt, none)
			}
		}
	}
	for block := offset; block < end; block++ {
		slot := binary.LittleEndian.Uint16(slots[2*(block-offset):])
		places := int64(slot &^ (1 << 15))
		if places > blocks {
			return nil
		}
		for int64(len(heldAt)) < places {
			heldAt = append(heldAt, none)
		}
		if slot>>15 != 0 && places > 0 {
			heldAt[places-1] = block
		}
	}
	// A place whose block was never written, or never logged, is as good for any block that has none.
	var placed blockSet
	for _, block := range heldAt {
		if block != none {
			placed.add(newExtent(block, 1, true))
		}
	}
	changed, spare := layout{}, int64(none)
	for _, block := range heldAt {
		if block == none {
			spare = placed.next(spare+1, blocks, false)
			changed = changed.add(newExtent(spare, 1, false))
		} else {
			changed = changed.add(newExtent(block, 1, true))
		}
	}
	return changed
}
