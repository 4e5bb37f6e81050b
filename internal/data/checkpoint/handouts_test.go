package checkpoint

import (
	"errors"
	"io"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/auth"
)

func TestHandoutsOfOneTicketKeepApart(t *testing.T) {
	t.Parallel()
	r, ticket := newRegion(t, 1), attempt(0, 1)
	capability := r.Matchmaker.Keys.Sign(auth.Data, &api.Claims{Role: api.Role_ROLE_CAPABILITY, Attempt: ticket, Stock: true})
	caches := r.Directory().Servers(api.Role_ROLE_CACHE, "r0")
	handouts := []*api.AttemptID{api.NewHandout(ticket, 1), api.NewHandout(ticket, 2)} // which even share their number
	of := func(i int) *parcel.Parcel { return state(ticket, uint64(i)).Parcel(t) }
	save := func(id *api.AttemptID, i int) error {
		return r.answered(func() error { return r.client.Save(t.Context(), capability, id, 1, of(i)) })
	}
	for i, id := range handouts {
		r.check(save(id, i))
		r.check(r.answered(func() error { return r.client.PutPart(t.Context(), capability, id, "r0", caches, of(i)) }))
	}
	if save(ticket, 0) == nil || save(api.NewHandout(attempt(1, 1), 1), 0) == nil {
		t.Error("a ticket may save for the leader's attempt, or for another job")
	}
	r.caches["cache-0"].stop()
	r.start(r.caches["cache-0"])
	for i, id := range handouts {
		next, parked := attempt(0, 2), &api.Parked{Hash: of(i).Hash[:], CheckpointCapability: capability}
		resume := []*api.Resume{{Attempt: 1, Caches: caches}, {Attempt: id.GetAttempt(), Handout: id.GetHandout(), Caches: caches}}
		if loaded, err := r.client.Load(t.Context(), r.capability(next), next, resume, t.TempDir()); err != nil || loaded.Version != (Version{1, 1, of(i).Hash}) {
			t.Errorf("handout %d: loaded %v: %v", i, loaded, err)
		}
		passOn := func() error {
			return r.client.PassOn(t.Context(), id, parked, io.Discard, func(p *parcel.Parcel) error {
				body := p.Open()
				defer body.Close()
				return parcel.Verify(body, of(i).Hash)
			})
		}
		r.check(r.answered(passOn))
		if r.client.DiscardParked(t.Context(), id, parked); !errors.Is(r.answered(passOn), ErrLost) {
			t.Errorf("handout %d: its parked output stays", i)
		}
	}
}
