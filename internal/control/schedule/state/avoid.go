package state

import (
	"slices"

	"example.org/tess/internal/control/schedule/spec"
)

// A job that has failed is tried next on another host if the grid has one that fits, in whichever region, and else on another pilot.

// Novelty says how a place differs from those where a job has failed.
type Novelty int

const (
	noPilot Novelty = iota - 1
	SamePilot
	sameHost
	otherHost
)

func (j *Job) novelty(at spec.Place) Novelty {
	switch {
	case slices.Contains(j.Avoid, at):
		return SamePilot
	case slices.ContainsFunc(j.Avoid, func(o spec.Place) bool { return o.Host == at.Host }):
		return sameHost
	}
	return otherHost
}

// avoidLeases bounds the wait for another machine, which may be kept busy or never get the job's inputs.
const avoidLeases = 240

// Newest returns the most novelty that a waiting job can find in r, or in any region if r is nil.
func (s *Grid) Newest(j *Job, r *Region) Novelty {
	return max(s.newest(j, r, j.Need.Life), SamePilot)
}

// SteadyOnesFailed reports whether keeping j to steady machines would send it back to where it failed, when it could go elsewhere.
func (s *Grid) SteadyOnesFailed(j *Job) bool {
	if len(j.Avoid) == 0 {
		return false
	}
	steady := s.newest(j, nil, Steady)
	return steady != noPilot && steady < s.newest(j, nil, 0)
}

// newest counts only machines that last for life.
func (s *Grid) newest(j *Job, r *Region, life float32) Novelty {
	if s.Now-j.Entered > avoidLeases*s.Config.Lease {
		return SamePilot
	}
	most, need := noPilot, j.Need
	need.Life = life
	for _, sh := range j.Class.Shapes {
		if in := sh.Region; r != nil && in != r || len(in.Caches) == 0 && j.Spots[in.Index].Lane == nil {
			continue
		}
		hoped := sameHost
		for host := range sh.hosts {
			if j.novelty(spec.Place{Host: host}) == otherHost {
				hoped = otherHost
				break
			}
		}
		for p := range sh.members {
			if most >= hoped {
				break
			}
			if need.Fits(s.Vacant(p)) && (p.Only == nil || p.Only == j.Task.Owner) {
				most = max(most, j.novelty(p.Machine.Place))
			}
		}
	}
	return most
}

// Avoids reports whether j failed on p, or on its host, and could run elsewhere.
func (s *Grid) Avoids(j *Job, p *Pilot) bool {
	here := j.novelty(p.Machine.Place)
	return here < otherHost && (j.Spots == nil || s.Now < j.AvoidsUntil || here < s.Newest(j, nil)) // with no spots it is running
}
