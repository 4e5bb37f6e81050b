package store

import (
	"net/http"
	"testing"
	"time"

	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/waittest"
)

func TestAStoreIsReadyOnlyWithAPartner(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "a", "b")
	ask := func() error {
		_, err := g.raw.Fetch(t.Context(), liveness.Request{Method: http.MethodGet, Address: g.stores[0].Address, Path: storeclient.ReadyPath}, time.Minute)
		return err
	}
	g.stores[1].stop()
	waittest.Within(t, time.Minute, "it says that it is alone", func() bool { return liveness.Status(ask()) == http.StatusServiceUnavailable })
	g.start(g.stores[1])
	waittest.Within(t, time.Minute, "it is ready again", func() bool { return ask() == nil })
}
