package client

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/syntax/condor"
)

// A bundle does not say where its files came from. So the one rule for a file that is sent again is this: it belongs under
// the end of its own path that the task has, as a file or as a folder to hold it. If several ends fit, those that stand for
// other local files are set aside. What is then still in doubt is refused.

// A spot is a name in a bundle that a local path may be meant for.
type spot struct {
	area string   // the folder of the bundle in which tail starts: "" or condor.HereDir
	root string   // the local folder in which it starts
	tail []string // the last elements of the local path
}

func (s spot) relative() string { return path.Join(s.tail...) }
func (s spot) name() string     { return s.area + s.relative() }

// placer finds the names of files among those that a task was sent.
type placer struct {
	*sentFiles
	command []string // that will run with them
	condor  bool     // it runs through the script of a submit file
}

// placeAmong is place for one of several paths. One that lies in another of them gets there with that folder,
// so it can only have been named again for its copy at the top, as in a submission.
func (p placer) placeAmong(local string, send []File) ([]string, error) {
	names, err := p.place(local)
	top := File{Path: local}.name()
	if err != nil && !p.condor && p.has(top) && slices.ContainsFunc(send, func(f File) bool {
		below, inside := strings.CutPrefix(localpath.Clean(local), localpath.Clean(f.Path)+"/")
		return inside && f.Name == "" && p.has(path.Join(f.name(), below))
	}) {
		return []string{top}, nil
	}
	return names, err
}

// place returns the names under which a local file or folder arrives.
func (p placer) place(local string) ([]string, error) {
	abs, err := localpath.Abs(local)
	if err != nil {
		return nil, err
	}
	top, typed := File{Path: local}.name(), localpath.Clean(local)
	switch {
	case p.condor && p.has(condor.NamelessPath):
		return nil, errors.New("an older tess submitted this task, and kept no names for its files: run tess submit --condor again")
	case p.condor && p.has(condor.RootDir+abs[1:]):
		return []string{condor.RootDir + abs[1:]}, nil
	case p.condor && typed == "." && p.has(path.Clean(condor.HereDir)):
		return p.placeContents(local, abs, path.Clean(condor.HereDir))
	case top == "." && p.condor:
		return []string{top}, nil
	case top == ".":
		return p.placeContents(local, abs, ".")
	}
	spots := p.spots(abs, typed)
	if transfers := condor.Transfers(p.has); p.condor && transfers.Known() && p.has(top) {
		// A folder that no job transfers is no rival to the file at the top, where an earlier retry may have put this one.
		spots = slices.DeleteFunc(spots, func(s spot) bool { return s.area != "" && !p.has(s.name()) && !transfers.InFolder(s.name()) })
	}
	if len(spots) == 0 {
		return p.placeNew(local, abs, top)
	}
	best, names := spots[0], []string{spots[0].name()}
	for _, other := range spots[1:] {
		copied, doubtful := p.isCopy(best, other)
		switch {
		case copied:
			names = append(names, other.name())
		case doubtful || !p.prefers(best, other, typed):
			return nil, fmt.Errorf("%w, or --send-as %s=%s, or both", unclear(local, best.name(), other.name()), other.name(), local)
		}
	}
	if p.mayBeWhole(abs, best) {
		return nil, fmt.Errorf("%w, or --send-as %s=%s", unclear(local, best.name(), "the top"), path.Clean(best.area), local)
	}
	if p.condor {
		return p.placeInput(local, top, names)
	}
	// It arrives at the top too, as in a submission, if the jobs may look for it there and nothing else has that name.
	sought := p.namesAlone(top) || !p.has(best.name()) && p.spells(typed)
	if sought && !p.has(top) && !slices.Contains(names, top) {
		names = append(names, top)
	}
	return names, nil
}

// placeContents places the contents of a folder such as ".". They go to the top, unless the task has a folder under the end of its path.
// Then they go to the one of those places which has nothing that the local folder lacks.
func (p placer) placeContents(local, abs, top string) ([]string, error) {
	places := []string{top}
	for _, end, found := strings.Cut(abs, "/"); found; _, end, found = strings.Cut(end, "/") {
		if p.isFolder(path.Join(top, end)) {
			places = append(places, path.Join(top, end))
		}
	}
	fitting := slices.DeleteFunc(slices.Clone(places), func(place string) bool { return !p.fits(abs, place) })
	switch {
	case len(fitting) == 1:
		return fitting, nil
	case len(places) > 1:
		return nil, fmt.Errorf("%w, or --send-as %s=%s", unclear(local, places[1], "the top"), top, local)
	case p.condor: // they would replace all of its inputs
		return nil, fmt.Errorf("%s lacks some of the task's inputs: run this where the task was submitted, or name the files", local)
	}
	return places, nil
}

// mayBeWhole reports whether a local folder may be a project that was sent as its contents, and the spot a package of the same name in it.
func (p placer) mayBeWhole(abs string, s spot) bool {
	inner := filepath.Join(abs, s.relative())
	if info, err := os.Stat(inner); err != nil || !info.IsDir() || !p.isFolder(s.name()) {
		return false
	}
	return !p.has(path.Join(s.name(), s.relative())) || p.fits(abs, path.Clean(s.area)) && (!p.fits(abs, s.name()) || p.fits(inner, s.name()))
}

// fits reports whether a local folder has all the names that one of the task's has.
func (p placer) fits(abs, folder string) bool {
	for name := range p.entries {
		if path.Dir(name) != folder {
			continue
		}
		if _, err := os.Lstat(filepath.Join(abs, path.Base(name))); err != nil {
			return false
		}
	}
	return true
}

// placeInput settles the names of a file for the jobs of a submit file, which get only the inputs that they name.
// A new file reaches them in a folder that they transfer, or else at the top, where it must not meet another.
func (p placer) placeInput(local, top string, names []string) ([]string, error) {
	transfers, name := condor.Transfers(p.has), names[0]
	if p.has(name) {
		return names, nil
	}
	atTop := true
	switch {
	case !strings.HasPrefix(name, condor.HereDir):
		atTop = name == top
	case !transfers.Known():
		names = append(names, top)
	case transfers.InFolder(name):
		atTop = transfers.AtTop(name, false)
	default:
		names = []string{top}
	}
	for _, other := range p.namesakes(top) {
		if atTop && transfers.AtTop(other, p.isFolder(other)) {
			return nil, fmt.Errorf("%s is new, and would arrive as %s, as %s may: rename it, or say which is meant, as in --send-as %[3]s=%[1]s", local, top, other)
		}
	}
	return slices.Compact(names), nil
}

// spots lists the ends of a path that fit the bundle and stand for no other local file, longest first.
func (p placer) spots(abs, typed string) (spots []spot) {
	areas := []string{""}
	if p.condor {
		areas = append(areas, condor.HereDir)
	}
	elements := strings.Split(abs, "/")
	for i := 1; i < len(elements); i++ {
		for _, area := range areas {
			s := spot{area, "/" + path.Join(elements[:i]...), elements[i:]}
			if p.has(s.name()) || len(s.tail) > 1 && (p.isFolder(area+s.tail[0]) || area == "" && s.relative() == typed && p.spells(typed)) {
				spots = append(spots, s)
			}
		}
	}
	// A folder further up that only has the name of the typed one, and nothing of this path in the bundle, is no rival to it.
	first, _, _ := strings.Cut(typed, "/")
	spots = slices.DeleteFunc(spots, func(s spot) bool {
		return s.tail[0] == first && strings.HasSuffix(s.relative(), "/"+typed) && !p.has(s.area+path.Join(s.tail[:2]...))
	})
	return slices.DeleteFunc(slices.Clone(spots), func(s spot) bool {
		from := s.tail[0]
		if p.has(s.name()) {
			from = s.relative()
		}
		elsewhere := func(root string) bool { return isOther(filepath.Join(root, from), filepath.Join(s.root, from)) }
		return s.relative() != typed && elsewhere(filepath.Dir(abs)) || slices.ContainsFunc(spots, func(o spot) bool { return elsewhere(o.root) })
	})
}

// isOther reports whether there is something at a path, and it is not what is at another.
func isOther(local, than string) bool {
	a, err := os.Lstat(local)
	b, _ := os.Lstat(than)
	return err == nil && !os.SameFile(a, b)
}

// isCopy reports whether the shorter spot was filled from the same local file or folder as the longer, as a submission does
// with a path that the command spells out. If they only look alike, that is doubtful.
func (p placer) isCopy(long, short spot) (copied, doubtful bool) {
	inLong := path.Join(long.tail[:len(long.tail)-len(short.tail)+1]...)
	alike := p.has(long.area+inLong) && p.contents(long.area+inLong, true) == p.contents(short.area+short.tail[0], true)
	copied = alike && (long.area != short.area || p.spells(inLong) || p.namesAlone(short.tail[0]))
	return copied, alike && !copied
}

// prefers reports whether what was typed settles it for the longer of two spots.
func (p placer) prefers(long, short spot, typed string) bool {
	return len(long.tail) > len(short.tail) && strings.HasSuffix("/"+typed, "/"+long.relative()) &&
		(p.has(long.name()) || !p.has(short.name()) || p.spells(long.relative()))
}

// placeNew puts a file at the top, unless it may be meant for one of its last name that has no other local source.
func (p placer) placeNew(local, abs, top string) ([]string, error) {
	if p.has(top) {
		return nil, unclear(local, top, "another file")
	}
	for _, name := range p.namesakes(top) {
		source := filepath.Join(filepath.Dir(abs), strings.TrimPrefix(name, condor.HereDir))
		if !isOther(source, abs) && (p.condor || !p.namesAlone(top)) {
			return nil, unclear(local, name, "a new "+top)
		}
	}
	if p.condor {
		return p.placeInput(local, top, []string{top})
	}
	return []string{top}, nil
}

// namesakes lists the files of a last name that the jobs can see.
func (p placer) namesakes(last string) (names []string) {
	for name := range p.entries {
		if path.Base(name) == last && name != condor.RunnerPath && (p.condor || !strings.HasPrefix(name, path.Dir(condor.RunnerPath)+"/")) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func unclear(local, one, other string) error {
	return fmt.Errorf("%s may be meant as %s or as %s: say which, as in --send-as %[2]s=%[1]s", local, one, other)
}

// spells reports whether the command has a relative path of several elements.
func (p placer) spells(name string) bool {
	return filepath.IsLocal(name) && strings.Contains(name, "/") && slices.ContainsFunc(p.command, func(word string) bool { return strings.Contains(word, name) })
}

// namesAlone reports whether the command has a path that starts with a name.
func (p placer) namesAlone(name string) bool {
	alone := regexp.MustCompile(`(^|[^\w./-])(\./)?` + regexp.QuoteMeta(strings.ToValidUTF8(name, "?")) + `($|[^\w.-])`)
	return slices.ContainsFunc(p.command, alone.MatchString)
}
