package client

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"example.org/tess/internal/syntax/condor"
)

// isInput reports whether a name is among the inputs of a submit file. Each job gets only some of those, so a link's target may stay behind.
func isInput(name string) bool { return strings.HasPrefix(name, path.Dir(condor.RunnerPath)+"/") }

// listLinks finds the folders among those inputs that were copied in place of a link to another, and lists them
// for the runner. That makes each a link again in the jobs that get both.
func (t *tree) listLinks() {
	targets, copies := map[string]string{}, []entry{}
	inCopy := map[string]bool{}
	for _, e := range t.sorted() {
		if !e.isFolder() || !isInput(e.Path()) {
			continue
		}
		name, above := e.Path(), path.Dir(e.Path())
		info, err := os.Lstat(e.Local)
		// An input that is itself named by way of a link is none.
		if err == nil && info.Mode().Type() == fs.ModeSymlink && (t.has(above) || t.earlier[above].GetOrigin() != nil) {
			copies, inCopy[name] = append(copies, e), true
		} else if inCopy[name] = inCopy[above]; !inCopy[name] {
			targets[physical(e.Local)] = name
		}
	}
	links := map[string]string{}
	for name, e := range t.earlier {
		if e.GetSameAs() != nil && !t.covers(name) {
			links[name] = string(e.GetSameAs())
		}
	}
	for _, e := range copies {
		if target, found := targets[physical(e.Local)]; found {
			e.SameAs, links[e.Path()] = []byte(target), target
		}
	}
	if len(links) > 0 || t.earlier[condor.LinksPath] != nil {
		var text strings.Builder
		for _, name := range slices.Sorted(maps.Keys(links)) {
			text.WriteString(condor.LinkLine(name, links[name]))
		}
		t.entries[condor.LinksPath] = dataEntry(condor.LinksPath, false, []byte(text.String()), undated())
	}
}
