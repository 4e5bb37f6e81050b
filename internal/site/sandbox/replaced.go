package sandbox

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A mount stays with the folder that it was made of. If the host puts another in its place and removes
// the first, programs find an empty folder where the host has never had one.

// boundFolders notices that. It is safe for concurrent use.
type boundFolders struct {
	mu       sync.Mutex
	was      map[string]inode // by the host's path
	looked   time.Time
	replaced error
}

// An inode is not given to another file while a mount holds it.
type inode struct{ device, number uint64 }

// inodeAt asks no server about a disk that has been mounted at path.
func inodeAt(path string) (_ inode, folder bool, err error) {
	var s unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, path, unix.AT_NO_AUTOMOUNT|unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_TYPE, &s)
	return inode{unix.Mkdev(s.Dev_major, s.Dev_minor), s.Ino}, s.Mode&unix.S_IFMT == unix.S_IFDIR, err
}

// watch notes the folders that a plan binds, on the disk of the sandbox's folder dir or on a block device.
// The numbers of a network's files need not last, and a look at them may hang.
func (b *boundFolders) watch(plan []mount, dir string) {
	onTop := map[string]mount{}
	for _, m := range plan {
		onTop[m.Target] = m
	}
	own, _, _ := inodeAt(dir) // no file is on device 0
	b.was = map[string]inode{}
	for _, m := range onTop {
		if m.Kind != readOnly || m.Apart || !m.Entry && !m.Shared {
			continue
		}
		if at, folder, err := inodeAt(m.Source); err == nil && folder && (at.device == own.device || unix.Major(at.device) != 0) {
			b.was[m.Source] = at
		}
	}
}

// Outdated returns an error once the host has replaced a folder that the sandbox shows. The answer
// may be as old as maxAge. A folder that was only removed does not count. It may be called during Run.
func (c *Sandbox) Outdated(maxAge time.Duration) error {
	b := &c.bound
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.replaced != nil || time.Since(b.looked) < maxAge {
		return b.replaced
	}
	b.looked = time.Now()
	for path, was := range b.was {
		if now, _, err := inodeAt(path); err == nil && now.device == was.device && now != was {
			b.replaced = fmt.Errorf("the machine's folder %s was replaced during the run, which may have found it empty", path)
			break
		}
	}
	return b.replaced
}
