package filetree

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// share stores a tree that others may read, checks that its packs hold nothing else, and returns the bytes sent.
func (s *store) share(t *testing.T, files map[string][]byte) int {
	t.Helper()
	var sources []Source
	for name, data := range files {
		sources = append(sources, Source{Entry: &Entry{Name: []byte(name)}, Data: data})
	}
	d := must(Scan(t.Context(), sources))
	d.Share()
	for _, object := range slices.Sorted(maps.Keys(s.members)) {
		if err := d.Reuse(object, s.members[object][TableName]); err != nil {
			t.Fatal(err)
		}
	}
	s.sent = 0
	if err := d.Store(t.Context(), s.put); err != nil {
		t.Fatal(err)
	}
	stored, packs, err := d.Encode()
	own := map[hash]bool{}
	for _, e := range must(Decode(must(stored, err), len(packs), generous())).GetEntries() {
		for _, c := range e.GetChunks() {
			own[hash(c.GetHash())] = true
		}
	}
	for _, object := range packs {
		var table Table
		if err := decode(s.members[object][TableName], &table); err != nil {
			t.Fatal(err)
		}
		if slices.ContainsFunc(table.GetChunks(), func(c *Chunk) bool { return !own[hash(c.GetHash())] }) {
			t.Fatal("a pack holds bytes that are not in the tree")
		}
	}
	return s.sent + len(stored)
}

func TestASharedTreesPacksHoldNothingElse(t *testing.T) {
	s, files, random := newStore(), map[string][]byte{}, rand.New(rand.NewPCG(1, 2))
	for step := range 80 {
		name := fmt.Sprint("f", random.IntN(12))
		if random.IntN(3) == 0 {
			delete(files, name)
		} else {
			files[name] = noise(byte(step), []int{40, 150 << 10, 700 << 10}[random.IntN(3)])
		}
		s.share(t, files)
	}
}

func TestEditsOfASharedTreeSpareItsLargeFiles(t *testing.T) {
	s, files := newStore(), map[string][]byte{"big": noise(100, 8<<20)}
	for i := range 50 {
		files[fmt.Sprint("source", i)] = noise(byte(i), 20<<10)
	}
	s.share(t, files)
	for i, most := range []int{1100 << 10, 32 << 10, 32 << 10} {
		files["source7"] = noise(byte(200+i), 20<<10)
		if sent := s.share(t, files); sent > most {
			t.Errorf("edit %d sent %d bytes, want at most %d", i, sent, most)
		}
	}
}

func TestWhatEveryTaskOfASweepSendsIsStoredTwiceAtMost(t *testing.T) {
	for _, size := range []int{150 << 10, 1 << 20} {
		s, files := newStore(), map[string][]byte{}
		for i := range 10 {
			files[fmt.Sprint("common", i)] = noise(byte(100+i), size)
		}
		for task := range 5 {
			files["own1"], files["own2"] = noise(byte(task), size), noise(byte(50+task), size)
			if sent := s.share(t, files); task >= 2 && sent > 3*size {
				t.Errorf("with files of %d bytes, task %d sent %d", size, task, sent)
			}
		}
	}
}

func TestTasksThatEachLeaveOutAnotherFileStoreLittleTwice(t *testing.T) {
	for _, folds := range []int{15, 40} {
		s, all, size := newStore(), map[string][]byte{"model": noise(200, 6<<20)}, 6<<20
		for i := range folds {
			all[fmt.Sprint("fold", i)], size = noise(byte(i), 300<<10), size+300<<10
		}
		sent := 0
		for i := range folds {
			files := maps.Clone(all)
			delete(files, fmt.Sprint("fold", i))
			sent += s.share(t, files)
		}
		if sent > 4*size {
			t.Errorf("with %d folds, %d bytes were sent for %d", folds, sent, size)
		}
	}
}
