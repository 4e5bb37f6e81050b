package state

// Urgency says whether a job that cannot be cut may end the night. On a real grid most such jobs may, and they are a third of the work and of
// the cold bytes, so they cannot all go first. Peril puts them in order: it is the chance that one does. Links and slots go by it,
// and a job in peril is choosy about its machine. journal/what-is-left-of-the-night.md has what each of those gains.

// Outsize is how many typical jobs' time a job must take to be a peril. A night whose jobs are alike ends with its queue, whichever is last.
const Outsize = 4

// peril is the chance that j, which has had so much, needs too much of the time that is left.
func (s *Grid) peril(j *Job, had float64) float64 {
	share := float64(j.Share)
	if share <= 0 || j.Divisible() || j.Merge() || j.Copies() {
		return 0
	}
	tooLong := max(j.Done+s.Weights.Critical*s.Remaining(), Outsize*s.Length)
	return s.Forecast.Chance(&j.Task.RunTimes, j.Features, had/share, tooLong/share)
}

// InPeril reports whether j's is worth a short wait, of its own or of other jobs.
func (s *Grid) InPeril(j *Job) bool {
	const worthAWait = 0.03
	return j.Peril > worthAWait && s.Pressure(j) > s.Weights.Critical
}

const scouts = 4

// Scout reports whether j is one of the few of its task that run early, to show how long the others take.
func (j *Job) Scout() bool {
	t := j.Task
	return t.RunTimes.Finished == 0 && !t.Small() && j.Share == 1 && j.ID.Job%(t.Jobs/scouts+1) == 0
}
