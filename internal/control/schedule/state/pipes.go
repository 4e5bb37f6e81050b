package state

import (
	"cmp"
	"slices"

	"example.org/tess/internal/control/schedule/balance"
)

// regionFlows is what is known of the bytes that a region's jobs read and write.
type regionFlows struct {
	Keeps    bool // its outputs are committed on its own stores
	Spills   bool // but a further copy of each then leaves it
	traffic  traffic
	serves   map[string]float64 // what each of its caches can send in a second
	serving  float64            // what they all can; 0 is unknown
	stated   float64            // the same, by their own word and the layout's alone
	delivery delivery
	sites    []*siteLink
	uploads  gauge
	outLimit float64                // the cap on its way out; 0 is none
	merges   [balance.Flows]float64 // the outputs of the jobs whose parts it gathers
	// leaving is the bytes that would still be waiting for the way out, as of leftAt, if it had carried its cap.
	leaving, leftAt float64
}

// A siteLink is the pilots of one site, which share its network.
type siteLink struct {
	name         string
	cores        int
	rate, stated float64 // 0 is unknown; the second is the layout's
	delivery     delivery
	traffic
}

// JoinSite counts a new pilot toward its site.
func (p *Pilot) JoinSite() {
	r := p.Shape.Region
	at := slices.IndexFunc(r.sites, func(l *siteLink) bool { return l.name == p.Machine.Site })
	if at < 0 {
		at, r.sites = len(r.sites), append(r.sites, &siteLink{name: p.Machine.Site})
	}
	p.site = r.sites[at]
	p.site.cores += p.Machine.Cores
}

// LeaveSite undoes JoinSite.
func (p *Pilot) LeaveSite() {
	if p.site.cores -= p.Machine.Cores; p.site.cores == 0 {
		p.Shape.Region.sites = Without(p.Shape.Region.sites, p.site)
	}
}

// SetServing records what one of r's caches can send in a second.
func (r *Region) SetServing(cache string, rate float64) {
	if r.serves == nil {
		r.serves = map[string]float64{}
	}
	r.serves[cache] = rate
}

// Send counts bytes that are to leave r.
func (s *Grid) Send(r *Region, bytes int64) { r.leaving, r.leftAt = s.Leaving(r)+float64(bytes), s.Now }

// Leaving is the bytes that r's way out has yet to carry at its cap.
func (s *Grid) Leaving(r *Region) float64 {
	if r.outLimit == 0 {
		return 0
	}
	return max(r.leaving-r.outLimit*(s.Now-r.leftAt), 0)
}

// A pipe is a limit on one flow of some cores' jobs, as it stands now.
type pipe struct {
	flow        balance.Flow
	rate, cores float64 // a rate of 0 is no limit
	queue       float64 // bytes of finished jobs
	*traffic
}

// share is the level of jobs that would just fill the pipe, times a factor.
func (p pipe) share(times float64) balance.Level {
	return balance.LevelOf(times * p.rate / max(p.cores, 1))
}

// wait is how long the pipe needs for the bytes of the jobs that run or have run.
func (p pipe) wait() float64 { return (p.queue + p.bytes[p.flow]) / p.rate }

// wayOut is r's. Its rate is its cap, unless uploads pile up at a lower one.
func (s *Grid) wayOut(r *Region) pipe {
	out := pipe{balance.Written, r.outLimit, r.Capacity(), s.Leaving(r), &r.traffic}
	waiting := float64(r.uploads.waiting)
	if rate := r.uploads.rate(s.Now); rate > 0 && waiting > max(rate*s.Length/2, 2*out.queue) {
		out.rate, out.queue = min(rate, cmp.Or(r.outLimit, Never)), waiting
	} else if r.Keeps && !r.Spills {
		out.flow = balance.Delivered
	}
	out.queue += r.merges[out.flow]
	return out
}

func (r *Region) servingPipe() pipe {
	return pipe{balance.Read, r.serving, r.Capacity(), 0, &r.traffic}
}

func (l *siteLink) pipe() pipe { return pipe{balance.Read, l.rate, float64(l.cores), 0, &l.traffic} }

// planPipes brings the rates of r's pipes up to date, and tells the plan.
func (s *Grid) planPipes(r *Region, planned *balance.Region) {
	var caches, sites, statedSites float64
	for _, c := range r.Caches {
		caches += cmp.Or(r.serves[c.Name], Never)
	}
	for _, l := range r.sites {
		s.measure(&l.delivery, 1, l.cores)
		l.stated = s.Config.SiteLinks[l.name]
		l.rate = least(l.stated, l.delivery.limit)
		sites, statedSites = sites+cmp.Or(l.rate, Never), statedSites+cmp.Or(l.stated, Never)
		s.notePipe(l.pipe())
	}
	known := func(sum float64) float64 {
		if sum >= Never {
			return 0
		}
		return sum
	}
	s.measure(&r.delivery, len(r.Caches), r.Cores)
	r.stated = least(known(caches), known(statedSites))
	r.serving = least(r.stated, least(known(sites), r.delivery.limit))
	for k, p := range [balance.Pipes]pipe{balance.Serving: r.servingPipe(), balance.WayOut: s.wayOut(r)} {
		owed := max(p.bytes[p.flow], 0)
		if p.flow == balance.Read { // running jobs have read half of theirs
			owed /= 2
		}
		to := &planned.Pipes[k]
		to.Flow, to.Rate, to.Owed = p.flow, p.rate, p.queue+owed
		s.notePipe(p)
		if p.flow == balance.Delivered { // it carries parts too
			p.flow = balance.Written
			s.notePipe(p)
		}
	}
}

// fadeThinnest lets the grid forget a pipe that has widened, over some typical jobs' time.
func (s *Grid) fadeThinnest() {
	for f := range s.thinnest {
		s.thinnest[f] = min(s.thinnest[f]*(1+(s.Now-s.faded)/s.Length/4), Never)
	}
	s.faded = s.Now
}

func (s *Grid) notePipe(p pipe) {
	if p.rate > 0 && p.cores > 0 {
		s.thinnest[p.flow] = min(cmp.Or(s.thinnest[p.flow], Never), p.rate/p.cores)
	}
}

const (
	// A pipe is jammed once running jobs would read overbooked times its rate, and those of over stalledCores of its cores are seen to wait.
	overbooked   = 1.1
	stalledCores = 0.1
	// A way out that the plan needs for over busyLoad of the time is kept outputsAhead typical jobs' time of outputs, since more work may come.
	busyLoad     = 0.3
	outputsAhead = 1.5
)

// Mix returns the jobs that would suit p's pipes best: those that spare the ones that are full, and of those, the ones that use a way out that would run dry.
func (s *Grid) Mix(p *Pilot) (spare, fill Band) {
	r := p.Shape.Region
	for _, in := range []pipe{r.servingPipe(), p.site.pipe()} {
		if in.full() {
			spare = spare.AtMost(in.flow, in.share(1))
		}
	}
	if out := s.wayOut(r); s.Plan.Regions[r.Index].Pipes[balance.WayOut].Load > busyLoad && out.queue/s.Length+out.rates[out.flow] < outputsAhead*out.rate {
		return spare, spare.AtLeast(out.flow, out.share(2))
	}
	return spare, spare
}

// full reports whether running jobs would have to queue for p.
func (p pipe) full() bool { return p.rate > 0 && p.rates[p.flow] > p.rate/(1+queueing) }

// ReadingIsFull reports whether a job on p would have to queue for the caches, or for its site's link.
func (s *Grid) ReadingIsFull(p *Pilot) bool {
	return p.Shape.Region.servingPipe().full() || p.site.pipe().full()
}

// admits is the jobs that may start to read through p, if it has a stated rate. One more heavy reader of a jammed pipe would only slow the others,
// long jobs among them. The rest cannot keep it jammed.
func (p pipe) admits(stated float64) Band {
	if p.rate = stated; p.rate == 0 || p.rates[p.flow] <= overbooked*p.rate || p.stalled <= stalledCores*p.cores {
		return Band{}
	}
	return Band{}.AtMost(p.flow, p.share(0.5))
}

// ReadBand is the jobs that r's caches, and the link of one of its sites, take now.
func (s *Grid) ReadBand(r *Region, site string) Band {
	if !s.Planned() {
		return Band{}
	}
	band := r.servingPipe().admits(r.stated)
	for _, l := range r.sites {
		if l.stated > 0 && l.name == site {
			band = band.Least(l.pipe().admits(l.stated))
		}
	}
	return band
}
