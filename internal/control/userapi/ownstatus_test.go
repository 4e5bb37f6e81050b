package userapi

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/auth"
)

func logTask(t *testing.T, svc *Service, info *queue.Info) uint64 {
	info.User, info.Span, info.Total = "ada", 1, 1
	result, err := svc.front.Propose(t.Context(), &queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{Info: info, Seal: &queue.Seal{}}}})
	if err != nil {
		t.Fatal(err)
	}
	return result.ID
}

func TestADeliveryThatRelease06IgnoredShowsAsStopped(t *testing.T) {
	svc, ctx := newService(t), auth.WithCaller(t.Context(), &api.Claims{Role: api.Role_ROLE_USER, Name: "ada"})
	id := &api.AttemptID{Task: logTask(t, svc, &queue.Info{Spec: &api.TaskSpec{Keeping: &api.Keeping{Deliver: "eos:run"}}}), Attempt: 1}
	_, err := svc.front.Propose(ctx, &queue.Command{Kind: &queue.Command_Batch{Batch: &queue.Batch{Ops: []*queue.Op{
		{Bind: &queue.Run{Attempt: &api.Attempt{Id: id}}},
		{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: &api.Stored{Object: api.AttemptObject(id)}}},
	}}}})
	if err != nil {
		t.Fatal(err)
	}
	_ = svc.Log.View(func(r pebble.Reader) error {
		s, err := readStatus(ctx, r, id.GetTask())
		if d := s.GetDeliveries(); len(d) != 1 || d[0].GetState() != api.DeliveryStopped {
			t.Errorf("its status is %v: %v", s, err)
		}
		return nil
	})
}

type countingReader struct {
	pebble.Reader
	reads int
}

func (r *countingReader) Get(key []byte) ([]byte, io.Closer, error) {
	r.reads++
	return r.Reader.Get(key)
}

func TestNamingTheEndOfAChainDoesNotReadTheChain(t *testing.T) {
	svc, ctx := newService(t), auth.WithCaller(t.Context(), &api.Claims{Role: api.Role_ROLE_USER, Name: "ada"})
	last := logTask(t, svc, &queue.Info{Spec: new(api.TaskSpec)})
	for range 30 {
		last = logTask(t, svc, &queue.Info{Spec: new(api.TaskSpec), Awaits: []uint64{last}})
	}
	counted := new(countingReader)
	err := svc.Log.View(func(r pebble.Reader) error {
		counted.Reader = r
		_, err := readOriginal(ctx, counted, last)
		return err
	})
	if err != nil || counted.reads == 0 || counted.reads > 10 {
		t.Errorf("it took %d reads: %v", counted.reads, err)
	}
}
