package virtual

import (
	"math"
	"slices"
	"time"

	"example.org/tess/internal/bench/scenario"
)

// Result is what one run came to. Where a replay's report has the same figure, it has the same key.
type Result struct {
	Finished     bool    `json:"finished"`
	FinishS      float64 `json:"finish_s"` // the limit, if it did not finish
	OverBound    float64 `json:"finish_over_bound"`
	Finish90S    float64 `json:"finish_90_s"`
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
	// Bindings counts those of jobs, pieces and merges, and Trims the running attempts that gave up steps.
	Bindings int `json:"bindings"`
	Trims    int `json:"trims"`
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
	events, turn, samples int
	present               int
	cores                 [over + 1]int
	seconds               [over + 1]float64
	presentS, redone      float64
	bindings, trims       int
	partBytes             float64
	committed             int
	work, pinnedEvicted   float64
	last, most            float64 // when the last commit came, and that of nine tenths of the work
	smallExtra            []float64
	leftOut               map[string]int
	userWork              map[string]float64
	linkBusy              map[string]float64
	lastBusy              []float64
	planning, longestPlan time.Duration
	peakHeap              int64
}

func (w *world) account() {
	w.presentS += float64(w.present) * w.step
	for s, n := range w.cores {
		w.seconds[s] += float64(n) * w.step
	}
	if w.linkBusy == nil && (w.now >= w.Bounds.FinishS || w.left == 0) {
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
	s := Sample{TimeS: w.now, Present: w.present, Computing: w.cores[computing], Stalled: w.cores[stalled], JobsLeft: w.left}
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
	w.sched.Uploaded(r.name, w.OutputBytes)
	w.last = w.now
	r.work += j.Work()
	if w.work += j.Work(); w.most == 0 && w.work >= 0.9*w.Bounds.WorkSlotS {
		w.most = w.now
	}
}

func (w *world) taskEnded(t *task) {
	t.endedS = w.now
	if w.Jobs[t.Jobs[0]].Tag != scenario.TagSmall {
		return
	}
	var longest float64
	for _, at := range t.Jobs {
		longest = max(longest, w.Jobs[at].LengthS(w.sizes))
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
		r.FinishS = w.LimitS
	}
	r.OverBound = r.FinishS / w.Bounds.FinishS
	r.SlotS.Computing, r.SlotS.Stalled, r.SlotS.Redone = w.seconds[computing]-w.redone, w.seconds[stalled], w.redone
	r.SlotS.Idle = w.presentS - w.seconds[computing] - w.seconds[stalled]
	r.StalledShare = w.seconds[stalled] / max(w.seconds[stalled]+w.seconds[computing], 1)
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
	r.LeftOut, r.Turnaround = w.leftOut, w.Turnarounds(ended)
	r.Turnaround.Tasks, r.Bindings, r.Trims = nil, w.bindings, w.trims
	r.InboundShare += w.partBytes / max(w.Bounds.ReadBytes, 1)
	if n := len(w.smallExtra); n > 0 {
		slices.Sort(w.smallExtra)
		r.SmallExtraS = w.smallExtra[int(math.Ceil(0.99*float64(n)))-1]
	}
	return r
}
