package job

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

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
	if slice, of := p.sliceOf(step); of > 1 && !fine {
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
	slice, _ := p.sliceOf(step)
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

// gathers reports whether the attempt is the merge of a job's pieces.
func (p plan) gathers() bool {
	return p.b.GetPiece() != nil && p.b.GetId().GetPiece() == p.b.GetPiece().GetSteps()
}

// merges reports whether the steps' outputs are joined by a command.
func (p plan) merges() bool {
	return len(p.b.GetProgram().GetMerge()) > 0 && len(p.b.GetProgram().GetOutputs()) > 0
}

// staysUp reports whether one start of the program serves step after step.
func (p plan) staysUp() bool { return p.b.GetProgram().GetStayUp() && !p.gathers() }

// saveEvery is the most work that may go unsaved.
func (p plan) saveEvery() time.Duration {
	if every := api.Duration(p.b.GetProgram().GetSaveEveryS()); every > 0 {
		return every
	}
	return 5 * time.Minute
}

// sliceOf says which of how many slices of its input a step is.
func (p plan) sliceOf(step int) (slice, of int) { return p.listed.Slice(step - p.base) }

// residentCommand returns the arguments of a program that stays up, which fills in those that change from step to step.
func (p plan) residentCommand(step int, input func(int) string) ([]string, error) {
	if p.listed.PerInput {
		return fill(p.words, p.placeholders())
	}
	return fill(p.words, p.placeholders(p.files(step, input)))
}
