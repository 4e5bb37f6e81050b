package registry_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
)

// overtaken lets something happen when a request's caller is first checked, which is just after it has read the state.
type overtaken struct {
	context.Context
	by func()
}

func (c overtaken) Value(key any) any {
	if fmt.Sprintf("%T", key) == "auth.callerKey" {
		c.by()
	}
	return c.Context.Value(key)
}

func removal(name string) *api.SetNodeStateRequest {
	return &api.SetNodeStateRequest{Name: name, State: api.SetNodeStateRequest_STATE_REMOVED}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOverlappingRemovalsRevokeOneToken(t *testing.T) {
	g := nodetest.New(t, nil)
	g.Join(cache("a"), "")
	_, err := g.Registry.SetNodeState(overtaken{t.Context(), sync.OnceFunc(func() {
		_, err := g.Registry.SetNodeState(t.Context(), removal("a"))
		must(t, err)
	})}, removal("a"))
	if revoked := g.Directory().Revoked; err != nil || len(revoked) != 1 || revoked[0] == "" {
		t.Errorf("the second gave %v, and %q are revoked", err, revoked)
	}
}

func TestALateRemovalSparesTheServerThatTookTheName(t *testing.T) {
	g := nodetest.New(t, nil)
	g.Join(cache("a"), "")
	heir := &api.Claims{Role: api.Role_ROLE_CACHE, Name: "a", Region: "r0", Id: "anothertoken"}
	_, err := g.Registry.SetNodeState(overtaken{t.Context(), sync.OnceFunc(func() {
		must(t, g.Registry.Log(t.Context(), func(s *registry.State) {
			must(t, s.Admit(heir, &api.JoinRequest{Role: heir.Role, Address: "127.0.0.1:1"}))
		}))
	})}, removal("a"))
	if d := g.Directory(); err == nil || d.Node("a") == nil || d.Refuses(heir) {
		t.Errorf("the removal gave %v, and left %v", err, d)
	}
}

func TestAGridThatRevokedTheEmptyIDIsMended(t *testing.T) {
	g := nodetest.New(t, nil)
	g.Join(cache("a"), "")
	revoked := []string{"", "stolentoken1"}
	if d := (&api.Directory{Revoked: revoked}); d.Refuses(&api.Claims{Role: api.Role_ROLE_PILOT}) || !d.Refuses(&api.Claims{Id: revoked[1]}) {
		t.Error("the empty id counts, or the other does not")
	}
	must(t, g.Registry.Log(t.Context(), func(s *registry.State) { s.Directory.Revoked = revoked }))
	told, err := g.Registry.Watch(auth.WithCaller(t.Context(), &api.Claims{Name: "a", Id: "a"}), new(api.WatchRequest))
	if got := told.GetDirectory().GetRevoked(); err != nil || !slices.Equal(got, []string{"stolentoken1"}) {
		t.Errorf("a server is told that %q are revoked: %v", got, err)
	}
}

func TestABackupThatRevokedTheEmptyIDIsMended(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	must(t, err)
	defer db.Close()
	state, err := registry.NewState(&api.Layout{})
	must(t, err)
	state.Directory.Revoked = []string{""}
	cmd, err := state.Command()
	must(t, err)
	m := registry.NewMachine()
	_, err = m.Apply(db.NewBatch(), time.Now(), cmd.Data)
	must(t, err)
	_, err = registry.Restorer{Machine: m, Dir: t.TempDir(), Name: "m", Address: "127.0.0.1:1"}.Apply(db.NewBatch(), time.Now(), nil)
	if got := m.State().Directory.Revoked; err != nil || len(got) > 0 {
		t.Errorf("%q are revoked: %v", got, err)
	}
}

// drainedStore returns a grid with four stores, of which a is draining, and last reported single copies from before that.
func drainedStore(t *testing.T) *nodetest.Grid {
	g := nodetest.New(t, nil)
	for _, name := range []string{"a", "b", "c", "d"} {
		g.Join(&api.Node{Name: name, Role: api.Role_ROLE_STORE}, "")
	}
	_, err := g.Registry.Watch(auth.WithCaller(t.Context(), &api.Claims{Name: "a", Id: "a"}), &api.WatchRequest{Status: &api.NodeStatus{SingleCopies: 1}})
	must(t, err)
	_, err = g.Registry.SetNodeState(t.Context(), &api.SetNodeStateRequest{Name: "a", State: api.SetNodeStateRequest_STATE_DRAINING})
	must(t, err)
	return g
}

func TestAnOldReportDoesNotStopTheRemovalOfADrainedStore(t *testing.T) {
	g := drainedStore(t)
	g.Registry.MayRemoveStore = func(context.Context, string) error { return nil }
	if _, err := g.Registry.SetNodeState(t.Context(), removal("a")); err != nil || g.Directory().Node("a") != nil {
		t.Errorf("it is still there: %v", err)
	}
}

func TestAStoreStaysIfAnotherIsDrainedWhileItsCopiesAreCounted(t *testing.T) {
	g := drainedStore(t)
	g.Registry.MayRemoveStore = func(ctx context.Context, _ string) error {
		_, err := g.Registry.SetNodeState(ctx, &api.SetNodeStateRequest{Name: "b", State: api.SetNodeStateRequest_STATE_DRAINING})
		return err
	}
	if _, err := g.Registry.SetNodeState(t.Context(), removal("a")); err == nil || g.Directory().Node("a") == nil || !g.Directory().Node("b").Draining {
		t.Errorf("the removal gave %v, and left %v", err, g.Directory().Nodes)
	}
}

// Bug 4972. This leader, like a new one, has heard from neither origin.
func TestAnUnheardOriginHasTimeToReportBeforeItIsRemovedAsDown(t *testing.T) {
	t.Parallel()
	g := nodetest.New(t, nil)
	for _, name := range []string{"a", "b"} {
		g.Join(&api.Node{Name: name, Role: api.Role_ROLE_ORIGIN}, "")
	}
	asked := time.Now()
	g.Registry.MayRemoveOrigin = func(context.Context, []*api.NodeState, string) error {
		if waited := time.Since(asked); waited < registry.Silence(g.Directory()) {
			return fmt.Errorf("it was judged after only %v", waited)
		}
		return nil
	}
	if _, err := g.Registry.SetNodeState(t.Context(), removal("a")); err != nil || g.Directory().Node("a") != nil {
		t.Errorf("it is still there: %v", err)
	}
}
