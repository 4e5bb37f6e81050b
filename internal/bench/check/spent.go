package check

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/spent"
)

// This file fills the sheet of where the time went. Programs report when they compute and read, senders' logs
// say what entered a region when, and the grid's records give the bindings.

// arrivals are the runs of bytes that entered one region, in time order.
type arrivals struct {
	rate   float64
	times  []float64
	sums   []float64            // of the bytes before each, and of all
	byFile map[string][]float64 // the same times
	cuts   []scenario.Span
}

func (n *Night) arrivals() map[string]*arrivals {
	all := map[string]*arrivals{}
	for _, r := range n.Regions {
		all[r.Name] = &arrivals{rate: r.LinkBytesPerS, sums: []float64{0}, byFile: map[string][]float64{}}
	}
	for _, s := range n.sent {
		if a := all[s.v.Region]; a != nil {
			a.times, a.sums = append(a.times, s.t), append(a.sums, a.sums[len(a.times)]+float64(s.v.Length))
			a.byFile[s.v.File] = append(a.byFile[s.v.File], s.t)
		}
	}
	for _, f := range n.faults {
		if a := all[f.v.Target]; a != nil && f.v.Action == scenario.Partition {
			a.cuts = scenario.Union(append(a.cuts, scenario.Span{From: f.t, To: f.t + f.v.DurationS}))
		}
	}
	return all
}

// missedUntil is when the last bytes of the files that entered the region during a wait did so, or else its start.
func (a *arrivals) missedUntil(wait scenario.Span, files []string) float64 {
	until := wait.From
	for _, file := range files {
		if i := sort.SearchFloat64s(a.byFile[file], wait.To); i > 0 {
			until = max(until, a.byFile[file][i-1])
		}
	}
	return until
}

// blame says what a miss waited for. A sender logs a run once it has written it, so the link is watched for a little longer.
func (a *arrivals) blame(miss scenario.Span, slackS float64) spent.Use {
	from, to := miss.From-slackS, miss.To+slackS
	bytes := a.sums[sort.SearchFloat64s(a.times, to)] - a.sums[sort.SearchFloat64s(a.times, from)]
	return spent.Miss(bytes/a.rate/(to-from), len(miss.Clip(a.cuts)) > 0)
}

// programEnd is when a stay gave its slots back. The grid ends the attempt only once its output is stored.
func (s stay) programEnd() float64 {
	end := s.attempt.BoundS
	if len(s.held) > 0 {
		end = s.held[len(s.held)-1].To
	}
	if s.ran != nil && (finished(s.attempt) || len(s.ran.Results) > 0) {
		return s.ran.ToS
	}
	return end
}

func (n *Night) whereTheTimeWent(r *Report) *spent.Table {
	sheet, arrivals := spent.NewSheet(n.Scenario), n.arrivals()
	stays := slices.DeleteFunc(n.stays(), func(s stay) bool { return arrivals[s.attempt.Region] == nil })
	slices.SortStableFunc(stays, func(a, b stay) int { return cmp.Compare(a.programEnd(), b.programEnd()) })
	var starts []float64
	for _, s := range stays {
		if s.ran != nil && s.Streams() {
			starts = append(starts, s.ran.FromS-s.attempt.BoundS)
		}
	}
	startS, sent := scenario.QuantilesOf(starts).P50, n.sent
	for _, s := range stays {
		for ; len(sent) > 0 && sent[0].t <= s.programEnd(); sent = sent[1:] {
			if run := sent[0].v; run.Lender == "" {
				sheet.Land(run.Region, run.File, float64(run.Length), sent[0].t)
			}
		}
		sheet.Stay(s.forSheet())
		n.spend(sheet, s, arrivals[s.attempt.Region], startS)
	}
	byNumber := map[[2]uint64]*job{}
	for _, j := range n.jobs {
		j.discardRepeats(sheet)
		if w := j.winner(); w != nil {
			sheet.Commit(j.Job, w.BoundS, w.EndedS)
			byNumber[[2]uint64{j.last().Task, uint64(j.last().Number)}] = j
		}
	}
	n.eachDelivered(func(task, number uint64, at float64) {
		if j := byNumber[[2]uint64{task, number}]; j != nil {
			sheet.Finish(spent.Deliveries, j.winner().Region, float64(n.Output(j.Job)), at)
		}
	})
	n.surveyIdle(sheet, stays, arrivals)
	if r.FinishS == nil {
		return sheet.Table(n.endS, false)
	}
	return sheet.Table(n.ScoredFromS+*r.FinishS, true)
}

func (s stay) forSheet() spent.Stay {
	a := s.attempt
	st := spent.Stay{Job: s.Job, Pilot: a.Pilot, Region: a.Region, Piece: a.Piece, BoundS: a.BoundS, EndS: s.programEnd(), Pace: 1}
	if !finished(a) {
		st.Fault = cmp.Or(a.Outcome, "running")
	}
	if e := s.ran; e != nil {
		st.FromS, st.ToS, st.Pace, st.ComputedS = e.ResumedS, e.ReachedS, e.Computes(1), e.SleptS/e.Computes(1)
		if len(e.Busy) > 0 {
			st.BeganS = e.Busy[0].From
		}
	}
	return st
}

// spend divides a stay's time. Of a wait for copied inputs, what a streaming job usually takes to start counts as starting.
func (n *Night) spend(sheet *spent.Sheet, s stay, in *arrivals, startS float64) {
	cores, inputs := float64(s.Cores), s.inputs(s.attempt)
	read := func(wait scenario.Span) {
		miss := scenario.Span{From: wait.From, To: in.missedUntil(wait, inputs)}
		sheet.Spend(in.blame(miss, n.LeaseS()), cores, miss)
		sheet.Spend(spent.Cache, cores, scenario.Span{From: miss.To, To: wait.To})
	}
	staging := 0.0
	for _, wait := range s.staging {
		began := wait.To
		if !s.Streams() && len(inputs) > 0 {
			began = min(wait.To, wait.From+startS)
			read(scenario.Span{From: began, To: wait.To})
		}
		sheet.Spend(spent.Starting, cores, scenario.Span{From: wait.From, To: began})
		staging += wait.To - wait.From
	}
	e := s.ran
	if e == nil || e.ToS <= e.FromS {
		return
	}
	// Only the long spans are recorded, so the rest of each total is spread over the run.
	evenly := func(use spent.Use, seconds float64) {
		sheet.Spend(use, cores*seconds/(e.ToS-e.FromS), scenario.Span{From: e.FromS, To: e.ToS})
	}
	computed := e.SleptS / e.Computes(1)
	for _, busy := range e.Busy {
		sheet.Spend(spent.Computing, cores*computed/max(scenario.Length(e.Busy), 1e-9), busy)
	}
	if s.Streams() {
		for _, wait := range e.Stalls {
			read(wait)
		}
		evenly(spent.Cache, e.ReadingS-scenario.Length(e.Stalls))
	} else {
		evenly(spent.Disk, e.ReadingS)
	}
	evenly(spent.Disk, max(0, min(e.ToS, s.programEnd())-s.attempt.BoundS-staging-computed-e.ReadingS))
}

// discardRepeats counts the end of each execution as redone, as far as one that ended later went over the same ground.
func (j *job) discardRepeats(sheet *spent.Sheet) {
	for _, e := range j.executions {
		var again []scenario.Span
		for _, o := range j.executions {
			if o != e && (len(o.Results) > len(e.Results) || len(o.Results) == len(e.Results) && o.ToS > e.ToS) {
				again = append(again, scenario.Span{From: o.ResumedS, To: o.ReachedS})
			}
		}
		lostS := scenario.Length(scenario.Span{From: e.ResumedS, To: e.ReachedS}.Clip(scenario.Union(again))) / e.Computes(1)
		sheet.Discard(float64(j.Cores), scenario.Span{From: e.ToS - lostS, To: e.ToS})
	}
}

// surveyIdle takes the censuses of empty slots and queued jobs.
func (n *Night) surveyIdle(sheet *spent.Sheet, stays []stay, in map[string]*arrivals) {
	step := sheet.StepS()
	count := int(math.Ceil(n.endS / step))
	each := func(span scenario.Span, do func(i int, at float64)) {
		for i := max(0, int(math.Ceil(span.From/step-0.5))); i < count && (float64(i)+0.5)*step < span.To; i++ {
			do(i, (float64(i)+0.5)*step)
		}
	}
	needs := func(j *job) spent.Room { return spent.Needs(j.Job, 60*n.LeaseS()) }
	censuses, byPilot := make([]spent.Census, count), map[string][]stay{}
	for _, s := range stays {
		byPilot[s.attempt.Pilot] = append(byPilot[s.attempt.Pilot], s)
	}
	sites := map[string]scenario.Site{}
	for _, s := range n.Sites {
		sites[s.Name] = s
	}
	for _, p := range n.Pilots {
		free := slices.Repeat([]spent.Room{spent.RoomOf(p, sites[p.Site].Reclaimable())}, count)
		for _, s := range byPilot[p.Name] {
			each(scenario.Span{From: s.attempt.BoundS, To: s.programEnd()}, func(i int, _ float64) { free[i] = free[i].Take(1, needs(s.job)) })
		}
		for _, present := range n.presence[p.Name] {
			each(present, func(i int, _ float64) { censuses[i].Free(sites[p.Site].Region, free[i]) })
		}
	}
	since := n.warmSince()
	for _, j := range n.jobs {
		if j.Tag == scenario.TagParked {
			continue
		}
		warmAt := map[string]float64{}
		for region, files := range since {
			warmAt[region] = n.warmAt(j, files)
		}
		var warmIn []string
		for _, span := range n.queued(j) {
			each(span, func(i int, at float64) {
				warmIn = warmIn[:0]
				for region, from := range warmAt {
					if from <= at {
						warmIn = append(warmIn, region)
					}
				}
				censuses[i].Queued(1, needs(j), warmIn)
			})
		}
	}
	for i := range censuses {
		during := scenario.Span{From: float64(i) * step, To: float64(i+1) * step}
		sheet.Idle(&censuses[i], func(region string) spent.Use { return in[region].blame(during, n.LeaseS()) }, during)
	}
}

// eachDelivered visits the results that were seen at the destination, with the time at which each first was.
func (n *Night) eachDelivered(visit func(task, number uint64, at float64)) {
	for task, looks := range n.deliveries {
		for _, look := range looks {
			for name, f := range look.v.Files {
				if number, ok := deliveredNumber(name); ok && f != (history.DeliveredFile{}) {
					visit(task, number, look.t)
				}
			}
		}
	}
}
