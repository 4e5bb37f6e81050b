package spent

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/tess/internal/bench/bound"
	"example.org/tess/internal/bench/scenario"
)

// A Table is where a night's time went. Times count from the start of the scored night.
type Table struct {
	Slots    int                `json:"slots"`
	Jobs     int                `json:"jobs"`
	Finished bool               `json:"finished"`
	FinishS  float64            `json:"finish_s"`
	LimitS   float64            `json:"limit_s"`
	Reasons  map[string]float64 `json:"reasons"` // as in scenario.Bounds
	HourS    float64            `json:"hour_s"`  // the seconds that stand for an hour

	Phases []PhaseRow `json:"phases"`
	// TailFromS is when 90% of the pilots had finished computing.
	TailFromS float64      `json:"tail_from_s"`
	BulkSlotS float64      `json:"bulk_slot_s"`
	TailSlotS float64      `json:"tail_slot_s"`
	Uses      []UseRow     `json:"uses"`
	Last      []LastJob    `json:"last_jobs"`
	Traces    []Trace      `json:"traces,omitempty"` // see Sheet.Traced
	Requests  []RequestRow `json:"requests"`
}

// A PhaseRow says when half, 90% and all of the machines had finished, and when half and 90% of the bytes or the work were done.
type PhaseRow struct {
	Name      string     `json:"name"`
	Machines  int        `json:"machines"`
	FinishedS [3]float64 `json:"finished_s"`
	DoneS     [2]float64 `json:"done_s"`
}

// A UseRow has shares of the slot time before the tail, and in it.
type UseRow struct {
	Name string  `json:"name"`
	Bulk float64 `json:"bulk"`
	Tail float64 `json:"tail"`
}

// A RequestRow times one kind of request.
type RequestRow struct {
	Name  string             `json:"name"`
	Count int                `json:"count"`
	TookS scenario.Quantiles `json:"took_s"`
}

func phaseNames() [phases]string {
	return [...]string{"Cold data over the links (regions)", "Computing (pilots)", "Uploads (pilots)", "Deliveries (regions)"}
}

func useNames() [uses]string {
	return [...]string{
		Computing: "Computing", Redone: "Computing what was then lost", Starting: "Starting", Disk: "On disk",
		Cache: "Reading from a cache, over the site's link", Link: "Waiting for the region's link", Origin: "Waiting for an origin",
		FullLink: "Empty: data is elsewhere, and the link is full", FreeLink: "Empty: data is elsewhere, and the link has room",
		Held:  "Empty: a queued job could run here",
		NoFit: "Empty: no queued job fits", NoJob: "Empty: no job", Sending: "Sending outputs, beside the rest",
	}
}

// reasonName is empty for an argument that does not bound the finish.
func reasonName(argument string) string {
	return map[string]string{
		bound.Job: "the last long job", bound.Slots: "work over the cores", bound.GPUs: "work over the GPUs", bound.Links: "cold bytes over the links",
		bound.Origins: "cold bytes out of the origins", bound.Room: "bytes that caches cannot hold", bound.Caches: "bytes out of the caches",
		bound.Sites: "bytes over the sites' links", bound.Outputs: "outputs over the links",
	}[argument]
}

// Table sums up a night that ended at that time. Pilots that had left by then do not count as having finished.
func (s *Sheet) Table(endS float64, finished bool) *Table {
	sc := s.scenario
	t := &Table{Jobs: sc.Bounds.MustCommit, Finished: finished, FinishS: endS - sc.ScoredFromS, LimitS: sc.Bounds.FinishS, Reasons: sc.Bounds.Reasons, HourS: 1 / sc.Hours(1)}
	presence, left := sc.Presence(), map[string]bool{}
	for _, p := range sc.Pilots {
		t.Slots += p.Slots
		left[p.Name] = len(scenario.Span{From: endS - s.width, To: endS}.Clip(presence[p.Name])) == 0
	}
	for p, name := range phaseNames() {
		var times []float64
		for machine, at := range s.finished[p] {
			if !left[machine] {
				times = append(times, at)
			}
		}
		if len(times) == 0 {
			continue
		}
		q := scenario.QuantilesOf(times)
		t.Phases = append(t.Phases, PhaseRow{name, len(times), [3]float64{q.P50, q.P90, slices.Max(times)}, [2]float64{s.reaches(s.amounts[p], 0.5), s.reaches(s.amounts[p], 0.9)}})
		if Phase(p) == Compute {
			t.TailFromS = q.P90
		}
	}
	var bulk, tail float64
	for use, name := range useNames() {
		row := UseRow{name, s.sum(s.uses[use], 0, t.TailFromS), s.sum(s.uses[use], t.TailFromS, t.FinishS)}
		if t.Uses = append(t.Uses, row); Use(use) != Sending {
			bulk, tail = bulk+row.Bulk, tail+row.Tail
		}
	}
	t.BulkSlotS, t.TailSlotS = bulk, tail
	for i := range t.Uses {
		t.Uses[i].Bulk, t.Uses[i].Tail = t.Uses[i].Bulk/cmp.Or(bulk, 1), t.Uses[i].Tail/cmp.Or(tail, 1)
	}
	for i, st := range s.last {
		l := s.explain(st, s.usualS(st.winner.Job))
		if i < lastJobs {
			t.Last = append(t.Last, l)
		}
		if i < s.Traced {
			t.Traces = append(t.Traces, s.trace(st, l))
		}
	}
	request := func(name string, took []float64) {
		t.Requests = append(t.Requests, RequestRow{name, len(took), scenario.QuantilesOf(took)})
	}
	request("Match: from a program's end to its pilot's next binding", s.matches())
	request("First block: from a binding until its program computes", s.first)
	request("Commit: from a program's end until its output is committed", s.commit)
	return t
}

func (s *Sheet) sum(of series, fromS, toS float64) (sum float64) {
	for i, amount := range of {
		sum += amount * max(0, min(toS/s.width, float64(i+1))-max(fromS/s.width, float64(i)))
	}
	return sum
}

// reaches is when a series had come to a share of its sum.
func (s *Sheet) reaches(of series, share float64) float64 {
	left := share * s.sum(of, 0, float64(len(of))*s.width)
	for i, amount := range of {
		if amount >= left {
			return (float64(i) + left/amount) * s.width
		}
		left -= amount
	}
	return 0
}

// String is the table in Markdown.
func (t *Table) String() string {
	var b strings.Builder
	head := func(names ...string) {
		fmt.Fprintf(&b, "\n| %s |\n|%s\n", strings.Join(names, " | "), strings.Repeat("---|", len(names)))
	}
	over := func(times ...float64) (cells string) {
		for _, at := range times {
			cells += fmt.Sprintf(" %.2f |", at/cmp.Or(t.LimitS, 1))
		}
		return cells
	}
	verb := "took"
	if !t.Finished {
		verb = "had not finished after"
	}
	fmt.Fprintf(&b, "%d jobs on %d slots %s %.0f s, which stands for %.1f h: **%.2f times the limit** of %.0f s.\n",
		t.Jobs, t.Slots, verb, t.FinishS, t.FinishS/t.HourS, t.FinishS/cmp.Or(t.LimitS, 1), t.LimitS)
	var reasons []string
	for _, name := range slices.SortedFunc(maps.Keys(t.Reasons), func(a, b string) int { return cmp.Or(cmp.Compare(t.Reasons[b], t.Reasons[a]), cmp.Compare(a, b)) }) {
		if reasonName(name) != "" {
			reasons = append(reasons, fmt.Sprintf("%s %.2f", reasonName(name), t.Reasons[name]/t.LimitS))
		}
	}
	if len(reasons) > 0 {
		fmt.Fprintf(&b, "The limit is the longest of these: %s.\n", strings.Join(reasons, ", "))
	}
	b.WriteString("Times without a unit are over the limit.\n")

	head("Phase", "Machines", "Half had finished", "90%", "The last", "Long tail", "Half of it was done", "90% of it")
	for _, p := range t.Phases {
		fmt.Fprintf(&b, "| %s | %d |%s\n", p.Name, p.Machines, over(p.FinishedS[0], p.FinishedS[1], p.FinishedS[2], p.FinishedS[2]-p.FinishedS[1], p.DoneS[0], p.DoneS[1]))
	}
	head("Slot time", fmt.Sprintf("Up to the 90%%, at %.2f", t.TailFromS/cmp.Or(t.LimitS, 1)), "In the tail")
	for _, u := range t.Uses {
		fmt.Fprintf(&b, "| %s | %.1f%% | %.1f%% |\n", u.Name, 100*u.Bulk, 100*u.Tail)
	}
	head("Last jobs", "Ended", "Submitted", "Queued", "Data", "Work", "Slow machine", "Lost", "Upload", "Usual work", "Interrupted", "Why")
	for _, l := range t.Last {
		fmt.Fprintf(&b, "| %s (%s, %d cores, %s) |%s %s | %s |\n", l.Job, l.Kind, l.Cores, l.Region,
			over(l.CommittedS, l.SubmittedS, l.QueuedS, l.DataS, l.WorkS, l.SlowS, l.LostS, l.SendingS, l.UsualS), strings.Join(slices.Compact(slices.Clone(l.Faults)), ", "), l.Why)
	}
	head("Request", "How many", "Typical", "Slowest 1%")
	for _, r := range t.Requests {
		fmt.Fprintf(&b, "| %s | %d | %.3f s | %.3f s |\n", r.Name, r.Count, r.TookS.P50, r.TookS.P99)
	}
	if len(t.Traces) > 0 {
		b.WriteString("\n" + Causes([]*Table{t}) + "\n" + t.stories())
	}
	return b.String()
}
