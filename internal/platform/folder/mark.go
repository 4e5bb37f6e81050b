package folder

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.org/tess/internal/platform/durable"
)

// markFile is an operator's word that a store is to use a folder as it is now. The store removes it once it has,
// since a mark that stayed would also speak for a folder that a disk is later mounted over.
const markFile = "init"

// Mark makes a folder if need be, and marks it.
func Mark(dir string) error {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, markFile), []byte("A tess store may take this folder into use.\n"), 0o644)
}

// Marked reports whether a folder has the mark.
func Marked(dir string) bool { return !MarkedAt(dir).IsZero() }

// MarkedAt returns when a folder got the mark, or the zero time if it has none.
func MarkedAt(dir string) time.Time {
	info, err := os.Stat(filepath.Join(dir, markFile))
	if err != nil || !info.Mode().IsRegular() {
		return time.Time{}
	}
	return info.ModTime()
}

// Unmark spends the mark, if there is one.
func Unmark(dir string) error {
	if err := os.Remove(filepath.Join(dir, markFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
