package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/platform/folder"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/pebbleio"
)

// rosterFolder, in the store's own folder, has a place for each further disk that it has used.
const rosterFolder = "disks-v1"

// A place is where the disk that a path last led to was mounted.
type place struct {
	Mount string `json:"mount"`
}

// A roster holds further disks to the rule that the leader holds a store's own folder to (registry/folders.go).
// A folder is used if `tess store init` has marked it, or if it has objects and is not from under the mount that it was last on.
type roster struct {
	*node.Node
	makes   bool     // as Config.MakeDisks
	claimed sync.Map // the paths that this process has used
}

// claim locks a further disk. Another grid's objects have the same names as this one's, whose tombstones would delete them.
func (r *roster) claim(dir string) (io.Closer, error) {
	mount, err := folder.MountOf(dir)
	if err == nil {
		err = r.admit(dir, mount.Point)
	}
	if err != nil {
		return nil, err
	}
	lock, err := dirlock.Dir(dir)
	if err == nil {
		if err = r.MarkAsOwn(dir); err == nil {
			err = r.note(dir, place{mount.Point})
		}
		if err != nil {
			err = errors.Join(err, lock.Close())
		}
	}
	if errors.Is(err, dirlock.ErrHeld) || errors.Is(err, node.ErrOtherGrid) {
		err = fmt.Errorf("%w %s: %w", packs.ErrWrongDisk, dir, err)
	}
	return lock, err
}

// admit says why what is at a path is no disk of this store, if so.
func (r *roster) admit(dir, mount string) error {
	const remedy = "mount its disk, or if this is a new one, run `tess store init %s`"
	if folder.Marked(dir) {
		return nil
	}
	if was := r.place(dir); folder.Uncovered(was.Mount, mount) {
		return fmt.Errorf("nothing is mounted at %s: "+remedy, was.Mount, dir)
	}
	_, err := os.Stat(filepath.Join(dir, objectsFolder))
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, used := r.claimed.Load(dir); used || !r.makes {
		return fmt.Errorf("it is empty: "+remedy, dir)
	}
	return nil
}

// note does without its file in a folder that is full, since the disk's objects must still be served.
func (r *roster) note(dir string, now place) error {
	if path := r.Folder.Via(r.path(dir)); now != r.place(dir) {
		text, _ := json.Marshal(now) // cannot fail
		err := r.Folder.Plain(cmp.Or(durable.MkdirAll(filepath.Dir(path), 0o700), durable.WriteFile(path, text, 0o600)))
		if err != nil && !pebbleio.Shortage(err) {
			return err
		}
	}
	if err := durable.MkdirAll(filepath.Join(dir, objectsFolder), 0o700); err != nil {
		return err
	}
	r.claimed.Store(dir, true)
	return folder.Unmark(dir)
}

func (r *roster) path(dir string) string {
	return filepath.Join(r.Dir, rosterFolder, fmt.Sprintf("%.8x.json", sha256.Sum256([]byte(dir))))
}

// place is zero for a path that is new, or whose note is damaged.
func (r *roster) place(dir string) (p place) {
	text, _ := os.ReadFile(r.Folder.Via(r.path(dir)))
	_ = json.Unmarshal(text, &p)
	return p
}
