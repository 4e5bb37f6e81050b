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
	if path, err = filepath.Abs(path); err != nil {
		return on, err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		return MountOf(filepath.Dir(path))
	} else if err != nil {
		return on, err
	}
	mounts, err := mountinfo.GetMounts(nil)
	for _, m := range mounts {
		if below, err := filepath.Rel(m.Mountpoint, resolved); err == nil && filepath.IsLocal(below) && len(m.Mountpoint) >= len(on.Point) {
			on = Mount{m.Mountpoint, m.ID}
		}
	}
	return on, err
}
