package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func (g *grid) liveAttempts(task uint64) (ids []api.AttemptKey) {
	for _, run := range g.job(task).Earlier {
		if run.Live() {
			ids = append(ids, run.GetAttempt().GetId().Key())
		}
	}
	return ids
}

// decide returns a running handout until the log has it, and reports whether it alone goes on.
func (p *pilot) decide(id *api.AttemptID, u *api.Usage, meanwhile func()) (goesOn bool) {
	p.g.eventually("there is a verdict", func() bool {
		meanwhile()
		return p.returned(&api.Report{Id: id, Usage: u}) == api.ReturnResponse_VERDICT_SETTLED
	})
	return slices.Equal(p.g.liveAttempts(id.GetTask()), []api.AttemptKey{id.Key()})
}

// Bug 7404. The other attempt is always the older.
func TestAHandoutIsComparedWithWhatTheOtherAttemptsPilotHasTold(t *testing.T) {
	for name, c := range map[string]struct {
		told   *api.Usage
		goesOn bool
	}{
		"its binding never arrived":  {nil, true},
		"it has only waited":         {&api.Usage{WallS: 900, StalledS: 890}, true},
		"it has done more":           {&api.Usage{WallS: 900}, false},
		"it went on from a far save": {&api.Usage{WallS: 5, ResumedS: 900}, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := start(t, nil)
			task, other, p := g.submit(1), g.pilot("other"), g.pilot("p")
			id, req := g.handOut(task).GetId(), holding(other.take())
			if req.Held[0].Usage = c.told; c.told == nil {
				req.Held = nil
			} else {
				other.until("it is heard", req, func(*api.SyncResponse) bool { return g.Told(t.Context()) })
			}
			if goesOn := p.decide(id, &api.Usage{WallS: 100}, func() { other.sync(req) }); goesOn != c.goesOn {
				t.Errorf("the live attempts are %v", g.liveAttempts(task))
			}
		})
	}
}

func TestANewLeaderHearsTheOtherAttemptsPilotBeforeItJudgesAHandout(t *testing.T) {
	g := start(t, nil)
	task, other, p := g.submit(1), g.pilot("other"), g.pilot("p")
	handout, b := g.handOut(task), other.take()
	theirs := holding(b)
	theirs.Held[0].Usage = &api.Usage{WallS: 1}
	other.sync(theirs)
	g.eventually("the first leader has its last request", func() bool { return g.Told(t.Context()) })
	g.depose()
	g.elect()
	mine := holding(handout)
	mine.Held[0].Usage = &api.Usage{WallS: 100}
	p.until("it is heard", mine, func(*api.SyncResponse) bool { return g.Knows(t.Context(), p.id) })
	for range 5 {
		if stop := p.sync(mine).GetStop(); len(stop) > 0 || len(g.job(task).Earlier) > 1 {
			t.Fatalf("it was judged blindly: %v", g.job(task).History)
		}
	}
	theirs.Held[0].Usage = &api.Usage{WallS: 900}
	p.until("it is stopped", mine, func(r *api.SyncResponse) bool { return len(other.sync(theirs).GetStop())+len(r.GetStop()) > 0 })
	if live := g.liveAttempts(task); !slices.Equal(live, []api.AttemptKey{b.GetId().Key()}) {
		t.Errorf("the live attempts are %v", live)
	}
}

// Bug 7405.
func TestAHandoutIsComparedWithItsJobsSaves(t *testing.T) {
	for savedS, goesOn := range map[float64]bool{110: true, 7200: false} {
		t.Run("", func(t *testing.T) {
			g := start(t, nil)
			task, other, p := g.submit(1), g.pilot("other"), g.pilot("p")
			id := g.handOut(task).GetId()
			reclaimed := &api.Report{Id: other.take().GetId(), Outcome: api.Outcome_OUTCOME_RECLAIMED, Usage: &api.Usage{WallS: savedS, SavedS: savedS, Saves: 1}}
			other.until("it has left", &api.SyncRequest{Leaving: true, Reports: []*api.Report{reclaimed}}, func(r *api.SyncResponse) bool { return len(r.GetSettled()) > 0 })
			if p.decide(id, &api.Usage{WallS: 100}, func() {}) != goesOn {
				t.Errorf("beside %v s of saves, the live attempts are %v", savedS, g.liveAttempts(task))
			}
		})
	}
}

func TestAParkedOutputGivesWayToNoRunningHandout(t *testing.T) {
	g := start(t, nil)
	task := g.submit(1)
	g.handOut(task)
	parked, running := handoutOf(task, 1, api.Outcome_OUTCOME_SUCCEEDED, 0), handoutOf(task, 2, api.Outcome_OUTCOME_UNSPECIFIED, 7200)
	parked.Parked = &api.Parked{}
	g.eventually("both are logged", func() bool { return g.returnFrom("r0", parked, running)[1] == api.ReturnResponse_VERDICT_SETTLED })
	if live := g.liveAttempts(task); !slices.Equal(live, []api.AttemptKey{parked.GetId().Key()}) {
		t.Errorf("the live attempts are %v", live)
	}
}

// Bug 7406.
func TestAnOutputThatWaitsForTheStoresIsGivenUpOnlyForASiteThatCommits(t *testing.T) {
	const lease = 500 * time.Millisecond
	g := start(t, &api.Settings{LeaseS: lease.Seconds()})
	p, id := g.pilot("p"), g.stocked().GetId()
	parked := &api.Sighting{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Parked: &api.Parked{}}, Stuck: true, NoStores: true}
	for end := time.Now().Add(8 * lease); time.Now().Before(end); time.Sleep(lease / 10) {
		if v := p.sighted(parked); v != api.ReturnResponse_VERDICT_CARRY {
			t.Fatalf("the verdict is %v", v)
		}
	}
	other := g.pilot("other")
	other.succeed(g.stocked(), "a", "b")
	g.eventually("it is given up", func() bool { return p.sighted(parked) == api.ReturnResponse_VERDICT_SETTLED })
	if j := g.job(id.GetTask()); j.State != queue.Queued || j.Earlier[0].GetAttempt().GetCause() != api.Cause_CAUSE_GRID {
		t.Errorf("the job is %s: %v", j.State, j.History)
	}
}

// Bug 7407. An upload may be of a failure's logs.
func TestOnlyAHandoutThatHasSucceededDisplacesPieces(t *testing.T) {
	g := start(t, nil)
	task, p := g.submitProgram(&api.Program{Command: []string{"true"}, Slices: 40}, "ada", 1<<40), g.pilot("p")
	uploading := holding(g.handOut(task))
	uploading.Held[0].Phase = api.Held_PHASE_UPLOADING
	piece := &queue.Run{Incarnation: 98, Attempt: &api.Attempt{Id: &api.AttemptID{Task: task, Attempt: 1}, Pilot: "other", Site: "s0", Region: "r0", EndStep: 5, Steps: 40}}
	g.command(&queue.Command{Kind: &queue.Command_Batch{Batch: &queue.Batch{Ops: []*queue.Op{{Bind: piece}}}}})
	p.until("it has a verdict", uploading, func(*api.SyncResponse) bool { return len(g.job(task).Earlier) == 2 })
	if len(g.job(task).History.GetPieces()) == 0 {
		t.Fatal("the pieces were dropped for an upload")
	}
	parked := handoutOf(task, 77, api.Outcome_OUTCOME_SUCCEEDED, 0)
	parked.Parked = &api.Parked{}
	if v := g.returnFrom("r0", parked)[0]; v != api.ReturnResponse_VERDICT_CARRY {
		t.Errorf("the verdict is %v: %v", v, g.job(task).History)
	}
}
