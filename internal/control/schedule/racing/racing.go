// Package racing finds the runs that will end long after the others, and better machines for them.
package racing

import (
	"math"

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
	None   Remedy = iota
	Move          // it saves, leaves, and is bound again
	Race          // a second attempt starts beside it, from its last save
	Rescue        // the same, in the slot of a run that saves and leaves
)

const (
	// LeastGainLeases is the least time that is worth another attempt.
	LeastGainLeases = 5
	// mostMoves is how often a job may have been stopped before it is left where it is.
	mostMoves = 6
)

// Judge returns the remedy for v.
func (s *Steward) Judge(v *state.Run) Remedy {
	j := v.Job
	moves := (v.Saved || uncut(v)) && !j.Divisible() && j.Preempted < mostMoves
	races := (!j.Divisible() || v.Step+1 == j.End) && v.Step < max(j.End, 1) && !j.Merge() && s.Now >= v.RaceAfter
	if !moves && !races && !v.Stopgap || v.Rival != nil || v.Leaving || v.Trimming || !s.Planned() {
		return None
	} else if races && s.forkHost(v, j) != nil {
		return Race
	} else if s.Now-v.Started < s.Config.Lease {
		return None
	}
	p := s.Prospect(v)
	switch {
	case moves && uncut(v) && p.Left > max(s.Remaining(), 2*LeastGainLeases*s.Config.Lease), moves && v.Saved && s.mayEndTheNight(v), s.sheltered(v):
		return Move
	case races && !savesWhenAsked(j) && s.Exposed(v) && s.steadyHost(v, *j) != nil:
		return Race
	case p.Left < s.Weights.Straggler*s.Remaining():
	case moves && v.Movable && s.movePays(v, state.Prospect{Left: p.Left - p.Waits - p.Overdue}, p.Work):
		return Move
	case races && s.hostFor(v, j, p, p.Again, false) != nil:
		return Race
	}
	if races && s.Now >= v.RescueAfter && s.stranded(v) {
		return Rescue
	}
	return None
}

// stranded reports whether v cannot leave a slow machine, on which it may end the night. Idle slots would come too late for it, so its racer may take one that is in use.
func (s *Steward) stranded(v *state.Run) bool {
	if v.Job.Saves || v.Job.Streamed != nil || v.Job.Task.Owner.Capped {
		return false
	} else if s.farBehind(v) {
		return true
	} else if !s.Slow(v.Pilot) {
		return false
	}
	done, worst := s.worst(v)
	left := worst / s.Speeds.Speed(v.Pilot)
	return left > s.Weights.Straggler*s.Remaining() && s.pays(state.Prospect{Left: left}, done+worst+v.Stalled)
}

// farBehind reports whether v has run for far longer than its task's finished jobs, and for much of the time that is left.
// Its machine may not have shown its speed, if all of its jobs are long.
func (s *Steward) farBehind(v *state.Run) bool {
	const peers = 16
	times, computed := &v.Job.Task.RunTimes, s.Now-v.Started-v.Stalled
	return times.Finished >= peers && computed > max(s.Weights.Straggler*s.Remaining(), 2*LeastGainLeases*s.Config.Lease) &&
		computed > s.Forecast.Length(times, v.Job.Features)*max(2, math.Exp(3*math.Sqrt(s.Forecast.Variance(times))))
}

// worst returns how long an average machine would have needed for what v has done, and would need for the rest should it be one of its task's longest.
func (s *Steward) worst(v *state.Run) (done, left float64) {
	j := v.Job
	length := s.Forecast.Length(&j.Task.RunTimes, j.Features) * float64(j.Share)
	done = j.Done + (s.Now-v.Started-v.Stalled)*s.Speeds.Speed(v.Pilot)
	return done, s.Forecast.Worst(&j.Task.RunTimes, j.Task.Jobs, length, done)
}

// uncut reports whether v has steps left that could run side by side, and cannot give them up, since a relay started it.
func uncut(v *state.Run) bool { return v.Job.ID.Handout != 0 && v.Job.Saves && v.Step+2 < v.Job.End }

// mayEndTheNight reports whether v is on a slow machine, and should leave it in case it is one of the longest of its task.
func (s *Steward) mayEndTheNight(v *state.Run) bool {
	if !s.Slow(v.Pilot) {
		return false
	}
	speed := s.Speeds.Speed(v.Pilot)
	_, worst := s.worst(v)
	return worst/speed > s.Remaining() && s.movePays(v, state.Prospect{Left: worst / speed}, worst+v.Stalled)
}

// movePays reports whether v, with so much work left, would find a better machine in its region: soon if its own is slow, or else now.
func (s *Steward) movePays(v *state.Run, p state.Prospect, work float64) bool {
	j := v.Job
	return s.Slow(v.Pilot) && s.pays(p, work) && j.Streamed == nil && s.HasBetter(j, v.Pilot.Shape.Region) || s.hostFor(v, j, p, work, true) != nil
}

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
	p := s.Prospect(v)
	return s.hostFor(v, j, p, p.Again, false)
}

// pays reports whether an attempt that takes so long is worth making.
func (s *Steward) pays(p state.Prospect, takes float64) bool {
	return p.Left > s.Weights.Sooner*takes+LeastGainLeases*s.Config.Lease
}

// hostFor looks for a machine that would do so much work in time to pay, with v's inputs. If near is set, they must be in v's region.
func (s *Steward) hostFor(v *state.Run, j *state.Job, p state.Prospect, work float64, near bool) (best *state.Pilot) {
	const fastest = 1.5
	if !s.pays(p, work/fastest) || j.Task.Owner.Capped {
		return nil
	}
	soonest, home := state.Never, v.Pilot.Shape.Region
	for _, r := range s.Regions {
		if r.Cores == r.Busy || r != home && (near || r.Tight()) {
			continue
		}
		lack := lacking(j, r, v.Step)
		if lack > 0 && (near || r != home && !s.mayFetch(r, lack)) {
			continue
		}
		if pl := s.fastestIdle(j, r, v.Pilot); pl != nil {
			takes := work/s.Speeds.Speed(pl) + p.Waits*sharedWait(v, pl)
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
	return r.Ordered == 0 && r.Marginal == 0 && r.MissLoad < 1 && r.Backlog() == 0 && s.Now >= s.fetching[r] && bytes < float64(r.Space)/8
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
			if speed := s.Speeds.Speed(p); speed > most && (apart == nil || p.Machine.Host != apart.Machine.Host) && s.mayStart(j, p) {
				best, most = p, speed
			}
		}
	}
	return best
}

// mayStart reports whether p, whose shape fits j, could start it now.
func (s *Steward) mayStart(j *state.Job, p *state.Pilot) bool {
	p.Free.Time, p.Free.Life = s.TimeLeft(p), s.Life(p.Shape)
	return p.Machine.Finishing == nil && j.Need.Fits(p.Free) && (p.Only == nil || p.Only == j.Task.Owner) && !s.Avoids(j, p) &&
		j.Need.Band.Within(s.ReadBand(p.Shape.Region, p.Machine.Site))
}

// Faster returns the pilot that should start j, which p was about to. That is another of p's region if j would end the night, and one that is idle is faster.
func (s *Steward) Faster(j *state.Job, p *state.Pilot) *state.Pilot {
	const margin = 1.05
	speed := s.Speeds.Speed(p)
	if !s.Planned() || j.Reserved != nil || j.Divisible() || float64(j.Length)/speed < s.Weights.Straggler*s.Remaining() {
		return p
	}
	if other := s.fastestIdle(j, p.Shape.Region, p); other != nil && s.Speeds.Speed(other) > margin*speed {
		return other
	}
	return p
}

// Wanted reports whether a waiting job could start on the pilot of v, a racer, if it had no racers, or anywhere if v did not count toward its owner's limit.
func (s *Steward) Wanted(v *state.Run) bool {
	p := v.Pilot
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
	u := v.Job.Task.Owner
	return p.Reserved != nil || u.Capped && u.Waiting > 1e-3
}
