package outputs

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/sandbox"
)

// ErrLeftOver says that a step must be run in a clean directory to be judged, as when only empty folders fit an output's pattern.
var ErrLeftOver = errors.New("what an earlier step has left may be taken for this one's")

// Collect takes a finished program's outputs out of its sandbox.
func (s *Spool) Collect(box *workdir.Box, patterns []string) ([]File, error) {
	g, err := s.newGathering(box)
	if err != nil {
		return nil, err
	}
	defer g.close()
	if len(patterns) == 0 {
		return g.all()
	}
	outputs, err := g.gather(patterns)
	for _, f := range outputs {
		if top := api.LogStream(f.Name); top != "" {
			return nil, fault.Blame("an output may not be named %s: that name is kept for what the program prints", top)
		}
	}
	return outputs, err
}

// all is for a task that names no outputs. It takes each file that the program made or changed, and
// passes over what could not be an output, since nobody asked for it.
func (g *gathering) all() ([]File, error) {
	sources := map[string]string{} // of each name that is kept
	err := workdir.Walk(g.work.Root, "", func(at string, info fs.FileInfo) (bool, error) {
		if !info.Mode().IsRegular() || g.sent.Untouched(at, info) {
			return info.Name() != "__pycache__", nil
		}
		name := strings.ToValidUTF8(at, "?")
		if api.LogStream(name) != "" {
			name = "_" + name
		}
		if other, taken := sources[name]; taken {
			return false, fault.Blame("the files %q and %q would both be kept as %s: rename one", min(at, other), max(at, other), name)
		}
		sources[name] = at
		return false, g.add(name, at, way{real: at})
	})
	if errors.Is(err, fs.ErrPermission) {
		err = fault.Blame("the program left a folder that cannot be read: %v", err)
	}
	if f, ours := errors.AsType[*fault.Failure](err); ours {
		f.Reason += " (with no --output, every new file is kept: name the ones you want, or add --discard-files)"
	}
	return g.sorted(), err
}

// gather takes the files that the patterns match, and all that is in the folders they match, in name order.
// An output must be there, and be the program's work: a sent file of its name may be left from a trial run.
func (g *gathering) gather(patterns []string) ([]File, error) {
	for _, pattern := range patterns {
		names, err := find(g.view, path.Clean(pattern))
		if fault.OfMachine(err) {
			return nil, err
		} else if err != nil {
			return nil, fault.Blame("cannot look for %s: %v", pattern, err)
		}
		g.matched, g.hollow, g.entered = 0, false, map[string]bool{}
		for _, name := range slices.Sorted(slices.Values(names)) {
			if err := g.addFound(name, name == path.Clean(pattern)); err != nil {
				return nil, err
			}
		}
		switch _, err := g.work.Lstat(path.Clean(pattern)); {
		case g.matched > 0, g.hollow && !g.used:
		case g.hollow:
			return nil, ErrLeftOver
		case leaves(err):
			return nil, errOutside(pattern)
		case len(names) > 0 && g.sent.Has(names[0]):
			return nil, fault.Blame("the program wrote no output %s: %s was sent, and is untouched", pattern, names[0])
		default:
			return nil, fault.Blame("the program wrote no output %s%s", pattern, wroteInstead(g.work, g.sent))
		}
	}
	for _, f := range g.behind {
		if f.spelt || !g.taken[f.real] {
			g.taken[f.real] = true
			if err := g.keep(f.name, f.at, f.info, false); err != nil {
				return nil, err
			}
		}
	}
	return g.sorted(), nil
}

// newGathering starts taking files out of a sandbox. The caller must close it.
func (s *Spool) newGathering(box *workdir.Box) (*gathering, error) {
	if err := box.DateChanges(); err != nil {
		return nil, err
	}
	work, err := box.OpenWork()
	if err != nil {
		return nil, err
	}
	view, err := box.View()
	if err != nil {
		work.Close()
		return nil, err
	}
	return &gathering{work: work, view: view, spool: s, sent: box.Sent, used: box.Used, found: map[string]File{}, taken: map[string]bool{}}, nil
}

func (g *gathering) close() {
	g.work.Close()
	g.view.Close()
}

// addFound takes what the program knows by a name, whose folder may be reached through links.
func (g *gathering) addFound(name string, spelt bool) error {
	var linked, made bool
	dir, err := g.resolve(name, path.Dir(name), func(at string, info fs.FileInfo) {
		if at, _ = g.view.InWork(at); info.Mode()&fs.ModeSymlink != 0 {
			linked, made = true, made || !g.sent.Untouched(at, info)
		}
	})
	if err != nil {
		return err
	}
	at := path.Join(dir, path.Base(name))
	w := way{real: name, made: made, through: linked && !made, spelt: spelt}
	if w.through {
		w.real = at
	}
	return g.add(name, at, w)
}

// resolve returns the same path with no link in it. An error is told of name.
func (g *gathering) resolve(name, at string, passed func(string, fs.FileInfo)) (string, error) {
	at, _, err := g.view.Resolve(at, passed)
	if err != nil {
		return "", g.unreadable(name, err)
	}
	at, inWork := g.view.InWork(at)
	if !inWork {
		return "", errOutside(name)
	}
	return at, nil
}

type gathering struct {
	work    workdir.Dir
	view    *sandbox.View
	spool   *Spool
	sent    workdir.Sent // left out if untouched
	found   map[string]File
	matched int
	hollow  bool // this pattern has matched an empty folder
	used    bool // see workdir.Box
	linked  int  // how many names it has reached through links
	bytes   int64

	// What a program wrote behind a sent link to a folder is an output, unless it is one under another name.
	behind  []foundFile
	entered map[string]bool // the folders that such links have led this pattern to
	taken   map[string]bool // the real names of the files that are kept
}

// A way is how a name was reached.
type way struct {
	real    string // the name, with each sent link to a folder replaced by that folder
	links   int    // that were followed since the last of those
	through bool   // it passed one of those
	made    bool   // it passed a link that the program made
	inner   bool   // it lies in a folder that a pattern matched
	aside   bool   // so does one of those links, behind which what could not be an output is passed over
	spelt   bool   // an output has that very name
}

type foundFile struct {
	name, at string
	info     fs.FileInfo
	way
}

func (g *gathering) sorted() []File {
	return slices.SortedFunc(maps.Values(g.found), func(a, b File) int { return strings.Compare(a.Name, b.Name) })
}

// add takes what is at the path `at` under the given name.
func (g *gathering) add(name, at string, w way) error {
	if err := workdir.CheckPath(name); err != nil {
		return err
	}
	if g.linked += min(w.links, 1); g.linked > 2*parcel.MaxFiles {
		return fault.Blame("symbolic links such as %.100s lead to more than %d names", name, 2*parcel.MaxFiles)
	}
	info, err := g.work.Lstat(at)
	switch {
	case err != nil:
		return g.unreadable(name, err)
	case info.Mode().IsRegular() && g.sent.Untouched(at, info) && (!w.made || g.sent.Has(name)):
		return nil
	case w.through && w.inner && info.Name() == "__pycache__", w.aside && info.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) != 0:
		return nil
	case info.Mode()&fs.ModeSymlink != 0:
		return g.addLink(name, at, info, w)
	case info.IsDir():
		return g.addFolder(name, at, w)
	}
	g.matched++
	if w.through {
		g.behind = append(g.behind, foundFile{name, at, info, w})
		return nil
	}
	g.taken[w.real] = true
	return g.keep(name, at, info, w.links == 0)
}

func (g *gathering) addFolder(name, at string, w way) error {
	entries, err := fs.ReadDir(g.work.FS(), at)
	if err != nil {
		return g.unreadable(name, err)
	}
	if len(entries) == 0 && !g.sent.Has(w.real) {
		g.hollow = true
	}
	w.inner, w.spelt = true, false
	for _, entry := range entries {
		below := w
		below.real = path.Join(w.real, entry.Name())
		if err := g.add(path.Join(name, entry.Name()), path.Join(at, entry.Name()), below); err != nil {
			return err
		}
	}
	return nil
}

func (g *gathering) addLink(name, at string, info fs.FileInfo, w way) error {
	const mostLinks = 8
	if w.links == mostLinks {
		return fault.Blame("%s is a symbolic link that leads round in a loop", name)
	}
	target, err := g.follow(at)
	if err != nil {
		return g.unreadable(name, err)
	}
	sent := g.sent.Untouched(name, info) || !w.made && g.sent.Untouched(at, info)
	now, err := g.work.Stat(target)
	switch {
	case sent && (err != nil || now.IsDir()):
		return g.addBehind(name, at, w)
	case w.aside && err != nil && !fault.OfMachine(err):
		return nil
	case err == nil: // what was sent is known by the way that has no link
		if target, err = g.resolve(name, target, nil); err != nil {
			return err
		}
		if w.aside && now.IsDir() && (strings.HasPrefix(name, target+"/") || strings.HasPrefix(at, target+"/")) { // a loop
			return nil
		}
	}
	w.links, w.made = w.links+1, w.made || !sent
	return g.add(name, target, w)
}

// addBehind notes what the program wrote in the folder that a sent link leads to, unless that is outside or the link a loop.
func (g *gathering) addBehind(name, link string, w way) error {
	folder, err := g.resolve(name, link, nil)
	if _, blamed := errors.AsType[*fault.Failure](err); blamed || folder == "." || strings.HasPrefix(link, folder+"/") || g.entered[folder] {
		return nil
	} else if err != nil {
		return err
	}
	g.entered[folder] = true
	return g.add(name, folder, way{real: folder, through: true, aside: w.inner})
}

func errTooManyFiles() error {
	return fault.Blame("there are more than %d files to keep: put them in an archive", parcel.MaxFiles)
}

// keep takes a file, unless it has been. See spool.keep for link.
func (g *gathering) keep(name, at string, info fs.FileInfo, link bool) error {
	switch _, taken := g.found[name]; {
	case taken:
		return nil
	case !info.Mode().IsRegular():
		return fault.Blame("%s is not a regular file", name)
	case len(g.found) >= parcel.MaxFiles:
		return errTooManyFiles()
	}
	g.bytes += info.Size()
	if err := g.spool.CheckSize(g.bytes); err != nil {
		return err
	}
	// A program that stays up may have put a pipe there by now, and may write again to what a link leads to.
	f, err := g.work.OpenFile(at, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return g.unreadable(name, err)
	}
	defer f.Close()
	g.found[name], err = g.spool.keep(name, f, info, link)
	return err
}

// follow returns where a link leads, from the working directory. The result may lie outside it.
func (g *gathering) follow(link string) (string, error) {
	target, err := g.work.Readlink(link)
	if rest, ok := strings.CutPrefix(target, g.work.Inside()+"/"); ok {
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
	case fault.OfMachine(err):
		return err
	case errors.Is(err, sandbox.ErrTooDeep):
		return fault.Blame("%v", err)
	case leaves(err):
		return errOutside(name)
	case errors.Is(err, fs.ErrNotExist):
		return fault.Blame("%s is a symbolic link to nothing", name)
	}
	return fault.Blame("cannot read %s: %v", name, errors.Unwrap(err))
}

func errOutside(name string) error {
	return fault.Blame("%s is a symbolic link out of the job's directory, or lies behind one: copy the file instead", name)
}

// leaves reports whether os.Root refused a path for leading outside. That is its one error with no errno.
func leaves(err error) bool {
	_, isPath := errors.AsType[*os.PathError](err)
	_, isErrno := errors.AsType[syscall.Errno](err)
	return isPath && !isErrno
}

// wroteInstead names a few of the files that the program did leave.
func wroteInstead(work workdir.Dir, sent workdir.Sent) string {
	entries, _ := fs.ReadDir(work.FS(), ".") // only a hint
	var names []string
	for _, entry := range entries {
		if !sent.Has(entry.Name()) && len(names) < 5 {
			names = append(names, entry.Name())
		}
	}
	if len(names) == 0 {
		return ""
	}
	return " (it left " + strings.Join(names, ", ") + ")"
}

// TakeAway removes a step's outputs from under the program, so that none is changed or counted again.
// One that is still open may lack its end.
func TakeAway(box *workdir.Box, outputs []File) error {
	if box.Used = true; len(outputs) == 0 {
		return nil
	}
	work, err := box.OpenWork()
	if err != nil {
		return err
	}
	defer work.Close()
	open := box.Writing()
	for _, f := range outputs {
		info, err := work.Stat(f.Name)
		if err == nil && slices.ContainsFunc(open, func(o fs.FileInfo) bool { return os.SameFile(o, info) }) {
			return fault.Blame("the program asked for its next step with the output %s still open: close it first", f.Name)
		}
	}
	for _, f := range outputs {
		if err := work.Remove(f.Name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fault.BadName("the output", f.Name, err)
		}
	}
	return nil
}
