package racing

import "example.org/tess/internal/control/schedule/state"

// A job that cannot save, or whose image resumes only at its own site, starts again from nothing if that site goes down. Late in a long job
// that ends the night, and so does a slow machine that runs nothing else to be judged by. Such jobs are few. So each that has proved long
// is insured: a racer starts afresh at another site, while there is still time for it, and keeps its slot.
//
// The racer is behind, and goes on alone only if what its rival had done is lost. The dispatcher sees to that.
// An image outlives a reclaimable machine. A job that is exposed there (exposed.go) is far more likely to lose all, so it is insured sooner, and on less evidence.
// journal/what-is-left-of-the-night.md has the trials.

const (
	// A job is insured from when it has run for insuredFrom of the time that is left. After insuredUntil a new attempt would be too late.
	insuredFrom, insuredUntil = 0.3, 0.8
	// insuredChance is how likely it must be to last until then.
	insuredChance = 0.4
	// mostRacing is the part of the grid's cores that racers may hold before no more jobs are insured.
	mostRacing = 1.0 / 16
)

// fragile reports whether v should be insured. On a steady machine none is, unless the grid has lost one lately.
func (s *Steward) fragile(v *state.Run) bool {
	j, left := v.Job, s.Remaining()
	ran := j.Done + s.Now - v.Started - v.Stalled
	had := max(ran, float64(j.AtLeast))
	mayLast := func(chance float64) bool { return had+s.Beyond(j, had, chance) > insuredUntil*left }
	switch {
	case had < LeastGainLeases*s.Config.Lease || ran > insuredUntil*left || left < state.Outsize*s.Length || j.All > 1 || j.Streamed != nil || j.Need.GPUs > 0:
		return false
	case float64(s.Racing) >= mostRacing*float64(s.Cores):
		return false
	case v.Pilot.Machine.Reclaimable:
		return !j.Saves && had > insuredFrom*left/2 && s.matcher.Endangers(v) && mayLast(insuredChance/4)
	}
	tied := !j.Saves || j.Task.Saving.Images && s.OnlyAtOneSite(v.Pilot.Machine.Class)
	return tied && had > insuredFrom*left && s.Now < s.WaryUntil && mayLast(insuredChance)
}

// insurer returns a steady pilot at another site, which has just made room for j to start afresh beside v. At first only a fast one will do.
// It is in v's region if there is an image, since a racer loads that before it can refuse it.
func (s *Steward) insurer(v *state.Run, j *state.Job) *state.Pilot {
	anew, pressed := afresh(j), s.Now-v.Started > 1.5*insuredFrom*s.Remaining()
	return s.freed(v, anew, func(p *state.Pilot) bool {
		return p.Machine.Site != v.Pilot.Machine.Site && (j.Image == "" || p.Shape.Region == v.Pilot.Shape.Region) &&
			(s.Speed(p) > state.Alike*s.Fast(anew, p) || pressed && !s.Slow(p))
	})
}
