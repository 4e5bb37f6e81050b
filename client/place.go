package client

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/syntax/condor"
)

// A bundle records where each of its files came from. So a path that is sent again replaces all that was read from it, and
// a new one joins the folder that it lies in. A path that the record does not know, as in a project that has moved or for
// a task from before 0.7.0, goes by name: under the one end of it that the task has. Anything else is refused.

// A resending is new files, each under its name among those that a task has.
type resending struct {
	*sentFiles
	command []string // that will run with them
	condor  bool     // it runs through the script of a submit file

	origins *origins
	files   map[string]File // by name
	named   map[string]bool // those that the caller has named
	links   map[string]bool // those that came from where one of the task's links did
	notes   []string        // on what they replace, once they have been listed
}

// newResending gives each new file its names.
func newResending(sent *sentFiles, command []string, send []File) (*resending, error) {
	r := &resending{
		sentFiles: sent, command: command, condor: slices.Contains(command, condor.RunnerPath),
		origins: newOrigins(), files: map[string]File{}, named: map[string]bool{}, links: map[string]bool{},
	}
	if r.condor && r.has(condor.NamelessPath) && slices.ContainsFunc(send, func(f File) bool { return f.Name == "" }) {
		return nil, errors.New("an older tess submitted this task, and kept no names for its files: run tess submit --condor again")
	}
	r.addOrigins(func(e *filetree.Entry) string { return string(e.GetOrigin()) })
	var homes []spot
	for _, f := range send {
		if f.Name == "" {
			continue
		} else if other, taken := r.files[f.name()]; taken && other.Path != f.Path {
			return nil, fmt.Errorf("%s and %s would both arrive as %s", other.Path, f.Path, f.name())
		}
		r.files[f.name()], r.named[f.name()] = f, true
		if abs, _ := localpath.Abs(f.Path); f.name() == "." || strings.HasSuffix(abs, "/"+spotOf(f.name()).tail) {
			homes = append(homes, spotOf(f.name()).from(abs))
		}
	}
	send = slices.DeleteFunc(slices.Clone(send), func(f File) bool { return f.Name != "" })
	for _, f := range send {
		home, err := r.place(f.Path)
		if err != nil {
			return nil, err
		}
		homes = append(homes, home...)
	}
	// What went by name shows where the rest of the task would lie beside it, and so where its links lead.
	for _, home := range slices.CompactFunc(homes, func(a, b spot) bool { return a.area == b.area && a.root == b.root }) {
		r.addOrigins(func(e *filetree.Entry) string {
			if s := spotOf(e.Path()); s.area == home.area {
				return filepath.Join(home.root, s.tail)
			}
			return ""
		})
	}
	for _, f := range send {
		r.refresh(physical(f.Path))
	}
	return r, nil
}

func (r *resending) addOrigins(at func(*filetree.Entry) string) {
	r.origins.add(r.entries, func(e *filetree.Entry) string {
		if !r.sees(e.Path()) {
			return ""
		}
		return at(e)
	})
}

// sees reports whether the command can be meant to read a name. A merge has no use for the inputs of a submit file.
func (r *resending) sees(name string) bool {
	return !isInput(name) || r.condor && spotOf(name).area != ""
}

// place names one local file or folder. If it goes by name, place returns where.
func (r *resending) place(local string) ([]spot, error) {
	abs, err := localpath.Abs(local)
	if err != nil {
		return nil, err
	}
	top, typed, slot := File{Path: local}.name(), localpath.Clean(local), r.origins.slot(abs)
	if top == "." {
		slot = physical(abs)
	}
	inner := r.origins.within(physical(abs))
	var names []string
	for _, o := range inner {
		if o.slot == slot || top == "." && o.real == slot {
			names = append(names, o.name)
		}
	}
	for _, name := range r.origins.names(slot) {
		// A folder that was made beside those which were sent may as well hold mended copies.
		if first, _, deep := strings.Cut(name, "/"); !deep || r.has(first) {
			names, r.links[name] = append(names, name), r.entries[name].GetTarget() != nil
		}
	}
	// What came from it by way of a link is refreshed later, and so are the inputs in a submit file's folder.
	known := len(names) > 0 || len(inner) > 0 && (inner[0].real == physical(abs) || top == "." && r.condor)
	var home []spot
	if !known {
		if names, home, err = r.byName(local, abs); err != nil {
			return nil, err
		} else if len(inner) > 0 && r.origins.found[names[0]] {
			return nil, fmt.Errorf("the task's %s came from %s, and its %s from elsewhere: send only what has changed, or give --send-as %[3]s=%[4]s", inner[0].name, inner[0].local, names[0], local)
		}
	}
	// As in a submission, it also arrives where the command looks for it.
	if !r.condor && top != "." && !r.has(typed) && r.spells(typed) {
		names = append(names, typed)
	}
	if !r.condor && top != "." && !r.has(top) && r.namesAlone(top) {
		names = append(names, top)
	}
	for _, name := range names {
		if err := r.add(local, name); err != nil {
			return nil, err
		}
	}
	return home, nil
}

func (r *resending) add(local, name string) error {
	if other, taken := r.files[name]; taken && physical(other.Path) != physical(local) {
		return fmt.Errorf("%s and %s would both arrive as %s", other.Path, local, name)
	}
	if r.condor && !r.has(name) && !strings.Contains(name, "/") && len(r.namesakes(name)) > 0 {
		return fmt.Errorf("%s is new, and may meet %s in a job: say which is meant, as in --send-as %[2]s=%[1]s or --send-as %[3]s=%[1]s", local, r.namesakes(name)[0], name)
	}
	r.files[name] = File{Path: local, Name: name}
	return nil
}

// refresh sends again all that was read from a path with no link in it, or from below that.
func (r *resending) refresh(real string) {
	for _, o := range r.origins.within(real) {
		if real != "" && o.name != "." && !r.replaces(o.name) {
			r.files[o.name] = File{Path: o.local, Name: o.name}
		}
	}
}

// replaces reports whether a name is, or lies in, one of the new files and folders.
func (r *resending) replaces(name string) bool { return r.rootOf(name) != "" }

// rootOf returns the name of the outermost such one.
func (r *resending) rootOf(name string) (root string) {
	first := name
	for ; name != "." && name != "/"; name = path.Dir(name) {
		if _, sent := r.files[name]; sent {
			root = name
		}
		first = name
	}
	if f, spread := r.files["."]; spread && first != "." {
		if _, err := os.Lstat(localpath.From(f.Path, first)); err == nil {
			return "."
		}
	}
	return root
}

// A spot is a name in a bundle, as the end of a local path.
type spot struct {
	area string // the folder of the bundle in which tail starts
	root string // the local one
	tail string
}

func spotOf(name string) spot {
	for _, area := range []string{condor.HereDir, condor.RootDir} {
		if tail, ok := strings.CutPrefix(name, area); ok {
			return spot{area: area, tail: tail}
		}
	}
	return spot{tail: name}
}

func (s spot) name() string { return s.area + s.tail }

func (s spot) isTyped(typed string) bool {
	return !filepath.IsAbs(typed) && strings.HasSuffix("/"+typed, "/"+s.tail)
}

func (s spot) from(abs string) spot {
	s.root = filepath.Clean(strings.TrimSuffix(abs, "/"+s.tail) + "/")
	return s
}

// byName places a path that the record does not know.
func (r *resending) byName(local, abs string) (names []string, home []spot, _ error) {
	top, typed := File{Path: local}.name(), localpath.Clean(local)
	spots := r.spots(abs, typed)
	if top == "." { // a folder that came from inside it is no rival to the top
		inner := r.origins.within(physical(abs))
		spots = slices.DeleteFunc(spots, func(s spot) bool {
			return !r.has(s.name()) || slices.ContainsFunc(inner, func(o origin) bool { return o.name == s.name() })
		})
	}
	switch {
	case top == "." && r.condor:
		return nil, nil, fmt.Errorf("the task does not record that any of its files came from %s: name them one by one", local)
	case top == "." && len(spots) == 0:
		return []string{top}, []spot{spotOf(top).from(abs)}, nil
	case top == "." || len(spots) == 1 && r.isFolder(spots[0].name()) && isDir(filepath.Join(abs, top)): // it may be a project, and the task's a package in it
		return nil, nil, unclear(local, spots[0].name(), ".")
	case len(spots) > 1:
		return nil, nil, fmt.Errorf("%w, or both", unclear(local, spots[0].name(), spots[1].name()))
	case !r.has(typed) && r.spells(typed):
		return []string{typed}, nil, nil
	case len(spots) == 1 && !r.has(spots[0].name()) && !spots[0].isTyped(typed):
		return nil, nil, unclear(local, spots[0].name(), top)
	case len(spots) == 1 && spots[0].area != "" && !r.has(spots[0].name()) && r.entries[path.Dir(spots[0].name())].GetOrigin() == nil:
		return []string{spots[0].name(), top}, nil, nil // jobs may transfer only single files from that folder
	case len(spots) == 1:
		return []string{spots[0].name()}, spots, nil
	}
	if others := r.namesakes(top); len(others) > 0 && !r.namesAlone(top) && (top != typed || !r.origins.found[others[0]]) {
		return nil, nil, unclear(local, others[0], top)
	}
	return []string{top}, nil, nil
}

// spots lists the ends of a full path that the task has, or for which it has a folder, longest first.
// A folder that is known to have come from elsewhere counts only if its name was typed.
func (r *resending) spots(abs, typed string) (spots []spot) {
	for _, tail, more := strings.Cut(abs, "/"); more; _, tail, more = strings.Cut(tail, "/") {
		for _, area := range []string{"", condor.HereDir, condor.RootDir} {
			s := spot{area: area, tail: tail}.from(abs)
			first, _, deep := strings.Cut(tail, "/")
			fits := r.has(s.name()) || deep && area != condor.RootDir && r.has(area+first) && !r.entries[area+first].IsFile()
			if fits && r.sees(s.name()) && (!deep || !r.origins.found[area+first] || s.isTyped(typed)) {
				spots = append(spots, s)
			}
		}
	}
	return spots
}

func isDir(local string) bool {
	info, err := os.Stat(local)
	return err == nil && info.IsDir()
}

// namesakes lists the task's files of a last name.
func (r *resending) namesakes(last string) []string {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(r.entries)), func(name string) bool { return path.Base(name) != last || !r.sees(name) })
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(depth(a), depth(b)), cmp.Compare(a, b)) })
	return names
}

func unclear(local, one, other string) error {
	return fmt.Errorf("the task does not record what came from %s, so say which it is: --send-as %s=%[1]s, or --send-as %[3]s=%[1]s", local, one, other)
}

// spells reports whether the command has a relative path of several elements.
func (r *resending) spells(name string) bool {
	return filepath.IsLocal(name) && strings.Contains(name, "/") && slices.ContainsFunc(r.command, func(word string) bool { return strings.Contains(word, name) })
}

// namesAlone reports whether the command has a path that starts with a name.
func (r *resending) namesAlone(name string) bool {
	alone := regexp.MustCompile(`(^|[^\w./-])(\./)?` + regexp.QuoteMeta(strings.ToValidUTF8(name, "?")) + `($|[^\w.-])`)
	return slices.ContainsFunc(r.command, alone.MatchString)
}
