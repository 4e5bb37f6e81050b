package node

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"example.org/tess/internal/platform/durable"
)

// gridFile names the grid whose copies a folder holds. It outlasts the identity, which an operator may delete.
const gridFile = "grid"

// CopyForm matches the path in its folder of each copy that an origin or a cache writes.
var CopyForm = regexp.MustCompile(`^(trees/[0-9a-f]{3}/[0-9a-f]{29,}|(trees/new|spool)/\d+|` +
	`secret\.v1|index|segments/[0-9a-f]+(-[0-9a-f]+){2}|checkpoints(-parts)?/(arriving|((piece|handout)\d+-)?v\d+)-\d[^/]*)$`)

// ErrForeign says that a folder has files where a server keeps its copies, and no server wrote them.
var ErrForeign = errors.New("tess did not write")

// KeepOwnCopies does for a further folder what a node's start does with Options.Copies for its own.
func (n *Node) KeepOwnCopies(dir string, copies []string) error {
	return n.keepOwnCopies(dir, copies, n.invitation.Ca, false)
}

// ErrOtherGrid says that a folder holds what another grid has stored.
var ErrOtherGrid = errors.New("it belongs to another grid: empty it, or name another folder")

func gridMark(ca []byte) []byte { return fmt.Appendf(nil, "%x\n", sha256.Sum256(ca)) }

// MarkAsOwn notes that a further folder is this grid's, unless it is another's. A mark that is only damaged is written again.
func (n *Node) MarkAsOwn(dir string) error {
	path, grid := filepath.Join(dir, gridFile), gridMark(n.invitation.Ca)
	noted, _ := os.ReadFile(path)
	differ := 0
	for i := range min(len(noted), len(grid)) {
		if noted[i] != grid[i] {
			differ++
		}
	}
	if differ > len(grid)/2 {
		return ErrOtherGrid
	} else if bytes.Equal(noted, grid) {
		return nil
	}
	return durable.WriteFile(path, grid, 0o600)
}

// keepOwnCopies removes the copies that are not known to be of the grid with this authority, since each grid
// gives the same ids to other files. A node that has joined vouches for its own.
func (n *Node) keepOwnCopies(dir string, copies []string, ca []byte, joined bool) error {
	path, grid := filepath.Join(dir, gridFile), gridMark(ca)
	noted, _ := os.ReadFile(path)
	if len(copies) == 0 || bytes.Equal(noted, grid) {
		return nil
	}
	if joined {
		_ = durable.WriteFile(path, grid, 0o600) // without the note, the copies go only if the identity does
		return nil
	}
	marks := []string{"trees/new", "secret.v1"} // an origin and a cache of any release make these as they start
	files, err := listCopies(dir, copies, noted != nil || slices.ContainsFunc(marks, func(mark string) bool {
		_, err := os.Lstat(filepath.Join(dir, mark))
		return err == nil
	}) || hasSegment(dir))
	if err != nil {
		return err
	}
	if len(files) > 0 {
		n.Log.Warn("removing copies that may be another grid's", "dir", dir, "files", len(files))
	}
	for _, file := range slices.Backward(files) { // a cache's mark goes last
		if err := os.Remove(file); err != nil {
			return err
		}
	}
	return durable.WriteFile(path, grid, 0o600)
}

// segmentName is a name that nobody would choose, since it ends in a random number of 64 bits.
var segmentName = regexp.MustCompile(`^[0-9a-f]+-[0-9a-f]+-[0-9a-f]{15,16}$`)

// hasSegment tells a cache's disk that has lost its marks, as one does that is emptied while the cache writes to it.
func hasSegment(dir string) bool {
	entries, _ := os.ReadDir(filepath.Join(dir, "segments")) // listCopies reports its error
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return segmentName.MatchString(e.Name()) })
}

// listCopies returns the files at or below some names in dir. It refuses one that no server wrote, as is any if none has used dir.
func listCopies(dir string, names []string, used bool) (files []string, err error) {
	for _, top := range names {
		err = fs.WalkDir(os.DirFS(dir), top, func(name string, e fs.DirEntry, err error) error {
			switch {
			case errors.Is(err, fs.ErrNotExist):
				return nil
			case err != nil:
				return err
			case e.IsDir() && name == top+"/lost+found": // the folder is a disk of its own
				return fs.SkipDir
			case e.IsDir():
				return nil
			case !used || !CopyForm.MatchString(name):
				return fmt.Errorf("%w %s, and this server needs %s for itself: give --dir a folder of its own, and each disk too", ErrForeign, filepath.Join(dir, name), filepath.Join(dir, top))
			}
			files = append(files, filepath.Join(dir, name))
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}
