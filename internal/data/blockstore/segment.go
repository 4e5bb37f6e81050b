package blockstore

import (
	"fmt"

	"example.org/tess/internal/data/sealed"
)

// slot says where in its segment a block lies, and whether it has been written there.
// A block keeps its place until the segment is evicted. Zero means that it has none.
type slot uint16

const slotHeld slot = 1 << 15

func (s slot) held() bool   { return s&slotHeld != 0 }
func (s slot) place() int64 { return int64(s&^slotHeld) - 1 }

// segment is guarded by Store.mu, except for the fields above slots, which never change.
type segment struct {
	file  *file
	first int64 // its first block
	// nonce makes the name on disk unique, so removing an evicted segment cannot hit its successor.
	nonce uint64

	slots      []slot
	placed     int16 // places given out
	held       int16
	writers    int16
	dropped    bool
	fate       fate
	served     bool   // its last block has been read since it was last written to
	unseen     bool   // loaded from the index, and not yet found on disk
	length     int32  // of the file on disk
	writes     uint32 // counts blocks written
	prev, next *segment
}

func (g *segment) slot(block int64) slot { return g.slots[block-g.first] }
func (g *segment) full() bool            { return int(g.held) == len(g.slots) }

const nameFormat = "%x-%x-%x"

func (g *segment) name() string { return fmt.Sprintf(nameFormat, g.file.id, g.first, g.nonce) }

// offset is where a placed block's record starts.
func (g *segment) offset(block int64) int64 { return g.slot(block).place() * stride(g.file.Size) }

// size is what g costs on disk now.
func (g *segment) size() int64 { return g.charge(int64(g.length)) }

// charge bounds what a segment of the given length costs on disk: its pages, its directory
// entry, and its index entry three times (twice in the log, once in the log's replacement).
func (g *segment) charge(length int64) int64 {
	return (length+diskPage-1)/diskPage*diskPage + 128 + 3*int64(entryLen(len(g.slots)))
}

// stride is the distance between places. Only a file's last block can be shorter.
func stride(size int64) int64 { return recordLen(size, 0) }

func recordLen(size, block int64) int64 { return int64(sealed.RecordLen(size, block)) }
