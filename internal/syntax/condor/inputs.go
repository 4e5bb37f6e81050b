package condor

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

const filesPerCopy = 200

// bring returns the lines that put a job's inputs in its directory, and a local path for each name that they take at its top.
func (p *Plan) bring(job Job, inputs []string) (lines [][]string, arrivals map[string]string, err error) {
	sources, arrivals := map[string]string{}, map[string]string{}
	for _, input := range inputs {
		local := within(job.dir, input)
		sent := sentName(p.dir, local)
		if _, known := p.Send[sentDir+sent]; !known {
			info, err := os.Stat(local)
			if err != nil {
				return nil, nil, err
			}
			p.Send[sentDir+sent], p.folders[sentDir+sent] = local, info.IsDir()
		}
		name, way := job.arrivesAs(input), byName
		switch {
		case name == "." || strings.HasSuffix(input, "/") && (!job.keepPaths || !filepath.IsLocal(input)):
			name, way = ".", byContents
		case sources[name] == local:
			continue
		case sources[name] != "":
			return nil, nil, fmt.Errorf("%s and %s would both arrive as %s: rename one, or set preserve_relative_paths", sources[name], local, name)
		}
		sources[name], p.ways[mark{sentDir + sent, way}] = local, true
		switch last := len(lines) - 1; {
		case p.folders[sentDir+sent] || name != path.Base(sent):
			lines = append(lines, []string{"bring", sent, name})
		case last >= 0 && lines[last][0] == "bring_files" && len(lines[last]) <= filesPerCopy:
			lines[last] = append(lines[last], sent)
		default:
			lines = append(lines, []string{"bring_files", sent})
		}
		if err := addArrivals(arrivals, local, name); err != nil {
			return nil, nil, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(p.options.Sent)) {
		if sent, input := p.options.Sent[name], arrivals[name]; input != "" && !sameFile(sent, input) {
			return nil, nil, fmt.Errorf("the input %s and --send %s would both arrive as %s: rename one", input, sent, name)
		}
	}
	return lines, arrivals, nil
}

// addArrivals notes the names that an input takes at the top of a job's directory.
func addArrivals(arrivals map[string]string, local, name string) error {
	if name != "." {
		for range strings.Count(name, "/") {
			local = filepath.Dir(local)
		}
		arrivals[topOf(name)] = local
		return nil
	}
	children, err := os.ReadDir(local)
	for _, child := range children {
		arrivals[child.Name()] = filepath.Join(local, child.Name())
	}
	return err
}

func sameFile(one, other string) bool {
	a, _ := os.Stat(one)
	b, _ := os.Stat(other)
	return os.SameFile(a, b)
}

// sentName is where a local file travels in sentDir.
func sentName(dir, local string) string {
	if relative, err := filepath.Rel(dir, local); err == nil && filepath.IsLocal(relative) {
		return path.Join("here", relative)
	}
	return path.Join("root", local)
}

// The sent files alone do not show whether jobs get a folder, its contents, or single files from it. So an empty file
// marks each input that is a folder or lies in one that is. Any other file arrives by its name.
const (
	marksDir   = ".condor/marks/"
	marksKnown = marksDir + "known"

	byName     = "name"
	byContents = "contents"
)

type mark struct{ sent, way string }

func (m mark) file() string {
	return fmt.Sprintf("%s%s-%x", marksDir, m.way, sha256.Sum256([]byte(m.sent)))
}

func (p *Plan) addMarks() {
	p.Data[marksKnown] = ""
	for m := range p.ways {
		for name := m.sent; name != "."; name = path.Dir(name) {
			if p.folders[name] {
				p.Data[m.file()] = ""
				break
			}
		}
	}
}

// Transfers tells how the inputs of a task reach its jobs. It reports whether the task was sent a name.
type Transfers func(name string) bool

// Known is false for a task from a release that did not record this.
func (has Transfers) Known() bool { return has(marksKnown) }

// InFolder reports whether jobs get a sent name as a part of a folder that they transfer.
func (has Transfers) InFolder(name string) bool {
	for name = path.Dir(name); name != "."; name = path.Dir(name) {
		if has(mark{name, byName}.file()) || has(mark{name, byContents}.file()) {
			return true
		}
	}
	return false
}

// AtTop reports whether some job may get a sent name at the top of its directory, under its last element.
func (has Transfers) AtTop(name string, folder bool) bool {
	switch {
	case !strings.HasPrefix(name, sentDir):
		return !strings.Contains(name, "/")
	case !has.Known():
		return true
	}
	return has(mark{name, byName}.file()) || has(mark{path.Dir(name), byContents}.file()) || has(name) && !folder && !has.InFolder(name)
}
