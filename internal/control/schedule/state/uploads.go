package state

import (
	"cmp"

	"example.org/tess/internal/control/schedule/balance"
)

// An output is lost with its machine until it is stored. So a pilot or a region whose uploads pile up starts only jobs that write little.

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

// hold takes only jobs that write little, if the output of one more that writes much would wait for the pipe for a job's time.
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

// WritingBand is the jobs that p takes now, as far as their outputs go.
func (s *Grid) WritingBand(p *Pilot) Band { return s.RegionBand(p.Shape.Region).Least(s.ownBand(p)) }

// PilotBand is the jobs that p takes now.
func (s *Grid) PilotBand(p *Pilot) Band {
	return s.WritingBand(p).Least(s.ReadBand(p.Shape.Region, p.Machine.Site))
}
