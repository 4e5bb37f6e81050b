package checkpoint

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/waittest"
)

func piece(first, n uint32) *api.AttemptID { return &api.AttemptID{Task: 1, Piece: first, Attempt: n} }

func TestPartsOutliveSavesAndARestartUntilTheMergeDiscardsThem(t *testing.T) {
	t.Parallel()
	r, ctx := newRegion(t, 3), t.Context()
	caches, merge := r.Directory().Servers(api.Role_ROLE_CACHE, "r0"), piece(9, 1)
	all := &api.Piece{Caches: map[string]*api.Nodes{"r0": {Nodes: caches}}}
	for _, id := range []*api.AttemptID{piece(0, 1), piece(4, 2)} {
		p := state(id, 7).Parcel(t)
		r.check(r.client.PutPart(ctx, r.capability(id), id, "r0", caches, p))
		r.client.Discard(ctx, r.capability(id), id)
		all.Parts = append(all.Parts, &api.Part{Piece: id.GetPiece(), Attempt: id.GetAttempt(), Region: "r0", Hash: p.Hash[:]})
	}
	for _, n := range caches {
		c := r.caches[n.GetName()]
		c.stop()
		r.start(c)
	}
	load := func(part *api.Part) (string, error) {
		dir := t.TempDir()
		_, err := r.client.LoadPart(ctx, r.capability(merge), merge, part, caches, dir, time.Now())
		return dir, err
	}
	for _, part := range all.GetParts() {
		dir, err := load(part)
		r.check(err)
		state(piece(part.GetPiece(), part.GetAttempt()), 7).MustBeIn(t, dir)
	}
	// A discard is one try. A slow cache may miss it, or get a copy that the restarts have set going; such a part expires.
	waittest.Until(t, "the discarded parts are gone", func() bool {
		r.client.DiscardParts(ctx, r.capability(merge), merge, all)
		return !slices.ContainsFunc(all.GetParts(), func(part *api.Part) bool {
			_, err := load(part)
			return !errors.Is(err, ErrLost)
		})
	})
}

func TestOneDiscardFreesEveryCopyOfAPart(t *testing.T) {
	t.Parallel()
	r, ctx := newRegion(t, 3), t.Context()
	caches, merge := r.Directory().Servers(api.Role_ROLE_CACHE, "r0"), piece(9, 1)
	all := &api.Piece{Caches: map[string]*api.Nodes{"r0": {Nodes: caches}}}
	for n := range uint32(4) {
		id := piece(n, 1)
		p := state(id, 7).Parcel(t)
		r.check(r.client.PutPart(ctx, r.capability(id), id, "r0", caches, p))
		all.Parts = append(all.Parts, &api.Part{Piece: n, Attempt: 1, Region: "r0", Hash: p.Hash[:]})
	}
	r.client.DiscardParts(ctx, r.capability(merge), merge, all)
	for _, part := range all.GetParts() {
		if _, err := r.client.LoadPart(ctx, r.capability(merge), merge, part, caches, t.TempDir(), time.Now()); !errors.Is(err, ErrLost) {
			t.Errorf("a discarded part loads with %v", err)
		}
	}
}

func TestAnAttemptWritesOnlyItsOwnPart(t *testing.T) {
	r, own := newRegion(t, 1), piece(4, 2)
	for _, other := range []*api.AttemptID{piece(0, 2), piece(4, 1), {Task: 1, Job: 1, Piece: 4, Attempt: 2}} {
		err := r.client.PutPart(t.Context(), r.capability(own), other, "r0", r.Directory().Servers(api.Role_ROLE_CACHE, "r0"), state(other, 1).Parcel(t))
		if liveness.Status(err) != http.StatusForbidden {
			t.Errorf("writing the part of %v: %v", other, err)
		}
	}
}

func TestEachPieceHasItsOwnSaves(t *testing.T) {
	r := newRegion(t, 1)
	ids := []*api.AttemptID{piece(0, 1), piece(4, 1)}
	for i, id := range ids {
		r.save(id, uint64(i+1), r.keeper(0, 0))
	}
	c := r.keeper(0, 0)
	c.stop()
	r.start(c)
	for i, id := range ids {
		next, dir := piece(id.GetPiece(), 2), t.TempDir()
		_, err := r.client.Load(t.Context(), r.capability(next), next, []*api.Resume{{Attempt: 1, Caches: r.Directory().Servers(api.Role_ROLE_CACHE, "r0")}}, dir)
		r.check(err)
		state(id, uint64(i+1)).MustBeIn(t, dir)
	}
}

func TestAPartBehindAFullLinkIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	r, id, merge := newRegion(t, 1), piece(0, 1), piece(9, 1)
	caches, p := r.Directory().Servers(api.Role_ROLE_CACHE, "r0"), state(id, 7).Parcel(t)
	r.check(r.client.PutPart(t.Context(), r.capability(id), id, "r0", caches, p))
	var tries atomic.Int64
	link := r.Matchmaker.Dialer.Bulk(api.Role_ROLE_CACHE)
	t.Cleanup(link.CloseIdleConnections)
	client := r.newClient(roundTripper(func(req *http.Request) (*http.Response, error) {
		resp, err := link.RoundTrip(req)
		if err == nil && req.Method == http.MethodGet && tries.Add(1) <= 2 { // the answer begins, and then stands still
			body, stalled := io.Pipe()
			context.AfterFunc(req.Context(), func() { stalled.CloseWithError(req.Context().Err()) })
			resp.Body, err = body, resp.Body.Close()
		}
		return resp, err
	}))
	part := &api.Part{Attempt: 1, Region: "r0", Hash: p.Hash[:]}
	_, err := client.LoadPart(t.Context(), r.capability(merge), merge, part, caches, t.TempDir(), time.Now().Add(-time.Hour))
	r.check(err)
}
