package blockstore

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/waittest"
)

const block = content.BlockSize

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, dir string, capacity int64) *Store {
	t.Helper()
	s, err := Open(dir, capacity, slog.New(slog.DiscardHandler))
	must(t, err)
	return s
}

func changes(s *Store, limit int) (ids, parts, evicting []uint64, more bool) {
	var req api.TellRequest
	more = s.Changes(&req, limit)
	return req.GetFiles(), req.GetParts(), req.GetEvicting(), more
}

// The store takes its callers' word that blocks are verified, so these need no real hashes.
type testFile struct {
	id   uint64
	size int64
}

func (f testFile) content() content.File {
	return content.File{Size: f.size, Hash: content.Hash{1, byte(f.id), byte(f.id >> 8)}}
}

func (f testFile) block(i int64) content.Block {
	data := bytes.Repeat([]byte{byte(f.id), byte(i)}, block/2)
	return content.Block{Index: i, Proof: make([]byte, content.ProofLen(f.size)), Data: data[:content.BlockLen(f.size, i)]}
}

func (f testFile) fill(s *Store, from, end int64, need Need) error {
	h := s.File(f.id, f.content())
	defer h.Close()
	for {
		first, count := h.Missing(from, end)
		if count == 0 {
			return nil
		}
		w, err := h.Place(first, count, need)
		if err != nil {
			return err
		}
		err = w.Prepare()
		for from = first; from < first+count && err == nil; from++ {
			if err = w.Put(f.content(), f.block(from)); from%5 == 4 || from+1 == first+count {
				err = errors.Join(err, w.Flush())
			}
		}
		w.Close()
		if err != nil {
			return err
		}
	}
}

func (f testFile) fillAll(s *Store) error { return f.fill(s, 0, content.Blocks(f.size), Urgent) }

// held reads the whole file, fails the test at a wrong record, and counts the right ones.
func (f testFile) held(t *testing.T, s *Store) (held int64) {
	t.Helper()
	h := s.File(f.id, f.content())
	defer h.Close()
	buf := new(sealed.Buffer)
	for i, end := int64(0), content.Blocks(f.size); i < end; {
		got, err := h.Read(i, end, buf)
		must(t, err)
		var plain, split sealed.Records // a wide record gives its blocks their true proofs
		for at := i; at < got.End; at++ {
			plain.Add(f.content(), f.block(at))
		}
		for at := i; at < got.End && !bytes.Equal(got.Bytes, plain.Bytes); at++ {
			for b := range f.wide(at).Blocks(f.size, at, at+1) {
				split.Add(f.content(), b)
			}
		}
		if !bytes.Equal(got.Bytes, plain.Bytes) && !bytes.Equal(got.Bytes, split.Bytes) {
			t.Fatalf("file %d: blocks %d to %d are wrong", f.id, i, got.End)
		}
		i, held = max(got.End, i+1), held+got.End-i
	}
	return held
}

// wide is the wide block that has a block.
func (f testFile) wide(block int64) (w content.Wide) {
	for first, end := content.Widen(f.size, block, block+1); first < end; first++ {
		w.Add(f.size, f.block(first))
	}
	return w
}

func regularFiles(dir string) []string {
	segments, _ := filepath.Glob(filepath.Join(dir, "segments", "*"))
	return append(segments, filepath.Join(dir, "index"))
}

func onDisk(dir string) (total int64) {
	for _, path := range regularFiles(dir) {
		var stat unix.Stat_t
		if unix.Stat(path, &stat) == nil {
			total += max(stat.Size, stat.Blocks*512)
		}
	}
	return total
}

// cutPower leaves each file as a power cut may: whole, gone, cut short, with pages of zeros, or as it was before.
func cutPower(t *testing.T, dir string, random *rand.Rand, oldIndex []byte) {
	for _, path := range regularFiles(dir) {
		data, err := os.ReadFile(path)
		must(t, err)
		at := random.IntN(len(data) + 1)
		switch random.IntN(8) {
		case 0:
			must(t, os.Remove(path))
			continue
		case 1:
			data = data[:at]
		case 2:
			clear(data[at:min(at+diskPage, len(data))])
		case 3, 4:
			if filepath.Base(path) == "index" {
				data = oldIndex
			}
		}
		must(t, os.WriteFile(path, data, 0o600))
	}
}

func TestRandomWorkWithPowerCuts(t *testing.T) {
	const capacity = 6 << 20
	for seed := range uint64(6) {
		random, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		files := make([]testFile, 16)
		for i := range files {
			files[i] = testFile{uint64(i + 1), 1 + random.Int64N(80*block)}
		}
		for range 5 {
			s := open(t, dir, capacity)
			var oldIndex []byte
			for step := range 30 {
				f := files[random.IntN(len(files))]
				from := random.Int64N(content.Blocks(f.size))
				must(t, f.fill(s, from, from+1+random.Int64N(content.Blocks(f.size)-from), Urgent))
				files[random.IntN(len(files))].held(t, s)
				if used := onDisk(dir); used > capacity {
					t.Fatalf("seed %d: %d bytes on disk", seed, used)
				}
				if step == 15 {
					oldIndex, _ = os.ReadFile(filepath.Join(dir, "index"))
				}
			}
			s.sweeping.Wait()
			waittest.Until(t, "the disk agrees with the index", func() bool { used, _ := s.Usage(); return onDisk(dir) <= used+minLogBytes })
			f := files[0]
			for range 2 { // the first pass finds the damage
				must(t, f.fillAll(s))
				f.held(t, s)
			}
			s.Close()
			cutPower(t, dir, random, oldIndex)
		}
	}
}

func TestRestartRestoresExactlyWhatWasHeld(t *testing.T) {
	random, dir := rand.New(rand.NewPCG(1, 0)), t.TempDir()
	s := open(t, dir, 8<<20)
	files := make([]testFile, 300)
	for i := range files {
		files[i] = testFile{uint64(i + 1), 1 + random.Int64N(12*block)}
	}
	for range 2500 { // enough to rewrite the index several times
		f := files[random.IntN(len(files))]
		from := random.Int64N(content.Blocks(f.size))
		must(t, f.fill(s, from, min(from+4, content.Blocks(f.size)), Urgent))
	}
	before := map[testFile]int64{}
	for _, f := range files {
		before[f] = f.held(t, s)
	}
	s.Close()
	if info, err := os.Stat(filepath.Join(dir, "index")); err != nil || info.Size() > 2*minLogBytes {
		t.Errorf("the index has grown to %d bytes: %v", info.Size(), err)
	}
	s = open(t, dir, 9<<20)
	defer s.Close()
	for f, want := range before {
		if got := f.held(t, s); got != want {
			t.Errorf("file %d had %d blocks and now has %d", f.id, want, got)
		}
	}
}

func TestDamageToTheIndexLosesOnlyItsEntry(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<30)
	for id := range uint64(20) {
		must(t, testFile{id, 100}.fillAll(s))
	}
	s.Close()
	open(t, dir, 1<<30).Close() // leaves one entry a segment
	index, err := os.ReadFile(filepath.Join(dir, "index"))
	must(t, err)
	index[3*entryLen(1)+4] ^= 0x10
	must(t, os.WriteFile(filepath.Join(dir, "index"), index, 0o600))
	s = open(t, dir, 1<<30)
	defer s.Close()
	var held int64
	for id := range uint64(20) {
		held += testFile{id, 100}.held(t, s)
	}
	if held != 19 {
		t.Errorf("%d of 20 files are left", held)
	}
	waittest.Until(t, "the orphan's removal", func() bool { return len(regularFiles(dir)) == 19+1 })
}

func TestEvictionFollowsRanksThenUse(t *testing.T) {
	s := open(t, t.TempDir(), 64<<20)
	defer s.Close()
	ranks := []api.Rank{api.Rank_RANK_PINNED, api.Rank_RANK_NEEDED_SOON, api.Rank_RANK_WANTED, 0, 0, api.Rank_RANK_HELD_ELSEWHERE, api.Rank_RANK_SCANNED_ONCE}
	var files []testFile
	for i, rank := range ranks {
		files = append(files, testFile{uint64(i + 1), 4 * block})
		s.Rank([]*api.Ranked{{File: files[i].id, Rank: rank}}, false)
		must(t, files[i].fillAll(s))
	}
	files[3].held(t, s)
	used, _ := s.Usage()
	must(t, s.Reserve(s.limit()-used))
	for _, victim := range []int{6, 5, 4, 3, 2, 1} {
		next := testFile{uint64(100 + victim), 4 * block}
		s.Rank([]*api.Ranked{{File: next.id, Rank: api.Rank_RANK_PINNED}}, false)
		must(t, next.fill(s, 0, 4, Patient))
		if files[victim].held(t, s) > 0 {
			t.Fatalf("file %d was not the next to go", victim)
		}
	}
	s.Rank(nil, true)
	for _, need := range []Need{Patient, Urgent} {
		if err := (testFile{200, 4 * block}).fill(s, 0, 4, need); !errors.Is(err, ErrNoRoom) {
			t.Fatalf("a fill of need %d into a cache that was pinned before a reset: %v", need, err)
		}
	}
	s.Unpin()
	must(t, testFile{201, 12 * block}.fill(s, 0, 12, Patient))
}

func TestFullDiskShrinksTheStore(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 64<<20)
	defer s.Close()
	s.allocate = func(f *os.File, offset, length int64) error {
		if onDisk(dir)+length > 8<<20 {
			return unix.ENOSPC
		}
		return allocate(f, offset, length)
	}
	refusals := 0
	for id := range uint64(60) {
		f := testFile{id, 32 * block}
		for err := f.fillAll(s); err != nil; err = f.fillAll(s) {
			refusals++
			if !errors.Is(err, ErrNoRoom) || refusals > 2 {
				t.Fatalf("refusal %d: %v", refusals, err)
			}
		}
		if f.held(t, s) != 32 {
			t.Fatalf("file %d was not kept", id)
		}
	}
	if refusals == 0 {
		t.Error("the disk never filled")
	}
}

func TestTwoReadersRunsDoNotAlternateOnDisk(t *testing.T) {
	s, f := open(t, t.TempDir(), 1<<40), testFile{1, 200 * block}
	defer s.Close()
	h := s.File(f.id, f.content())
	defer h.Close()
	for run := range int64(20) {
		h.Intend(run%2*100 + 100)
		w, err := h.Place(run%2*100+run/2*10, 10, Urgent)
		must(t, err)
		defer w.Close()
	}
	must(t, f.fillAll(s))
	if l := s.files[f.id].segments[0].layout; len(l) != 1 || f.held(t, s) != 200 {
		t.Errorf("the file lies in %d pieces", len(l))
	}
}

func TestChangesGivesWholeParts(t *testing.T) {
	s := open(t, t.TempDir(), 64<<20)
	defer s.Close()
	f := testFile{7, 128 * block}
	want := func(parts ...uint64) {
		t.Helper()
		if _, got, _, _ := changes(s, 10); len(got) != len(parts) || len(got) > 0 && got[0] != parts[0] {
			t.Fatalf("got parts %x, want %x", got, parts)
		}
	}
	must(t, f.fill(s, 1, 7, Urgent))
	want(0b110)
	must(t, f.fill(s, 100, 101, Urgent))
	want()
	must(t, f.fillAll(s))
	want(content.AllParts)
	s.Retell()
	want(content.AllParts)
	must(t, s.Reserve(s.limit()))
	want(0)
}
