package racing

import "example.org/tess/internal/control/schedule/state"

// A job that cannot save may prove too long for a reclaimable machine only once it runs there, and a steady machine may come
// only after it has started. To stop it would lose its work for certain. So it runs on, and is raced on a steady machine that
// is idle. A reclaim then costs only its lead. journal/exposed-runs.md has the alternatives. The same goes for a job of hour-long steps.

// Exposed reports whether v should have a steady machine, and has none.
func (s *Steward) Exposed(v *state.Run) bool {
	return atRisk(v) && v.Index > 0 && v.Rival == nil && !v.Leaving && s.Planned() && s.matcher.Endangers(v)
}

func atRisk(v *state.Run) bool { return !v.Job.Merge() && v.Pilot.Machine.Reclaimable }

func savesWhenAsked(j *state.Job) bool { return j.Saves && !j.Task.Saving.ByStep }

// sheltered reports whether v, which is exposed, could simply move to an idle steady machine, since it saves when it is asked.
// It need not have shown that yet, if it would otherwise still be waiting.
func (s *Steward) sheltered(v *state.Run) bool {
	j := v.Job
	return savesWhenAsked(j) && (v.Saved || v.Stopgap) && s.Exposed(v) && s.steadyHost(v, *j) != nil
}

// steadyHost returns an idle machine that is never reclaimed, on which j would beat v. If v is exposed, j need not beat it.
func (s *Steward) steadyHost(v *state.Run, j state.Job) *state.Pilot {
	j.Need.Life = state.Steady
	p := s.Prospect(v, 0.5)
	if s.Exposed(v) {
		p.Left = state.Never
	}
	return s.hostFor(v, &j, p, p.Again)
}

// Covers reports whether v, which is exposed, would be raced on a new steady machine of a shape, and its region has none idle.
func (s *Steward) Covers(sh *state.Shape, whole state.Size, v *state.Run) bool {
	j, r := v.Job, sh.Region
	fits := j.Need.Fits(whole) && j.Class.Fits(sh) && s.Prospect(v, 0.5).Again <= whole.Time
	return fits && !v.Unraceable && !j.Task.Owner.Capped && lacking(j, r, v.Step) == 0 && s.SteadyFreeFor(j, r) < j.Need.Cores
}
