package schedule

import (
	"math"
	"slices"
)

// homing is an interrupted job's wait for a slot in the region that holds its checkpoint.
type homing struct {
	job   *job
	until float64
}

// homingLeases is the length of that wait. After it the checkpoint may follow the job over a link.
const homingLeases = 1.0 / 60

func (s *Scheduler) startHoming(j *job, r *region) {
	j.resume = r
	if j.homing = j.class.fitsIn(r); j.homing {
		s.homing = append(s.homing, homing{j, s.now + homingLeases*s.cfg.Lease})
	}
}

func (s *Scheduler) endHoming() {
	for len(s.homing) > 0 && s.homing[0].until <= s.now {
		if j := s.homing[0].job; j.homing {
			j.homing = false
			s.place(j)
		}
		s.homing[0] = homing{}
		s.homing = s.homing[1:]
	}
}

// saveLeases is the default interval between saves. A shorter job risks no more than one that saves.
const saveLeases = 5

// risky reports whether a reclaim would cost j more than a save, and a steady machine could run it.
func (s *Scheduler) risky(j *job) bool {
	return !j.saves && s.expected(j) > saveLeases*s.cfg.Lease &&
		slices.ContainsFunc(s.steady(j).shapes, func(sh *shape) bool { return sh.pilots > 0 })
}

func (s *Scheduler) steady(j *job) *class {
	c := j.feed.class
	if c.cautious == nil {
		c.cautious = s.class(c.cores, c.memory, c.tags, true)
	}
	return c.cautious
}

// setCaution keeps j off reclaimable machines or lets it on them, and reports whether that is a change.
// The caller places j again.
func (s *Scheduler) setCaution(j *job, cautious bool) bool {
	if cautious == j.class.steady {
		return false
	}
	if j.class = j.feed.class; cautious {
		j.class = s.steady(j)
	}
	s.label(j)
	return true
}

// cautionRuns is how many times its own length a risky job waits for a steady machine, at least.
const cautionRuns = 2

// reviewCaution goes a little further round the window. A risky job keeps off reclaimable machines while
// there are others, until it has waited for long and would hold up the end of the night.
func (s *Scheduler) reviewCaution(elapsed float64) {
	const perSecond = 10_000
	for range min(len(s.window), int(math.Ceil(elapsed*perSecond)), sliceSize) {
		s.cautionAt = (s.cautionAt + 1) % len(s.window)
		j := s.window[s.cautionAt]
		cautious := s.risky(j) && (s.now-j.entered < cautionRuns*s.expected(j) || !s.policy.pressed(j))
		if changed := s.setCaution(j, cautious); s.guessTime(j) || changed {
			s.policy.refit(j)
			s.place(j)
		}
	}
}
