package staging

import (
	"slices"

	"example.org/tess/internal/control/schedule/balance"
	"example.org/tess/internal/control/schedule/state"
)

// mayFetch reports whether r may fetch what it lacks of j's inputs, by any means.
func (p *Stager) mayFetch(j *state.Job, r *state.Region) bool {
	return open(&j.Spots[r.Index], r) && p.Fits(j, r)
}

func open(sp *state.Spot, r *state.Region) bool {
	return sp.Lack > 0 && !sp.Barred && len(r.Caches) > 0
}

// mayStage reports whether r may make j ready by ordering what it lacks.
func (p *Stager) mayStage(j *state.Job, r *state.Region) bool {
	return j.Streamed == nil && !j.Spots[r.Index].Overflows && p.mayFetch(j, r)
}

// locate works out afresh where j can run, and at what cost.
func (p *Stager) locate(j *state.Job) {
	if columns := p.Selection(j); columns != j.Columns {
		j.Survey(columns)
	}
	var newest state.Novelty
	if len(j.Avoid) > 0 {
		newest = p.Newest(j, nil)
	}
	for i, r := range p.Regions {
		sp := &j.Spots[i]
		sp.Overflows, sp.Avoided = p.overflows(j, r), newest > state.SamePilot && p.Newest(j, r) < newest || !p.MayResume(j, r)
	}
	own, cost := j.Work()/float64(j.Bytes+1), 1e-9
	for _, in := range j.Inputs {
		cost += float64(in.File.Size) / max(float64(in.File.Density), own)
	}
	j.Density = float32(float64(j.Bytes) / cost)
	j.Scattered = p.scattered(j)
	p.rehome(j)
	if p.ration(j) {
		p.rehome(j)
	}
}

// scattered reports whether j could be run in pieces with no copying, but not whole.
func (p *Stager) scattered(j *state.Job) bool {
	if !scatters(j) {
		return false
	}
	return !slices.ContainsFunc(p.Regions, func(r *state.Region) bool { return j.Spots[r.Index].Lack == 0 && p.couldRun(j, r) }) &&
		!slices.ContainsFunc(j.Inputs, func(in state.Input) bool {
			return !slices.ContainsFunc(in.File.Held, func(h state.Holding) bool { return h.Covers(j.Columns) && p.couldRun(j, h.Cache.Region) })
		})
}

// relack takes word that what r has got or ordered of f has changed, for all its readers.
func (p *Stager) relack(f *state.File, r *state.Region, before state.Blocks) {
	now := f.Promised(r)
	if now == before {
		return
	}
	for _, rd := range f.Readers {
		if change := now.Lack(f, rd.Job.Columns) - before.Lack(f, rd.Job.Columns); change != 0 {
			rd.Job.Spots[r.Index].Lack += change
			p.rehome(rd.Job)
		}
	}
}

// rehome gives j its group in the plan, and counts it toward the least loaded region where it is placed.
func (p *Stager) rehome(j *state.Job) {
	var home *state.Region
	lowest, least, slack := 0.0, state.Never, p.slack(j)
	j.Nearest, p.costs = nil, p.costs[:0]
	perByte := min(1/float64(j.Density+1e-20), p.Ratio(j)*float64(j.Wants)/j.Work()) / float64(j.Wants+1)
	for i, r := range p.Regions {
		sp, cost := &j.Spots[i], balance.Impossible
		switch {
		case !p.Fits(j, r) && !p.awaitsWayOut(j, r):
		case sp.Lack == 0 || j.Streamed == r || j.Scattered && int(sp.Absent) < len(j.Inputs):
			cost = balance.Free
			load := r.Work
			if r != j.Home {
				load += j.Work()
			}
			load /= max(r.Capacity(), 1)
			if home == nil || load < lowest {
				home, lowest = r, load
			}
		case open(sp, r):
			cost = balance.CostOf(float64(sp.Lack) * perByte)
			if d := distance(j, r, slack); d < least {
				j.Nearest, least = r, d
			}
		}
		p.costs = append(p.costs, cost)
	}
	j.SetHome(home)
	j.Group = p.Plan.Move(j.Group, j.Kind(), p.costs, j.Work())
}

// awaitsWayOut reports whether j, which r keeps out for its output's sake, still counts as placed there. Its inputs are
// usually the larger, so the dearer the links' time is, the more of its own it spends before they are copied.
func (p *Stager) awaitsWayOut(j *state.Job, r *state.Region) bool {
	sp := &j.Spots[r.Index]
	return sp.Choked && sp.Lack == 0 && p.Pressure(j) < p.Weights.Critical*p.Plan.LinkBound && p.HasPilotFor(j, r)
}

// stranded reports whether j has long waited for one of its home's few machines that suit it, beside idle ones in another region.
// The plan cannot see that, since its home has cores to spare.
func (p *Stager) stranded(j *state.Job) bool {
	const longLeases = 10
	return j.Home != nil && j.Home.Idle() >= 0 && p.Now-j.Entered > longLeases*p.Config.Lease && !p.FitsIdle(j, j.Home) &&
		slices.ContainsFunc(p.Regions, func(r *state.Region) bool { return p.mayStage(j, r) && p.FitsIdle(j, r) })
}

// scatters reports whether j can be cut between its inputs.
func scatters(j *state.Job) bool {
	return j.Divisible() && len(j.Inputs) > 1 && j.Stride() <= j.Inputs[0].End-j.Inputs[0].First && j.Inputs[0].End != j.Inputs[1].End && j.CutFrom <= j.Inputs[0].End
}

// couldRun reports whether r could run j if it had the inputs.
func (p *Stager) couldRun(j *state.Job, r *state.Region) bool {
	return r.Cores > 0 && p.Fits(j, r) && !j.Spots[r.Index].Overflows
}
