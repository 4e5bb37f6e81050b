package job

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.org/tess/api"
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
	p.perInput = slices.ContainsFunc(p.words, func(w string) bool { return strings.Contains(w, "{input}") })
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

// values returns the placeholders that are the same throughout the job, and more, given as pairs.
func (p plan) values(more ...string) []string {
	pairs := slices.Concat(more, []string{
		"{job}", fmt.Sprint(p.b.GetId().GetJob()), "{dataset}", p.b.GetDataset(), "{slices}", strconv.Itoa(p.slices),
	})
	for name, value := range p.b.GetLabels() {
		pairs = append(pairs, "{"+name+"}", value)
	}
	return pairs
}

// command returns a step's arguments, given the name by which the program knows each input.
func (p plan) command(step int, input func(int) string) []string {
	var names []string
	for i, to := p.inputs(step); i < to; i++ {
		names = append(names, input(i))
	}
	values := p.values("{slice}", strconv.Itoa(step%p.slices))
	if p.perInput {
		values = append(values, "{input}", names[0])
	}
	return fill(p.words, values, "{inputs}", names)
}

// outputs returns a step's output patterns.
func (p plan) outputs(step int) []string {
	return fill(p.b.GetProgram().GetOutputs(), p.values("{slice}", strconv.Itoa(step%p.slices)), "", nil)
}

// FirstCommand returns the arguments of a job's first step, with inputs under their paths in the archive.
func FirstCommand(b *api.Binding) []string {
	p := newPlan(b)
	if p.steps() == 0 {
		return p.words
	}
	return p.command(0, func(i int) string { return b.GetInputs()[i].GetFile().GetPath() })
}

// fill replaces placeholders in one pass, so that a value is never searched for
// more. A word with the list placeholder is repeated for each item, unless it has
// spaces: then it is a script, and gets all the items quoted as for a shell.
func fill(words, values []string, list string, items []string) []string {
	with := func(item string) *strings.Replacer {
		return strings.NewReplacer(slices.Concat(values, []string{list, item})...)
	}
	var args []string
	for _, word := range words {
		switch {
		case !strings.Contains(word, "{"):
			args = append(args, word)
		case list == "" || !strings.Contains(word, list):
			args = append(args, strings.NewReplacer(values...).Replace(word))
		case word == list:
			args = append(args, items...)
		case strings.ContainsAny(word, " \t\n"):
			args = append(args, with(Quote(items)).Replace(word))
		default:
			for _, item := range items {
				args = append(args, with(item).Replace(word))
			}
		}
	}
	return args
}

// Quote joins words so that a POSIX shell would split them again.
func Quote(words []string) string {
	const plain = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-+=%@:,./"
	quoted := slices.Clone(words)
	for i, word := range words {
		if word == "" || strings.Trim(word, plain) != "" {
			quoted[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(quoted, " ")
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
