package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/receipts"
	"example.org/tess/internal/platform/dial"
)

// stocked submits a job that fits no pilot of these tests, and returns a handout of it.
func (g *grid) stocked() *api.Binding { return g.handOut(g.submit(1 << 40)) }

func (g *grid) handOut(task uint64) *api.Binding {
	g.command(&queue.Command{Kind: &queue.Command_AddStock{AddStock: &queue.AddStock{Region: "r0", Tasks: []*api.StockedJobs{{Task: task, Jobs: []uint32{0}}}}}})
	return &api.Binding{Id: api.NewHandout(&api.AttemptID{Task: task, Attempt: 1}, task)}
}

func (p *pilot) returned(report *api.Report) api.ReturnResponse_Verdict {
	return p.sighted(&api.Sighting{Report: report})
}

func (p *pilot) sighted(sighting *api.Sighting) api.ReturnResponse_Verdict {
	sighting.Pilot, sighting.Incarnation = p.g.Session("p", "r0"), p.id
	stocks := api.NewStocksClient(p.g.relay.Control, dial.MatchmakerURL)
	return must(stocks.Return(p.g.t.Context(), &api.ReturnRequest{Sightings: []*api.Sighting{sighting}})).GetVerdicts()[0]
}

func TestAHandoutCommitsOnlyWithTwoCopies(t *testing.T) {
	g := start(t, nil)
	p := g.pilot("p")
	b := g.stocked()
	if p.returned(p.success(b, "a").GetReports()[0]); g.job(b.GetId().GetTask()).State != queue.Queued {
		t.Error("one receipt was enough")
	}
	b = g.stocked()
	g.copies.Store(int32(receipts.Pending))
	if v := p.returned(p.success(b, "a", "b").GetReports()[0]); v != api.ReturnResponse_VERDICT_UNSPECIFIED || g.job(b.GetId().GetTask()).State != queue.Running {
		t.Errorf("with a copy lost the verdict is %v, and the job is %s", v, g.job(b.GetId().GetTask()).State)
	}
	g.copies.Store(int32(receipts.Kept))
	if v := p.returned(p.success(b, "a", "b").GetReports()[0]); v != api.ReturnResponse_VERDICT_SETTLED || g.job(b.GetId().GetTask()).State != queue.Committed {
		t.Errorf("with both copies the verdict is %v, and the job is %s", v, g.job(b.GetId().GetTask()).State)
	}
}

func TestAPilotsOwnWordOfItsHandoutsIsEnough(t *testing.T) {
	g := start(t, nil)
	p := g.pilot("p")
	finished, running := g.stocked(), g.stocked()
	p.succeed(finished, "a", "b")
	p.until("it is adopted", holding(running), func(r *api.SyncResponse) bool {
		return len(r.GetStop()) > 0 || g.job(running.GetId().GetTask()).State == queue.Running
	})
	g.submit(1)
	for range 5 {
		if resp := p.sync(holding(running)); len(resp.GetBindings())+len(resp.GetStop()) > 0 {
			t.Fatalf("a pilot whose one core runs a handout is told %v", resp)
		}
	}
	p.succeed(running, "a", "b")
	for _, b := range []*api.Binding{finished, running} {
		if j := g.job(b.GetId().GetTask()); j.Output().GetObject() != api.AttemptObject(b.GetId()) {
			t.Errorf("a job is %s: %v", j.State, j.History)
		}
	}
}

func TestASilentRegionsAttemptsStayLiveWhileNobodyTakesThem(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 0.2})
	task, p := g.submit(1), g.pilot("p")
	b := p.take()
	g.stopRelay()
	g.depose()
	g.elect()
	time.Sleep(dial.MatchmakerSilence + 10*200*time.Millisecond)
	if j := g.job(task); !slices.ContainsFunc(j.Earlier, (*queue.Run).Live) {
		t.Errorf("%v was given up: %v", b.GetId(), j.History)
	}
}

func TestAJobRunsAgainIfNoRelayCanCarryItsOutput(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 0.5})
	p, id := g.pilot("p"), g.stocked().GetId()
	parked := &api.Sighting{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Parked: &api.Parked{}}, Stuck: true}
	if v := p.sighted(parked); v != api.ReturnResponse_VERDICT_CARRY {
		t.Fatalf("the first verdict is %v", v)
	}
	g.eventually("it is given up", func() bool { return p.sighted(parked) == api.ReturnResponse_VERDICT_SETTLED })
	if j := g.job(id.GetTask()); !j.Waiting || j.History.GetTries() > 0 {
		t.Errorf("the job is %s: %v", j.State, j.History)
	}
}

func TestAPilotMayContradictARelayThatHasLostSightOfIt(t *testing.T) {
	g := start(t, nil)
	p, b := g.pilot("p"), g.stocked()
	p.returned(&api.Report{Id: b.GetId(), Outcome: api.Outcome_OUTCOME_LOST})
	if p.succeed(b, "a", "b"); g.job(b.GetId().GetTask()).State != queue.Committed {
		t.Errorf("its result was dropped: %v", g.job(b.GetId().GetTask()).History)
	}
}

// After a short cut the leader still has the pilot's last request, which lists no handout. It may see an adoption before it has the log's answer.
func TestARequestFromBeforeACutDropsNoHandout(t *testing.T) {
	g := start(t, nil)
	p := g.pilot("p")
	p.sync(&api.SyncRequest{})
	var tasks []uint64
	for range 100 {
		id := g.stocked().GetId()
		p.returned(&api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Parked: &api.Parked{}})
		tasks = append(tasks, id.GetTask())
	}
	for _, task := range tasks {
		if j := g.job(task); j.State != queue.Running {
			t.Fatalf("the job is %s: %v", j.State, j.History)
		}
	}
}

func TestAHandoutThatHangsIsRaced(t *testing.T) {
	s := straggleAs(start(t, &api.Settings{LeaseS: raceLease.Seconds()}), 3, func(s straggler) *api.Binding {
		b := s.handOut(s.task)
		s.slow.until("it is adopted", holding(b), func(*api.SyncResponse) bool { return s.job(s.task).State == queue.Running })
		return b
	})
	fast, b := s.race()
	s.depose()
	s.elect()
	s.fallSilent()
	fast.until("the racer, which cannot save, is stopped with it", holding(b), func(r *api.SyncResponse) bool { return len(r.GetStop()) > 0 })
}

// A job that waits again is read off the loop, from a snapshot that is closed before the loop asks where it is stocked.
func TestAStockedJobThatIsReleasedRuns(t *testing.T) {
	g := start(t, nil)
	p := g.pilot("p")
	g.submit(1)
	busy := p.take()
	task := g.submit(1)
	g.handOut(task)
	for _, action := range []queue.Control_Action{queue.Control_ACTION_HOLD, queue.Control_ACTION_RELEASE} {
		g.command(&queue.Command{Kind: &queue.Command_Control{Control: &queue.Control{Action: action, Task: task, Jobs: []uint32{0}}}})
	}
	p.until("it is bound", p.success(busy, "a", "b"), func(r *api.SyncResponse) bool {
		return slices.ContainsFunc(r.Bindings, func(b *api.Binding) bool { return b.Id.Task == task })
	})
}
