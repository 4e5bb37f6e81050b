package courier

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/platform/folder"
)

// A folder below a destination's top, such as a group's, may be a disk of its own, which the top's mark says nothing of.
// So the stores remember each mount point that a delivery has crossed.

// rememberMounts adds to the mount points that the store knows below a top, and returns them all.
// The other stores have them too, so it does without its own disk if that is full or fails.
func (c *Courier) rememberMounts(top string, more []string) []string {
	c.remembering.Lock()
	defer c.remembering.Unlock()
	file := c.memoryOf(top) + "-mounts"
	text, _ := os.ReadFile(file)
	known := strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
	all := api.JoinMounts(known, more)
	if len(all) > len(known) {
		if err := durable.WriteFile(file, []byte(strings.Join(all, "\n")), 0o600); err != nil {
			c.node.Log.Warn("cannot note a destination's mount points", "error", err)
		}
	}
	return all
}

// crossMounts returns the mount points on the way from a top to a folder below it. It fails if a known one is now a bare folder, or gone.
// One that has folders in it passes: its files have been moved off that disk, or this machine serves them to the others.
func crossMounts(top, below string, known []string, mountOf func(string) (folder.Mount, error)) (crossed []string, err error) {
	if top, err = filepath.EvalSymlinks(top); err != nil {
		return nil, err
	}
	for below = path.Clean(below); below != path.Dir(below); below = path.Dir(below) {
		dir, inUse := filepath.Join(top, below), true
		if slices.Contains(known, below) {
			entries, err := os.ReadDir(dir)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			inUse = slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.IsDir() || e.Name() == api.TopMark })
		}
		if mount, err := mountOf(dir); err != nil {
			return nil, err
		} else if mount.Point == dir {
			crossed = append(crossed, below)
		} else if !inUse {
			return nil, fmt.Errorf("the disk that was at %s is not mounted: mount it, or if there is to be none, make the file %s there", dir, api.TopMark)
		}
	}
	return crossed, nil
}

// checkMounts is crossMounts for a folder that is about to be begun.
func (t *trip) checkMounts(top string) error {
	known := t.rememberMounts(top, t.order.GetMounts())
	crossed, err := crossMounts(top, t.order.GetFolder(), known, folder.MountOf)
	t.mounts.Store(new(t.rememberMounts(top, append(known, crossed...))))
	return err
}
