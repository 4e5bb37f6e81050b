package dispatch_test

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A straggler is the first job of a task, whose pilot has saved its first step and hangs in the second. The others have ended.
type straggler struct {
	*grid
	slow  *pilot
	first *api.Binding
	task  uint64
	saved uint32 // steps
	needs string // to resume its save
	// fallSilent ends the requests by which its pilot keeps its lease, whatever else the test is doing.
	fallSilent func()
}

const raceLease = time.Second

func straggle(g *grid) straggler { return straggleIn(g, 2) }

func straggleIn(g *grid, steps uint32) straggler {
	return straggleAs(g, steps, func(s straggler) *api.Binding { return s.slow.take() })
}

func straggleAs(g *grid, steps uint32, first func(straggler) *api.Binding) straggler {
	return straggleWith(g, &api.Program{Slices: steps}, first)
}

func straggleWith(g *grid, program *api.Program, first func(straggler) *api.Binding) straggler {
	program.Command = []string{"true"}
	s := straggler{grid: g, slow: g.pilot("slow"), saved: min(program.Slices, 1)}
	if program.AutoSave {
		s.needs = api.ClassTag + "a"
	}
	spec := &api.TaskSpec{Program: program, Needs: &api.Needs{Resources: &api.Resources{Cores: 1}}}
	s.task = g.command(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{
		Info: &queue.Info{User: "ada", Spec: spec, Span: 30, Total: 30}, Seal: &queue.Seal{}, MaxQueued: 100, MaxQueuedPerUser: 100,
	}}}).ID
	s.first = first(s)
	ctx, cancel := context.WithCancel(g.t.Context())
	var renewing sync.WaitGroup
	s.fallSilent = func() { cancel(); renewing.Wait() }
	g.t.Cleanup(s.fallSilent)
	renewing.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			resp, _ := s.slow.client.Sync(g.t.Context(), s.slow.request(s.hanging()))
			for _, b := range resp.GetBindings() {
				if !proto.Equal(b.Id, s.first.Id) { // its own may be repeated
					g.t.Errorf("the slow pilot is offered %v", b.Id)
				}
			}
		}
	})
	helper := g.pilot("helper")                     // on the same host, so never a racer
	for done := map[uint32]bool{}; len(done) < 8; { // the last ones would be cut
		b := helper.take()
		req := helper.success(b, "a", "b")
		req.Reports[0].Usage.WallS, done[b.Id.Job] = 0.1, true
		helper.until("it commits", req, func(r *api.SyncResponse) bool { return len(r.Settled) > 0 })
	}
	for job := range uint32(29) {
		g.command(&queue.Command{Kind: &queue.Command_Control{Control: &queue.Control{Action: queue.Control_ACTION_CANCEL, Task: s.task, Jobs: []uint32{job + 1}}}})
	}
	helper.sync(&api.SyncRequest{Leaving: true})
	return s
}

func (s straggler) hanging() *api.SyncRequest {
	req := holding(s.first)
	req.Held[0].TrimmedTo = 2                                                                                  // if it is asked, it can give up nothing
	req.Held[0].Usage = &api.Usage{NextStep: s.saved, Saves: 1, SavedS: 0.05, SaveNeeds: s.needs, WallS: 1000} // it never waits for input
	return req
}

func (s straggler) runs() []*queue.Run { return s.job(s.task).Earlier }

func (s straggler) race() (*pilot, *api.Binding) {
	s.t.Helper()
	p := s.pilotAt("s1", "fast")
	b := p.take()
	if b.GetRace().GetFromStep() != 1 || len(b.Resume) != 1 || b.Resume[0].Attempt != s.first.Id.Attempt {
		s.t.Fatalf("the racer's binding is %v", b)
	}
	return p, b
}

func TestARaceOutlivesItsLeaderAndItsLoserIsStopped(t *testing.T) {
	s := straggle(start(t, &api.Settings{LeaseS: raceLease.Seconds()}))
	fast, b := s.race()
	s.depose()
	s.elect()
	fast.succeed(b, "a", "b")
	s.fallSilent()
	s.slow.until("the loser is stopped", s.hanging(), func(r *api.SyncResponse) bool { return len(r.Stop) > 0 })
	if resp := s.slow.succeed(s.first, "a", "b"); len(resp.Committed) > 0 {
		t.Error("the loser is told that it has won")
	}
	s.expectCommitted(s.task, b.Id.Attempt)
	for _, run := range s.runs() {
		a := run.Attempt
		if n := a.Id.Attempt; n != s.first.Id.Attempt && n != b.Id.Attempt && (n > b.Id.Attempt || a.Outcome != api.Outcome_OUTCOME_LOST) {
			t.Errorf("no lease that ran out before the race explains %v", a)
		}
	}
}

func TestARacerGivesWayToAWaitingJobUnderANewLeaderToo(t *testing.T) {
	s := straggle(start(t, &api.Settings{LeaseS: raceLease.Seconds()}))
	fast, b := s.race()
	s.depose()
	s.elect()
	other := s.submitAs("bob", 1)
	fast.until("it gets the waiting job", holding(b), func(r *api.SyncResponse) bool {
		return len(r.Bindings) > 0 && r.Bindings[0].Id.Task == other
	})
	if runs := s.runs(); !runs[0].Live() || runs[1].Attempt.Cause != api.Cause_CAUSE_OUTRUN {
		t.Fatal(runs)
	}
}

func TestARacerTakesOverFromASilentPilot(t *testing.T) {
	s := straggle(start(t, &api.Settings{LeaseS: raceLease.Seconds()}))
	idle := s.pilotAt("s2", "idle")
	fast, b := s.race()
	s.fallSilent()
	fast.until("the first attempt is given up", holding(b), func(*api.SyncResponse) bool {
		if got := idle.sync(nil).Bindings; len(got) > 0 {
			t.Fatalf("a third pilot got %v", got[0].Id)
		}
		return !s.runs()[0].Live()
	})
	fast.succeed(b, "a", "b")
	s.expectCommitted(s.task, b.Id.Attempt)
}

func TestARacerThatWouldGoUnsavedEndsWithItsRival(t *testing.T) {
	s := straggleIn(start(t, &api.Settings{LeaseS: raceLease.Seconds()}), 3)
	fast, b := s.race()
	s.fallSilent()
	next := fast.until("the job is bound again", holding(b), func(r *api.SyncResponse) bool { return len(r.Bindings) > 0 }).Bindings[0]
	if next.Race != nil || next.Tries != 0 || len(next.Resume) != 1 || next.Resume[0].Attempt != 1 {
		t.Fatalf("after %v, the binding is %v", s.runs(), next)
	}
}

func TestARacerThatHasWorkedSavesWhenItsRivalHasGone(t *testing.T) {
	s := straggleIn(start(t, &api.Settings{LeaseS: raceLease.Seconds()}), 3)
	fast, b := s.race()
	req := holding(b)
	req.Held[0].Usage = &api.Usage{WallS: 0.1, NextStep: 2}
	fast.sync(req)
	s.fallSilent()
	if resp := fast.until("it is told", req, func(r *api.SyncResponse) bool { return len(r.Displace)+len(r.Stop) > 0 }); len(resp.Stop) > 0 {
		t.Fatal("its work was thrown away")
	}
	fast.until("the first has ended", req, func(*api.SyncResponse) bool { return !s.runs()[0].Live() })
	s.depose()
	s.elect()
	asked := fast.seq
	fast.until("a new leader says so too", req, func(r *api.SyncResponse) bool { return len(r.Displace) > 0 && r.Seq > asked })
	left := &api.SyncRequest{Reports: []*api.Report{{Id: b.Id, Outcome: api.Outcome_OUTCOME_RECLAIMED, Usage: &api.Usage{Saves: 1, SaveSerial: 1, NextStep: 2, SavedS: 0.01}}}}
	next := fast.until("the job is bound again", left, func(r *api.SyncResponse) bool { return len(r.Bindings) > 0 }).Bindings[0]
	if next.Race != nil || len(next.Resume) != 2 || next.Resume[0].Attempt != b.Id.Attempt || next.Resume[1].SavedS > next.Resume[0].SavedS {
		t.Fatalf("after %v, the binding is %v", s.runs(), next)
	}
}

func TestARacerThatIsNotShownToBeAheadHidesNoSave(t *testing.T) {
	s := straggleIn(start(t, &api.Settings{LeaseS: raceLease.Seconds()}), 3)
	fast, b := s.race()
	req := holding(b)
	req.Held[0].Usage = &api.Usage{WallS: 0.1, NextStep: 1}
	fast.sync(req)
	s.fallSilent()
	if resp := fast.until("it is told", req, func(r *api.SyncResponse) bool { return len(r.Displace)+len(r.Stop) > 0 }); len(resp.Displace) > 0 {
		t.Error("it was told to save")
	}
}

func TestAfterARaceAJobIsToldOfBothSaves(t *testing.T) {
	s := straggleIn(start(t, &api.Settings{LeaseS: raceLease.Seconds()}), 3)
	fast, b := s.race()
	s.fallSilent()
	next := fast.until("the job is bound again", holding(b), func(r *api.SyncResponse) bool { return len(r.Bindings) > 0 && r.Bindings[0].Race == nil }).Bindings[0]
	if b.Race.ForkCapability == "" || next.Resume[0].Attempt != s.first.Id.Attempt || len(next.Fork) != 1 {
		t.Fatalf("the racer had %v, and then the binding is %v", b.Race, next)
	}
}

func TestARacerOfLongStepsGoesOnAloneOnASteadyMachine(t *testing.T) {
	s := straggleIn(start(t, &api.Settings{LeaseS: raceLease.Seconds()}), 3)
	fast, b := s.race()
	req := holding(b)
	req.Held[0].Usage = &api.Usage{WallS: 1000, NextStep: 1}
	fast.sync(req)
	s.fallSilent()
	fast.until("the first has ended", req, func(*api.SyncResponse) bool { return !s.runs()[0].Live() })
	fast.succeed(b, "a", "b")
	s.expectCommitted(s.task, b.Id.Attempt)
}

func TestARacerThatBeganAfreshGoesOnAloneOnlyIfItsRivalsSiteHasGone(t *testing.T) {
	for name, siteLives := range map[string]bool{"its site lives": true, "its site has gone": false} {
		t.Run(name, func(t *testing.T) {
			s := straggleWith(start(t, &api.Settings{LeaseS: raceLease.Seconds()}), &api.Program{AutoSave: true}, func(s straggler) *api.Binding { return s.slow.take() })
			fast := s.pilotAt("s1", "fast")
			b, neighbour := fast.take(), s.pilot("neighbour")
			s.fallSilent()
			for s.runs()[0].Live() {
				if fast.sync(holding(b)); siteLives {
					neighbour.sync(nil)
				}
			}
			if runs := s.runs(); b.Race == nil || runs[1].Live() == siteLives || runs[0].Attempt.Outlived == siteLives {
				t.Fatal(runs)
			}
		})
	}
}

// Bug 5781. The rival's own pilot is alive in each case, since it brings the news.
func TestARacerThatBeganAfreshGoesOnIfItsRivalsImageIsOfNoUse(t *testing.T) {
	for name, c := range map[string]struct {
		siteLeaves, goesOn bool
		held               *api.Held // of the racer
	}{
		"one machine leaves":      {held: &api.Held{Usage: &api.Usage{WallS: 0.01}}},
		"the whole site leaves":   {held: &api.Held{Usage: &api.Usage{WallS: 0.01}}, siteLeaves: true, goesOn: true},
		"the racer has done more": {held: &api.Held{Usage: &api.Usage{WallS: 0.5}}, goesOn: true},
		"the racer has finished":  {held: &api.Held{Usage: &api.Usage{WallS: 0.01}, Phase: api.Held_PHASE_UPLOADING}, goesOn: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := straggleWith(start(t, &api.Settings{LeaseS: raceLease.Seconds()}), &api.Program{AutoSave: true}, func(s straggler) *api.Binding { return s.slow.take() })
			fast, neighbour := s.pilotAt("s1", "fast"), s.pilot("neighbour")
			b := fast.take()
			racing := holding(b)
			racing.Held[0].Usage, racing.Held[0].Phase = c.held.GetUsage(), cmp.Or(c.held.GetPhase(), racing.Held[0].GetPhase())
			fast.sync(racing)
			s.fallSilent()
			neighbour.sync(&api.SyncRequest{Leaving: c.siteLeaves})
			left := &api.Report{Id: s.first.Id, Outcome: api.Outcome_OUTCOME_RECLAIMED, Usage: s.hanging().Held[0].Usage}
			s.slow.until("it is settled", &api.SyncRequest{Reports: []*api.Report{left}, Leaving: true}, func(r *api.SyncResponse) bool { return len(r.Settled) > 0 })
			if runs := s.runs(); b.Race == nil || runs[1].Live() != c.goesOn {
				t.Fatal(runs)
			}
		})
	}
}

// Alone, it would hide the rival's newer image (5760), and its own images would be lost to that one at the next reclaim (5761).
func TestARacerThatResumedAnImageLeavesWithItsRival(t *testing.T) {
	s := straggleWith(start(t, &api.Settings{LeaseS: raceLease.Seconds()}), &api.Program{AutoSave: true}, func(s straggler) *api.Binding { return s.slow.take() })
	fast := s.pilotAt("s1", "fast")
	fast.tags = append(fast.tags, s.needs)
	b := fast.take()
	req := holding(b)
	req.Held[0].Usage = &api.Usage{WallS: 0.1, ResumedS: 0.01, SavedS: 0.01}
	fast.sync(req)
	s.fallSilent()
	fast.until("the first has ended", req, func(*api.SyncResponse) bool { return !s.runs()[0].Live() })
	if runs := s.runs(); b.Race == nil || runs[1].Live() || runs[0].Attempt.Outlived {
		t.Fatal(runs)
	}
}

// Bugs 6804 and 5761. The rival has stored nothing since the image that the racer resumed, or its site has gone.
func TestARacerThatIsAloneLeavesOnlyOnceItCanSave(t *testing.T) {
	for name, used := range map[string]*api.Usage{
		"it has passed the image": {WallS: 40, ResumedS: 0.05, SavedS: 0.05, Declined: "it has a connection open"},
		"it began afresh":         {WallS: 0.01},
	} {
		t.Run(name, func(t *testing.T) {
			s := straggleWith(start(t, &api.Settings{LeaseS: raceLease.Seconds()}), &api.Program{AutoSave: true}, func(s straggler) *api.Binding { return s.slow.take() })
			fast := s.pilotAt("s1", "fast")
			if used.GetResumedS() > 0 {
				fast.tags = append(fast.tags, s.needs)
			}
			b := fast.take()
			req := holding(b)
			req.Held[0].Usage = used
			fast.sync(req)
			s.fallSilent()
			fast.until("the first has ended", req, func(*api.SyncResponse) bool { return !s.runs()[0].Live() })
			for _, leaves := range []bool{false, true} {
				req.Held[0].Movable = leaves
				for range 2 { // the second time under a new leader
					if asked := fast.seq; leaves {
						fast.until("it is told to leave", req, func(r *api.SyncResponse) bool { return r.Seq > asked && len(r.Displace) > 0 })
					}
					for i := 0; !leaves && i < 5; i++ {
						if resp := fast.sync(req); len(resp.Stop)+len(resp.Displace) > 0 || !s.runs()[1].Live() {
							t.Fatalf("while it cannot save, it is told %v", resp)
						}
					}
					s.depose()
					s.elect()
				}
			}
		})
	}
}

// outlive has a racer on fast, whose request says what it has used, outlive its rival.
func (s straggler) outlive(fast *pilot, used *api.Usage) *api.SyncRequest {
	req := holding(fast.take())
	req.Held[0].Usage = used
	fast.sync(req)
	s.fallSilent()
	fast.until("the first has ended", req, func(*api.SyncResponse) bool { return !s.runs()[0].Live() })
	return req
}

// stays fails if p's racer is told to go.
func (s straggler) stays(while string, p *pilot, req *api.SyncRequest) {
	s.t.Helper()
	for range 5 {
		if resp := p.sync(req); len(resp.Stop)+len(resp.Displace) > 0 || !s.runs()[1].Live() {
			s.t.Fatalf("while %s, it is told %v", while, resp)
		}
	}
}

func straggleWithImages(t *testing.T) straggler {
	return straggleWith(start(t, &api.Settings{LeaseS: raceLease.Seconds()}), &api.Program{AutoSave: true}, func(s straggler) *api.Binding { return s.slow.take() })
}

// Bug 8901.
func TestARacerThatIsAloneLeavesOnlyIfAMachineWouldResumeIt(t *testing.T) {
	for name, newLeader := range map[string]bool{"one leader": false, "a new leader": true} {
		t.Run(name, func(t *testing.T) {
			s := straggleWithImages(t)
			fast := s.pilotAt("s1", "fast")
			fast.tags = append(fast.tags, s.needs)
			req := s.outlive(fast, &api.Usage{WallS: 40, ResumedS: 0.05, SavedS: 0.05})
			req.Leaving, req.Held[0].Movable = true, true // so its own pilot takes no work
			if newLeader {
				s.depose()
				s.elect()
			}
			s.stays("no machine takes work", fast, req)
			unlike, alike := s.pilotAt("s2", "unlike"), s.pilotAt("s2", "alike")
			unlike.tags, alike.tags = append(unlike.tags, api.ClassTag+"b"), append(alike.tags, s.needs)
			unlike.sync(nil)
			s.stays("only another class is idle", fast, req)
			fast.until("it is told to leave", req, func(r *api.SyncResponse) bool { alike.sync(nil); return len(r.Displace) > 0 })
		})
	}
}

// Bug 8903. Such a pilot never says that a racer is movable.
func TestARacerThatIsAloneLeavesAPilotOfRelease09(t *testing.T) {
	s := straggleWithImages(t)
	fast := s.pilotAt("s1", "fast")
	fast.tags = append(slices.DeleteFunc(fast.tags, func(tag string) bool { return tag == api.ComparedTag }), s.needs)
	req := s.outlive(fast, &api.Usage{WallS: 4000, ResumedS: 0.05, SavedS: 0.05, Declined: "it has a connection open"})
	s.stays("its images are declined", fast, req)
	req.Held[0].Usage = &api.Usage{WallS: 4000, StalledS: 3999, ResumedS: 0.05, SavedS: 0.05}
	s.stays("it may have yet to try an image", fast, req)
	upgraded := s.pilotAt("s2", "upgraded")
	upgraded.tags = append(upgraded.tags, s.needs)
	upgraded.sync(nil)
	req.Held[0].Usage = &api.Usage{WallS: 4000, ResumedS: 0.05, SavedS: 0.05}
	s.stays("a pilot that would refuse its image could get the job", fast, req)
	upgraded.sync(&api.SyncRequest{Leaving: true})
	for range 2 { // the second time under a new leader
		asked := fast.seq
		fast.until("it is told to leave", req, func(r *api.SyncResponse) bool { return r.Seq > asked && len(r.Displace) > 0 })
		s.depose()
		s.elect()
	}
}

// Bug 8904.
func TestAnAttemptThatHasEndedIsNotCountedAsUnsaved(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 8})
	task, p := g.submitAt("s0", &api.Program{Command: []string{"true"}, AutoSave: true}), g.pilot("p")
	counts := func(want uint32) func(*api.SyncResponse) bool {
		return func(*api.SyncResponse) bool { n, _ := g.Unsaved([]uint64{task}); return n == want }
	}
	b := p.take()
	req := holding(b)
	req.Held[0].Usage = &api.Usage{WallS: 1, Declined: "it has a connection open"}
	p.until("it is counted", req, counts(1))
	left := &api.Report{Id: b.Id, Outcome: api.Outcome_OUTCOME_RECLAIMED, Usage: req.Held[0].Usage}
	p.until("it is no longer counted", &api.SyncRequest{Reports: []*api.Report{left}, Leaving: true}, counts(0))
}
