package client

import (
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/platform/localpath"
)

// spreadMark stands in an origin between a folder whose contents were sent, and one of those.
const spreadMark = "/./"

// record notes in each entry the local path that it is read from.
func (t *tree) record(files []File) error {
	spread := map[string]bool{}
	for _, f := range files {
		spread[localpath.Clean(f.Path)] = spread[localpath.Clean(f.Path)] || f.name() == "."
	}
	for name, e := range t.entries {
		if e.Local == "" {
			continue
		}
		abs, err := localpath.Abs(e.Local)
		if err != nil {
			return err
		}
		if name == filepath.Base(e.Local) && spread[filepath.Dir(localpath.Clean(e.Local))] {
			abs = filepath.Dir(abs) + spreadMark + name
		}
		e.Origin = []byte(abs)
	}
	return nil
}

// An origin is a local file or folder that one of a task's was read from, as it lies here now.
type origin struct {
	name, local string
	slot        string // local, with no link above it
	real        string // with no link at all
}

// origins finds a task's files and folders by their local paths. Its links have none: they lead to others, which do.
type origins struct {
	all     []origin            // in the order of real
	folders map[string][]origin // by real
	found   map[string]bool     // by name, whether the one that was recorded is here
	real    map[string]string
}

func newOrigins() *origins {
	return &origins{folders: map[string][]origin{}, found: map[string]bool{}, real: map[string]string{"/": "/"}}
}

// add looks up where each entry lies here. at gives a full path, or "".
func (o *origins) add(entries map[string]*filetree.Entry, at func(*filetree.Entry) string) {
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		e := entries[name]
		local := at(e)
		if folder, _, spread := strings.Cut(local, spreadMark); spread {
			o.addOne(".", folder+"/", true)
		}
		if local != "" && e.GetKind() != filetree.Entry_KIND_LINK {
			o.found[name] = o.addOne(name, local, !e.IsFile()) && local == string(e.GetOrigin()) || o.found[name]
		}
	}
	slices.SortStableFunc(o.all, func(a, b origin) int { return strings.Compare(a.real+"/", b.real+"/") })
}

func (o *origins) addOne(name, local string, folder bool) (added bool) {
	local = filepath.Clean(local)
	one := origin{name, local, o.slot(local), o.physical(local)}
	if one.real == "" || !filepath.IsAbs(local) || slices.Contains(o.folders[one.real], one) {
		return false
	}
	o.all = append(o.all, one)
	if folder {
		o.folders[one.real] = append(o.folders[one.real], one)
	}
	return true
}

func (o *origins) slot(abs string) string {
	return filepath.Join(o.physical(filepath.Dir(abs)), filepath.Base(abs))
}

// physical is the function of that name, for a full path, with one call to the kernel for most.
func (o *origins) physical(abs string) string {
	resolved, known := o.real[abs]
	if known || !filepath.IsAbs(abs) {
		return resolved
	}
	if info, err := os.Lstat(abs); err == nil && info.Mode().Type() == os.ModeSymlink {
		resolved = physical(abs)
	} else if err == nil {
		resolved = o.slot(abs)
	}
	o.real[abs] = resolved
	return resolved
}

// within lists those that lie at or below a path with no link in it, each folder before what it holds.
func (o *origins) within(real string) []origin {
	prefix := strings.TrimSuffix(real, "/") + "/"
	first, _ := slices.BinarySearchFunc(o.all, prefix, func(one origin, prefix string) int { return strings.Compare(one.real+"/", prefix) })
	end := first
	for end < len(o.all) && strings.HasPrefix(o.all[end].real+"/", prefix) {
		end++
	}
	return o.all[first:end]
}

// names lists those that a path with no link above it has in the task's folders, whether the task has them yet or not.
func (o *origins) names(slot string) (names []string) {
	for dir := slot; dir != filepath.Dir(dir); {
		dir = filepath.Dir(dir)
		for _, folder := range o.folders[dir] {
			names = append(names, path.Join(folder.name, strings.TrimPrefix(slot, dir)))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
