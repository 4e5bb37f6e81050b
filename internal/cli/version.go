package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.org/tess/api"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's release and commit; tess grid shows each server's and site's",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(cmd.OutOrStdout(), "tess", api.Version())
			return err
		},
	}
}
