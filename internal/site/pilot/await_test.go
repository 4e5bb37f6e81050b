package pilot_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/site/pilot"
)

func TestAJobThatHasMovedForStoresDoesNotRunWhereNoneAnswers(t *testing.T) {
	s := newScript(t, 2, pilot.Config{AnyUser: true})
	b := s.binding(0, "ada", "echo result")
	b.AwaitStores = true
	for c := s.next(); len(c.GetHeld()) == 0; c = s.after(c) {
		c.bind(b)
	}
	c := s.expect("that says it is stuck", func(c *call) bool { return len(c.GetHeld()) > 0 && c.GetHeld()[0].GetStuck() })
	if phase := c.GetHeld()[0].GetPhase(); phase != api.Held_PHASE_FETCHING || c.GetTrouble() != api.Trouble_TROUBLE_STORES {
		t.Fatalf("it says %v", c.SyncRequest)
	}
	s.startStores(c)
	if report := s.report().GetReports()[0]; report.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
		t.Errorf("once the stores answer it reports %v", report)
	}
}

func TestAJobThatWaitsForItsSentFilesIsStuckWhereNoStoreAnswers(t *testing.T) {
	s := newScript(t, 2, pilot.Config{AnyUser: true})
	b := s.binding(0, "ada", "echo result")
	b.Bundle = &api.Input{File: &api.File{Id: 1, Path: "bundle.tar", Size: 1024}}
	for c := s.next(); len(c.GetHeld()) == 0; c = s.after(c) {
		c.bind(b)
	}
	c := s.expect("that says it is stuck", func(c *call) bool {
		return len(c.GetReports()) > 0 || len(c.GetHeld()) > 0 && c.GetHeld()[0].GetStuck()
	})
	if len(c.GetReports()) > 0 || c.GetHeld()[0].GetPhase() != api.Held_PHASE_FETCHING || c.GetTrouble() != api.Trouble_TROUBLE_STORES {
		t.Errorf("it says %v", c.SyncRequest)
	} else if !c.GetHeld()[0].GetBringsSoftware() {
		t.Error("it does not say what it waits for")
	}
}
