package client

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
)

// A linker makes each link in software lead, in a job, to what it leads to here.
type linker struct {
	*tree
	info    *api.SoftwareInfo
	folders map[string]string // the names of those that were added, by their real paths
}

// mendLinks replaces the links that a job could not follow. The folder dir is what jobs see at prefix.
// Links into the machines' own folders stay, as do those that lead nowhere here.
func (t *tree) mendLinks(dir, prefix string, info *api.SoftwareInfo) error {
	root, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return err
	}
	l := linker{tree: t, info: info, folders: map[string]string{}}
	l.folders[root], _ = l.nameAt(prefix)
	for seen, again := map[string]bool{}, true; again; {
		again = false
		for _, e := range t.sorted() {
			if e.GetKind() != filetree.Entry_KIND_LINK || seen[e.Path()] {
				continue
			}
			seen[e.Path()] = true
			if l.holds(e) {
				continue
			}
			if err := l.mend(e, root); err != nil {
				return err
			}
			again = true // a folder may have brought more
		}
	}
	return nil
}

// below returns the name of a path within a folder, if it is there.
func below(folder, local string) (name string, ok bool) {
	name, err := filepath.Rel(folder, local)
	return name, err == nil && filepath.IsLocal(name)
}

// machinesOwn reports whether a path lies in a folder that jobs get from the machine that they run on.
func machinesOwn(abs string) bool {
	top, _, _ := strings.Cut(strings.TrimPrefix(abs, "/"), "/")
	return slices.Contains([]string{"bin", "cvmfs", "dev", "etc", "lib", "lib32", "lib64", "proc", "sbin", "sys", "usr"}, top)
}

// shownAt returns the path at which jobs see a name.
func (l linker) shownAt(name string) string {
	if rest, ok := below(api.PythonFolder, name); ok && l.info.GetPythonPath() != "" {
		return path.Join(l.info.GetPythonPath(), rest)
	}
	return path.Join(l.info.GetPath(), name)
}

// nameAt is the inverse of shownAt.
func (l linker) nameAt(shown string) (string, bool) {
	if rest, ok := below(l.info.GetPythonPath(), shown); ok {
		return path.Join(api.PythonFolder, rest), true
	}
	return below(l.info.GetPath(), shown)
}

// holds reports whether a link may stay as it is, provided that the links on its way do.
func (l linker) holds(link entry) bool {
	here, err := os.Stat(link.Local)
	if err != nil {
		return true
	}
	target := string(link.GetTarget())
	shown := path.Clean(target)
	if !path.IsAbs(target) {
		shown = path.Join(path.Dir(l.shownAt(link.Path())), target)
	}
	name, inside := l.nameAt(shown)
	switch {
	case !inside:
		return path.IsAbs(target) && machinesOwn(shown)
	case path.IsAbs(target) && l.has(name):
		return true
	}
	known := name
	for known != "." && !l.has(known) {
		known = path.Dir(known)
	}
	there, err := os.Stat(l.entries[known].Local + strings.TrimPrefix(name, known))
	return known != "." && err == nil && os.SameFile(here, there)
}

// mend points a link at where jobs see its target, or else puts the target in its place.
func (l linker) mend(link entry, root string) error {
	target, err := filepath.EvalSymlinks(link.Local)
	if err != nil {
		return err
	}
	for folder := target; folder != "/"; folder = filepath.Dir(folder) {
		if name, added := l.folders[folder]; added {
			link.Target = []byte(l.shownAt(name + strings.TrimPrefix(target, folder)))
			return nil
		}
	}
	if machinesOwn(target) {
		link.Target = []byte(target)
		return nil
	}
	if _, around := below(target, root); around {
		return fmt.Errorf("%s is a link to %s, which contains the software: remove the link, or add that folder", link.Local, target)
	}
	l.folders[target] = link.Path()
	delete(l.entries, link.Path())
	if err := l.follow(target, link.Path(), nil); err != nil {
		return fmt.Errorf("%s is a link out of the software, so its target is added: %w", link.Local, err)
	}
	return nil
}
