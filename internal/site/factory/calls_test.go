package factory

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/site/factory/backend"
	"example.org/tess/internal/syntax/units"
)

type cloud struct {
	backend.Local
	calls, room int
}

func (c *cloud) StartBatch(_ context.Context, batch string, n int) ([]string, error) {
	c.calls++
	if c.room == 0 {
		return nil, backend.ErrThrottled
	}
	return backend.Members(batch, min(n, c.room)), nil
}

func TestAThrottleIsNoFailureAndAStuckPilotIsAProblem(t *testing.T) {
	c := &cloud{}
	cfg := &Config{Dir: t.TempDir(), Timeout: units.Duration(time.Minute), MaxPilots: new(100)}
	f := &Factory{policy: policy{cfg: cfg, ledger: &ledger{Pilots: map[string]*entry{}}}, log: slog.New(slog.DiscardHandler), backend: c}
	for range 3 {
		_ = f.start(t.Context(), 50)
	}
	if c.calls != 3 || len(f.Pilots) != 0 || f.Failures != 0 || f.problem() != "" {
		t.Fatalf("three throttled cycles made %d calls, and left %d pilots and the problem %q", c.calls, len(f.Pilots), f.problem())
	}
	c.room = 20
	if err := f.start(t.Context(), 50); err != nil || len(f.Pilots) != 20 {
		t.Fatalf("with room for 20, the ledger has %d: %v", len(f.Pilots), err)
	}
	f.observe(time.Now(), []backend.Pilot{{Name: f.names()[0], State: backend.Pending, Stuck: "PartitionTimeLimit"}})
	if !strings.Contains(f.problem(), "PartitionTimeLimit") {
		t.Errorf("the problem is %q", f.problem())
	}
}

type refusing struct{ backend.Local }

func (refusing) Start(context.Context, string) error { return backend.ErrRefused }

func TestARefusedLaunchIsAFailureThatKeepsNoPlaceAndCostsNothing(t *testing.T) {
	cfg := &Config{Dir: t.TempDir(), Timeout: units.Duration(time.Minute), MaxPilots: new(5), Budget: Budget{Limit: new(100.0), PilotHour: 1}}
	f := &Factory{policy: policy{cfg: cfg, ledger: &ledger{Pilots: map[string]*entry{}}}, log: slog.New(slog.DiscardHandler), backend: refusing{}}
	_ = f.start(t.Context(), 5)
	kept := len(f.Pilots)
	if f.observe(time.Now().Add(time.Hour), nil); kept != 0 || f.Spent != 0 || f.Failures != 1 {
		t.Errorf("it kept %d pilots and spent %.2f, with %d failures", kept, f.Spent, f.Failures)
	}
}
