package filetree

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

func generous() Limits { return Limits{Bytes: 1 << 30, Files: 1000} }

// store keeps packs as the grid would for one user.
type store struct {
	mu      sync.Mutex
	members map[string]map[string][]byte
	samples map[string][]uint64
	sent    int
	fetched atomic.Int64
}

func newStore() *store {
	return &store{members: map[string]map[string][]byte{}, samples: map[string][]uint64{}}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *store) put(_ context.Context, p Pack) (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	object := fmt.Sprintf("%p/%d", s, len(s.members))
	s.members[object], s.samples[object] = map[string][]byte{}, p.Sample
	for _, m := range p.Members {
		s.members[object][m.Name] = must(io.ReadAll(must(m.Open())))
		s.sent += len(s.members[object][m.Name])
	}
	return object, nil
}

func (s *store) add(t *testing.T, files map[string][]byte) (*Index, []Stored, []byte) {
	t.Helper()
	sources := []Source{
		{Entry: &Entry{Name: []byte("d"), Kind: Entry_KIND_FOLDER}},
		{Entry: &Entry{Name: []byte("link"), Kind: Entry_KIND_LINK, Target: []byte("d/big")}},
	}
	for name, data := range files {
		sources = append(sources, Source{Entry: &Entry{Name: []byte(name), ModifiedNs: 1e18}, Data: data})
	}
	d := must(Scan(t.Context(), sources))
	wanted := d.Sample(64)
	var err error
	for object, sample := range s.samples {
		if slices.ContainsFunc(sample, func(c uint64) bool { return slices.Contains(wanted, c) }) {
			err = errors.Join(err, d.Reuse(object, s.members[object][TableName]))
		}
	}
	s.sent = 0
	if err := errors.Join(err, d.Store(t.Context(), s.put)); err != nil {
		t.Fatal(err)
	}
	identity, _ := d.Identity()
	stored, objects, err := d.Encode()
	s.sent += len(must(stored, err))
	var packs []Stored
	for _, object := range objects {
		data := s.members[object][DataName]
		packs = append(packs, Stored{object, int64(len(data)), func(_ context.Context, w io.Writer, offset, length int64) error {
			s.fetched.Add(length)
			_, err := w.Write(data[offset:][:length])
			return err
		}})
	}
	return must(Decode(stored, len(packs), generous())), packs, identity
}

func unpacked(t *testing.T, index *Index, packs []Stored, want map[string][]byte, earlier ...*Tree) *Tree {
	t.Helper()
	tree := must(Unpack(t.Context(), index, packs, t.TempDir()+"/tree", earlier))
	for name, data := range want {
		if got := must(os.ReadFile(filepath.Join(tree.Dir, name))); !bytes.Equal(got, data) {
			t.Errorf("%s has %d other bytes than the %d sent", name, len(got), len(data))
		}
		if date := must(os.Stat(filepath.Join(tree.Dir, name))).ModTime().Unix(); date != 1e9 {
			t.Errorf("%s is dated %d", name, date)
		}
	}
	return tree
}

func noise(seed byte, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestOnlyWhatChangedIsSentAndFetched(t *testing.T) {
	s := newStore()
	files := map[string][]byte{"d/big": noise(1, 20<<20), "twin": noise(2, 1<<20), "d/twin": noise(2, 1<<20), "zeros": make([]byte, 9<<20), "empty": nil, "run\xff": []byte("a")}
	index, packs, identity := s.add(t, files)
	first := unpacked(t, index, packs, files)
	if s.sent > 22<<20 || len(packs) != 2 || must(os.Readlink(first.Dir+"/link")) != "d/big" {
		t.Errorf("sent %d bytes in %d packs", s.sent, len(packs))
	}
	if _, _, again := s.add(t, files); s.sent > 8<<10 || !bytes.Equal(again, identity) {
		t.Errorf("the same again sent %d bytes, as %x and not %x", s.sent, again, identity)
	}

	files["run\xff"] = []byte("b")
	s.fetched.Store(0)
	index, packs, edited := s.add(t, files)
	unpacked(t, index, packs, files, first)
	if s.sent > 8<<10 || s.fetched.Load() > 0 || bytes.Equal(edited, identity) {
		t.Errorf("an edit sent %d bytes and fetched %d", s.sent, s.fetched.Load())
	}

	files["d/big"] = slices.Insert(files["d/big"], 5<<20, []byte("shifts the rest")...)
	index, packs, _ = s.add(t, files)
	if err := os.WriteFile(first.Dir+"/twin", []byte("damaged"), 0o644); err != nil {
		t.Fatal(err)
	}
	unpacked(t, index, packs, files, first)
	if s.sent > 2<<20 {
		t.Errorf("an insertion sent %d bytes", s.sent)
	}
}

func TestAHashAloneGetsNoFileOfAnotherTree(t *testing.T) {
	for _, size := range []int{100, 1 << 20} { // inline, and in a pack
		files := map[string][]byte{"secret": noise(3, size)}
		index, packs, _ := newStore().add(t, files)
		theirs := unpacked(t, index, packs, files)

		mine, myPacks, _ := newStore().add(t, map[string][]byte{"secret": noise(4, size)})
		for i, c := range mine.GetEntries()[2].GetChunks() {
			known := index.GetEntries()[2].GetChunks()
			c.Hash = known[min(i, len(known)-1)].GetHash()
		}
		if _, err := Unpack(t.Context(), mine, myPacks, t.TempDir()+"/tree", []*Tree{theirs}); !errors.Is(err, ErrInvalid) {
			t.Errorf("%d bytes: got %v", size, err)
		}
	}
}

func TestAnIndexCannotLeaveItsFolderOrItsLimits(t *testing.T) {
	file := func(name string, chunks ...*Chunk) *Entry { return &Entry{Name: []byte(name), Chunks: chunks} }
	large := &Chunk{Hash: make([]byte, hashSize), Size: maxChunk, Length: 1}
	bad := map[string][]*Entry{
		"up": {file("../a")}, "absolute": {file("/a")}, "twice": {file("a"), file("a")},
		"through a link": {{Name: []byte("a"), Kind: Entry_KIND_LINK, Target: []byte("/")}, file("a/b")},
		"no such pack":   {file("a", &Chunk{Hash: large.GetHash(), Size: 1, Length: 1, Pack: 1})},
		"too large":      {file("a", slices.Repeat([]*Chunk{large}, 257)...)},
	}
	for _, name := range slices.Sorted(maps.Keys(bad)) {
		if _, err := Decode(must(encode(&Index{Version: version, Entries: bad[name]})), 1, generous()); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestSectionsAreCutAsOnePassWould(t *testing.T) {
	data := slices.Concat(noise(5, section+100), make([]byte, section-200), noise(6, 1<<20))
	for _, size := range []int64{0, 1, minChunk + 1, section, 2 * section, int64(len(data))} {
		var want []*Chunk
		c, r := newCutter(), bytes.NewReader(data)
		err := c.pass(r, 0, size, func(_ int64, chunk *Chunk) bool { want = append(want, chunk); return true })
		if got := must(c.cut(t.Context(), r, size)); err != nil || !slices.EqualFunc(got, want, func(a, b *Chunk) bool { return bytes.Equal(a.GetHash(), b.GetHash()) }) {
			t.Errorf("%d bytes are cut into %d chunks, and by one pass into %d, %v", size, len(got), len(want), err)
		}
	}
	if _, err := newCutter().cut(t.Context(), bytes.NewReader(data[:1<<20]), 2<<20); !errors.Is(err, errChanged) {
		t.Errorf("a file that shrank: %v", err)
	}
}
