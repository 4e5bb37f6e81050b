package staging

import (
	"example.org/tess/internal/control/schedule/spec"
	"example.org/tess/internal/control/schedule/state"
)

// Pin keeps j's inputs in r.
func (p *Stager) Pin(j *state.Job, r *state.Region) {
	j.Passes = p.overflows(j, r)
	for _, in := range j.Inputs {
		in.File.Stake(r).Count(j, 1)
		p.activate(in.File)
		if !j.Passes {
			p.rank(in.File, r, spec.Pinned)
			p.setAside(in.File, r, loadOf(j, p.appetite(j)))
		}
	}
}

// Unpin undoes pin.
func (p *Stager) Unpin(j *state.Job, r *state.Region) {
	tight := r.Tight() // then the link may be waiting for the room
	if r.Refused {
		r.Refused = false
		r.Stir()
	}
	for _, in := range j.Inputs {
		in.File.Stake(r).Count(j, -1)
		p.giveBack(in.File, r)
		if tight {
			p.rerank(in.File)
		}
	}
}

// Repin judges again whether j, which is pinned in r, is too large for that.
func (p *Stager) Repin(j *state.Job, r *state.Region) {
	if j.Passes || mayOverflow(j, r) {
		p.Unpin(j, r)
		p.Pin(j, r)
	}
}

// Observed judges j, which runs in r, by what its task has now been seen to read. The first job of a task is given room
// for all its inputs, and if they exceed a cache, that keeps every other job out.
func (p *Stager) Observed(j *state.Job, r *state.Region) {
	if !mayOverflow(j, r) {
		return
	}
	p.Repin(j, r)
	for _, in := range j.Inputs { // Repin gives back nothing of a file that other jobs pin too
		st := in.File.Stake(r)
		st.Feed(min(int64(float64(st.Pins)*p.appetite(j)*float64(in.File.Size))-st.Fed, 0))
	}
}

// UnpinFrom lets go of the inputs that only j's steps from end on read.
func (p *Stager) UnpinFrom(j *state.Job, end uint32) {
	for _, in := range j.Inputs {
		if j.RanIn != nil && (in.First >= end || in.End <= j.Next) {
			in.File.Stake(j.RanIn).Count(j, -1)
			p.giveBack(in.File, j.RanIn)
		}
	}
}
