package job

import (
	"time"

	"example.org/tess/api"
)

// progress is all that a job or a piece has achieved.
type progress struct {
	first    int        // the step at which done starts
	done     []finished // in step order, with no gaps
	state    []file
	ran      time.Duration // the programs' time, over all attempts
	position time.Duration // of this progress; see pace
	stale    []file        // earlier states, which a save in flight may still read
}

// finished is a run of the program to its end. It covers the steps from the end of the one before it.
type finished struct {
	End     int      `json:"end"`
	Skipped *leftOut `json:"skipped,omitempty"`
	// Idle says whether its steps had no entries, so that the program was not run. An earlier release's save does not say.
	Idle *bool `json:"idle,omitempty"`
	// As of its end, for going back to it:
	Printed [2]int64      `json:"printed"` // on stdout and stderr
	Ran     time.Duration `json:"ran_ns"`

	outputs []file
}

func (f finished) idle() bool {
	if f.Idle == nil {
		return len(f.outputs) == 0 && f.Skipped == nil
	}
	return *f.Idle
}

// next is the first step that is not finished.
func (p *progress) next() int {
	if len(p.done) == 0 {
		return p.first
	}
	return p.done[len(p.done)-1].End
}

// leftOut says why a run was left out.
type leftOut struct {
	Inputs []string `json:"inputs"`
	Reason string   `json:"reason"`
}

// skipped lists the runs that were left out.
func (p *progress) skipped() (list []*api.Skipped) {
	step := p.first
	for _, done := range p.done {
		if s := done.Skipped; s != nil {
			list = append(list, &api.Skipped{Step: uint32(step), EndStep: uint32(done.End), Inputs: s.Inputs, Reason: s.Reason})
		}
		step = done.End
	}
	return list
}

// setState puts a program's new state, or none, in place of the last.
func (p *progress) setState(state []file) {
	p.stale = append(p.stale, p.state...)
	p.state = state
}
