package origin

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

// This file keeps trees on the origin's own disk, one file each. They are not synced: a torn one fails its proofs, and is fetched or made again.

// key depends on all of an entry that never changes, so that no tree can be taken for another file's.
// A restore may have dropped the hash that was logged for a tree, so after one the file is hashed and logged again.
func key(file *api.File) string {
	key := (&api.File{Id: file.GetId(), Path: file.GetPath(), Size: file.GetSize(), Adler32: file.Adler32}).Digest()
	if file.GetRestore() != 0 {
		key = binary.BigEndian.AppendUint32(key, file.GetRestore())
	}
	return string(key)
}

func (t *trees) path(file *api.File) string { return t.pathOf(key(file)) }

func (t *trees) pathOf(key string) string {
	name := hex.EncodeToString([]byte(key))
	return filepath.Join(t.dir, name[:3], name[3:])
}

// openStored also finds a tree that is stored under the digest of its whole entry, and moves it.
func (t *trees) openStored(file *api.File) (*os.File, error) {
	defer t.spool.reads.Hold()()
	path := t.path(file)
	f, err := os.Open(path)
	if err != nil && file.GetRestore() == 0 && os.MkdirAll(filepath.Dir(path), 0o700) == nil && os.Rename(t.pathOf(string(file.Digest())), path) == nil {
		return os.Open(path)
	}
	return f, err
}

// stored returns a file's tree and what closes it, or nil. With no hash in the entry, only the proofs would notice a damaged one.
func (t *trees) stored(file *api.File) (*content.Tree, io.Closer) {
	if tree := t.unsaved.find(key(file)); tree != nil && content.FileOf(file).Admits(tree.File) == nil {
		return tree, io.NopCloser(nil)
	}
	f, err := t.openStored(file)
	if err != nil {
		return nil, nil
	}
	tree, err := content.OpenTree(t.spool.reads.ReaderAt(f))
	if err != nil || content.FileOf(file).Admits(tree.File) != nil {
		_ = f.Close()
		return nil, nil
	}
	return tree, f
}

func (t *trees) has(file *api.File) bool {
	tree, closer := t.stored(file)
	if tree != nil {
		_ = closer.Close() // it was only read
	}
	return tree != nil
}

// keep holds a tree in memory if the disk does not take it.
func (t *trees) keep(file *api.File, tree *content.Tree) {
	t.unsaved.drop(key(file))
	if err := t.save(file, tree); err != nil {
		t.unsaved.add(key(file), tree)
		_ = t.trouble.note(fmt.Errorf("cannot keep trees, so it has only those that it used last, in memory: %w", err))
	}
}

func (t *trees) save(file *api.File, tree *content.Tree) error {
	f, err := os.CreateTemp(filepath.Join(t.dir, "new"), "")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = tree.WriteTo(f)
	if err := errors.Join(err, f.Close(), os.MkdirAll(filepath.Dir(t.path(file)), 0o700)); err != nil {
		return err
	}
	return os.Rename(f.Name(), t.path(file))
}

// reserved is the disk that day work leaves to the trees that readers need.
const reserved = 1 << 30

// hasRoom reports whether a tree that no reader has asked for may be kept.
func (t *trees) hasRoom(file *api.File) bool {
	var disk unix.Statfs_t
	if unix.Statfs(t.dir, &disk) != nil {
		return false
	} else if int64(disk.Bavail)*disk.Bsize < reserved+content.TreeLen(file.GetSize()) {
		_ = t.trouble.note(fmt.Errorf("has no room in %s to make more trees ahead of need: they take 0.2%% of the files' size", t.dir))
		return false
	}
	return true
}
