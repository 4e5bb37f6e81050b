package check

import (
	"slices"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// Turnover times the steps from one job's end to the next one's start on its pilot.
// It covers the first half of the bound, when work is plentiful.
type Turnover struct {
	CommitS scenario.Quantiles `json:"commit_s"` // from a program's end to its commit or its piece being done, the upload included
	MatchS  scenario.Quantiles `json:"match_s"`  // from a program's end to its pilot's next binding, which need not wait for the commit
	StartS  scenario.Quantiles `json:"start_s"`  // from a binding to its program's start
}

func (n *Night) turnover() Turnover {
	stays, bindings := n.stays(), map[string][]float64{}
	for _, s := range stays {
		bindings[s.attempt.Pilot] = append(bindings[s.attempt.Pilot], s.attempt.BoundS)
	}
	for _, times := range bindings {
		slices.Sort(times)
	}
	var commit, match, start []float64
	for _, s := range stays {
		if s.ran == nil || s.attempt.BoundS > n.Bounds.FinishS/2 {
			continue
		}
		start = append(start, s.ran.FromS-s.attempt.BoundS)
		if s.attempt.Outcome != history.Succeeded && s.attempt.Outcome != history.PieceDone || s.attempt.EndedS > n.Bounds.FinishS/2 {
			continue
		}
		commit = append(commit, s.attempt.EndedS-s.ran.ToS)
		times := bindings[s.attempt.Pilot]
		if i, _ := slices.BinarySearch(times, s.ran.ToS); i < len(times) {
			match = append(match, times[i]-s.ran.ToS)
		}
	}
	return Turnover{scenario.QuantilesOf(commit), scenario.QuantilesOf(match), scenario.QuantilesOf(start)}
}
