package queue

import (
	"iter"
	"slices"
	"sort"
)

// jobStates is the states of a task's jobs, in runs of whole pages. A job in no run is absent, so a retry of a few jobs of millions takes little memory.
type jobStates []stateRun

type stateRun struct {
	first  uint32
	states []state
}

var absentPage = slices.Repeat([]state{state(absent)}, statePage)

func (r stateRun) end() uint32 { return r.first + uint32(len(r.states)) }

// from returns the rest of the run that has a job, or nothing.
func (s jobStates) from(job uint32) []state {
	if i := sort.Search(len(s), func(i int) bool { return s[i].end() > job }); i < len(s) && s[i].first <= job {
		return s[i].states[job-s[i].first:]
	}
	return nil
}

func (s jobStates) of(job uint32) state {
	if rest := s.from(job); rest != nil {
		return rest[0]
	}
	return state(absent)
}

// set takes a job that is not absent.
func (s jobStates) set(job uint32, to state) { s.from(job)[0] = to }

// all yields in order every job that is not absent, and some that are.
func (s jobStates) all() iter.Seq2[uint32, state] {
	return func(yield func(uint32, state) bool) {
		for _, run := range s {
			for i, st := range run.states {
				if !yield(run.first+uint32(i), st) {
					return
				}
			}
		}
	}
}

// compact returns the states without the pages whose jobs are all absent.
func (s jobStates) compact() (kept jobStates) {
	for _, run := range s {
		for page := range slices.Chunk(run.states, statePage) {
			if slices.ContainsFunc(page, func(st state) bool { return st != state(absent) }) {
				if len(kept) == 0 || kept[len(kept)-1].end() != run.first {
					kept = append(kept, stateRun{first: run.first})
				}
				kept[len(kept)-1].states = append(kept[len(kept)-1].states, page...)
			}
			run.first += statePage
		}
	}
	return kept
}

// dropAbsent frees the memory of the job numbers that a retry does not use.
func (t *task) dropAbsent() {
	if t.progress.GetRetryOf() != 0 {
		t.states = t.states.compact()
	}
}
