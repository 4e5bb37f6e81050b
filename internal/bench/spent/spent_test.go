package spent

import (
	"math"
	"testing"

	"example.org/tess/internal/bench/scenario"
)

// night has a bound of 100 s, one task of three jobs of 10 s, and ten pilots.
func night() *scenario.Scenario {
	s := &scenario.Scenario{Bounds: scenario.Bounds{FinishS: 100}, Topology: scenario.Topology{CheckpointIntervalS: 5, LimitS: 1000}}
	for _, name := range "abcdefghij" {
		s.Pilots = append(s.Pilots, scenario.Pilot{Name: string(name), Slots: 1, OnlineAtStart: true})
	}
	for _, name := range []scenario.Label{"x", "y", "z"} {
		s.Jobs = append(s.Jobs, scenario.Job{Name: name, ComputeS: 10, Cores: 1})
	}
	return s
}

func TestEachLastJobIsBlamedOnTheLargestPartOfItsLateness(t *testing.T) {
	for why, stays := range map[string][]Stay{
		"waiting in the queue":   {{BoundS: 140, EndS: 150, ToS: 10, ComputedS: 10, Pace: 1}},
		"more work":              {{BoundS: 80, EndS: 150, ToS: 70, ComputedS: 70, Pace: 1}},
		"a slower machine":       {{BoundS: 100, EndS: 150, ToS: 10, ComputedS: 50, Pace: 0.2}},
		"waiting for data":       {{BoundS: 80, EndS: 150, ToS: 10, ComputedS: 10, Pace: 1}},
		"waiting for its upload": {{BoundS: 80, EndS: 90, ToS: 10, ComputedS: 10, Pace: 1}},
		"a fault": {
			{BoundS: 70, EndS: 130, ToS: 60, ComputedS: 60, Pace: 1, Fault: "lost"},
			{BoundS: 135, BeganS: 135, EndS: 150, FromS: 5, ToS: 20, ComputedS: 15, Pace: 1},
		},
	} {
		s := night()
		sheet := NewSheet(s)
		for _, st := range stays {
			st.Job, st.Pilot = &s.Jobs[0], "a"
			sheet.Stay(st)
		}
		sheet.Commit(&s.Jobs[0], stays[len(stays)-1].BoundS, 150)
		l := sheet.Table(150, true).Last[0]
		if sum := l.QueuedS + l.DataS + l.WorkS + l.SlowS + l.LostS + l.SendingS; l.Why != why || math.Abs(sum-150) > 1e-9 {
			t.Errorf("want %s and 150 s in all, got %+v", why, l)
		}
	}
}

func TestTheTailBeginsWhenNineInTenPilotsHaveFinished(t *testing.T) {
	s := night()
	sheet := NewSheet(s)
	for i, p := range s.Pilots {
		end := 10 * float64(i+1)
		sheet.Finish(Compute, p.Name, 1, end)
		sheet.Spend(Computing, 1, scenario.Span{To: end})
		sheet.Spend(NoJob, 1, scenario.Span{From: end, To: 100})
	}
	table := sheet.Table(100, true)
	if got := table.Phases[0].FinishedS; got != [3]float64{50, 90, 100} {
		t.Errorf("half, 90%% and all had finished at %v", got)
	}
	if u := table.Uses[Computing]; math.Abs(u.Bulk-0.6) > 1e-9 || math.Abs(u.Tail-0.1) > 1e-9 {
		t.Errorf("got %+v", u)
	}
}

func TestAQueuedJobExplainsOnlyTheSlotsThatItWouldFill(t *testing.T) {
	var c Census
	c.Free("warm", Room{Cores: 2})
	c.Free("full", Room{Cores: 3})
	c.Free("quiet", Room{Cores: 20})
	c.Queued(1, Room{Cores: 1}, []string{"warm", "quiet"})
	c.Queued(8, Room{Cores: 1}, nil)
	c.Queued(5, Room{Cores: 1, Steady: true}, []string{"quiet"})
	sheet := NewSheet(night())
	sheet.Idle(&c, func(region string) Use { return Miss(0, region == "full") }, scenario.Span{To: 1})
	for use, want := range map[Use]float64{Held: 1, FullLink: 3, FreeLink: 5, NoFit: 5, NoJob: 11} {
		if got := sheet.sum(sheet.uses[use], 0, 1); math.Abs(got-want) > 1e-9 {
			t.Errorf("%s: %v slots, not %v", useNames()[use], got, want)
		}
	}
}
