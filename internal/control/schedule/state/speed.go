package state

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/forecast"
)

// A record is the evidence of some runs on how fast their machines are. It fades.
type record struct {
	forecast.Evidence
	at float64
}

// speedMemory is the number of typical jobs' times in which a record fades to a third.
const speedMemory = 32

func (s *Grid) note(r *record, news *forecast.Evidence) {
	r.Add(&r.Evidence, float32(math.Expm1((r.at-s.Now)/(speedMemory*max(s.Length, s.Config.Lease)))))
	r.Add(news, 1)
	r.at = s.Now
}

// Speeds is what has been learned of the grid's machines.
type Speeds struct {
	all   record
	sites map[string]*record
	// hosts has two pages of the machines whose pilots have left, the newer first.
	hosts [2]map[string]record
}

// hostsPerPage bounds the machines that are remembered.
const hostsPerPage = 1 << 16

// A Pace is what a pilot's jobs, and those of its site, have shown.
type Pace struct {
	own          record
	site         *record
	speed, usual float64 // its own and its site's, as last worked out
	until        float64 // when they are again
}

// Join gives a new pilot what is known of its machine.
func (s *Speeds) Join(p *Pilot) {
	m := &p.Machine
	if s.sites == nil {
		s.sites = map[string]*record{}
	}
	if s.sites[m.Site] == nil {
		s.sites[m.Site] = &record{}
	}
	own, known := s.hosts[0][m.Host]
	if !known {
		own = s.hosts[1][m.Host]
	}
	p.Pace = Pace{own: own, site: s.sites[m.Site], usual: 1}
}

// Leave remembers a pilot's machine.
func (s *Speeds) Leave(p *Pilot) {
	if p.Pace.own == (record{}) {
		return
	}
	if s.hosts[0] == nil || len(s.hosts[0]) >= hostsPerPage {
		s.hosts = [2]map[string]record{{}, s.hosts[0]}
	}
	s.hosts[0][p.Machine.Host] = p.Pace.own
}

// Speed is how fast p is, against the grid's average.
func (s *Grid) Speed(p *Pilot) float64 {
	pace := &p.Pace
	if pace.site == nil || s.Speeds.all == (record{}) {
		return 1
	}
	if s.Now >= pace.until {
		all, others := s.Speeds.all.Common(0), pace.site.Evidence
		others.Add(&pace.own.Evidence, -1)
		site := others.Common(all)
		pace.speed, pace.usual, pace.until = math.Exp(pace.own.Own(site)-all), math.Exp(site-all), s.Now+s.Length/8
	}
	return pace.speed
}

// testify replaces what v says of its machine.
func (s *Grid) testify(v *Run, e forecast.Evidence) {
	if pace := &v.Pilot.Pace; pace.site != nil {
		news := e
		news.Add(&v.evidence, -1)
		v.evidence, pace.until = e, 0
		for _, r := range []*record{&pace.own, pace.site, &s.Speeds.all} {
			s.note(r, &news)
		}
	}
}

// Slow reports whether p is so far below the average that it should not have the jobs which end the night.
func (s *Grid) Slow(p *Pilot) bool { return s.Speed(p) < s.Weights.Slow }

// Fast is the speed that j can expect in place of p's if it is choosy: that of one busy core in four of p's region.
// An image resumes only on machines of one class. If there are several, those are taken to be like those of p's site.
func (s *Grid) Fast(j *Job, p *Pilot) float64 {
	if j.Image != "" && len(p.Shape.Region.classes) > 1 {
		return p.Pace.usual
	}
	return 1 + p.Shape.Region.fast
}

// Best is the speed of one of r's busy cores in ten.
func (r *Region) Best() float64 { return 1 + r.best }

func (r *Region) noteSpeed(speed float64) {
	step := 0.2 / float64(r.Cores+20)
	if r.fast -= step / 4; speed > 1+r.fast {
		r.fast += step
	}
	if r.best -= step / 10; speed > 1+r.best {
		r.best += step
	}
}

// Moves notes that j has been asked to leave for a faster machine.
func (j *Job) Moves() {
	const kept = 64
	t := j.Task
	t.moved = append(t.moved[max(len(t.moved)-kept+1, 0):], j.ID.Job)
}

// moved reports whether j lately has.
func (j *Job) moved() bool { return j.Preempted > 0 && slices.Contains(j.Task.moved, j.ID.Job) }

// TooSlow reports whether j, which cannot be cut, might end the night if it ran on p, and should wait for a faster machine of p's region.
// Slots come free all the time on a large grid, so it seldom waits long, and never for more than a part of what it would lose.
func (s *Grid) TooSlow(j *Job, p *Pilot) bool {
	if j.Divisible() || float64(j.Urgency) < s.Remaining()/8 || !s.Planned() {
		return false
	}
	speed, fast := s.Speed(p), s.Fast(j, p)
	if s.holdsOut(j, speed, p.Shape.Region.Best()) {
		return true
	} else if speed > Alike*fast || !s.Slow(p) && !j.moved() || j.Image != "" && s.Now-j.Entered > j.Done/4 { // or it would wait until it gave its image up
		return false
	}
	length, moved := float64(j.Length), j.moved()
	if moved || (!j.Saves || j.Task.Saving.Images) && s.Now-p.SpareSince < s.Config.Lease/4 { // it could not leave, or not its class of machine, so it counts as long while p may find other work
		length = max(length, min(float64(j.Feared), s.Remaining()))
	}
	if length/speed < s.Weights.Straggler*s.Remaining() && !moved {
		return false
	}
	return s.mayWait(j, length*(1/speed-1/fast)/2) && s.HasBetter(j, p)
}

// holdsOut reports whether j, which may never be able to leave the site that it starts at, waits a little for one of the best machines.
func (s *Grid) holdsOut(j *Job, speed, best float64) bool {
	feared := float64(j.Feared)
	return speed < Alike*best && j.Image == "" && s.InPeril(j) && feared/speed > s.Weights.Critical*s.Remaining() &&
		s.mayWait(j, min(feared, s.Remaining())*(1/speed-1/best)/8)
}

// mayWait reports whether j has been refusing machines for less than so long.
func (s *Grid) mayWait(j *Job, seconds float64) bool {
	j.Choosy = cmp.Or(j.Choosy, s.Now)
	return s.Now-j.Choosy < seconds
}

// Alike is the ratio within which speeds cannot be told apart.
const Alike = 0.95

// HasBetter reports whether p's region has a machine for j, busy or not, that is clearly faster than p, and at least halfway to Fast.
func (s *Grid) HasBetter(j *Job, than *Pilot) bool {
	least := max(s.Speed(than)/Alike, (s.Speed(than)+s.Fast(j, than))/2)
	return j.Class.AnyShape(than.Shape.Region, func(sh *Shape) bool {
		return s.Life(sh) >= j.Need.Life && slices.ContainsFunc(sh.members, func(p *Pilot) bool {
			return (j.Image == "" || j.Image == p.Machine.Class) && s.Speed(p) > least && s.Suits(p, j) && j.novelty(p.Machine.Place) == otherHost
		})
	})
}

// Some returns a few of a shape's pilots, which vary with the seed.
func (sh *Shape) Some(seed uint64) []*Pilot {
	const few = 16
	first := int(seed % uint64(max(len(sh.members)-few, 0)+1))
	return sh.members[first:min(first+few, len(sh.members))]
}
