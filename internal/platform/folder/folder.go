// Package folder keeps a server in the folder that it has opened, while disks are mounted, unmounted and swapped under its path.
package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// ErrMoved says that a Folder's path now leads to another folder, or to none.
var ErrMoved = errors.New("is no longer the folder that was opened: a disk has been mounted, unmounted or emptied")

// A Folder is an open folder. Unlike an os.Root, it follows links that lead out of it.
type Folder struct {
	dir *os.File
	via string // leads to dir while that is open
}

// Open opens a folder that exists.
func Open(path string) (*Folder, error) {
	dir, err := os.OpenFile(filepath.Clean(path), os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	return &Folder{dir, pathTo(dir)}, nil
}

// Name is the path at which the folder was opened.
func (f *Folder) Name() string { return f.dir.Name() }

// Close ends the use of all paths that Via has given.
func (f *Folder) Close() error { return f.dir.Close() }

// Via turns a path that was within the folder when that was opened into one that still is. It is for code that takes only paths.
func (f *Folder) Via(path string) string {
	if name, err := filepath.Rel(f.Name(), path); err == nil && filepath.IsLocal(name) {
		return filepath.Join(f.via, name)
	}
	return path
}

// Plain has an error from a path of Via name the path that people know.
func (f *Folder) Plain(err error) error {
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		failure.Path = strings.Replace(failure.Path, f.via, f.Name(), 1)
	}
	return err
}

// InPlace returns nil if the folder's path still leads to it.
func (f *Folder) InPlace() error {
	there, err := os.Stat(f.Name())
	if err == nil {
		if held, err := f.dir.Stat(); err == nil && os.SameFile(held, there) {
			return nil
		}
	} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	return fmt.Errorf("%s %w", f.Name(), ErrMoved)
}
