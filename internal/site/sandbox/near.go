package sandbox

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// resolveNear follows the links in a full path until that enters one of disks, whose type it then returns.
// For a path that leads nowhere before that it returns nothing. links, if set, gets the text of each link on the way.
func resolveNear(path string, disks, links map[string]string) (resolved, disk string) {
	const mostLinks = 40 // as in Linux
	at, followed := "/", 0
	for rest := path; rest != ""; {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		next := filepath.Join(at, name)
		if disk := disks[next]; disk != "" {
			return filepath.Join(next, rest), disk
		}
		if _, err := os.Lstat(next); err != nil || followed > mostLinks {
			return "", ""
		}
		to, err := os.Readlink(next)
		if err != nil { // it is no link
			at = next
			continue
		}
		if filepath.IsAbs(to) {
			at = "/"
		}
		if links != nil {
			links[next] = to
		}
		rest, followed = to+"/"+rest, followed+1
	}
	return at, ""
}

// farDisks has the type of each mount that may be a network's, by its path. Those that hold dir do not count.
func (t mountTable) farDisks(dir string) map[string]string {
	local := []string{"tmpfs", "devtmpfs", "ramfs", "btrfs", "zfs", "bcachefs", "overlay"} // though they name no block device
	far := map[string]string{}
	for at, m := range t {
		if m.Major == 0 && !slices.Contains(local, m.FSType) && at != "/" && !within(dir, at) {
			far[at] = m.FSType
		}
	}
	return far
}
