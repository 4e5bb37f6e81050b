package cache

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/platform/waittest"
)

func someDisks(t *testing.T, sizes ...int64) (specs []disks.Spec) {
	for _, size := range sizes {
		specs = append(specs, disks.Spec{Dir: t.TempDir(), Size: size})
	}
	return specs
}

func withDisks(t *testing.T, all, flash []disks.Spec) (*region, *testCache, *planner) {
	r := newRegion(t, shortLease, 1, 0, 0)
	r.disks, r.flash = all, flash
	c := r.startCache(&api.Node{Name: "c0", CapacityBytes: 1 << 30}, "")
	r.settle()
	return r, c, r.startPlanner()
}

func segmentsOn(d disks.Spec, f *file) []string {
	paths, _ := filepath.Glob(filepath.Join(d.Dir, "segments", fmt.Sprintf("%x-*", f.entry.GetId())))
	return paths
}

// spread reads new files until each disk has some, and returns them by disk.
func (r *region) spread(p *planner) [][]*file {
	byDisk := make([][]*file, len(r.disks))
	for slices.ContainsFunc(byDisk, func(files []*file) bool { return len(files) < 3 }) {
		f := r.add(3 * block)
		r.read(f)
		waittest.Until(r.t, "the file to be told", p.knows(f, content.AllParts))
		i := slices.IndexFunc(r.disks, func(d disks.Spec) bool { return segmentsOn(d, f) != nil })
		byDisk[i] = append(byDisk[i], f)
	}
	return byDisk
}

func TestABadDiskLosesOnlyItsShareAndMayReturn(t *testing.T) {
	for problem, fail := range map[string]func(dir, segment string) (heal func() error, _ error){
		"takes no writes": func(dir, _ string) (func() error, error) {
			dir += "/segments"
			return func() error { return errors.Join(os.Remove(dir), os.Rename(dir+".kept", dir)) }, errors.Join(os.Rename(dir, dir+".kept"), os.WriteFile(dir, nil, 0o600))
		},
		"hangs": func(dir, segment string) (func() error, error) { // opening a pipe waits for its other end
			return func() error {
				pipe, err := os.OpenFile(segment, os.O_RDWR, 0)
				return errors.Join(err, os.Rename(dir+"/kept", segment), pipe.Close())
			}, errors.Join(os.Rename(segment, dir+"/kept"), syscall.Mkfifo(segment, 0o600))
		},
	} {
		t.Run(problem, func(t *testing.T) {
			r, c, p := withDisks(t, someDisks(t, 1<<30, 1<<30, 1<<30), nil)
			files, bad := r.spread(p), r.disks[1]
			read, unread := files[1][0], files[1][1]
			heal, err := fail(bad.Dir, segmentsOn(bad, read)[0])
			must(t, err)
			r.crowd(5, read)()
			r.awaitProblem(c, problem+", so its other disks")
			waittest.Until(t, "the leader to know what is left", func() bool {
				return p.knows(unread, 0)() && p.knows(read, content.AllParts)() && p.knows(files[2][0], content.AllParts)()
			})
			if c.unfit() || c.stats().GetCapacityBytes() != 2<<30 {
				t.Errorf("it has stepped aside, or still counts the disk: %v", c.stats())
			}
			must(t, heal())
			r.awaitProblem(c, "")
			waittest.Until(t, "the disk's files to be told again", func() bool { return p.knows(unread, content.AllParts)() && p.knows(read, content.AllParts)() })
			r.read(slices.Concat(files...)...)
			r.wantSent(len(read.data), read)
			r.wantSent(0, slices.Concat(files[0], files[1][1:], files[2])...)
		})
	}
}

func TestDisksMayBeAddedReorderedOrDeadAtAStart(t *testing.T) {
	added := someDisks(t, 1<<30, 1<<30)
	r, c, p := withDisks(t, someDisks(t, 1<<30, 1<<30), nil)
	files := slices.Concat(r.spread(p)...)
	c.stop()
	must(t, os.WriteFile(added[0].Dir+"/dead", nil, 0o600))
	r.disks = []disks.Spec{{Dir: added[0].Dir + "/dead", Size: 1 << 30}, added[1], r.disks[1], r.disks[0]}
	r.awaitProblem(r.restart(c), "dead could not be opened")
	r.read(files...)
	r.wantSent(0, files...)
}

func TestFlashHoldsWhatIsNeededNextAndIsNeverTheOnlyCopy(t *testing.T) {
	r, c, p := withDisks(t, someDisks(t, 1<<30), someDisks(t, 8<<20))
	const size = 50*block + 5 // two fit
	first, second, third, ordinary := r.add(size), r.add(size), r.add(size), r.add(size)
	rank := func(rank api.Rank, files ...*file) {
		for _, f := range files {
			p.orders <- &api.OrdersResponse{Ranks: []*api.Ranked{{File: f.entry.GetId(), Rank: rank}}}
		}
	}
	fromFlash := func(files ...*file) func() bool {
		return func() bool {
			before, _ := c.Blocks.Flash()
			r.read(files...)
			after, _ := c.Blocks.Flash()
			return after-before >= int64(size*len(files))
		}
	}
	r.read(first, third, ordinary)
	rank(api.Rank_RANK_NEEDED_SOON, first, second)
	p.stage(content.AllParts, second)
	waittest.Until(t, "a warm file and a staged one to be read from flash", fromFlash(first, second))
	rank(api.Rank_RANK_NEEDED_SOON, third)
	if fromFlash(ordinary)() || fromFlash(third)() || !fromFlash(first, second)() {
		t.Error("flash gave up what is needed first")
	}
	rank(api.Rank_RANK_ORDINARY, first)
	waittest.Until(t, "the next file to take the place of the first", fromFlash(second, third))

	for _, path := range segmentsOn(r.flash[0], second) {
		must(t, os.WriteFile(path, make([]byte, size), 0o600))
	}
	r.read(first, second, third)
	r.awaitProblem(c, "cannot read what it has stored, and is not used")
	r.wantSent(0, first, second, third, ordinary)
	if c.unfit() {
		t.Error("it has stepped aside")
	}
}
