package cli

import (
	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

func newForgetCommand() *cobra.Command {
	cmd := adminCommand("forget ORIGIN PATH", "Say that what an origin no longer shows under a path of the archive is gone for good", 2,
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			resp, err := c.Datasets.ForgetFiles(cmd.Context(), &api.ForgetFilesRequest{Origin: args[0], Path: args[1]})
			if err == nil {
				note(cmd, "The origin %s is no longer expected to have %s under %s.", args[0], counted(resp.GetFiles(), "file"), printable(args[1]))
			}
			return err
		})
	cmd.Long = `A folder that is empty or not there looks the same whether it was deleted or its disk is away. So once a dataset has had
files in it, adding a folder above it is refused, and jobs wait for those files. This says that they were moved or deleted.

It covers only the files that the origin does not show now, changes no dataset, and lapses for a file that is added again.`
	return cmd
}
