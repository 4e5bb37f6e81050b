package matching

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule/state"
)

// A job loses with its machine all that it has not saved. These rules say which machines it keeps off.

const (
	// SaveLeases is the default interval between saves. A shorter job risks no more than one that saves.
	SaveLeases = 5
	// mostUnsaved, in such intervals, is the work that is never put at risk while a steady machine could do it. It is at most an hour.
	mostUnsaved = 12
	// firstChoice is the life that a job needs while a steady machine is idle. Unlike state.Steady it does not steer its inputs.
	firstChoice = state.Steady / 2
)

// lifeNeeded is how long machines must last on average for j to have one.
func (m *Matcher) lifeNeeded(j *state.Job) float32 {
	unsaved := unsavedTime(j)
	switch {
	case m.SteadyOnesFailed(j):
		return 0
	case m.risksTooMuch(j) && (state.AwaitsSteady(m.Grid, j) || m.awaitsPilots(j)):
		return state.Steady
	case !j.Saves && unknownLength(j) && m.steadySlotIdles(j):
		return firstChoice
	case !j.Saves:
		return min(m.lifeWorthRisking(j), firstChoice)
	case unsaved > SaveLeases*m.Config.Lease && m.steadySlotIdles(j):
		return firstChoice
	}
	return 0
}

// LifeOfRacer is the same for an attempt that races j. It risks nothing while j runs, but may come to be alone.
func (m *Matcher) LifeOfRacer(v *state.Run) float32 {
	if m.risksTooMuch(v.Job) || m.Endangers(v) && m.FitsSteady(v.Job, nil) {
		return state.Steady
	}
	return 0
}

// Endangers reports whether v has run or will run longer than a reclaim may cost.
func (m *Matcher) Endangers(v *state.Run) bool {
	return m.risksTooMuch(v.Job) || !v.Job.Saves && m.tooMuch(v.Job, m.Now-v.Started-v.Stalled)
}

// stopgap reports whether j has given up waiting for a factory's steady machines. It takes only a slot that nothing else wants.
func (m *Matcher) stopgap(j *state.Job) bool {
	return !j.Saves && !j.Confined() && m.risksTooMuch(j) && m.FitsSteady(j, nil) && !m.SteadyOnesFailed(j)
}

// GaveUpWaiting reports whether j, which saves seldom, starts on p for want of a steady machine that fits it.
func (m *Matcher) GaveUpWaiting(j *state.Job, p *state.Pilot) bool {
	return p.Machine.Reclaimable && j.Saves && m.risksTooMuch(j) && m.FitsSteady(j, nil) && !m.SteadyOnesFailed(j)
}

// unknownLength reports whether neither j's owner nor its task has said anything of how long it takes.
func unknownLength(j *state.Job) bool {
	return j.Task.RunTimes.Finished == 0 && j.Features.Estimate == 0
}

// risksTooMuch reports whether j would go too long unsaved, or has lost as much already, at a risk that its owner has not chosen.
func (m *Matcher) risksTooMuch(j *state.Job) bool {
	return m.tooMuch(j, max(unsavedTime(j), float64(j.Lost)))
}

func (m *Matcher) tooMuch(j *state.Job, unsaved float64) bool {
	interval := cmp.Or(m.Config.Interval, SaveLeases*m.Config.Lease)
	return unsaved >= min(mostUnsaved*interval, time.Hour.Seconds()) && !namesSites(j)
}

// Confines reports whether j would be kept to steady machines, of which one is known to fit it. j cannot save, and is not waiting yet.
func (m *Matcher) Confines(j *state.Job) bool {
	m.guessTime(j)
	return m.risksTooMuch(j) && m.FitsSteady(j, nil) && !m.SteadyOnesFailed(j)
}

// unsavedTime is the longest that j is expected to go without a save.
func unsavedTime(j *state.Job) float64 {
	length, t := float64(j.Length), j.Task
	// The first of a task's jobs to finish are its shortest, so until most have, its user's word counts, or else how long the others have run.
	if 2*t.RunTimes.Finished <= float64(t.Begun) {
		length = max(length, cmp.Or(j.Features.Estimate, t.LongestRun)*float64(j.Share)-j.Done)
	}
	switch {
	case !j.Saves:
		return length
	case j.Merge():
		return 0
	case t.Saving.ByStep:
		return length * j.LongestStep()
	}
	return min(length, t.Saving.Every)
}

// namesSites reports whether j's owner has chosen its sites, and so any risk that comes with them.
func namesSites(j *state.Job) bool {
	return slices.ContainsFunc(j.Class.Tags, func(tag string) bool { return api.TagSites(tag) != nil })
}

// awaitsPilots reports whether j is older than a scheduler that may not have heard of all the machines yet.
func (m *Matcher) awaitsPilots(j *state.Job) bool {
	return j.Task.Submitted < 0 && m.Now < m.Config.Lease
}

// mayRunSteady reports whether r has machines that are never reclaimed and have time left for j, and is where j's inputs are or may be the first to arrive.
func (m *Matcher) mayRunSteady(j *state.Job, r *state.Region) bool {
	near := j.Spots[r.Index].Lack == 0 || j.Streamed == r || j.Home == nil
	return near && !j.Spots[r.Index].Avoided && j.Class.AnyShape(r, func(sh *state.Shape) bool {
		return sh.Site == nil && sh.Pilots > 0 && m.Could(sh, j)
	})
}

// steadySlotIdles reports whether a machine that is never reclaimed could start j now. It is not waited for beyond a lease, in case it will not.
func (m *Matcher) steadySlotIdles(j *state.Job) bool {
	return m.Now-j.Entered < m.Config.Lease && slices.ContainsFunc(m.Regions, func(r *state.Region) bool {
		return m.mayRunSteady(j, r) && m.SteadyFreeFor(j, r) >= j.Need.Cores
	})
}

// atRisk is the length that j, which cannot save, is taken to have. It is one that few exceed if steady slots come free so often that caution costs nothing.
func (m *Matcher) atRisk(j *state.Job) float64 {
	const many, chance = 32, 0.02
	if slices.ContainsFunc(m.Regions, func(r *state.Region) bool { return r.Steady >= many*j.Need.Cores && m.mayRunSteady(j, r) }) {
		return max(float64(j.Length), min(m.Beyond(j, 0, chance), m.Remaining()))
	}
	return float64(j.Length)
}

// lifeWorthRisking is how long machines must last on average for j, which cannot save, to risk one rather than wait for a steady one.
//
// A job of length l loses about l²/2L to machines that last L. Once there is no time left to start again, a reclaim of any
// of its task's jobs holds the whole task up, so they all count.
func (m *Matcher) lifeWorthRisking(j *state.Job) float32 {
	length, wait := m.atRisk(j), state.Never
	if length < SaveLeases*m.Config.Lease {
		return 0
	}
	for _, r := range m.Regions {
		if m.mayRunSteady(j, r) {
			// It may be the last of those that find no free core there.
			work := r.Unsaved
			if j.Home != r { // r counts only its own jobs
				work += j.Work()
			}
			queue := max(work-float64(m.SteadyFreeFor(j, r))*length, 0)
			wait = min(wait, queue/float64(r.Steady))
		}
	}
	if wait == state.Never {
		return 0
	}
	exposed := 1.0
	if m.Pressure(j) > 1 {
		exposed = float64(len(j.Task.Waiting) + j.Task.Begun)
	}
	if j.Cautious == 0 {
		j.Cautious = m.Now
	}
	wait = max(wait, (m.Now-j.Cautious)/4, 1e-6)
	if wait <= length {
		return rounded(exposed * length * length / wait)
	}
	// It would rather start twice, but not again and again: the loss grows exponentially on machines that last less than the job.
	life := rounded(length / 2 / math.Log1p(wait/length))
	if slices.ContainsFunc(j.Class.Shapes, func(sh *state.Shape) bool { return m.Life(sh) < life }) {
		return life
	}
	return 0
}

// rounded returns the nearest power of four, so that few lanes are needed and they seldom change.
func rounded(life float64) float32 { return float32(math.Exp2(2 * math.Round(math.Log2(life)/2))) }

// guessTime sets the time that j needs, unless its user has. Its work would be lost on a pilot that is about to end, so it needs the time that
// it is expected to take, or its longest step if only steps save it. That is a guess and must not strand it: the pilots with most time left always fit.
func (m *Matcher) guessTime(j *state.Job) {
	var need float64
	switch {
	case j.Need.Time > 0 && !j.Guessed, j.Reserved != nil:
		return
	case !j.Saves && unknownLength(j) && j.AtLeast < j.Whole:
		return
	case !j.Saves:
		need = float64(j.Length)
	case !j.Task.Saving.ByStep || j.Merge():
	case unknownLength(j):
		need = 2 * float64(j.Barren)
	default:
		need = max(float64(j.Length)*j.LongestStep(), 2*float64(j.Barren))
	}
	if need == 0 && !j.Guessed {
		return
	}
	var longest float64
	for _, sh := range j.Class.Shapes {
		longest = max(longest, m.TimeFor(sh, j))
	}
	if guess := min(need, longest/2); guess < j.Need.Time*0.75 || guess > j.Need.Time*1.25 {
		j.Need.Time, j.Guessed = guess, true
	}
}
