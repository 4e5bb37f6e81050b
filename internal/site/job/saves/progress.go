package saves

import (
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/outputs"
)

// Progress is all that a job or a piece has achieved.
type Progress struct {
	First    int        // the step at which done starts
	Done     []Finished // in step order, with no gaps
	State    []outputs.File
	Ran      time.Duration // the programs' time, over all attempts
	Position time.Duration // of this progress; see package pace
	// CPU is the processor time in the State, or Unknown if an earlier release saved some of it.
	CPU time.Duration
	// CountedCPU is what the attempt had used when the work since that began.
	CountedCPU time.Duration
	// Class is set if State is an image of processes. It follows api.ClassTag on the machines that can resume it.
	Class string
	// Exited is set if the program left State as it ended, so that the logs match it. One that saves as it runs prints on meanwhile.
	Exited bool
	// Resumed is set once the program has started from a state that the logs may not match.
	Resumed bool
	// Unvetted is set if a pilot of release 0.7 or before has had a hand in it, or if it has read files of a site's that are not noted, or if its logs are kept by run. Such work is not reused.
	Unvetted bool
	// Untraced is set if some run was.
	Untraced bool
	// Site is as in Finished, for the run that is under way.
	Site  []SiteFiles
	Stale []outputs.File // earlier states, which a save in flight may still read
}

// Finished is a run of the program to its end. It covers the steps from the end of the one before it.
type Finished struct {
	End     int      `json:"end"`
	Skipped *LeftOut `json:"skipped,omitempty"`
	// Idle says whether its steps had no entries, so that the program was not run. An earlier release's save does not say.
	Idle   *bool   `json:"idle,omitempty"`
	Copied *Copied `json:"copied,omitempty"`
	Reused *Origin `json:"reused,omitempty"`
	// With --entries: how many it covered, and how many its input has. An earlier release's save says neither.
	Entries int64  `json:"entries,omitempty"`
	Of      *int64 `json:"of,omitempty"`
	// Site has what it looked up in its machine's own folders, and no earlier run of its attempt had.
	Site []SiteFiles `json:"site,omitempty"`
	// As of its end, for going back to it:
	Printed [2]int64      `json:"printed"` // on stdout and stderr
	Ran     time.Duration `json:"ran_ns"`

	Outputs []outputs.File `json:"-"` // the parcel has them
}

// SiteFiles says how some names were on a machine. See package earlier.
type SiteFiles struct {
	Names  []byte `json:"names"`
	Digest []byte `json:"digest"`
}

// Origin is where a run that was not made again began in a committed job.
type Origin struct {
	Task uint64 `json:"task"`
	Job  uint32 `json:"job"`
	Step int    `json:"step"`
}

// Copied says of which trees of its input a run has returned a whole copy, though it was given only a range of that input.
type Copied struct {
	Input string   `json:"input"`
	Trees []string `json:"trees"`
}

// WasIdle reports whether the program was not run.
func (f Finished) WasIdle() bool {
	if f.Idle == nil {
		return len(f.Outputs) == 0 && f.Skipped == nil
	}
	return *f.Idle
}

// Next is the first step that is not finished.
func (p *Progress) Next() int {
	if len(p.Done) == 0 {
		return p.First
	}
	return p.Done[len(p.Done)-1].End
}

// LeftOut says why a run was left out.
type LeftOut struct {
	Inputs []string `json:"inputs"`
	Reason string   `json:"reason"`
}

// Skipped lists the runs that were left out.
func (p *Progress) Skipped() (list []*api.Skipped) {
	step := p.First
	for _, done := range p.Done {
		if s := done.Skipped; s != nil {
			list = append(list, &api.Skipped{Step: uint32(step), EndStep: uint32(done.End), Inputs: s.Inputs, Reason: s.Reason})
		}
		step = done.End
	}
	return list
}

// SetState puts a program's new state, or none, in place of the last.
func (p *Progress) SetState(state []outputs.File) {
	p.Stale = append(p.Stale, p.State...)
	if p.State = state; len(state) == 0 {
		p.Class = ""
	}
}

// SkippedRanges is Skipped, for a whole job that goes by entries. Where a job is cut, steps with no entries may fall in runs of their own. If the program
// failed on all the others of a file, they count as left out too, as they would if it were not cut.
func (p *Progress) SkippedRanges() []*api.Skipped {
	list, worked := p.Skipped(), map[uint32]bool{} // by file
	for _, f := range p.Done {
		if f.Skipped == nil && !f.WasIdle() {
			worked[uint32(f.End-1)/api.EntrySteps] = true
		}
	}
	for i, run := range list {
		file := run.GetStep() / api.EntrySteps
		first, end := file*api.EntrySteps, (file+1)*api.EntrySteps
		if worked[file] {
			continue
		}
		if i == 0 || list[i-1].GetStep() < first {
			run.Step = first
		}
		if run.EndStep = end; i+1 < len(list) {
			run.EndStep = min(end, list[i+1].GetStep())
		}
	}
	return list
}

// CountCPU takes all the processor time that the attempt has used, once SetState has been called.
func (p *Progress) CountCPU(used time.Duration) {
	if len(p.State) == 0 {
		p.CPU = 0
	} else if p.CPU != Unknown {
		p.CPU += max(used-p.CountedCPU, 0)
	}
	p.CountedCPU = max(p.CountedCPU, used)
}
