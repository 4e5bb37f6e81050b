package folder

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"example.org/tess/internal/platform/durable"
)

// These are package os's functions, for names within a Folder. They fail once it is closed.

// at keeps the descriptor from being closed, and its number from being used again, while do has a path through it.
func (f *Folder) at(name string, do func(path string) error) error {
	conn, err := f.dir.SyscallConn()
	if err != nil {
		return err
	}
	closed := conn.Control(func(uintptr) { err = f.Plain(do(filepath.Join(f.via, name))) })
	return cmp.Or(closed, err)
}

// OpenFile returns a file that has the name which people know.
func (f *Folder) OpenFile(name string, flag int, perm fs.FileMode) (file *os.File, err error) {
	err = f.at(name, func(path string) error {
		for {
			fd, err := syscall.Open(path, flag|syscall.O_CLOEXEC, uint32(perm))
			if err == nil {
				file = os.NewFile(uintptr(fd), filepath.Join(f.Name(), name))
				return nil
			} else if !errors.Is(err, syscall.EINTR) {
				return &fs.PathError{Op: "open", Path: path, Err: err}
			}
		}
	})
	return file, err
}

// Open opens for reading.
func (f *Folder) Open(name string) (*os.File, error) { return f.OpenFile(name, os.O_RDONLY, 0) }

// Mkdir makes one folder.
func (f *Folder) Mkdir(name string, perm fs.FileMode) error {
	return f.at(name, func(path string) error { return os.Mkdir(path, perm) })
}

// MkdirAll makes a folder unless it exists.
func (f *Folder) MkdirAll(name string, perm fs.FileMode) error {
	return f.at(name, func(path string) error { return os.MkdirAll(path, perm) })
}

// Remove removes a file or an empty folder.
func (f *Folder) Remove(name string) error { return f.at(name, os.Remove) }

// RemoveAll removes whatever has a name.
func (f *Folder) RemoveAll(name string) error { return f.at(name, os.RemoveAll) }

// Rename is durable.Rename.
func (f *Folder) Rename(from, to string) error {
	return f.at(from, func(path string) error { return durable.Rename(path, filepath.Join(f.via, to)) })
}

// Lstat does not follow a link.
func (f *Folder) Lstat(name string) (info fs.FileInfo, err error) {
	err = f.at(name, func(path string) error { info, err = os.Lstat(path); return err })
	return info, err
}

// ReadDir lists a folder in the order of its names.
func (f *Folder) ReadDir(name string) (entries []fs.DirEntry, err error) {
	err = f.at(name, func(path string) error { entries, err = os.ReadDir(path); return err })
	return entries, err
}
