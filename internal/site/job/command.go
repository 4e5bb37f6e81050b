package job

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/cmdline"
	"example.org/tess/internal/glob"
)

// plan is how a job divides into steps: by input if its command has {input}, and each of those by slice.
type plan struct {
	b        *api.Binding
	words    []string
	perInput bool
	slices   int
}

func newPlan(b *api.Binding) plan {
	p := plan{b: b, words: slices.Concat(b.GetProgram().GetCommand(), b.GetArgs()), slices: max(int(b.GetProgram().GetSlices()), 1)}
	p.perInput = api.PerInput(p.words)
	return p
}

func (p plan) steps() int {
	if p.perInput {
		return len(p.b.GetInputs()) * p.slices
	}
	return p.slices
}

// inputs returns the range of the inputs that a step reads.
func (p plan) inputs(step int) (from, to int) {
	if p.perInput {
		return step / p.slices, step/p.slices + 1
	}
	return 0, len(p.b.GetInputs())
}

// during adds to err which step met it, counted from 1, and what that step was given.
func (p plan) during(step int, err error) error {
	var given []string
	if from, to := p.inputs(step); to-from == 1 {
		given = append(given, p.b.GetInputs()[from].GetFile().GetPath())
	}
	if p.slices > 1 {
		given = append(given, fmt.Sprint("slice ", step%p.slices))
	}
	switch {
	case p.steps() > 1:
		return fmt.Errorf("step %d of %d (%s): %w", step+1, p.steps(), strings.Join(given, ", "), err)
	case len(given) > 0:
		return fmt.Errorf("%s: %w", given[0], err)
	}
	return err
}

// placeholders returns those given, and those that are the same throughout the job.
func (p plan) placeholders(more ...cmdline.Value) []cmdline.Value {
	known := append(more, cmdline.Text("{job}", fmt.Sprint(p.b.GetId().GetJob())), cmdline.Text("{dataset}", p.b.GetDataset()), cmdline.Text("{slices}", strconv.Itoa(p.slices)))
	for name, value := range p.b.GetLabels() {
		known = append(known, cmdline.Text("{"+name+"}", value))
	}
	return known
}

func (p plan) slice(step int) cmdline.Value {
	return cmdline.Text("{slice}", strconv.Itoa(step%p.slices))
}

// command returns a step's arguments, given the name by which the program knows each input.
func (p plan) command(step int, input func(int) string) ([]string, error) {
	files := cmdline.Value{Name: "{inputs}", List: true, File: true}
	if p.perInput {
		files = cmdline.Value{Name: "{input}", File: true}
	}
	for i, to := p.inputs(step); i < to; i++ {
		files.Items = append(files.Items, input(i))
	}
	known := []cmdline.Value{files, p.slice(step)}
	if name := p.b.GetProgram().GetResult(); name != "" {
		known = append(known, output(name))
	}
	return fill(p.words, p.placeholders(known...))
}

// outputs returns a step's output patterns.
func (p plan) outputs(step int) []string {
	var patterns []string
	for _, pattern := range p.b.GetProgram().GetOutputs() {
		patterns = append(patterns, cmdline.Replace(pattern, p.placeholders(p.slice(step)), glob.Escape))
	}
	return patterns
}

// merge returns the arguments that make the named file from parts.
func (p plan) merge(name string, parts []string) ([]string, error) {
	return fill(p.b.GetProgram().GetMerge(), p.placeholders(output(name), cmdline.Value{Name: "{parts}", Items: parts, List: true, File: true}))
}

// fill blames the task for a value that its script has no way to take.
func fill(words []string, known []cmdline.Value) ([]string, error) {
	args, err := cmdline.Fill(words, known)
	if err != nil {
		return nil, blame("%v", err)
	}
	return args, nil
}

// output is the file that a merge writes, named so that it cannot be taken for an option.
func output(name string) cmdline.Value {
	if strings.HasPrefix(name, "-") {
		name = "./" + name
	}
	return cmdline.Value{Name: "{output}", Items: []string{name}, File: true}
}

// FirstCommand returns the arguments of a job's first step, with inputs under their paths in the archive.
func FirstCommand(b *api.Binding) ([]string, error) {
	p := newPlan(b)
	if p.steps() == 0 {
		return p.words, nil
	}
	return p.command(0, func(i int) string { return b.GetInputs()[i].GetFile().GetPath() })
}

// environment returns all that a program sees, except the sandbox's HOME and TMPDIR. Later entries win.
func environment(b *api.Binding) []string {
	cores := fmt.Sprint(max(b.GetNeeds().GetResources().GetCores(), 1))
	env := []string{"PATH=/usr/local/bin:/usr/bin:/bin"}
	for _, name := range []string{
		"OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMEXPR_NUM_THREADS", "NUMBA_NUM_THREADS",
		"JULIA_NUM_THREADS", "RAYON_NUM_THREADS", "ROOT_MAX_THREADS", "GOMAXPROCS",
	} {
		env = append(env, name+"="+cores)
	}
	own := b.GetProgram().GetEnv()
	for _, name := range slices.Sorted(maps.Keys(own)) {
		env = append(env, name+"="+own[name])
	}
	id := b.GetId()
	return append(env, "TESS_CORES="+cores, fmt.Sprint("TESS_TASK=", id.GetTask()),
		fmt.Sprint("TESS_JOB=", id.GetJob()), fmt.Sprint("TESS_ATTEMPT=", id.GetAttempt()))
}
