// Package racing finds the runs that will end long after the others, and better machines for them.
package racing

import (
	"slices"

	"example.org/tess/internal/control/schedule/matching"
	"example.org/tess/internal/control/schedule/state"
)

// A Steward watches for stragglers.
type Steward struct {
	*state.Grid
	matcher  *matching.Matcher
	fetching map[*state.Region]float64 // until when a racer is expected to use each link
}

// New returns a steward that leaves to a matcher every slot that it can use.
func New(m *matching.Matcher) *Steward { return &Steward{m.Grid, m, map[*state.Region]float64{}} }

// A Remedy is what would make a run end sooner.
type Remedy int

// The remedies. One with steps that it has not started gives those up first, which is the preempter's business.
const (
	None  Remedy = iota
	Move         // it saves, leaves, and is bound again
	Race         // a second attempt starts beside it, from its last save
	Claim        // the same, in the next slot that comes free
)

// LeastGainLeases is the least time that is worth another attempt.
const LeastGainLeases = 5

// prospect is v's, should it be among the longest quarter of those that have lasted so long. On a slow machine it is taken
// to be longer yet, since there are few such runs, and a remedy matters only then.
func (s *Steward) prospect(v *state.Run) state.Prospect {
	const wary = 0.25
	if s.Slow(v.Pilot) && v.Job.All <= 1 {
		return s.Prospect(v, wary*wary)
	}
	return s.Prospect(v, wary)
}

// Judge returns the remedy for v.
func (s *Steward) Judge(v *state.Run) Remedy {
	j := v.Job
	moves, races := (v.Saved || uncut(v)) && !j.Divisible(), s.raceable(v)
	if !moves && !races && !v.Stopgap || v.Rival != nil || v.Leaving || v.Trimming || !s.Planned() {
		return None
	} else if races && s.forkHost(v, j) != nil {
		return Race
	} else if s.Now-v.Started < s.Config.Lease {
		return None
	}
	p := s.prospect(v)
	switch late := p.Left >= s.Weights.Straggler*s.Remaining(); {
	case moves && uncut(v) && v.Left > max(s.Remaining(), 2*LeastGainLeases*s.Config.Lease), s.sheltered(v):
		return Move
	case races && !savesWhenAsked(j) && s.Exposed(v) && s.steadyHost(v, *j) != nil:
		return Race
	case late && moves && v.Saved && s.movePays(v, p.Work):
		return Move
	case late && races && s.idleHost(v, j, p) != nil:
		return Race
	case races && (s.stranded(v, p) || s.fragile(v)):
		return Claim
	}
	return None
}

// raceable reports whether a second attempt of v's steps may start now.
func (s *Steward) raceable(v *state.Run) bool {
	j := v.Job
	return (!j.Divisible() || v.Step+1 == j.End) && v.Step < max(j.End, 1) && !j.Merge() && s.Now >= v.RaceAfter && !j.Task.Owner.Capped && !v.Leaving && !v.Trimming
}

// uncut reports whether v has steps left that could run side by side, and cannot give them up, since a relay started it.
func uncut(v *state.Run) bool { return v.Job.ID.Handout != 0 && v.Job.Saves && v.Step+2 < v.Job.End }

// movePays reports whether v would end sooner on another machine, by more than the move costs: on one that is idle beside its inputs,
// or, if its own is slow, on one that its region will soon have free.
func (s *Steward) movePays(v *state.Run, work float64) bool {
	const noise = 1.08 // in what is known of speeds
	j, home := v.Job, v.Pilot.Shape.Region
	pays := func(speed float64, r *state.Region) bool {
		return work/s.Speed(v.Pilot) > noise*work/speed+1.5*v.Restart(r)+LeastGainLeases*s.Config.Lease
	}
	if j.Streamed != nil || !pays(fastest, home) {
		return false
	}
	return s.Slow(v.Pilot) && pays(s.Fast(j, v.Pilot), home) && s.HasBetter(j, v.Pilot) || slices.ContainsFunc(s.Regions, func(r *state.Region) bool {
		if r.Cores == r.Busy || r != home && (r.Idle() <= 0 || r.Tight() || lacking(j, r, v.Step) > 0) {
			return false
		}
		p := s.fastestIdle(j, r, v.Pilot)
		return p != nil && pays(s.Speed(p), r)
	})
}

// fastest is the most that a machine is expected to be.
const fastest = 1.5

// Host returns the idle pilot on which j should race v, which runs the same steps, if there is one.
func (s *Steward) Host(v *state.Run, j *state.Job) *state.Pilot {
	j.Need.Band = v.Job.Need.Band
	if p := s.forkHost(v, j); p != nil {
		return p
	}
	if atRisk(v) && (!v.Job.Saves || s.Exposed(v)) {
		if p := s.steadyHost(v, *j); p != nil {
			return p
		}
	}
	if s.fragile(v) { // which an idle machine like its own would not help
		return s.freedFor(v, j)
	}
	if host := s.idleHost(v, j, s.prospect(v)); host != nil || !s.Claims(v) {
		return host
	}
	return s.freedFor(v, j)
}

// pays reports whether an attempt that takes so long is worth making.
func (s *Steward) pays(p state.Prospect, takes float64) bool {
	return p.Left > s.Weights.Sooner*takes+LeastGainLeases*s.Config.Lease
}

// idleHost returns an idle machine on which j would beat v. A job with an image may do so by beginning again on another class.
func (s *Steward) idleHost(v *state.Run, j *state.Job, p state.Prospect) *state.Pilot {
	if j.Image != "" && restarts(v) {
		if host := s.hostFor(v, afresh(j), p.Sound(), p.Afresh); host != nil {
			return host
		}
	}
	return s.hostFor(v, j, p, p.Again)
}

// afresh is j without its image. It would have none to go on from, so it needs a steady machine.
func afresh(j *state.Job) *state.Job {
	anew := *j
	anew.Image, anew.Need.Life = "", state.Steady
	return &anew
}

// hostFor looks for a machine that would do so much work in time to pay, with v's inputs.
func (s *Steward) hostFor(v *state.Run, j *state.Job, p state.Prospect, work float64) (best *state.Pilot) {
	if !s.pays(p, work/fastest) || j.Task.Owner.Capped {
		return nil
	}
	soonest, home := state.Never, v.Pilot.Shape.Region
	for _, r := range s.Regions {
		if r.Cores == r.Busy || r != home && r.Tight() {
			continue
		}
		lack := lacking(j, r, v.Step)
		if lack > 0 && r != home && !s.mayFetch(r, lack) {
			continue
		}
		if pl := s.fastestIdle(j, r, v.Pilot); pl != nil {
			takes := work/s.Speed(pl) + p.Waits*sharedWait(v, pl)
			if r != home {
				takes += lack / r.Rate()
			}
			if takes < soonest && s.pays(p, takes) {
				best, soonest = pl, takes
			}
		}
	}
	return best
}

// sharedWait is the part of v's wait for its inputs that an attempt on p is expected to have too.
func sharedWait(v *state.Run, p *state.Pilot) float64 {
	home := v.Pilot.Shape.Region
	fetches := lacking(v.Job, home, v.Step) > 0
	switch r := p.Shape.Region; {
	case r == home && (fetches || p.Machine.Site == v.Pilot.Machine.Site): // behind the same link
		return 1
	case r == home: // perhaps for the same caches
		return 0.5
	case fetches && lacking(v.Job, r, v.Step) > 0 && home.Rate() < home.Top()/2: // for the same source
		return 1
	}
	return 0
}

// lacking is about how many bytes r would have to fetch for j's steps from one on.
func lacking(j *state.Job, r *state.Region, step uint32) (bytes float64) {
	for _, in := range j.Inputs {
		if (j.All <= 1 || in.End > step) && !in.File.HeldIn(r, j.Columns) {
			bytes += float64(in.File.Size)
		}
	}
	if t := j.Task; t.Streams && t.Appetite.Of > 0 {
		bytes *= min(2*(t.Appetite.Read+1)/t.Appetite.Of, 1)
	}
	return bytes
}

// mayFetch reports whether a racer may fetch so many bytes into r as it runs. Nothing else must want the link.
func (s *Steward) mayFetch(r *state.Region, bytes float64) bool {
	return r.Ordered == 0 && r.Marginal == 0 && r.Misses.Before(state.Distant) < 1 && r.Backlog() == 0 && s.Now >= s.fetching[r] && bytes < float64(r.Space)/8
}

// Started takes word that j races v on p.
func (s *Steward) Started(v *state.Run, j *state.Job, p *state.Pilot) {
	if r := p.Shape.Region; r != v.Pilot.Shape.Region {
		s.fetching[r] = max(s.fetching[r], s.Now+lacking(j, r, v.Step)/r.Rate())
	}
}

// sampled bounds the pilots of one offer that a search looks at.
const sampled = 16

// fastestIdle returns about the fastest of r's waiting pilots that could start j now, on another host than apart's, if that is set.
func (s *Steward) fastestIdle(j *state.Job, r *state.Region, apart *state.Pilot) (best *state.Pilot) {
	var most float64
	for _, o := range r.Offers {
		if len(o.Pilots) == 0 || !j.Need.Slot().Within(o.Pilots[0].Free.Resources) || !j.Class.Fits(o.Pilots[0].Shape) {
			continue
		}
		stride := max(len(o.Pilots)/sampled, 1)
		for i := int(j.Serial % uint64(stride)); i < len(o.Pilots); i += stride {
			p := o.Pilots[i]
			if speed := s.Speed(p); speed > most && (apart == nil || p.Machine.Host != apart.Machine.Host) && s.mayStart(j, p) {
				best, most = p, speed
			}
		}
	}
	return best
}

// mayStart reports whether p, whose shape fits j, could start it now.
func (s *Steward) mayStart(j *state.Job, p *state.Pilot) bool {
	p.Free.Time, p.Free.Life = s.TimeLeft(p), s.Life(p.Shape)
	return j.Need.Fits(p.Free) && s.Welcomes(p, j) && j.Need.Band.Within(s.ReadBand(p.Shape.Region, p.Machine.Site))
}

// Faster returns the pilot that should start j, which p was about to. That is another if j may end the night, and one that is idle is faster.
// It is in p's region, unless j has been moved for that.
func (s *Steward) Faster(j *state.Job, p *state.Pilot) *state.Pilot {
	const margin = 1.05
	best, home := p, p.Shape.Region
	if !s.Planned() || j.Reserved != nil || float64(j.Feared)/s.Speed(p) < s.Weights.Straggler*s.Remaining() {
		return p
	}
	for _, r := range s.Regions {
		if r != home && (j.Preempted == 0 || j.Spots[r.Index].Absent > 0 || j.Streamed != nil || r.Idle() <= 0 || r.Tight()) {
			continue
		}
		if other := s.fastestIdle(j, r, p); other != nil && s.Speed(other) > margin*s.Speed(best) && (r == home || s.matcher.Takes(other, j)) {
			best = other
		}
	}
	return best
}

// invested reports whether a racer has run for longer than a typical job. A waiting one would gain less from its slot than it has to lose.
func (s *Steward) invested(racer *state.Run) bool {
	few := float64(s.Racing) < 2*mostRacing*float64(s.Cores) // insurers alone may hold half of that
	return few && s.Now-racer.Started > max(s.Length, LeastGainLeases*s.Config.Lease)
}

// Wanted reports whether a waiting job could start on the pilot of v, a racer, if it had no racers, or anywhere if v did not count toward its owner's limit.
func (s *Steward) Wanted(v *state.Run) bool {
	p, u := v.Pilot, v.Job.Task.Owner
	if crowds := u.Capped && u.Waiting > 1e-3; crowds || v.Keeps || s.invested(v) {
		return crowds
	}
	q := &state.Query{Free: p.Free, Shape: p.Shape, User: p.Only, Takes: func(j *state.Job) bool { return s.matcher.Takes(p, j) }}
	q.Free.Time, q.Free.Life = s.TimeLeft(p), s.Life(p.Shape)
	for _, other := range p.Runs {
		if other.Racing() {
			q.Free.Resources = q.Free.Plus(1, other.Job.Need.Resources)
		}
	}
	q.Spare = q.Free
	for t := range state.Tiers {
		if t == state.UrgentTier+1 {
			q.Free.Band = s.PilotBand(p)
		}
		if b := &p.Shape.Region.Boards[t]; b.Root != nil && b.First(q) != nil {
			return true
		}
	}
	return p.Reserved != nil
}
