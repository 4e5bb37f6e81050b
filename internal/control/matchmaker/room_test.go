package matchmaker

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
)

func TestALeaderThatIsLowOnDiskYieldsToOneWithRoom(t *testing.T) {
	member := func(name string, up, draining bool, free int64) *api.NodeState {
		return &api.NodeState{Node: &api.Node{Name: name, Role: api.Role_ROLE_MATCHMAKER, Draining: draining}, Up: up, Status: &api.NodeStatus{FreeBytes: free}}
	}
	nodes := []*api.NodeState{member("low", true, false, 9), member("down", false, false, 99), member("draining", true, true, 99), member("roomy", true, false, 99)}
	const unmeasured = 0
	for free, want := range map[int64][]string{10: nil, 9: {"low", "down", "draining", "cut off"}, unmeasured: {"low", "down", "draining", "cut off"}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var avoided []string
			room{
				disk:       func() (int64, int64, error) { return free, 10, map[int64]error{unmeasured: syscall.EIO}[free] },
				nodes:      func() []*api.NodeState { return nodes },
				fallsShort: func(context.Context) []string { return []string{"cut off"} },
				handOver:   func(_ context.Context, avoid ...string) { avoided = avoid },
			}.lead(ctx)
			if !slices.Equal(avoided, want) {
				t.Errorf("with %d bytes it handed over to any but %v", free, avoided)
			}
		})
	}
}

func TestALeaderThatRefusesWorkForRoomFailsTheCheck(t *testing.T) {
	for free, want := range map[int64]int{99: 1, 100: 0} {
		if got := lackOfRoom(func() (int64, int64, error) { return free, 100, nil }); len(got) != want {
			t.Errorf("with %d bytes of 100 the troubles are %q", free, got)
		}
	}
}
