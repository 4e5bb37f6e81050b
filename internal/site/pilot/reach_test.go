package pilot

import (
	"context"
	"errors"
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/storeclient"
)

// firewall refuses all but calls to a store that has nothing.
type firewall struct{}

func (firewall) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != "a:1" {
		return nil, syscall.ECONNREFUSED
	}
	return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
}

func TestAMergeLeavesAPilotThatCannotReachTheStoresOfAPartUnlessTheyAreDown(t *testing.T) {
	all := []string{"a:1", "b:1", "c:1"}
	for up, want := range []error{context.DeadlineExceeded, context.DeadlineExceeded, checkpoint.ErrOutOfReach, checkpoint.ErrOutOfReach} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			p := &Pilot{uplink: &uplink{dir: &api.Directory{Layout: &api.Layout{Settings: &api.Settings{LeaseS: 60}}}}}
			for _, address := range all {
				p.uplink.dir.Nodes = append(p.uplink.dir.Nodes, &api.Node{Name: address, Address: address, Role: api.Role_ROLE_STORE})
			}
			p.stores = storeclient.New(&http.Client{Transport: firewall{}}, p.uplink.directory)
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			_, err := p.loadPart(ctx, &api.Binding{Id: &api.AttemptID{Task: 1}}, &api.Part{Heard: all[:up]}, dir, time.Now())
			if !errors.Is(err, want) || p.stores.GiveUpAfter != 0 {
				t.Errorf("with %d stores up: %v", up, err)
			}
		})
	}
}
