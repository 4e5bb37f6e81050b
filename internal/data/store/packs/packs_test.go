package packs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, cfg Config) *Store {
	t.Helper()
	cfg.Log = slog.New(slog.DiscardHandler)
	s, err := Open(cfg)
	check(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func object(t testing.TB, seed string, size int) *parcel.Parcel {
	return parceltest.Files{"f": parceltest.Noise(seed, size)}.Parcel(t)
}

func put(s *Store, key string, p *parcel.Parcel) (ID, error) {
	r := p.Open()
	m, err := parcel.ReadManifest(r, p.Hash)
	if err != nil {
		return ID{}, err
	}
	return ID{Key: key, Hash: p.Hash}, s.Put(key, m, r, Once)
}

// fill stores n objects, of which every tenth is large.
func fill(t *testing.T, s *Store, prefix string, n int) (ids []ID) {
	for i := range n {
		key := fmt.Sprintf("%s%d/", prefix, i)
		id, err := put(s, key, object(t, key, size(i)))
		check(t, err)
		ids = append(ids, id)
	}
	return ids
}

func size(i int) int {
	if i%10 == 9 {
		return SmallObject + i
	}
	return 20_000 + i
}

func whole(s *Store, id ID) bool { return s.Check(id, func(r io.Reader) io.Reader { return r }) == nil }

func countWhole(s *Store, ids []ID) (n int) {
	for _, id := range ids {
		if whole(s, id) {
			n++
		}
	}
	return n
}

// syncedDisk remembers what has been synced: each folder's names, and each file's bytes.
type syncedDisk struct {
	mu      sync.Mutex
	names   map[string]map[string]uint64
	content map[uint64][]byte
	syncs   int
	failAt  int
}

func inode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func (p *syncedDisk) sync(f *os.File) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.syncs++
	if p.syncs == p.failAt {
		return syscall.EIO
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if !info.IsDir() {
		p.content[inode(info)], err = os.ReadFile(f.Name())
		return err
	}
	entries, err := os.ReadDir(f.Name())
	p.names[f.Name()] = map[string]uint64{}
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			p.names[f.Name()][e.Name()] = inode(info)
		}
	}
	return err
}

// cutPower returns a new folder with the packs that would have survived.
func (p *syncedDisk) cutPower(t *testing.T, dir string) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	after := t.TempDir()
	for folder := range p.names[filepath.Join(dir, "packs")] {
		check(t, os.MkdirAll(filepath.Join(after, "packs", folder), 0o700))
		for name, ino := range p.names[filepath.Join(dir, "packs", folder)] {
			check(t, os.WriteFile(filepath.Join(after, "packs", folder, name), p.content[ino], 0o600))
		}
	}
	return after
}

func TestWhatWasAcknowledgedSurvivesAFailedSyncAndAPowerCut(t *testing.T) {
	for failAt := range 14 {
		dir, disk := t.TempDir(), &syncedDisk{names: map[string]map[string]uint64{}, content: map[uint64][]byte{}}
		s := open(t, Config{Dir: dir, Sync: disk.sync})
		disk.syncs, disk.failAt = 0, failAt
		var mu sync.Mutex
		var acked []ID
		var wg sync.WaitGroup
		for writer := range 4 {
			wg.Go(func() {
				for i := range 5 {
					key := fmt.Sprintf("k/%d/%d/", writer, i)
					if id, err := put(s, key, object(t, key, size(5*writer+i))); err == nil {
						mu.Lock()
						acked = append(acked, id)
						mu.Unlock()
					}
				}
			})
		}
		wg.Wait()
		if len(acked) < 16 {
			t.Fatalf("sync %d failing cost %d of 20 writes, more than one group", failAt, 20-len(acked))
		}
		if n := countWhole(open(t, Config{Dir: disk.cutPower(t, dir)}), acked); n != len(acked) {
			t.Fatalf("with sync %d failing, %d of %d acknowledged objects survived", failAt, n, len(acked))
		}
	}
}

func TestAnOldIndexCatchesUpWithThePacks(t *testing.T) {
	dir, old := t.TempDir(), t.TempDir()
	s := open(t, Config{Dir: dir})
	ids := fill(t, s, "before/", 20)
	check(t, s.index.Flush())
	check(t, s.Close())
	check(t, os.CopyFS(old, os.DirFS(dir+"/index")))
	s = open(t, Config{Dir: dir})
	ids = append(ids, fill(t, s, "after/", 20)...)
	check(t, errors.Join(s.Close(), os.RemoveAll(dir+"/index"), os.Rename(old, dir+"/index")))

	s = open(t, Config{Dir: dir})
	if usage, _ := s.Usage(); countWhole(s, ids) != 40 || usage.Objects != 40 || s.Losses() != 0 {
		t.Fatalf("%d of 40 are whole, %d are counted, with %d losses", countWhole(s, ids), usage.Objects, s.Losses())
	}
}

func TestDamageCostsOnlyTheObjectsThatItTouches(t *testing.T) {
	dir := t.TempDir()
	s := open(t, Config{Dir: dir})
	ids := fill(t, s, "k/", 30)
	check(t, s.index.Flush())
	check(t, s.Close())
	for _, data := range [][]byte{parceltest.Noise("k/3/", size(3)), parceltest.Noise("k/9/", size(9)), []byte("k/15/")} {
		if !parceltest.Flip(t, dir+"/packs", data) {
			t.Fatal("found nothing to damage")
		}
	}
	tables, _ := filepath.Glob(dir + "/index/*.sst")
	for _, table := range tables {
		data, err := os.ReadFile(table)
		check(t, err)
		data[20] ^= 0xff
		check(t, os.WriteFile(table, data, 0o600))
	}
	s = open(t, Config{Dir: dir})
	countWhole(s, ids) // the read that meets the damaged index fails
	if n := countWhole(s, ids); n != 27 || s.Losses() == 0 || len(tables) == 0 {
		t.Fatalf("%d objects are whole, want 27; %d losses reported", n, s.Losses())
	}
	if _, err := put(s, "k/3/", object(t, "k/3/", size(3))); err != nil || !whole(s, ids[3]) {
		t.Fatalf("a bad copy cannot be replaced: %v", err)
	}
}

func TestObjectsAreWrittenOnceAndVerified(t *testing.T) {
	s := open(t, Config{Dir: t.TempDir()})
	first, second := object(t, "1", 100), object(t, "2", 100)
	for _, step := range []struct {
		p    *parcel.Parcel
		want error
	}{{first, nil}, {second, ErrExists}, {first, nil}} {
		if _, err := put(s, "k/", step.p); !errors.Is(err, step.want) {
			t.Fatalf("got %v, want %v", err, step.want)
		}
	}
	if err := s.Put("other/", first.Manifest, bytes.NewReader(make([]byte, 100)), Once); !errors.Is(err, parcel.ErrCorrupt) {
		t.Fatalf("wrong bytes gave %v", err)
	}
	if usage, _ := s.Usage(); usage.Objects != 1 || usage.Bytes != first.Size {
		t.Fatalf("holds %+v", usage)
	}
}

func packBytes(t *testing.T, dir string) (total int64) {
	packs, _ := filepath.Glob(dir + "/packs/*/*")
	for _, pack := range packs {
		info, err := os.Stat(pack)
		check(t, err)
		total += info.Size()
	}
	return total
}

func TestTombstonesDeleteWhatTheyCoverAndFreeItsRoom(t *testing.T) {
	dir := t.TempDir()
	s := open(t, Config{Dir: dir, Capacity: 3 << 20})
	doomed, kept := fill(t, s, "task/1/", 20), fill(t, s, "task/12/", 20)
	large := object(t, "large", 1<<20)
	if _, err := put(s, "task/2/0/", large); !errors.Is(err, ErrFull) {
		t.Fatalf("past the capacity: got %v", err)
	}
	check(t, s.ApplyTombstones([]string{"task/1/"}, 0, 7))
	if countWhole(s, doomed) != 0 || countWhole(s, kept) != 20 || s.LastTombstone() != 7 {
		t.Fatalf("%d doomed and %d kept objects remain, at tombstone %d", countWhole(s, doomed), countWhole(s, kept), s.LastTombstone())
	}
	if _, err := put(s, "task/1/99/", object(t, "late", 10)); !errors.Is(err, ErrDeleted) {
		t.Fatalf("a late upload gave %v", err)
	}
	_, err := put(s, "task/2/0/", large)
	check(t, err)
	check(t, s.ApplyTombstones([]string{"task/"}, 7, 8))
	awaitFreed(s)
	if left := packBytes(t, dir); left != 0 {
		t.Fatalf("%d bytes of packs are left", left)
	}
	if id, err := put(s, "upload/1/", object(t, "next", 10)); err != nil || !whole(s, id) {
		t.Fatalf("after the open pack was removed: %v", err)
	}
}

func BenchmarkPut(b *testing.B) {
	for _, size := range []int{200, 32 << 10, 8 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			var keys, syncs atomic.Int64
			s, p := open(b, Config{Dir: b.TempDir(), Sync: func(f *os.File) error { syncs.Add(1); return f.Sync() }}), object(b, "b", size)
			b.SetBytes(int64(size))
			b.SetParallelism(4)
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if _, err := put(s, fmt.Sprintf("task/1/%d/1/", keys.Add(1)), p); err != nil {
						b.Error(err)
					}
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "objects/s")
			b.ReportMetric(float64(syncs.Load())/float64(b.N), "fsyncs/op")
		})
	}
}

func TestABadCopyKeepsItsBytesUntilItIsForgotten(t *testing.T) {
	for _, bytes := range []int{20_000, 2 * SmallObject} {
		dir := t.TempDir()
		s := open(t, Config{Dir: dir})
		id, err := put(s, "task/1/", object(t, "bad", bytes))
		check(t, err)
		fill(t, s, "task/2/", 3)
		o, err := s.Find(id)
		check(t, err)
		path := s.packPath(o.pack)
		data, err := os.ReadFile(path)
		check(t, err)
		data[o.offset+o.Size-1] ^= 1
		check(t, os.WriteFile(path, data, 0o600))
		if whole(s, id) {
			t.Fatal("the damage was not found")
		}
		check(t, s.Close())
		s = open(t, Config{Dir: dir})
		check(t, s.ApplyTombstones([]string{"task/2/"}, 0, 1))
		awaitFreed(s)
		kept, err := os.ReadFile(path)
		if err != nil || string(kept[:o.offset+o.Size]) != string(data[:o.offset+o.Size]) {
			t.Errorf("%d bytes: the bad copy went with its neighbours: %v", bytes, err)
		}
		check(t, s.Forget(id))
		awaitFreed(s)
		if left := packBytes(t, dir); left != 0 {
			t.Errorf("%d bytes: packs of %d bytes are left", bytes, left)
		}
	}
}

func TestATasksTombstoneReplacesThoseUnderIt(t *testing.T) {
	s := open(t, Config{Dir: t.TempDir()})
	check(t, s.ApplyTombstones([]string{"task/1/1/1/", "task/1/2/", "task/10/1/", "task/1/", "task/1/3/1/"}, 0, 5))
	it, err := s.index.NewIter(within([]byte("t")))
	check(t, err)
	defer it.Close()
	var kept []string
	for it.First(); it.Valid(); it.Next() {
		kept = append(kept, string(it.Key()[1:]))
	}
	if fmt.Sprint(kept) != "[task/1/ task/10/1/]" {
		t.Errorf("kept %q", kept)
	}
	if _, err := put(s, "task/1/2/1/", object(t, "late", 10)); !errors.Is(err, ErrDeleted) {
		t.Errorf("a late upload: %v", err)
	}
}
