package origin

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"example.org/tess/internal/platform/localpath"
)

// Folders names those in an origin's own to which it writes copies.
func Folders() []string { return []string{"trees", "spool"} }

// CheckApart refuses an archive that lies in a folder to which the origin with this dir writes.
func CheckApart(dir, archive string) error {
	abs, err := localpath.Abs(archive)
	if err == nil {
		abs, err = filepath.EvalSymlinks(abs)
	}
	for _, name := range Folders() {
		own, absent := os.Stat(filepath.Join(dir, name))
		for above := abs; err == nil && absent == nil && above != "/"; above = filepath.Dir(above) {
			if info, _ := os.Stat(above); os.SameFile(own, info) {
				return fmt.Errorf("the archive lies in %s, to which this server writes: give --dir a folder of its own", filepath.Join(dir, name))
			}
		}
	}
	return err
}

// clearTemporary makes a folder, or removes from it the files that os.CreateTemp made with no pattern.
func clearTemporary(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if err == nil && e.Type().IsRegular() && strings.Trim(e.Name(), "0123456789") == "" {
			err = os.Remove(filepath.Join(dir, e.Name()))
		}
	}
	return err
}
