package state

import (
	"cmp"
	"slices"

	"example.org/tess/internal/control/schedule/balance"
)

// regionFlows is what is known of the bytes that a region's jobs read and write.
type regionFlows struct {
	Keeps    bool // its outputs are committed on its own stores
	traffic  traffic
	serves   map[string]float64 // what each of its caches can send in a second
	serving  float64            // what they all can; 0 is unknown
	sites    []*siteLink
	uploads  gauge
	outLimit float64                // the cap on its way out; 0 is none
	merges   [balance.Flows]float64 // the outputs of the jobs whose parts it gathers
	// leaving is the bytes that would still be waiting for the way out, as of leftAt, if it had carried its cap.
	leaving, leftAt float64
}

// A siteLink is the pilots of one site, which share its network.
type siteLink struct {
	name  string
	cores int
	rate  float64 // 0 is unknown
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

// A gauge measures the rate of some uploads, over the time for which one or another has been waiting.
type gauge struct {
	waiting     int64   // bytes
	sent, busy  float64 // bytes and seconds, which both fade
	began, last float64 // when bytes last began to wait, and when they were last counted
}

const (
	// An upload of under smallOutput bytes, or a wait of under slowUpload seconds, is mostly round trips, and says nothing of a rate.
	smallOutput = 64 << 10
	slowUpload  = 1
)

// count adds to the bytes that wait, and to those that have arrived.
func (g *gauge) count(s *Grid, waiting, sent int64) {
	if dt := s.Now - g.last; g.waiting > 0 {
		fade := 1 / (1 + dt/max(s.Length, 10*slowUpload))
		g.sent, g.busy = g.sent*fade, g.busy*fade+dt
	} else if g.began = s.Now; dt > g.busy { // what it has seen holds for as long as it took to see
		g.sent, g.busy = 0, 0
	}
	g.waiting, g.sent, g.last = g.waiting+waiting, g.sent+float64(sent), s.Now
}

// rate is what the uploads have carried, or until one arrives, the most that they can have. It is 0 if none has waited.
func (g *gauge) rate(now float64) float64 {
	busy := g.busy
	if g.waiting > 0 {
		busy += now - g.last
	}
	if busy < slowUpload || now-g.last > busy {
		return 0
	}
	return cmp.Or(g.sent, float64(g.waiting)) / busy
}

// Storing takes word that v's program has ended, and that its output of so many bytes is on its way to the stores.
func (s *Grid) Storing(v *Run, bytes int64) {
	if j := v.Job; j.Share == 1 { // or a mere guess would count toward the typical length until it is stored
		s.Count(j, -1)
		j.Whole = float32(j.Done + v.Held)
		s.Count(j, 1)
	}
	v.Output = bytes
	s.countUpload(v, bytes, 0)
}

// Stored undoes Storing, once the output has arrived or is lost.
func (s *Grid) Stored(v *Run, arrived bool) {
	if arrived {
		s.lastStored = max(s.lastStored, v.Started+v.Held)
		s.countUpload(v, -v.Output, v.Output)
	} else {
		s.countUpload(v, -v.Output, 0)
	}
}

func (s *Grid) countUpload(v *Run, waiting, sent int64) {
	if p := v.Pilot; v.Output >= smallOutput && p.Shape != nil {
		p.uploads.count(s, waiting, sent)
		s.notePipe(pipe{flow: balance.Written, rate: p.uploads.rate(s.Now), cores: float64(p.Machine.Cores)})
		p.Shape.Region.uploads.count(s, waiting, sent)
	}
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
	} else if r.Keeps {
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
	var caches, sites float64
	for _, c := range r.Caches {
		caches += cmp.Or(r.serves[c.Name], Never)
	}
	for _, l := range r.sites {
		l.rate = s.Config.SiteLinks[l.name]
		sites += cmp.Or(l.rate, Never)
		s.notePipe(l.pipe())
	}
	if r.serving = min(cmp.Or(caches, Never), cmp.Or(sites, Never)); r.serving >= Never {
		r.serving = 0
	}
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

// hold takes only jobs that write little, if the output of one more that writes much would wait for the pipe for half a job's time.
func (s *Grid) hold(p pipe) Band {
	owed := p.bytes[p.flow]
	if length := max(owed/(p.rates[p.flow]+1), s.Length); p.rate == 0 || p.queue+owed <= p.rate*max(2*length, 2*slowUpload) {
		return Band{}
	}
	return Band{}.AtMost(p.flow, p.share(0.5))
}

// RegionBand is the jobs that r takes now. Outputs that are safe on its own stores may wait there.
func (s *Grid) RegionBand(r *Region) Band {
	if !s.Planned() || r.outLimit == 0 || r.Keeps {
		return Band{}
	}
	out := s.wayOut(r)
	out.rate = r.outLimit // a measured one may be that of a few slow pilots, which ownBand deals with
	return s.hold(out)
}

// ownBand is the jobs that p takes while its own uploads are slow. It takes any while no pilot's get through, as when the stores are down.
func (s *Grid) ownBand(p *Pilot) Band {
	rate := p.uploads.rate(s.Now)
	if rate == 0 || s.lastStored < p.uploads.began || !s.Planned() {
		return Band{}
	}
	var own traffic
	for _, v := range p.Runs {
		own.add(v, 1)
	}
	return s.hold(pipe{balance.Written, rate, float64(p.Machine.Cores), float64(p.uploads.waiting), &own})
}

// PilotBand is the jobs that p takes now.
func (s *Grid) PilotBand(p *Pilot) Band { return s.RegionBand(p.Shape.Region).Least(s.ownBand(p)) }

// Mix returns the jobs that would suit p's pipes best: those that spare the ones that are full, and of those, the ones that use what would run dry.
func (s *Grid) Mix(p *Pilot) (spare, fill Band) {
	r := p.Shape.Region
	planned := &s.Plan.Regions[r.Index].Pipes
	for _, in := range []pipe{r.servingPipe(), p.site.pipe()} {
		if in.rate > 0 && in.rates[in.flow] > 1.25*in.rate {
			spare = spare.AtMost(in.flow, in.share(1))
		}
	}
	if in := r.servingPipe(); spare == (Band{}) && planned[balance.Serving].Load > 0.5 && in.rates[in.flow] < min(0.8, planned[balance.Serving].Load)*in.rate {
		fill = fill.AtLeast(in.flow, in.share(1))
	}
	if out := s.wayOut(r); out.rate > 0 && planned[balance.WayOut].Load > 0.3 && out.queue/s.Length+out.rates[out.flow] < 1.5*out.rate {
		fill = Band{}.AtLeast(out.flow, out.share(2))
	}
	return spare, fill.Least(spare)
}
