package factory

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/site/factory/backend"
	"example.org/tess/internal/syntax/units"
)

//nolint:gochecknoglobals // flags
var (
	wantedPilots = flag.Int("pilots", 2000, "for BenchmarkRamp: how many the site lends, and the queue has work for")
	shapes       = flag.Int("shapes", 200, "of the jobs")
	callTime     = flag.Duration("call", 0, "how long the back end takes to start or stop a pilot")
	failing      = flag.Float64("failing", 0, "the share of those calls that fail")
	hanging      = flag.Float64("hanging", 0, "the share of the pilots whose stop hangs")
	cycles       = flag.Int("cycles", 20, "the most of each phase")
)

// BenchmarkRamp has a factory bring a site from no pilots to all, for a real matchmaker's queue, and then back to none under a limit of 0.
// Its back end is a mock, whose pilots join at once. No cycle waits for the next, and calls have a timeout of 5 s.
func BenchmarkRamp(b *testing.B) {
	for b.Loop() {
		shape := gridtest.Small()
		shape.Pilots, shape.Lease = 0, units.Duration(time.Minute)
		g, dir := gridtest.Start(b, shape), b.TempDir()
		for i := range *shapes {
			g.Run("submit", "--count", fmt.Sprint(*wantedPilots*4 / *shapes + 1), "--cores", fmt.Sprint(1+i%4), "--memory", fmt.Sprint(100+i, "MB"), "--time", fmt.Sprint(30+i%60, "m"), "--", "true")
		}
		text := fmt.Sprintf("join: '@%s'\nbackend: commands\ntimeout: 5s\ncycle: 5s\nmax_pilots: %d\npilot: {cores: 4, memory: 16GB}\ncommands: {start: ':', list: ':', stop: ':'}",
			localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0"), *wantedPilots)
		if err := os.WriteFile(dir+"/site.yaml", []byte(text), 0o600); err != nil {
			b.Fatal(err)
		}
		cfg, err := Load(dir+"/site.yaml", func([]string) error { return nil })
		if err != nil {
			b.Fatal(err)
		}
		f, err := New(b.Context(), cfg, slog.New(slog.DiscardHandler))
		if err != nil {
			b.Fatal(err)
		}
		site := newMockSite()
		site.demand, site.takes, site.failing, site.hanging = f.demand, *callTime, *failing, *hanging
		f.backend, f.demand, f.Pilots, f.cfg.Dir = site, site, map[string]*entry{}, dir
		phase := func(name string, over func() bool) time.Duration {
			var longest time.Duration
			n, before := 0, cpuTime()
			for site.slowestOffer = 0; n < *cycles && !over(); n++ {
				began := time.Now()
				_ = f.cycle(b.Context()) // the counts show what came of it
				longest = max(longest, time.Since(began))
			}
			fmt.Printf("%s: %d pilots after %d cycles; the longest took %.2f s, and the matchmaker's slowest answer %.2f s; %.1f s of CPU\n",
				name, len(site.pilots), n, longest.Seconds(), site.slowestOffer.Seconds(), (cpuTime() - before).Seconds())
			return cpuTime() - before
		}
		up := phase("up", func() bool { return len(site.pilots) >= *wantedPilots })
		if len(site.pilots) > *wantedPilots {
			b.Errorf("the site has %d pilots", len(site.pilots))
		}
		cfg.MaxPilots = new(0)
		down := phase("down", func() bool {
			return !slices.Contains(slices.Collect(maps.Values(site.pilots)), false)
		})
		fmt.Printf("%.1f CPU seconds\n", (up + down).Seconds())
	}
}

func cpuTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // cannot fail
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// A mockSite is a back end whose pilots run at once. It adds them to a matchmaker's answers.
type mockSite struct {
	backend.Local
	demand           api.DemandClient
	takes            time.Duration
	failing, hanging float64
	slowestOffer     time.Duration

	mu     sync.Mutex
	rng    *rand.Rand
	pilots map[string]bool // whether its stop hangs
}

func newMockSite() *mockSite {
	return &mockSite{rng: rand.New(rand.NewPCG(1, 0)), pilots: map[string]bool{}}
}

func (s *mockSite) call(ctx context.Context, do func()) error {
	if time.Sleep(s.takes); ctx.Err() != nil {
		return ctx.Err()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rng.Float64() < s.failing {
		return errors.New("socket timed out")
	}
	do()
	return nil
}

func (s *mockSite) Start(ctx context.Context, name string) error {
	return s.call(ctx, func() { s.pilots[name] = s.rng.Float64() < s.hanging })
}

func (s *mockSite) Stop(ctx context.Context, p backend.Pilot) error {
	s.mu.Lock()
	hangs := s.pilots[p.Name]
	s.mu.Unlock()
	if hangs {
		<-ctx.Done()
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.call(ctx, func() { delete(s.pilots, p.Name) })
}

func (s *mockSite) List(context.Context) (listed []backend.Pilot, _ error) {
	for name := range s.pilots {
		listed = append(listed, backend.Pilot{Name: name, State: backend.Running})
	}
	return listed, nil
}

func (s *mockSite) Offer(ctx context.Context, req *api.OfferRequest) (*api.OfferResponse, error) {
	began := time.Now()
	answer, err := s.demand.Offer(ctx, req)
	if s.slowestOffer = max(s.slowestOffer, time.Since(began)); err == nil {
		answer.Connected = slices.Collect(maps.Keys(s.pilots))
	}
	return answer, err
}
