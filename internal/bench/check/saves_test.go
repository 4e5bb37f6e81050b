package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// interrupted is a story in which job a, which saves each second, computes on pilot p from 10 s to 20 s.
// Pilot q is given it at 22 s and starts it at 26 s, with that much of its work lost.
func interrupted(caches int, lost float64) *story {
	st := newStory()
	st.s.Regions[0].CacheNodes = nil
	for i := range caches {
		st.s.Regions[0].CacheNodes = append(st.s.Regions[0].CacheNodes, scenario.CacheNode{Name: fmt.Sprint(i)})
	}
	first, second := &st.a.Attempts[0], &st.a.Attempts[1]
	first.BoundS, first.EndedS, second.BoundS, second.EndedS, second.Pilot = 10, 22, 22, 40, "q"
	st.add(30, history.Entry{Execution: &history.Execution{Job: "a", Attempt: first.ID, FromS: 10, ToS: 20, ReachedS: 10, Busy: []scenario.Span{{From: 10, To: 20}}}})
	st.add(40, history.Entry{Execution: &history.Execution{Job: "a", Attempt: second.ID, FromS: 26, ToS: 40, ResumedS: 10 - lost}})
	return st
}

// inject adds faults, each given as its action, nodes, time and duration.
func (st *story) inject(faults string) {
	for text := range strings.SplitSeq(faults, ";") {
		var f history.Fault
		var nodes string
		if _, err := fmt.Sscan(text, &f.Action, &nodes, &f.TimeS, &f.DurationS); err == nil {
			f.Nodes = strings.Split(nodes, ",")
			st.add(f.TimeS, history.Entry{Fault: &f})
		}
	}
}

func TestAFaultExcusesOnlyTheSavesThatItCost(t *testing.T) {
	const all = 10
	for _, c := range []struct {
		name    string
		caches  int
		faults  string // of each: action, nodes, time and duration
		allowed float64
	}{
		{"no fault", 3, "", 1.25},
		{"one keeper is wiped", 3, "wipe 0 21 0", 1.25},
		{"both keepers are wiped", 3, "wipe 0,1 21 0; join 0,1 21.1 0", all},
		{"both keepers rot", 3, "corrupt 0,1 21 0", all},
		{"both keepers are down at the resume", 3, "kill 0,1 19.9 0", all},
		{"both are frozen at the resume", 3, "pause 0,1 21 5", all},
		{"both restart before the resume", 3, "kill 0,1 20 0; join 0,1 21 0", 1.25},
		{"both fail after the resume", 3, "wipe 0,1 27 0", 1.25},
		{"two have long been dead", 3, "kill 0,1 1 0", 1.25},
		{"two have long been dead and return", 3, "kill 0,1 1 0; join 0,1 21 0", 1.25},
		{"two were wiped long ago", 3, "wipe 0,1 12 0; join 0,1 13 0", 1.25},
		{"one has long been dead, and another dies", 3, "kill 0 1 0; kill 1 21 0", 1.25},
		{"one has long been dead, and the only other dies", 2, "kill 0 1 0; kill 1 21 0", all},
		{"one returns just before the only other dies", 2, "kill 0 1 0; join 0 15 0; kill 1 21 0", 1.25},
		{"all have long been dead and return", 3, "kill 0,1,2 1 0; join 0,1,2 21 0", all},
		{"all are down for the last 3 s", 3, "kill 0,1,2 17 0; join 0,1,2 21 0", 4.25},
		{"the only cache freezes for the last 2 s", 1, "pause 0 18 2.5", 3.25},
		{"the pilot is cut off for the last 3 s", 3, "partition p 17 9", 4.25},
		{"the pilot was cut off earlier", 3, "partition p 12 3", 1.25},
		{"the whole region is cut off", 3, "partition 0,1,2,p,q 12 20", 1.25},
		{"the job moves out of a region that is cut off", 3, "partition 0,1,2,p 12 20", all},
		{"the next pilot is cut off", 3, "partition q 22.1 3", all},
		{"the next pilot is cut off for less than it must wait", 3, "partition q 22.1 2", 1.25},
		{"both keepers die during the load", 3, "kill 0,1 22.4 0", all},
		{"both die too late to have been waited for", 3, "kill 0,1 25 0", 1.25},
	} {
		for lost, want := range map[float64]int{c.allowed: 0, c.allowed + 0.2: 1} {
			if lost > all {
				continue
			}
			st := interrupted(c.caches, lost)
			st.inject(c.faults)
			if got := st.judge().Reclaims.OverOneSave; got != want {
				t.Errorf("%s: losing %g s counts as %d overruns, not %d", c.name, lost, got, want)
			}
		}
	}
}

// The job moves to another region, is interrupted again there, and then begins from nothing.
func TestAnOlderSaveIsExcusedOnlyWhileItIsTheOnlyOne(t *testing.T) {
	for _, c := range []struct {
		name, outcome string
		worked        float64 // by the second attempt
		saves         int
		cut           bool // the first region, after the second attempt had loaded from it
		overruns      int
	}{
		{"too soon to have saved", "lost", 1, 0, true, 0},
		{"too soon to have stored its save", "lost", 1, 1, true, 0},
		{"it saved on notice", "reclaimed", 1, 1, true, 1},
		{"it must have saved", "lost", 1.5, 0, true, 1},
		{"the old save was in reach", "lost", 1, 0, false, 1},
	} {
		st := interrupted(2, 0)
		st.s.Regions = append(st.s.Regions, scenario.Region{Name: "far", CacheNodes: []scenario.CacheNode{{Name: "f"}}})
		second := st.entries[len(st.entries)-1].Execution
		second.ToS, second.ReachedS, second.Saves, second.Busy = 26+c.worked, 10+c.worked, c.saves, []scenario.Span{{From: 26, To: 26 + c.worked}}
		st.a.Attempts[1].Region, st.a.Attempts[1].Outcome = "far", c.outcome
		st.a.Attempts = append(st.a.Attempts, history.Attempt{ID: "1.0.3", Pilot: "q", Region: "far", BoundS: 29, EndedS: 40, Outcome: history.Succeeded})
		st.add(41, history.Entry{Execution: &history.Execution{Job: "a", Attempt: "1.0.3", FromS: 33, ToS: 40}})
		if c.cut {
			st.add(26, history.Entry{Fault: &history.Fault{Event: scenario.Event{Action: scenario.Partition, DurationS: 100}, Nodes: []string{"0", "1", "p"}}})
		}
		if got := st.judge().Reclaims.OverOneSave; got != c.overruns {
			t.Errorf("%s: %d overruns, not %d", c.name, got, c.overruns)
		}
	}
}

// The second attempt's saves are wiped. Whether the job may go back to its start depends on where the first one's went.
func TestASaveIsSureOnlyWhereAndWhileTheJobRan(t *testing.T) {
	for _, c := range []struct {
		name, second, faults string
		overruns             int
	}{
		{"the first's saves were wiped too", "", "wipe 0,1 31 0", 0},
		{"saves went round a keeper before the job ran", "", "kill 0 1 0; join 0 5 0; wipe 0,1 31 0", 0},
		{"saves went round a keeper while the first ran", "", "kill 0 12 0; join 0 16 0; wipe 0,1 31 0", 1},
		{"saves went round a keeper between the two", "", "kill 0 21 0; join 0 24 0; wipe 0,1 31 0", 0},
		{"the first's saves are in another region", "far", "wipe f 31 0", 1},
	} {
		st := interrupted(3, 0)
		st.s.Regions = append(st.s.Regions, scenario.Region{Name: "far", CacheNodes: []scenario.CacheNode{{Name: "f"}}})
		second := st.entries[len(st.entries)-1].Execution
		second.ToS, second.ReachedS, second.Saves, second.Busy = 30, 14, 4, []scenario.Span{{From: 26, To: 30}}
		st.a.Attempts[1].Region, st.a.Attempts[1].Outcome = cmp.Or(c.second, st.a.Attempts[0].Region), "lost"
		st.a.Attempts = append(st.a.Attempts, history.Attempt{ID: "1.0.3", Pilot: "q", Region: "far", BoundS: 32, EndedS: 50, Outcome: history.Succeeded})
		st.add(51, history.Entry{Execution: &history.Execution{Job: "a", Attempt: "1.0.3", FromS: 33, ToS: 50}})
		st.inject(c.faults)
		if got := st.judge().Reclaims.OverOneSave; got != c.overruns {
			t.Errorf("%s: %d overruns, not %d", c.name, got, c.overruns)
		}
	}
}

// The second attempt's saves are wiped, and it works on for 8 s after it is replaced. The first one's are safe in another region.
func TestWorkAfterAnAttemptIsReplacedExcusesNoLoss(t *testing.T) {
	for resumed, overruns := range map[float64]int{10: 0, 5: 1} {
		st := interrupted(3, 0)
		st.s.Regions = append(st.s.Regions, scenario.Region{Name: "far", CacheNodes: []scenario.CacheNode{{Name: "f"}}})
		second := st.entries[len(st.entries)-1].Execution
		second.ReachedS, second.Saves, second.Busy = 24, 4, []scenario.Span{{From: 26, To: 40}}
		st.a.Attempts[1].Region, st.a.Attempts[1].Outcome = "far", "lost"
		st.a.Attempts = append(st.a.Attempts, history.Attempt{ID: "1.0.3", Pilot: "q", Region: "far", BoundS: 32, EndedS: 50, Outcome: history.Succeeded})
		st.add(51, history.Entry{Execution: &history.Execution{Job: "a", Attempt: "1.0.3", FromS: 33, ToS: 50, ResumedS: resumed}})
		st.inject("wipe f 31 0")
		if got := st.judge().Reclaims.OverOneSave; got != overruns {
			t.Errorf("going back to %g s counts as %d overruns, not %d", resumed, got, overruns)
		}
	}
}

func TestEachBreachOfP6FailsTheCheck(t *testing.T) {
	charged, preempted := interrupted(3, 1), interrupted(3, 2)
	charged.a.Attempts[0].UsedTry, preempted.a.Attempts[0].Outcome = true, "stopped"
	const overrun = "P6: 1 interruptions cost more than one save"
	for st, want := range map[*story][]string{
		interrupted(3, 1): nil, interrupted(3, 2): {overrun}, preempted: {overrun}, charged: {"P6: 1 attempts of sound jobs used up a try"},
	} {
		if got := st.judge().Broken(); !slices.Equal(got, want) {
			t.Errorf("the violations are %q, not %q", got, want)
		}
	}
}
