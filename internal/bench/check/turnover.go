package check

import (
	"math"
	"slices"

	"example.org/tess/internal/bench/history"
)

// Turnover times the steps from one job's end to the next one's start on its pilot.
// It covers the first half of the bound, when work is plentiful.
type Turnover struct {
	CommitS Quantiles `json:"commit_s"` // from a program's end to its commit, the upload included
	MatchS  Quantiles `json:"match_s"`  // from a program's end to its pilot's next binding, which need not wait for the commit
	StartS  Quantiles `json:"start_s"`  // from a binding to its program's start
}

// Quantiles summarises samples with a long tail.
type Quantiles struct {
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	P99 float64 `json:"p99"`
}

func quantiles(samples []float64) Quantiles {
	if len(samples) == 0 {
		return Quantiles{}
	}
	slices.Sort(samples)
	at := func(q float64) float64 { return samples[int(math.Ceil(q*float64(len(samples))))-1] }
	return Quantiles{at(0.5), at(0.9), at(0.99)}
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
		if s.attempt.Outcome != history.Succeeded || s.attempt.EndedS > n.Bounds.FinishS/2 {
			continue
		}
		commit = append(commit, s.attempt.EndedS-s.ran.ToS)
		times := bindings[s.attempt.Pilot]
		if i, _ := slices.BinarySearch(times, s.ran.ToS); i < len(times) {
			match = append(match, times[i]-s.ran.ToS)
		}
	}
	return Turnover{quantiles(commit), quantiles(match), quantiles(start)}
}
