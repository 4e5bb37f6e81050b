package archive

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
)

// A disk that takes its mount point away leaves no trace in the folder above. So a directory's mount points that have had files
// are remembered as a tree of empty folders, under their names without symlinks, where a walk finds them from above.

// remembered returns a folder's name without symlinks, and the top of that tree. It reports false if there is none.
func (d directory) remembered(folder string, linked bool) (plain, tree string, ok bool) {
	if d.holders == "" {
		return "", "", false
	}
	tree = d.holders.file(holder{volume: d.top}) + ".disks"
	if !linked {
		return folder, tree, true
	}
	top, topErr := filepath.EvalSymlinks(d.top)
	full, fullErr := filepath.EvalSymlinks(filepath.Join(d.top, folder))
	plain, err := filepath.Rel(top, full)
	return plain, tree, errors.Join(topErr, fullErr, err) == nil && filepath.IsLocal(plain)
}

// noteDisks remembers the mount points above a folder that has a file, and forgets those that are now plain folders.
func (d directory) noteDisks(root *os.Root, folder string, linked bool) {
	above, tree, ok := d.remembered(folder, linked)
	for ; ok && above != "."; above = path.Dir(above) {
		if id := folderID(root, above); strings.HasSuffix(id, topOfDisk) {
			_ = os.MkdirAll(filepath.Join(tree, above), 0o700)
		} else if id != "" {
			_ = syscall.Rmdir(filepath.Join(tree, above)) // which fails if a disk lies below
		}
	}
}

// disksAway returns the paths right under a folder that led to a disk, and are not there. Looking for one may mount it.
func (d directory) disksAway(root *os.Root, folder string, linked bool) (away []string) {
	plain, tree, ok := d.remembered(folder, linked)
	if !ok {
		return nil
	}
	known, _ := os.ReadDir(filepath.Join(tree, plain)) // most folders have none
	for _, e := range known {
		child := path.Join(folder, e.Name())
		if _, err := root.Lstat(child); errors.Is(err, fs.ErrNotExist) {
			away = append(away, child)
		}
	}
	return away
}
