package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

func newDatasetRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rm NAME[@VERSION]...",
		Short: "Remove datasets, and the files of uploaded ones, for good",
		Long: `Remove one version of each dataset for good. A bare NAME will do if it has only one.
Uploaded files are deleted, which is refused while an unfinished task reads them. The archive and tasks' outputs stay.`,
		Args:              wantArgs(1, -1),
		ValidArgsFunction: completeDatasets,
	}
	return onGrid(cmd, func(c *client.Client, names []string) error {
		return removeEach(cmd, names, func(name string) (string, error) {
			d, err := c.Datasets.RemoveDataset(cmd.Context(), &api.RemoveDatasetRequest{Name: name, Key: client.NewKey()})
			return fmt.Sprintf("%s (%s)", client.Versioned(d), counted(d.GetFiles(), "file")), err
		})
	})
}

// removeEach goes on after a refusal, but not once the grid is out of reach.
func removeEach(cmd *cobra.Command, names []string, remove func(name string) (removed string, err error)) error {
	var failures []error
	for _, name := range names {
		removed, err := remove(name)
		failures = append(failures, err)
		if exitCode(err) == exitLater {
			break
		} else if err == nil {
			note(cmd, "Removed %s.", removed)
		}
	}
	return errors.Join(failures...)
}
