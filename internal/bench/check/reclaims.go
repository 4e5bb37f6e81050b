package check

import (
	"cmp"
	"fmt"
	"slices"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// Reclaims are the figures for P6, over jobs that checkpoint and pieces of divisible ones unless said otherwise.
type Reclaims struct {
	Interruptions    int    `json:"interruptions"`
	LostNoticedS     Spread `json:"lost_with_notice_s"`
	LostUnwarnedS    Spread `json:"lost_without_notice_s"`
	ResumeS          Spread `json:"resume_s"` // from the program's end to its start elsewhere
	ResumeUnwarnedS  Spread `json:"resume_without_notice_s"`
	RetryOriginBytes int64  `json:"retry_origin_bytes"`
	// RetryOriginShare is RetryOriginBytes over the rest of what origins sent.
	RetryOriginShare float64 `json:"retry_origin_share"`
	// Displaced counts the attempts that the grid ended to make room. They are held to one save, and are in no figure above.
	Displaced            int    `json:"displaced"`
	LostDisplacedS       Spread `json:"lost_when_displaced_s"`
	DisplacedOriginBytes int64  `json:"displaced_origin_bytes"`
	// Races counts the attempts that were bound beside another.
	Races int `json:"races,omitempty"`
	// OverOneSave counts those that lost more than an interval and the time to store a save.
	OverOneSave int      `json:"over_one_save"`
	Examples    []string `json:"over_one_save_examples,omitempty"`
	// Excused counts those that lost more than that, but no more than faults of their caches or network explain.
	Excused int `json:"over_one_save_excused"`
	// BehindAfterCut counts the jobs that went on from further back than a save of theirs, though no cut hid it any more.
	BehindAfterCut int `json:"behind_after_cut"`
	// UnclearAfterCut counts those that were behind by no more than a faster machine could have made up, which the grid cannot see.
	UnclearAfterCut int `json:"unclear_after_cut"`
	// RedoneByPieces counts the jobs whose other pieces ran over a save's worth of steps again after a cut, and RedoneByPiecesS is that work.
	RedoneByPieces  int     `json:"redone_by_pieces"`
	RedoneByPiecesS float64 `json:"redone_by_pieces_s"`
	// RedoneAcrossCutsS is the work of jobs that save which was done on both sides of a cut.
	RedoneAcrossCutsS float64 `json:"redone_across_cuts_s"`
	// TriesUsed counts the attempts of any sound job that were charged to it, other than for its crashes.
	TriesUsed   int      `json:"tries_used"`
	TryExamples []string `json:"tries_used_examples,omitempty"`
	// StaleResults counts the attempts that wrote a result and were not the one committed.
	StaleResults int `json:"stale_results"`
	// Exposed is the part of the slot time of jobs that cannot save that was on reclaimable
	// machines, and ExposedOthers the same for the other jobs.
	Exposed       float64 `json:"unsaved_on_reclaimable"`
	ExposedOthers float64 `json:"others_on_reclaimable"`
}

// losses are the samples behind Reclaims.
type losses struct{ noticed, unwarned, displaced, resume, resumeUnwarned []float64 }

// judgePiece holds each interruption of one piece, or of a job that runs whole, to P6.
func (n *Night) judgePiece(j *job, attempts []history.Attempt, r *Reclaims, l *losses) {
	var before *history.Execution
	var outcome string
	var beforeAt int // among the attempts
	for _, a := range attempts {
		if e := j.execution(a.ID); a.UsedTry && (e == nil || !e.Crashed) {
			r.TriesUsed++
			if r.TriesUsed <= 10*examples {
				r.TryExamples = append(r.TryExamples, fmt.Sprintf("%s on %s at %.2f s: %s", a.ID, a.Pilot, a.EndedS, a.Reason))
			}
		}
		if a.Races != "" {
			r.Races++
		}
	}
	attempts = line(owedSaves(attempts))
	for i, a := range attempts {
		e := j.execution(a.ID)
		if e == nil && a.Outcome == history.PieceDone { // it found all its steps saved
			e = &history.Execution{Attempt: a.ID, FromS: a.EndedS, ToS: a.EndedS}
			for _, step := range j.steps[:min(j.end(a), len(j.steps))] {
				e.ResumedS += step.ComputeS
			}
		}
		if e == nil {
			continue
		}
		if len(e.Results) > 0 && a.Outcome != history.Succeeded {
			r.StaleResults++
		}
		// One that started only after it was replaced, as on a pilot that woke late, resumed nothing.
		// What the attempt before it had done is looked for in the one after.
		if i+1 < len(attempts) && e.FromS > attempts[i+1].BoundS && !finished(a) {
			continue
		}
		if apart(attempts[beforeAt], a) {
			before = nil
		}
		if before != nil && j.Saves() && (a.Piece == 0 || a.Piece < len(j.steps)) {
			// A stale attempt may run on after the next is bound, even one that is passed over here; that is not lost to the reclaim.
			staleS := n.staleFrom(j, before, attempts[beforeAt+1].BoundS)
			lost := max(0, reachedBy(before, staleS)-e.ResumedS)
			lost = min(lost, j.behindFork(a, e))
			l.add(outcome, lost, e.FromS-before.ToS)
			switch {
			case lost <= before.Computes(n.saveWindow(j, before)):
			case lost <= n.allowedLoss(j, before, staleS, a, e.FromS):
				r.Excused++
			default:
				r.OverOneSave++
				if r.OverOneSave <= 10*examples {
					r.Examples = append(r.Examples, fmt.Sprintf("%s ran in %s from %.2f s and was %s at %.2f s; %s was bound in %s at %.2f s, and at %.2f s lacked %.2f s of its %.2f",
						before.Attempt, attempts[beforeAt].Region, before.FromS, outcome, before.ToS, a.ID, a.Region, a.BoundS, e.FromS, lost, before.ReachedS))
				}
			}
		}
		before, outcome, beforeAt = e, a.Outcome, i
		if finished(a) || e.Crashed && a.UsedTry { // P6 says nothing of what a program's own failure costs
			before = nil
		}
	}
}

func (l *losses) add(outcome string, lost, resume float64) {
	switch outcome {
	case "stopped":
		l.displaced = append(l.displaced, lost)
	case "reclaimed":
		l.noticed, l.resume = append(l.noticed, lost), append(l.resume, resume)
	default:
		l.unwarned, l.resumeUnwarned = append(l.unwarned, lost), append(l.resumeUnwarned, max(0, resume))
	}
}

func (n *Night) measureReclaims(r *Report) {
	var redone []float64
	var l losses
	for _, j := range n.jobs {
		if !j.Commits() {
			continue
		}
		for _, piece := range j.pieces() {
			n.judgePiece(j, piece, &r.Reclaims, &l)
			n.judgeReunion(j, piece, &r.Reclaims)
		}
		n.judgeOtherPieces(j, &r.Reclaims)
		interrupted := slices.ContainsFunc(j.last().Attempts, func(a history.Attempt) bool {
			return (a.Outcome == "reclaimed" || a.Outcome == "lost" || a.Outcome == "system_fault") && j.execution(a.ID) != nil
		})
		if slept, useful := j.progress(); interrupted && j.Saves() {
			redone = append(redone, (slept-useful)/n.CheckpointIntervalS)
		}
	}
	r.RedoIntervals, r.Reclaims.ResumeUnwarnedS = spread(redone), spread(l.resumeUnwarned)
	r.Reclaims.RetryOriginBytes, r.Reclaims.DisplacedOriginBytes = n.movedBytes()
	r.Reclaims.LostNoticedS, r.Reclaims.LostUnwarnedS, r.Reclaims.ResumeS = spread(l.noticed), spread(l.unwarned), spread(l.resume)
	r.Reclaims.Interruptions, r.Reclaims.Displaced, r.Reclaims.LostDisplacedS = len(l.noticed)+len(l.unwarned), len(l.displaced), spread(l.displaced)
	r.Reclaims.RetryOriginShare = float64(r.Reclaims.RetryOriginBytes) / float64(max(r.OriginBytes-r.Reclaims.RetryOriginBytes, 1))
}

func (n *Night) measureExposure(r *Report) {
	risky := map[string]bool{}
	for _, p := range n.Pilots {
		risky[p.Name] = slices.ContainsFunc(n.Sites, func(s scenario.Site) bool { return s.Name == p.Site && s.Reclaimable() })
	}
	all, exposed := map[bool]float64{}, map[bool]float64{}
	for _, s := range n.stays() {
		held := float64(s.Cores) * scenario.Length(s.held)
		all[s.Saves()] += held
		if risky[s.attempt.Pilot] {
			exposed[s.Saves()] += held
		}
	}
	r.Reclaims.Exposed, r.Reclaims.ExposedOthers = exposed[false]/cmp.Or(all[false], 1), exposed[true]/cmp.Or(all[true], 1)
}

func (j *job) attempt(e *history.Execution) history.Attempt {
	attempts := j.last().Attempts
	return attempts[slices.IndexFunc(attempts, func(a history.Attempt) bool { return a.ID == e.Attempt })]
}

// staleFrom is when an execution was replaced, or the start of the pause that it was then in.
func (n *Night) staleFrom(j *job, e *history.Execution, replacedS float64) float64 {
	for _, f := range n.faults {
		if f.v.Action == scenario.Pause && f.t < replacedS && f.t+f.v.DurationS > replacedS && slices.Contains(f.v.Nodes, j.attempt(e).Pilot) {
			return f.t
		}
	}
	return replacedS
}

// movedBytes is what origins sent of files that their region read only for attempts that had come from
// another region: in retries if any of those came after an interruption, and else in displaced.
func (n *Night) movedBytes() (retries, displaced int64) {
	const afterDisplacement, afterInterruption, anyway = 1, 2, 3
	why := map[[2]string]int{} // by region and file
	for _, j := range n.jobs {
		for _, attempts := range j.pieces() {
			for _, a := range attempts {
				reason := afterInterruption
				if came := slices.IndexFunc(attempts, func(o history.Attempt) bool { return o.Region == a.Region }); came == 0 || !j.Commits() {
					reason = anyway
				} else if attempts[came-1].Outcome == "stopped" {
					reason = afterDisplacement
				}
				for _, name := range j.inputs(a) {
					key := [2]string{a.Region, name}
					why[key] = max(why[key], reason)
				}
			}
		}
	}
	var bytes [anyway + 1]int64
	for _, s := range n.sent {
		if s.v.Lender == "" {
			bytes[why[[2]string{s.v.Region, s.v.File}]] += s.v.Length
		}
	}
	return bytes[afterInterruption], bytes[afterDisplacement]
}

func (r *Reclaims) violations() []string {
	found := []string{}
	if r.OverOneSave > 0 {
		found = append(found, fmt.Sprintf("P6: %d interruptions cost more than one save", r.OverOneSave))
	}
	if r.BehindAfterCut > 0 {
		found = append(found, fmt.Sprintf("P6: %d jobs lost saved work across a cut", r.BehindAfterCut))
	}
	if r.TriesUsed > 0 {
		found = append(found, fmt.Sprintf("P6: %d attempts of sound jobs used up a try", r.TriesUsed))
	}
	return found
}
