package sandbox

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// RemoveAll is os.RemoveAll for a tree of any depth, in which a program may have taken away its own permissions.
func RemoveAll(path string) error {
	if err := os.Remove(path); err == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	top, err := openToEmpty(unix.AT_FDCWD, filepath.Clean(path))
	if err != nil {
		return &fs.PathError{Op: "remove", Path: path, Err: err}
	}
	defer top.Close()
	for r := (remover{top: int(top.Fd()), moved: true}); r.moved; {
		r.moved = false
		if err := r.empty(top, 0); err != nil {
			return &fs.PathError{Op: "remove", Path: path, Err: err}
		}
	}
	return os.Remove(path)
}

// A remover holds few folders open. One that lies deeper is moved to the top, for another round.
type remover struct {
	top   int
	moved bool
}

func openToEmpty(parent int, name string) (*os.File, error) {
	var stat unix.Stat_t
	if unix.Fstatat(parent, name, &stat, unix.AT_SYMLINK_NOFOLLOW) == nil && stat.Mode&unix.S_IFMT == unix.S_IFDIR && stat.Mode&0o700 != 0o700 {
		_ = unix.Fchmodat(parent, name, 0o700, 0) // what follows reports what this could not open
	}
	fd, err := unix.Openat(parent, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

// empty removes all that it can, and returns the first error.
func (r *remover) empty(dir *os.File, depth int) error {
	if _, err := dir.Seek(0, 0); err != nil {
		return err
	}
	names, first := dir.Readdirnames(0)
	for _, name := range names {
		if err := r.remove(int(dir.Fd()), name, depth); !errors.Is(err, fs.ErrNotExist) {
			first = cmp.Or(first, err)
		}
	}
	return first
}

func (r *remover) remove(parent int, name string, depth int) error {
	const mostOpen = 32
	if err := unix.Unlinkat(parent, name, 0); !errors.Is(err, unix.EISDIR) {
		return err
	}
	dir, err := openToEmpty(parent, name)
	if err != nil {
		return err
	}
	defer dir.Close()
	if depth == mostOpen {
		r.moved = true
		return unix.Renameat(parent, name, r.top, rand.Text())
	}
	if err := r.empty(dir, depth+1); err != nil {
		return err
	}
	return unix.Unlinkat(parent, name, unix.AT_REMOVEDIR)
}
