package matching

import "example.org/tess/internal/control/schedule/state"

// highest returns the job that p should start in the place of j: of its user's that fit, one with the highest priority.
// The user has been chosen by then, so a priority neither wins nor loses them a slot.
func (m *Matcher) highest(p *state.Pilot, j *state.Job) *state.Job {
	if !m.Planned() || p.Reserved != nil || !j.Outranked() {
		return j
	}
	u := j.Task.Owner
	own := func(k *state.Job) bool { return k.Task.Owner == u && m.Takes(p, k) }
	q := &state.Query{Free: p.Free, Spare: p.Free, Shape: p.Shape, User: u, Takes: own, Above: j.Task}
	q.Free.Band = m.PilotBand(p)
	for t := range state.SurplusTier {
		b := &p.Shape.Region.Boards[t]
		for k := b.First(q); k != nil; k = b.First(q) {
			j, q.Above = k, k.Task
		}
	}
	return j
}
