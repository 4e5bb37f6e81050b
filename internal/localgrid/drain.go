package localgrid

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/platform/dial"
)

// cachesToDrain names the caches of an old shape that a new one leaves out, and that have jobs' saves.
func cachesToDrain(dir string, old, next Spec) (names []string) {
	for _, n := range old.Nodes {
		saves, _ := os.ReadDir(filepath.Join(n.process(dir, nil).Dir, disks.SavesFolder)) // it may never have run
		if n.Role == "cache" && !n.Later && len(saves) > 0 && !slices.ContainsFunc(next.Nodes, func(kept Node) bool { return kept.Name == n.Name }) {
			names = append(names, n.Name)
		}
	}
	return names
}

// drainLeavers runs the grid's servers in their old shape, if that is needed for the caches that leave to hand their saves to the stores.
func drainLeavers(ctx context.Context, dir string, before Shape, next Spec) (err error) {
	old := before.Spec(dir)
	old.leaveOutRemoved(dir)
	leavers := cachesToDrain(dir, old, next)
	if len(leavers) == 0 {
		return nil
	}
	old.Program, old.Nodes = next.Program, slices.DeleteFunc(old.Nodes, func(n Node) bool { return !n.server() })
	for i, n := range old.Nodes { // the old archive may be gone
		if j := slices.IndexFunc(next.Nodes, func(kept Node) bool { return kept.Name == n.Name }); j >= 0 {
			old.Nodes[i] = next.Nodes[j]
		}
	}
	g, err := Prepare(dir, old)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, g.Stop()) }()
	if err := g.startAll(ctx, func(context.Context, *client.Client) error { return nil }); err != nil {
		return err
	}
	admin, err := client.New(g.Config)
	if err != nil {
		return err
	}
	defer admin.Close()
	for _, name := range leavers {
		if _, err := admin.Admin.SetNodeState(ctx, &api.SetNodeStateRequest{Name: name, State: api.SetNodeStateRequest_STATE_DRAINING}); err != nil {
			return err
		}
	}
	return awaitHandover(ctx, admin, leavers)
}

func awaitHandover(ctx context.Context, admin *client.Client, caches []string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for tries := 1; ; tries++ {
		state, err := admin.Overview.Grid(ctx, new(api.GridRequest))
		if err == nil && !slices.ContainsFunc(state.GetNodes(), func(n *api.NodeState) bool {
			return slices.Contains(caches, n.GetNode().GetName()) && (n.GetStatus().GetSavesIncarnation() == "" || n.GetStatus().GetUnhandedSaves() > 0)
		}) {
			return nil
		}
		if err := dial.Pause(ctx, tries, time.Second); err != nil {
			return fmt.Errorf("the caches %v are draining, and still have jobs' saves: try again, or start the grid as it was and see `tess grid --check`: %w", caches, err)
		}
	}
}
