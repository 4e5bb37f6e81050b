package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/spent"
)

// A Report is report.json. docs/reference/benchmarks.md defines each figure.
type Report struct {
	Violations   []string `json:"violations"`
	P6Violations []string `json:"p6_violations"`
	Warnings     []string `json:"warnings"`

	Committed   int `json:"committed"`
	Failed      int `json:"failed"`
	StillQueued int `json:"still_queued"`
	Refusals    int `json:"refusals"` // submissions told to try again later

	Policy          string   `json:"policy"`
	FinishS         *float64 `json:"finish_s"`
	Finish90S       *float64 `json:"finish_90_s"`
	FinishOverBound *float64 `json:"finish_over_bound"`

	InboundBytes      int64   `json:"inbound_bytes"`
	OriginBytes       int64   `json:"origin_bytes"`
	ArchiveBytes      int64   `json:"archive_bytes,omitempty"` // that origins read, of archives whose rate is limited
	InboundOverRead   float64 `json:"inbound_over_read"`
	WorstRefetchRatio float64 `json:"worst_refetch_ratio"`

	SlotS         SlotTime `json:"slot_s"`
	StalledShare  float64  `json:"stalled_share"`
	OverheadSlotS float64  `json:"overhead_slot_s"` // the part of idle spent saving, restarting and uploading

	SlotWaitP99S       float64            `json:"slot_wait_p99_s"`
	SettledWaitP99S    float64            `json:"settled_slot_wait_p99_s"`
	SmallTaskExtraP99S float64            `json:"small_task_extra_p99_s"`
	RedoIntervals      Spread             `json:"redo_intervals"`
	ControlGapS        float64            `json:"control_gap_s"`
	WorkShare          map[string]float64 `json:"work_share"`

	// LongestWaitS is from a submission to the first binding, of any job that must commit.
	LongestWaitS float64 `json:"longest_wait_s"`
	// UserShare is each user's part of the computing in the first half of the bound, for those above 1%.
	UserShare map[scenario.Label]float64 `json:"user_share"`

	// Turnaround compares each task's with fluid fair share.
	Turnaround scenario.Turnarounds `json:"turnaround"`

	Table    *spent.Table          `json:"table"`
	Delivery *Delivered            `json:"delivery,omitempty"`
	Pieces   *Pieces               `json:"pieces,omitempty"`
	Cuts     []Cut                 `json:"cuts,omitempty"`
	Loans    *Loans                `json:"factories,omitempty"`
	Turnover Turnover              `json:"turnover"`
	Reclaims Reclaims              `json:"reclaims"`
	Regions  map[string]RegionData `json:"regions"`
	Roles    map[string]RoleUse    `json:"roles"`
	Machines []history.Machine     `json:"machines"`
}

// SlotTime divides the slot-seconds that pilots were present for.
type SlotTime struct {
	Computing float64 `json:"computing"`
	Stalled   float64 `json:"stalled"`
	Idle      float64 `json:"idle"`
	Redone    float64 `json:"redone"`
}

// Spread summarises samples.
type Spread struct {
	Mean float64 `json:"mean"`
	P99  float64 `json:"p99"`
}

// RoleUse is what the processes of one kind used. A pilot's CPU time includes that of its ended jobs.
type RoleUse struct {
	CPUS        float64 `json:"cpu_s"`
	MaxRSSBytes int64   `json:"max_rss_bytes"`
}

func spread(samples []float64) (s Spread) {
	if len(samples) == 0 {
		return s
	}
	slices.Sort(samples)
	for _, v := range samples {
		s.Mean += v / float64(len(samples))
	}
	s.P99 = scenario.QuantilesOf(samples).P99
	return s
}

// Broken lists every promise that did not hold.
func (r *Report) Broken() []string { return slices.Concat(r.Violations, r.P6Violations) }

// Judge checks every promise and computes every figure.
func (n *Night) Judge() *Report {
	r := &Report{Policy: cmp.Or(n.start.Policy, "default"), Machines: n.machines, ArchiveBytes: n.archiveBytes, Warnings: []string{}}
	if n.start.Peer {
		for _, link := range n.linkTotals() {
			r.InboundBytes += link.In
		}
	} else {
		n.checkSubmissions(r)
		for _, j := range n.jobs {
			n.checkRecords(j)
		}
		n.describeFiles()
		n.checkFetches(r)
		n.checkDisks()
	}
	n.checkContent()
	n.checkDeliveries(r)
	n.count(r)
	r.Violations = append([]string{}, n.violations...)
	for _, key := range slices.Sorted(maps.Keys(n.counted)) {
		if more := n.counted[key] - examples; more > 0 {
			r.Violations = append(r.Violations, fmt.Sprintf("%s: and %d more", key, more))
		}
	}

	n.endAtKills()
	n.measureCommits(r)
	n.measureSlots(r)
	n.measureLoans(r)
	n.measureReclaims(r)
	if !n.start.Peer {
		r.P6Violations = r.Reclaims.violations()
	}
	n.measureExposure(r)
	n.measureFairness(r)
	n.measurePieces(r)
	n.measureCuts(r)
	r.Turnover, r.Table = n.turnover(), n.whereTheTimeWent(r)
	chances := n.chances()
	r.SlotWaitP99S, r.SettledWaitP99S = spread(n.slotWaits(chances, false)).P99, spread(n.slotWaits(chances, true)).P99
	ends := n.taskEnds()
	r.SmallTaskExtraP99S, r.Turnaround = spread(n.smallTaskExtras(ends)).P99, n.Turnarounds(n.archive, ends)
	if n.Bounds.ReadBytes > 0 {
		r.InboundOverRead = float64(r.InboundBytes) / n.Bounds.ReadBytes
	}
	n.describeRun(r)
	return r
}

// measureCommits goes through the commits in time order.
func (n *Night) measureCommits(r *Report) {
	var done []*job
	for _, j := range n.jobs {
		if w := j.winner(); w != nil && w.EndedS <= n.LimitS {
			done = append(done, j)
		}
	}
	slices.SortFunc(done, func(a, b *job) int { return cmp.Compare(a.winner().EndedS, b.winner().EndedS) })
	r.WorkShare = map[string]float64{}
	for _, region := range n.Regions {
		r.WorkShare[region.Name] = 0
	}
	work, commits, nearly := 0.0, []float64{0}, 0.9*n.Bounds.WorkSlotS
	for _, j := range n.jobs {
		if j.Commits() && j.SubmitS < n.ScoredFromS {
			nearly += 0.1 * j.Work()
		}
	}
	for _, j := range done {
		w := j.winner()
		work, commits = work+j.Work(), append(commits, w.EndedS)
		for region, part := range j.workByRegion() {
			r.WorkShare[region] += part
		}
		if r.Finish90S == nil && work >= nearly {
			r.Finish90S = new(w.EndedS - n.ScoredFromS)
		}
	}
	for region := range r.WorkShare {
		r.WorkShare[region] /= cmp.Or(work, 1)
	}
	if len(done) >= n.Bounds.MustCommit {
		r.FinishS = new(commits[len(commits)-1] - n.ScoredFromS)
		r.FinishOverBound = new(*r.FinishS / cmp.Or(n.Bounds.FinishS, 1))
	} else {
		commits = append(commits, n.endS)
	}
	// A commit is stamped before it is replicated, so one may bear a time just
	// after the kill. The gap is the longest that begins within a second of it.
	for _, f := range n.faults {
		if !f.v.Leader || !f.v.Stops() {
			continue
		}
		i, _ := slices.BinarySearch(commits, f.t)
		for i = max(i, 1); i < len(commits) && commits[i-1] < f.t+1; i++ {
			r.ControlGapS = max(r.ControlGapS, commits[i]-max(commits[i-1], f.t))
		}
	}
}

// taskEnds gives each task's last commit. One that is unfinished counts to the end.
func (n *Night) taskEnds() (ends []float64) {
	for _, t := range n.Tasks() {
		ended := 0.0
		for _, i := range t.Jobs {
			j := n.jobs[i]
			if w := j.winner(); w != nil {
				ended = max(ended, w.EndedS)
			} else if j.Commits() {
				ended = n.endS
			}
		}
		ends = append(ends, ended)
	}
	return ends
}

// smallTaskExtras times small tasks from their first try.
func (n *Night) smallTaskExtras(ends []float64) (extras []float64) {
	for at, t := range n.Tasks() {
		if slices.ContainsFunc(t.Jobs, func(i int) bool { return n.Jobs[i].Tag == scenario.TagSmall }) {
			longest := 0.0
			for _, i := range t.Jobs {
				longest = max(longest, n.Jobs[i].LengthS(n.archive))
			}
			extras = append(extras, max(0, ends[at]-t.SubmitS-longest))
		}
	}
	return extras
}

func (n *Night) measureFairness(r *Report) {
	r.UserShare = map[scenario.Label]float64{}
	early, total := scenario.Span{From: n.ScoredFromS, To: n.ScoredFromS + n.Bounds.FinishS/2}, 0.0
	for _, j := range n.jobs {
		if !j.Commits() {
			continue
		}
		first := n.endS
		if attempts := j.last().Attempts; len(attempts) > 0 {
			first = attempts[0].BoundS
		}
		r.LongestWaitS = max(r.LongestWaitS, first-j.SubmitS)
		for _, e := range j.executions {
			used := float64(j.Cores) * scenario.Length(early.Clip(e.Busy))
			r.UserShare[j.User], total = r.UserShare[j.User]+used, total+used
		}
	}
	for user := range r.UserShare {
		r.UserShare[user] /= cmp.Or(total, 1)
		if r.UserShare[user] < 0.01 {
			delete(r.UserShare, user)
		}
	}
}

// describeRun notes what a reader needs in order to trust the figures.
func (n *Night) describeRun(r *Report) {
	warn := func(format string, args ...any) {
		// Many machines report the same fault, and must not crowd out the other warnings.
		if w := fmt.Sprintf(format, args...); len(r.Warnings) < 40 && !slices.Contains(r.Warnings, w) {
			r.Warnings = append(r.Warnings, w)
		}
	}
	for _, m := range n.machines {
		if m.Bottleneck {
			warn("the machine %s was a bottleneck, so times are too long: saturated %.0f%% of the time, sleepers woke %.0f ms late at p99",
				m.Name, 100*m.Saturated, 1000*m.WakeP99S)
		}
	}
	r.Roles = map[string]RoleUse{}
	for _, e := range n.exits {
		use := r.Roles[e.v.Kind]
		r.Roles[e.v.Kind] = RoleUse{use.CPUS + e.v.CPUS, max(use.MaxRSSBytes, e.v.RSSBytes)}
		if e.v.Unasked != "" && e.t < n.endS {
			warn("%s ended by itself at %.1f s: %s", e.v.Node, e.t, e.v.Unasked)
		}
	}
	for _, f := range n.faults {
		if f.v.Error != "" {
			warn("%s of %s at %.1f s: %s", f.v.Action, f.v.Target, f.t, f.v.Error)
		}
	}
	for _, region := range n.Regions {
		if d := r.Regions[region.Name]; len(d.Evictions) > 0 {
			first := d.Evictions[0]
			warn("P4: %d bytes of bound jobs came again to %s, first of %s at %.2f s; report.json lists the evictions", d.EvictedBound, region.Name, first.File, first.AgainS)
		}
	}
	if c := r.Reclaims; c.RedoneByPieces > 0 {
		warn("P6: after a cut, pieces of %d jobs ran %.1f core-seconds of steps that had finished behind it (known issue 5320)", c.RedoneByPieces, c.RedoneByPiecesS)
	}
	if p := r.Pieces; p != nil && p.Lost > 0 && !slices.ContainsFunc(n.faults, mayCostParts) {
		warn("%d finished pieces ran again, though no cache, region or link had a fault", p.Lost)
	}
}
