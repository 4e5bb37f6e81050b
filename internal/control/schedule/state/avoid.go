package state

import (
	"slices"

	"example.org/tess/internal/control/schedule/spec"
)

// A job that has failed is tried next on another host if the grid has one that fits, in whichever region, and else on another pilot.
// A site may be at fault as a whole, so after a few failures there other sites come first.
// A place where it only ran out of memory, time or disk comes before one where it failed otherwise.

// Novelty says how a place differs from those where a job has failed.
type Novelty int

const (
	noPilot Novelty = iota - 1
	SamePilot
	outgrownPilotOfSameHost
	sameHost
	outgrownPilot
	outgrownHost
	badSite // another host of a site where it has failed siteFailures times, or that it avoids as a whole
	otherHost
)

const siteFailures = 3

func (j *Job) novelty(at spec.Place) Novelty {
	outgrown, failed := j.Avoid[:j.Outgrew], j.Avoid[j.Outgrew:]
	onHost := func(o spec.Place) bool { return o.Host == at.Host }
	switch {
	case slices.Contains(failed, at):
		return SamePilot
	case slices.ContainsFunc(failed, onHost) && slices.Contains(outgrown, at):
		return outgrownPilotOfSameHost
	case slices.ContainsFunc(failed, onHost):
		return sameHost
	case slices.Contains(outgrown, at):
		return outgrownPilot
	case slices.ContainsFunc(outgrown, onHost):
		return outgrownHost
	case slices.Contains(failed, spec.WholeSite(at.Site())):
		return badSite
	case len(j.Avoid) < siteFailures:
		return otherHost
	}
	failures := 0
	for _, o := range j.Avoid {
		if o.Site() == at.Site() {
			failures++
		}
	}
	if failures >= siteFailures {
		return badSite
	}
	return otherHost
}

const (
	// avoidLeases bounds the wait for another machine, which may be kept busy or never get the job's inputs.
	avoidLeases = 240
	// missedLeases bounds it, for each time, where the job only could not reach what it needs.
	missedLeases = 10
	// cachelessLeases bounds it for one whose region has no cache that is heard, as while that starts.
	cachelessLeases = 10
	// awayLeases is how long a pilot that has stopped taking work still counts, since it may only have lost touch. The last mostAway do.
	awayLeases = 2
	mostAway   = 64
)

// away is a pilot that stopped taking work at some time.
type away struct {
	*Pilot
	since float64
}

// NoteAway records that p has stopped taking work.
func (s *Grid) NoteAway(p *Pilot) {
	s.away = append(s.away[max(len(s.away)-mostAway+1, 0):], away{p, s.Now})
}

// Forgive lets a waiting job go back to where it could not reach what it needs, once it has waited long enough for another machine.
func (s *Grid) Forgive(j *Job) {
	if s.Now-j.Entered > float64(j.Missed)*missedLeases*s.Config.Lease {
		j.Avoid, j.Missed = j.Avoid[:len(j.Avoid)-j.Missed], 0
	}
}

// Newest returns the most novelty that a waiting job can find in r, or in any region if r is nil.
func (s *Grid) Newest(j *Job, r *Region) Novelty {
	if j.ReturnLeases > 0 && s.Now-j.Entered > float64(j.ReturnLeases)*s.Config.Lease {
		return SamePilot
	}
	return max(s.newest(j, r, j.Need.Life), SamePilot)
}

// Returns reports whether a waiting job would keep away from p, had it not waited for its ReturnLeases.
func (s *Grid) Returns(j *Job, p *Pilot) bool {
	return j.ReturnLeases > 0 && j.novelty(p.Machine.Place) < s.newest(j, nil, j.Need.Life)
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
	open := func(in *Region) bool {
		return (r == nil || in == r) && (len(in.Caches) > 0 || j.Spots[in.Index].Lane != nil || s.Now-j.Entered < cachelessLeases*s.Config.Lease)
	}
	fits := func(p *Pilot) bool { return need.Fits(s.Vacant(p)) && p.Serves(j) }
	found := j.Class.AnyShape(r, func(sh *Shape) bool {
		if !open(sh.Region) || s.Life(sh) < life {
			return false
		}
		hoped := j.hopeOf(sh)
		for _, p := range sh.members {
			if most >= hoped {
				break
			}
			if fits(p) {
				most = max(most, j.novelty(p.Machine.Place))
			}
		}
		return most == otherHost
	})
	if found || slices.ContainsFunc(s.away, func(p away) bool {
		return s.Now-p.since < awayLeases*s.Config.Lease && open(p.Shape.Region) && j.novelty(p.Machine.Place) == otherHost && j.Class.Fits(p.Shape) && fits(p.Pilot)
	}) {
		return otherHost
	}
	return most
}

// hopeOf is the most novelty that a pilot of a shape can have for j.
func (j *Job) hopeOf(sh *Shape) Novelty {
	if len(j.Avoid) < min(len(sh.hosts), siteFailures) {
		return otherHost
	}
	hoped := sameHost
	for host := range sh.hosts {
		if hoped = max(hoped, j.novelty(spec.Place{Host: host})); hoped == otherHost {
			break
		}
	}
	return hoped
}

// Welcomes reports whether p would take j, or its next attempt, if it had room.
func (s *Grid) Welcomes(p *Pilot, j *Job) bool {
	return p.Machine.Finishing == nil && j.Class.Fits(p.Shape) && p.Serves(j) && !s.Avoids(j, p)
}

// Avoids reports whether j failed on p, or on its host, and could run elsewhere, or has an image that p cannot resume.
func (s *Grid) Avoids(j *Job, p *Pilot) bool {
	if j.Image != "" && j.Image != p.Machine.Class {
		return true
	}
	here := j.novelty(p.Machine.Place)
	return here < otherHost && (j.Spots == nil || s.Now < j.AvoidsUntil || here < s.Newest(j, nil)) // with no spots it is running
}
