package factory

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

func onMock(t *testing.T, site *mockSite, limit int) *Factory {
	cfg := &Config{Dir: t.TempDir(), Timeout: units.Duration(time.Minute), MaxPilots: &limit, Pilot: PilotConfig{Cores: 1}}
	return &Factory{policy: policy{cfg: cfg, ledger: &ledger{Pilots: map[string]*entry{}}}, log: slog.New(slog.DiscardHandler), backend: site}
}

// breaking starts so many pilots, and then fails.
type breaking struct {
	backend.Local
	left atomic.Int32
}

func (b *breaking) Start(context.Context, string) error {
	if b.left.Add(-1) < 0 {
		return errors.New("down")
	}
	return nil
}

func TestACallThatFailsNowAndThenEndsNoRampAndABrokenBackEndDoes(t *testing.T) {
	site := newMockSite()
	f := onMock(t, site, 2000)
	site.failing = 0.02
	if err := f.start(t.Context(), 2000); err == nil || len(site.pilots) < 1900 || len(f.Pilots) != 2000 || f.Failures != 0 {
		t.Errorf("it started %d pilots and counts %d, with %d failures: %v", len(site.pilots), len(f.Pilots), f.Failures, err)
	}
	for _, works := range []int{0, 100} {
		broken := &breaking{}
		broken.left.Store(int32(works))
		f := onMock(t, nil, 2000)
		f.backend = broken
		if _ = f.start(t.Context(), 2000); len(f.Pilots) > works+3*parallelCalls || f.Failures != 1 {
			t.Errorf("of a back end that broke after %d it asked %d pilots, with %d failures", works, len(f.Pilots), f.Failures)
		}
	}
}

func TestPilotsWhoseStopHangsKeepNoOtherRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newMockSite()
		f := onMock(t, site, 0)
		for i := range 100 {
			site.pilots[fmt.Sprintf("%03d", i)] = i < 20
		}
		for range 5 {
			listed, _ := site.List(t.Context())
			f.observe(time.Now(), listed)
			_ = f.stop(t.Context(), f.stops(time.Now()))
		}
		if len(site.pilots) != 20 {
			t.Errorf("%d pilots run, of which 20 cannot be stopped", len(site.pilots))
		}
	})
}

// It took hours while each pilot that was doomed had all the others counted again.
func TestAHugeSiteIsBroughtUnderALowerLimitInOneCycle(t *testing.T) {
	f := onMock(t, nil, 1000)
	var listed []backend.Pilot
	for i := range 100_000 {
		listed = append(listed, backend.Pilot{Name: fmt.Sprint(i), State: backend.Running})
	}
	if f.observe(time.Now(), listed); len(f.stops(time.Now())) != 99_000 {
		t.Error("not just those past the limit are stopped")
	}
}
