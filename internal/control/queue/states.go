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

// absentPage stands for a page that a sparse task has not stored.
func absentPage() []byte { return slices.Repeat([]byte{byte(absent)}, statePage) }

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

// addPage gives a sparse task a page of zeros, after those that it has.
func (t *task) addPage(page uint32) {
	first := page * statePage
	if len(t.states) == 0 || t.states[len(t.states)-1].end() != first {
		t.states = append(t.states, stateRun{first: first})
	}
	last := &t.states[len(t.states)-1]
	last.states = append(last.states, make([]state, min(statePage, t.Jobs-first))...)
}

// markAbsent takes the numbers that a retry does not use.
func (t *task) markAbsent(unused Bits) {
	for job := uint32(0); t.sparse && job < t.Jobs; job++ {
		if !unused.has(job) {
			t.addPage(job / statePage)
			t.markDirty(job)
			job |= statePage - 1
		}
	}
	for job := range t.states.all() {
		if int(job/8) >= len(unused) {
			return
		} else if unused.has(job) {
			t.states.set(job, state(absent))
			t.markDirty(job)
		}
	}
}
