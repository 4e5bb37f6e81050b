package dispatch

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

func TestPilotsShareOnlyWhatIsEqual(t *testing.T) {
	ask := func(name, user, tag string, cores uint32) *api.Ask {
		return &api.Ask{
			Pilot:   &api.Claims{Role: api.Role_ROLE_PILOT, Id: "token", Site: "s", Name: name, OnlyUser: user},
			Request: &api.SyncRequest{Machine: &api.Machine{Host: name, Tags: []string{tag}, Total: &api.Resources{Cores: cores}}},
		}
	}
	sent := &api.PushRequest{Asks: []*api.Ask{ask("a", "", "x", 1), ask("b", "", "x", 1), ask("c", "", "y", 1), ask("d", "", "y", 2), ask("e", "ada", "y", 2)}}
	calls := callsOf(proto.CloneOf(sent).GetAsks())
	for i, c := range calls {
		p := &pilot{name: c.name, session: c.session}
		if kept := (&api.Ask{Pilot: p.claims(), Request: c.request}); !proto.Equal(kept, sent.GetAsks()[i]) {
			t.Errorf("%v is kept as %v", sent.GetAsks()[i], kept)
		}
	}
	if a, b := calls[0], calls[1]; a.session != b.session || a.request.GetMachine().GetTotal() != b.request.GetMachine().GetTotal() {
		t.Error("two like pilots each keep a copy")
	}
}

func TestAFreedSlotOrAnAnswerDoesNotWaitAmongRenewals(t *testing.T) {
	running := []*api.Held{{Phase: api.Held_PHASE_RUNNING}}
	for req, want := range map[*api.SyncRequest]urgency{
		{Held: running}: routine,
		{Held: running, Peeked: []*api.Peeked{{}}}:             urgent,
		{Held: []*api.Held{{Phase: api.Held_PHASE_UPLOADING}}}: urgent,
	} {
		if got := urgencyOf(req); got != want {
			t.Errorf("%v has the urgency %d, want %d", req, got, want)
		}
	}
}

func TestARepeatedReportOfAFinishedAttemptLogsNothing(t *testing.T) {
	finished, lost := &api.AttemptID{Task: 1}, &api.AttemptID{Task: 2}
	r := &reconciler{generation: &generation{}}
	r.logStays(&pilot{
		request: &api.SyncRequest{Reports: []*api.Report{{Id: finished}, {Id: lost}}},
		over:    []overAttempt{{id: attemptID(finished), finished: true}, {id: attemptID(lost)}},
	})
	if ops := r.pending.ops; len(ops) != 1 || ops[0].GetStay().GetId() != lost {
		t.Errorf("it logs %v, want only the stay of the one that was lost", ops)
	}
}
