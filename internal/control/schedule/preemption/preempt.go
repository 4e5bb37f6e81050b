package preemption

import (
	"cmp"
	"slices"

	"example.org/tess/internal/control/schedule/matching"
	"example.org/tess/internal/control/schedule/spec"
	"example.org/tess/internal/control/schedule/state"
)

// Preempter decides which running jobs give up their slots, or their unstarted steps.
type Preempter struct {
	*state.Grid
	matcher *matching.Matcher
	trims   []spec.Trim
}

// New returns a preempter that makes room for the jobs that a matcher has posted.
func New(m *matching.Matcher) *Preempter { return &Preempter{Grid: m.Grid, matcher: m} }

// worst is how long v may have left.
func (p *Preempter) worst(v *state.Run) float64 { return p.Ahead(v, p.Weights.Risk) }

// roomOn returns the runs, least urgent first, whose leaving would let j start on pl, if there are such.
func (p *Preempter) roomOn(pl *state.Pilot, j *state.Job, givesWay func(*state.Run) bool) (leaving []*state.Run) {
	for _, v := range pl.Runs {
		if p.MayLeave(v) && givesWay(v) {
			leaving = append(leaving, v)
		}
	}
	slices.SortStableFunc(leaving, func(a, b *state.Run) int { return cmp.Compare(p.worst(a), p.worst(b)) })
	free := p.Room(pl)
	for i, v := range leaving {
		free.Resources = free.Plus(1, v.Job.Need.Slot())
		if j.Need.Fits(free) {
			return leaving[:i+1]
		}
	}
	return nil
}

// MakeRoom shortens the wait of a pilot that is reserved for a wide job. It returns narrower runs that should leave at once,
// if that is enough. Otherwise it has those that are divisible end with their present steps.
func (p *Preempter) MakeRoom(pl *state.Pilot) (leaving []*state.Run) {
	j := pl.Reserved
	if j == nil || pl.Gone || !p.Planned() || j.Need.Fits(pl.Free) || !p.matcher.Takes(pl, j) {
		return nil
	}
	narrower := func(v *state.Run) bool { return p.Width(v.Job) < p.Width(j) }
	leaving = p.roomOn(pl, j, narrower)
	if leaving != nil {
		return leaving
	}
	free := pl.Free
	for _, v := range pl.Runs {
		if !j.Need.Fits(free) && narrower(v) && !v.Job.Express && v.Left > p.Length/5 && p.trim(v, 0) {
			free.Resources = free.Plus(1, v.Job.Need.Slot())
		}
	}
	return nil
}

// ReviewRun has v give up steps if it would end well after the other work of the regions that could take them, or holds up its own task or a long job.
// If v can leave, it returns a waiting job that would otherwise end the night, and the runs that should give way to that.
func (p *Preempter) ReviewRun(v *state.Run) (successor *state.Job, leaving []*state.Run) {
	j, pl, r := v.Job, v.Pilot, v.Pilot.Shape.Region
	switch {
	case !p.Planned():
	case j.Divisible() && v.Left > 2*p.Shortest(j):
		var pool state.Pool
		for _, other := range p.Regions {
			if other == r || !p.Bulky(j) && (len(j.Inputs) == 0 || j.Inputs[len(j.Inputs)-1].File.HeldIn(other, j.Columns)) {
				pool.Add(p.Grid, other)
			}
		}
		if pool.Idle > 0 && v.Left > p.Weights.Trim*pool.Finish() {
			p.trim(v, max(pool.Finish(), p.Shortest(j)))
		} else if keep := p.TurnPiece(j.Task); j.Task.Soon() && v.Left >= max(j.Task.RunsFor(), 3*keep) {
			p.trim(v, keep)
		} else if pl.Reserved == nil && !j.Express && v.Left > p.Length/4 && p.holdsUp(v, p.matcher.MostUrgent(pl)) {
			p.trim(v, 0)
		}
	case pl.Reserved != nil:
		return pl.Reserved, p.MakeRoom(pl)
	case p.MayLeave(v):
		successor = p.matcher.MostUrgent(pl)
		if successor == nil || float64(successor.Urgency) < p.Weights.Preempt*max(p.Remaining(), r.Queued()) {
			return nil, nil
		}
		limit := min(float64(successor.Urgency)-p.Length/3, p.Remaining())
		return successor, p.roomOn(pl, successor, func(o *state.Run) bool {
			return p.worst(o) < limit && p.Width(o.Job) < p.Width(successor)+0.25
		})
	}
	return nil, nil
}

// holdsUp reports whether v has the room that next, which may be nil, needs now if it is not to end the night.
func (p *Preempter) holdsUp(v *state.Run, next *state.Job) bool {
	return next != nil && !next.Divisible() && p.Pressure(next) > p.Weights.Preempt && p.Width(v.Job) > p.Width(next)-0.25
}

// trim asks v to give up the steps that it would not reach in so many seconds, and reports whether there are any.
func (p *Preempter) trim(v *state.Run, keep float64) bool {
	j := v.Job
	if !j.Divisible() || v.Trimming || v.Left <= 0 {
		return false
	}
	step := max(v.Step, j.Next)
	end := j.CutAfter(step, j.Part(step, j.End)*keep/v.Left)
	if end < j.End {
		v.Trimming, p.trims = true, append(p.trims, spec.Trim{ID: j.ID, End: end})
	}
	return end < j.End
}

// TakeTrims returns those that have been decided since the last call.
func (p *Preempter) TakeTrims() (trims []spec.Trim) {
	trims, p.trims = p.trims, nil
	return trims
}
