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
	"syscall"
	"time"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/job/fault"
)

// rereadShare is how many times as long as it took to read some files again must pass before the next time.
const rereadShare = 50

// quickRead is a time for reading them again that any run can spare.
const quickRead = 20 * time.Millisecond

// A guard tells whether files that stay on the machine from job to job are still what was verified. Any write through
// the file system changes a file's ctime, which cannot be set back, and such a file is read again. A failing device changes
// nothing but the bytes, so all are read again before a run's work leaves the machine. It is safe for concurrent use.
type guard struct {
	reading sync.Mutex // held by readSince, which must not hold up a check

	mu       sync.Mutex
	files    []guarded
	err      error         // never cleared
	began    time.Time     // the last check
	took     time.Duration // and how long it did
	read     time.Time     // the last check that read all the files
	readTook time.Duration
}

// guarded is a file, folder or link as it was verified.
type guarded struct {
	path    string
	mode    fs.FileMode
	changed syscall.Timespec
	size    int64
	sums    Sums // of a file's bytes, a link's target or a folder's names
}

// guardTree guards all that is at a path now, which the caller has just verified. If that is a tree, its files are held to the sums that they came with.
func guardTree(top string, tree *filetree.Tree) (*guard, error) {
	g, known := &guard{}, map[string]Sums{}
	for _, f := range cmp.Or(tree, new(filetree.Tree)).Files {
		known[filepath.Join(tree.Dir, f.Name)] = f.Sums
	}
	err := filepath.WalkDir(top, func(path string, _ fs.DirEntry, err error) error {
		g.files = append(g.files, guarded{path: path})
		return err
	})
	if err != nil {
		return nil, err
	}
	began := time.Now()
	err = filetree.InFolders(context.Background(), len(g.files), func(i int) error {
		f := &g.files[i]
		info, err := os.Lstat(f.path)
		if err != nil {
			return err
		}
		f.mode, f.changed, f.size = info.Mode(), ctime(info), info.Size()
		if f.sums = known[f.path]; len(f.sums) > 0 {
			return f.check(true)
		}
		f.sums, err = f.read(Sums{{Length: f.size}})
		return err
	})
	g.read, g.readTook = began, time.Since(began)
	return g, err
}

func ctime(info fs.FileInfo) syscall.Timespec { return info.Sys().(*syscall.Stat_t).Ctim }

// read returns the sums that the ranges have now.
func (f *guarded) read(ranges Sums) (Sums, error) {
	switch f.mode.Type() {
	case fs.ModeSymlink:
		target, err := os.Readlink(f.path)
		return Sums{{CRC: crc32.ChecksumIEEE([]byte(target))}}, err
	case fs.ModeDir:
		entries, err := os.ReadDir(f.path)
		var sum uint32
		for _, entry := range entries {
			sum = crc32.Update(sum, crc32.IEEETable, []byte(entry.Name()+"/"))
		}
		return Sums{{CRC: sum}}, err
	case 0:
	default:
		return nil, nil
	}
	file, err := os.OpenFile(f.path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	ranges = slices.Clone(ranges)
	for i, r := range ranges {
		sum := crc32.NewIEEE()
		if err := drain(sum, io.NewSectionReader(file, r.Offset, r.Length)); err != nil {
			return nil, err
		}
		ranges[i].CRC = sum.Sum32()
	}
	return ranges, nil
}

func (f *guarded) check(reread bool) error {
	info, err := os.Lstat(f.path)
	same := err == nil && info.Mode() == f.mode && (info.IsDir() || info.Size() == f.size)
	if same && (reread || ctime(info) != f.changed) { // a new link to a file changes that too
		var sums Sums
		sums, err = f.read(f.sums)
		same = err == nil && slices.Equal(sums, f.sums)
	}
	if same {
		f.changed = ctime(info)
		return nil
	}
	return f.fault(err)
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

// check fails if anything has changed before now, at the end of so much work. Callers that come together share one look.
func (g *guard) check(work time.Duration) error {
	asked := time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.readTook <= max(work/rereadShare, quickRead) && !g.read.After(asked) {
		return g.look(true)
	}
	return g.lookSince(asked)
}

// readSince fails if any bytes had changed by t. It reads them all, unless that has been begun since.
func (g *guard) readSince(t time.Time) error {
	g.reading.Lock()
	defer g.reading.Unlock()
	g.mu.Lock()
	read, err := g.read, g.err
	g.mu.Unlock()
	if err != nil || read.After(t) {
		return err
	}
	began := time.Now()
	err = filetree.InFolders(context.Background(), len(g.files), func(i int) error {
		f := &g.files[i]
		if sums, err := f.read(f.sums); err != nil || !slices.Equal(sums, f.sums) {
			return f.fault(err)
		}
		return nil
	})
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.err, g.read, g.readTook = cmp.Or(g.err, err), began, time.Since(began)
	return g.err
}

// glance is check for a job that will check again before its work is taken, so a recent look will do.
func (g *guard) glance() error {
	asked := time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.took >= 10*time.Millisecond {
		asked = asked.Add(-rereadShare * g.took)
	}
	return g.lookSince(asked)
}

// lookSince needs g.mu.
func (g *guard) lookSince(t time.Time) error {
	if g.began.After(t) {
		return g.err
	}
	return g.look(time.Since(g.read) > (rereadShare+1)*g.readTook)
}

// look needs g.mu.
func (g *guard) look(reread bool) error {
	if g.err != nil {
		return g.err
	}
	began := time.Now()
	err := filetree.InFolders(context.Background(), len(g.files), func(i int) error { return g.files[i].check(reread) })
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	g.err, g.began, g.took = err, began, time.Since(began)
	if reread {
		g.read, g.readTook = began, g.took
	}
	return g.err
}
