package userapi

import (
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A skim's job that has neither events nor known columns leaves NAME.empty, which stands in for its file NAME. Programs such as hadd
// read all their inputs by the first one's columns, so one stand-in among them can lose the events of all the rest.
//
// Invariant: no job is given a stand-in together with a file that is none, unless as the friend of one input.
// So a stand-in answers to NAME, and is left out wherever there is another file. Where there is none it stays.
// A merge takes none at all, since what one of its jobs made of them would meet the others' results.

func isSkim(info *queue.Info) bool {
	return slices.Contains(info.GetSpec().GetProgram().GetOutputs(), api.RecordName)
}

// standsFor returns the name that one of the job's files answers to, and whether it is a stand-in.
func (o *output) standsFor(name string) (string, bool) {
	if !o.ofSkim {
		return name, false
	}
	return strings.CutSuffix(name, api.EmptySuffix)
}

func (o *output) isStandIn(f *api.File) bool {
	_, is := o.standsFor(f.GetPath())
	return is
}

// A meeting says which of some tasks' files one job may get together.
type meeting int

const (
	bySample  meeting = iota // those of one task with the same dataset and labels
	allAtOnce                // as with --gather and --with
	inPairs                  // each only with the input whose friend it is
)

// inputsMeet returns how a task's jobs get the outputs that it runs over.
func inputsMeet(spec *api.TaskSpec) meeting {
	if spec.GetGather() {
		return allAtOnce
	}
	return bySample
}

// leaveOutStandIns drops those of the sources' files that would meet another.
func leaveOutStandIns(sources []*results, how meeting) {
	if how == inPairs {
		return
	}
	groups := map[[2]uint64][]*output{}
	for _, source := range sources {
		for _, o := range source.outputs {
			var key [2]uint64
			if how == bySample {
				key = [2]uint64{source.task, uint64(o.variant)}
			}
			groups[key] = append(groups[key], o)
		}
	}
	hasOther := func(o *output) bool {
		return slices.ContainsFunc(o.files, func(f *api.File) bool { return !o.isStandIn(f) })
	}
	for _, group := range groups {
		if slices.ContainsFunc(group, hasOther) {
			for _, o := range group {
				o.files = slices.DeleteFunc(o.files, o.isStandIn)
			}
		}
	}
}

// leaveOutStandIns does the same for a dataset, all of whose samples --with and a user's own programs may read at once.
func (p *production) leaveOutStandIns() {
	if slices.ContainsFunc(p.files, func(f product) bool { return !f.standsIn }) {
		p.files = slices.DeleteFunc(p.files, func(f product) bool { return f.standsIn })
	}
}
