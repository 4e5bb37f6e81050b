// Package spent says where a night's time went. The model and the checker of a replay each fill a Sheet with what they saw,
// so their tables have the same rows, by the same rules.
package spent

import (
	"cmp"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// A Use is what a slot was doing.
type Use int

// A slot that holds a job has one of the uses up to Origin, and an empty one has one of the rest.
const (
	Computing Use = iota
	Redone        // computing that an interruption or a lost race threw away
	Starting
	Disk     // the program reads copied inputs, or writes saves and results
	Cache    // bytes come from the region's caches, over the site's link
	Link     // the region lacks them, and its link is full or cut
	Origin   // the region lacks them, and its link has room
	FullLink // a queued job fits, but its inputs are not in the region, whose link is full or cut
	FreeLink // the same, though the link has room: no origin sends, or nothing was ordered
	Held     // a queued job fits and its inputs are there: the planner holds it back, or has yet to bind it
	NoFit    // jobs are queued that need another kind of machine
	NoJob
	// Sending is from a program's end until its output is safe. The slot has been given back, so this overlaps the others.
	Sending
	uses
)

// A Phase is work that many machines share.
type Phase int

// Regions count as the machines of ColdData and Deliveries, and pilots as those of the others.
const (
	ColdData Phase = iota
	Compute
	Uploads
	Deliveries
	phases
)

// bucketsPerBound is how finely sums over time are kept.
const bucketsPerBound = 400

// A series has sums for equal steps of time.
type series []float64

func (s *series) add(bucket int, amount float64) {
	*s = append(*s, make([]float64, max(0, bucket+1-len(*s)))...)
	(*s)[bucket] += amount
}

// A Sheet collects what happened in the scored night. Its times are the scenario's.
type Sheet struct {
	// Traced, if set, is how many of the last jobs the table sorts by cause and follows attempt by attempt.
	Traced int

	scenario *scenario.Scenario
	width    float64 // of a bucket
	uses     [uses]series
	amounts  [phases]series
	finished [phases]map[string]float64 // by machine

	landed        map[[2]string]landing     // by region and file, until a job there has it as an input
	stays         map[scenario.Label][]Stay // of the jobs that have yet to commit
	last          []story                   // the latest commits, latest first
	bound, freed  map[string][]float64      // by pilot, while work is plentiful
	first, commit []float64
}

// NewSheet returns an empty one.
func NewSheet(s *scenario.Scenario) *Sheet {
	sheet := &Sheet{
		scenario: s, width: cmp.Or(s.Bounds.FinishS, 1) / bucketsPerBound,
		landed: map[[2]string]landing{}, stays: map[scenario.Label][]Stay{}, bound: map[string][]float64{}, freed: map[string][]float64{},
	}
	for p := range sheet.finished {
		sheet.finished[p] = map[string]float64{}
	}
	return sheet
}

// StepS is how often a caller that samples the grid should do so.
func (s *Sheet) StepS() float64 { return 2 * s.width }

func (s *Sheet) bucket(t float64) float64 { return max(0, t-s.scenario.ScoredFromS) / s.width }

// Spend counts slots as having had a use for a span.
func (s *Sheet) Spend(use Use, slots float64, during scenario.Span) {
	from, to := s.bucket(during.From), s.bucket(during.To)
	for i := int(from); float64(i) < to && from < to; i++ {
		s.uses[use].add(i, slots*s.width*(min(to, float64(i+1))-max(from, float64(i))))
	}
}

// Discard counts as redone some time that was counted as computing.
func (s *Sheet) Discard(slots float64, during scenario.Span) {
	s.Spend(Computing, -slots, during)
	s.Spend(Redone, slots, during)
}

// Finish notes that a machine has done some of a phase.
func (s *Sheet) Finish(p Phase, machine string, amount, at float64) {
	if at >= s.scenario.ScoredFromS && amount > 0 {
		s.amounts[p].add(int(s.bucket(at)), amount)
		s.finished[p][machine] = max(s.finished[p][machine], at-s.scenario.ScoredFromS)
	}
}

type landing struct{ bytes, at float64 }

// Land notes that an origin's bytes have reached a region. They count once a later Stay there has the file
// as an input, since idle links also fetch what no job of this night will read.
func (s *Sheet) Land(region, file string, bytes, at float64) {
	key := [2]string{region, file}
	s.landed[key] = landing{s.landed[key].bytes + bytes, at}
}

// Miss is the use of a slot that waits for bytes from outside its region, whose link is so busy, from 0 to 1.
func Miss(busy float64, cut bool) Use {
	if cut || busy >= 0.8 {
		return Link
	}
	return Origin
}

// A Stay is one attempt's time on a pilot, until its program ended.
type Stay struct {
	Job           *scenario.Job
	Pilot, Region string
	Piece         int
	BoundS, EndS  float64
	BeganS        float64 // when it first computed, or 0
	FromS, ToS    float64 // the stretch of the job's compute that it did
	ComputedS     float64 // how long that took
	Pace          float64 // of its machine
	Racer         bool    // it began beside another attempt
	// Fault says why it ended unfinished, if it did.
	Fault string
}

// Stay notes an attempt. All of a job's must come before its Commit.
func (s *Sheet) Stay(st Stay) {
	s.stays[st.Job.Name] = append(s.stays[st.Job.Name], st)
	s.Finish(Compute, st.Pilot, st.ComputedS*float64(st.Job.Cores), st.EndS)
	for _, file := range st.Job.Inputs {
		key := [2]string{st.Region, file}
		s.Finish(ColdData, st.Region, s.landed[key].bytes, s.landed[key].at)
		delete(s.landed, key)
	}
	if st.BoundS < s.scenario.ScoredFromS {
		return
	}
	if st.BeganS > 0 {
		s.first = append(s.first, st.BeganS-st.BoundS)
	}
	if plenty := s.scenario.ScoredFromS + s.scenario.Bounds.FinishS/2; st.BoundS < plenty {
		s.bound[st.Pilot] = append(s.bound[st.Pilot], st.BoundS)
		if st.Fault == "" && st.EndS < plenty {
			s.freed[st.Pilot] = append(s.freed[st.Pilot], st.EndS)
		}
	}
}

// lastJobs is how many the table explains.
const lastJobs = 10

// Commit notes that a job was committed by the attempt that was bound at that time.
func (s *Sheet) Commit(j *scenario.Job, boundS, at float64) {
	stays := s.stays[j.Name]
	delete(s.stays, j.Name)
	i := slices.IndexFunc(stays, func(st Stay) bool { return st.BoundS == boundS && st.Fault == "" })
	if i < 0 || at < s.scenario.ScoredFromS {
		return
	}
	s.commit = append(s.commit, at-stays[i].EndS)
	s.Spend(Sending, float64(j.Cores), scenario.Span{From: stays[i].EndS, To: at})
	s.Finish(Uploads, stays[i].Pilot, float64(s.scenario.Output(j)), at)
	place, _ := slices.BinarySearchFunc(s.last, at, func(o story, at float64) int { return cmp.Compare(at, o.committedS) })
	if most := max(lastJobs, s.Traced); place < most {
		s.last = slices.Insert(s.last, place, story{stays, stays[i], at})
		s.last = s.last[:min(len(s.last), most)]
	}
}

// matches has, for each slot that a finished program gave back, the time until its pilot's next binding.
func (s *Sheet) matches() (waits []float64) {
	for pilot, freed := range s.freed {
		slices.Sort(s.bound[pilot])
		for _, at := range freed {
			if i, _ := slices.BinarySearch(s.bound[pilot], at); i < len(s.bound[pilot]) {
				waits = append(waits, s.bound[pilot][i]-at)
			}
		}
	}
	return waits
}
