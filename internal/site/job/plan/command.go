// Package plan says what a binding asks for: its steps, and the arguments, variables and outputs of each.
package plan

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/syntax/cmdline"
	"example.org/tess/internal/syntax/glob"
)

// Plan is how a job divides into steps. Steps are numbered as in the whole job, and inputs as in the binding, which may list only a piece's.
type Plan struct {
	b      *api.Binding
	Words  []string
	Listed api.Steps // the steps of the binding's inputs
	base   int       // the job's number for the first of those
}

// New reads a binding.
func New(b *api.Binding) Plan {
	return Plan{
		b: b, Words: slices.Concat(b.GetProgram().GetCommand(), b.GetArgs()),
		Listed: api.StepsOf(b.GetProgram(), b.GetArgs(), inputSizes(b)), base: int(b.GetPiece().GetFirstInputStep()),
	}
}

// Steps is how many the whole job has.
func (p Plan) Steps() int {
	if piece := p.b.GetPiece(); piece != nil {
		return int(piece.GetSteps())
	}
	return p.Listed.Count()
}

// Inputs returns the range of the inputs that a step reads.
func (p Plan) Inputs(step int) (from, to int) { return p.Listed.Inputs(step-p.base, step-p.base+1) }

// Paths names the first few inputs that a step reads.
func (p Plan) Paths(step int) (paths []string) {
	from, to := p.Inputs(step)
	for _, in := range p.b.GetInputs()[from:min(to, from+10)] {
		paths = append(paths, in.GetFile().GetPath())
	}
	return paths
}

// During adds to err which step met it, counted from 1, and what that step was given.
func (p Plan) During(step int, err error) error {
	var given []string
	if paths := p.Paths(step); len(paths) == 1 {
		given = paths
	}
	fine := p.b.GetProgram().GetEntries() != "" // the number of such a step would tell a user nothing
	if slice, of := p.SliceOf(step); of > 1 && !fine {
		given = append(given, fmt.Sprint("slice ", slice))
	}
	switch {
	case p.Steps() > 1 && !fine:
		return fmt.Errorf("step %d of %d (%s): %w", step+1, p.Steps(), strings.Join(given, ", "), err)
	case len(given) > 0:
		return fmt.Errorf("%s: %w", given[0], err)
	}
	return err
}

// placeholders returns those given, and those that are the same throughout the job.
func (p Plan) placeholders(more ...cmdline.Value) []cmdline.Value {
	known := append(more, cmdline.Text("{job}", fmt.Sprint(p.b.GetId().GetJob())), cmdline.Text("{dataset}", p.b.GetDataset()), cmdline.Text("{slices}", fmt.Sprint(max(p.b.GetProgram().GetSlices(), 1))))
	for name, value := range p.b.GetLabels() {
		known = append(known, cmdline.Text("{"+name+"}", value))
	}
	for key, value := range p.b.GetMeta() { // after the labels, which so come first
		known = append(known, cmdline.Text("{"+api.MetaPrefix+key+"}", value))
	}
	return known
}

func (p Plan) slice(step int) cmdline.Value {
	slice, _ := p.SliceOf(step)
	return cmdline.Text("{slice}", strconv.Itoa(slice))
}

// files is a step's {input} or {inputs}, given the name by which the program knows each file of Binding.Data.
func (p Plan) files(step int, input func(int) string) cmdline.Value {
	files := cmdline.Value{Name: "{inputs}", List: true, Paired: true, File: true}
	if p.Listed.PerInput {
		files = cmdline.Value{Name: "{input}", File: true}
	}
	for i, to := p.Inputs(step); i < to; i++ {
		files.Items = append(files.Items, input(i*p.Width()))
	}
	return files
}

// Command returns a step's arguments.
func (p Plan) Command(step int, input func(int) string, known ...cmdline.Value) ([]string, error) {
	known = append(slices.Concat(known, p.friends(step, input), p.common(input)), p.files(step, input), p.slice(step))
	if name := p.b.GetProgram().GetResult(); name != "" {
		known = append(known, output(name))
	}
	return fill(p.Words, p.placeholders(known...))
}

// Outputs returns a step's output patterns.
func (p Plan) Outputs(step int) (patterns []string, err error) {
	const most = 4 << 20
	known, size := p.placeholders(p.slice(step)), 0
	for _, pattern := range p.b.GetProgram().GetOutputs() {
		if size += cmdline.Size(pattern, known); size > most {
			return nil, fault.Blame("with their placeholders filled, the --output patterns are longer than %d MiB", most>>20)
		}
		patterns = append(patterns, cmdline.Replace(pattern, known, glob.Escape))
	}
	return patterns, nil
}

// Merge returns the arguments that make the named file from parts.
func (p Plan) Merge(name string, parts []string) ([]string, error) {
	return fill(p.b.GetProgram().GetMerge(), p.placeholders(output(name), cmdline.Value{Name: "{parts}", Items: parts, List: true, File: true}))
}

// fill blames the task for a value that its script has no way to take.
func fill(words []string, known []cmdline.Value) ([]string, error) {
	args, err := cmdline.Fill(words, known)
	if err != nil {
		return nil, fault.Blame("%v", err)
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

// Gathers reports whether the attempt is the merge of a job's pieces.
func (p Plan) Gathers() bool {
	return p.b.GetPiece() != nil && p.b.GetId().GetPiece() == p.b.GetPiece().GetSteps()
}

// Merges reports whether the steps' outputs are joined by a command.
func (p Plan) Merges() bool {
	return len(p.b.GetProgram().GetMerge()) > 0 && len(p.b.GetProgram().GetOutputs()) > 0
}

// StaysUp reports whether one start of the program serves step after step.
func (p Plan) StaysUp() bool { return p.b.GetProgram().GetStayUp() && !p.Gathers() }

// SaveEvery is the most work that may go unsaved.
func (p Plan) SaveEvery() time.Duration {
	if every := api.Duration(p.b.GetProgram().GetSaveEveryS()); every > 0 {
		return every
	}
	return api.DefaultSaveEvery
}

// SliceOf says which of how many slices of its input a step is.
func (p Plan) SliceOf(step int) (slice, of int) { return p.Listed.Slice(step - p.base) }

// ResidentCommand returns the arguments of a program that stays up, which fills in those that change from step to step.
func (p Plan) ResidentCommand(step int, input func(int) string) ([]string, error) {
	if p.Listed.PerInput {
		return fill(p.Words, p.placeholders(p.common(input)...))
	}
	return fill(p.Words, slices.Concat(p.common(input), p.friends(step, input), p.placeholders(p.files(step, input))))
}

// Cores is how many the job has been given.
func (p Plan) Cores() int { return int(p.b.GetNeeds().GetResources().GetCores()) }

// MostThreads is far above what sound programs start, even those that go by the machine's cores.
func (p Plan) MostThreads() int { return 4096 + 1024*p.Cores() }

// FirstCommand returns the arguments of a job's first step, with inputs under their paths in the archive.
func FirstCommand(b *api.Binding) ([]string, error) {
	p := New(b)
	if p.Steps() == 0 {
		return p.Words, nil
	}
	files := b.Data()
	return p.Command(0, func(i int) string { return files[i].GetFile().GetPath() })
}
