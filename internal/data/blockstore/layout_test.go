package blockstore

import (
	"math/rand/v2"
	"os"
	"testing"

	"example.org/tess/internal/data/content"
)

func TestALayoutAgreesWithAPlainTable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		var l layout
		places, held := map[int64]int64{}, map[int64]bool{}
		for range 100 {
			from, flags := random.Int64N(maxSegmentBlocks), extent(min(random.IntN(4), 1))*heldFlag
			end := min(from+random.Int64N(800), maxSegmentBlocks)
			for block := from; block < end; block++ {
				if _, placed := places[block]; !placed {
					places[block], l = int64(len(places)), l.add(newExtent(block, 1, 0))
				}
				held[block] = flags != 0
			}
			l = l.mark(from, end-from, flags)
		}
		set := l.set(0, maxSegmentBlocks, extent.held)
		for block := range int64(maxSegmentBlocks) {
			_, got := l.find(block)
			if want, placed := places[block]; placed && got != want || !placed && got != -1 || (set.next(block, block+1, true) == block) != held[block] {
				t.Fatalf("block %d is at %d, want %d; held: %t", block, got, want, held[block])
			}
		}
		if !l.fits(maxSegmentBlocks) || len(l) > len(places)/2 {
			t.Fatalf("%d extents for %d blocks", len(l), len(places))
		}
	}
}

func TestWarmthAndTheIndexFollowWhatIsHeld(t *testing.T) {
	dir, random := t.TempDir(), rand.New(rand.NewPCG(2, 2))
	s := open(t, dir, 1<<40)
	want := map[uint64]uint64{}
	for id, size := range []int64{70, 3*block + 1, 100*block + 7, 3000*block + 7, 2 << 30} {
		f := testFile{uint64(id), size}
		want[f.id] = content.AllParts
		held := map[int64]bool{}
		for range 3 {
			from := random.Int64N(content.Blocks(size))
			end := min(from+min(content.Blocks(size)/8, 100)+1, content.Blocks(size))
			must(t, f.fill(s, from, end, Urgent))
			for ; from < end; from++ {
				held[from] = true
			}
		}
		for i := range content.Blocks(size) {
			if !held[i] {
				want[f.id] &^= content.Parts(size, i*block, int64(content.BlockLen(size, i)))
			}
		}
	}
	s.Close()
	open(t, dir, 1<<40).Close() // which rewrites the index
	s = open(t, dir, 1<<40)
	defer s.Close()
	s.Retell()
	ids, parts, _, _ := changes(s, 100)
	for i, id := range ids {
		if parts[i] != want[id] {
			t.Errorf("file %d: parts %x, want %x", id, parts[i], want[id])
		}
	}
	if info, err := os.Stat(dir + "/index"); err != nil || len(ids) != len(want) || info.Size() > 1500 {
		t.Errorf("%d files, and an index of %d bytes", len(ids), info.Size())
	}
}
