package store

import (
	"net/http"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/liveness"
)

func TestAnOutputThatDoesNotFitLeavesAStoreOpenToSmallOnes(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{Capacity: 4_000_000}), "s0", "s1")
	_, err := g.put("task/1/0/1/", parceltest.Files{"f": parceltest.Noise("", 3_700_000)}.Parcel(t))
	check(t, err)
	const object = "task/2/0/1/"
	p := parceltest.Files{"f": parceltest.Noise("", 400_000)}.Parcel(t)
	_, err = g.raw.Fetch(t.Context(), liveness.Request{Method: http.MethodPut, Address: g.stores[0].Address, Token: g.capability(&api.Claims{WriteObject: object}),
		Path: storeclient.ObjectPath + storeclient.Query(object, p.Hash), Body: p.Open(), Size: p.Size}, time.Minute)
	if liveness.Status(err) != http.StatusInsufficientStorage {
		t.Fatalf("an upload past the room: %v", err)
	}
	if status := g.standingOf(g.stores[0]); status.GetFull() {
		t.Errorf("it stops the grid with %d bytes free", status.GetFreeBytes())
	}
}
