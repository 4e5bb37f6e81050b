package matching

import (
	"math"

	"example.org/tess/internal/control/schedule/state"
)

// The night ends in the regions that hold more work than their slots can do. Whatever they spend on a job that could have run
// elsewhere makes it longer, however good that job's claim. So they put such jobs off. journal/late-regions.md has what that gains.

// A triage decides which jobs one region puts off.
type triage struct {
	round      int // of the sweep
	last, next ties
}

// ties are sums over a region's jobs, weighted by their work, of how firmly they are tied to it.
type ties struct {
	work   float64
	byData float64 // about the logarithm of what it would cost to run them elsewhere
	inAll  float64 // with what their length adds
}

const (
	// A region is late if it would finish this many times later than the average.
	lateBy = 1.05
	// Jobs whose ties by data differ by less than this count as alike, so that fair share orders them.
	alike = 0.1
	// One that is cheaper to move than most must be this much firmer than the average in all, to keep its turn.
	firmer = 0.7
)

// putsOff reports whether r should run j only for want of other work. The firmest of such jobs should go first.
func (m *Matcher) putsOff(j *state.Job, r *state.Region, regret float64) (firmness float64, off bool) {
	w, finish := &m.Weights, m.Plan.Regions[r.Index].Finish
	byData := math.Asinh(regret / w.Leave)
	pressure := m.Pressure(j) * min(m.Remaining()/(finish+m.Length/100), 1)
	firmness = byData + w.Long*min(pressure*pressure, 2)
	for len(m.triages) <= r.Index {
		m.triages = append(m.triages, triage{})
	}
	t := &m.triages[r.Index]
	if t.round != r.Rounds {
		*t = triage{round: r.Rounds, last: t.next}
	}
	if work := j.Work(); byData > -alike {
		t.next = ties{t.next.work + work, t.next.byData + work*byData, t.next.inAll + work*firmness}
	}
	switch all := t.last; {
	case m.keepsTurn(j, r):
		return firmness, false
	case m.readySooner(j, r, regret):
		return byData, true
	default:
		late := finish > lateBy*m.Plan.Horizon+m.Length/60
		return firmness, late && (byData+alike)*all.work < all.byData && (firmness-firmer)*all.work < all.inAll
	}
}

// keepsTurn reports whether r may not put j off at all.
func (m *Matcher) keepsTurn(j *state.Job, r *state.Region) bool {
	return j.Streamed == r || j.Homing || j.Task.Owner.HasPriorities() || m.Now-j.Entered > m.Overdue()
}

// readySooner reports whether r leaves j to a region that has its inputs too, and far more time for it.
func (m *Matcher) readySooner(j *state.Job, r *state.Region, regret float64) bool {
	if regret > -m.Weights.Leave || m.keepsTurn(j, r) {
		return false
	}
	gains := m.Plan.Gains(j.Group)
	for i, other := range m.Regions {
		if j.Spots[i].Absent == 0 && other.Cores > 0 && gains[i] > 0 && m.Plan.Regret(j.Group, i) > regret+m.Weights.Leave {
			return true
		}
	}
	return false
}
