package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
)

// The choices for links that lead out of software.
const (
	CopyLinks = "copy" // their targets take their places
	KeepLinks = "keep" // jobs follow them on the machine that they run on
)

// A linker makes each link in software lead, in a job, to what it leads to here.
type linker struct {
	*tree
	info    *api.SoftwareInfo
	folders map[string]string // the names of those that were added, by their real paths
	options SoftwareOptions
}

// mendLinks replaces the links that a job could not follow. The folder dir is what jobs see at prefix.
// Links into the machines' own folders stay, as do those that lead nowhere here.
func (t *tree) mendLinks(dir, prefix string, info *api.SoftwareInfo, o SoftwareOptions) error {
	if o.Links != "" && o.Links != CopyLinks && o.Links != KeepLinks {
		return fmt.Errorf("--links may be %s or %s, not %q", CopyLinks, KeepLinks, o.Links)
	}
	root, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return err
	}
	l := linker{tree: t, info: info, folders: map[string]string{}, options: o}
	var undecided []error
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
			if err := l.mend(e, root); errors.Is(err, errLeadsOut) {
				undecided = append(undecided, err)
			} else if err != nil {
				return err
			}
			again = true // a folder may have brought more
		}
	}
	if len(undecided) > 0 {
		return fmt.Errorf("%w\nremove such links (%d in all), or choose: --links copy uploads what they lead to, and --links keep suits paths that the grid's machines have",
			errors.Join(undecided[:min(len(undecided), linksNamed)]...), len(undecided))
	}
	return nil
}

// linksNamed bounds the links in a refusal.
const linksNamed = 20

var errLeadsOut = errors.New("a link out of the software")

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

// mend points a link at where jobs see its target, or else does with it what the user chose.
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
	switch l.options.Links {
	case "":
		return fmt.Errorf("%s is %w, to %s", link.Local, errLeadsOut, target)
	case KeepLinks:
		if !path.IsAbs(string(link.GetTarget())) {
			link.Target = []byte(target)
		}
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
	return l.checkShared(link, target)
}

// checkShared refuses what a link has brought, if only its owner may read it and the software is for others too.
func (l linker) checkShared(link entry, target string) error {
	if l.options.Private {
		return nil
	}
	return filepath.WalkDir(target, func(local string, e fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := e.Info()
		if err == nil && info.Mode()&0o044 == 0 {
			return fmt.Errorf("the link %s would share %s, which only its owner may read: remove the link, or add --private", link.Local, local)
		}
		return err
	})
}
