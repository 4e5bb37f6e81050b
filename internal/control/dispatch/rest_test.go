package dispatch

import (
	"log/slog"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/platform/node"
)

const restLease = 60

// withPilot returns a reconciler whose clock the test sets, and a function by which its one pilot spoils jobs.
func withPilot(t *testing.T) (r *reconciler, p *pilot, spoil func(jobs int)) {
	r = &reconciler{
		Config: Config{Node: &node.Node{Log: slog.New(slog.DiscardHandler)}}, settings: &api.Settings{LeaseS: restLease, HalfLifeS: 1},
		pilots: map[uint64]*pilot{}, sites: map[string]*site{},
		dir: &api.Directory{Layout: &api.Layout{Sites: []*api.Site{{Name: "s0", Region: "r0"}}}},
	}
	var err error
	if r.sched, err = schedule.New(r.scheduleConfig(), r); err != nil {
		t.Fatal(err)
	}
	p = r.pilot(1, &api.Claims{Name: "p", Site: "s0", Region: "r0"})
	return r, p, func(jobs int) {
		for range jobs {
			r.judge(&attempt{pilot: p, task: &queue.Task{User: "ada"}, cause: api.Cause_CAUSE_MACHINE}, &api.Attempt{Outcome: api.Outcome_OUTCOME_SYSTEM_FAULT, Reason: "no space left"})
		}
	}
}

func TestJobsThatAreSpoiltTogetherLengthenARestOnlyOnce(t *testing.T) {
	r, p, spoil := withPilot(t)
	for _, leases := range []float64{0.25, 0.5, 1, 2, 4, 8, 16, 16} {
		spoil(8)
		if rest := (p.restUntil - r.now) / restLease; rest != leases {
			t.Fatalf("it rests for %v leases, want %v", rest, leases)
		}
		r.now = p.restUntil
	}
}

func TestASitesFaultEndsALeaseAfterItsPilotsRestThoughNoJobRuns(t *testing.T) {
	r, p, spoil := withPilot(t)
	spoil(strikesToRest)
	r.now = p.restUntil + restLease - 1
	r.sweepSites()
	if p.site.problem() == "" {
		t.Error("the fault was forgotten before the pilot had had time to show it again")
	}
	r.now += 2
	r.sweepSites()
	if p.site.problem() != "" {
		t.Errorf("the site still has the problem %q", p.site.problem())
	}
}

func TestAPilotRestsOnlyIfSeveralUsersMeetUnexplainedFaults(t *testing.T) {
	r, p, _ := withPilot(t)
	fault := func(user string) {
		r.judge(&attempt{pilot: p, task: &queue.Task{User: user}}, &api.Attempt{Outcome: api.Outcome_OUTCOME_SYSTEM_FAULT})
	}
	for range 100 {
		fault("ada")
	}
	if p.restUntil > 0 {
		t.Fatal("one user's jobs rested the pilot")
	}
	for _, user := range []string{"bob", "ada", "bob"} {
		fault(user)
	}
	if p.restUntil == 0 {
		t.Error("the pilot spoils everybody's jobs, and does not rest")
	}
}
