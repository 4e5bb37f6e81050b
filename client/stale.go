package client

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"example.org/tess/internal/data/filetree"
)

// checkFolders refuses a new file that would turn one of the task's links or files into a folder, and so hide what a link leads to.
func (r *resending) checkFolders() error {
	for name, f := range r.files {
		if above := r.blocks(name); above != "" && !r.replaces(above) {
			return fmt.Errorf("the task has %s as a file or a link, so it cannot hold %s: send the whole folder", above, f.Path)
		}
	}
	return nil
}

// blocks returns the file or link that stands where a name needs a folder, if any does.
func (s *sentFiles) blocks(name string) string {
	for above := path.Dir(name); above != "." && above != "/"; above = path.Dir(above) {
		if s.has(above) && !s.isFolder(above) {
			return above
		}
	}
	return ""
}

// checkCopies refuses a changed file if the jobs may go on reading its old version under another name. Such a copy has the same origin.
// If its own is not known here, it has the old contents and date, or else a name in which that of a new file ends.
func (r *resending) checkCopies(incoming *tree) error {
	stays := func(name string) bool {
		return r.has(name) && r.entries[name].IsFile() && r.sees(name) && !incoming.covers(name)
	}
	alike := map[string][]string{} // by origin, or else by contents
	for _, name := range slices.Sorted(maps.Keys(r.entries)) {
		if key := string(r.entries[name].GetOrigin()); stays(name) {
			if !r.origins.found[name] {
				key = r.contents(name, true)
			}
			alike[key] = append(alike[key], name)
		}
	}
	for _, e := range incoming.sorted() {
		root := r.rootOf(e.Path())
		if !e.IsFile() || r.named[root] {
			continue
		}
		copies := slices.Concat(alike[string(r.entries[e.Path()].GetOrigin())], alike[r.contents(e.Path(), true)])
		for _, end, more := strings.Cut(e.Path(), "/"); more && !r.has(e.Path()); _, end, more = strings.Cut(end, "/") {
			if stays(end) && !r.origins.found[end] {
				copies = append(copies, end)
			}
		}
		for _, other := range copies {
			if !e.isAs(r.entries[other]) {
				return fmt.Errorf("the task's %s may be a copy of %s: add --send-as %[1]s=%[3]s to replace it too, or give --send-as %[4]s=%[5]s to leave it",
					other, e.Path(), e.Local, root, r.files[root].Path)
			}
		}
	}
	return nil
}

// checkMapped refuses new Python code for a task of tess.map, whose jobs would not run it.
func (r *resending) checkMapped(incoming *tree) error {
	if !slices.ContainsFunc(r.command, func(word string) bool { return strings.Contains(word, "tess-map.pyz") }) {
		return nil
	}
	for _, e := range incoming.sorted() {
		if strings.HasSuffix(e.Path(), ".py") && !e.isAs(r.entries[e.Path()]) {
			return fmt.Errorf("this task is one of tess.map, which took its code and values together from the session that called it, "+
				"so a new %s would not be run: call tess.map again", e.Path())
		}
	}
	return nil
}

// isAs reports whether a local file is a sent one. Only its size and date tell.
func (e entry) isAs(sent *filetree.Entry) bool {
	return sent != nil && sent.Size() == e.size && sent.GetModifiedNs() == e.ModifiedNs
}
