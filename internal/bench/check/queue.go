package check

import (
	"maps"
	"slices"
	"strings"

	"example.org/tess/internal/bench/history"
)

// keptAttempts is how many of a job's attempts the grid says that it lists, and two more for each further piece.
const keptAttempts = 64

func accepted(try timed[history.Submit]) bool { return try.v.Code == "" }

// checkSubmissions holds every try to P1 and P5: a key gets one task however
// often it is sent, a refusal says when to retry, and nothing valid is rejected.
func (n *Night) checkSubmissions(r *Report) {
	owners := map[uint64]string{}
	for _, key := range slices.Sorted(maps.Keys(n.submits)) {
		var task uint64
		for _, try := range n.submits[key] {
			switch s := try.v; s.Code {
			case "":
				if task != 0 && s.Task != task {
					n.violate("P1", "a repeat made a second task", "%s is both task %d and task %d", key, task, s.Task)
				} else if task == 0 {
					if other, taken := owners[s.Task]; taken {
						n.violate("P1", "a task id was given twice", "%s and %s are both task %d", other, key, s.Task)
					}
					task, owners[s.Task] = s.Task, key
					n.checkStatuses(s, try.t, len(n.submits[key]) > 1 && n.submits[key][0].v.Code == "resource_exhausted")
				}
			case "resource_exhausted":
				r.Refusals++
				if s.RetryAfterS <= 0 {
					n.violate("P5", "refused without a time to retry", "%s at %.2f s: %s", key, try.t, s.Error)
				}
			case "unavailable", "deadline_exceeded", "canceled":
			default:
				n.violate("P5", "a valid submission was rejected", "%s at %.2f s: %s", key, try.t, s.Error)
			}
		}
	}
}

// checkStatuses follows an acknowledged task. One user asks, one call at a
// time, so ended jobs may never grow fewer.
func (n *Night) checkStatuses(s *history.Submit, ackedS float64, wasRefused bool) {
	promise := "P1"
	if wasRefused {
		promise = "P5"
	}
	var last history.Status
	for _, seen := range n.statuses[s.Task] {
		st := seen.v
		switch {
		case st.Code == "not_found" && st.SentS >= ackedS:
			n.violate(promise, "an accepted task was lost", "task %d, accepted at %.2f s, was unknown at %.2f s", s.Task, ackedS, seen.t)
		case st.Code != "":
		case st.Total != s.Jobs || st.Queued+st.Running+st.Held+st.Committed+st.Failed+st.Cancelled != s.Jobs:
			n.violate(promise, "jobs are missing", "task %d has %d jobs, but at %.2f s its status was %+v", s.Task, s.Jobs, seen.t, *st)
		case st.Committed < last.Committed || st.Failed < last.Failed:
			n.violate("P2", "a job ended and then had not", "task %d went from %d committed and %d failed to %d and %d at %.2f s",
				s.Task, last.Committed, last.Failed, st.Committed, st.Failed, seen.t)
		}
		if st.Code == "" {
			last = *st
		}
	}
	if !last.Final {
		n.violate(promise, "an accepted task was not there at the end", "task %d", s.Task)
	}
}

// checkRecords holds a job's records to P1 and P2.
func (n *Night) checkRecords(j *job) {
	ended := map[string]history.Attempt{}
	var final *history.Job
	for _, r := range j.records {
		if final != nil && (r.State != final.State || r.Task != final.Task) {
			n.violate("P2", "an ended job changed", "%s was %s and then %s", j.Name, final.State, r.State)
		}
		if r.Ended() {
			final = r
		}
		var winners []string
		for _, a := range r.Attempts {
			if was, ok := ended[a.ID]; ok && was.Outcome != a.Outcome && (a.Outcome == history.Succeeded || was.Outcome == history.Succeeded) {
				n.violate("P2", "an ended attempt changed", "%s of %s was %s and then %q", a.ID, j.Name, was.Outcome, a.Outcome)
			}
			if a.Outcome != "" {
				ended[a.ID] = a
			}
			if a.Outcome == history.Succeeded {
				winners = append(winners, a.ID)
			}
		}
		if committed := r.State == history.Committed; len(winners) > 1 || committed != (len(winners) == 1) {
			n.violate("P2", "not exactly one attempt committed", "%s is %s, and these succeeded: %v", j.Name, r.State, winners)
		}
		if (r.State == history.Failed || r.State == history.Cancelled) && r.Reason == "" {
			n.violate("P1", "ended without a reason", "%s is %s", j.Name, r.State)
		}
	}
	if final != nil && !j.last().Final {
		n.violate("P2", "an ended job was not there at the end", "%s was %s", j.Name, final.State)
	}
	n.checkFence(j)
	n.checkRaces(j)
	n.checkHandouts(j)
	n.checkSteps(j)
}

// checkFence compares the attempts that really ran with those on record.
func (n *Night) checkFence(j *job) {
	r, kept := j.last(), keptAttempts+2*max(0, len(j.pieces())-1)
	for _, e := range j.executions {
		if len(r.Attempts) < kept && !slices.ContainsFunc(r.Attempts, func(a history.Attempt) bool { return a.ID == e.Attempt }) {
			n.violate("P1", "an attempt ran that is not on record", "%s of %s", e.Attempt, j.Name)
		}
	}
	w := j.winner()
	if w == nil {
		return
	}
	// Binding an attempt makes all earlier ones stale, unless it races one and loses. Nor is a piece bound while its job is being merged.
	attempts := line(r.Attempts)
	for _, a := range attempts[slices.Index(attempts, *w)+1:] {
		if a.BoundS > w.EndedS {
			n.violate("P2", "bound after its commit", "%s of %s, at %.3f s", a.ID, j.Name, a.BoundS)
		} else {
			n.violate("P2", "a stale attempt committed", "%s of %s won after %s was bound", w.ID, j.Name, a.ID)
		}
	}
}

// checkResult holds a committed job's output to P2, and through its hash, to P3.
func (n *Night) checkResult(j *job, answer string) {
	w := j.winner()
	var first *history.Fetch
	kept := false
	for _, f := range j.fetches {
		if f.Error != "" {
			continue
		}
		kept = kept || f.Final
		if first != nil {
			if f.SHA256 != first.SHA256 {
				n.violate("P2", "a committed output changed", "%s was %q and then %q", j.Name, first.Line, f.Line)
			}
			continue
		}
		first = f
		hash, id, _ := strings.Cut(f.Line, " ")
		if hash != answer {
			n.violate("P3", "wrong answer", "%s has %s, not %s", j.Name, hash, answer)
		}
		if f.Size != max(n.Output(j.Job), int64(len(f.Line))+1) {
			n.violate("P2", "an output is not whole", "%s has %d bytes", j.Name, f.Size)
		}
		if e := j.execution(w.ID); !strings.HasPrefix(id, w.ID+"-") || e != nil && len(e.Results) > 0 && !slices.Contains(e.Results, id) {
			n.violate("P2", "the output is not the committed attempt's", "%s was committed by %s, but its result has the id %s", j.Name, w.ID, id)
		}
	}
	if !kept {
		why := "it was never fetched"
		if len(j.fetches) > 0 {
			why = j.fetches[len(j.fetches)-1].Error
		}
		n.violate("P2", "a committed output was lost", "%s: %s", j.Name, why)
	}
}

// count tallies the jobs at the end or the limit, and compares with the bounds.
func (n *Night) count(r *Report) {
	for _, j := range n.jobs {
		last := j.last()
		late := slices.ContainsFunc(last.Attempts, func(a history.Attempt) bool { return a.EndedS > n.LimitS })
		switch {
		case j.winner() != nil && j.winner().EndedS <= n.LimitS:
			r.Committed++
			if !j.Commits() {
				n.violate("counts", "committed against its tag", "%s is tagged %s", j.Name, j.Tag)
			}
		case last.Ended() && last.State != history.Committed && !late:
			r.Failed++
			if j.Tag != "fails" {
				n.violate("counts", "a sound job did not commit", "%s is %s: %s", j.Name, last.State, last.Reason)
			}
		}
	}
	submitted := 0
	for _, tries := range n.submits {
		if i := slices.IndexFunc(tries, accepted); i >= 0 {
			submitted += tries[i].v.Jobs
		}
	}
	r.StillQueued = submitted - r.Committed - r.Failed
	if b := n.Bounds; r.Committed != b.MustCommit || r.Failed != b.MustFail || r.StillQueued != b.MustStayQueued {
		n.violate("counts", "not those of bounds.json", "%d committed, %d failed and %d still queued at %.0f s, not %d, %d and %d",
			r.Committed, r.Failed, r.StillQueued, n.endS, b.MustCommit, b.MustFail, b.MustStayQueued)
	}
}
