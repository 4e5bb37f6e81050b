package factory

import (
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/factory/backend"
	"example.org/tess/internal/syntax/units"
)

func TestALimitOfZeroStartsNothing(t *testing.T) {
	for name, cfg := range map[string]Config{
		"max_pilots":  {MaxPilots: new(0), MaxCores: new(16)},
		"max_cores":   {MaxPilots: new(4), MaxCores: new(0)},
		"max_pending": {MaxPilots: new(4), MaxPending: new(0)},
		"budget":      {MaxPilots: new(4), Budget: Budget{Limit: new(0.0), PilotHour: 1}, Pilot: PilotConfig{Time: units.Duration(time.Hour)}},
	} {
		w := newWorld(0, cfg)
		w.work = 100
		if w.cycles(5); w.asked > 0 || w.lendable(w.now) > 0 || w.problem() == "" {
			t.Errorf("with a %s of 0 it asked for %d, offers %d, and has the problem %q", name, w.asked, w.lendable(w.now), w.problem())
		}
	}
}

func TestAPilotThatWasListedOnceKeepsItsPlaceWhileTheListMayLag(t *testing.T) {
	w := newWorld(0, Config{MaxPilots: new(2)})
	for _, name := range []string{"booting", "finished"} {
		w.ask(name, w.now, w.now.Add(5*time.Minute))
	}
	w.observe(w.now, []backend.Pilot{{Name: "booting", State: backend.Pending}, {Name: "finished", State: backend.Running}})
	w.hear(w.now, &api.OfferResponse{Left: []string{"finished"}}, nil)
	for _, after := range []struct{ minutes, room int }{{1, 1}, {6, 2}} {
		now := w.now.Add(time.Duration(after.minutes) * time.Minute)
		if w.observe(now, nil); w.startable(now) != after.room {
			t.Errorf("after %d minutes there is room for %d", after.minutes, w.startable(now))
		}
	}
}

func TestPilotsThatHoldALeaseCountThoughNobodyListsThem(t *testing.T) {
	w := newWorld(0, Config{MaxPilots: new(2), Budget: Budget{Limit: new(100.0), PilotHour: 1}, Pilot: PilotConfig{Time: units.Duration(time.Hour)}})
	w.ask("forgotten", w.now, w.now)
	for _, c := range []struct {
		when   string
		answer *api.OfferResponse
		room   int
	}{
		{"while they are connected", &api.OfferResponse{Connected: []string{"forgotten", "not-in-the-ledger"}}, 0},
		{"under a leader that has not heard them", &api.OfferResponse{Incomplete: true}, 0},
		{"once their leases have run out", &api.OfferResponse{}, 2},
	} {
		for range 2 {
			w.now = w.now.Add(time.Minute)
			w.hear(w.now, c.answer, w.observe(w.now, nil))
		}
		if room := w.startable(w.now); room != c.room || room == 0 && w.Spent != 0 {
			t.Errorf("%s there is room for %d, and %.2f is spent", c.when, room, w.Spent)
		}
	}
}
