package spent

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/tess/internal/bench/scenario"
)

// A Trace follows one of the last jobs through its attempts.
type Trace struct {
	Job        scenario.Label `json:"job"`
	Kind       string         `json:"kind"`
	Cause      string         `json:"cause"`
	CommittedS float64        `json:"committed_s"`
	Story      string         `json:"story"` // its times are over the limit
}

func (s *Sheet) trace(st story, l LastJob) Trace {
	limit, zero, j := cmp.Or(s.scenario.Bounds.FinishS, 1), s.scenario.ScoredFromS, st.winner.Job
	story := fmt.Sprintf("%d cores, submitted %.2f, work %.2f, usual %.2f", j.Cores, l.SubmittedS/limit, j.ComputeS/limit, l.UsualS/limit)
	const told = 8 // of a job in many pieces
	stays := slices.SortedStableFunc(slices.Values(st.stays), func(a, b Stay) int { return cmp.Compare(a.BoundS, b.BoundS) })
	for _, a := range stays[max(len(stays)-told, 0):] {
		verb := "ran"
		if a.Racer {
			verb = "raced"
		}
		story += fmt.Sprintf("; %s %.2f-%.2f on %s at %.2f, did %.2f-%.2f, waited %.2f, %s", verb, (a.BoundS-zero)/limit, (a.EndS-zero)/limit,
			s.place(a.Pilot), a.Pace, a.FromS/limit, a.ToS/limit, max(a.EndS-a.BoundS-a.ComputedS, 0)/limit, cmp.Or(a.Fault, "finished"))
	}
	return Trace{l.Job, l.Kind, l.cause(j), l.CommittedS, story}
}

func (s *Sheet) place(pilot string) string {
	for _, p := range s.scenario.Pilots {
		if p.Name == pilot {
			site := s.scenario.Sites[slices.IndexFunc(s.scenario.Sites, func(o scenario.Site) bool { return o.Name == p.Site })]
			if site.Reclaimable() {
				return p.Site + "/" + pilot + " (reclaimable)"
			}
			return p.Site + "/" + pilot
		}
	}
	return pilot
}

// cause names the largest part of the time that a job took beyond its work.
func (l LastJob) cause(j *scenario.Job) string {
	switch most := max(l.QueuedS, l.DataS, l.SlowS, l.LostS, l.SendingS); {
	case j.Divisible():
		return "its last steps"
	case most == l.LostS:
		return "lost work"
	case most == l.SlowS:
		return "a slow machine"
	case most == l.DataS:
		return "slow reads"
	case most == l.SendingS:
		return "its upload"
	}
	return "a late start"
}

// lateAfter is when a job counts as late, over the limit. Links are done by then.
const lateAfter = 1.2

// Causes sorts the traced jobs of some nights by cause and kind, in Markdown. Its figures are means over the nights.
func Causes(nights []*Table) string {
	type key struct{ cause, kind string }
	type row struct{ jobs, late, beyond, last, latest float64 }
	rows, each := map[key]row{}, 1/float64(len(nights))
	for _, t := range nights {
		for i, job := range t.Traces {
			k, end := key{job.Cause, job.Kind}, job.CommittedS/cmp.Or(t.LimitS, 1)
			r := rows[k]
			r.jobs, r.latest = r.jobs+each, max(r.latest, end)
			if end > lateAfter {
				r.late, r.beyond = r.late+each, r.beyond+each*(end-lateAfter)
			}
			if i == 0 {
				r.last++
			}
			rows[k] = r
		}
	}
	table := fmt.Sprintf("| Cause | Kind | Of the last jobs | After %.1f | Their time beyond it | Nights that it ended | The latest |\n|---|---|---|---|---|---|---|\n", lateAfter)
	for _, k := range slices.SortedFunc(maps.Keys(rows), func(a, b key) int {
		return cmp.Or(cmp.Compare(rows[b].beyond, rows[a].beyond), cmp.Compare(a.cause+a.kind, b.cause+b.kind))
	}) {
		r := rows[k]
		table += fmt.Sprintf("| %s | %s | %.1f | %.1f | %.2f | %.0f | %.2f |\n", k.cause, k.kind, r.jobs, r.late, r.beyond, r.last, r.latest)
	}
	return table
}

func (t *Table) stories() string {
	var b strings.Builder
	for _, job := range t.Traces {
		fmt.Fprintf(&b, "- %.2f %s (%s), %s: %s\n", job.CommittedS/cmp.Or(t.LimitS, 1), job.Job, job.Kind, job.Cause, job.Story)
	}
	return b.String()
}
