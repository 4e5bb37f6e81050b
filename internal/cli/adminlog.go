package cli

import (
	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

func newAdminLogCommand() *cobra.Command {
	var from moment
	var asJSON *bool
	cmd := adminCommand("log", "List who has changed the grid, and when; the last 10,000 changes of admins are kept, and as many of sites", 0,
		func(cmd *cobra.Command, c *client.Client, _ []string) error {
			list, err := c.Admin.ListActs(cmd.Context(), &api.ListActsRequest{FromMs: int64(from)})
			if err != nil {
				return err
			}
			if *asJSON {
				return printEach(cmd, list.GetActs())
			}
			out := newTable(cmd.OutOrStdout(), "WHEN", "WHO", "TOKEN", "WHAT")
			for _, act := range list.GetActs() {
				out.row(humanTime(act.GetAtMs()), act.GetRole().Word()+" "+act.GetName(), act.GetTokenId(), act.GetWhat())
			}
			return out.flush()
		})
	asJSON = jsonFlag(cmd)
	cmd.Flags().Var(&from, "from", "leave out what is before this `time`, in UTC or as in 7d (default: nothing)")
	return cmd
}
