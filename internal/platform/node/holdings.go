package node

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// gridFile names the grid whose copies a folder holds. It outlasts the identity, which an operator may delete.
const gridFile = "grid"

// keepOwnCopies removes the copies that are not known to be of the grid with this authority, since each grid
// gives the same ids to other files. A node that has joined vouches for its own.
func (n *Node) keepOwnCopies(copies []string, ca []byte, joined bool) error {
	path, grid := filepath.Join(n.Dir, gridFile), fmt.Appendf(nil, "%x\n", sha256.Sum256(ca))
	if noted, _ := os.ReadFile(path); len(copies) == 0 || bytes.Equal(noted, grid) {
		return nil
	}
	for _, name := range copies {
		name = filepath.Join(n.Dir, name)
		if _, err := os.Lstat(name); joined || os.IsNotExist(err) {
			continue
		}
		n.Log.Warn("removing copies that may be another grid's", "path", name)
		if err := removeCopies(name); err != nil {
			return err
		}
	}
	if err := renameio.WriteFile(path, grid, 0o600, renameio.WithTempDir(n.Dir)); !joined {
		return err
	}
	return nil // without the note, the copies go only if the identity does
}

// removeCopies removes a file, or empties a folder, which may be a disk of its own.
func removeCopies(path string) error {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return os.Remove(path)
	}
	entries, err := os.ReadDir(path)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = os.RemoveAll(filepath.Join(path, entries[i].Name()))
	}
	return err
}
