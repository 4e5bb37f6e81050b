package sandbox

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// mostEntries bounds a folder that is rebuilt. Each entry costs a mount, of which a namespace has only fs.mount-max.
const mostEntries = 1000

// mostTries bounds the attempts at a mount whose file is being replaced.
const mostTries = 100

// mayRebuild reports whether dir can be shown entry by entry, from a folder made in sandboxes, and still look like itself.
// On another device it could not: programs that keep to one file system would skip its entries in silence.
// Nor may it hold a mount, which may be dead or hung.
func mayRebuild(dir, sandboxes string) (bool, error) {
	if identify(dir).device != identify(sandboxes).device {
		return false, nil
	}
	inside, err := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) { return filepath.Dir(m.Mountpoint) != dir, false })
	if err != nil || len(inside) > 0 {
		return false, err
	}
	names, err := firstNames(dir, mostEntries+1)
	return err == nil && len(names) <= mostEntries, err
}

// firstNames lists at most n entries of dir.
func firstNames(dir string, n int) ([]string, error) {
	f, err := os.OpenFile(dir, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	names, err := f.Readdirnames(n)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return names, err
}

// mountOwn shows at target an empty folder on the disk of the sandbox whose tree is built on root.
func mountOwn(root, target string, mode os.FileMode) error {
	dir, err := os.MkdirTemp(filepath.Dir(root), "rebuilt")
	if err != nil {
		return err
	}
	if err := os.Chmod(dir, mode); err != nil {
		return err
	}
	return unix.Mount(dir, target, "", unix.MS_BIND, "")
}

// attachEntry shows a listed file, or nothing if it has gone. The kernel refuses to bind one that is being replaced,
// and a mount point left by that would pass for an empty file.
func attachEntry(source, target string, bind func() error) error {
	if _, err := os.Lstat(target); err == nil {
		return bind() // the mount point is another's
	}
	for range mostTries {
		if err := mountPoint(source, target); unreachable(err) {
			return nil
		} else if err != nil {
			return err
		}
		if err := bind(); !unreachable(err) {
			return err
		}
		if err := os.Remove(target); err != nil {
			return err
		}
	}
	return fmt.Errorf("it was replaced %d times in a row", mostTries)
}
