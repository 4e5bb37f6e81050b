package pilot

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
)

// storeStatuses has what each store says of uploads, by its address. One with 0 is out of reach.
type storeStatuses []int

func (s storeStatuses) RoundTrip(r *http.Request) (*http.Response, error) {
	i, _ := strconv.Atoi(r.URL.Host)
	switch {
	case s[i] == 0:
		return nil, errors.New("no route")
	case r.URL.Path == storeclient.ReadyPath:
		return &http.Response{StatusCode: s[i], Body: http.NoBody}, nil
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestALoneStoreIsNoAnswerWhileTwoOthersMayServeOtherPilots(t *testing.T) {
	const sound, lone, old = http.StatusOK, http.StatusServiceUnavailable, http.StatusNotFound
	for _, c := range []struct {
		stores  storeStatuses
		answers bool
	}{
		{storeStatuses{lone, 0, 0}, false},
		{storeStatuses{0, lone, 0, lone}, false},
		{storeStatuses{0, 0, sound}, true},
		{storeStatuses{0, old, 0}, true},
		{storeStatuses{lone, sound, 0, 0}, true},
		{storeStatuses{lone, 0}, true},
		{storeStatuses{lone, lone, 0}, true},
		{storeStatuses{0}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			dir := &api.Directory{Layout: &api.Layout{Settings: &api.Settings{LeaseS: 60}}}
			for i := range c.stores {
				dir.Nodes = append(dir.Nodes, &api.Node{Name: fmt.Sprint("store", i), Role: api.Role_ROLE_STORE, Address: strconv.Itoa(i)})
			}
			p := &Pilot{uplink: &uplink{dir: dir}}
			p.stores = storeclient.New(&http.Client{Transport: c.stores}, p.uplink.directory)
			if got := p.storeAnswers(t.Context()); got != c.answers {
				t.Errorf("%v: got %v", c.stores, got)
			}
		})
	}
}
