package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// largeShare is the part of the night's work from which a task is large.
const largeShare = 0.003

// burstGap is the part of the bound within which a user's next task belongs to the same burst. In the real night that is ten minutes.
const burstGap = 0.02

// Turnarounds compare the time from each task's submission to its last commit with what
// it would be under fluid fair share. Small tasks are those so tagged, and medium ones hold under 0.3% of the work.
type Turnarounds struct {
	Small  Turnaround `json:"small"`
	Medium Turnaround `json:"medium"`
	Large  Turnaround `json:"large"`
	// Bursts are a user's runs of two or more tasks, from the first's submission to the last end.
	Bursts Turnaround `json:"bursts"`
	// Tasks has every task that has a job that must commit.
	Tasks []TaskTurnaround `json:"tasks,omitempty"`
}

// Turnaround summarises the tasks of one size. OverIdeal is taken task by task.
type Turnaround struct {
	Tasks     int       `json:"tasks"`
	TookS     Quantiles `json:"took_s"`
	IdealS    Quantiles `json:"ideal_s"`
	OverIdeal Quantiles `json:"over_ideal"`
}

// TaskTurnaround is one task's.
type TaskTurnaround struct {
	User   Label   `json:"user"`
	Task   Label   `json:"task"`
	Size   string  `json:"size"`
	TookS  float64 `json:"took_s"`
	IdealS float64 `json:"ideal_s"`
}

// Quantiles summarises samples with a long tail.
type Quantiles struct {
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	P99 float64 `json:"p99"`
}

// QuantilesOf sorts the samples and summarises them.
func QuantilesOf(samples []float64) Quantiles {
	if len(samples) == 0 {
		return Quantiles{}
	}
	slices.Sort(samples)
	at := func(q float64) float64 { return samples[int(math.Ceil(q*float64(len(samples))))-1] }
	return Quantiles{at(0.5), at(0.9), at(0.99)}
}

// Turnarounds takes the time at which each of Tasks ended, or the run did if that came first. It leaves out the tasks of earlier nights.
func (s *Scenario) Turnarounds(a *Archive, endedS []float64) (all Turnarounds) {
	tasks := s.Tasks()
	fluids := s.fluids(a, tasks)
	s.pour(fluids)
	work := s.Bounds.WorkSlotS
	for _, f := range fluids {
		if f.submitS < s.ScoredFromS {
			work -= f.work
		}
	}
	var spans []span
	for i, t := range tasks {
		f, size := fluids[i], "large"
		switch {
		case f.work == 0 || t.SubmitS < s.ScoredFromS:
			continue
		case slices.ContainsFunc(t.Jobs, func(i int) bool { return s.Jobs[i].Tag == TagSmall }):
			size = "small"
		case f.work < largeShare*work:
			size = "medium"
		}
		all.Tasks = append(all.Tasks, TaskTurnaround{t.User, t.Name, size, max(0, endedS[i]-t.SubmitS), f.endS - t.SubmitS})
		spans = append(spans, span{t.User, t.SubmitS, endedS[i], f.endS})
	}
	all.Small, all.Medium, all.Large = all.summarise("small"), all.summarise("medium"), all.summarise("large")
	all.Bursts = Turnarounds{Tasks: bursts(spans, burstGap*s.Bounds.FinishS)}.summarise("")
	return all
}

// A span is when a task was submitted, when it ended, and when it would have.
type span struct {
	user                  Label
	submitS, endS, idealS float64
}

// bursts joins each user's tasks that were submitted within a gap of the one before, and leaves out those that stay alone.
func bursts(spans []span, gapS float64) (all []TaskTurnaround) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Or(cmp.Compare(a.user, b.user), cmp.Compare(a.submitS, b.submitS)) })
	for len(spans) > 0 {
		b, n := spans[0], 1
		for ; n < len(spans) && spans[n].user == b.user && spans[n].submitS <= spans[n-1].submitS+gapS; n++ {
			b.endS, b.idealS = max(b.endS, spans[n].endS), max(b.idealS, spans[n].idealS)
		}
		if spans = spans[n:]; n > 1 {
			all = append(all, TaskTurnaround{User: b.user, TookS: b.endS - b.submitS, IdealS: b.idealS - b.submitS})
		}
	}
	return all
}

func (all Turnarounds) summarise(size string) Turnaround {
	var took, ideal, over []float64
	for _, t := range all.Tasks {
		if t.Size == size && t.IdealS > 0 {
			took, ideal, over = append(took, t.TookS), append(ideal, t.IdealS), append(over, t.TookS/t.IdealS)
		}
	}
	return Turnaround{len(took), QuantilesOf(took), QuantilesOf(ideal), QuantilesOf(over)}
}

func (t Turnaround) String() string {
	return fmt.Sprintf("%.1f, %.1f s (ideal %.1f, %.1f)", t.TookS.P50, t.TookS.P99, t.IdealS.P50, t.IdealS.P99)
}

// A fluid is a task's work that must commit, with free data and no overhead.
type fluid struct {
	user             Label
	submitS, endS    float64
	work, left       float64
	width            float64 // the most slots that it can use, which has it last as long as its longest job or step
	notBeforeS, want float64
}

func (s *Scenario) fluids(a *Archive, tasks []Task) []*fluid {
	fluids := make([]*fluid, len(tasks))
	for i, t := range tasks {
		f := &fluid{user: t.User, submitS: t.SubmitS, endS: s.LimitS}
		for _, at := range t.Jobs {
			if j := &s.Jobs[at]; j.Commits() {
				f.work, f.notBeforeS = f.work+j.Work(), max(f.notBeforeS, j.SubmitS+j.LengthS(a))
			}
		}
		f.left, f.width, fluids[i] = f.work, f.work/(f.notBeforeS-f.submitS), f
	}
	return fluids
}

// pour sets when each fluid ends, if the slots present are shared equally among the users
// who can use them, and a user's equally among their tasks. It is exact to a 4,000th of the bound.
func (s *Scenario) pour(fluids []*fluid) {
	tick := max(cmp.Or(s.Bounds.FinishS, s.LimitS)/4000, s.LimitS/100_000)
	due := slices.DeleteFunc(slices.Clone(fluids), func(f *fluid) bool { return f.work == 0 })
	slices.SortStableFunc(due, func(a, b *fluid) int { return cmp.Compare(a.submitS, b.submitS) })
	users := map[Label][]*fluid{}
	for i, supply := range s.slotSeconds(tick) {
		from, to := float64(i)*tick, float64(i+1)*tick
		for ; len(due) > 0 && due[0].submitS < to; due = due[1:] {
			users[due[0].user] = append(users[due[0].user], due[0])
		}
		names, wants, totals := slices.Sorted(maps.Keys(users)), map[Label][]float64{}, make([]float64, len(users))
		for u, name := range names {
			for _, f := range users[name] {
				f.want = min(f.left, f.width*(to-max(from, f.submitS)))
				wants[name], totals[u] = append(wants[name], f.want), totals[u]+f.want
			}
		}
		share := level(totals, supply)
		for _, name := range names {
			most := level(wants[name], share)
			users[name] = slices.DeleteFunc(users[name], func(f *fluid) bool {
				f.left -= min(f.want, most)
				if f.left > 1e-9*f.work {
					return false
				}
				f.endS = max(f.notBeforeS, max(from, f.submitS)+f.want/f.width)
				return true
			})
			if len(users[name]) == 0 {
				delete(users, name)
			}
		}
	}
}

// level is the most that anyone gets when the supply is shared equally and nobody takes more than they want. It sorts the wants.
func level(wants []float64, supply float64) float64 {
	slices.Sort(wants)
	for i, want := range wants {
		if equal := supply / float64(len(wants)-i); want > equal {
			return equal
		}
		supply -= want
	}
	return math.Inf(1)
}

// slotSeconds is the slot time on offer in each tick up to the limit.
func (s *Scenario) slotSeconds(tick float64) []float64 {
	ticks := int(s.LimitS/tick) + 1
	changes, presence := make([]float64, ticks+2), s.Presence()
	change := func(at, slots float64) {
		i, part := math.Modf(min(at, s.LimitS) / tick)
		changes[int(i)] += slots * tick * (1 - part)
		changes[int(i)+1] += slots * tick * part
	}
	for _, p := range s.Pilots {
		for _, span := range presence[p.Name] {
			change(span.From, float64(p.Slots)*p.Pace())
			change(span.To, -float64(p.Slots)*p.Pace())
		}
	}
	for i := 1; i < ticks; i++ {
		changes[i] += changes[i-1]
	}
	return changes[:ticks]
}
