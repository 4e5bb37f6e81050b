package virtual

import (
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// steps are those of a divisible job. Each one's ComputeS is the job's up to its end.
type steps []scenario.Step

func (w *world) stepsOf(j *job) steps {
	if j.row != nil {
		return j.row
	}
	all := j.StepsOver(w.archive, func(i int) *scenario.File { return &w.Files[j.inputs[i]] })
	for i := 1; i < len(all); i++ {
		all[i].ComputeS += all[i-1].ComputeS
	}
	all[len(all)-1].ComputeS, j.row = j.ComputeS, all
	return all
}

// begin returns the job's compute before a step.
func (s steps) begin(step int) float64 {
	if step == 0 {
		return 0
	}
	return s[step-1].ComputeS
}

// at returns the first step that is unfinished after so much compute.
func (s steps) at(done float64) int {
	step, _ := slices.BinarySearchFunc(s, done, func(st scenario.Step, done float64) int {
		if st.ComputeS <= done {
			return -1
		}
		return 1
	})
	return step
}

// readSteps is readHeld for a divisible job, each of whose steps needs only its own input.
func (w *world) readSteps(a *attempt, streams bool) float64 {
	r, current := a.pilot.region, a.steps.at(a.done)
	for at := current; at < int(a.job.end); at++ {
		step := a.steps[at]
		id := a.job.inputs[step.Input]
		parts := w.files[id].parts(0, w.files[id].size)
		if streams {
			parts = w.files[id].parts(step.Offset, step.Length)
		}
		if c := r.touch(id); parts&^c.held.parts != 0 {
			if at == current {
				a.missed += w.ask(r, c, portion{parts: parts})
				c.waiting = append(c.waiting, a)
			}
			return a.steps.begin(at)
		}
	}
	return a.job.ComputeS
}
