package localgrid

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
)

const readyWait = 3 * time.Minute

// StartAll starts every node that is not marked Later, and waits until the grid is ready.
// If it fails, the caller should Stop the grid.
func (g *Grid) StartAll(ctx context.Context) error {
	return g.startAll(ctx, func(context.Context, *client.Client) error { return nil })
}

// startAll calls amend when only the matchmakers are running.
func (g *Grid) startAll(ctx context.Context, amend func(context.Context, *client.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, readyWait)
	defer cancel()
	admin, err := client.New(g.Config)
	if err != nil {
		return err
	}
	defer admin.Close()
	var started []Node
	// Pilots come last so that their first directory lists all relays, caches and stores.
	for stage, pick := range []func(Node) bool{
		Node.matchmaker,
		func(n Node) bool { return n.server() && !n.matchmaker() },
		func(n Node) bool { return !n.server() },
	} {
		for _, n := range g.spec.Nodes {
			if pick(n) && !n.Later {
				if err := g.Start(n.Name); err != nil {
					return err
				}
				started = append(started, n)
			}
		}
		if err := g.SaveProcesses(); err != nil {
			return err
		}
		if stage == 0 {
			err = g.await(ctx, started, func(ctx context.Context) error { return amend(ctx, admin) })
		} else {
			err = g.await(ctx, started, func(ctx context.Context) error { return ready(ctx, admin, started) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// await runs work, and gives it up as soon as one of the nodes exits.
func (g *Grid) await(ctx context.Context, nodes []Node, work func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- work(ctx) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(50 * time.Millisecond):
		}
		for _, n := range nodes {
			if !g.Running(n.Name) {
				log, _ := os.ReadFile(g.LogPath(n.Name))
				lines := strings.Split(strings.TrimSpace(string(log)), "\n")
				return fmt.Errorf("%s stopped; %s ends:\n%s", n.Name, g.LogPath(n.Name), strings.Join(lines[max(0, len(lines)-3):], "\n"))
			}
		}
	}
}

// ready waits until the leader hears from all the nodes.
func ready(ctx context.Context, admin *client.Client, nodes []Node) error {
	for {
		state, err := admin.WithPatience(readyWait).Overview.Grid(ctx, new(api.GridRequest))
		if err != nil {
			return fmt.Errorf("the grid did not come up: %w", err)
		}
		missing := absent(state, nodes)
		if len(missing) == 0 {
			return nil
		}
		select {
		case <-time.After(25 * time.Millisecond):
		case <-ctx.Done():
			return fmt.Errorf("the grid did not come up: no word from %s", strings.Join(missing, ", "))
		}
	}
}

func absent(state *api.GridState, nodes []Node) (missing []string) {
	pilots := 0
	for _, n := range nodes {
		if n.Role == Pilot {
			pilots++
		} else if n.server() && !slices.ContainsFunc(state.Nodes, func(s *api.NodeState) bool { return s.Node.Name == n.Name && s.Up }) {
			missing = append(missing, n.Name)
		}
	}
	for _, r := range state.Regions {
		pilots -= int(r.Pilots)
	}
	if pilots > 0 {
		missing = append(missing, fmt.Sprintf("%d pilots", pilots))
	}
	return missing
}
