package sandbox

import (
	"errors"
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

// RemoveAll is os.RemoveAll for a tree in which a program may have taken away
// its own permissions.
func RemoveAll(path string) error {
	if err := os.RemoveAll(path); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	_ = filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = os.Chmod(path, 0o700) // the second removal reports what this could not open
		}
		return nil
	})
	return os.RemoveAll(path)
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

// diskUsed returns the bytes allocated below dir, as far as it can be read.
func diskUsed(dir string) int64 {
	var total int64
	linked := map[uint64]bool{}
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil //nolint:nilerr // files come and go while a program runs
		}
		if info, err := entry.Info(); err == nil {
			stat := info.Sys().(*syscall.Stat_t)
			if !linked[stat.Ino] {
				total += stat.Blocks * 512
			}
			if stat.Nlink > 1 {
				linked[stat.Ino] = true
			}
		}
		return nil
	})
	return total
}
