package check

import (
	"cmp"
	"maps"
	"slices"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// Pieces are the figures of the divisible jobs.
type Pieces struct {
	Jobs  int `json:"jobs"`
	Steps int `json:"steps"`
	// Cut counts the jobs that ran in more than one piece, and Pieces those pieces, without merges.
	Cut    int `json:"jobs_cut"`
	Pieces int `json:"pieces"`
	// Lost counts the pieces that had finished and ran again, since their outputs were lost.
	Lost int `json:"finished_pieces_lost"`
	// StepsPerS is the most steps that ended in any ten seconds, over ten.
	StepsPerS float64 `json:"most_steps_per_s"`
}

// foldRuns makes one execution for each attempt out of its runs of steps and of the merge. As for a job that
// checkpoints, an execution's progress is then a stretch of the job's length, with the steps end to end.
func (j *job) foldRuns() {
	starts := make([]float64, len(j.steps)+1)
	for i, step := range j.steps {
		starts[i+1] = starts[i] + step.ComputeS
	}
	slices.SortStableFunc(j.runs, func(a, b *history.Execution) int { return cmp.Compare(a.FromS, b.FromS) })
	j.executions = nil
	for _, run := range j.runs {
		e := j.execution(run.Attempt)
		if e == nil {
			e = &history.Execution{Job: run.Job, Attempt: run.Attempt, Step: run.Step, FromS: run.FromS, ResumedS: starts[*run.Step], Pace: run.Pace}
			j.executions = append(j.executions, e)
		}
		e.Crashed = e.Crashed || run.Crashed
		e.ToS, e.ReachedS = run.ToS, max(e.ReachedS, starts[*run.Step]+run.SleptS)
		e.SleptS, e.ReadingS, e.Saves = e.SleptS+run.SleptS, e.ReadingS+run.ReadingS, e.Saves+run.Saves
		e.Busy, e.Stalls, e.Results = append(e.Busy, run.Busy...), append(e.Stalls, run.Stalls...), append(e.Results, run.Results...)
	}
	for _, e := range j.executions {
		e.Busy = scenario.Union(e.Busy)
	}
}

// pieces groups the job's attempts by their first step. A job that was never cut has one group.
func (j *job) pieces() (pieces [][]history.Attempt) {
	byFirst := map[int][]history.Attempt{}
	for _, a := range j.last().Attempts {
		byFirst[a.Piece] = append(byFirst[a.Piece], a)
	}
	for _, first := range slices.Sorted(maps.Keys(byFirst)) {
		pieces = append(pieces, byFirst[first])
	}
	return pieces
}

// end is the step before which an attempt was to stop.
func (j *job) end(a history.Attempt) int { return cmp.Or(a.EndStep, len(j.steps)) }

// inputs lists the files that an attempt was bound to read.
func (j *job) inputs(a history.Attempt) []string {
	if !j.Divisible() {
		return j.Inputs
	}
	if a.Piece >= j.end(a) {
		return nil
	}
	return j.Inputs[a.Piece/j.Slices : (j.end(a)-1)/j.Slices+1]
}

// merged returns what the attempt's merge was given.
func (j *job) merged(attempt string) []history.Part {
	for _, run := range slices.Backward(j.runs) {
		if run.Attempt == attempt && len(run.Results) > 0 {
			return run.Parts
		}
	}
	return nil
}

// checkSteps holds a divisible job to this: every merge, committed or not, is given each step's output once and in order,
// and no attempt runs a step that is not its own. A result's hash says the same of the merge that committed.
func (n *Night) checkSteps(j *job) {
	attempts := map[string]history.Attempt{}
	for _, a := range j.last().Attempts {
		attempts[a.ID] = a
	}
	for _, run := range j.runs {
		if a, ok := attempts[run.Attempt]; ok && *run.Step < len(j.steps) && (*run.Step < a.Piece || *run.Step >= j.end(a)) {
			n.violate("steps", "a step ran outside its piece", "%s of %s has steps %d to %d, and ran step %d", a.ID, j.Name, a.Piece, j.end(a)-1, *run.Step)
		}
		if *run.Step == len(j.steps) && len(run.Results) > 0 {
			n.checkParts(j, run)
		}
	}
	for _, piece := range j.pieces() {
		piece = line(piece)
		for i, a := range piece[:max(len(piece)-1, 0)] {
			if next := piece[i+1]; a.Outcome == history.PieceDone && next.BoundS < a.EndedS && !next.Handout { // a handout uses no part
				n.violate("steps", "a stale piece was accepted", "%s of %s was done after %s was bound", a.ID, j.Name, next.ID)
			}
		}
	}
}

func (n *Night) checkParts(j *job, merge *history.Execution) {
	given, inOrder := make([]int, len(j.steps)), true
	for i, part := range merge.Parts {
		if part.Step == history.NoStep {
			n.violate("steps", "a step's output is not whole", "part %d of the merge %s of %s", i, merge.Attempt, j.Name)
			continue
		}
		given[part.Step]++
		inOrder = inOrder && (i == 0 || part.Step >= merge.Parts[i-1].Step)
	}
	if step := slices.Index(given, 0); step >= 0 {
		n.violate("steps", "a step was dropped", "the merge %s of %s lacked step %d", merge.Attempt, j.Name, step)
	}
	if step := slices.IndexFunc(given, func(times int) bool { return times > 1 }); step >= 0 {
		n.violate("steps", "a step was counted twice", "the merge %s of %s had step %d %d times", merge.Attempt, j.Name, step, given[step])
	}
	if !inOrder {
		n.violate("steps", "steps were out of order", "the merge %s of %s had %v", merge.Attempt, j.Name, merge.Parts[:min(len(merge.Parts), 40)])
	}
}

// workByRegion divides a committed job's work among the regions that did the steps which counted.
func (j *job) workByRegion() map[string]float64 {
	w := j.winner()
	work, regions := map[string]float64{w.Region: j.Work()}, map[string]string{}
	for _, a := range j.last().Attempts {
		regions[a.ID] = a.Region
	}
	for _, part := range j.merged(w.ID) {
		if region := regions[part.Attempt]; region != "" && region != w.Region && part.Step != history.NoStep {
			moved := float64(j.Cores) * j.steps[part.Step].ComputeS
			work[region], work[w.Region] = work[region]+moved, work[w.Region]-moved
		}
	}
	return work
}

func (n *Night) measurePieces(r *Report) {
	var p Pieces
	var ends []float64
	for _, j := range n.jobs {
		if !j.Divisible() || !j.Commits() {
			continue
		}
		p.Jobs, p.Steps = p.Jobs+1, p.Steps+len(j.steps)
		pieces := slices.DeleteFunc(j.pieces(), func(piece []history.Attempt) bool { return piece[0].Piece >= len(j.steps) })
		if len(pieces) > 1 {
			p.Cut, p.Pieces = p.Cut+1, p.Pieces+len(pieces)
		}
		for _, piece := range pieces {
			piece = line(piece)
			for _, a := range piece[:max(len(piece)-1, 0)] {
				if a.Outcome == history.PieceDone {
					p.Lost++
				}
			}
		}
		for _, run := range j.runs {
			if run.Saves > 0 {
				ends = append(ends, run.ToS)
			}
		}
	}
	const windowS = 10
	slices.Sort(ends)
	for i, from := range ends {
		to, _ := slices.BinarySearch(ends, from+windowS)
		p.StepsPerS = max(p.StepsPerS, float64(to-i)/windowS)
	}
	if p.Jobs > 0 {
		r.Pieces = &p
	}
}

func mayCostParts(f timed[history.Fault]) bool {
	return f.v.Action == scenario.Partition || f.v.Action != scenario.Join && (f.v.Kind == scenario.KindCache || f.v.Kind == scenario.KindRegion)
}
