package folder

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/moby/sys/mountinfo"
)

// A Mount is one mounting of a file system.
type Mount struct {
	Point string
	ID    int
}

// MountOf returns the mount that a path is on, or would be made on.
func MountOf(path string) (on Mount, err error) {
	if path, err = resolve(path); err != nil {
		return on, err
	}
	mounts, err := mountinfo.GetMounts(nil)
	for _, m := range mounts {
		if contains(m.Mountpoint, path) && len(m.Mountpoint) >= len(on.Point) {
			on = Mount{m.Mountpoint, m.ID}
		}
	}
	return on, err
}

// resolve makes a path absolute, and follows the links in the part of it that exists.
func resolve(path string) (_ string, err error) {
	if path, err = filepath.Abs(path); err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		resolved, err = resolve(filepath.Dir(path))
		resolved = filepath.Join(resolved, filepath.Base(path))
	}
	return resolved, err
}

func contains(folder, path string) bool {
	below, err := filepath.Rel(folder, path)
	return err == nil && filepath.IsLocal(below)
}

// Uncovered reports whether a path that was on one mount point has come to be on the file system under it.
func Uncovered(was, now string) bool { return was != now && contains(now, was) }
