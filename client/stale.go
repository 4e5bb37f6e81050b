package client

import (
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/syntax/condor"
)

// replaces reports whether a name is, or lies in, one of the new files and folders.
func (r *resending) replaces(name string) bool {
	return slices.ContainsFunc(r.files, func(f File) bool {
		if f.Name == "." {
			first, _, _ := strings.Cut(name, "/")
			_, err := os.Lstat(localpath.From(f.Path, first))
			return err == nil
		}
		return strings.HasPrefix(name+"/", f.Name+"/")
	})
}

// checkFolders refuses a new file that would turn one of the task's links or files into a folder, and so hide what a link leads to.
func (r *resending) checkFolders() error {
	for _, f := range r.files {
		for folder := path.Dir(f.Name); folder != "." && folder != "/"; folder = path.Dir(folder) {
			if !r.has(folder) || r.isFolder(folder) || r.replaces(folder) {
				continue
			}
			if target := string(r.entries[folder].GetTarget()); target != "" {
				return fmt.Errorf("the task has %s as a link to %s: say where %s belongs, as in --send-as %s=%[3]s",
					folder, target, f.Path, path.Join(path.Dir(folder), target, f.Name[len(folder):]))
			}
			return fmt.Errorf("the task has %s as a file, so it cannot hold %s: send the whole folder", folder, f.Path)
		}
	}
	return nil
}

// checkLinkedFolders refuses a new link to one of the task's folders that stays, if the jobs would not find there what is here.
func (r *resending) checkLinkedFolders(incoming *tree) error {
	both := overlay{r.entries, incoming}
	for _, link := range incoming.sorted() {
		if link.GetTarget() == nil {
			continue
		}
		name, end := both.resolve(link.Path())
		if end.GetKind() == filetree.Entry_KIND_FOLDER && !incoming.covers(name) && !r.isAsHere(both, link.Path(), link.Local, map[[2]string]bool{}) {
			return fmt.Errorf("%s is a link to the task's %s, which has changed too: add --send-as %[2]s=%s", link.Local, name, physical(link.Local))
		}
	}
	return nil
}

// isAsHere reports whether a job finds under a name what a local path leads to.
func (r *resending) isAsHere(both overlay, name, local string, seen map[[2]string]bool) bool {
	there := string(both.at(name).GetTarget())
	name, e := both.resolve(name)
	info, err := os.Stat(local)
	pair := [2]string{name, physical(local)}
	switch here, _ := os.Readlink(local); {
	case err != nil || path.IsAbs(name): // only the grid's machines can tell where it leads
		return here != "" && here == there
	case seen[pair]:
		return true
	case e == nil || info.IsDir() != (e.GetKind() == filetree.Entry_KIND_FOLDER):
		return false
	case !info.IsDir():
		return both.incoming.has(name) || r.isAsSent(name, info.Size(), info.ModTime().UnixNano())
	}
	seen[pair] = true
	for other := range r.entries {
		if path.Dir(other) == name && !both.incoming.covers(other) {
			if _, err := os.Lstat(localpath.From(local, path.Base(other))); err != nil {
				return false
			}
		}
	}
	children, err := os.ReadDir(local)
	return err == nil && !slices.ContainsFunc(children, func(child os.DirEntry) bool {
		return child.Name() != "__pycache__" && !r.isAsHere(both, path.Join(name, child.Name()), localpath.From(local, child.Name()), seen)
	})
}

// An overlay is the files that a job would get.
type overlay struct {
	earlier  map[string]*filetree.Entry
	incoming *tree
}

func (o overlay) at(name string) *filetree.Entry {
	if o.incoming.covers(name) {
		return o.incoming.entries[name].Entry
	}
	return o.earlier[name]
}

// resolve follows the links in a name. It returns no entry if there is none, and an absolute name for one that leads out.
func (o overlay) resolve(name string) (at string, _ *filetree.Entry) {
	for hops := 0; name != "" && hops < 40; {
		var first string
		first, name, _ = strings.Cut(name, "/")
		next := path.Join(at, first)
		switch target := string(o.at(next).GetTarget()); {
		case target == "":
			at = next
		case path.IsAbs(target):
			return target, nil
		default:
			name, hops = target+"/"+name, hops+1
		}
	}
	return at, o.at(at)
}

// checkCopies refuses a new file or folder if the task may have been sent one of its changed files under another name too,
// which the jobs would go on reading. That is so unless the other has a local source of its own. It is so in any case
// if the command spells out a longer path to it, since a submission sends such a path under both names.
func (r *resending) checkCopies(f File, spelt func(name string) bool) error {
	incoming := &tree{limits: sendLimits(), links: keepInnerLinks}
	if err := incoming.addAll([]File{f}); err != nil {
		return err
	}
	left := map[string][]string{} // the files that stay, by contents and date
	for _, name := range slices.Sorted(maps.Keys(r.entries)) {
		if r.entries[name].IsFile() && !r.replaces(name) {
			key := r.contents(name, true)
			left[key] = append(left[key], name)
		}
	}
	for _, e := range incoming.sorted() {
		if !e.IsFile() {
			continue
		}
		name := e.Path()
		first, _, _ := strings.Cut(name, "/")
		for _, other := range r.formerCopies(e, left) {
			above, longer := strings.CutSuffix(other, "/"+name)
			if longer && spelt(above+"/"+first) || !r.hasOwnSource(other, e.Local) {
				return fmt.Errorf("the task's %s may be a copy of %s: add --send-as %[1]s=%[3]s to replace it too, or give --send-as %[4]s=%[5]s to leave it",
					other, name, e.Local, f.Name, f.Path)
			}
		}
	}
	return nil
}

// formerCopies lists the files among those that stay which may be earlier versions of a new one: those with the contents and date
// of what it replaces, or if it replaces no file, those under an end of its name.
func (r *resending) formerCopies(e entry, left map[string][]string) (names []string) {
	old := e.Path()
	for hops := 0; r.entries[old].GetTarget() != nil && hops < 40; hops++ {
		old = path.Join(path.Dir(old), string(r.entries[old].GetTarget()))
	}
	if r.has(old) && r.entries[old].IsFile() {
		names = left[r.contents(old, true)]
	} else {
		for _, end, found := strings.Cut(e.Path(), "/"); found; _, end, found = strings.Cut(end, "/") {
			if r.has(end) && r.entries[end].IsFile() && !r.replaces(end) {
				names = append(names, end)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return r.isAsSent(name, e.size, e.ModifiedNs) })
}

// isAsSent reports whether a local file is a sent one. Only its size and date tell.
func (r *resending) isAsSent(name string, size, modifiedNs int64) bool {
	return size == r.entries[name].Size() && modifiedNs == r.entries[name].GetModifiedNs()
}

// hasOwnSource reports whether a sent file lies unchanged under its name in the working folder, or in one above another file.
func (r *resending) hasOwnSource(name, other string) bool {
	local := strings.TrimPrefix(strings.TrimPrefix(name, condor.HereDir), condor.RootDir)
	folders := []string{"."}
	for folder, _ := localpath.Abs(other); filepath.Dir(folder) != folder; folders = append(folders, folder) {
		folder = filepath.Dir(folder)
	}
	return slices.ContainsFunc(folders, func(folder string) bool {
		info, err := os.Stat(filepath.Join(folder, local))
		return err == nil && r.isAsSent(name, info.Size(), info.ModTime().UnixNano())
	})
}
