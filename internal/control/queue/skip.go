package queue

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// A task with --skip-failed has one allowance, which its retries share. The steps that committed jobs left out count
// against it, and so do all the steps of a job that failed. With --entries a file counts as one step,
// unless the task counts ranges and has kept some of the file's.

// Allowance is how many of so many steps a spec lets fail.
func Allowance(spec *api.TaskSpec, steps uint64) uint32 {
	const slack = 1e-9 // or 29% of 100 would round down to 28
	share := min(spec.GetSkipFailedPercent()*float64(steps)/100+slack, math.MaxUint32)
	return max(spec.GetSkipFailed(), uint32(share))
}

// MaySkip is how many of its steps an attempt may leave out. It is a hint, since other jobs use the allowance too.
func (j *Job) MaySkip() uint32 {
	if j.Steps.Count() == 1 { // it fails instead, and a retry can run it
		return 0
	}
	left := uint64(j.Task.Progress.GetMaySkip() - j.Task.Progress.GetSkipped())
	return uint32(min(left*uint64(stepUnit(j.Task.Info.GetSpec().GetProgram())), math.MaxUint32))
}

// CountSteps is how much of an allowance all of a job would take.
func CountSteps(program *api.Program, plan *Plan) uint32 {
	return uint32(api.StepsOf(program, plan.GetArgs(), plan.GetSizes()).Count()) / stepUnit(program)
}

func stepUnit(program *api.Program) uint32 {
	if program.GetEntries() != "" {
		return api.EntrySteps
	}
	return 1
}

// steps is CountSteps for a job of a chain that has failures. It reads no volume, since commands ask for tasks' states as they are applied.
func (v *View) steps(job uint32) (uint32, error) {
	if job < v.Progress.GetArchived() {
		if steps, noted, err := v.volumes.notedSteps(job); noted || err != nil {
			return steps, err
		}
	}
	plan, err := v.Plan(job)
	return CountSteps(v.Info.GetSpec().GetProgram(), plan), err
}

// noteSteps completes a volume of the task, unless all its jobs have committed, so that it can have neither failures nor retries.
func (v *View) noteSteps(volume *Volume) error {
	if v.Progress.GetCommitted() == v.Progress.total() && v.Progress.GetRetryOf() == 0 {
		return nil
	}
	return v.each(volume.GetFirst(), anyPhase, func(job uint32) (bool, error) {
		if !volume.has(job) {
			return false, nil
		}
		steps, err := v.steps(job)
		if n := len(volume.Steps); n == 0 || volume.Steps[n-1] != steps {
			volume.Steps, volume.StepsFrom = append(volume.Steps, steps), append(volume.StepsFrom, job)
		}
		return true, err
	})
}

func (vs *volumes) notedSteps(job uint32) (steps uint32, noted bool, err error) {
	if !vs.counted.has(job) {
		vs.counted, err = volumeOf(vs.r, vs.task, job)
	}
	after, _ := slices.BinarySearch(vs.counted.GetStepsFrom(), job+1)
	if after == 0 {
		return 0, false, err
	}
	return vs.counted.GetSteps()[after-1], true, nil
}

// lostSteps counts what a failed task leaves out, and reports whether that is within its allowance and leaves any result.
// A job that has failed for overspending it does not come within it by losing its whole files.
func lostSteps(r pebble.Reader, s *api.TaskStatus, allowance uint32) (lost uint32, within bool, err error) {
	sum := uint64(s.GetSkippedSteps())
	if sum+uint64(s.GetFailed()) > uint64(allowance) || s.GetCommitted() == 0 {
		return 0, false, nil
	}
	chain, err := ReadChain(r, s.GetTask())
	if err != nil {
		return 0, false, err
	}
	err = chain.Each(0, Failed, func(v *View, job uint32) (bool, error) {
		h := &History{}
		steps, err := v.steps(job)
		_, unread := record.Get(r, jobsKey(v.ID).U32(job), h) // one that has skipped too many stays in the state
		if sum += uint64(steps); h.GetSkippedTooMany() {
			sum += uint64(allowance)
		}
		return sum <= uint64(allowance), cmp.Or(err, unread)
	})
	return uint32(sum), sum <= uint64(allowance) && err == nil, err
}

// A shortfall is what a failed task leaves out, of how much. Each figure is worked out once, however many merges ask.
type shortfall struct {
	ofSteps   bool // its jobs are steps of an analysis, as those of a merge are not
	all, lost func() (uint64, error)
}

func readShortfall(r pebble.Reader, source *api.TaskStatus) (*shortfall, error) {
	chain, err := ReadChain(r, source.GetTask())
	if err != nil {
		return nil, err
	}
	return &shortfall{
		ofSteps: chain[0].Info.GetMerges() == "",
		all:     sync.OnceValues(func() (uint64, error) { return chain.allSteps(source.GetTotal()) }),
		lost:    sync.OnceValues(func() (uint64, error) { return chain.steps(Failed) }),
	}, nil
}

// allSteps counts those of a chain of so many jobs. A retry changes no job's steps, so any task that has all the jobs can tell.
func (c Chain) allSteps(jobs uint32) (uint64, error) {
	for _, v := range slices.Backward(c) {
		if v.Info.GetTotal() == jobs && v.Info.GetSteps() > 0 {
			return v.Info.GetSteps(), nil
		}
	}
	return c.steps("")
}

// steps sums those of the jobs in a state, or in any if that is empty.
func (c Chain) steps(state string) (sum uint64, err error) {
	err = c.Each(0, state, func(v *View, job uint32) (bool, error) {
		steps, err := v.steps(job)
		sum += uint64(steps)
		return true, err
	})
	return sum, err
}

// Tolerates reports whether a merge with that spec may take what a failed task has made.
func (all *Statuses) Tolerates(merge *api.TaskSpec, source *api.TaskStatus) (_ bool, err error) {
	short := all.shortfalls[source.GetTask()]
	if short == nil {
		if short, err = readShortfall(all.r, source); err != nil {
			return false, err
		}
		all.shortfalls[source.GetTask()] = short
	}
	if !short.ofSteps || source.GetCommitted() == 0 {
		return false, nil
	}
	var steps uint64
	if merge.GetSkipFailedPercent() > 0 {
		if steps, err = short.all(); err != nil {
			return false, err
		}
	}
	skipped, allowance := uint64(source.GetSkippedSteps()), uint64(Allowance(merge, steps))
	if skipped+uint64(source.GetFailed()) > allowance {
		return false, nil
	}
	lost, err := short.lost()
	return err == nil && skipped+lost <= allowance, err
}

// finalFailure says why a report fails its job whatever tries are left, if it does. It makes a failure of a success
// that leaves out too much, and records what any other leaves out.
func (s *step) finalFailure(t *task, h *History, r *api.Report) (reason string) {
	switch {
	case r.GetOutcome() == api.Outcome_OUTCOME_OUT_OF_TIME && t.hardTime:
		return clip(cmp.Or(r.GetReason(), "out of time")) + " (with --hard-time)"
	case r.GetOutcome() == api.Outcome_OUTCOME_FAILED && t.finalExit != 0 && int64(r.GetExitCode()) == int64(t.finalExit):
		return clip(cmp.Or(r.GetReason(), "the program exited with the code of --final-exit"))
	case r.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED || len(r.GetSkipped()) == 0 || t.progress.GetMaySkip() == 0:
		return ""
	}
	v, err := Read(s.Batch, t.ID)
	s.Check(err)
	if err != nil {
		return ""
	}
	steps, err := v.steps(r.GetId().GetJob())
	s.Check(err)
	count, whole := countSkipped(v.Info.GetSpec().GetProgram(), r.GetSkipped())
	if v.Info.GetCountsRanges() {
		count = countRanges(r.GetSkipped())
	}
	first := r.GetSkipped()[0].GetReason()
	switch used := s.skippedSoFar(t); {
	case whole >= steps:
		reason = "every step failed; the first: " + first
	case used+uint64(count) > uint64(t.progress.GetMaySkip()):
		reason = fmt.Sprintf("%d steps of the task have failed, and --skip-failed allows %d: %s", used+uint64(count), t.progress.GetMaySkip(), first)
		h.SkippedTooMany = v.Info.GetCountsRanges()
	default:
		t.progress.Skipped += count
		for _, skipped := range r.GetSkipped() {
			h.Skipped = append(h.Skipped, &api.Omission{Step: new(skipped.GetStep()), Inputs: skipped.GetInputs(), Reason: clip(skipped.GetReason())})
		}
		return ""
	}
	r.Outcome, r.Reason = api.Outcome_OUTCOME_FAILED, reason
	return clip(reason)
}

// countSkipped counts the steps that some runs, given in order, touch, and how many steps they add up to.
func countSkipped(program *api.Program, runs []*api.Skipped) (touched, whole uint32) {
	unit := stepUnit(program)
	var next, sum uint32
	for _, run := range runs {
		last := max(run.GetEndStep(), run.GetStep()+1) - 1
		if from, to := max(run.GetStep()/unit, next), last/unit+1; to > from {
			touched, next = touched+to-from, to
		}
		sum += last + 1 - run.GetStep()
	}
	return touched, sum / unit
}

// countRanges counts some runs, but only one for each file that they cover.
func countRanges(runs []*api.Skipped) (count uint32) {
	steps, ranges := map[uint32]uint32{}, map[uint32]uint32{} // by file
	for _, run := range runs {
		file := run.GetStep() / api.EntrySteps
		steps[file] += run.GetEndStep() - run.GetStep()
		ranges[file]++
	}
	for file := range steps {
		if steps[file] >= api.EntrySteps {
			ranges[file] = 1
		}
		count += ranges[file]
	}
	return count
}

func (s *step) skippedSoFar(t *task) (steps uint64) {
	original := cmp.Or(t.progress.GetRetryOf(), t.ID)
	for _, id := range append([]uint64{original}, s.progressOf(original).GetRetries()...) {
		steps += uint64(s.progressOf(id).GetSkipped())
	}
	return steps
}
