package checkpoint

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"pgregory.net/rapid"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/waittest"
)

// grower saves one job to a saveDir as the server does.
type grower struct {
	t       testing.TB
	dir     string
	room    *testCache
	v       *saveDir
	written int64
	stale   time.Time
}

func newGrower(t testing.TB, dir string) *grower {
	g := &grower{t: t, dir: dir, room: &testCache{}}
	g.v = newSaveDir(dir, 1<<30, g.room)
	g.v.sync = func(*os.File) error { return nil }
	g.v.rename = os.Rename
	if err := g.v.scan(time.Now()); err != nil {
		t.Fatal(err)
	}
	return g
}

// save sends what the newest save lacks, through wire.
func (g *grower) save(version Version, p *parcel.Parcel, wire func(io.Reader) io.Reader) error {
	j, same := job{task: 1}, func(r io.Reader) io.Reader { return r }
	last, ok := g.v.best(j)
	var b *base
	var has []bool
	if ok {
		var err error
		if b, err = g.v.openBase(j, last.Version); err != nil {
			return err
		}
		defer b.Close()
		for _, f := range p.Files {
			_, there := b.member(f)
			has = append(has, there)
		}
	}
	body, _ := p.OpenWithout(has)
	defer body.Close()
	m, err := parcel.ReadManifest(body, p.Hash)
	if version.Hash = p.Hash; ok && err == nil {
		err = g.v.putOn(b, j, version, m, wire(body), same, g.stale)
	} else if err == nil {
		err = g.v.put(j, version, m, wire(body), g.stale)
	}
	if now, _ := g.v.best(j); err == nil {
		g.written += now.size - now.record
	}
	return err
}

func sound(r io.Reader) io.Reader { return r }

func (g *grower) mustHold(p *parcel.Parcel) {
	g.t.Helper()
	last, _ := g.v.best(job{task: 1})
	f, err := g.v.open(last.job, last.Version)
	if err != nil {
		g.t.Fatal(err)
	}
	defer f.Close()
	want, _ := io.ReadAll(p.Open())
	if got, err := io.ReadAll(f); err != nil || !bytes.Equal(got, want) {
		g.t.Fatalf("save %d reads as %d bytes (%v), which are not its parcel's %d", last.Serial, len(got), err, len(want))
	}
}

func TestEachStepsOutputIsWrittenOnce(t *testing.T) {
	g, files := newGrower(t, t.TempDir()), parceltest.Files{}
	var p *parcel.Parcel
	for step := range uint64(40) {
		name := fmt.Sprint("steps/", step)
		files[name] = parceltest.Noise(name, 100_000)
		p = files.Parcel(t)
		if err := g.save(Version{Attempt: 1, Serial: step}, p, sound); err != nil {
			t.Fatal(err)
		}
	}
	g.mustHold(p)
	if g.written > p.Size*105/100 {
		t.Errorf("40 saves wrote %d bytes for %d of output", g.written, p.Size)
	}
}

func TestRotIsNotInheritedForLong(t *testing.T) {
	g, files := newGrower(t, t.TempDir()), parceltest.Files{"large": parceltest.Noise("", 2*provedAlways)}
	if err := g.save(Version{Attempt: 1, Serial: 1}, files.Parcel(t), sound); err != nil {
		t.Fatal(err)
	}
	parceltest.Flip(t, g.dir, files["large"])
	files["more"], g.stale = []byte("more"), time.Now()
	if err := g.save(Version{Attempt: 1, Serial: 2}, files.Parcel(t), sound); !errors.Is(err, parcel.ErrCorrupt) {
		t.Errorf("a save on a damaged one that is due to be read gave %v", err)
	}
}

// A crash is a copy of the folder, taken at a sync or a rename, with any part of what had not been synced.
func TestTheLastSaveIsWholeWhateverBreaks(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		g, files := newGrower(t, t.TempDir()), parceltest.Files{}
		var stored *parcel.Parcel
		version := Version{Attempt: 1}
		for range rapid.IntRange(1, 12).Draw(rt, "saves") {
			name := fmt.Sprint(rapid.IntRange(0, 5).Draw(rt, "name"))
			if size := rapid.SampledFrom([]int{-1, 0, 10, 4096, 60_000}).Draw(rt, "size"); size < 0 {
				delete(files, name)
			} else {
				files[name] = parceltest.Noise(fmt.Sprint(rapid.IntRange(0, 3).Draw(rt, "content")), size)
			}
			files["base"], version.Serial = parceltest.Noise("base", 100_000), version.Serial+1
			p, wire, crashed := maps.Clone(files).Parcel(t), sound, ""
			fault := rapid.SampledFrom([]string{"", "", "", "wire", "sync", "crash at sync", "crash when named", "restart", "attempt"}).Draw(rt, "fault")
			switch fault {
			case "wire":
				wire = func(r io.Reader) io.Reader {
					return io.MultiReader(io.LimitReader(r, 5), iotest.ErrReader(io.ErrClosedPipe))
				}
			case "sync":
				g.v.sync = func(*os.File) error { return fs.ErrInvalid }
			case "crash at sync":
				g.v.sync = func(f *os.File) error {
					crashed = copyOf(t, g.dir)
					if last, ok := g.v.best(job{task: 1}); ok { // some of its tail is lost
						name := folder{dir: crashed}.path(last.job, last.Version)
						info, _ := os.Stat(name)
						_ = os.Truncate(name, rapid.Int64Range(last.size, info.Size()).Draw(rt, "kept"))
					}
					return fs.ErrClosed
				}
			case "crash when named":
				g.v.rename = func(from, to string) error {
					err := os.Rename(from, to)
					crashed = copyOf(t, g.dir)
					return err
				}
			case "restart":
				crashed = g.dir
			case "attempt":
				version.Attempt++
			}
			if err := g.save(version, p, wire); err == nil {
				stored = p
			} else if !slices.Contains([]string{"wire", "sync", "crash at sync"}, fault) {
				rt.Fatal(err)
			}
			if g.v.sync = func(*os.File) error { return nil }; crashed != "" {
				g = newGrower(t, crashed)
			}
			if stored != nil {
				g.mustHold(stored)
			}
			var onDisk int64
			entries, _ := os.ReadDir(g.dir)
			for _, e := range entries {
				info, _ := e.Info()
				onDisk += info.Size()
			}
			if onDisk != g.v.usedBytes() || onDisk != g.room.reserved.Load() {
				rt.Fatalf("%d bytes are on the disk, %d are counted and %d reserved", onDisk, g.v.usedBytes(), g.room.reserved.Load())
			}
			if last, _ := g.v.best(job{task: 1}); fault == "" && last.size > 2*p.Size {
				rt.Fatalf("a save of %d bytes takes %d", p.Size, last.size)
			}
		}
	})
}

func copyOf(t *testing.T, dir string) string {
	to := filepath.Join(t.TempDir(), "copy")
	if err := os.CopyFS(to, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	return to
}

func TestAGrownSaveOutlastsTheLossOfBothItsCachesInTurn(t *testing.T) {
	t.Parallel()
	r, id := newRegion(t, 2), attempt(0, 1)
	files, first, second := parceltest.Files{"first": parceltest.Noise("first", leastDelta)}, r.keeper(0, 0), r.keeper(0, 1)
	for serial := range uint64(3) {
		files[fmt.Sprint("step", serial)] = parceltest.Noise(fmt.Sprint(serial), 1000)
		r.check(r.answered(func() error { return r.client.Save(t.Context(), r.capability(id), id, serial, files.Parcel(t)) }))
	}
	for _, c := range []*testCache{first, second} {
		waittest.Until(t, "both copies", func() bool { return first.has(id, 2, files.Parcel(t)) && second.has(id, 2, files.Parcel(t)) })
		c.stop()
		r.check(os.RemoveAll(c.Dir + "/checkpoints"))
		r.start(c)
	}
	dir := t.TempDir()
	_, err := r.client.Load(t.Context(), r.capability(id), id, []*api.Resume{{Attempt: 1, Caches: r.all()}}, dir)
	r.check(err)
	files.MustBeIn(t, dir)
}
