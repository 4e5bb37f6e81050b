package blockstore

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"testing"
)

func TestAnIndexOfTheFirstVersionIsRead(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<40)
	f := testFile{7, 100*block + 5}
	for _, run := range [][2]int64{{60, 63}, {5, 7}, {100, 101}, {20, 22}} { // places 0 to 2, 3 and 4, 5, and 6 and 7
		must(t, f.fill(s, run[0], run[1], Urgent))
	}
	nonce := s.files[f.id].segments[0].nonce
	s.Close()

	var index []byte
	entry := func(first uint32, slots ...uint16) {
		hash := f.content().Hash
		b, _ := binary.Append(nil, binary.LittleEndian, struct {
			Version, SegmentBlocks, Slots uint16
			First                         uint32
			File, Size, Nonce             uint64
			Hash                          [32]byte
		}{0x7e01, 1024, uint16(len(slots)), first, f.id, uint64(f.size), nonce, hash})
		b, _ = binary.Append(b, binary.LittleEndian, slots)
		index = binary.LittleEndian.AppendUint32(append(index, b...), crc32.ChecksumIEEE(b))
	}
	const held = 1 << 15
	entry(19, 0, held|7, held|8) // runs end in any order, and that of blocks 5 and 6 was never logged
	entry(60, held|1, held|2, held|3)
	entry(100, held|6)
	entry(61, 2) // found damaged
	must(t, os.WriteFile(dir+"/index", index, 0o600))

	for range 2 {
		s = open(t, dir, 1<<40)
		if _, damaged := s.Usage(); f.held(t, s) != 5 || damaged > 0 {
			t.Fatalf("%d blocks are held, want 5", f.held(t, s))
		}
		s.Close()
	}
	s = open(t, dir, 1<<40)
	defer s.Close()
	must(t, f.fillAll(s))
	if got := f.held(t, s); got != 101 {
		t.Fatalf("%d of 101 blocks are held", got)
	}
}
