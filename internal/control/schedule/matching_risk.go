package schedule

import (
	"math"
	"slices"
)

// A job that cannot save loses all its work with its machine. These rules say which machines it keeps off.

// saveLeases is the default interval between saves. A shorter job risks no more than one that saves.
const saveLeases = 5

// lifeNeeded is how long machines must last on average for j to risk one, rather than wait for one that is never reclaimed.
//
// A job of length l loses about l²/2L to machines that last L. Once there is no time left to start again, a reclaim of any
// of its task's jobs holds the whole task up, so they all count.
func (m *matcher) lifeNeeded(j *job) float32 {
	length, wait := float64(j.length), never
	for _, sh := range j.class.shapes {
		if r := sh.region; sh.site == nil && sh.pilots > 0 && (j.spots[r.index].lack == 0 || j.streamed == r) && j.need.disk <= sh.disk && !j.spots[r.index].avoided {
			// It may be the last of those that find no free core there.
			queue := max(r.unsaved-float64(r.steadyFree)*length, 0)
			wait = min(wait, queue/float64(r.steady))
		}
	}
	if wait == never || length < saveLeases*m.cfg.Lease {
		return 0
	}
	exposed := 1.0
	if m.pressure(j) > 1 {
		exposed = float64(len(j.task.jobs) + j.task.begun)
	}
	if j.cautious == 0 {
		j.cautious = m.now
	}
	wait = max(wait, (m.now-j.cautious)/4, 1e-6)
	if wait <= m.w.Risk*length {
		return rounded(m.w.Risk * exposed * length * length / wait)
	}
	// It would rather start twice, but not again and again: the loss grows exponentially on machines that last less than the job.
	life := rounded(length / 2 / math.Log1p(wait/length))
	if slices.ContainsFunc(j.class.shapes, func(sh *shape) bool { return m.life(sh) < life }) {
		return life
	}
	return 0
}

// rounded returns the nearest power of four, so that few lanes are needed and they seldom change.
func rounded(life float64) float32 { return float32(math.Exp2(2 * math.Round(math.Log2(life)/2))) }

// guessTime sets the time that j needs, unless its user has. It would be lost on a pilot that is about to end, so it needs the
// time that it is expected to take. That is a guess and must not strand it: the pilots with most time left always fit.
func (m *matcher) guessTime(j *job) {
	if j.need.time > 0 && !j.guessed || j.reserved != nil || j.task.runTimes.Finished == 0 && j.features.Estimate == 0 {
		return
	}
	var longest float64
	for _, sh := range j.class.shapes {
		if j.need.disk <= sh.disk {
			longest = max(longest, sh.deadline-m.now)
		}
	}
	if guess := min(float64(j.length), longest/2); guess < j.need.time*0.75 || guess > j.need.time*1.25 {
		j.need.time, j.guessed = guess, true
	}
}
