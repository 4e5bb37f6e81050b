package check

import (
	"cmp"
	"slices"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// A stay is an attempt's hold on its slots.
type stay struct {
	*job
	attempt history.Attempt
	ran     *history.Execution // nil if the program never started
	held    []scenario.Span    // while its pilot was present
	staging []scenario.Span    // the part of held before the program started, and between its steps
}

// stays lists every attempt. One whose pilot died holds nothing afterwards,
// though the grid has yet to notice.
func (n *Night) stays() (stays []stay) {
	deaths := map[string][]float64{}
	for _, m := range n.Timeline() {
		for _, name := range m.Nodes {
			if m.Stops() && m.Action != scenario.Reclaim {
				deaths[name] = append(deaths[name], m.TimeS)
			}
		}
	}
	for _, j := range n.jobs {
		for _, a := range j.last().Attempts {
			s := stay{job: j, attempt: a, ran: j.execution(a.ID)}
			span := scenario.Span{From: a.BoundS, To: n.endS}
			if a.Outcome != "" {
				span.To = min(a.EndedS, n.endS)
			}
			if s.ran != nil {
				span.To = max(span.To, min(s.ran.ToS, n.endS))
			}
			if i, _ := slices.BinarySearch(deaths[a.Pilot], a.BoundS); i < len(deaths[a.Pilot]) {
				span.To = min(span.To, deaths[a.Pilot][i])
			}
			s.held = span.Clip(n.presence[a.Pilot])
			s.staging = s.held
			if s.ran != nil {
				s.staging = j.staging(s)
			}
			stays = append(stays, s)
		}
	}
	return stays
}

// staging is the part of a stay that was spent waiting for a run of the program to start.
func (j *job) staging(s stay) []scenario.Span {
	spans, from := scenario.Span{From: s.attempt.BoundS, To: s.ran.FromS}.Clip(s.held), s.ran.FromS
	for _, run := range j.runs {
		if run.Attempt == s.attempt.ID {
			spans, from = append(spans, scenario.Span{From: from, To: run.FromS}.Clip(s.held)...), run.ToS
		}
	}
	return spans
}

// endAtKills ends each execution when its pilot was killed. On a busy machine a
// killed program's socket closes up to a second later, which is no work done.
func (n *Night) endAtKills() {
	kills := map[string][]float64{}
	for _, f := range n.faults {
		for _, name := range f.v.Nodes {
			if f.v.Stops() && f.v.Action != scenario.Reclaim {
				kills[name] = append(kills[name], f.t)
			}
		}
	}
	for _, j := range n.jobs {
		for _, a := range j.last().Attempts {
			for _, e := range slices.Concat(j.executions, j.runs) {
				if e.Attempt == a.ID && len(e.Results) == 0 {
					endAtKill(e, kills[a.Pilot])
				}
			}
		}
	}
}

func endAtKill(e *history.Execution, kills []float64) {
	if i, _ := slices.BinarySearch(kills, e.FromS); i < len(kills) && kills[i] < e.ToS {
		lived := scenario.Span{From: e.FromS, To: kills[i]}
		dead := min(e.SleptS, e.Computes(scenario.Length(e.Busy)-scenario.Length(lived.Clip(e.Busy))))
		e.ToS, e.Busy, e.SleptS, e.ReachedS = lived.To, lived.Clip(e.Busy), e.SleptS-dead, e.ReachedS-dead
	}
}

// progress returns the time that a job slept over all attempts, and the part of it that was not repeated.
func (j *job) progress() (slept, useful float64) {
	if j.Divisible() {
		most := map[int]float64{}
		for _, run := range j.runs {
			slept, useful = slept+run.SleptS, useful+max(0, run.SleptS-most[*run.Step])
			most[*run.Step] = max(most[*run.Step], run.SleptS)
		}
		return slept, useful
	}
	for _, e := range j.executions {
		slept, useful = slept+e.SleptS, max(useful, e.ReachedS)
	}
	return slept, min(slept, useful)
}

func (n *Night) measureSlots(r *Report) {
	var present, bound float64
	for _, p := range n.Pilots {
		present += float64(p.Slots) * scenario.Length(scenario.Span{To: n.endS}.Clip(n.presence[p.Name]))
	}
	for _, s := range n.stays() {
		stalled := scenario.Length(s.staging)
		if s.ran != nil {
			stalled += s.ran.ReadingS
		}
		r.SlotS.Stalled += float64(s.Cores) * stalled
		bound += float64(s.Cores) * scenario.Length(s.held)
	}
	for _, j := range n.jobs {
		slept, useful := j.progress()
		r.SlotS.Computing += float64(j.Cores) * useful
		r.SlotS.Redone += float64(j.Cores) * (slept - useful)
		for _, e := range j.executions { // what a slow machine takes longer
			r.SlotS.Computing += float64(j.Cores) * (e.SleptS/e.Computes(1) - e.SleptS)
		}
	}
	used := r.SlotS.Computing + r.SlotS.Redone + r.SlotS.Stalled
	r.SlotS.Idle, r.OverheadSlotS = max(0, present-used), max(0, bound-used)
	r.StalledShare = r.SlotS.Stalled / cmp.Or(bound, 1)
}
