package job

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/platform/execfile"
	"example.org/tess/internal/site/sandbox"
)

// A program may change the files that were sent, so each sandbox needs a copy of its own. That copy is made once. After a
// step it is moved out of the sandbox, and before the next, of any job of that user's, it is moved in and put right.

// sentFiles holds what was sent, by name, as it was when it had been put in the working directory.
type sentFiles map[string]sentFile

type sentFile struct {
	fs.FileInfo
	key      filetree.Key // zero unless it is from a tree
	restored bool         // from a save, so it is no copy for another job
	sum      fileSum
}

func (s sentFiles) has(name string) bool { return s[name].FileInfo != nil }

func (s sentFiles) fromTree() bool {
	for _, f := range s {
		return f.key != filetree.Key{} // all are of one kind
	}
	return false
}

// untouched reports whether the file that now has a name is still the one that was sent.
func (s sentFiles) untouched(name string, now fs.FileInfo) bool {
	then := s[name].FileInfo
	return then != nil && !then.IsDir() && os.SameFile(then, now) && then.Size() == now.Size() && then.ModTime().Equal(now.ModTime())
}

// pristine is stricter: it goes by the time of the last change of any kind, which no program can set. A folder's entries may differ.
func (s sentFiles) pristine(name string, now fs.FileInfo) bool {
	then := s[name].FileInfo
	if then == nil || s[name].restored || then.Mode() != now.Mode() || !os.SameFile(then, now) {
		return false
	}
	return now.IsDir() || s.untouched(name, now) && then.Sys().(*syscall.Stat_t).Ctim == now.Sys().(*syscall.Stat_t).Ctim
}

// diskUsed is at least what the files take on disk.
func (s sentFiles) diskUsed() (size int64) {
	for _, f := range s {
		size += f.Size() + 4096
	}
	return size
}

// move takes what is pristine at the top of one folder to another.
func (s sentFiles) move(from, to string) error {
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

// workingCopy is a user's sent files, between two steps.
type workingCopy struct {
	user  string
	dir   string
	files sentFiles
	size  int64
}

// keepSent takes the sent files out of a sandbox in which no program is running. The caller must not use files again.
func (s *software) keepSent(box *sandbox.Sandbox, user string, files sentFiles) {
	if !files.fromTree() {
		return
	}
	c, err := s.takeOut(box, user, files)
	if err == nil {
		c.files, err = prune(c.dir, files)
	}
	dropped := []*workingCopy{c}
	if err == nil { // or else the next job makes another
		c.size = c.files.diskUsed()
		dropped = s.keepCopy(c)
	}
	for _, old := range dropped {
		_ = sandbox.RemoveAll(old.dir) // the pilot's exit removes what is left
	}
}

// takeOut moves sent files to a folder of their own. After an error, that folder has only some of them.
func (s *software) takeOut(box *sandbox.Sandbox, user string, files sentFiles) (*workingCopy, error) {
	s.mu.Lock()
	c := &workingCopy{user: user, dir: s.newDir(), files: files}
	s.mu.Unlock()
	if err := os.Mkdir(c.dir, 0o700); err != nil {
		return c, err
	}
	if err := files.dateChanges(box); err != nil {
		return c, err
	}
	return c, files.move(box.Work(), c.dir)
}

// keepCopy returns the copies that no longer fit. The newest always does.
func (s *software) keepCopy(c *workingCopy) (dropped []*workingCopy) {
	const mostCopies = 1000
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies = append(s.copies, c)
	var size int64
	for _, other := range s.copies {
		size += other.size
	}
	for len(s.copies) > 1 && (size > s.limit || len(s.copies) > mostCopies) {
		dropped, size, s.copies = append(dropped, s.copies[0]), size-s.copies[0].size, s.copies[1:]
	}
	return dropped
}

// dropCopies follows damage to a tree, from which any of them may have been made.
func (s *software) dropCopies() {
	s.mu.Lock()
	dropped := s.copies
	s.copies = nil
	s.mu.Unlock()
	for _, c := range dropped {
		_ = sandbox.RemoveAll(c.dir) // the pilot's exit removes what is left
	}
}

// takeCopy removes the user's newest copy that has most of a tree, if there is one.
func (s *software) takeCopy(user string, tree *filetree.Tree) *workingCopy {
	const probes = 64
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, c := range slices.Backward(s.copies) {
		var has, all int64
		for at := 0; c.user == user && at < len(tree.Files); at += len(tree.Files)/probes + 1 {
			f := tree.Files[at]
			all += f.Size
			if c.files[f.Name].key == f.Key {
				has += f.Size
			}
		}
		if c.user == user && 2*has >= all {
			s.copies = slices.Delete(s.copies, i, i+1)
			return c
		}
	}
	return nil
}

// lend makes an empty working directory hold a tree's files, and lists them. It uses up the copy c, if there is one.
func lend(ctx context.Context, box *sandbox.Sandbox, tree *filetree.Tree, c *workingCopy) (kept sentFiles, err error) {
	wanted := make(sentFiles, len(tree.Files))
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
	var missing []filetree.File
	for _, f := range tree.Files {
		if kept.has(f.Name) {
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
		kept[f.Name] = sentFile{FileInfo: made[i], key: f.Key}
	}
	return kept, nil
}

// prune removes from a folder all but what is wanted and pristine, and lists that.
func prune(dir string, wanted sentFiles) (sentFiles, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	kept := make(sentFiles, len(wanted))
	return kept, walk(root, "", func(name string, now fs.FileInfo) (bool, error) {
		if !wanted.pristine(name, now) {
			return false, sandbox.RemoveAll(filepath.Join(dir, name))
		}
		kept[name] = wanted[name]
		return true, nil
	})
}

// copyOut copies a file or link of a tree. Where the file system can, the two share their blocks.
func copyOut(tree *filetree.Tree, f filetree.File, name string) error {
	switch f.Kind {
	case filetree.Entry_KIND_FOLDER:
		return nil
	case filetree.Entry_KIND_LINK:
		return os.Symlink(f.Target, name)
	}
	from, err := os.Open(filepath.Join(tree.Dir, f.Name))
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

// putSent empties the sandbox, and puts in what was sent.
func (a *Attempt) putSent() (err error) {
	var own *workingCopy
	if a.sent.fromTree() {
		own, _ = a.runner.software.takeOut(a.box, a.b.GetUser(), a.sent) // what it lacks is copied again
	}
	a.sent = nil
	if err := a.box.Clear(); err != nil || a.bundle == nil {
		if own != nil {
			return errors.Join(err, sandbox.RemoveAll(own.dir))
		}
		return err
	}
	if tree := a.bundle.tree; tree != nil {
		if own == nil {
			own = a.runner.software.takeCopy(a.b.GetUser(), tree)
		}
		a.sent, err = lend(context.Background(), a.box, tree, own)
		if err = cmp.Or(err, a.bundle.guard.check(0)); errors.Is(err, filetree.ErrDamaged) {
			a.sent = nil // or a later job would take the copy for sound
			a.bundle.spoil()
			a.runner.software.dropCopies()
		}
		return cmp.Or(err, a.sent.noteSums(a.box))
	}
	work, err := openWork(a.box)
	if err != nil {
		return err
	}
	defer work.Close()
	a.sent, err = work.unpack(a.bundle.path)
	return cmp.Or(intact(a.bundle.stamp), err, a.sent.noteSums(a.box))
}

// keepSent keeps the sent files that are in the attempt's sandbox, in which no program may be running.
func (a *Attempt) keepSent() {
	a.runner.software.keepSent(a.box, a.b.GetUser(), a.sent)
	a.sent = nil
}
