package scenario

import (
	"crypto/sha256"
	"fmt"
)

// A Step is one slice of one input of a divisible job.
type Step struct {
	Input, Slice   int
	Offset, Length int64 // within the input's Extent
	ComputeS       float64
}

// Divisible reports whether the job is independent steps and a merge.
func (j *Job) Divisible() bool { return j.Slices > 0 }

// Saves reports whether an interruption costs the job less than all of its work.
func (j *Job) Saves() bool { return j.Checkpoints || j.Divisible() }

// StepCount is the number of a divisible job's steps, and 0 for any other job.
func (j *Job) StepCount() int { return len(j.Inputs) * j.Slices }

// Steps lists a divisible job's steps in order: every slice of its first input, and so on.
func (j *Job) Steps(a *Archive) []Step {
	return j.StepsOver(a, func(i int) *File { return a.File(j.Inputs[i]) })
}

// StepsOver is Steps for a caller that has found the job's inputs already.
func (j *Job) StepsOver(a *Archive, input func(int) *File) []Step {
	steps, total := make([]Step, 0, j.StepCount()), 0.0
	for i := range j.Inputs {
		f := input(i)
		offset, n := a.Extent(j, f)
		total += float64(n) * f.Weight()
		for k := range j.Slices {
			from, to := n*int64(k)/int64(j.Slices), n*int64(k+1)/int64(j.Slices)
			steps = append(steps, Step{Input: i, Slice: k, Offset: offset + from, Length: to - from, ComputeS: float64(to-from) * f.Weight()})
		}
	}
	for i := range steps {
		if total > 0 {
			steps[i].ComputeS = j.ComputeS * steps[i].ComputeS / total
		} else {
			steps[i].ComputeS = j.ComputeS / float64(len(steps))
		}
	}
	return steps
}

// LengthS is the least time in which any number of slots can run the job: its
// longest step if it is divisible, and otherwise all of it.
func (j *Job) LengthS(a *Archive) (longest float64) {
	if !j.Divisible() {
		return j.ComputeS
	}
	for _, step := range j.Steps(a) {
		longest = max(longest, step.ComputeS)
	}
	return longest
}

// StepOutput is the size of the output of each of a divisible job's steps. It holds at least the step's digest.
func (t *Topology) StepOutput(j *Job) int64 {
	padded := t.Output(j) / int64(j.StepCount())
	if t.StepOutputBytes != nil {
		padded = *t.StepOutputBytes
	}
	return max(padded, sha256.Size)
}

// PieceStartS is what starting a piece of a job costs in virtual time. It reads all the jobs.
func (s *Scenario) PieceStartS() float64 { return s.MeanComputeS() / 150 }

// StepDigest is what one step of the named job makes of its bytes.
func StepDigest(job Label, input, slice int, data []byte) []byte {
	sum := sha256.New()
	_, _ = fmt.Fprintf(sum, "%s:%d:%d:", job, input, slice)
	sum.Write(data)
	return sum.Sum(nil)
}
