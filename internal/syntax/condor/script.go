package condor

import (
	"crypto/sha256"
	_ "embed"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"example.org/tess/internal/syntax/cmdline"
)

// runner is the shell script that every job runs, with the job's entry of [Plan.Scripts] as its argument.
//
//go:embed run.sh
var runner string

const (
	// RunnerPath is where the runner is in a job's directory.
	RunnerPath = ".condor/run.sh"
	// Output is the folder in which a job leaves what HTCondor would have brought back.
	Output = "files"

	// HereDir holds the inputs under their paths from where the task was submitted, and RootDir the others under their whole paths.
	HereDir = sentDir + "here/"
	RootDir = sentDir + "root/"
	// LinksPath, if it is sent, lists the links among the inputs; see [LinkLine].
	LinksPath = ".condor/links"
	// NamelessPath is among the files of a task from the first releases, which sent inputs under numbers.
	NamelessPath = ".condor/sent/0"

	sentDir  = ".condor/in/"
	linesDir = ".condor/lines/"

	// Linux takes 128 KiB in one argument, so a longer part of a job's script than this travels as a file.
	maxLines = 16 << 10
	// variableMark is on both sides of the name of a variable of the runner's. Text files cannot contain it.
	variableMark = "\x00"
)

// Options is what the command line adds to a submit file.
type Options struct {
	Env   []string          // NAME=VALUE, which win over the file's
	Sent  map[string]string // local path by name, of what every job gets
	Image bool
}

// Plan is what a task needs in order to run the jobs of a submit file.
type Plan struct {
	Scripts []string          // by job
	Send    map[string]string // local path by name in the job's directory
	Data    map[string]string // contents by name, of the other files to send

	options Options
	dir     string          // the submit directory
	folders map[string]bool // by sent name, whether an input is one
	private map[string]bool // and whether it is a file that only its owner may use
}

// Command is the task's command, to which each job adds its script.
func Command() []string { return []string{shell, RunnerPath} }

const shell = "/bin/sh"

// Plan checks that the jobs' local files exist, and writes each job as a line for the runner.
// A file that several jobs use is sent once.
func (f *File) Plan(dir string, options Options) (*Plan, error) {
	plan := &Plan{
		Send: map[string]string{}, Data: map[string]string{RunnerPath: runner},
		options: options, dir: dir, folders: map[string]bool{}, private: map[string]bool{},
	}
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
	sendsExecutable := job.shell == "" && !job.installed
	if sendsExecutable { // HTCondor looks for it in the submit directory, whatever initialdir says
		inputs = append(slices.Clip(inputs), within(p.dir, job.executable))
	}
	bring, arrivals, err := p.bring(job, inputs)
	if err != nil {
		return "", err
	}
	command, err := p.command(job, arrivals)
	if err != nil {
		return "", err
	}
	run := [][]string{{"ready", fmt.Sprint(job.process)}}
	if sendsExecutable {
		run = append(run, []string{"chmod", "+x", command[0]})
	}
	kept := keptNames(job)
	run = append(run, slices.Concat([]string{"run", stdin, kept[job.stdout], kept[job.stderr]}, p.launch(job, command)))
	var parts []string
	for _, lines := range [][][]string{bring, run, keepLines(job, kept)} {
		if len(lines) > 0 {
			parts = append(parts, p.shorten(shellText(lines)))
		}
	}
	return strings.Join(parts, "; "), nil
}

// command is the job's program and arguments. arrivals is what its directory holds at the top.
func (p *Plan) command(job Job, arrivals map[string]string) ([]string, error) {
	const scratch = variableMark + "_tess_own" + variableMark + "/work/" // a script may find its files by its own path
	program := job.executable
	switch top := topOf(program); {
	case job.shell != "":
		return []string{shell, "-c", job.shell}, nil
	case !job.installed:
		program = scratch + filepath.Base(program)
	case filepath.IsAbs(program):
	case arrivals[top] != "" || p.options.Sent[top] != "":
		program = scratch + path.Clean(program)
	case top != program || job.Image == "" && !p.options.Image: // in a container, HTCondor searches PATH
		return nil, fmt.Errorf("%s: executable: with transfer_executable = false, HTCondor looks for %s among the job's inputs, and it is none of them: "+
			"transfer it, give its absolute path, or run it with shell = to search PATH", job.place, program)
	}
	return append([]string{program}, job.args...), nil
}

// launch puts the job's environment before its command. It repeats the command line's variables, since a shell
// drops or resets some on the way. PATH is left to the runner, because the pilot may have added software to it.
func (p *Plan) launch(job Job, command []string) []string {
	env := withSettings(job.env, p.options.Env)
	env = slices.DeleteFunc(env, func(setting string) bool {
		return strings.HasPrefix(setting, "PATH=") && slices.Contains(p.options.Env, setting)
	})
	if len(env) == 0 {
		return command
	}
	if strings.Contains(command[0], "=") { // which env would take for a variable
		command = append([]string{variableMark + "_tess_nice" + variableMark, "-n", "0"}, command...)
	}
	return slices.Concat([]string{variableMark + "_tess_env" + variableMark, "--"}, env, command)
}

// keepLines returns the lines that bring a job's outputs back. Each is remapped by itself, since a later one may have the same name.
func keepLines(job Job, kept map[string]string) (lines [][]string) {
	sources := slices.Sorted(maps.Keys(job.remaps))
	slices.Reverse(sources) // the rule for a file comes before that for its folder
	remap := func(name string) {
		for _, from := range sources {
			if filepath.IsLocal(from) && from != "." && (name == "." || holds(name, from) || holds(from, name)) {
				lines = append(lines, []string{"remap", from, kept[job.remaps[from]]})
			}
		}
	}
	if !job.listsOutputs {
		lines = append(lines, []string{"take_new"})
		remap(".")
		return append(lines, []string{"keep"})
	}
	for _, output := range job.outputs {
		name, listed := job.arrivesAs(output), path.Clean(output)
		from := output
		if !path.IsAbs(from) {
			from = "./" + from
		}
		if strings.HasSuffix(output, "/") && !job.keepPaths {
			name = "."
		}
		lines = append(lines, []string{"take", from, name})
		// A rule may also name an output as it is listed, unless something else arrives there.
		if to := job.remaps[listed]; to != "" && name != listed && name != "." &&
			!slices.ContainsFunc(job.outputs, func(other string) bool { return holds(job.arrivesAs(other), listed) && !strings.HasSuffix(other, "/") }) {
			lines = append(lines, []string{"remap", name, kept[to]})
		} else {
			remap(name)
		}
		lines = append(lines, []string{"keep"})
	}
	return lines
}

// holds reports whether a path is a folder's own or lies in it.
func holds(folder, name string) bool { return strings.HasPrefix(name+"/", folder+"/") }

func topOf(name string) string {
	top, _, _ := strings.Cut(path.Clean(name), "/")
	return top
}

// arrivesAs is the name that a transferred file has on the other side.
func (j Job) arrivesAs(name string) string {
	if j.keepPaths && filepath.IsLocal(name) {
		return path.Clean(name)
	}
	return path.Base(name)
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
		if _, moves := job.remaps[path.Clean(name)]; !moves {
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

// shorten sends a long script as a file, which jobs with the same one share, and returns the line that reads it.
func (p *Plan) shorten(script string) string {
	if len(script) <= maxLines {
		return script
	}
	name := fmt.Sprintf("%x", sha256.Sum256([]byte(script)))
	p.Data[linesDir+name] = script
	return "load " + name
}

// shellText quotes the words. It also parts each brace from what follows, or tess would see placeholders.
func shellText(lines [][]string) string {
	commands := make([]string, len(lines))
	for i, words := range lines {
		quoted := make([]string, len(words))
		for j, word := range words {
			for k, part := range strings.Split(word, variableMark) {
				if k%2 == 1 {
					quoted[j] += `"$` + part + `"`
				} else if part != "" || word == "" {
					for piece := range strings.SplitAfterSeq(part, "{") {
						quoted[j] += cmdline.Quote(piece)
					}
				}
			}
		}
		commands[i] = strings.Join(quoted, " ")
	}
	return strings.Join(commands, "; ")
}

// Retried returns a job's arguments for a retry, in which $(Cluster) must stay the id of the first task.
// Those of a job that is not from a submit file stay as they are.
func Retried(command, args []string, first uint64) []string {
	setting := fmt.Sprintf("TESS_TASK=%d; ", first)
	if len(command) != 2 || command[1] != RunnerPath || len(args) != 1 || strings.HasPrefix(args[0], setting) {
		return args
	}
	return []string{setting + args[0]}
}
