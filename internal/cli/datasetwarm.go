package cli

import (
	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

func newDatasetWarmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "warm NAME[@VERSION]...",
		Short: "Have idle links bring datasets to the caches before jobs need them",
		Long: `Say that you will soon read these datasets, so that idle links bring them to the caches.
It returns at once, and 'tess dataset show NAME' says how far they have come. Jobs' own inputs always go first.
The request fades over some days, and a dataset gets only the room that it is worth beside other data.`,
		Args:              wantArgs(1, -1),
		ValidArgsFunction: completeDatasets,
	}
	return onGrid(cmd, func(c *client.Client, names []string) error {
		for _, name := range names {
			d, err := c.Datasets.WarmDataset(cmd.Context(), &api.WarmDatasetRequest{Name: name})
			if err != nil {
				return err
			}
			note(cmd, "Idle links will bring %s (%s).", client.Versioned(d), humanBytes(d.GetBytes()))
		}
		return nil
	})
}
