package state

// MayLeave reports whether v could save and leave for little. One that streams would have to win its share of the link again,
// and one that is raced would leave its job to a racer that may be behind.
func (s *Grid) MayLeave(v *Run) bool {
	j := v.Job
	return v.Movable && !j.Express && j.Streamed == nil && v.Rival == nil
}

// MakesRoom reports whether p is worth reserving for j. No other pilot then makes room, so a job in peril keeps off one whose runs are long,
// if its region has many. The longer it has been overtaken, the longer they may be.
func (s *Grid) MakesRoom(p *Pilot, j *Job) bool {
	const many = 8
	if !s.InPeril(j) || p.Shape.Region.Cores < many*p.Machine.Cores {
		return true
	}
	free, patience := p.Free.Resources, max(s.Length/2, (s.Now-j.Overtaken)/4)
	for _, v := range p.Runs {
		left := v.Left
		if v.Job.Divisible() && !v.Job.Express { // it would be trimmed
			left /= float64(max(v.Job.End, v.Step+1) - v.Step)
		}
		if left <= patience || s.MayLeave(v) && s.Width(v.Job) < s.Width(j) {
			free = free.Plus(1, v.Job.Need.Slot())
		}
	}
	return j.Need.Slot().Within(free.Slot())
}
