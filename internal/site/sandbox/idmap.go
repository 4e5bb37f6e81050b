package sandbox

import (
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// A root pilot's programs run as nobody, who could not read a shared folder
// that is private to root, as a fresh temporary one is. Such a pilot shows each
// shared folder through an id-mapped mount on which root's files are nobody's.
// Programs then read there what their pilot can, whoever it runs as.

// rootAsNobody returns a user namespace that maps root to nobody.
func rootAsNobody() (*os.File, error) {
	ids := []syscall.SysProcIDMap{{HostID: nobody, Size: 1}}
	ours, theirs, err := newLink()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	// A supervisor that is told nothing holds the namespace until its link closes.
	holder, err := startSelf(&syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWUSER, UidMappings: ids, GidMappings: ids}, []*os.File{theirs})
	if err != nil {
		ours.close()
		return nil, err
	}
	ns, err := os.Open(fmt.Sprintf("/proc/%d/ns/user", holder.Pid))
	ours.close()
	_, _ = holder.Wait()
	return ns, err
}

// lend returns a detached, read-only copy of the mount at path, mapped by ns.
func lend(path string, ns *os.File) (*os.File, error) {
	fd, err := unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
	if err != nil {
		return nil, err
	}
	attr := unix.MountAttr{
		Attr_set: unix.MOUNT_ATTR_IDMAP | unix.MOUNT_ATTR_RDONLY, Userns_fd: uint64(ns.Fd()), Propagation: unix.MS_PRIVATE,
	}
	if err := unix.MountSetattr(fd, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &attr); err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), path), nil
}
