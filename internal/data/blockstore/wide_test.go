package blockstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"
	"testing"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/data/sealed/sealedtest"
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
		key := f.oldKey(t, dir)
		var records []byte
		for i, wide := range []int64{60, 61, 62, 5, 6, 100, 20, 21} {
			records = append(records, make([]byte, i*sealed.WideRecordLen(f.size, 0)-len(records))...)
			records = append(records, key.WideRecord(f.wide(n*wide))...)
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
	key := f.oldKey(t, dir)
	var index []byte
	for name, first := range map[string]int64{"7-0-9": 0, "7-400-9": 1024, "7-800-9": 2048} {
		index = append(index, f.wideEntry(0x7e02, uint32(first), held)...)
		must(t, os.WriteFile(dir+"/segments/"+name, key.WideRecord(f.wide(n*first)), 0o600))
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

// oldKey gives dir a secret, as releases up to 0.8 did.
func (f testFile) oldKey(t *testing.T, dir string) sealedtest.Key {
	secret := bytes.Repeat([]byte{7}, 32)
	sum := sha256.Sum256(secret)
	must(t, os.WriteFile(dir+"/secret.v1", slices.Concat(secret, sum[:]), 0o600))
	return sealedtest.FileKey(secret, f.content())
}

func TestSealedRecordsAreServedAmongPlainOnes(t *testing.T) {
	f, dir := testFile{7, 20*block + 5}, t.TempDir()
	s := open(t, dir, 1<<30)
	must(t, f.fillAll(s))
	s.Close()
	key, path := f.oldKey(t, dir), regularFiles(dir)[0]
	records, err := os.ReadFile(path)
	must(t, err)
	for _, i := range []int{0, 1, 5, 6, 20} {
		copy(records[i*sealed.RecordLen(f.size, 0):], key.Record(f.size, f.block(int64(i))))
	}
	records[5*sealed.RecordLen(f.size, 0)+100] ^= 1
	must(t, os.WriteFile(path, records, 0o600))
	for _, want := range []int64{20, 17} { // the second time, its secret is gone
		s = open(t, dir, 1<<30)
		if got := f.held(t, s); got != want {
			t.Errorf("%d blocks are held, want %d", got, want)
		}
		must(t, f.fillAll(s))
		if got := f.held(t, s); got != 21 {
			t.Errorf("%d blocks are held once the others have come again", got)
		}
		s.Close()
		must(t, os.WriteFile(dir+"/secret.v1", nil, 0o600))
	}
}
