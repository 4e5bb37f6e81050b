package store

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/waittest"
)

// droppedTo is a leader that gives one object as left to the destination "d".
type droppedTo struct {
	api.UnimplementedOutputsHandler
	stored *api.Stored
}

func (d droppedTo) Whereabouts(context.Context, *api.WhereaboutsRequest) (*api.WhereaboutsResponse, error) {
	return &api.WhereaboutsResponse{Destination: "d", Folder: "run", Consignment: &api.Consignment{Stored: d.stored, Subfolder: "0"}}, nil
}

// dropped leaves an object to a destination, and returns what fetches its file from the first store.
func (g *grid) dropped(t *testing.T) (fetch func(mayDelay bool) error, frozen *atomic.Bool) {
	data := []byte("events")
	p, frozen := parceltest.Files{"skim": data}.Parcel(t), new(atomic.Bool)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		text := data
		if strings.Contains(r.URL.Path, ".tess-lists") {
			text = p.Head()
		} else if frozen.Load() {
			<-t.Context().Done()
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(text))
	}))
	t.Cleanup(server.Close)
	stored, err := g.put("task/9/0/1/", p)
	check(t, err)
	path, outputs := api.NewOutputsHandler(droppedTo{stored: stored})
	g.Matchmaker.Handle(path, outputs, auth.Control, api.Role_ROLE_STORE)
	_, err = g.Registry.Apply(t.Context(), &api.ApplyRequest{Layout: &api.Layout{Destinations: []*api.Destination{{Name: "d", Url: server.URL}}}})
	check(t, err)
	g.Settle(g.stores[0].Node)
	g.logTombstone("task/")
	waittest.Until(t, "the copies are dropped", func() bool { return g.standingOf(g.stores[0]).GetUsedBytes() == 0 })

	return func(mayDelay bool) error {
		entry := &api.File{Id: 7, Object: stored.Object, Path: "skim", Size: int64(len(data)), Hash: p.Files[0].Hash[:]}
		f, err := content.NewFetch(g.Granted(entry), g.Matchmaker.Keys.Sign(auth.Data, &api.Claims{Role: api.Role_ROLE_CACHE}))
		check(t, err)
		f.Address, f.Count, f.Patience, f.MayDelay = g.stores[0].Address, 1, time.Minute, mayDelay
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		return f.Do(ctx, g.connections, func(content.File, content.Block) error { return nil })
	}, frozen
}

// Bug 7004.
func TestADiskThatIsOutHidesNoDeliveredOutput(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	fetch, _ := r.dropped(t)
	r.fault.Store(new(func() error { return syscall.EIO }))
	r.awaitProblem(true)
	check(t, fetch(false))
}

func TestACacheIsToldToComeBackWhileADestinationIsFrozen(t *testing.T) {
	t.Parallel()
	fetch, frozen := newGrid(t, patient(Config{}), "s0", "s1").dropped(t)
	check(t, fetch(false)) // so its tree is known
	frozen.Store(true)
	if err := fetch(true); !errors.Is(err, content.ErrDelayed) {
		t.Error(err)
	}
}
