package dirlock

import (
	"slices"

	"golang.org/x/sys/unix"
)

// Local reports whether path is on a kind of file system that is known to be this machine's own.
func Local(path string) bool {
	return slices.Contains(append([]uint32{unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}, lastingDisks()...), kindOf(path))
}

// lasting reports whether path is on a disk of this machine that outlasts a restart.
func lasting(path string) bool { return slices.Contains(lastingDisks(), kindOf(path)) }

func lastingDisks() []uint32 {
	const zfs, bcachefs = 0x2fc12fc1, 0xca451a4e
	return []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, zfs, bcachefs}
}

// kindOf returns the number of a path's kind of file system, or 0.
func kindOf(path string) uint32 {
	var fs unix.Statfs_t
	_ = unix.Statfs(path, &fs)
	return uint32(fs.Type) //nolint:gosec // Linux's own numbers have 32 bits
}
