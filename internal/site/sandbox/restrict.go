package sandbox

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Mounts are restricted one at a time, by remounting, which every kernel with user namespaces can do. The call that does a whole tree needs Linux 5.12.

const procOptions = "nosuid,nodev,noexec"

// restrict makes root, and every mount under it, as read-only as the innermost entry of plan over it says. plan is sorted, outermost first.
func restrict(root string, plan []mount) error {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(root))
	if err != nil {
		return err
	}
	done := map[string]bool{root + "/proc": true, root + "/dev/pts": true}
	for _, m := range slices.Backward(mounts) { // of those at one path, the last is the one that is seen
		if done[m.Mountpoint] {
			continue
		}
		done[m.Mountpoint] = true
		path, over := strings.TrimPrefix(m.Mountpoint, root), mount{Kind: hidden}
		for _, entry := range plan {
			if entry.Kind != symlink && within(path, entry.Target) {
				over = entry
			}
		}
		flags := map[mountKind]uintptr{
			readOnly: unix.MS_RDONLY | unix.MS_NOSUID | unix.MS_NODEV, writable: unix.MS_NOSUID | unix.MS_NODEV, hidden: unix.MS_RDONLY,
		}[over.Kind]
		if flags == 0 {
			continue
		}
		err := remount(m.Mountpoint, m.Options, flags)
		// One that came along inside another may be covered, or lie in a folder that is closed. Programs cannot reach it either.
		unreachable := errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EACCES) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOTDIR)
		// That includes one in whose place an entry is shown as a copy.
		if err != nil && (path == over.Target && !over.Entry || !unreachable) && !dropped(m.ID) {
			return err
		}
	}
	return nil
}

// dropped reports whether a mount has gone, as it does when the host removes what it covers.
func dropped(id int) bool {
	left, err := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) { return m.ID != id, m.ID == id })
	return err == nil && len(left) == 0
}

// remount adds flags to a mount that has the given options. The kernel refuses to drop those that came from the host, and keeps its own of access times.
func remount(path, options string, flags uintptr) error {
	for option := range strings.SplitSeq(options, ",") {
		flags |= map[string]uintptr{
			"ro": unix.MS_RDONLY, "nosuid": unix.MS_NOSUID, "nodev": unix.MS_NODEV, "noexec": unix.MS_NOEXEC, "nosymfollow": unix.MS_NOSYMFOLLOW,
		}[option]
	}
	if err := unix.Mount("", path, "", unix.MS_REMOUNT|unix.MS_BIND|flags, ""); err != nil {
		return fmt.Errorf("restrict the mount at %s: %w", path, err)
	}
	return nil
}
