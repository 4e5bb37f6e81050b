package job

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/cmdline"
	"example.org/tess/internal/syntax/glob"
)

// plan is how a job divides into steps. Steps are numbered as in the whole job, and inputs as in the binding, which may list only a piece's.
type plan struct {
	b      *api.Binding
	words  []string
	listed api.Steps // the steps of the binding's inputs
	base   int       // the job's number for the first of those
}

func newPlan(b *api.Binding) plan {
	sizes := make([]int64, len(b.GetInputs()))
	for i, in := range b.GetInputs() {
		sizes[i] = in.GetFile().GetSize()
	}
	return plan{
		b: b, words: slices.Concat(b.GetProgram().GetCommand(), b.GetArgs()),
		listed: api.StepsOf(b.GetProgram(), b.GetArgs(), sizes), base: int(b.GetPiece().GetFirstInputStep()),
	}
}

// steps is how many the whole job has.
func (p plan) steps() int {
	if piece := p.b.GetPiece(); piece != nil {
		return int(piece.GetSteps())
	}
	return p.listed.Count()
}

// inputs returns the range of the inputs that a step reads.
func (p plan) inputs(step int) (from, to int) { return p.listed.Inputs(step-p.base, step-p.base+1) }

// paths names the first few inputs that a step reads.
func (p plan) paths(step int) (paths []string) {
	from, to := p.inputs(step)
	for _, in := range p.b.GetInputs()[from:min(to, from+10)] {
		paths = append(paths, in.GetFile().GetPath())
	}
	return paths
}

// during adds to err which step met it, counted from 1, and what that step was given.
func (p plan) during(step int, err error) error {
	var given []string
	if paths := p.paths(step); len(paths) == 1 {
		given = paths
	}
	fine := p.b.GetProgram().GetEntries() != "" // the number of such a step would tell a user nothing
	if slice, of := p.listed.Slice(step - p.base); of > 1 && !fine {
		given = append(given, fmt.Sprint("slice ", slice))
	}
	switch {
	case p.steps() > 1 && !fine:
		return fmt.Errorf("step %d of %d (%s): %w", step+1, p.steps(), strings.Join(given, ", "), err)
	case len(given) > 0:
		return fmt.Errorf("%s: %w", given[0], err)
	}
	return err
}

// placeholders returns those given, and those that are the same throughout the job.
func (p plan) placeholders(more ...cmdline.Value) []cmdline.Value {
	known := append(more, cmdline.Text("{job}", fmt.Sprint(p.b.GetId().GetJob())), cmdline.Text("{dataset}", p.b.GetDataset()), cmdline.Text("{slices}", fmt.Sprint(max(p.b.GetProgram().GetSlices(), 1))))
	for name, value := range p.b.GetLabels() {
		known = append(known, cmdline.Text("{"+name+"}", value))
	}
	return known
}

func (p plan) slice(step int) cmdline.Value {
	slice, _ := p.listed.Slice(step - p.base)
	return cmdline.Text("{slice}", strconv.Itoa(slice))
}

// files is a step's {input} or {inputs}, given the name by which the program knows each input.
func (p plan) files(step int, input func(int) string) cmdline.Value {
	files := cmdline.Value{Name: "{inputs}", List: true, File: true}
	if p.listed.PerInput {
		files = cmdline.Value{Name: "{input}", File: true}
	}
	for i, to := p.inputs(step); i < to; i++ {
		files.Items = append(files.Items, input(i))
	}
	return files
}

// command returns a step's arguments.
func (p plan) command(step int, input func(int) string, known ...cmdline.Value) ([]string, error) {
	known = append(known, p.files(step, input), p.slice(step))
	if name := p.b.GetProgram().GetResult(); name != "" {
		known = append(known, output(name))
	}
	return fill(p.words, p.placeholders(known...))
}

// outputs returns a step's output patterns.
func (p plan) outputs(step int) (patterns []string, err error) {
	const most = 4 << 20
	known, size := p.placeholders(p.slice(step)), 0
	for _, pattern := range p.b.GetProgram().GetOutputs() {
		if size += cmdline.Size(pattern, known); size > most {
			return nil, blame("with their placeholders filled, the --output patterns are longer than %d MiB", most>>20)
		}
		patterns = append(patterns, cmdline.Replace(pattern, known, glob.Escape))
	}
	return patterns, nil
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

func threadVariables() []string {
	return []string{
		"OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMEXPR_NUM_THREADS", "NUMBA_NUM_THREADS",
		"JULIA_NUM_THREADS", "RAYON_NUM_THREADS", "ROOT_MAX_THREADS", "GOMAXPROCS",
	}
}

// environment returns all that a program sees, except the sandbox's HOME and TMPDIR. Later entries win.
func environment(b *api.Binding) []string {
	cores := fmt.Sprint(max(b.GetNeeds().GetResources().GetCores(), 1))
	env := []string{"PATH=/usr/local/bin:/usr/bin:/bin"}
	for _, name := range threadVariables() {
		env = append(env, name+"="+cores)
	}
	own := b.GetProgram().GetEnv()
	for _, name := range slices.Sorted(maps.Keys(own)) {
		env = append(env, name+"="+own[name])
	}
	id := b.GetId()
	return append(env, "TESS_CORES="+cores, fmt.Sprint("TESS_TASK=", id.GetTask()),
		fmt.Sprint("TESS_JOB=", id.GetJob()), fmt.Sprint("TESS_PIECE=", id.GetPiece()), fmt.Sprint("TESS_ATTEMPT=", id.GetAttempt()))
}
