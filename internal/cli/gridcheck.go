package cli

import (
	"context"
	"crypto/rand"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/platform/dial"
)

// checkGrid returns the grid with its problems, once the stores have read what they are to read.
func checkGrid(cmd *cobra.Command, c *client.Client, deep bool) (*api.GridState, error) {
	req := &api.GridRequest{Check: true, Deep: deep, Ticket: rand.Text()}
	grid, err := untilRead(cmd, c.Overview.Grid, req)
	if err != nil || grid.GetVerifies() || len(grid.GetProblems()) > 0 {
		return grid, err
	}
	grid.Problems, err = secondOpinion(cmd, c, grid, req)
	return grid, err
}

func untilRead(cmd *cobra.Command, ask func(context.Context, *api.GridRequest) (*api.GridState, error), req *api.GridRequest) (*api.GridState, error) {
	for told := false; ; told = true {
		grid, err := ask(cmd.Context(), req)
		if err != nil || !grid.GetReading() {
			return grid, err
		}
		if !told {
			note(cmd, "Waiting for the stores to read their copies.")
		}
	}
}

// secondOpinion has an upgraded matchmaker judge the stores, since a leader of an older release passes them too early.
func secondOpinion(cmd *cobra.Command, c *client.Client, grid *api.GridState, req *api.GridRequest) (problems []string, err error) {
	cfg, err := client.LoadConfig(cmd.Flag("config").Value.String())
	if err != nil {
		return nil, err
	}
	web := dial.WithToken(c.Dialer().Control(api.Role_ROLE_MATCHMAKER, dial.MatchmakerSilence), func() string { return cfg.Token })
	asksStores := false
	for _, n := range grid.GetNodes() {
		if n.GetNode().GetName() == grid.GetLeader() {
			asksStores = n.GetStatus().GetVersion() != "" // release 0.5 began to do both
		} else if n.GetNode().GetRole() == api.Role_ROLE_MATCHMAKER {
			found, err := untilRead(cmd, api.NewCopiesClient(web, "https://"+n.GetNode().GetAddress()).Check, req)
			if err == nil {
				return found.GetProblems(), nil
			} else if connect.CodeOf(err) != connect.CodeUnimplemented {
				problems = append(problems, "matchmaker "+n.GetNode().GetName()+" cannot check the stores: "+errorText(err))
			}
		}
	}
	draining := slices.ContainsFunc(grid.GetNodes(), func(n *api.NodeState) bool {
		return n.GetNode().GetRole() == api.Role_ROLE_STORE && n.GetNode().GetDraining()
	})
	if len(problems) == 0 && (!asksStores || draining || req.GetDeep()) {
		problems = []string{"the matchmakers are of an older release, which cannot vouch for the stores' copies: upgrade one of them first"}
	}
	return problems, nil
}
