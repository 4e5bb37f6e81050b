package witness

import (
	"fmt"
	"strconv"
	"strings"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/job"
	"example.org/tess/internal/bench/scenario"
)

// greet answers a program's first message, and lists the crashes that it may come to. It returns nil for a job or step that the scenario lacks.
func (w *Witness) greet(hello message) (*history.Execution, job.Brief, []crash) {
	attempt, name, _ := strings.Cut(hello.detail, " ")
	var input, slice string
	if hello.what == job.HelloStep {
		input, name, _ = strings.Cut(name, " ")
		slice, name, _ = strings.Cut(name, " ")
	}
	j := w.jobs[scenario.Label(name)]
	if j == nil || j.Divisible() == (hello.what == job.Hello) {
		return nil, job.Brief{}, nil
	}
	run := &history.Execution{Job: j.Name, Attempt: attempt, FromS: hello.atS, ResumedS: hello.sleptS}
	var brief job.Brief
	var beginS float64
	switch hello.what {
	case job.HelloStep:
		run.Step = new(stepNumber(j, input, slice))
		if *run.Step == history.NoStep {
			return nil, job.Brief{}, nil
		}
		steps := j.Steps(w.archive)
		for _, earlier := range steps[:*run.Step] {
			beginS += earlier.ComputeS
		}
		step := steps[*run.Step]
		f := w.archive.File(j.Inputs[step.Input])
		brief = job.Brief{Compute: scenario.Seconds(step.ComputeS), OutputBytes: int(w.scenario.StepOutput(j)), Inputs: 1}
		w.addReads(&brief, j, 0, f, w.archive.Ranges(j, f, step.Offset, step.Length))
	case job.HelloMerge:
		run.Step, brief = new(j.StepCount()), job.Brief{OutputBytes: int(w.scenario.Output(j))}
	default:
		brief = w.brief(j)
	}
	crashes := crashesIn(j, beginS, brief.Compute.Seconds())
	brief.CrashAt = firstOf(crashes)
	return run, brief, crashes
}

func stepNumber(j *scenario.Job, input, slice string) int {
	i, badInput := strconv.Atoi(input)
	k, badSlice := strconv.Atoi(slice)
	if badInput != nil || badSlice != nil || i < 0 || i >= len(j.Inputs) || k < 0 || k >= j.Slices {
		return history.NoStep
	}
	return i*j.Slices + k
}

// part reads what a merge says of a file that it was given.
func (w *Witness) part(j *scenario.Job, detail string) (p history.Part) {
	var size int64
	var input, slice string
	if _, err := fmt.Sscan(detail, &size, &input, &slice, &p.Attempt); err != nil || size < w.scenario.StepOutput(j) {
		return history.Part{Step: history.NoStep}
	}
	p.Step = stepNumber(j, input, slice)
	return p
}
