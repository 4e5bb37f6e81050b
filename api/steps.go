package api

import (
	"slices"
	"sort"
	"strings"
)

// MaxPieces is how many pieces a job may be cut into. The log's record of a job grows with them.
const MaxPieces = 256

// EntrySteps is how many steps share an input under --entries. Only a pilot knows a file's entries and
// how long they take, so the steps are fine, and it joins adjacent ones into one run of the program.
const EntrySteps = 10_000

// CannotSave is in the warning that a task gets when a reclaim would cost its jobs their whole run.
const CannotSave = "cannot save"

// Steps is how a job divides into runs of its program: by input if its command has {input}, and each of those by slice.
// Steps count from 0. The queue, the scheduler and the pilot all count them here.
type Steps struct {
	PerInput bool
	inputs   int
	starts   []int // the first step of each input, or of all together, and then the number of steps
}

// StepsOf divides a job that has its own args, and inputs of the given sizes.
func StepsOf(program *Program, args []string, sizes []int64) Steps {
	s := Steps{PerInput: PerInput(program.GetCommand()) || PerInput(args), inputs: len(sizes)}
	if !s.PerInput {
		s.starts = []int{0, program.slicesOf(0)}
		return s
	}
	s.starts = make([]int, len(sizes)+1)
	for i, size := range sizes {
		s.starts[i+1] = s.starts[i] + program.slicesOf(size)
	}
	return s
}

// PerInput reports whether words have {input}. ${input} is a shell's variable.
func PerInput(words []string) bool {
	return slices.ContainsFunc(words, func(w string) bool { return strings.Count(w, "{input}") > strings.Count(w, "${input}") })
}

// slicesOf is how many steps share an input of that size.
func (p *Program) slicesOf(int64) int {
	if p.GetEntries() != "" {
		return EntrySteps
	}
	return int(max(p.GetSlices(), 1))
}

// Count is the number of steps.
func (s Steps) Count() int { return s.starts[len(s.starts)-1] }

// Inputs returns the range of the inputs that the steps from first up to end read.
func (s Steps) Inputs(first, end int) (from, to int) {
	switch {
	case first >= end:
		return 0, 0
	case !s.PerInput:
		return 0, s.inputs
	}
	return s.group(first), s.group(end-1) + 1
}

// Reading returns the range of the steps that read an input.
func (s Steps) Reading(input int) (first, end int) {
	if !s.PerInput {
		return 0, s.Count()
	}
	return s.starts[input], s.starts[input+1]
}

// Slice returns a step's place among those that read the same inputs, and how many they are.
func (s Steps) Slice(step int) (slice, of int) {
	g := s.group(step)
	return step - s.starts[g], s.starts[g+1] - s.starts[g]
}

func (s Steps) group(step int) int { return sort.SearchInts(s.starts, step+1) - 1 }

// RefusesTracing reports whether the task has asked to run untraced.
func (p *Program) RefusesTracing() bool { return p.GetEnv()["TESS_TRACE"] == "0" }
