package factory

import (
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/site/factory/backend"
)

func TestAPilotThatHangsIsReportedAndInTheEndStopped(t *testing.T) {
	w := newWorld(1, Config{MaxPilots: new(1)})
	pass := func(span time.Duration, connected ...string) (stopped bool) {
		for end := w.now.Add(span); w.now.Before(end); w.now = w.now.Add(time.Minute) {
			w.hear(w.now, &api.OfferResponse{Connected: connected}, w.observe(w.now, []backend.Pilot{{Name: "p", State: backend.Running}}))
			w.decide(w.now, 0)
		}
		return len(w.stops(w.now)) > 0
	}
	if pass(time.Minute, "p") || pass(8*time.Hour) || pass(2*time.Hour, "p") || w.problem() != "" {
		t.Fatalf("a pilot that was cut off for a night is stopped, or reported: %s", w.problem())
	}
	kept := !pass(time.Hour)
	if !strings.Contains(w.problem(), "out of touch") || !pass(lostFor) {
		t.Errorf("a pilot that hangs is not reported, or never stopped: %q", w.problem())
	}
	t.Run("within an hour", func(t *testing.T) {
		bugtest.Shows(t, kept, "4369: a pilot that hangs keeps its place for hours", "it is stopped")
	})
}

func TestASiteFullOfSuspendedPilotsGivesTheReasonAndKeepsThem(t *testing.T) {
	w := newWorld(1, Config{MaxPilots: new(1)})
	connected := []string{"p"}
	for range 60 {
		w.hear(w.now, &api.OfferResponse{Connected: connected}, w.observe(w.now, []backend.Pilot{{Name: "p", State: backend.Running, Waits: "it is suspended"}}))
		w.decide(w.now, 0)
		w.now, connected = w.now.Add(time.Minute), nil
	}
	if !strings.HasSuffix(w.problem(), "p: it is suspended") || len(w.stops(w.now)) > 0 {
		t.Errorf("the problem is %q, and %v are stopped", w.problem(), w.stops(w.now))
	}
}
