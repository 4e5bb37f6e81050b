package virtual

import (
	"math"
	"slices"
	"sort"
	"time"

	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/spent"
)

// Result is what one run came to. Where a replay's report has the same figure, it has the same key.
type Result struct {
	Finished     bool    `json:"finished"`
	FinishS      float64 `json:"finish_s"` // the limit, if it did not finish
	OverBound    float64 `json:"finish_over_bound"`
	Finish90S    float64 `json:"finish_90_s"`
	Tail         Tail    `json:"tail"`
	Committed    int     `json:"committed"`
	StalledShare float64 `json:"stalled_over_bound_slot_time"`
	InboundShare float64 `json:"inbound_over_read"`
	WorstRefetch float64 `json:"worst_refetch_ratio"`
	// PinnedEvicted is the bytes of running jobs' inputs that caches evicted.
	PinnedEvicted float64 `json:"pinned_evicted_bytes"`
	SmallExtraS   float64 `json:"small_task_extra_p99_s"`
	SlotS         struct {
		Computing float64 `json:"computing"`
		Stalled   float64 `json:"stalled"`
		Idle      float64 `json:"idle"`
		Redone    float64 `json:"redone"`
	} `json:"slot_s"`
	Turnaround scenario.Turnarounds `json:"turnaround"`
	// WorstUser is the highest, among users, of their tasks' total turnaround over that under fluid fair share.
	WorstUser float64 `json:"worst_user_over_fair"`
	// Bindings counts those of jobs, pieces and merges, and Trims the running attempts that gave up steps.
	Bindings int   `json:"bindings"`
	Trims    int   `json:"trims"`
	Races    Races `json:"races"`
	Cut      Cut   `json:"cut_off,omitzero"`
	// LeftOut counts the events whose effect the model lacks, by action and kind.
	LeftOut map[string]int `json:"left_out,omitempty"`
	// LinkBusy is the share of the time, from its region's joining to the lower bound, that each link was in use.
	LinkBusy  map[string]float64 `json:"link_busy"`
	WorkShare map[string]float64 `json:"work_share"`
	// UserSlotS is each user's computing by half the lower bound, while demand is still high.
	UserSlotS map[string]float64 `json:"user_slot_s_by_half,omitempty"`
	// PlannerCPUS is the time spent in Advance, Match and Plan, and LongestPlanS the longest such call.
	PlannerCPUS  float64 `json:"planner_cpu_s"`
	LongestPlanS float64 `json:"longest_plan_s"`
	// HeapBytes is the most that the heap grew by, the model's state included. It is measured in large runs only.
	HeapBytes int64 `json:"heap_bytes,omitempty"`
	// Night is there for an extended scenario, or one of several nights.
	Night *Night `json:"night,omitempty"`
	// Table is there if Options.Table asks for it.
	Table *spent.Table `json:"table,omitempty"`
}

// Tail describes the last jobs. One job sets the finish, so a planner's gain shows in these on far fewer nights.
type Tail struct {
	// Last20 is the mean end of the last 20 jobs, and Last100 the end of the hundredth from last, both over the bound.
	Last20  float64 `json:"last_20_over_bound"`
	Last100 float64 `json:"hundredth_last_over_bound"`
	// Uncut10 is the mean end of the last ten that have no steps. On a large grid those end the night.
	Uncut10 float64 `json:"last_10_uncut_over_bound"`
	// Late counts the jobs that ended after 1.2 times the bound, and VeryLate those after 1.3.
	Late     int `json:"after_1.2"`
	VeryLate int `json:"after_1.3"`
}

// meanOfLast is that of the last n ends, or of all if they are fewer.
func meanOfLast(ends []float64, n int) (mean float64) {
	last := ends[max(len(ends)-n, 0):]
	for _, end := range last {
		mean += end / float64(len(last))
	}
	return mean
}

// tailOf takes jobs' ends over the bound, in order.
func tailOf(ends []float64) (t Tail) {
	if len(ends) == 0 {
		return t
	}
	t.Last20 = meanOfLast(ends, 20)
	after := func(end float64) int { return len(ends) - sort.SearchFloat64s(ends, end) }
	t.Last100, t.Late, t.VeryLate = ends[max(len(ends)-100, 0)], after(1.2), after(1.3)
	return t
}

// Night says where the scored night's time and bytes went. Hours are those that the scenario stands for.
type Night struct {
	FinishH float64 `json:"finish_h"`
	BoundH  float64 `json:"bound_h"`
	// DeliverS is the time until every output is committed, and at the centre if its job says so.
	DeliverS         float64 `json:"deliver_s"`
	DeliverOverBound float64 `json:"deliver_over_bound"`
	Finish99S        float64 `json:"finish_99_s"`
	// Of the slot time that was stalled, that which waited for a region's link, and for its caches or the site's link.
	LinkWaitS float64 `json:"link_wait_slot_s"`
	ReadWaitS float64 `json:"read_wait_slot_s"`
	Images    Images  `json:"images,omitzero"`
	Meter
}

// A Meter counts bytes, unless its names say otherwise.
type Meter struct {
	FromOrigins float64 `json:"from_origins"`
	Passes      float64 `json:"archives_read_whole"`
	Ranges      float64 `json:"archives_read_for_sending"` // both only where the archive is limited
	Saves       float64 `json:"saves_over_sites_links"`
	Software    float64 `json:"software_over_sites_links"`
	Lent        float64 `json:"between_regions"`
	Missed      float64 `json:"fetched_for_waiting_jobs"` // of those from origins and other regions; the rest was staged
	Parts       float64 `json:"steps_outputs_between_regions"`
	Served      float64 `json:"served"`
	Uploaded    float64 `json:"outputs_over_links"`
	UploadWaitS float64 `json:"upload_wait_s"` // from programs' ends until their outputs were stored, in all
	LostOutputs int     `json:"outputs_lost_with_their_pilots"`
	Crashes     int     `json:"crashes"`
}

// Sample is the grid at one moment.
type Sample struct {
	TimeS                       float64
	Present, Computing, Stalled int // cores
	JobsLeft                    int
	LinkUse                     []float64 // by region, since the last sample
	Idle                        []int     // cores, by region
}

type tally struct {
	turn, samples         int
	present               int
	cores                 [over + 1]int
	seconds               [over + 1]float64
	presentS, redone      float64
	bindings, trims       int
	races                 Races
	cuts                  Cut
	images                Images
	partBytes             float64
	committed             int
	work, pinnedEvicted   float64
	last, most            float64 // when the last commit came, and that of nine tenths of the work
	smallExtra            []float64
	ends                  []float64 // of the scored night's jobs, over the bound
	uncutEnds             []float64 // of those without steps
	leftOut               map[string]int
	userWork              map[string]float64
	linkBusy              map[string]float64
	lastBusy              []float64
	planning, longestPlan time.Duration
	peakHeap              int64

	sheet    *spent.Sheet // or nil
	surveyed surveyed

	meter             Meter
	earlierWork       float64 // that of the nights before the scored one
	nearly, delivered float64 // when 99% of the work was committed, and the last output reached the centre
}

// beginScoring forgets how slots and links were used in earlier nights.
func (w *world) beginScoring() {
	w.seconds, w.presentS, w.redone, w.meter = [over + 1]float64{}, 0, 0, Meter{}
	for _, r := range w.regions {
		r.busy, r.joined, r.out.carried = 0, w.now, 0
	}
	w.lastBusy = nil
	for i := range w.Jobs {
		if j := &w.Jobs[i]; j.Commits() && j.SubmitS < w.ScoredFromS {
			w.earlierWork += j.Work()
		}
	}
}

func (w *world) account() {
	w.survey()
	w.presentS += float64(w.present) * w.step
	for s, n := range w.cores {
		w.seconds[s] += float64(n) * w.step
	}
	if w.linkBusy == nil && (w.now >= w.ScoredFromS+w.Bounds.FinishS || w.left == 0) {
		w.linkBusy = map[string]float64{}
		for _, r := range w.regions {
			w.linkBusy[r.name] = r.busy / (w.now + w.step - r.joined)
		}
	}
}

func (w *world) sample() {
	w.samples++
	if w.Sample == nil {
		return
	}
	s := Sample{TimeS: w.now, Present: w.present, Computing: w.cores[computing], Stalled: w.cores[stalled] + w.cores[reading], JobsLeft: w.left}
	idle := map[*region]int{}
	for _, p := range w.pilots {
		if p.id != 0 {
			idle[p.region] += p.Slots
			for _, a := range p.attempts {
				idle[p.region] -= a.job.Cores
			}
		}
	}
	w.lastBusy = append(w.lastBusy, make([]float64, len(w.regions)-len(w.lastBusy))...)
	for i, r := range w.regions {
		s.LinkUse, s.Idle = append(s.LinkUse, (r.busy-w.lastBusy[i])*100/w.Bounds.FinishS), append(s.Idle, idle[r])
		w.lastBusy[i] = r.busy
	}
	w.Sample(s)
}

func (w *world) commit(j *job, r *region) {
	w.committed++
	if w.last = w.now - w.ScoredFromS; j.SubmitS < w.ScoredFromS {
		return
	}
	r.work, w.ends = r.work+j.Work(), append(w.ends, w.last/w.Bounds.FinishS)
	if !j.Divisible() {
		w.uncutEnds = append(w.uncutEnds, w.last/w.Bounds.FinishS)
	}
	if w.work += j.Work(); w.most == 0 && w.work >= 0.9*(w.Bounds.WorkSlotS-w.earlierWork) {
		w.most = w.last
	}
	if w.nearly == 0 && w.work >= 0.99*(w.Bounds.WorkSlotS-w.earlierWork) {
		w.nearly = w.last
	}
}

func (w *world) taskEnded(t *task) {
	t.endedS = w.now
	tellUse(w, t)
	if w.Jobs[t.Jobs[0]].Tag != scenario.TagSmall || t.SubmitS < w.ScoredFromS {
		return
	}
	var longest float64
	for _, at := range t.Jobs {
		longest = max(longest, w.Jobs[at].LengthS(w.archive))
	}
	w.smallExtra = append(w.smallExtra, w.now-t.SubmitS-longest)
}

func (w *world) result() *Result {
	r := &Result{
		Finished: w.committed == w.Bounds.MustCommit, FinishS: w.last, Finish90S: w.most, Committed: w.committed,
		LinkBusy: w.linkBusy, WorkShare: map[string]float64{}, UserSlotS: w.userWork, WorstRefetch: 1, PinnedEvicted: w.pinnedEvicted,
		PlannerCPUS: w.planning.Seconds(), LongestPlanS: w.longestPlan.Seconds(), HeapBytes: w.peakHeap,
	}
	if !r.Finished {
		r.FinishS = w.LimitS - w.ScoredFromS
	}
	if w.sheet != nil {
		r.Table = w.sheet.Table(w.ScoredFromS+r.FinishS, r.Finished)
	}
	r.OverBound = r.FinishS / w.Bounds.FinishS
	r.Tail = tailOf(append(w.ends, slices.Repeat([]float64{r.OverBound}, max(w.Bounds.MustCommit-w.committed, 0))...))
	r.Tail.Uncut10 = meanOfLast(w.uncutEnds, 10)
	r.SlotS.Computing, r.SlotS.Stalled, r.SlotS.Redone = w.seconds[computing]-w.redone, w.seconds[stalled]+w.seconds[reading], w.redone
	r.SlotS.Idle = w.presentS - w.seconds[computing] - r.SlotS.Stalled
	r.StalledShare = r.SlotS.Stalled / max(r.SlotS.Stalled+w.seconds[computing], 1)
	for _, reg := range w.regions {
		r.InboundShare += reg.fetched / max(w.Bounds.ReadBytes, 1)
		r.WorstRefetch = max(r.WorstRefetch, reg.fromOrigins/max(reg.distinct, 1))
		r.WorkShare[reg.name] = reg.work / max(w.work, 1)
	}
	ended := make([]float64, len(w.tasks))
	for i := range w.tasks {
		if w.tasks[i].left > 0 {
			w.taskEnded(&w.tasks[i])
		}
		ended[i] = w.tasks[i].endedS
	}
	r.LeftOut, r.Turnaround = w.leftOut, w.Turnarounds(w.archive, ended)
	if r.WorstUser = w.worstUser(r.Turnaround.Tasks); w.extended || w.ScoredFromS > 0 {
		r.Night = w.night(r)
	}
	r.Turnaround.Tasks, r.Bindings, r.Trims = nil, w.bindings, w.trims
	r.Races, r.Cut = w.races, w.cuts
	r.InboundShare += w.partBytes / max(w.Bounds.ReadBytes, 1)
	if n := len(w.smallExtra); n > 0 {
		slices.Sort(w.smallExtra)
		r.SmallExtraS = w.smallExtra[int(math.Ceil(0.99*float64(n)))-1]
	}
	return r
}

func (w *world) night(r *Result) *Night {
	n := &Night{
		FinishH: w.Hours(r.FinishS), BoundH: w.Hours(w.Bounds.FinishS), DeliverS: max(r.FinishS, w.delivered-w.ScoredFromS), Finish99S: w.nearly,
		LinkWaitS: w.seconds[stalled], ReadWaitS: w.seconds[reading], Meter: w.meter, Images: w.sumImages(),
	}
	if w.undelivered > 0 {
		n.DeliverS = w.LimitS - w.ScoredFromS
	}
	n.DeliverOverBound = n.DeliverS / max(w.Bounds.DeliverS, w.Bounds.FinishS)
	for _, reg := range w.regions {
		n.Uploaded += reg.out.carried
	}
	return n
}

func (w *world) worstUser(tasks []scenario.TaskTurnaround) (worst float64) {
	took, ideal := map[scenario.Label]float64{}, map[scenario.Label]float64{}
	for _, t := range tasks {
		took[t.User], ideal[t.User] = took[t.User]+t.TookS, ideal[t.User]+t.IdealS
	}
	for user := range took {
		worst = max(worst, took[user]/max(ideal[user], w.step))
	}
	return worst
}
