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
	"example.org/tess/internal/site/sandbox"
)

func (a *Attempt) collectStep(step int) ([]file, error) {
	patterns, err := a.plan.outputs(step)
	if err != nil {
		return nil, err
	}
	return a.collect(patterns)
}

// collect takes a finished program's outputs out of its sandbox.
func (a *Attempt) collect(patterns []string) ([]file, error) {
	if len(patterns) == 0 {
		return a.collectAll()
	}
	outputs, err := a.gather(patterns)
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
	g, err := a.newGathering()
	if err != nil {
		return nil, err
	}
	defer g.close()
	sources := map[string]string{} // of each name that is kept
	err = walk(g.work.Root, "", func(at string, info fs.FileInfo) (bool, error) {
		if !info.Mode().IsRegular() || a.sent.untouched(at, info) {
			return info.Name() != "__pycache__", nil
		}
		name := strings.ToValidUTF8(at, "?")
		if top, _, _ := strings.Cut(name, "/"); top == "stdout" || top == "stderr" {
			name = "_" + name
		}
		if other, taken := sources[name]; taken {
			return false, blame("the files %q and %q would both be kept as %s: rename one", min(at, other), max(at, other), name)
		}
		sources[name] = at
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
func (a *Attempt) gather(patterns []string) ([]file, error) {
	g, err := a.newGathering()
	if err != nil {
		return nil, err
	}
	defer g.close()
	for _, pattern := range patterns {
		names, err := find(g.view, path.Clean(pattern))
		if machineFault(err) {
			return nil, err
		} else if err != nil {
			return nil, blame("cannot look for %s: %v", pattern, err)
		}
		g.matched, g.entered = 0, map[string]bool{}
		for _, name := range names {
			if err := g.addFound(name, name == path.Clean(pattern)); err != nil {
				return nil, err
			}
		}
		switch _, err := g.work.Lstat(path.Clean(pattern)); {
		case g.matched > 0:
		case leaves(err):
			return nil, errOutside(pattern)
		case len(names) > 0 && a.sent.has(names[0]):
			return nil, blame("the program wrote no output %s: %s was sent, and is untouched", pattern, names[0])
		default:
			return nil, blame("the program wrote no output %s%s", pattern, wroteInstead(g.work, a.sent))
		}
	}
	for _, f := range g.behind {
		if f.named || !g.taken[f.at] {
			if err := g.keep(f.name, f.at, f.info, false); err != nil {
				return nil, err
			}
		}
	}
	return g.sorted(), nil
}

// newGathering starts taking files out of the attempt's sandbox. The caller must close it.
func (a *Attempt) newGathering() (*gathering, error) {
	if err := a.sent.dateChanges(a.box); err != nil {
		return nil, err
	}
	work, err := openWork(a.box)
	if err != nil {
		return nil, err
	}
	view, err := a.box.View()
	if err != nil {
		work.Close()
		return nil, err
	}
	return &gathering{work: work, view: view, spool: a.spool, sent: a.sent, checkSize: a.checkSize, found: map[string]file{}, taken: map[string]bool{}}, nil
}

func (g *gathering) close() {
	g.work.Close()
	g.view.Close()
}

// addFound takes what the program knows by a name, whose folder may be reached through links.
func (g *gathering) addFound(name string, spelt bool) error {
	var sent, made bool
	dir, err := g.resolve(name, path.Dir(name), func(at string, info fs.FileInfo) {
		if at, _ = g.view.InWork(at); info.Mode()&fs.ModeSymlink != 0 {
			sent, made = true, made || !g.sent.untouched(at, info)
		}
	})
	if err != nil {
		return err
	}
	before := len(g.behind)
	g.through = sent && !made
	err = g.add(name, path.Join(dir, path.Base(name)), 0)
	if len(g.behind) > before && g.behind[before].name == name {
		g.behind[before].named = spelt
	}
	return err
}

// resolve returns the way to a folder, with no link in it, that is needed for a name.
func (g *gathering) resolve(name, folder string, passed func(string, fs.FileInfo)) (string, error) {
	folder, _, err := g.view.Resolve(folder, passed)
	if err != nil {
		return "", g.unreadable(name, err)
	}
	folder, inWork := g.view.InWork(folder)
	if !inWork {
		return "", errOutside(name)
	}
	return folder, nil
}

type gathering struct {
	work      workdir
	view      *sandbox.View
	spool     *spool
	sent      sentFiles // left out if untouched
	found     map[string]file
	matched   int
	linked    int // how many names it has reached through links
	bytes     int64
	checkSize func(int64) error

	// What a program wrote behind a sent link to a folder is an output, unless it is one under another name.
	through bool // such a link lies on the way to what is being added
	aside   bool // no pattern went through it, so what could not be an output is passed over
	behind  []foundFile
	entered map[string]bool // the folders that such links have led this pattern to
	taken   map[string]bool // the paths of the files that are kept
}

type foundFile struct {
	name, at string
	info     fs.FileInfo
	named    bool // by an output with no wildcard
}

func (g *gathering) sorted() []file {
	return slices.SortedFunc(maps.Values(g.found), func(a, b file) int { return strings.Compare(a.name, b.name) })
}

// add takes what is at the path `at` under the given name.
func (g *gathering) add(name, at string, links int) error {
	const mostLinks = 8
	if err := checkPath(name); err != nil {
		return err
	}
	if g.linked += min(links, 1); g.linked > 2*parcel.MaxFiles {
		return blame("symbolic links such as %.100s lead to more than %d names", name, 2*parcel.MaxFiles)
	}
	info, err := g.work.Lstat(at)
	switch {
	case err != nil:
		return g.unreadable(name, err)
	case info.Mode().IsRegular() && g.sent.untouched(at, info) && (at == name || g.sent.has(name) || g.through && links == 0):
		return nil
	case g.aside && (info.Name() == "__pycache__" || info.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) != 0):
		return nil
	case info.Mode()&fs.ModeSymlink != 0:
		if links == mostLinks {
			return blame("%s is a symbolic link that leads round in a loop", name)
		}
		target, err := g.follow(at)
		if err != nil {
			return g.unreadable(name, err)
		}
		if now, err := g.work.Stat(target); (g.aside || g.sent.untouched(name, info) || g.through && g.sent.untouched(at, info)) && (err != nil || now.IsDir()) {
			return g.addBehind(name, at)
		}
		if g.through && g.sent.untouched(at, info) { // it gives only what was written, as the link before it does
			return g.add(name, target, links)
		}
		return g.add(name, target, links+1)
	case info.IsDir():
		if !fs.ValidPath(at) { // as a link spelt it
			if at, err = g.resolve(name, at, nil); err != nil {
				return err
			}
		}
		entries, err := fs.ReadDir(g.work.FS(), at)
		if err != nil {
			return g.unreadable(name, err)
		}
		if len(entries) == 0 && !g.sent.has(name) && !g.through {
			g.matched++
		}
		for _, entry := range entries {
			if err := g.add(path.Join(name, entry.Name()), path.Join(at, entry.Name()), links); err != nil {
				return err
			}
		}
		return nil
	}
	g.matched++
	if g.through {
		g.behind = append(g.behind, foundFile{name: name, at: at, info: info})
		return nil
	}
	return g.keep(name, at, info, links == 0)
}

// addBehind notes what the program wrote in the folder that a sent link leads to, unless that is outside or the link a loop.
func (g *gathering) addBehind(name, link string) error {
	folder, err := g.resolve(name, link, nil)
	if _, blamed := errors.AsType[*failure](err); blamed || folder == "." || strings.HasPrefix(link, folder+"/") || g.entered[folder] {
		return nil
	} else if err != nil {
		return err
	}
	defer func(through, aside bool) { g.through, g.aside = through, aside }(g.through, g.aside)
	g.entered[folder], g.through, g.aside = true, true, true
	return g.add(name, folder, 0)
}

func errTooManyFiles() error {
	return blame("there are more than %d files to keep: put them in an archive", parcel.MaxFiles)
}

// keep takes a file, unless it has been. See spool.keep for link.
func (g *gathering) keep(name, at string, info fs.FileInfo, link bool) error {
	switch _, taken := g.found[name]; {
	case taken:
		return nil
	case !info.Mode().IsRegular():
		return blame("%s is not a regular file", name)
	case len(g.found) >= parcel.MaxFiles:
		return errTooManyFiles()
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
	g.taken[at] = true
	g.found[name], err = g.spool.keep(name, f, info, link)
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
	case errors.Is(err, sandbox.ErrTooDeep):
		return blame("%v", err)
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
