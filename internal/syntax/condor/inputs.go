package condor

import (
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"example.org/tess/internal/syntax/cmdline"
)

const filesPerCopy = 200

// bring returns the lines that put a job's inputs in its directory, and a local path for each name that they take at its top.
func (p *Plan) bring(job Job, inputs []string) (lines [][]string, arrivals map[string]string, err error) {
	sources, arrivals := map[string]string{}, map[string]string{}
	var private []string
	for _, input := range inputs {
		local := within(job.dir, input)
		sent := sentName(p.dir, local)
		if _, known := p.Send[sentDir+sent]; !known {
			info, err := os.Stat(local)
			if err != nil {
				return nil, nil, err
			}
			p.Send[sentDir+sent], p.folders[sentDir+sent] = local, info.IsDir()
			p.private[sent] = info.Mode().IsRegular() && info.Mode().Perm()&0o077 == 0
		}
		name := job.arrivesAs(input)
		switch {
		case name == "." || strings.HasSuffix(input, "/") && (!job.keepPaths || !filepath.IsLocal(input)):
			name = "."
		case sources[name] == local:
			continue
		case sources[name] != "":
			return nil, nil, fmt.Errorf("%s and %s would both arrive as %s: rename one, or set preserve_relative_paths", sources[name], local, name)
		}
		if sources[name] = local; p.private[sent] { // sent files keep no mode, and the users of a key or a proxy insist on theirs
			private = append(private, "./"+name)
		}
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
	for names := range slices.Chunk(private, filesPerCopy) {
		lines = append(lines, append([]string{"chmod", "go="}, names...))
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

// LinkLine is a line of [LinksPath]: the sent folder name is a copy of target, in place of a link to it.
func LinkLine(name, target string) string {
	return cmdline.Join([]string{"link", strings.TrimPrefix(name, sentDir), strings.TrimPrefix(target, sentDir)}) + "\n"
}
