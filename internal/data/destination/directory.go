package destination

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/diskturns"
	"example.org/tess/internal/platform/durable"
)

// A directory is a destination on this machine. Users may be able to write there too, so no link below its top is followed:
// one could lead into another's folder, which os.Root would allow.
type directory struct {
	top   string
	reads *diskturns.Shares
}

// A read that hangs keeps its thread, and its reader comes again.
const readsAtOnce, readsOfAFile = 1024, 8

func (d directory) open(folder string) (*os.File, error) { return d.walk(folder, folder) }

// make is open for a folder within another, which it makes if need be.
func (d directory) make(folder string, in *Folder) (*os.File, error) {
	if in.made {
		return d.walk(folder, in.path)
	}
	return d.walk(folder, "")
}

// walk opens a folder, and makes what is missing below the part of its path that is given. It never makes the top, which may be a disk that is not mounted.
func (d directory) walk(folder, given string) (*os.File, error) {
	dir, err := os.OpenFile(d.top, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, errors.New(err.Error()) // it says nothing of any file
	}
	if folder == "." {
		return dir, nil
	}
	walked := ""
	for name := range strings.SplitSeq(folder, "/") {
		walked = path.Join(walked, name)
		next, err := openIn(dir, walked, unix.O_DIRECTORY, 0)
		if len(walked) > len(given) && errors.Is(err, fs.ErrNotExist) {
			if err = failure("make", walked, unix.Mkdirat(fd(dir), name, 0o777)); err == nil || errors.Is(err, fs.ErrExist) {
				next, err = openIn(dir, walked, unix.O_DIRECTORY, 0)
			}
		}
		dir.Close()
		if err != nil {
			return nil, err
		}
		dir = next
	}
	return dir, nil
}

func (directory) checkName(string) error { return nil }

func fd(f *os.File) int { return int(f.Fd()) }

// openIn opens the last element of name.
func openIn(dir *os.File, name string, flags int, mode uint32) (*os.File, error) {
	n, err := unix.Openat(fd(dir), path.Base(name), flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, mode)
	if err != nil {
		return nil, failure("open", name, err)
	}
	return os.NewFile(uintptr(n), name), nil
}

func failure(op, name string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, unix.ELOOP), errors.Is(err, unix.ENOTDIR):
		return fmt.Errorf("a link or another file is at %q, and %w or followed", name, ErrTaken)
	case errors.Is(err, unix.ENAMETOOLONG):
		return fmt.Errorf("%q: %w, which is too long", name, ErrName)
	}
	return &fs.PathError{Op: op, Path: name, Err: err}
}

// inTurn reads a file in the directory's turns.
type inTurn struct {
	ctx   context.Context
	turns *diskturns.Shares
	name  string
	r     io.Reader
}

func (t inTurn) Read(p []byte) (int, error) {
	if err := t.turns.Take(t.ctx, t.name); err != nil {
		return 0, err
	}
	defer t.turns.Give(t.name)
	return t.r.Read(p)
}

func (d directory) read(ctx context.Context, name string, offset int64, fresh bool) (io.ReadCloser, int64, error) {
	if err := d.reads.Take(ctx, name); err != nil {
		return nil, 0, err
	}
	defer d.reads.Give(name)
	dir, err := d.open(path.Dir(name))
	if err != nil {
		return nil, 0, err
	}
	defer dir.Close()
	f, err := openIn(dir, name, unix.O_NONBLOCK, 0) // or a named pipe would hang it
	if err != nil {
		return nil, 0, err
	}
	info, err := f.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("something that is no file is at %q, and %w", name, ErrTaken)
	} else if err == nil && fresh && info.Size() > 0 {
		err = durable.Sync(f)
		uncache(f)
	}
	if err != nil {
		return nil, 0, errors.Join(err, f.Close())
	}
	return readCloser{inTurn{ctx, d.reads, name, io.NewSectionReader(f, offset, info.Size()-offset)}, f}, info.Size() - offset, nil
}

func (d directory) write(ctx context.Context, w write) error {
	parts, err := d.make(path.Dir(w.part), w.in)
	if err != nil {
		return err
	}
	defer parts.Close()
	part := path.Base(w.part)
	defer func() { _ = unix.Unlinkat(fd(parts), part, 0) }() // or else tidy does
	if err := d.stage(ctx, w); err != nil {
		return err
	}
	dir, err := d.make(path.Dir(w.name), w.in)
	if err != nil {
		return err
	}
	defer dir.Close()
	// Unlike a rename, a link fails if the name is taken, on NFS too.
	return failure("link", w.name, unix.Linkat(fd(parts), part, fd(dir), path.Base(w.name), 0))
}

func (d directory) canMove(_ context.Context, folder string, _ []string) bool {
	dir, err := d.open(folder)
	if err == nil {
		dir.Close()
	}
	return errors.Is(err, fs.ErrNotExist)
}

func (d directory) moveFolder(_ context.Context, from, to string) error {
	parts, err := d.open(path.Dir(from))
	if err != nil {
		return err
	}
	defer parts.Close()
	dir, err := d.open(path.Dir(to))
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.Renameat(fd(parts), path.Base(from), fd(dir), path.Base(to))
}

func (d directory) confirm(ctx context.Context, w write) error {
	f, _, err := d.read(ctx, w.name, 0, false)
	if err != nil {
		return err
	}
	return f.Close()
}

func (d directory) stage(ctx context.Context, w write) error {
	parts, err := d.make(path.Dir(w.part), w.in)
	if err != nil {
		return err
	}
	defer parts.Close()
	mode := uint32(0o666)
	if w.Executable {
		mode = 0o777
	}
	source, err := w.source(ctx)
	if err != nil {
		return err
	}
	defer source.Close()
	f, err := openIn(parts, w.part, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, mode)
	if err != nil {
		return err
	}
	if err = pour(f, source, w.Size); err == nil && w.Size > 0 {
		err = w.in.settleNow(ctx, w.name, w.Size, func() error { return durable.Sync(f) })
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	return w.readBack(ctx)
}

func (d directory) flush(folders []string) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, folder := range folders {
		group.Go(func() error {
			dir, err := d.open(folder)
			if err != nil {
				return err
			}
			return errors.Join(durable.Sync(dir), dir.Close())
		})
	}
	return group.Wait()
}

func (d directory) tidy(ctx context.Context, folder string) error {
	parts := path.Join(folder, partsFolder)
	entries, err := d.list(ctx, parts)
	if errors.Is(err, ErrTaken) { // a link, which goes itself
		return d.unlink(parts, 0)
	}
	for _, entry := range entries {
		err = errors.Join(err, d.removeAll(ctx, path.Join(parts, entry)))
	}
	if err != nil {
		return unlessGone(err)
	}
	return d.unlink(parts, unix.AT_REMOVEDIR)
}

func (d directory) unlink(name string, flags int) error {
	dir, err := d.open(path.Dir(name))
	if err != nil {
		return err
	}
	defer dir.Close()
	return unlessGone(failure("remove", name, unix.Unlinkat(fd(dir), path.Base(name), flags)))
}

// removeAll first gives a part a name that no writer knows. Its writer may be about to move it into place, and the deleting would follow it there.
func (d directory) removeAll(_ context.Context, name string) error {
	dir, err := d.open(path.Dir(name))
	if err != nil {
		return unlessGone(err)
	}
	defer dir.Close()
	doomed := rand.Text()
	if err := unix.Renameat(fd(dir), path.Base(name), fd(dir), doomed); err != nil {
		return unlessGone(failure("rename", name, err))
	}
	return removeIn(dir, doomed)
}

func removeIn(dir *os.File, name string) error {
	if unlessGone(unix.Unlinkat(fd(dir), name, 0)) == nil {
		return nil
	}
	inner, err := openIn(dir, name, unix.O_DIRECTORY, 0)
	if err != nil {
		return unlessGone(err)
	}
	defer inner.Close()
	children, err := inner.Readdirnames(0)
	for _, child := range children {
		err = errors.Join(err, removeIn(inner, child))
	}
	return errors.Join(err, unlessGone(failure("remove", name, unix.Unlinkat(fd(dir), name, unix.AT_REMOVEDIR))))
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
