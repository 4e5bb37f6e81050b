package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
)

// A guard tells whether files that stay on the machine from job to job are still what was verified. Any write through
// the file system changes a file's ctime, which cannot be set back, and such a file is read again. A failing device changes
// nothing but the bytes, so those that a run may have read are read again before its work leaves the machine, unless
// a witness shows that they have not come from the device. It is safe for concurrent use.
type guard struct {
	witnesses *witnesses
	files     []*guarded // in name order
	byPath    map[string]*guarded
	damage    atomic.Pointer[error] // never cleared

	mu      sync.Mutex
	glanced time.Time
	took    time.Duration // by that glance
}

// guarded is a file, folder or link as it was verified.
type guarded struct {
	path string
	mode fs.FileMode
	size int64
	sums Sums // of a file's bytes, a link's target or a folder's names

	changed atomic.Int64 // its ctime
	// When the last checks began that it has passed: of any kind, and of its bytes. Callers that come together share one.
	looked, sound atomic.Int64
	witness       atomic.Pointer[witness]
	reading       sync.Mutex
}

// A moment is a reading of a clock that is never set. It is more than zero.
type moment = int64

var firstMoment = time.Now().Add(-time.Second) //nolint:gochecknoglobals // a constant

func now() moment { return int64(time.Since(firstMoment)) }

// guardFile guards a file of which the caller has the sums.
func (s *Store) guardFile(path string, size int64, sums Sums) *guard {
	return &guard{witnesses: &s.witnesses, files: []*guarded{{path: path, mode: Mode(false), size: size, sums: sums}}}
}

// guardTree guards all that is at a path now, which the caller has just verified. If that is a tree, its files are held to the sums that they came with.
func (s *Store) guardTree(top string, tree *filetree.Tree) (*guard, error) {
	g, known := &guard{witnesses: &s.witnesses, byPath: map[string]*guarded{}}, map[string]Sums{}
	for _, f := range cmp.Or(tree, new(filetree.Tree)).Files {
		known[filepath.Join(tree.Dir, f.Name)] = f.Sums
	}
	err := filepath.WalkDir(top, func(path string, _ fs.DirEntry, err error) error {
		g.byPath[path] = &guarded{path: path}
		g.files = append(g.files, g.byPath[path])
		return err
	})
	if err != nil {
		return nil, err
	}
	return g, filetree.InFolders(context.Background(), len(g.files), func(i int) error {
		f := g.files[i]
		info, err := os.Lstat(f.path)
		if err != nil {
			return err
		}
		f.mode, f.size = info.Mode(), info.Size()
		f.changed.Store(ctime(info))
		if f.sums = known[f.path]; len(f.sums) > 0 {
			return f.reread(nil)
		}
		f.sums, _, err = f.read(Sums{{Length: f.size}}, nil)
		return err
	})
}

func ctime(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Ctim.Nano() }

// read returns the sums that the ranges have now, and a witness of them if ws gives one.
func (f *guarded) read(ranges Sums, ws *witnesses) (Sums, *witness, error) {
	switch f.mode.Type() {
	case fs.ModeSymlink:
		target, err := os.Readlink(f.path)
		return Sums{{CRC: crc32.ChecksumIEEE([]byte(target))}}, nil, err
	case fs.ModeDir:
		entries, err := os.ReadDir(f.path)
		var sum uint32
		for _, entry := range entries {
			sum = crc32.Update(sum, crc32.IEEETable, []byte(entry.Name()+"/"))
		}
		return Sums{{CRC: sum}}, nil, err
	case 0:
	default:
		return nil, nil, nil
	}
	file, err := os.OpenFile(f.path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	var end int64 // after which a file may have a hole that must not be touched
	for _, r := range ranges {
		end = max(end, r.Offset+r.Length)
	}
	w := ws.watch(file, end)
	ranges = slices.Clone(ranges)
	for i, r := range ranges {
		sum := crc32.NewIEEE()
		if err := drain(sum, io.NewSectionReader(file, r.Offset, r.Length)); err != nil {
			return nil, w, err
		}
		ranges[i].CRC = sum.Sum32()
	}
	return ranges, w, nil
}

func (f *guarded) reread(ws *witnesses) error {
	f.witness.Swap(nil).drop()
	sums, w, err := f.read(f.sums, ws)
	if err != nil || !slices.Equal(sums, f.sums) {
		w.drop()
		return f.fault(err)
	}
	f.witness.Store(w)
	return nil
}

// check fails if the entry had changed by t. Unless bytes is set, it takes the file system's word for those.
func (f *guarded) check(t moment, bytes bool, ws *witnesses) error {
	if f.sound.Load() > t || !bytes && f.looked.Load() > t {
		return nil
	}
	began := now()
	info, err := os.Lstat(f.path)
	if err != nil || info.Mode() != f.mode || !info.IsDir() && info.Size() != f.size {
		return f.fault(err)
	}
	if ctime(info) != f.changed.Load() || bytes && !f.witness.Load().whole() { // a new link to a file changes its ctime too
		f.reading.Lock()
		defer f.reading.Unlock()
		if f.sound.Load() > t {
			return nil
		}
		if !bytes {
			ws = nil
		}
		if err := f.reread(ws); err != nil {
			return err
		}
		f.changed.Store(ctime(info))
		bytes = true
	}
	if f.looked.Store(began); bytes {
		f.sound.Store(began)
	}
	return nil
}

// fault is the error for a file that is not as it was, or could not be read.
func (f *guarded) fault(err error) error {
	switch {
	case fault.OfDisk(err):
		return fmt.Errorf("%w: %w", err, ErrDamaged) // the cause counts against other runs too
	case fault.OfMachine(err):
		return err // there is no telling
	}
	return Stamp{Path: f.path}.Damaged()
}

// each makes n checks. Damage that any caller has found counts for all, since the device may give the right bytes next time.
func (g *guard) each(n int, check func(i int) error) error {
	if damage := g.damage.Load(); damage != nil {
		return *damage
	}
	err := filetree.InFolders(context.Background(), n, func(i int) error {
		err := check(i)
		if errors.Is(err, ErrDamaged) {
			g.damage.CompareAndSwap(nil, &err)
		}
		return err
	})
	return *cmp.Or(g.damage.Load(), &err)
}

// checkAll fails if anything had changed by t. Unless bytes is set, it takes the file system's word for those.
func (g *guard) checkAll(t moment, bytes bool) error {
	return g.each(len(g.files), func(i int) error { return g.files[i].check(t, bytes, g.witnesses) })
}

// checkUsed is checkAll for as much of a tree as a program has used.
func (g *guard) checkUsed(t moment, used []sandbox.Used) error {
	return g.each(len(used), func(i int) error {
		if f := g.byPath[used[i].Path]; f != nil {
			return f.check(t, used[i].Use == trace.Read, g.witnesses)
		} else if used[i].Use == trace.Absent {
			return nil
		}
		stranger := &guarded{path: used[i].Path} // it may be of a mount inside the software
		if _, err := os.Lstat(stranger.path); !errors.Is(err, fs.ErrNotExist) {
			return stranger.fault(err)
		}
		return nil
	})
}

// glance may spare a job a run on files that have changed. That is checked again before its work is taken, so a recent look will do.
func (g *guard) glance() error {
	const share, slow = 50, 10 * time.Millisecond
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.took >= slow && time.Since(g.glanced) < share*g.took {
		return g.each(0, nil)
	}
	g.glanced = time.Now()
	err := g.checkAll(now(), false)
	g.took = time.Since(g.glanced)
	return err
}

// forget ends the witnesses of files that nobody uses any more.
func (g *guard) forget() {
	for _, f := range cmp.Or(g, new(guard)).files {
		f.witness.Swap(nil).drop()
	}
}
