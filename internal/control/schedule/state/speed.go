package state

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/forecast"
	"example.org/tess/internal/control/schedule/spec"
)

// Nobody says how fast a machine is. It is learned from how long its jobs take beside the others of their tasks.

// A Record sums the logarithms of expected over measured run times, each weighed by its precision. It forgets.
type Record struct{ sum, weight float64 }

// add takes a sample, and keeps about so many.
func (r *Record) add(x, weight, samples float64) {
	r.sum, r.weight = r.sum*(1-1/samples)+x*weight, r.weight*(1-1/samples)+weight
}

// about returns the mean, given that it was expected within a deviation of prior.
func (r *Record) about(prior float64) float64 {
	const deviation = 0.15
	return (r.sum + prior/(deviation*deviation)) / (r.weight + 1/(deviation*deviation))
}

// Speeds is what has been learned of the grid's machines.
type Speeds struct {
	all   Record
	sites map[string]*Record
	// hosts has two pages of the machines whose pilots have left, the newer first.
	hosts [2]map[string]Record
}

// hostsPerPage bounds the machines that are remembered.
const hostsPerPage = 1 << 16

// A Pace is what a pilot's jobs, and those of its site, have shown.
type Pace struct {
	own  Record
	site *Record
}

// Join gives a new pilot what is known of its machine.
func (s *Speeds) Join(p *Pilot) {
	m := &p.Machine
	if s.sites == nil {
		s.sites = map[string]*Record{}
	}
	if s.sites[m.Site] == nil {
		s.sites[m.Site] = &Record{}
	}
	own, known := s.hosts[0][m.Host]
	if !known {
		own = s.hosts[1][m.Host]
	}
	p.Pace = Pace{own, s.sites[m.Site]}
}

// Leave remembers a pilot's machine.
func (s *Speeds) Leave(p *Pilot) {
	if p.Pace.own.weight == 0 {
		return
	}
	if s.hosts[0] == nil || len(s.hosts[0]) >= hostsPerPage {
		s.hosts = [2]map[string]Record{{}, s.hosts[0]}
	}
	s.hosts[0][p.Machine.Host] = p.Pace.own
}

// Speed is how fast p is, against the grid's average.
func (s *Speeds) Speed(p *Pilot) float64 {
	if p.Pace.site == nil {
		return 1
	}
	all := s.all.about(0)
	return math.Exp(p.Pace.own.about(p.Pace.site.about(all)) - all)
}

// samples are the last few of some measure of a task's jobs. Unlike a mean, their middle is not moved by the stragglers themselves.
type samples []float32

// peers is how many make a comparison.
const peers = 4

func (s *samples) add(x float64) {
	const kept = 16
	*s = append((*s)[max(len(*s)-kept+1, 0):], float32(x))
}

// middle returns their median, and the deviation of their logarithms as the lower half has it.
func (s samples) middle() (median, deviation float64) {
	sorted := slices.Sorted(slices.Values(s))
	median = float64(sorted[len(s)/2])
	return median, math.Log(median/float64(sorted[len(s)/4])) / 0.67
}

// Peers is what a task's jobs would have taken on an average machine, for the whole job and for each unit of what its length goes by.
type Peers struct {
	finished samples
	implied  samples // by how far they had got early on
}

// unit is what j's samples are for.
func (j *Job) unit() float64 { return j.Features.Basis() * float64(j.Share) }

// LearnSpeed takes how long a finished run computed. Call it before the forecast learns from the same.
func (s *Grid) LearnSpeed(v *Run, computed float64) {
	j := v.Job
	if j.Done > 0 || j.unit() == 0 {
		return
	}
	times := &j.Task.RunTimes
	if expected := s.Forecast.Length(times, j.Features) * float64(j.Share); times.Finished > 1 && expected > s.Config.Lease { // a short run is mostly its start
		s.Speeds.learn(v.Pilot, expected/computed, s.Forecast.Variance(times))
	}
	j.Task.finished.add(computed * s.Speeds.Speed(v.Pilot) / j.unit())
}

func (s *Speeds) learn(p *Pilot, speed, variance float64) {
	if p.Pace.site != nil {
		x, weight := min(max(math.Log(speed), -2), 1), 1/(variance+0.01)
		s.all.add(x, weight, 4096)
		p.Pace.site.add(x, weight, 512)
		p.Pace.own.add(x, weight, 32)
	}
}

// learnEarly compares a long run's progress with that of its peers, once. A machine that has only long jobs would show nothing
// for hours otherwise. Progress shows in finished steps, or in what a job streams.
func (s *Grid) learnEarly(v *Run, u spec.Usage) {
	j, t := v.Job, v.Job.Task
	if v.implied == 0 && j.Done == 0 && j.unit() > 0 && u.Computed > max(s.Length, 10*s.Config.Lease) {
		if j.All > 1 && v.Step < j.End {
			v.implied = u.Computed / (j.Part(j.Next, v.Step) + j.Part(v.Step, v.Step+1)/2) / j.unit()
		} else if j.All <= 1 && t.Streams && u.Read > 0 {
			v.implied = u.Computed * float64(j.Bytes) / float64(u.Read) / j.unit()
		}
		if v.implied > 0 {
			t.implied.add(v.implied * s.Speeds.Speed(v.Pilot))
		}
	}
	if v.implied > 0 && len(t.implied) >= 2*peers {
		median, deviation := t.implied.middle()
		s.Speeds.learn(v.Pilot, median/v.implied, max(deviation*deviation, 0.05))
		v.implied = -1
	}
}

// Progress is what a run's pilot has said of it.
type Progress struct {
	Stalled  float64 // for how long it has not computed
	Stalling float64 // the part of its recent time for which it has not
	heard    float64 // its age at the last word
	stepAt   float64 // how long it had computed when it was first seen in its present step
	implied  float64 // its sample for Peers; negative once that has been learned from
}

// Hear takes word of what v has done so far.
func (s *Grid) Hear(v *Run, u spec.Usage) {
	age := s.Now - v.Started
	if u.Next > v.Step {
		v.Step, v.stepAt = u.Next, min(u.Computed, age)
	}
	s.learnEarly(v, u)
	if dt := age - v.heard; dt > 0 {
		stalled := max(age-u.Computed, 0)
		waiting := min(max((stalled-v.Stalled)/dt, 0), 1)
		v.Stalling += (waiting - v.Stalling) * min(4*dt/age, 1)
		v.Stalled, v.heard = stalled, age
		if v.Index > 0 && v.stalled != float32(waiting) {
			v.countFlows(-1)
			v.stalled = float32(waiting)
			v.countFlows(1)
		}
	}
}

// A Prospect is what lies ahead of a run.
type Prospect struct {
	Left    float64 // until it ends where it is
	Waits   float64 // of that, for its inputs
	Overdue float64 // of that, only because it has already taken longer than anything explains
	Work    float64 // what an average machine would need from where it has got to
	Again   float64 // and from its last save
}

// Prospect works out v's. A wait or an overrun is expected to last as long again.
func (s *Grid) Prospect(v *Run) Prospect {
	j, speed, computed := v.Job, s.Speeds.Speed(v.Pilot), max(s.Now-v.Started-v.Stalled, 0)
	times, part, done := &j.Task.RunTimes, 1.0, j.Done
	if v.Step > j.Next {
		part, computed, done = j.Part(min(v.Step, j.End-1), j.End), max(computed-v.stepAt, 0), 0
	}
	length := s.Forecast.Length(times, j.Features) * float64(j.Share) * part
	taken := done + computed*speed
	if v.Movable { // a move costs next to nothing, so a mere overrun is held against its machine
		speed = min(speed, length*math.Exp(math.Sqrt(s.Forecast.Variance(times)))/computed)
	}
	longest := Never
	if len(j.Task.finished) >= peers && taken > s.Config.Lease {
		median, deviation := j.Task.finished.middle()
		longest = median * j.unit() * part * max(overdue, math.Exp(3*deviation))
	} else if times.Finished >= peers-1 && len(j.Task.finished) < times.Finished { // a new leader has only their mean
		longest = overdue * length
	}
	// The further it has overrun, the less its forecast says.
	work := max(forecast.Left(length, done+computed*speed), 0.3*min(taken, 2*(taken-0.8*length)))
	p := Prospect{Work: work, Again: min(length, longest), Overdue: max(taken-longest, 0)}
	if j.Saves && !j.Task.Saving.ByStep {
		p.Again = min(p.Again, p.Work+cmp.Or(j.Task.Saving.Every, s.Config.Interval, 5*s.Config.Lease))
	}
	p.Waits = min(p.Work/speed*v.Stalling/max(1-v.Stalling, 1e-3), v.Stalled)
	p.Left = p.Work/speed + p.Waits + p.Overdue
	return p
}

// overdue is how many times as long as its peers a run must take, at least, for that to need a cause.
const overdue = 3

// Slow reports whether p is so far below the average that it should not have the jobs which end the night.
func (s *Grid) Slow(p *Pilot) bool { return s.Speeds.Speed(p) < s.Weights.Slow }

// TooSlow reports whether j, which cannot be cut, would end the night if it ran on p, and can expect a better machine of p's region sooner.
func (s *Grid) TooSlow(j *Job, p *Pilot) bool {
	length := max(float64(j.Length), 0.6*float64(j.Urgency)) // a guess may be far too short
	if j.Divisible() || length < s.Remaining()/8 || !s.Planned() || !s.Slow(p) {
		return false
	}
	takes := length / s.Speeds.Speed(p)
	if takes < s.Weights.Critical*s.Remaining() {
		return false
	}
	if j.Choosy == 0 || s.Pressure(j) < s.Weights.Critical { // its wait counts once it is first in line
		j.Choosy = s.Now
	}
	return s.Now-j.Choosy < float64(j.Length)*(takes/length-1) && s.HasBetter(j, p.Shape.Region)
}

// HasBetter reports whether r has a machine for j, busy or not, that is not slow.
func (s *Grid) HasBetter(j *Job, r *Region) bool {
	return j.Class.AnyShape(r, func(sh *Shape) bool {
		return s.Life(sh) >= j.Need.Life && slices.ContainsFunc(sh.members, func(p *Pilot) bool {
			return !s.Slow(p) && j.Need.Fits(s.Vacant(p)) && (p.Only == nil || p.Only == j.Task.Owner) && j.novelty(p.Machine.Place) == otherHost
		})
	})
}

// Some returns a few of a shape's pilots, which vary with the seed.
func (sh *Shape) Some(seed uint64) []*Pilot {
	const few = 16
	first := int(seed % uint64(max(len(sh.members)-few, 0)+1))
	return sh.members[first:min(first+few, len(sh.members))]
}
