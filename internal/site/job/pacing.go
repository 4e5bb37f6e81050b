package job

import (
	"example.org/tess/api"
	"example.org/tess/internal/site/entries"
	"example.org/tess/internal/site/job/plan"
	"example.org/tess/internal/site/job/saves"
)

const (
	// tasteS is for how long an attempt that may give way runs first.
	tasteS = 0.5
	// leastStartS is what a piece costs even if its program is up.
	leastStartS = 0.05
)

// A pacer times an attempt's runs, and has it give way to other parts of its task.
type pacer struct {
	plan.Headway
	runs    int
	setupS  float64 // before the first of them
	decided bool    // whether to give way
}

// Pace is how fast the attempt's steps have gone, or nil.
func (a *Attempt) Pace() *api.Pace { return a.pacer.Pace() }

// ran follows the run of a's that began at a step, so many seconds ago.
func (p *pacer) ran(a *Attempt, step int, done saves.Finished, tookS float64) {
	if a.plan.Steps() == 1 || a.progress.Next() == step {
		return
	}
	now := a.meter.Usage().GetWallS()
	p.runs++
	if p.runs == 1 && a.counted.Covers(step) { // a trial range is mostly the program's start
		p.setupS = now - tookS
		p.Count(done.Entries)
		return
	}
	p.Time(step, done.Entries, now-tookS, now)
	if a.b.GetGiveWay() > 0 && !p.decided {
		p.mayGiveWay(a)
	}
}

// mayGiveWay gives up the attempt's other steps, if they are so long that starting the program again for them costs little.
func (p *pacer) mayGiveWay(a *Attempt) {
	pace, next := p.Pace(), a.progress.Next()
	if p.decided = pace.GetTookS() >= tasteS; !p.decided {
		return
	}
	start := max(p.setupS, leastStartS)
	a.runner.sizers.Use(a.b, func(s *entries.Sizer) { start += s.WarmUp().Seconds() })
	end, _ := a.span.Limit()
	if pace.GetTookS()*a.plan.Bytes(next, end)/a.plan.Bytes(int(pace.GetFirstStep()), next) > a.b.GetGiveWay()*start {
		a.span.Trim(next)
	}
}
