package condor

import (
	_ "embed"
	"example.org/tess/internal/syntax/cmdline"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// Runner is the shell script that every job runs, with the job's entry of [Plan.Scripts] as its
// argument. It must be sent under the name RunnerPath.
//
//go:embed run.sh
var Runner string

const (
	// RunnerPath is where the Runner must be in a job's directory.
	RunnerPath = ".condor/run.sh"
	// Output is the folder in which a job leaves what HTCondor would have brought back.
	Output = "files"

	// HereDir holds the inputs under their paths from where the task was submitted, and RootDir the others under their whole paths.
	HereDir = sentDir + "here/"
	RootDir = sentDir + "root/"
	// NamelessPath is among the files of a task from the first releases, which sent inputs under numbers.
	NamelessPath = ".condor/sent/0"

	sentDir = ".condor/in/"
)

// Plan is what a task needs in order to run the jobs of a submit file.
type Plan struct {
	Scripts []string          // by job
	Send    map[string]string // local path by name in the job's directory
	dir     string            // the submit directory
}

// Plan checks that the jobs' local files exist, and writes each job as a line for the [Runner].
// A file that several jobs use is sent once.
func (f *File) Plan(dir string) (*Plan, error) {
	plan := &Plan{Send: map[string]string{}, dir: dir}
	for i, job := range f.Jobs {
		script, err := plan.script(job)
		if err != nil {
			return nil, fmt.Errorf("job %d: %w", i, err)
		}
		plan.Scripts = append(plan.Scripts, script)
	}
	return plan, nil
}

func (p *Plan) script(job Job) (string, error) {
	inputs, stdin := job.inputs, os.DevNull
	if job.stdin != "" && job.stdin != stdin {
		inputs, stdin = append(slices.Clip(inputs), job.stdin), "./"+job.arrivesAs(job.stdin)
	}
	command := []string{job.executable}
	switch {
	case job.shell != "":
		command = []string{"sh", "-c", job.shell}
	case !job.installed:
		// HTCondor looks for the executable in the submit directory, whatever initialdir says.
		inputs = append(slices.Clip(inputs), within(p.dir, job.executable))
		command[0] = "./" + filepath.Base(job.executable)
	}
	lines, err := p.bring(job, inputs)
	if err != nil {
		return "", err
	}
	if job.shell == "" && !job.installed {
		lines = append(lines, []string{"chmod", "+x", command[0]})
	}
	if len(job.env) > 0 {
		command = slices.Concat([]string{"env", "--"}, job.env, command)
	}
	kept := keptNames(job)
	lines = append(lines, slices.Concat([]string{"run", stdin, kept[job.stdout], kept[job.stderr]}, command, job.args))
	if !job.listsOutputs {
		lines = append(lines, []string{"keep_new"})
	}
	remaps := maps.Clone(job.remaps)
	for _, output := range job.outputs {
		if strings.HasSuffix(output, "/") && !job.keepPaths {
			lines = append(lines, []string{"keep", output + ".", "."})
			continue
		}
		name := job.arrivesAs(output)
		lines = append(lines, []string{"keep", output, name})
		for _, from := range []string{output, name} {
			if to, ok := job.remaps[from]; ok { // at once, since a later output may have the same last name
				lines = append(lines, []string{"remap", name, kept[to]})
				delete(remaps, from)
				break
			}
		}
	}
	for _, from := range slices.Sorted(maps.Keys(remaps)) {
		lines = append(lines, []string{"remap", job.arrivesAs(from), kept[remaps[from]]})
	}
	return shellText(lines), nil
}

// arrivesAs is the name that a transferred file has on the other side.
func (j Job) arrivesAs(name string) string {
	if j.keepPaths && filepath.IsLocal(name) {
		return path.Clean(name)
	}
	return path.Base(name)
}

// bring returns the lines that put a job's inputs in its directory.
func (p *Plan) bring(job Job, inputs []string) (lines [][]string, err error) {
	sources := map[string]string{}
	for _, input := range inputs {
		local := within(job.dir, input)
		sent := sentName(p.dir, local)
		if _, known := p.Send[sentDir+sent]; !known {
			if _, err := os.Stat(local); err != nil {
				return nil, err
			}
			p.Send[sentDir+sent] = local
		}
		switch name := job.arrivesAs(input); {
		case strings.HasSuffix(input, "/") && job.keepPaths && filepath.IsLocal(input):
			lines = append(lines, []string{"bring", sent + "/.", name + "/"})
		case strings.HasSuffix(input, "/"):
			lines = append(lines, []string{"bring", sent + "/.", "."})
		case sources[name] == "":
			sources[name], lines = local, append(lines, []string{"bring", sent, name})
		case sources[name] != local:
			return nil, fmt.Errorf("%s and %s would both arrive as %s: rename one, or set preserve_relative_paths", sources[name], local, name)
		}
	}
	return lines, nil
}

// sentName is where a local file travels in sentDir.
func sentName(dir, local string) string {
	if relative, err := filepath.Rel(dir, local); err == nil && filepath.IsLocal(relative) {
		return path.Join("here", relative)
	}
	return path.Join("root", local)
}

// keptNames says where within the Output folder each file goes that HTCondor would write at a path that the job names.
// One outside the job's folder keeps its last element if no other has that, and else its whole path.
func keptNames(job Job) map[string]string {
	paths := slices.AppendSeq([]string{job.stdout, job.stderr}, maps.Values(job.remaps))
	paths = slices.DeleteFunc(paths, func(name string) bool { return name == "" })
	takers := map[string]map[string]bool{}
	for _, name := range slices.Concat(paths, job.outputs) {
		if takers[path.Base(name)] == nil {
			takers[path.Base(name)] = map[string]bool{}
		}
		if _, moves := job.remaps[name]; !moves {
			takers[path.Base(name)][within(job.dir, name)] = true
		}
	}
	kept := map[string]string{}
	for _, name := range paths {
		switch {
		case name == os.DevNull:
		case filepath.IsLocal(name):
			kept[name] = path.Clean(name)
		case len(takers[path.Base(name)]) > 1:
			kept[name] = strings.TrimPrefix(within(job.dir, name), "/")
		default:
			kept[name] = path.Base(name)
		}
	}
	return kept
}

// shellText quotes the words. It also parts each brace from what follows, or tess would see placeholders.
func shellText(lines [][]string) string {
	commands := make([]string, len(lines))
	for i, words := range lines {
		quoted := make([]string, len(words))
		for j, word := range words {
			parts := strings.Split(word, cluster)
			for k, part := range parts {
				pieces := strings.SplitAfter(part, "{")
				for l, piece := range pieces {
					pieces[l] = cmdline.Quote(piece)
				}
				parts[k] = strings.Join(pieces, "")
			}
			quoted[j] = strings.Join(parts, `"$TESS_TASK"`)
		}
		commands[i] = strings.Join(quoted, " ")
	}
	return strings.Join(commands, "; ")
}
