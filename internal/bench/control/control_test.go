package control

import (
	"testing"
	"time"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestSmallFleetRunsJobsInPieces(t *testing.T) {
	r, err := Run(t.Context(), Options{
		Dir: t.TempDir(), Program: []string{gridtest.Build(t)}, Seed: 1, Progress: t.Logf, Slices: 2, PieceSteps: 1,
		Pilots: 60, Connections: 10, Queued: 100, Users: 5, Shapes: 3, Regions: 2, Relays: 1, Matchmakers: 1, Rate: 200, Duration: 4 * time.Second, Lease: time.Minute,
	})
	if err != nil || r.CommitsPerS == 0 || r.EndsPerS <= r.CommitsPerS {
		t.Errorf("%+v, %v", r, err)
	}
}

func TestSmallFleetRidesOutAReclaimAndAFailover(t *testing.T) {
	r, err := Run(t.Context(), Options{
		Dir: t.TempDir(), Program: []string{gridtest.Build(t)}, Seed: 1, Progress: t.Logf,
		Pilots: 60, Connections: 10, Queued: 2000, Users: 20, Shapes: 30, Regions: 2, Relays: 1, Matchmakers: 3,
		Rate: 200, Duration: time.Second, Soak: time.Second, Lease: 4 * time.Second, Failover: true, Reclaim: true, Replace: true, Outages: []string{pause, cut},
	})
	if err != nil {
		t.Fatal(err)
	}
	if r.CommitsPerS == 0 || r.MatchP99S == 0 || r.LeaderRSS == 0 || r.Soak.RSS[9] == 0 {
		t.Errorf("a figure is missing from %+v", r)
	}
	if c := r.Reclaim; c.StaleReports == 0 || c.Rebound != c.Reclaimed || c.StaleCommits != 0 {
		t.Errorf("reclaim: %+v", c)
	}
	if r.Failover.LeasesLost != 0 || len(r.Outages) != 2 {
		t.Errorf("failover: %+v", r.Failover)
	}
}

func TestSmallFleetWorksOnInACrowd(t *testing.T) {
	r, err := Run(t.Context(), Options{
		Dir: t.TempDir(), Program: []string{gridtest.Build(t)}, Seed: 1, Progress: t.Logf, Crowds: []int{8},
		Pilots: 60, Connections: 10, Queued: 100, Users: 5, Shapes: 3, Regions: 2, Relays: 1, Matchmakers: 1, Rate: 200, Duration: 2 * time.Second, Lease: time.Minute,
	})
	if err != nil {
		t.Fatal(err)
	}
	if in, after := r.Crowds[0], r.Crowds[1]; in.ListingsPerS == 0 || in.SubmissionsPerS == 0 || in.Failures > 0 || after.BystanderMaxS == 0 {
		t.Errorf("%+v", r.Crowds)
	}
}
