package spent

import (
	"cmp"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

type story struct {
	stays      []Stay
	winner     Stay
	committedS float64
}

// A LastJob is one of the last to commit. Its times add up to CommittedS.
type LastJob struct {
	Job    scenario.Label `json:"job"`
	Kind   string         `json:"kind"`
	Cores  int            `json:"cores"`
	Region string         `json:"region"`

	CommittedS float64 `json:"committed_s"`
	SubmittedS float64 `json:"submitted_s"`
	QueuedS    float64 `json:"queued_s"`
	DataS      float64 `json:"data_s"`    // bound and not computing
	WorkS      float64 `json:"work_s"`    // on a machine of pace 1
	SlowS      float64 `json:"slow_s"`    // what its machines took beyond that
	LostS      float64 `json:"lost_s"`    // computing that was done again
	SendingS   float64 `json:"sending_s"` // from its program's end

	UsualS float64  `json:"usual_s"` // the work of its task's median job
	Faults []string `json:"faults,omitempty"`
	Why    string   `json:"why"`
}

// explain follows a job backwards from its commit. Before each attempt comes the one, of those bound earlier, that ran up to the latest time.
func (s *Sheet) explain(st story, usualS float64) LastJob {
	j, zero := st.winner.Job, s.scenario.ScoredFromS
	l := LastJob{
		Job: j.Name, Kind: kind(j), Cores: j.Cores, Region: st.winner.Region, UsualS: usualS,
		CommittedS: st.committedS - zero, SubmittedS: j.SubmitS - zero, SendingS: st.committedS - st.winner.EndS,
	}
	for now, until := st.winner, st.winner.EndS; ; {
		share := (min(now.EndS, until) - now.BoundS) / max(now.EndS-now.BoundS, 1e-9)
		computed := now.ComputedS * share
		l.DataS += min(now.EndS, until) - now.BoundS - computed
		if now.Fault != "" {
			l.Faults = slices.Insert(l.Faults, 0, now.Fault)
			kept := st.kept(now) / max(now.ToS-now.FromS, 1e-9) * now.ComputedS
			l.LostS, computed = l.LostS+max(0, computed-kept), min(computed, kept)
		}
		l.WorkS, l.SlowS = l.WorkS+computed*now.Pace, l.SlowS+computed*(1-now.Pace)
		until = now.BoundS
		earlier := slices.DeleteFunc(slices.Clone(st.stays), func(o Stay) bool { return o.BoundS >= until })
		if len(earlier) == 0 {
			l.QueuedS += until - j.SubmitS
			break
		}
		now = slices.MaxFunc(earlier, func(a, b Stay) int { return cmp.Compare(min(a.EndS, until), min(b.EndS, until)) })
		l.QueuedS += max(0, until-now.EndS)
	}
	l.Why = l.why(s.scenario.Bounds.FinishS)
	return l
}

// kept is how much of an interrupted stay's compute the next attempt at its piece did not repeat.
func (st story) kept(of Stay) float64 {
	later := slices.DeleteFunc(slices.Clone(st.stays), func(o Stay) bool { return o.Piece != of.Piece || o.BoundS <= of.BoundS || o.BeganS == 0 })
	if len(later) == 0 {
		return 0
	}
	next := slices.MinFunc(later, func(a, b Stay) int { return cmp.Compare(a.BoundS, b.BoundS) })
	return min(max(next.FromS, of.FromS), of.ToS) - of.FromS
}

// why names the largest part of the time by which the job missed the bound. Its time in the queue
// counts only as far as a usual job of its task would have missed it too.
func (l LastJob) why(boundS float64) string {
	usual := min(l.UsualS, l.WorkS)
	type part struct {
		name    string
		seconds float64
	}
	return slices.MaxFunc([]part{
		{"waiting in the queue", l.SubmittedS + l.QueuedS + usual - boundS}, {"more work", l.WorkS - usual}, {"a slower machine", l.SlowS},
		{"a fault", l.LostS}, {"waiting for data", l.DataS}, {"waiting for its upload", l.SendingS},
	}, func(a, b part) int { return cmp.Compare(a.seconds, b.seconds) }).name
}

func kind(j *scenario.Job) string {
	name := "unsaved"
	switch {
	case j.Divisible():
		name = "steps"
	case j.Checkpoints && j.AutoSave != nil:
		name = "images"
	case j.Checkpoints:
		name = "saves"
	}
	if j.GPUs > 0 {
		name += ", GPU"
	}
	return name
}

// usualS is the work of the median job of j's task.
func (s *Sheet) usualS(j *scenario.Job) float64 {
	var lengths []float64
	for i := range s.scenario.Jobs {
		if o := &s.scenario.Jobs[i]; o.Task == j.Task && o.User == j.User {
			lengths = append(lengths, o.ComputeS)
		}
	}
	return scenario.QuantilesOf(lengths).P50
}
