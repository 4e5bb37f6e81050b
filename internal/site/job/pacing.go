package job

import (
	"example.org/tess/api"
	"example.org/tess/internal/site/entries"
	"example.org/tess/internal/site/job/plan"
	"example.org/tess/internal/site/job/saves"
)

const (
	// tellingS is the least work in a trial range that is more than noise.
	tellingS = 0.1
	// leastStartS is what a piece costs even if its program is up.
	leastStartS = 0.05
	// mostTrials is after how many runs an attempt's ranges are taken to stay short, as a sample's do.
	mostTrials = 4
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
	if p.runs == 1 {
		p.setupS = now - tookS
	}
	workS, startS := tookS, max(p.setupS, leastStartS)
	if a.counted.Covers(step) {
		a.runner.sizers.Use(a.b, func(s *entries.Sizer) {
			start, known := s.Start()
			if workS, startS = tookS-start.Seconds(), startS+s.WarmUp().Seconds(); p.runs == 1 || !known && a.counted.IsTrial(step, done.End) {
				workS = 0
			}
		})
	}
	// A short range that is mostly the program's start would make the job seem many times longer than it is.
	if p.Pace() != nil || workS > tookS/2 || workS > 0 && !a.counted.IsTrial(step, done.End) || p.runs > mostTrials {
		p.Time(step, done.Entries, now-tookS, now)
	} else {
		p.Count(done.Entries)
	}
	if a.b.GetGiveWay() == 0 || p.decided || workS <= 0 || workS < tellingS && a.counted.IsTrial(step, done.End) {
		return
	}
	// It gives up its other steps if they are so long that starting the program again for them costs little.
	p.decided = true
	if end, _ := a.span.Limit(); workS*a.plan.Bytes(done.End, end)/a.plan.Bytes(step, done.End) > a.b.GetGiveWay()*startS {
		a.span.Trim(done.End)
	}
}
