// Package durable writes files so that they outlast a power cut. A file's bytes and its name reach the disk separately:
// the first when the file is synced, and the second when its folder is. Each call here has done both when it returns nil.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// fsync is replaced by the tests, to see what a power cut would leave.
var fsync = (*os.File).Sync //nolint:gochecknoglobals // only the tests set it

// Sync puts an open file or folder on the disk, as far as its file system has a way to be asked.
func Sync(f *os.File) error {
	if err := fsync(f); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// SyncDir puts the names in dir on the disk.
func SyncDir(dir string) error {
	f, err := os.Open(dir)
	if errors.Is(err, fs.ErrPermission) { // a folder that may be written but not listed can be synced only with all the rest
		syscall.Sync()
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(Sync(f), f.Close())
}

// Rename gives a new name to a file or folder whose contents are already on the disk.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(to))
}

// MkdirAll makes dir and those of its parents that are missing.
func MkdirAll(dir string, perm fs.FileMode) error {
	var grown []string
	for path := filepath.Clean(dir); path != filepath.Dir(path); path = filepath.Dir(path) {
		if _, err := os.Stat(path); err == nil {
			break
		}
		grown = append(grown, filepath.Dir(path))
	}
	if err := os.MkdirAll(dir, perm); err != nil {
		return err
	}
	for _, parent := range grown {
		if err := SyncDir(parent); err != nil {
			return err
		}
	}
	return nil
}

// A File takes its name, whole, at Commit. Until then whatever has that name stays as it is.
type File struct {
	*os.File
	path string
}

// Create starts the file that is to be at path. Its mode is perm less the umask, and never that of the file which
// it replaces, so a secret is not laid open by being saved over a public file.
func Create(path string, perm fs.FileMode) (*File, error) {
	pending, err := renameio.NewPendingFile(path, renameio.WithPermissions(perm), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return nil, err
	}
	return &File{pending.File, path}, nil
}

// Commit closes the file and gives it its name.
func (f *File) Commit() error {
	if err := errors.Join(Sync(f.File), f.Close()); err != nil {
		return err
	}
	return Rename(f.Name(), f.path)
}

// Discard removes the file, unless it has been committed.
func (f *File) Discard() {
	_, _ = f.Close(), os.Remove(f.Name())
}

// WriteFile replaces path with a file that holds data, as Create and Commit do.
func WriteFile(path string, data []byte, perm fs.FileMode) error {
	f, err := Create(path, perm)
	if err != nil {
		return err
	}
	defer f.Discard()
	if _, err := f.Write(data); err != nil {
		return err
	}
	return f.Commit()
}
