package cli

import (
	"crypto/rand"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

// checkGrid returns the grid with its problems, once the stores have read what they are to read.
func checkGrid(cmd *cobra.Command, c *client.Client, deep bool) (*api.GridState, error) {
	req := &api.GridRequest{Check: true, Deep: deep, Ticket: rand.Text()}
	for told := false; ; told = true {
		grid, err := c.Overview.Grid(cmd.Context(), req)
		if err == nil && !grid.GetVerifies() { // it would pass stores that have yet to restore their copies
			return nil, api.TooOld("the grid")
		}
		if err != nil || !grid.GetReading() {
			return grid, err
		}
		if !told {
			note(cmd, "Waiting for the stores to read their copies.")
		}
	}
}
