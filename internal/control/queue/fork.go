package queue

import (
	"example.org/tess/api"
	"example.org/tess/internal/control/retry"
)

// Racers file their saves apart from the job's own, as its fork. Within a step nothing shows which of the two is further on,
// since only the program can read its state. So neither replaces the other: the job goes on from its own saves, and its next racer from the fork's.

// A Fork is what a piece's racers may have saved.
type Fork struct {
	Oldest uint32  // the first of the racers that went on from each other
	Step   uint32  // the first that they have not finished
	WorthS float64 // how much longer the job may run in that step and still be behind them
}

// MayLead reports whether the fork may be ahead of an attempt that has finished the steps before one.
func (f Fork) MayLead(step uint32) bool { return f.WorthS > 0 && f.Step >= step }

// Fork describes the piece's as its last attempt began, if that is live, and otherwise as it ended.
func (p *Piece) Fork() (f Fork) {
	var sinceMs, nowMs int64
	for _, run := range p.Earlier {
		a := run.GetAttempt()
		if nowMs = max(nowMs, a.GetStartedMs(), a.GetEndedMs()); !run.Racer() || run.Live() {
			continue
		}
		if f.WorthS -= p.ranAlone(sinceMs, a.GetStartedMs()); !f.MayLead(a.GetRacesFrom()) {
			f = Fork{Oldest: a.GetId().GetAttempt()}
		}
		f.Step, sinceMs = max(f.Step, a.GetRacesFrom(), a.GetUsage().GetNextStep()), a.GetEndedMs()
		f.WorthS += api.MostSlower * float64(a.GetEndedMs()-a.GetStartedMs()) / 1000
		if a.GetUsage().GetSaves() > 0 || retry.CostsTry(a.GetOutcome()) { // its last save is now the job's own, or leads to a failure
			f.WorthS = 0
		}
	}
	if f.WorthS > 0 {
		f.WorthS -= p.ranAlone(sinceMs, nowMs)
	}
	return f
}

// ranAlone is how many seconds the attempts that are not racers ran between two times.
func (p *Piece) ranAlone(fromMs, toMs int64) (seconds float64) {
	for _, run := range p.Earlier {
		a, endMs := run.GetAttempt(), toMs
		if !run.Live() {
			endMs = min(endMs, a.GetEndedMs())
		}
		if !run.Racer() {
			seconds += float64(max(endMs-max(fromMs, a.GetStartedMs()), 0)) / 1000
		}
	}
	return seconds
}
