package condor

import (
	_ "embed"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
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
)

// Plan is what a task needs in order to run the jobs of a submit file.
type Plan struct {
	Scripts []string          // by job
	Send    map[string]string // local path by name in the job's directory
	sent    map[string]string // number by local path
}

// Plan checks that the jobs' local files exist, and writes each job as a line for the [Runner].
// A file that several jobs use is sent once.
func (f *File) Plan(dir string) (*Plan, error) {
	plan := &Plan{Send: map[string]string{}, sent: map[string]string{}}
	for i, job := range f.Jobs {
		script, err := plan.script(job, dir)
		if err != nil {
			return nil, fmt.Errorf("job %d: %w", i, err)
		}
		plan.Scripts = append(plan.Scripts, script)
	}
	return plan, nil
}

func (p *Plan) script(job Job, dir string) (string, error) {
	var lines [][]string
	inputs, stdin := job.inputs, "/dev/null"
	if job.stdin != "" && job.stdin != stdin {
		inputs, stdin = append(slices.Clip(inputs), job.stdin), "./"+filepath.Base(job.stdin)
	}
	command := []string{job.executable}
	switch {
	case job.shell != "":
		command = []string{"sh", "-c", job.shell}
	case !job.installed:
		// HTCondor looks for the executable in the submit directory, whatever initialdir says.
		inputs = append(slices.Clip(inputs), within(dir, job.executable))
		command[0] = "./" + filepath.Base(job.executable)
	}
	for _, input := range inputs {
		local := within(job.dir, input)
		number, err := p.send(local)
		if err != nil {
			return "", err
		}
		if strings.HasSuffix(input, "/") {
			lines = append(lines, []string{"bring", number + "/.", "."})
		} else {
			lines = append(lines, []string{"bring", number, filepath.Base(local)})
		}
	}
	if job.shell == "" && !job.installed {
		lines = append(lines, []string{"chmod", "+x", command[0]})
	}
	if len(job.env) > 0 {
		command = slices.Concat([]string{"env", "--"}, job.env, command)
	}
	lines = append(lines, slices.Concat([]string{"run", stdin, keptName(job.stdout), keptName(job.stderr)}, command, job.args))
	if !job.listsOutputs {
		lines = append(lines, []string{"keep_new"})
	}
	for _, output := range job.outputs {
		if strings.HasSuffix(output, "/") {
			lines = append(lines, []string{"keep", output + ".", "."})
		} else {
			lines = append(lines, []string{"keep", output, path.Base(output)})
		}
	}
	for _, from := range slices.Sorted(maps.Keys(job.remaps)) {
		lines = append(lines, []string{"remap", path.Base(from), keptName(job.remaps[from])})
	}
	return shellText(lines), nil
}

func (p *Plan) send(local string) (string, error) {
	if number, ok := p.sent[local]; ok {
		return number, nil
	}
	if _, err := os.Stat(local); err != nil {
		return "", err
	}
	number := strconv.Itoa(len(p.sent))
	p.sent[local], p.Send[".condor/sent/"+number] = number, local
	return number, nil
}

// keptName is where a file that HTCondor would write at name goes within the Output folder.
func keptName(name string) string {
	switch {
	case name == "" || name == os.DevNull:
		return ""
	case filepath.IsLocal(name):
		return path.Clean(name)
	}
	return path.Base(name)
}

var plainWord = regexp.MustCompile(`^[\w./+=,:-]+$`)

// shellText quotes the words. It also breaks up braces, which tess would take for placeholders.
func shellText(lines [][]string) string {
	quoter := strings.NewReplacer("'", `'\''`, "{", "{''", cluster, `'"$TESS_TASK"'`)
	var text strings.Builder
	for i, words := range lines {
		if i > 0 {
			text.WriteString("; ")
		}
		text.WriteString(words[0])
		for _, word := range words[1:] {
			if !plainWord.MatchString(word) {
				word = "'" + quoter.Replace(word) + "'"
			}
			text.WriteString(" " + word)
		}
	}
	return text.String()
}
