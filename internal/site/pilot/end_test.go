package pilot_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/pilot"
)

func TestPilotDrainsBeforeItsEnd(t *testing.T) {
	const life, drain = 8 * time.Hour, 2 * time.Hour // a quarter, since the notice is longer
	s := newGrid(t, 60)
	type alarm struct {
		after time.Duration
		ring  func()
	}
	set := make(chan alarm, 1)
	s.startPilot(pilot.Config{AnyUser: true, End: time.Now().Add(life), Notice: life}, func(p *pilot.Pilot) {
		p.SetAlarm(func(after time.Duration, ring func()) *time.Timer {
			set <- alarm{after, ring}
			return time.NewTimer(after)
		})
	})
	c, notice := s.next(), <-set
	for _, left := range []time.Duration{api.Duration(c.GetTimeLeftS()), notice.after} {
		if left > life-drain || left < life-drain-time.Hour/2 {
			t.Errorf("it would work for %v of %v", left, life)
		}
	}
	// The region has no cache, so the job waits for its input, and can be handed back at once.
	b := s.binding(0, "ada", "true")
	b.Inputs = []*api.Input{{File: &api.File{Id: 1, Path: "a", Size: 1}}}
	c.bind(b)
	s.expect("holding the job", func(c *call) bool { return len(c.GetHeld()) == 1 })
	notice.ring()
	c = s.expect("saying that it leaves", (*call).GetLeaving)
	if left := api.Duration(c.GetTimeLeftS()); left > life || left < life-time.Hour/2 {
		t.Errorf("it leaves within %v, and not by its end", left)
	}
	c.bind(s.binding(1, "ada", "true"))
	c = s.report()
	if r := c.GetReports(); len(r) != 1 || len(c.GetHeld()) != 0 || r[0].GetOutcome() != api.Outcome_OUTCOME_RECLAIMED {
		t.Errorf("its last word is %v", c.SyncRequest)
	}
	c.answer <- &api.SyncResponse{Seq: c.GetSeq(), Settled: []*api.AttemptID{b.GetId()}}
	must(t, s.gone())
}

// A starved machine may not start and stop a program within a short life, so longer ones are tried.
func TestPilotStopsARunningProgramBeforeItsEnd(t *testing.T) {
	s := newGrid(t, 60)
	for life := 8 * time.Second; life < 3*time.Minute; life *= 2 {
		mark, end := fmt.Sprintf("%d.%d", 900+life/time.Second, os.Getpid()), time.Now().Add(life)
		s.startPilot(pilot.Config{AnyUser: true, End: end, Notice: life})
		b := s.binding(0, "ada", "exec sleep "+mark)
		var ran, handedBack bool
		for limit := time.After(life + time.Minute); len(s.left) == 0; {
			select {
			case c := <-s.calls:
				resp := &api.SyncResponse{Seq: c.GetSeq()}
				if reports := c.GetReports(); len(reports) > 0 {
					handedBack = handedBack || reports[0].GetOutcome() == api.Outcome_OUTCOME_RECLAIMED && time.Now().Before(end) && !sleeping(mark)
					resp.Settled = []*api.AttemptID{b.GetId()}
				} else if len(c.GetHeld()) == 0 {
					resp.Bindings = []*api.Binding{b}
				}
				time.AfterFunc(20*time.Millisecond, func() { c.answer <- resp })
				ran = ran || sleeping(mark)
			case <-time.After(20 * time.Millisecond):
			case <-limit:
				t.Fatal("the pilot outstays its end")
			}
		}
		must(t, s.gone())
		if sleeping(mark) {
			t.Fatal("the program outlives its pilot")
		}
		if ran && handedBack {
			return
		}
	}
	t.Error("no pilot stopped its program and said so before its end")
}
