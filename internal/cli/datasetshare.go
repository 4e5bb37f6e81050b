package cli

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

func groupFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("group", "", "give it to this `GROUP` of yours, whose members may then add versions, share it and remove it")
}

func newDatasetShareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "share NAME[@VERSION]",
		Short: "Let other groups read a dataset, or give it to one of yours",
		Long: `Let other groups read a dataset, or give it to one of yours. A bare NAME means every version that you or your
groups own. A new version has the group and the readers of the one before it. But unless it is an extension, a group
that read that one without a share reads the new one only if you are in it.`,
		Args:              wantArgs(1, 1),
		ValidArgsFunction: completeDatasets,
	}
	asJSON, group := jsonFlag(cmd), groupFlag(cmd)
	with := cmd.Flags().StringArray("with", nil, "let this `GROUP` read it; may repeat")
	without := cmd.Flags().StringArray("without", nil, "stop this `GROUP` from reading it, except in tasks that have been submitted; may repeat")
	cmd.MarkFlagsOneRequired("with", "without", "group")
	return onGrid(cmd, func(c *client.Client, args []string) error {
		shared, err := c.Datasets.ShareDataset(cmd.Context(), &api.ShareDatasetRequest{Name: args[0], With: *with, Without: *without, Group: *group})
		if err == nil && *asJSON {
			return printEach(cmd, shared.GetDatasets())
		}
		for _, d := range shared.GetDatasets() {
			note(cmd, "%s is %s.", client.Versioned(d), cmp.Or(describeSharing(d), "shared with no further group"))
		}
		return err
	})
}

func describeSharing(d *api.Dataset) string {
	var facts []string
	if d.GetGroup() != "" {
		facts = append(facts, "owned by the group "+d.GetGroup())
	}
	if len(d.GetSharedWith()) > 0 {
		facts = append(facts, "shared with "+strings.Join(d.GetSharedWith(), ", "))
	}
	if len(d.GetReadBy()) > 0 {
		facts = append(facts, "readable by "+strings.Join(d.GetReadBy(), ", "))
	}
	return printable(strings.Join(facts, ", and "))
}
