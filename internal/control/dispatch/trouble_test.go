package dispatch_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
)

func (g *grid) problems() string {
	state, _ := g.Live(g.t.Context())
	return strings.Join(state.GetProblems(), "\n")
}

func stuck(b *api.Binding, trouble api.Trouble) *api.SyncRequest {
	return &api.SyncRequest{Trouble: trouble, Held: []*api.Held{{Id: b.Id, Phase: api.Held_PHASE_UPLOADING, Stuck: true}}}
}

// takeFrom has p ask for work while another pilot goes on saying req, for at most some time. It returns nil if p gets none.
func (p *pilot) takeFrom(other *pilot, req *api.SyncRequest, limit time.Duration) *api.Binding {
	for end := time.Now().Add(limit); time.Now().Before(end); {
		if resp := other.sync(req); len(resp.Bindings) > 0 {
			p.g.t.Fatalf("a pilot in trouble got %v", resp.Bindings[0].Id)
		}
		if resp := p.sync(nil); len(resp.Bindings) > 0 {
			return resp.Bindings[0]
		}
	}
	return nil
}

func TestAPilotThatGetsNowhereIsNamedAndLosesItsJobAtNoCostInTries(t *testing.T) {
	for trouble, words := range map[api.Trouble]string{api.Trouble_TROUBLE_DISK: "takes no writes", api.Trouble_TROUBLE_STORES: "cannot reach any store"} {
		t.Run(words, func(t *testing.T) {
			g := start(t, &api.Settings{LeaseS: 2})
			task, sick, sound := g.submit(1), g.pilot("sick"), g.pilot("sound")
			req := stuck(sick.take(), trouble)
			sick.until("it is named", req, func(*api.SyncResponse) bool {
				return strings.Contains(g.problems(), "pilot sick at s0") && strings.Contains(strings.Join(g.WhyWaiting(t.Context(), task, 0), ""), words)
			})
			b := sound.takeFrom(sick, req, 30*time.Second)
			if b.GetId().GetAttempt() != 2 || b.GetTries() != 0 || !strings.Contains(g.job(task).Earlier[0].GetAttempt().GetReason(), words) {
				t.Fatalf("the sound pilot got %v after %v", b.GetId(), g.job(task).Earlier)
			}
			sound.succeed(b, "a", "b")
			sick.until("its attempt is stopped", req, func(r *api.SyncResponse) bool { return len(r.Stop) == 1 })
			sick.until("it is well again", nil, func(*api.SyncResponse) bool { return !strings.Contains(g.problems(), "pilot sick") })
		})
	}
}

func TestAFinishedJobKeepsItsOutputWhileTheStoresAreDown(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 2})
	g.storesDown.Store(true)
	task, p := g.submit(1), g.pilot("p")
	b := p.take()
	if other := g.pilot("idle").takeFrom(p, stuck(b, api.Trouble_TROUBLE_STORES), 6*time.Second); other != nil {
		t.Fatalf("the job was run again, as %v", other.Id)
	}
	p.succeed(b, "a", "b")
	g.expectCommitted(task, 1)
}

func TestPilotsGoOnComputingWhileOneStoreIsUp(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 2})
	p, req := g.pilot("p"), &api.SyncRequest{Trouble: api.Trouble_TROUBLE_STORES}
	p.until("it is named", req, func(*api.SyncResponse) bool { return strings.Contains(g.problems(), "pilot p at s0") })
	g.storeAlone.Store(true)
	g.submit(1)
	p.until("it gets work", req, func(r *api.SyncResponse) bool { return len(r.Bindings) > 0 })
}

func TestAJobStopsMovingAmongPilotsThatAreAllCutOff(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 2})
	g.submit(1)
	p := g.pilot("first")
	b, moves := p.take(), 0
	for ; moves < 3; moves++ {
		next := g.pilot(fmt.Sprint("p", moves))
		if b = next.takeFrom(p, stuck(b, api.Trouble_TROUBLE_STORES), []time.Duration{30, 30, 6}[moves]*time.Second); b == nil {
			break
		}
		p = next
	}
	if moves != 2 {
		t.Errorf("the job moved %d times", moves)
	}
}

func TestANewcomerWithTheSameNameLeavesAWorkingPilotItsJob(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 600})
	task, first := g.submit(1), g.pilot("p")
	b := first.take()
	g.awaitHeard(first, b)
	other := g.submit(1)
	if b := g.pilot("p").take(); b.Id.Task != other {
		t.Fatalf("the newcomer got %v", b.Id)
	}
	first.succeed(b, "a", "b")
	g.expectCommitted(task, 1)
}

// awaitHeard returns once the leader knows that p runs b.
func (g *grid) awaitHeard(p *pilot, b *api.Binding) {
	req := holding(b)
	req.Held[0].Usage = &api.Usage{ReadBytes: 1}
	p.until("the leader hears the pilot", req, func(*api.SyncResponse) bool {
		seen := []*api.Attempt{{Id: b.Id}}
		// Asking for newer figures could end a later request of the pilot's.
		return g.Held(g.t.Context(), seen, time.Hour)[seen[0]].GetUsage().GetReadBytes() == 1
	})
}

func TestAJobThatAPilotHasYetToStartWhenItReportsTroubleGoesToAnother(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 600})
	task, sick := g.submit(1), g.pilot("sick")
	sick.take() // as if this answer were lost
	sick.until("the binding is taken back", &api.SyncRequest{Trouble: api.Trouble_TROUBLE_STORES}, func(r *api.SyncResponse) bool {
		if len(r.Bindings) > 0 {
			t.Fatalf("a pilot in trouble got %v", r.Bindings[0].Id)
		}
		return g.job(task).Waiting
	})
	if b := g.pilot("sound").take(); b.GetTries() != 0 {
		t.Errorf("it cost %d tries", b.GetTries())
	}
}
