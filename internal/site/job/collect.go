package job

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/syntax/glob"
)

// collect takes a finished program's outputs out of its sandbox.
func (a *Attempt) collect(patterns []string) ([]file, error) {
	if len(patterns) == 0 {
		return a.collectAll()
	}
	outputs, err := a.gather(patterns, true)
	for _, f := range outputs {
		if top, _, _ := strings.Cut(f.name, "/"); top == "stdout" || top == "stderr" {
			return nil, blame("an output may not be named %s: that name is kept for what the program prints", top)
		}
	}
	return outputs, err
}

// collectAll is for a task that names no outputs. It takes each file that the program made or changed, and
// passes over what could not be an output, since nobody asked for it.
func (a *Attempt) collectAll() ([]file, error) {
	if a.b.GetProgram().GetDiscardFiles() {
		return nil, nil
	}
	work, err := openWork(a.box)
	if err != nil {
		return nil, err
	}
	defer work.Close()
	g := &gathering{work: work, spool: a.spool, checkSize: a.checkSize, sent: a.sent, found: map[string]file{}}
	state := path.Clean(a.b.GetProgram().GetCheckpoint())
	err = walk(work.Root, "", func(at string, info fs.FileInfo) (bool, error) {
		if !info.Mode().IsRegular() || at == state || a.sent.untouched(at, info) {
			return at != state && info.Name() != "__pycache__", nil
		}
		name := strings.ToValidUTF8(at, "?")
		if top, _, _ := strings.Cut(name, "/"); top == "stdout" || top == "stderr" {
			name = "_" + name
		}
		return false, g.add(name, at, 0)
	})
	if errors.Is(err, fs.ErrPermission) {
		err = blame("the program left a folder that cannot be read: %v", err)
	}
	if f, ours := errors.AsType[*failure](err); ours {
		f.reason += " (with no --output, every new file is kept: name the ones you want, or add --discard-files)"
	}
	return g.sorted(), err
}

// gather takes the files that the patterns match, and all that is in the folders they match, in name order.
// An output must be there, and be the program's work: a sent file of its name may be left from a trial run.
func (a *Attempt) gather(patterns []string, outputs bool) ([]file, error) {
	work, err := openWork(a.box)
	if err != nil {
		return nil, err
	}
	defer work.Close()
	g := &gathering{work: work, spool: a.spool, checkSize: a.checkSize, found: map[string]file{}}
	if outputs {
		g.sent = a.sent
	}
	for _, pattern := range patterns {
		names := []string{path.Clean(pattern)}
		if _, err := work.Lstat(names[0]); err != nil && leaves(err) {
			return nil, errOutside(names[0])
		} else if err != nil {
			if names, err = glob.Find(work.FS(), names[0]); machineFault(err) {
				return nil, err
			} else if err != nil {
				return nil, blame("cannot look for %s: %v", pattern, err)
			}
		}
		g.matched = 0
		for _, name := range names {
			if err := g.add(name, name, 0); err != nil {
				return nil, err
			}
		}
		switch {
		case !outputs || g.matched > 0:
		case len(names) > 0 && a.sent.has(names[0]):
			return nil, blame("the program wrote no output %s: %s was sent, and is untouched", pattern, names[0])
		default:
			return nil, blame("the program wrote no output %s%s", pattern, wroteInstead(work, a.sent))
		}
	}
	return g.sorted(), nil
}

type gathering struct {
	work      workdir
	spool     *spool
	sent      sentFiles // left out if untouched
	found     map[string]file
	matched   int
	bytes     int64
	checkSize func(int64) error
}

func (g *gathering) sorted() []file {
	return slices.SortedFunc(maps.Values(g.found), func(a, b file) int { return strings.Compare(a.name, b.name) })
}

// add takes what is at the path `at` under the given name.
func (g *gathering) add(name, at string, links int) error {
	const mostLinks = 8
	info, err := g.work.Lstat(at)
	switch {
	case err != nil:
		return g.unreadable(name, err)
	case info.Mode().IsRegular() && g.sent.untouched(at, info) && (at == name || g.sent.has(name)):
		return nil
	case info.Mode()&fs.ModeSymlink != 0:
		if links == mostLinks {
			return blame("%s is a symbolic link that leads round in a loop", name)
		}
		target, err := g.follow(at)
		if err != nil {
			return g.unreadable(name, err)
		}
		if now, err := g.work.Stat(target); g.sent.untouched(name, info) && (err != nil || now.IsDir()) {
			return nil // a sent link counts only for a file that the program wrote through it
		}
		return g.add(name, target, links+1)
	case info.IsDir():
		entries, err := fs.ReadDir(g.work.FS(), at)
		if err != nil {
			return g.unreadable(name, err)
		}
		if len(entries) == 0 && !g.sent.has(name) {
			g.matched++
		}
		for _, entry := range entries {
			if err := g.add(path.Join(name, entry.Name()), path.Join(at, entry.Name()), links); err != nil {
				return err
			}
		}
		return nil
	case !info.Mode().IsRegular():
		return blame("%s is not a regular file", name)
	case len(g.found) >= parcel.MaxFiles:
		return blame("there are more than %d files to keep: put them in an archive", parcel.MaxFiles)
	}
	g.matched++
	if _, ok := g.found[name]; ok {
		return nil
	}
	g.bytes += info.Size()
	if err := g.checkSize(g.bytes); err != nil {
		return err
	}
	// A program that stays up may have put a pipe there by now, and may write again to what a link leads to.
	f, err := g.work.OpenFile(at, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return g.unreadable(name, err)
	}
	defer f.Close()
	g.found[name], err = g.spool.keep(name, f, info, links == 0)
	return err
}

// follow returns where a link leads, from the working directory. The result may lie outside it.
func (g *gathering) follow(link string) (string, error) {
	target, err := g.work.Readlink(link)
	if rest, ok := strings.CutPrefix(target, g.work.box.Inside(g.work.Name())+"/"); ok {
		return path.Clean(rest), err
	}
	if path.IsAbs(target) {
		return target, err
	}
	// Not cleaned: the folder that holds the link may itself have been reached through one.
	return strings.TrimPrefix(path.Dir(link)+"/", "./") + target, err
}

func (g *gathering) unreadable(name string, err error) error {
	switch {
	case machineFault(err):
		return err
	case leaves(err):
		return errOutside(name)
	case errors.Is(err, fs.ErrNotExist):
		return blame("%s is a symbolic link to nothing", name)
	}
	return blame("cannot read %s: %v", name, errors.Unwrap(err))
}

func errOutside(name string) error {
	return blame("%s is a symbolic link out of the job's directory, or lies behind one: copy the file instead", name)
}

// leaves reports whether os.Root refused a path for leading outside. That is its one error with no errno.
func leaves(err error) bool {
	_, isPath := errors.AsType[*os.PathError](err)
	_, isErrno := errors.AsType[syscall.Errno](err)
	return isPath && !isErrno
}

// machineFault reports whether a file operation failed for a reason that is not the job's.
func machineFault(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}, errno)
}

// wroteInstead names a few of the files that the program did leave.
func wroteInstead(work workdir, sent sentFiles) string {
	entries, _ := fs.ReadDir(work.FS(), ".") // only a hint
	var names []string
	for _, entry := range entries {
		if !sent.has(entry.Name()) && len(names) < 5 {
			names = append(names, entry.Name())
		}
	}
	if len(names) == 0 {
		return ""
	}
	return " (it left " + strings.Join(names, ", ") + ")"
}
