package matchmaker

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
)

func TestALeaderYieldsOnlyToOneThatReachesStoresThatItNeeds(t *testing.T) {
	d := &api.Directory{Layout: &api.Layout{Settings: &api.Settings{LeaseS: 60}}}
	for _, name := range []string{"a", "b", "c"} {
		d.Nodes = append(d.Nodes, &api.Node{Name: name, Role: api.Role_ROLE_MATCHMAKER}, &api.Node{Name: "store-" + name, Role: api.Role_ROLE_STORE})
	}
	for name, c := range map[string]struct {
		reached map[string]uint32
		lasts   time.Duration
		avoid   []string
	}{
		"cut off":             {map[string]uint32{"a": 0, "b": 0, "c": 3}, time.Hour, []string{"a", "b"}},
		"cut off from two":    {map[string]uint32{"a": 1, "b": 3, "c": 3}, time.Hour, []string{"a"}},
		"cut off from one":    {map[string]uint32{"a": 2, "b": 3, "c": 3}, time.Hour, nil},
		"cut off for a while": {map[string]uint32{"a": 0, "b": 3, "c": 3}, 50 * time.Second, nil},
		"the stores are down": {map[string]uint32{"a": 1, "b": 1, "c": 1}, time.Hour, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), c.lasts)
				defer cancel()
				var avoided []string
				reach{
					directory: func() *api.Directory { return d },
					cutOff:    cutOffFromStores,
					own:       func(context.Context) uint32 { return c.reached["a"] },
					other:     func(_ context.Context, m *api.Node) uint32 { return c.reached[m.Name] },
					handOver:  func(_ context.Context, avoid ...string) { avoided = avoid },
				}.lead(ctx)
				if !slices.Equal(avoided, c.avoid) {
					t.Errorf("it handed over to any but %v", avoided)
				}
			})
		})
	}
}

func TestOnlyAMemberThatWouldGiveTheLeadBackFallsShort(t *testing.T) {
	d, reached := new(api.Directory), map[string]uint32{"none": 0, "two": 2, "three": 3, "all": 4}
	for _, name := range []string{"none", "two", "three", "all"} {
		d.Nodes = append(d.Nodes, &api.Node{Name: name, Role: api.Role_ROLE_MATCHMAKER}, &api.Node{Name: "store-" + name, Role: api.Role_ROLE_STORE})
	}
	for own, want := range map[uint32][]string{4: {"none", "two"}, 2: {"none"}, 0: nil} {
		got := reach{
			directory: func() *api.Directory { return d },
			cutOff:    cutOffFromStores,
			own:       func(context.Context) uint32 { return own },
			other:     func(_ context.Context, m *api.Node) uint32 { return reached[m.Name] },
		}.fallsShort(t.Context())
		if !slices.Equal(got, want) {
			t.Errorf("beside a leader that reaches %d stores: %v", own, got)
		}
	}
}

func TestALeaderYieldsToOneThatReachesMoreOriginsAndCouldKeepTheLead(t *testing.T) {
	d := &api.Directory{Layout: &api.Layout{Settings: &api.Settings{LeaseS: 60}}}
	for _, name := range []string{"a", "b", "c"} {
		d.Nodes = append(d.Nodes, &api.Node{Name: name, Role: api.Role_ROLE_MATCHMAKER}, &api.Node{Name: "origin-" + name, Role: api.Role_ROLE_ORIGIN})
	}
	for name, c := range map[string]struct {
		reached      map[string]uint32
		unfit, avoid []string
	}{
		"cut off from one":   {map[string]uint32{"a": 2, "b": 2, "c": 3}, nil, []string{"a", "b"}},
		"one other is unfit": {map[string]uint32{"a": 2, "b": 3, "c": 3}, []string{"c"}, []string{"a", "c"}},
		"both are unfit":     {map[string]uint32{"a": 0, "b": 3, "c": 3}, []string{"b", "c"}, nil},
		"an origin is down":  {map[string]uint32{"a": 2, "b": 2, "c": 2}, nil, nil},
		"it reaches all":     {map[string]uint32{"a": 3, "b": 0, "c": 4}, nil, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			var avoided []string
			reach{
				directory: func() *api.Directory { return d },
				cutOff:    cutOffFromOrigins,
				own:       func(context.Context) uint32 { return c.reached["a"] },
				other:     func(_ context.Context, m *api.Node) uint32 { return c.reached[m.Name] },
				unfit:     func(context.Context) []string { return c.unfit },
				handOver:  func(_ context.Context, avoid ...string) { avoided = avoid },
			}.lead(ctx)
			if !slices.Equal(avoided, c.avoid) {
				t.Errorf("%s: it handed over to any but %v", name, avoided)
			}
		})
	}
}

func TestALeaderWhoseLogHasStalledYieldsToOneThatReachesAnotherStore(t *testing.T) {
	d := &api.Directory{Nodes: slices.Repeat([]*api.Node{{Role: api.Role_ROLE_STORE}}, 3)}
	for _, stalled := range []bool{false, true} {
		if orStuck(func() bool { return stalled })(d, 2) != stalled {
			t.Errorf("with its log stalled: %t, it counts as cut off: %t", stalled, !stalled)
		}
	}
}

func TestAServerBehindALinkThatDropsLargePacketsIsNotReached(t *testing.T) {
	for largest, want := range map[int]uint32{9000: 0, 1 << 20: 2} {
		server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if sent, _ := httputil.DumpRequest(r, true); len(sent) > largest {
				panic(http.ErrAbortHandler)
			}
		}))
		d := &api.Directory{Nodes: slices.Repeat([]*api.Node{{Role: api.Role_ROLE_STORE, Address: server.Listener.Addr().String()}}, 2)}
		if got := (probe{api.Role_ROLE_STORE, func() *api.Directory { return d }, server.Client().Transport}).strictly(func() bool { return true })(t.Context()); got != want {
			t.Errorf("with packets of up to %d bytes it reaches %d", largest, got)
		}
		server.Close()
	}
}
