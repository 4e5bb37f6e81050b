package schedule

import "slices"

// A job that has failed is tried next on another host if the grid has one that fits, in whichever region, and else on another pilot.

// novelty says how a place differs from those where a job has failed.
type novelty int

const (
	samePilot novelty = iota
	sameHost
	otherHost
)

func (j *job) novelty(at Place) novelty {
	switch {
	case slices.Contains(j.avoid, at):
		return samePilot
	case slices.ContainsFunc(j.avoid, func(o Place) bool { return o.Host == at.Host }):
		return sameHost
	}
	return otherHost
}

// avoidLeases bounds the wait for another machine, which may be kept busy or never get the job's inputs.
const avoidLeases = 240

// newest returns the most novelty that a waiting job can find in r, or in any region if r is nil.
func (s *grid) newest(j *job, r *region) (most novelty) {
	if s.now-j.entered > avoidLeases*s.cfg.Lease {
		return samePilot
	}
	for _, sh := range j.class.shapes {
		if in := sh.region; r != nil && in != r || len(in.caches) == 0 && j.spots[in.index].lane == nil {
			continue
		}
		hoped := sameHost
		for host := range sh.hosts {
			if j.novelty(Place{Host: host}) == otherHost {
				hoped = otherHost
				break
			}
		}
		for p := range sh.members {
			if most >= hoped {
				break
			}
			if j.need.fits(s.vacant(p)) && (p.only == nil || p.only == j.task.user) {
				most = max(most, j.novelty(p.machine.Place))
			}
		}
	}
	return most
}

// avoids reports whether j failed on p, or on its host, and could run elsewhere.
func (s *grid) avoids(j *job, p *pilot) bool {
	here := j.novelty(p.machine.Place)
	return here < otherHost && (j.spots == nil || here < s.newest(j, nil)) // with no spots it is running
}
