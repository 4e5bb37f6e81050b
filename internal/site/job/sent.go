package job

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/sandbox"
)

// A program may change the files that were sent, so each sandbox needs a copy of its own. That copy is made once. After a
// step it is moved out of the sandbox, and before the next, of any job of that user's, it is moved in and put right.

// sentFiles holds what was sent, by name, as it was when it had been put in the working directory.
type sentFiles map[string]sentFile

type sentFile struct {
	fs.FileInfo
	key filetree.Key // zero unless it is from a tree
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
	if then == nil || then.Mode() != now.Mode() || !os.SameFile(then, now) {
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

// stow takes the sent files out of a sandbox in which no program is running. The caller must not use files again.
func (s *software) stow(box *sandbox.Sandbox, user string, files sentFiles) {
	if !files.fromTree() {
		return
	}
	s.mu.Lock()
	c := &workingCopy{user: user, dir: s.newDir(), files: make(sentFiles, len(files))}
	s.mu.Unlock()
	dropped := []*workingCopy{c}
	if os.Mkdir(c.dir, 0o700) == nil && files.move(box.Work(), c.dir) == nil && prune(c.dir, ".", files, c.files) == nil { // or else the next step makes another
		c.size = c.files.diskUsed()
		dropped = s.keepCopy(c)
	}
	for _, old := range dropped {
		_ = sandbox.RemoveAll(old.dir) // the pilot's exit removes what is left
	}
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

// lend makes an empty working directory hold a tree's files, and lists them.
func (s *software) lend(ctx context.Context, box *sandbox.Sandbox, user string, tree *filetree.Tree) (sentFiles, error) {
	kept := sentFiles{}
	if c := s.takeCopy(user, tree); c != nil {
		wanted := make(sentFiles, len(tree.Files))
		for _, f := range tree.Files {
			if had := c.files[f.Name]; had.key == f.Key {
				wanted[f.Name] = had
			}
		}
		kept = make(sentFiles, len(tree.Files))
		if err := errors.Join(wanted.move(c.dir, box.Work()), sandbox.RemoveAll(c.dir), prune(box.Work(), ".", wanted, kept)); err != nil {
			return nil, err
		}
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
	err := filetree.InFolders(ctx, len(missing), func(i int) (err error) {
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
		kept[f.Name] = sentFile{made[i], f.Key}
	}
	return kept, nil
}

// prune removes from a folder below work all but what is wanted and pristine, which it adds to kept.
func prune(work, dir string, wanted, kept sentFiles) error {
	entries, err := os.ReadDir(filepath.Join(work, dir))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name := path.Join(dir, entry.Name())
		now, err := entry.Info()
		switch {
		case err != nil:
		case !wanted.pristine(name, now):
			err = sandbox.RemoveAll(filepath.Join(work, name))
		case now.IsDir():
			kept[name], err = wanted[name], prune(work, name, wanted, kept)
		default:
			kept[name] = wanted[name]
		}
		if err != nil {
			return err
		}
	}
	return nil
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
	return errors.Join(err, to.Chmod(f.Mode()), to.Close(), os.Chtimes(name, f.Modified, f.Modified), tree.Check(f))
}

// putSent empties the sandbox, and puts in what was sent.
func (a *Attempt) putSent(empty func() error) (err error) {
	a.stow()
	if err := empty(); err != nil || a.bundle == nil {
		return err
	}
	if a.bundle.tree != nil {
		a.sent, err = a.runner.software.lend(context.Background(), a.box, a.b.GetUser(), a.bundle.tree)
		if errors.Is(err, filetree.ErrDamaged) {
			a.bundle.spoil()
		}
		return err
	}
	work, err := openWork(a.box)
	if err != nil {
		return err
	}
	defer work.Close()
	a.sent, err = work.unpack(a.bundle.path)
	return cmp.Or(intact(a.bundle.stamp), err)
}

// stow keeps the sent files that are in the attempt's sandbox, in which no program may be running.
func (a *Attempt) stow() {
	a.runner.software.stow(a.box, a.b.GetUser(), a.sent)
	a.sent = nil
}
