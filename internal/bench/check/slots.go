package check

import (
	"cmp"
	"fmt"
	"math"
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
	staging []scenario.Span    // the part of held before the program started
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
				s.staging = scenario.Span{From: a.BoundS, To: s.ran.FromS}.Clip(s.held)
			}
			stays = append(stays, s)
		}
	}
	return stays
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
			e := j.execution(a.ID)
			if e == nil || len(e.Results) > 0 {
				continue
			}
			if i, _ := slices.BinarySearch(kills[a.Pilot], e.FromS); i < len(kills[a.Pilot]) && kills[a.Pilot][i] < e.ToS {
				lived := scenario.Span{From: e.FromS, To: kills[a.Pilot][i]}
				dead := min(e.SleptS, scenario.Length(e.Busy)-scenario.Length(lived.Clip(e.Busy)))
				e.ToS, e.Busy, e.SleptS, e.ReachedS = lived.To, lived.Clip(e.Busy), e.SleptS-dead, e.ReachedS-dead
			}
		}
	}
}

// progress returns the time that a job slept over all attempts, and the part of it that was not repeated.
func (j *job) progress() (slept, useful float64) {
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
	}
	used := r.SlotS.Computing + r.SlotS.Redone + r.SlotS.Stalled
	r.SlotS.Idle, r.OverheadSlotS = max(0, present-used), max(0, bound-used)
	r.StalledShare = r.SlotS.Stalled / cmp.Or(bound, 1)
}

// Reclaims are the figures for P6, over jobs that checkpoint unless said otherwise.
type Reclaims struct {
	Interruptions int    `json:"interruptions"`
	LostNoticedS  Spread `json:"lost_with_notice_s"`
	LostUnwarnedS Spread `json:"lost_without_notice_s"`
	ResumeS       Spread `json:"resume_s"` // from the program's end to its start elsewhere
	// OverOneSave counts those that lost more than an interval and the time to store a save.
	OverOneSave int      `json:"over_one_save"`
	Examples    []string `json:"over_one_save_examples,omitempty"`
	// TriesUsed counts the attempts of any sound job that were charged to it.
	TriesUsed int `json:"tries_used"`
	// StaleResults counts the attempts that wrote a result and were not the one committed.
	StaleResults int `json:"stale_results"`
	// Exposed is the part of the slot time of jobs that cannot save that was on reclaimable
	// machines, and ExposedOthers the same for the other jobs.
	Exposed       float64 `json:"unsaved_on_reclaimable"`
	ExposedOthers float64 `json:"others_on_reclaimable"`
}

func (n *Night) measureReclaims(r *Report) {
	var redone, noticed, unwarned, resume []float64
	for _, j := range n.jobs {
		if !j.Commits() {
			continue
		}
		var before *history.Execution
		var outcome string
		for _, a := range j.last().Attempts {
			e := j.execution(a.ID)
			if a.UsedTry {
				r.Reclaims.TriesUsed++
			}
			if e == nil {
				continue
			}
			if len(e.Results) > 0 && a.Outcome != history.Succeeded {
				r.Reclaims.StaleResults++
			}
			if before != nil && j.Checkpoints && outcome != "stopped" && outcome != history.Succeeded {
				// A stale attempt may run on after its successor starts; that is not lost to the reclaim.
				ranOn := scenario.Length(scenario.Span{From: a.BoundS, To: math.Inf(1)}.Clip(before.Busy))
				lost := max(0, before.ReachedS-ranOn-e.ResumedS)
				r.Reclaims.Interruptions++
				if outcome == "reclaimed" {
					noticed, resume = append(noticed, lost), append(resume, e.FromS-before.ToS)
				} else {
					unwarned = append(unwarned, lost)
				}
				if lost > 1.25*n.CheckpointIntervalS && !n.beyondP6(j, before, e.FromS) {
					if r.Reclaims.OverOneSave++; r.Reclaims.OverOneSave <= 10*examples {
						r.Reclaims.Examples = append(r.Reclaims.Examples, fmt.Sprintf("%s was %s at %.2f s, and %s in %s at %.2f s lacked %.2f s of its %.2f",
							before.Attempt, outcome, before.ToS, a.ID, a.Region, e.FromS, lost, before.ReachedS))
					}
				}
			}
			before, outcome = e, a.Outcome
		}
		interrupted := slices.ContainsFunc(j.last().Attempts, func(a history.Attempt) bool {
			return (a.Outcome == "reclaimed" || a.Outcome == "lost" || a.Outcome == "system_fault") && j.execution(a.ID) != nil
		})
		if slept, useful := j.progress(); interrupted && j.Checkpoints {
			redone = append(redone, (slept-useful)/n.CheckpointIntervalS)
		}
	}
	r.RedoIntervals = spread(redone)
	r.Reclaims.LostNoticedS, r.Reclaims.LostUnwarnedS, r.Reclaims.ResumeS = spread(noticed), spread(unwarned), spread(resume)
}

func (n *Night) measureExposure(r *Report) {
	risky := map[string]bool{}
	for _, p := range n.Pilots {
		risky[p.Name] = slices.ContainsFunc(n.Sites, func(s scenario.Site) bool { return s.Name == p.Site && s.Reclaimable() })
	}
	all, exposed := map[bool]float64{}, map[bool]float64{}
	for _, s := range n.stays() {
		held := float64(s.Cores) * scenario.Length(s.held)
		if all[s.Checkpoints] += held; risky[s.attempt.Pilot] {
			exposed[s.Checkpoints] += held
		}
	}
	r.Reclaims.Exposed, r.Reclaims.ExposedOthers = exposed[false]/cmp.Or(all[false], 1), exposed[true]/cmp.Or(all[true], 1)
}

// beyondP6 reports whether an execution's saves met faults that are no reclaim: its machine
// computed on behind a partition, or as many of its region's caches failed as a save has copies.
func (n *Night) beyondP6(j *job, e *history.Execution, resumedS float64) bool {
	attempts := j.last().Attempts
	a := attempts[slices.IndexFunc(attempts, func(a history.Attempt) bool { return a.ID == e.Attempt })]
	region := n.Regions[max(0, slices.IndexFunc(n.Regions, func(r scenario.Region) bool { return r.Name == a.Region }))]
	failed := map[string]bool{}
	for _, f := range n.faults {
		// The last save that counts was made up to an interval before the end.
		over := f.t+f.v.DurationS < e.ToS-2*n.CheckpointIntervalS
		if f.t > resumedS || f.v.Action == scenario.Throttle {
			continue
		}
		if f.v.Action == scenario.Partition && slices.Contains(f.v.Nodes, a.Pilot) && f.t+f.v.DurationS > e.FromS {
			return true
		}
		for _, c := range region.CacheNodes {
			switch {
			case !slices.Contains(f.v.Nodes, c.Name):
			case f.v.Action == scenario.Join && over:
				delete(failed, c.Name)
			case f.v.Stops() || f.v.Action != scenario.Join && !over:
				failed[c.Name] = true
			}
		}
	}
	return len(failed) >= min(2, len(region.CacheNodes))
}
