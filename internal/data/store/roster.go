package store

import (
	"cmp"
	"crypto/rand"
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

const (
	// diskIDFile, on a further disk, tells it from every other.
	diskIDFile = "disk"
	// rosterFolder, in the store's own folder, has a place for each further disk that it has used.
	rosterFolder = "disks-v1"
)

// A place is the disk that a path last led to, and where that was mounted.
type place struct {
	ID    string `json:"id"`
	Mount string `json:"mount"`
}

// A roster tells a further disk that has been replaced, which the store fills again, from one that is not mounted.
// What it wrote in the stead of that one would fill the system's disk, and be hidden by the mount.
type roster struct {
	*node.Node
	mounts sync.Map // by path, the folder.Mount that this process last claimed it on
}

// claim locks a further disk. Another grid's objects have the same names as this one's, whose tombstones would delete them.
func (r *roster) claim(dir string) (io.Closer, error) {
	mount, err := folder.MountOf(dir)
	if err == nil {
		err = r.absence(dir, mount)
	}
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, objectsFolder)); errors.Is(err, fs.ErrNotExist) {
		r.NoteBlankDisk()
	}
	lock, err := dirlock.Dir(dir)
	if err == nil {
		if err = r.MarkAsOwn(dir); err == nil {
			err = r.note(dir, mount)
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

// absence says why what is at a path is no disk of this store, if so.
func (r *roster) absence(dir string, mount folder.Mount) error {
	if was := r.place(dir); was.Mount != "" && was.ID != diskID(dir) {
		if now, err := folder.MountOf(was.Mount); err != nil {
			return err
		} else if now.Point != was.Mount {
			return fmt.Errorf("nothing is mounted at %s: mount its disk or a new one there, or delete %s if there is to be none", was.Mount, r.path(dir))
		}
	}
	if err := folder.CheckMounted(dir); err != nil {
		return err
	}
	// A folder that is made now would be in the way of one that somebody is moving.
	if before, _ := r.mounts.Load(dir); before == mount {
		if _, err := os.Stat(filepath.Join(dir, objectsFolder)); errors.Is(err, fs.ErrNotExist) {
			return errors.New("its objects have been taken away: put them back, or start the store again")
		}
	}
	return nil
}

// note does without its files on a disk that is full, whose objects must still be served.
func (r *roster) note(dir string, mount folder.Mount) (err error) {
	now := place{diskID(dir), mount.Point}
	if now.ID == "" {
		now.ID = rand.Text()
		err = durable.WriteFile(filepath.Join(dir, diskIDFile), []byte(now.ID), 0o600)
	}
	if path := r.Folder.Via(r.path(dir)); err == nil && now != r.place(dir) {
		text, _ := json.Marshal(now) // cannot fail
		err = r.Folder.Plain(cmp.Or(durable.MkdirAll(filepath.Dir(path), 0o700), durable.WriteFile(path, text, 0o600)))
	}
	if err != nil && !pebbleio.Shortage(err) {
		return err
	}
	if err := durable.MkdirAll(filepath.Join(dir, objectsFolder), 0o700); err != nil {
		return err
	}
	r.mounts.Store(dir, mount)
	return nil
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

func diskID(dir string) string {
	id, _ := os.ReadFile(filepath.Join(dir, diskIDFile)) // one that cannot be read is written again
	return string(id)
}
