package factory

import (
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/site/factory/backend"
	"example.org/tess/internal/syntax/units"
)

func TestPilotsKeepTheSizeAndTimeThatTheyWereAskedWith(t *testing.T) {
	w := newWorld(0, Config{MaxCores: new(16), Pilot: PilotConfig{Time: units.Duration(12 * time.Hour)}})
	w.work = 100
	w.cycles(3)
	w.restart()
	w.cfg.Pilot.Cores, w.cfg.Pilot.Time = 16, units.Duration(time.Hour)
	var listed []backend.Pilot
	for _, name := range w.running() {
		listed = append(listed, backend.Pilot{Name: name, State: backend.Running})
	}
	for hours, want := range []int{11: 0, 13: 4} {
		now := w.now.Add(time.Duration(hours) * time.Hour)
		if w.observe(now, listed); hours != 12 && len(w.stops(now)) != want || w.startable(now) != 0 {
			t.Errorf("after %d hours it stops %v, and may start %d", hours, w.stops(now), w.startable(now))
		}
	}
}

func TestStuckPilotsAreReplaced(t *testing.T) {
	w := newWorld(0, Config{MaxPilots: new(10)})
	w.started = w.now
	w.ask("of the last file", w.now.Add(-time.Minute), w.now)
	listed := []backend.Pilot{{Name: "of the last file", Stuck: "x", MayStart: true}, {Name: "held", Stuck: "Held"}, {Name: "backfill", Stuck: "x", MayStart: true}, {Name: "queued"}}
	for _, step := range []struct {
		minutes int
		want    string
	}{{0, "of the last file"}, {9, "of the last file"}, {11, "held,of the last file"}, {600, "held,of the last file"}} {
		now := w.now.Add(time.Duration(step.minutes) * time.Minute)
		w.observe(now, listed)
		w.decide(now, 4)
		var stopped []string
		for _, p := range w.stops(now) {
			stopped = append(stopped, p.Name)
		}
		if got := strings.Join(stopped, ","); got != step.want {
			t.Errorf("at minute %d it stops %q", step.minutes, got)
		}
	}
	if w.Failures != 1 || !strings.Contains(w.Cause, "Held") {
		t.Errorf("%d failures, for %q", w.Failures, w.Cause)
	}
}
