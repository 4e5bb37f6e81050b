package matching

import (
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// A job that cannot save loses all its work with its machine. These rules say which machines it keeps off.

// SaveLeases is the default interval between saves. A shorter job risks no more than one that saves.
const SaveLeases = 5

// lifeNeeded is how long machines must last on average for j to risk one, rather than wait for one that is never reclaimed.
//
// A job of length l loses about l²/2L to machines that last L. Once there is no time left to start again, a reclaim of any
// of its task's jobs holds the whole task up, so they all count.
func (m *Matcher) lifeNeeded(j *state.Job) float32 {
	length, wait := float64(j.Length), state.Never
	for _, sh := range j.Class.Shapes {
		if r := sh.Region; sh.Site == nil && sh.Pilots > 0 && (j.Spots[r.Index].Lack == 0 || j.Streamed == r) && j.Need.Disk <= sh.Disk && !j.Spots[r.Index].Avoided {
			// It may be the last of those that find no free core there.
			queue := max(r.Unsaved-float64(r.SteadyFree)*length, 0)
			wait = min(wait, queue/float64(r.Steady))
		}
	}
	if wait == state.Never || length < SaveLeases*m.Config.Lease {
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

// guessTime sets the time that j needs, unless its user has. It would be lost on a pilot that is about to end, so it needs the
// time that it is expected to take. That is a guess and must not strand it: the pilots with most time left always fit.
func (m *Matcher) guessTime(j *state.Job) {
	if j.Need.Time > 0 && !j.Guessed || j.Reserved != nil || j.Task.RunTimes.Finished == 0 && j.Features.Estimate == 0 {
		return
	}
	var longest float64
	for _, sh := range j.Class.Shapes {
		if j.Need.Disk <= sh.Disk {
			longest = max(longest, sh.Deadline-m.Now)
		}
	}
	if guess := min(float64(j.Length), longest/2); guess < j.Need.Time*0.75 || guess > j.Need.Time*1.25 {
		j.Need.Time, j.Guessed = guess, true
	}
}
