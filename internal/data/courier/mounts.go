package courier

import (
	"cmp"
	"context"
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
	"example.org/tess/internal/platform/liveness"
)

// A folder below a destination's top, such as a group's, may be a disk of its own, which the top's mark says nothing of.
// So the stores remember each mount point that a delivery has crossed.

// The store's lists of the mount points below a top.
const (
	knownMounts = "-mounts"
	seenMounts  = "-own-mounts" // on its own machine
)

// rememberMounts adds to one of those lists, and returns it.
// The other stores have them too, so it does without its own disk if that is full or fails.
func (c *Courier) rememberMounts(top, list string, more []string) []string {
	c.remembering.Lock()
	defer c.remembering.Unlock()
	file := c.memoryOf(top) + list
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
// One that has folders in it passes unless it has been seen mounted here, since this machine may serve it to the others.
func crossMounts(top, below string, known, seen []string, mountOf func(string) (folder.Mount, error)) (crossed []string, err error) {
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
			inUse = slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.IsDir() && !slices.Contains(seen, below) || e.Name() == api.TopMark })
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
	known := t.rememberMounts(top, knownMounts, t.order.GetMounts())
	crossed, err := crossMounts(top, t.order.GetFolder(), known, t.rememberMounts(top, seenMounts, nil), folder.MountOf)
	t.rememberMounts(top, seenMounts, crossed)
	t.mounts.Store(new(t.rememberMounts(top, knownMounts, append(known, crossed...))))
	return cmp.Or(err, folder.CheckMounted(filepath.Join(top, t.order.GetFolder())))
}

// hearMounts takes the mount points that other stores have seen, notes which are such here too, and returns all that it knows.
func (c *Courier) hearMounts(ctx context.Context, order *api.DeliveryOrder) []string {
	top := order.GetDestination().GetUrl()
	if d, err := c.destination(order.GetDestination()); err == nil && len(order.GetMounts()) > 0 {
		_ = d.look(ctx, "", c.patience()/liveness.StuckAfter, func(context.Context) error { // a claim reports a disk that hangs
			seen := c.rememberMounts(top, seenMounts, nil)
			for _, point := range order.GetMounts() {
				if !slices.Contains(seen, point) {
					crossed, _ := crossMounts(top, point, nil, nil, folder.MountOf)
					seen = append(seen, crossed...)
				}
			}
			c.rememberMounts(top, seenMounts, seen)
			return nil
		})
	}
	return c.rememberMounts(top, knownMounts, order.GetMounts())
}
