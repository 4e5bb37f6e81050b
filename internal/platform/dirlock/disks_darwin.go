package dirlock

import "golang.org/x/sys/unix"

// Local reports whether path is on a kind of file system that is known to be this machine's own.
func Local(path string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(path, &fs) == nil && fs.Flags&unix.MNT_LOCAL != 0
}

// lasting reports whether path is on a disk of this machine that outlasts a restart.
func lasting(path string) bool { return Local(path) }
