package dispatch

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestAPilotThatKeepsProvingAliveGetsALongerLease(t *testing.T) {
	p, region := &pilot{id: 1, site: &site{}, request: &api.SyncRequest{}}, &contact{}
	r := &reconciler{generation: &generation{settings: &api.Settings{LeaseS: 1}}, pilots: map[uint64]*pilot{1: p}, contact: map[string]*contact{"": region}}
	for range 10 {
		r.now += 2 * r.lease()
		p.expired, region.heard = true, r.now
		r.hear(nil, &call{request: p.request, incarnation: p.id})
	}
	left := r.deadline(p) - r.now
	bugtest.Shows(t, left <= r.lease(), "2404: after ten false alarms, its jobs would be started again as soon as ever", left)
}
