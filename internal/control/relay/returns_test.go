package relay

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/stock"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/crossing"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node/nodetest"
)

// slowLeader gives one verdict on all sightings, after something else has happened.
type slowLeader struct {
	api.StocksClient
	meanwhile func()
	verdict   api.ReturnResponse_Verdict
}

func (l slowLeader) Return(context.Context, *api.ReturnRequest) (*api.ReturnResponse, error) {
	l.meanwhile()
	return &api.ReturnResponse{Verdicts: []api.ReturnResponse_Verdict{l.verdict}}, nil
}

// withParked returns a relay that knows of one parked output, a function that has it tell a leader, and how often its cache was told to discard.
// The cache has no output.
func withParked(t *testing.T, id *api.AttemptID) (*returner, func(slowLeader), *atomic.Int32) {
	t.Helper()
	discards := new(atomic.Int32)
	cache := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			discards.Add(1)
		}
		http.NotFound(w, r)
	}))
	t.Cleanup(cache.Close)
	d := &api.Directory{Nodes: []*api.Node{{Name: "cache", Role: api.Role_ROLE_CACHE, Region: "r0", Address: cache.Listener.Addr().String()}}}
	n := nodetest.New(t, &api.Settings{LeaseS: 60}).Join(&api.Node{Name: "relay", Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
	rt := &returner{relay: &relay{node: n, ledger: stock.Open(nil)}, turns: make(chan struct{}, 1), crossings: crossing.New(n.Role, n.Region, n.Directory)}
	rt.caches = checkpoint.NewClient(liveness.NewClient(cache.Client()), liveness.NewClient(cache.Client()), "r0", func() *api.Directory { return d })
	rt.ledger.Listed(&api.Stock{})
	rt.ledger.Keep(0, &api.Ask{Request: &api.SyncRequest{}}, []*api.Report{{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Parked: &api.Parked{Size: 1}}})
	return rt, func(l slowLeader) {
		rt.returns = l
		rt.tell(t.Context(), 0, rt.ledger.NextPart(maxBatch, 1<<20), new(sender))
		rt.working.Wait()
	}, discards
}

// Bug 5100.
func TestAnOutputThatWasStoredWhileTheLeaderAnsweredIsNotCarriedAgain(t *testing.T) {
	id := &api.AttemptID{Task: 1, Attempt: 1}
	rt, tell, _ := withParked(t, id)
	tell(slowLeader{meanwhile: func() { rt.ledger.Carried(id, &api.Stored{}) }, verdict: api.ReturnResponse_VERDICT_CARRY})
	if r := rt.ledger.Sightings()[0].GetReport(); r.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED || r.GetStored() == nil {
		t.Errorf("the leader will be told %v", r)
	}
}

// Bug 5100. Until then the leader may ask another relay to carry it.
func TestACarriedOutputStaysOnTheCachesUntilTheLeaderHasSettledIt(t *testing.T) {
	_, tell, discards := withParked(t, &api.AttemptID{Task: 1, Attempt: 1})
	for want, verdict := range []api.ReturnResponse_Verdict{api.ReturnResponse_VERDICT_CARRY, api.ReturnResponse_VERDICT_SETTLED} {
		if tell(slowLeader{meanwhile: func() {}, verdict: verdict}); int(discards.Load()) != want {
			t.Errorf("after %v it was discarded %d times", verdict, discards.Load())
		}
	}
}

// relievingLeader says that another relay has stopped carrying.
type relievingLeader struct{ api.StocksClient }

func (relievingLeader) Return(context.Context, *api.ReturnRequest) (*api.ReturnResponse, error) {
	return &api.ReturnResponse{AskAgain: true}, nil
}

// Bug 8840. Its last questions took a minute, so it would ask the next in nine.
func TestARelayAsksForItsVerdictsOnceAnotherHasStoppedCarrying(t *testing.T) {
	rt, tell, _ := withParked(t, &api.AttemptID{Task: 1, Attempt: 1})
	tell(slowLeader{meanwhile: func() {}})
	rt.led, rt.heard, rt.asked, rt.asking = true, time.Now(), time.Now().Add(-time.Minute), time.Minute
	if part := rt.next(1 << 20); part != nil {
		t.Fatalf("it asks about %v for no reason", part.Sightings)
	}
	rt.returns = relievingLeader{}
	rt.tell(t.Context(), 0, rt.ledger.NextPart(0, 0), new(sender))
	if part := rt.next(1 << 20); part == nil || len(part.Sightings) != 1 {
		t.Errorf("it asks about %v", part)
	}
}
