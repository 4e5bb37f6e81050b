package check

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
)

const fileSize = 10 * scenario.ChunkBytes

// A story is a night of two jobs on one two-slot pilot, which a test then spoils.
// Job a is warm, and is reclaimed once. Job b is cold.
type story struct {
	s       *scenario.Scenario
	entries []history.Entry

	submit         *history.Submit
	status, last   *history.Status
	early, a, b    *history.Job
	first, fetched *history.Fetch
	read           *history.Read
}

func (st *story) add(t float64, e history.Entry) {
	e.T = t
	st.entries = append(st.entries, e)
}

func (st *story) refetch(t float64) {
	st.add(t, history.Entry{Sent: &history.Sent{Region: "r", File: "cold", Length: fileSize}})
}

func (st *story) judge() *Report {
	slices.SortStableFunc(st.entries, func(a, b history.Entry) int { return int(math.Round(1000 * (a.T - b.T))) })
	return Index(st.s, st.entries).Judge()
}

func newStory() *story {
	s := &scenario.Scenario{
		Topology: scenario.Topology{
			LimitS: 100, CheckpointIntervalS: 1, OutputBytes: 100,
			Regions: []scenario.Region{{Name: "r", OnlineAtStart: true, LinkBytesPerS: 1e5, CacheNodes: []scenario.CacheNode{{Name: "c", Bytes: 1e8}}}},
			Sites:   []scenario.Site{{Name: "s", Region: "r"}},
			Pilots:  []scenario.Pilot{{Name: "p", Site: "s", Slots: 2, MemoryMB: 10, OnlineAtStart: true}},
		},
		Files: []scenario.File{{Name: "warm", Size: fileSize, ContentSeed: "1"}, {Name: "cold", Size: fileSize, ContentSeed: "2"}},
		Warm:  []scenario.Warm{{Region: "r", File: "warm"}},
		Jobs: []scenario.Job{
			{Name: "a", Inputs: []string{"warm"}, Fraction: 1, ComputeS: 6, Cores: 1, Checkpoints: true, Tag: scenario.TagSmall},
			{Name: "b", Inputs: []string{"cold"}, Fraction: 1, ComputeS: 4, Cores: 1},
		},
		Bounds: scenario.Bounds{FinishS: 6, WorkSlotS: 10, MustCommit: 2},
	}
	result := func(i int, id string, final bool) *history.Fetch {
		line := fmt.Sprintf("%x %s", scenario.Answer(s.Jobs[i].Name, s.Files[i].Content(0, fileSize)), id)
		return &history.Fetch{Job: s.Jobs[i].Name, Size: 100, SHA256: id, Line: line, Final: final}
	}
	attempt := func(id string, from, to float64, outcome string) history.Attempt {
		return history.Attempt{ID: id, Pilot: "p", Region: "r", BoundS: from, EndedS: to, Outcome: outcome}
	}
	a := history.Job{Name: "a", Task: 1, State: history.Committed, Attempts: []history.Attempt{attempt("1.0.1", 0.5, 3.5, "lost"), attempt("1.0.2", 3.5, 7, history.Succeeded)}}
	early := a
	early.Attempts, a.Final = slices.Clone(a.Attempts), true
	st := &story{
		s: s, early: &early, a: &a,
		b:      &history.Job{Name: "b", Task: 1, Number: 1, State: history.Committed, Final: true, Attempts: []history.Attempt{attempt("1.1.1", 0, 10, history.Succeeded)}},
		submit: &history.Submit{Key: "k", Jobs: 2, Task: 1},
		status: &history.Status{Task: 1, Total: 2, Running: 1, Committed: 1},
		last:   &history.Status{Task: 1, Total: 2, Committed: 2, Final: true},
		first:  result(0, "1.0.2-x", false), fetched: result(0, "1.0.2-x", true),
		read: &history.Read{Region: "r", File: "warm", SHA256: fmt.Sprintf("%x", sha256.Sum256(s.Files[0].Content(0, fileSize)))},
	}
	st.add(-3, history.Entry{Read: st.read})
	st.add(-2, history.Entry{Submit: &history.Submit{Key: "k", Jobs: 2, Call: history.Call{Code: "unavailable"}}})
	st.add(-1, history.Entry{Submit: st.submit})
	st.add(0, history.Entry{Start: &history.Start{LeaseS: 1}})
	st.add(3.5, history.Entry{Execution: &history.Execution{Job: "a", Attempt: "1.0.1", FromS: 0.5, ToS: 3.5, ReachedS: 3, SleptS: 3}})
	st.refetch(6)
	st.add(7, history.Entry{Execution: &history.Execution{Job: "a", Attempt: "1.0.2", FromS: 3.5, ToS: 7, ResumedS: 2.5, ReachedS: 6, SleptS: 3.5, Results: []string{"1.0.2-x"}}})
	st.add(8, history.Entry{Status: st.status})
	st.add(8, history.Entry{Job: st.early})
	st.add(8, history.Entry{Fetch: st.first})
	st.add(10, history.Entry{Execution: &history.Execution{Job: "b", Attempt: "1.1.1", FromS: 6, ToS: 10, ReachedS: 4, SleptS: 4, Results: []string{"1.1.1-x"}}})
	st.add(10, history.Entry{Links: map[string]shaper.Counts{"r": {In: fileSize + 5000, FromOrigin: fileSize + 4000}}})
	st.add(10, history.Entry{End: &history.End{}})
	for _, e := range []history.Entry{{Status: st.last}, {Job: st.a}, {Job: st.b}, {Fetch: st.fetched}, {Fetch: result(1, "1.1.1-x", true)}} {
		st.add(11, e)
	}
	return st
}

func TestFiguresOfAGoodNight(t *testing.T) {
	r := newStory().judge()
	if len(r.Violations) > 0 {
		t.Fatal(r.Violations)
	}
	for name, pair := range map[string][2]float64{
		"finish": {*r.FinishS, 10}, "finish 90": {*r.Finish90S, 10}, "inbound": {float64(r.InboundBytes), fileSize + 5000},
		"refetch": {r.WorstRefetchRatio, 1}, "computing": {r.SlotS.Computing, 10}, "stalled": {r.SlotS.Stalled, 6},
		"redone": {r.SlotS.Redone, 0.5}, "idle": {r.SlotS.Idle, 3.5}, "slot wait": {r.SlotWaitP99S, 0.5},
		"small extra": {r.SmallTaskExtraP99S, 4}, "redo": {r.RedoIntervals.Mean, 0.5}, "share": {r.WorkShare["r"], 1},
	} {
		if math.Abs(pair[0]-pair[1]) > 1e-9 {
			t.Errorf("%s is %g, want %g", name, pair[0], pair[1])
		}
	}
}

func TestControlGap(t *testing.T) {
	st := newStory()
	st.add(7.5, history.Entry{Fault: &history.Fault{Event: scenario.Event{Action: scenario.Kill, Kind: scenario.KindControl}, Leader: true}})
	if gap := st.judge().ControlGapS; gap != 2.5 {
		t.Errorf("the gap is %g, want 2.5", gap)
	}
}

func TestEachBrokenPromiseIsCaught(t *testing.T) {
	refuse := func(st *story, after float64) {
		st.entries[1].Submit.Call = history.Call{Code: "resource_exhausted", RetryAfterS: after}
	}
	forget := func(st *story) {
		st.add(9, history.Entry{Status: &history.Status{Task: 1, Call: history.Call{SentS: 8.9, Code: "not_found"}}})
	}
	for want, spoil := range map[string]func(*story){
		"P1: an accepted task was lost": forget,
		"P1: jobs are missing":          func(st *story) { st.status.Running = 0 },
		"P1: a repeat made a second task": func(st *story) {
			st.add(12, history.Entry{Submit: &history.Submit{Key: "k", Jobs: 2, Task: 2}})
		},
		"P1: ended without a reason": func(st *story) { st.b.State, st.b.Attempts[0].Outcome = history.Failed, "failed" },
		"P1: an attempt ran that is not on record": func(st *story) {
			st.add(5, history.Entry{Execution: &history.Execution{Job: "b", Attempt: "2.1.1"}})
		},
		"P2: not exactly one attempt committed": func(st *story) { st.a.Attempts[0].Outcome = history.Succeeded },
		"P2: an ended attempt changed": func(st *story) {
			st.early.Attempts[0].Outcome, st.early.Attempts[1].Outcome = history.Succeeded, "stopped"
		},
		"P2: a stale attempt committed": func(st *story) {
			st.b.Attempts = append(st.b.Attempts, history.Attempt{ID: "1.1.2", BoundS: 1, EndedS: 10, Outcome: "stopped"})
		},
		"P2: bound after its commit": func(st *story) {
			st.b.Attempts = append(st.b.Attempts, history.Attempt{ID: "1.1.2", BoundS: 10.5, EndedS: 11, Outcome: "stopped"})
		},
		"P2: an ended job changed":                      func(st *story) { st.early.State, st.early.Attempts[1].Outcome = history.Cancelled, "stopped" },
		"P2: an ended job was not there at the end":     func(st *story) { st.a.Final = false },
		"P1: an accepted task was not there at the end": func(st *story) { st.last.Code = "unavailable" },
		"P1: a task id was given twice": func(st *story) {
			st.add(12, history.Entry{Submit: &history.Submit{Key: "other", Jobs: 2, Task: 1}})
		},
		"counts: a sound job did not commit":            func(st *story) { st.b.State, st.b.Attempts[0].Outcome = history.Failed, "failed" },
		"P2: a job ended and then had not":              func(st *story) { st.last.Committed, st.last.Queued = 0, 2 },
		"P2: a committed output changed":                func(st *story) { st.fetched.SHA256 = "other" },
		"P2: a committed output was lost":               func(st *story) { st.fetched.Error = "gone" },
		"P2: an output is not whole":                    func(st *story) { st.first.Size-- },
		"P2: the output is not the committed attempt's": func(st *story) { st.first.Line = strings.Replace(st.first.Line, "1.0.2", "1.0.1", 1) },
		"P3: wrong answer":                              func(st *story) { st.s.Files[1].ContentSeed = "3" },
		"P3: a cache served wrong bytes":                func(st *story) { st.read.SHA256 = "00" },
		"P4: blocks were fetched again":                 func(st *story) { st.refetch(7) },
		"P4: a region with room did not keep its blocks": func(st *story) {
			st.add(7, history.Entry{Sent: &history.Sent{Region: "r", File: "warm", Length: fileSize, Lender: "elsewhere"}})
		},
		"P4: the origins' log understates": func(st *story) {
			st.add(10.5, history.Entry{Links: map[string]shaper.Counts{"r": {FromOrigin: 2 * fileSize}}})
		},
		"P5: refused without a time to retry": func(st *story) { refuse(st, 0) },
		"P5: an accepted task was lost":       func(st *story) { refuse(st, 1); forget(st) },
		"P5: a valid submission was rejected": func(st *story) { st.entries[1].Submit.Code = "internal" },
		"size: a cache outgrew its size":      func(st *story) { st.add(10, history.Entry{Disk: &history.Disk{Cache: "c", Bytes: 1.1e8}}) },
		"counts: not those of bounds.json":    func(st *story) { st.s.LimitS = 9 },
		"counts: committed against its tag":   func(st *story) { st.s.Jobs[1].Tag = scenario.TagParked },
	} {
		t.Run(want, func(t *testing.T) {
			st := newStory()
			spoil(st)
			if got := st.judge().Violations; !slices.ContainsFunc(got, func(v string) bool { return strings.HasPrefix(v, want) }) {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestAFaultExcusesOnlyTheFetchesAroundIt(t *testing.T) {
	for _, c := range []struct {
		kind, target string
		at           float64 // the file is fetched at 6 s and 9.5 s
		excused      bool
	}{
		{scenario.KindCache, "c", 9, true}, {scenario.KindCache, "c", 9.9, false}, {scenario.KindCache, "elsewhere", 9, false},
		{scenario.KindOrigin, "o", 6.5, true}, {scenario.KindOrigin, "o", 9, false}, {scenario.KindOrigin, "other", 6.5, false},
	} {
		st := newStory()
		st.s.Files[1].Origin = "o"
		st.refetch(9.5)
		st.add(c.at, history.Entry{Fault: &history.Fault{Event: scenario.Event{Action: scenario.Wipe, Kind: c.kind, Target: c.target}, Nodes: []string{c.target}}})
		if got := st.judge().Violations; (len(got) == 0) != c.excused {
			t.Errorf("%+v: %q", c, got)
		}
	}
}
