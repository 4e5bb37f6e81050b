package blockstore

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"
	"testing"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
)

// wideEntry is an entry of an earlier release's index, for a segment whose nonce is 9.
func (f testFile) wideEntry(version uint16, first uint32, body ...uint16) []byte {
	b, _ := binary.Append(nil, binary.LittleEndian, struct {
		Version, SegmentBlocks, Length uint16
		First                          uint32
		File, Size, Nonce              uint64
		Hash                           [32]byte
	}{version, 1024, uint16(len(body)), first, f.id, uint64(f.size), 9, f.content().Hash})
	b, _ = binary.Append(b, binary.LittleEndian, body)
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

func TestWhatEarlierReleasesStoredIsServedAndCompleted(t *testing.T) {
	const held, n = 1 << 15, content.WideBlocks
	f := testFile{7, 100*content.WideSize + block + 5}
	entry := f.wideEntry
	// Runs end in any order. That of wide blocks 5 and 6 was never logged, and 61 was found damaged.
	for _, index := range [][]byte{
		slices.Concat(entry(0x7e01, 19, 0, held|7, held|8), entry(0x7e01, 60, held|1, held|2, held|3), entry(0x7e01, 100, held|6), entry(0x7e01, 61, 2)),
		entry(0x7e02, 0, held|60, 61, held|62, 1<<10|5, held|100, held|1<<10|20),
	} {
		dir := t.TempDir()
		s := open(t, dir, 1<<40)
		s.Close()
		var records []byte
		for i, wide := range []int64{60, 61, 62, 5, 6, 100, 20, 21} {
			records = append(records, make([]byte, i*sealed.WideRecordLen(f.size, 0)-len(records))...)
			records = append(records, f.records(sealed.FileKey(s.secret, f.content()), n*wide, n*wide+1, true)...)
		}
		records[len(records)-100] ^= 1 // and 21 is about to be
		must(t, os.WriteFile(dir+"/segments/7-0-9", records, 0o600))
		must(t, os.WriteFile(dir+"/index", index, 0o600))
		for round, want := range []int64{3*n + 2, 3*n + 2, 100*n + 2, 100*n + 2} {
			if s = open(t, dir, 1<<40); round == 2 {
				must(t, f.fillAll(s))
			}
			got := f.held(t, s)
			if _, damaged := s.Usage(); got != want || damaged > 1 || (damaged == 1) != (round == 0) {
				t.Fatalf("start %d: %d blocks are held, want %d; %d were damaged", round, got, want, damaged)
			}
			s.sweeping.Wait()
			s.Close()
		}
	}
}

func TestEverySegmentThatAnEarlierReleaseStoredIsKept(t *testing.T) {
	const held, n = 1 << 15, content.WideBlocks
	f, dir := testFile{7, 2049 * content.WideSize}, t.TempDir()
	s := open(t, dir, 1<<40)
	s.Close()
	var index []byte
	for name, first := range map[string]int64{"7-0-9": 0, "7-400-9": 1024, "7-800-9": 2048} {
		index = append(index, f.wideEntry(0x7e02, uint32(first), held)...)
		must(t, os.WriteFile(dir+"/segments/"+name, f.records(sealed.FileKey(s.secret, f.content()), n*first, n*first+1, true), 0o600))
	}
	must(t, os.WriteFile(dir+"/index", index, 0o600))
	for start := range 2 {
		s = open(t, dir, 1<<40)
		s.sweeping.Wait()
		if got := f.held(t, s); got != 3*n {
			t.Errorf("start %d: %d blocks are held, want %d", start, got, 3*n)
		}
		s.Close()
	}
}
