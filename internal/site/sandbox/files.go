package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// MkdirAll makes dir, and those above it that are missing, readable by programs
// whatever the pilot's umask.
func MkdirAll(dir string) error {
	err := os.Mkdir(dir, 0o755)
	if errors.Is(err, fs.ErrNotExist) {
		if err = MkdirAll(filepath.Dir(dir)); err == nil {
			err = os.Mkdir(dir, 0o755)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return os.Chmod(dir, 0o755)
}

// reopen undoes a program's change to the permissions of one of the sandbox's own directories.
func reopen(dir string) error {
	info, err := os.Stat(dir)
	if err == nil && info.Mode() != fs.ModeDir|0o755 {
		err = os.Chmod(dir, 0o755)
	}
	return err
}

// emptyDir removes what dir holds, except the paths in keep.
func emptyDir(dir string, keep map[string]bool) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		switch {
		case !keep[path]:
			err = RemoveAll(path)
		case entry.IsDir():
			err = emptyDir(path, keep)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// MaxDepth is the most folders that a program may nest.
const MaxDepth = 512

// ErrTooDeep says that it has nested more.
var ErrTooDeep = fmt.Errorf("folders are nested more than %d deep", MaxDepth)

// diskCount adds up the bytes that files take.
type diskCount struct {
	total  int64
	linked map[uint64]bool
	sizes  map[int64]bool // of the files, if that is wanted
}

// add counts what is below the folder that open gives, as far as it can be read: files come and go while a program runs.
func (d *diskCount) add(open func(string) (*os.Root, error), name string, depth int) error {
	if depth > MaxDepth {
		return ErrTooDeep
	}
	dir, err := open(name)
	if err != nil {
		return nil //nolint:nilerr // see above
	}
	defer dir.Close()
	f, err := dir.Open(".")
	if err != nil {
		return nil //nolint:nilerr // see above
	}
	entries, _ := f.Readdir(0)
	f.Close()
	for _, info := range entries {
		stat := info.Sys().(*syscall.Stat_t)
		switch {
		case info.IsDir():
			if err := d.add(dir.OpenRoot, info.Name(), depth+1); err != nil {
				return err
			}
		case !d.linked[stat.Ino]:
			if d.total += stat.Blocks * 512; d.sizes != nil {
				d.sizes[stat.Size] = true
			}
			if stat.Nlink > 1 {
				d.linked[stat.Ino] = true
			}
		}
	}
	return nil
}
