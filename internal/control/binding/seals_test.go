package binding

import (
	"bytes"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestASealIsDemandedUnlessAnOlderPilotMayHaveSaved(t *testing.T) {
	b := &Builder{Secret: []byte("the grid's")}
	bind := func(job uint32, seals ...bool) *api.Binding {
		p := &queue.Piece{Job: &queue.Job{Task: &queue.Header{}}}
		binding := &api.Binding{Resume: []*api.Resume{{Attempt: 1}}}
		for i, s := range seals {
			binding.Id = &api.AttemptID{Task: 1, Job: job, Attempt: uint32(i + 1)}
			p.Earlier = append(p.Earlier, &queue.Run{Attempt: &api.Attempt{Id: binding.GetId()}, Seals: s})
		}
		b.addSeals(binding, p, false)
		return binding
	}
	first, later, afterOld := bind(0, true), bind(0, true, true), bind(0, false, true, true)
	if key := first.GetSaveKey(); len(key) == 0 || !bytes.Equal(later.GetResume()[0].GetSealedWith(), key) || bytes.Equal(bind(1, true).GetSaveKey(), key) {
		t.Errorf("a job's attempts must share a key of their own: %v, %v", first, later)
	}
	if afterOld.GetResume()[0].GetSealedWith() != nil || afterOld.GetSaveKey() == nil || bind(0, true, false).GetSaveKey() != nil {
		t.Errorf("beside a pilot of release 0.8: %v", afterOld)
	}
}
