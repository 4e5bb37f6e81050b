package workdir

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/platform/execfile"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
)

// A program may change the files that were sent, so each sandbox needs a copy of its own. That copy is made once. After a
// step it is moved out of the sandbox, and before the next, of any job of that user's, it is moved in and put right.

// Sent holds what was sent, by name, as it was when it had been put in the working directory.
type Sent map[string]sentFile

type sentFile struct {
	fs.FileInfo
	key      filetree.Key // zero unless it is from a tree
	restored bool         // from a save, so it is no copy for another job
	sums     local.Sums
}

// Has reports whether a name was sent.
func (s Sent) Has(name string) bool { return s[name].FileInfo != nil }

func (s Sent) fromTree() bool {
	for _, f := range s {
		return f.key != filetree.Key{} // all are of one kind
	}
	return false
}

// Untouched reports whether the file that now has a name is still the one that was sent.
func (s Sent) Untouched(name string, now fs.FileInfo) bool {
	then := s[name].FileInfo
	return then != nil && !then.IsDir() && os.SameFile(then, now) && then.Size() == now.Size() && then.ModTime().Equal(now.ModTime())
}

// pristine is stricter: it goes by the time of the last change of any kind, which no program can set. A folder's entries may differ.
func (s Sent) pristine(name string, now fs.FileInfo) bool {
	then := s[name].FileInfo
	if then == nil || s[name].restored || then.Mode() != now.Mode() || !os.SameFile(then, now) {
		return false
	}
	return now.IsDir() || s.Untouched(name, now) && ctime(then) == ctime(now)
}

// DiskUsed is at least what the files take on disk.
func (s Sent) DiskUsed() (size int64) {
	for _, f := range s {
		size += f.Size() + 4096
	}
	return size
}

// move takes what is pristine at the top of one folder to another.
func (s Sent) move(from, to string) error {
	for name, then := range s {
		if strings.Contains(name, "/") {
			continue
		}
		if now, err := os.Lstat(filepath.Join(from, name)); err != nil || !s.pristine(name, now) {
			delete(s, name)
			continue
		}
		err := os.Rename(filepath.Join(from, name), filepath.Join(to, name))
		if err == nil {
			then.FileInfo, err = os.Lstat(filepath.Join(to, name))
		}
		if err != nil {
			return err
		}
		s[name] = then
	}
	return nil
}

// lend makes an empty working directory hold a tree's files, and lists them. It uses up the copy c, if there is one.
func lend(ctx context.Context, box *sandbox.Sandbox, tree *filetree.Tree, c *workingCopy) (kept Sent, err error) {
	wanted := make(Sent, len(tree.Files))
	if c != nil {
		for _, f := range tree.Files {
			if had := c.files[f.Name]; had.key == f.Key {
				wanted[f.Name] = had
			}
		}
		if err := errors.Join(wanted.move(c.dir, box.Work()), sandbox.RemoveAll(c.dir)); err != nil {
			return nil, err
		}
	}
	if kept, err = prune(box.Work(), wanted); err != nil {
		return nil, err
	}
	if err := kept.dropDamaged(box.Work()); err != nil {
		return nil, err
	}
	var missing []filetree.File
	for _, f := range tree.Files {
		if kept.Has(f.Name) {
			continue
		}
		missing = append(missing, f)
		if f.Kind == filetree.Entry_KIND_FOLDER {
			if err := sandbox.MkdirAll(filepath.Join(box.Work(), f.Name)); err != nil {
				return nil, err
			}
		}
	}
	made := make([]fs.FileInfo, len(missing))
	err = filetree.InFolders(ctx, len(missing), func(i int) (err error) {
		name := filepath.Join(box.Work(), missing[i].Name)
		if err := cmp.Or(copyOut(tree, missing[i], name), box.Give(name)); err != nil {
			return err
		}
		made[i], err = os.Lstat(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	for i, f := range missing {
		kept[f.Name] = sentFile{FileInfo: made[i], key: f.Key, sums: f.Sums}
	}
	return kept, nil
}

// dropDamaged removes from a folder, and from the list, the files that have changed while they rested.
func (s Sent) dropDamaged(dir string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	changed, err := s.reread(root)
	for _, name := range changed {
		delete(s, name)
		err = cmp.Or(err, root.Remove(name))
	}
	return err
}

// prune removes from a folder all but what is wanted and pristine, and lists that.
func prune(dir string, wanted Sent) (Sent, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	kept := make(Sent, len(wanted))
	return kept, Walk(root, "", func(name string, now fs.FileInfo) (bool, error) {
		if !wanted.pristine(name, now) {
			return false, sandbox.RemoveAll(filepath.Join(dir, name))
		}
		kept[name] = wanted[name]
		return true, nil
	})
}

// copyOut copies a file or link of a tree. It checks the bytes as it does.
func copyOut(tree *filetree.Tree, f filetree.File, name string) error {
	switch f.Kind {
	case filetree.Entry_KIND_FOLDER:
		return nil
	case filetree.Entry_KIND_LINK:
		return os.Symlink(f.Target, name)
	}
	from, err := local.StampIn(tree, f).Open()
	if err != nil {
		return cmp.Or(tree.Check(f), err)
	}
	defer from.Close()
	to, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, f.Mode())
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	return errors.Join(err, to.Chmod(f.Mode()), execfile.Close(to, f.Executable()), os.Chtimes(name, f.Modified, f.Modified), tree.Check(f))
}

// Recognise lets a sent file that has come back with a state count as untouched again.
func (s Sent) Recognise(w Dir, name string, sums local.Sums) error {
	info, err := w.Lstat(name)
	if err == nil {
		s[name] = sentFile{FileInfo: info, key: s[name].key, sums: sums, restored: true}
	}
	return err
}

// AsSent reports whether a file is untouched, has kept its mode, and did not come from a save.
func (s Sent) AsSent(name string, now fs.FileInfo) bool {
	return s.Untouched(name, now) && now.Mode() == s[name].Mode() && !s[name].restored
}
