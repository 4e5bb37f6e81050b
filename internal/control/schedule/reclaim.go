package schedule

import (
	"cmp"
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
	j.need.tags = j.class.bits
	return true
}

// reviewCaution keeps risky jobs off reclaimable machines as far as there are others for them: the
// steady machines get the longest, until they have as much work as the whole grid has per core and
// two jobs more. The rest would be the night's tail, so they take their chance.
func (s *Scheduler) reviewCaution() {
	type risk struct {
		job  *job
		time float64
	}
	var risks []risk
	var work float64
	for _, j := range s.window {
		t := s.expected(j)
		work += t * float64(j.need.cores)
		if s.risky(j) {
			risks = append(risks, risk{j, t})
		} else if s.setCaution(j, false) {
			s.place(j)
		}
	}
	var steadyCores float64
	for _, r := range s.regions {
		for _, sh := range r.shapes {
			if sh.steady {
				steadyCores += float64(sh.cores * sh.pilots)
			}
		}
	}
	if len(risks) == 0 {
		return
	}
	slices.SortFunc(risks, func(a, b risk) int {
		return cmp.Or(cmp.Compare(b.time, a.time), cmp.Compare(a.job.serial, b.job.serial))
	})
	room := steadyCores * (work/float64(s.cores) + 2*risks[len(risks)/2].time)
	for _, r := range risks {
		if s.setCaution(r.job, room > 0) {
			s.place(r.job)
		}
		room -= r.time * float64(r.job.need.cores)
	}
}
