package queue

import (
	"example.org/tess/api"
	"example.org/tess/internal/control/retry"
)

// Past is what the judge of failures needs to know of the piece.
func (p *Piece) Past() *retry.Past {
	j := p.Job
	past := &retry.Past{
		Own: attemptsOf(p.Earlier), First: p.First, Merges: p.Merges(), Tries: p.Tries, SavedS: p.SavedS,
		HardTime: j.Task.Info.GetSpec().GetHardTime(), MaySkip: j.Task.Progress.GetMaySkip() > 0 && j.Steps.Count() > 1,
	}
	if past.Job = past.Own; len(p.Earlier) < len(j.Earlier) {
		past.Job = attemptsOf(j.Earlier)
	}
	return past
}

func attemptsOf(runs []*Run) []*api.Attempt {
	attempts := make([]*api.Attempt, len(runs))
	for i, run := range runs {
		attempts[i] = run.GetAttempt()
	}
	return attempts
}
