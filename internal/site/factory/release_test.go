package factory

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
)

type oneRelease struct {
	api.ReleasesClient
	name string
}

func (r *oneRelease) ForSite(context.Context, *api.ForSiteRequest) (*api.SiteRelease, error) {
	return &api.SiteRelease{Release: &api.PilotRelease{Name: r.name}, Relays: []string{"relay:1"}, Ticket: "a-secret"}, nil
}

func TestANewReleaseWithdrawsOnlyThePilotsThatWait(t *testing.T) {
	cfg, grid := &Config{Pilot: PilotConfig{Program: autoProgram}}, &oneRelease{name: "1"}
	f := &Factory{policy: policy{cfg: cfg, ledger: &ledger{}}, log: slog.New(slog.DiscardHandler), release: release{cfg: cfg, grid: grid}}
	f.followRelease(t.Context())
	waiting, running := &entry{}, &entry{Running: time.Now()}
	f.Pilots = map[string]*entry{"a": waiting, "b": running}
	for _, grid.name = range []string{"1", "2"} {
		if f.followRelease(t.Context()); running.Doomed || waiting.Doomed != (grid.name == "2") {
			t.Errorf("release %s stops the running pilot: %v, and the waiting one: %v", grid.name, running.Doomed, waiting.Doomed)
		}
	}
	if strings.Contains(f.release.lines(true), "a-secret") || !strings.Contains(f.release.lines(false), "a-secret") {
		t.Error("the token must be in the script, and not in a dry run's")
	}
}
