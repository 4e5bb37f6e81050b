// Package check judges a replay. It reads the scenario and the history, and
// nothing of the grid's own state, code or logs beyond the origins' access log.
package check

import (
	"fmt"
	"slices"
	"strings"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
)

// timed is an entry's content with its time.
type timed[T any] struct {
	t float64
	v *T
}

// job gathers what was seen of one of the scenario's jobs.
type job struct {
	*scenario.Job
	records    []*history.Job // oldest first
	fetches    []*history.Fetch
	executions []*history.Execution // one for each attempt

	// Only a divisible job has these.
	steps []scenario.Step
	runs  []*history.Execution // of single steps, and of the merge
}

// last is the newest record. A job without one never had an attempt.
func (j *job) last() *history.Job {
	if len(j.records) == 0 {
		return &history.Job{}
	}
	return j.records[len(j.records)-1]
}

// winner is the attempt that committed, or nil.
func (j *job) winner() *history.Attempt {
	r := j.last()
	for i := range r.Attempts {
		if r.State == history.Committed && r.Attempts[i].Outcome == history.Succeeded {
			return &r.Attempts[i]
		}
	}
	return nil
}

// execution is what the program did in an attempt, or nil if it never started.
func (j *job) execution(attempt string) *history.Execution {
	for _, e := range j.executions {
		if e.Attempt == attempt {
			return e
		}
	}
	return nil
}

// A Night is a history indexed against its scenario.
type Night struct {
	*scenario.Scenario
	start    history.Start
	endS     float64
	atLimit  bool
	files    map[string]*scenario.File
	archive  *scenario.Archive
	presence map[string][]scenario.Span
	lent     int // pilots started by factories

	jobs         []*job
	submits      map[string][]timed[history.Submit] // by key
	statuses     map[uint64][]timed[history.Status]
	deliveries   map[uint64][]timed[history.Delivery]
	reads        []*history.Read
	sent         []timed[history.Sent]
	links        []timed[map[string]shaper.Counts]
	faults       []timed[history.Fault]
	disks        []*history.Disk
	exits        []timed[history.Exit]
	machines     []history.Machine
	archiveBytes int64

	violations []string
	counted    map[string]int
}

// Index sorts a history's entries, which must be in time order.
func Index(s *scenario.Scenario, entries []history.Entry) *Night {
	n := &Night{
		Scenario: s, endS: s.LimitS, atLimit: true, files: map[string]*scenario.File{}, archive: s.Archive(), presence: s.Presence(),
		deliveries: map[uint64][]timed[history.Delivery]{},
		submits:    map[string][]timed[history.Submit]{}, statuses: map[uint64][]timed[history.Status]{}, counted: map[string]int{},
	}
	for i := range s.Files {
		n.files[s.Files[i].Name] = &s.Files[i]
	}
	byName := make(map[scenario.Label]*job, len(s.Jobs))
	for i := range s.Jobs {
		n.jobs = append(n.jobs, &job{Job: &s.Jobs[i]})
		byName[s.Jobs[i].Name] = n.jobs[i]
	}
	named := func(name scenario.Label) *job {
		if byName[name] == nil {
			n.violate("P1", "unknown job", "the history has a job %q that the scenario lacks", name)
			return &job{}
		}
		return byName[name]
	}
	for i := range entries {
		n.add(&entries[i], named)
	}
	for _, j := range n.jobs {
		if j.Divisible() && j.Commits() || len(j.runs) > 0 {
			j.steps = j.Steps(n.archive)
			j.foldRuns()
		}
	}
	n.lend(entries)
	return n
}

func (n *Night) add(e *history.Entry, named func(scenario.Label) *job) {
	switch {
	case e.Start != nil:
		n.start = *e.Start
	case e.End != nil:
		n.endS, n.atLimit = min(e.T, n.LimitS), e.End.AtLimit
	case e.Submit != nil:
		n.submits[e.Submit.Key] = append(n.submits[e.Submit.Key], timed[history.Submit]{e.T, e.Submit})
	case e.Status != nil:
		n.statuses[e.Status.Task] = append(n.statuses[e.Status.Task], timed[history.Status]{e.T, e.Status})
	case e.Job != nil:
		j := named(e.Job.Name)
		j.records = append(j.records, e.Job)
	case e.Fetch != nil:
		j := named(e.Fetch.Job)
		j.fetches = append(j.fetches, e.Fetch)
	case e.Execution != nil && e.Execution.Step != nil:
		j := named(e.Execution.Job)
		j.runs = append(j.runs, e.Execution)
	case e.Execution != nil:
		j := named(e.Execution.Job)
		// A later record of an attempt includes the earlier ones.
		j.executions = slices.DeleteFunc(j.executions, func(o *history.Execution) bool { return o.Attempt == e.Execution.Attempt })
		j.executions = append(j.executions, e.Execution)
	case e.Delivery != nil:
		n.deliveries[e.Delivery.Task] = append(n.deliveries[e.Delivery.Task], timed[history.Delivery]{e.T, e.Delivery})
	case e.Read != nil:
		n.reads = append(n.reads, e.Read)
	case e.Sent != nil && e.T <= n.endS:
		// A machine that was started twice records its origin's log twice.
		if k := len(n.sent) - 1; k >= 0 && n.sent[k].t == e.T && *n.sent[k].v == *e.Sent {
			return
		}
		n.sent = append(n.sent, timed[history.Sent]{e.T, e.Sent})
	case e.Links != nil:
		n.links = append(n.links, timed[map[string]shaper.Counts]{e.T, &e.Links})
	case e.Fault != nil:
		n.faults = append(n.faults, timed[history.Fault]{e.T, e.Fault})
	case e.Disk != nil:
		n.disks = append(n.disks, e.Disk)
	case e.Exit != nil:
		n.exits = append(n.exits, timed[history.Exit]{e.T, e.Exit})
	case e.Archive != nil:
		n.archiveBytes += e.Archive.Bytes
	case e.Machine != nil:
		n.machines = append(n.machines, *e.Machine)
	}
}

// examples is how many violations of one sort are spelt out.
const examples = 5

func (n *Night) violate(promise, sort, format string, args ...any) {
	key := promise + ": " + sort
	n.counted[key]++
	if n.counted[key] <= examples {
		n.violations = append(n.violations, key+": "+strings.TrimSpace(fmt.Sprintf(format, args...)))
	}
}

// linkTotals are the links' counts at the end, or nil if no link was counted.
func (n *Night) linkTotals() map[string]shaper.Counts {
	if len(n.links) == 0 {
		return nil
	}
	return *n.links[len(n.links)-1].v
}
