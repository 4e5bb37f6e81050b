package parcel

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"strings"

	"lukechampine.com/blake3"

	"example.org/tess/internal/platform/execfile"
)

const partPrefix = ".tess-part-"

// ErrLocal marks a failure of the folder being unpacked into, which another
// copy of the parcel would not cure.
var ErrLocal = errors.New("cannot write")

// Unpack writes files, some or all of the manifest's in its order, under root.
// from returns the parcel's bytes from an offset on; offsets only grow.
//
// A file gets its name only once it is whole and verified. Files already there
// with the right bytes are not fetched, and one that was cut short is resumed.
func (m *Manifest) Unpack(root *os.Root, files []File, from func(offset int64) io.Reader) error {
	return m.unpack(root, files, from, func(*os.File) error { return nil })
}

func (m *Manifest) unpack(root *os.Root, files []File, from func(int64) io.Reader, sync func(*os.File) error) error {
	hasher, buf := blake3.New(32, nil), m.buffer()
	placed := placed{root: root, names: map[uint64]string{}}
	for i, f := range files {
		hasher.Reset()
		if f.Size == 0 && f.createEmpty(root, hasher, buf) || f.presentIn(root, hasher, buf, sync) {
			continue
		}
		if err := placed.checkFree(f, files[:i]); err != nil {
			return err
		}
		hasher.Reset()
		if err := f.unpack(root, from, hasher, buf, sync); err != nil {
			return err
		}
	}
	return nil
}

// createEmpty reports whether it has made f, which has no bytes to wait for or to sync. Most jobs have such a log.
func (f File) createEmpty(root *os.Root, hasher *blake3.Hasher, buf []byte) bool {
	if f.Executable || f.finish(io.Discard, strings.NewReader(""), hasher, 0, buf) != nil {
		return false
	}
	made, err := root.OpenFile(f.Name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	return err == nil && made.Close() == nil
}

func (f File) presentIn(root *os.Root, hasher *blake3.Hasher, buf []byte, sync func(*os.File) error) bool {
	if info, err := root.Lstat(f.Name); err != nil || !info.Mode().IsRegular() || info.Size() != f.Size {
		return false
	}
	r, err := root.Open(f.Name)
	if err != nil {
		return false
	}
	defer r.Close()
	return f.finish(io.Discard, r, hasher, 0, buf) == nil && sync(r) == nil
}

func (f File) unpack(root *os.Root, from func(int64) io.Reader, hasher *blake3.Hasher, buf []byte, sync func(*os.File) error) error {
	name, mode := partPrefix+f.Hash.String()[:32], os.FileMode(0o666)
	if f.Executable {
		mode = 0o777
	}
	part, err := root.OpenFile(name, os.O_RDWR|os.O_CREATE, mode)
	if err != nil {
		return f.local(err)
	}
	defer part.Close()
	done, err := io.CopyBuffer(hasher, io.LimitReader(part, f.Size), buf)
	if err != nil {
		return f.local(err)
	}
	if err := f.finish(localWriter{part}, from(f.Offset+done), hasher, done, buf); err != nil {
		if errors.Is(err, ErrCorrupt) {
			err = errors.Join(err, root.Remove(name))
		}
		return err
	}
	if done == f.Size && done > 0 { // what was left here may have been longer than the file
		if err := part.Truncate(f.Size); err != nil {
			return f.local(err)
		}
	}
	if err := sync(part); err != nil {
		return f.local(errors.Join(err, root.Remove(name))) // what it reads as may not be what the disk has
	}
	if err := execfile.Close(part, f.Executable); err != nil {
		return f.local(err)
	}
	if dir := path.Dir(f.Name); dir != "." {
		if err := root.MkdirAll(dir, 0o777); err != nil {
			return f.local(err)
		}
	}
	if err := root.Rename(name, f.Name); err != nil {
		return f.local(err)
	}
	return nil
}

func (f File) local(err error) error { return fmt.Errorf("%w %q: %w", ErrLocal, f.Name, err) }

type localWriter struct{ w io.Writer }

func (l localWriter) Write(p []byte) (int, error) {
	n, err := l.w.Write(p)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrLocal, err)
	}
	return n, err
}
