package health

import (
	"log/slog"
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/retry"
)

const lease = 60

// withPilot returns a grid, and a function by which its one pilot spoils jobs.
func withPilot() (g *Grid, p *Pilot, spoil func(jobs int)) {
	g, p = New(slog.New(slog.DiscardHandler)), &Pilot{Name: "p", Site: "s0"}
	g.Lease = lease
	return g, p, func(jobs int) {
		for range jobs {
			g.Failed(p, "ada", retry.AtOnce, "no space left")
		}
	}
}

func TestJobsThatAreSpoiltTogetherLengthenARestOnlyOnce(t *testing.T) {
	g, p, spoil := withPilot()
	for _, leases := range []float64{0.25, 0.5, 1, 2, 4, 8, 16, 16} {
		spoil(8)
		if rest := (p.restUntil - g.Now) / lease; rest != leases {
			t.Fatalf("it rests for %v leases, want %v", rest, leases)
		}
		g.Now = p.restUntil
	}
}

func TestASitesFaultEndsALeaseAfterItsPilotsRestThoughNoJobRuns(t *testing.T) {
	g, p, spoil := withPilot()
	spoil(strikesToRest)
	if g.Now = p.restUntil + lease - 1; g.SiteProblem("s0") == "" {
		t.Error("the fault was forgotten before the pilot had had time to show it again")
	}
	if g.Now += 2; g.SiteProblem("s0") != "" {
		t.Errorf("the site still has the problem %q", g.SiteProblem("s0"))
	}
}

func TestAPilotRestsOnlyIfSeveralUsersMeetUnexplainedFaults(t *testing.T) {
	g, p, _ := withPilot()
	for range 100 {
		g.Failed(p, "ada", retry.IfShared, "")
	}
	if !g.Fit(p) {
		t.Fatal("one user's jobs rested the pilot")
	}
	for _, user := range []string{"bob", "ada", "bob"} {
		g.Failed(p, user, retry.IfShared, "")
	}
	if g.Fit(p) {
		t.Error("the pilot spoils everybody's jobs, and does not rest")
	}
}

func TestARecoveryIsNewsForThoseThatSharedTheTrouble(t *testing.T) {
	for trouble, want := range map[api.Trouble][]uint64{api.Trouble_TROUBLE_DISK: {2}, api.Trouble_TROUBLE_STORES: {2, 3}} {
		g, _, _ := withPilot()
		pilots := []*Pilot{{ID: 1, Site: "here"}, {ID: 2, Site: "here"}, {ID: 3, Site: "far"}}
		for _, p := range pilots {
			g.Hear(p, trouble)
		}
		if got := g.Hear(pilots[0], api.Trouble_TROUBLE_UNSPECIFIED); !slices.Equal(got, want) || !g.Fit(pilots[0]) || g.Fit(pilots[1]) {
			t.Errorf("after %v it is news for %v", trouble, got)
		}
	}
}
