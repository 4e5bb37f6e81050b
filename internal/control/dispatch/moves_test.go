package dispatch_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

func (g *grid) pilotAt(site, name string) *pilot {
	g.changeLayout(func(l *api.Layout) { (&api.Directory{Layout: l}).Site(site).Region = "r0" })
	p := g.pilot(name)
	p.client.session = g.Keyring().Sign(auth.Relay, &api.Claims{Role: api.Role_ROLE_PILOT, Name: name, Site: site, Region: "r0"})
	return p
}

func TestAJobThatIsCutOffAgainMovesOnlyToASiteThatCommits(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 2})
	task, p := g.submit(1), g.pilot("first")
	b := p.take()
	for i := range 2 {
		next := g.pilot(fmt.Sprint("p", i))
		if b, p = next.takeFrom(p, stuck(b, api.Trouble_TROUBLE_STORES), 30*time.Second), next; b == nil {
			t.Fatal("the job did not move")
		} else if !b.GetAwaitStores() {
			t.Error("it may run where no store answers")
		}
	}
	req := stuck(b, api.Trouble_TROUBLE_STORES)
	p.until("it is named", req, func(*api.SyncResponse) bool { return strings.Contains(g.problems(), "pilot p1 ") })
	far := g.pilotAt("s1", "far")
	g.submit(1)
	far.succeed(far.takeFrom(p, req, 30*time.Second), "a", "b")
	g.submit(1)
	other := far.take() // before p is heard again, or its job could come first
	idle := g.pilotAt("s2", "idle")
	for range 60 {
		far.sync(holding(other))
		if got := idle.takeFrom(p, req, 100*time.Millisecond); got != nil {
			t.Fatalf("a pilot of a site where nothing has committed got %v", got.Id)
		}
	}
	far.succeed(other, "a", "b")
	if b = far.takeFrom(p, req, 30*time.Second); b.GetId().GetTask() != task {
		t.Fatalf("the site that commits got %v", b.GetId())
	}
}

func TestThePilotThatRecoversFirstLeavesTheOthersTheirJobs(t *testing.T) {
	for _, trouble := range []api.Trouble{api.Trouble_TROUBLE_STORES, api.Trouble_TROUBLE_DISK} {
		t.Run(trouble.String(), func(t *testing.T) {
			g := start(t, &api.Settings{LeaseS: 3})
			task, slow, quick := g.submit(1), g.pilot("slow"), g.pilot("quick")
			req := stuck(slow.take(), trouble)
			for end := time.Now().Add(8 * time.Second); time.Now().Before(end); {
				slow.sync(req)
				quick.sync(&api.SyncRequest{Trouble: trouble})
			}
			healed := time.Now()
			b := quick.takeFrom(slow, req, 30*time.Second)
			if b.GetId().GetTask() != task {
				t.Fatal("the job of a pilot that never recovers did not move")
			}
			if took := time.Since(healed); took < 5*time.Second {
				t.Errorf("the job was taken %v after the first pilot recovered, want two leases", took)
			}
		})
	}
}

func TestAJobOnAHungDiskThatNobodyTakesIsGivenUpAfterMaxWait(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 2, MaxWaitS: 5})
	g.submit(1)
	p := g.pilot("only")
	p.until("its attempt is stopped", stuck(p.take(), api.Trouble_TROUBLE_DISK), func(r *api.SyncResponse) bool { return len(r.Stop) == 1 })
}

func TestAJobThatIsCutOffAgainMovesToASiteThatCommitsLater(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 3})
	task, p := g.submit(1), g.pilot("first")
	b := p.take()
	for i := range 2 {
		next := g.pilot(fmt.Sprint("p", i))
		if b, p = next.takeFrom(p, stuck(b, api.Trouble_TROUBLE_STORES), time.Minute), next; b == nil {
			t.Fatal("the job did not move")
		}
	}
	req := stuck(b, api.Trouble_TROUBLE_STORES)
	p.until("it is named", req, func(*api.SyncResponse) bool { return strings.Contains(g.problems(), "pilot p1 ") })
	gone := g.pilotAt("s1", "gone")
	g.submit(1)
	report := gone.success(gone.takeFrom(p, req, time.Minute), "a", "b")
	report.Leaving = true
	gone.until("the report is settled", report, func(r *api.SyncResponse) bool { return len(r.Settled) > 0 })
	late := g.pilotAt("s2", "late")
	if b = late.takeFrom(p, req, 8*time.Second); b != nil { // meanwhile the job is offered to s1
		t.Fatalf("a pilot of a site where nothing has committed got %v", b.Id)
	}
	g.submit(1)
	late.succeed(late.takeFrom(p, req, time.Minute), "a", "b")
	if b = late.takeFrom(p, req, time.Minute); b.GetId().GetTask() != task {
		t.Fatalf("the site that committed last got %v", b.GetId())
	}
}

func TestAJobThatWasStuckOnStoresIsGivenUpOnceItsDiskHangs(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 2, MaxWaitS: 5})
	g.submit(1)
	p := g.pilot("only")
	b := p.take()
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); {
		p.sync(stuck(b, api.Trouble_TROUBLE_STORES))
	}
	p.until("its attempt is stopped", stuck(b, api.Trouble_TROUBLE_DISK), func(r *api.SyncResponse) bool { return len(r.Stop) == 1 })
}

func TestAJobThatHasNotRunMovesOnPastTwoCutOffPilots(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 2})
	task, p := g.submit(1), g.pilot("first")
	b := p.take()
	for i := range 3 {
		req, next := stuck(b, api.Trouble_TROUBLE_STORES), g.pilot(fmt.Sprint("p", i))
		if b.GetAwaitStores() {
			req.Held[0].Phase = api.Held_PHASE_FETCHING
		}
		if b, p = next.takeFrom(p, req, time.Minute), next; b == nil {
			t.Fatalf("the job stays after %d moves", i)
		}
	}
	p.succeed(b, "a", "b")
	g.expectCommitted(task, 4)
}
