package sandbox

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// mostEntries bounds a folder that is rebuilt. Each entry costs a mount, of which a namespace has only fs.mount-max.
const mostEntries = 1000

// mostTries bounds the attempts at a mount whose file is being replaced.
const mostTries = 100

// mostCopied bounds a file that is shown as a copy.
const mostCopied = 16 << 20

// A mountTable has the kernel's entry for each of the host's mount points. It stands in for a look at one, which may be dead or hung.
type mountTable map[string]*mountinfo.Info

func readMounts() (mountTable, error) {
	all, err := mountinfo.GetMounts(nil)
	table := mountTable{}
	for _, m := range all {
		table[m.Mountpoint] = m
	}
	return table, err
}

// openClosed rebuilds each mounted folder that a root pilot's programs could not enter, such as a fresh temporary one. Its entries keep their permissions.
func (h *Host) openClosed(plan []mount) ([]mount, error) {
	for _, m := range plan {
		if !m.Shared || h.who.closed(m.Source)&unix.X_OK == 0 || innermost(plan, m.Target) != m {
			continue
		}
		names, err := firstNames(m.Source, mostEntries+1)
		if errors.Is(err, unix.ENOTDIR) {
			continue
		}
		// On another device it would not look like itself: programs that keep to one file system would skip its entries in silence.
		if err != nil || len(names) > mostEntries || identify(m.Source).device != identify(h.dir).device {
			return nil, fmt.Errorf("cannot show %s to jobs: they run as nobody, who may not enter it; open it with chmod o+rx", m.Source)
		}
		if plan, err = rebuild(plan, h.who, m.Source, mount{Source: m.Source, Target: m.Target, Own: true}, func(string) bool { return false }); err != nil {
			return nil, err
		}
	}
	return plan, nil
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

// ownFolder is what the sandbox in dir shows at target, if that is rebuilt on its own disk.
func ownFolder(dir, target string) string {
	return fmt.Sprintf("%s/rebuilt-%x", dir, sha256.Sum256([]byte(target)))
}

// mountOwn shows at target an empty folder on the disk of the sandbox whose tree is built on root.
func mountOwn(root, target string, mode os.FileMode) error {
	dir := ownFolder(filepath.Dir(root), strings.TrimPrefix(target, root))
	if err := cmp.Or(os.MkdirAll(dir, 0o700), os.Chmod(dir, 0o700)); err != nil {
		return err
	}
	_ = exists(dir + "/" + witness) // see mayHaveMissed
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
			return skipUnreachable(err)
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
	if info, err := os.Stat(source); err == nil && unlinked(info) {
		return copyEntry(source, target, info)
	}
	return fmt.Errorf("it was replaced %d times in a row", mostTries)
}

// attachDisk shows a listed folder that is a mount point, without a look at it.
func attachDisk(target string, bind func() error) error {
	if err := os.Mkdir(target, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := bind(); !unreachable(err) {
		return err
	}
	return nil // it was removed, and so is empty
}

// unlinked reports whether a file has no name left. It is still seen where it was bound, but no mount can be made of it or over it.
func unlinked(info fs.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink == 0 }

// copyEntry shows a file that is unlinked. In place of a socket, a device or a large file it puts one that refuses to be opened.
func copyEntry(source, target string, info fs.FileInfo) error {
	switch {
	case info.IsDir():
		return os.Mkdir(target, 0o755) // a removed folder is empty
	case !info.Mode().IsRegular():
		return cmp.Or(mountPoint(source, target), os.Chmod(target, 0))
	case info.Size() > mostCopied:
		return cmp.Or(mountPoint(source, target), os.Truncate(target, info.Size()), os.Chmod(target, 0))
	}
	text, err := os.ReadFile(source)
	if err != nil && !unreachable(err) {
		return err
	}
	mode := info.Mode().Perm()
	if err != nil {
		mode = 0
	}
	return errors.Join(os.WriteFile(target, text, mode), os.Chtimes(target, info.ModTime(), info.ModTime()))
}
