package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/syntax/units"
)

func newSoftwareCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "software", Short: "Add, list and remove software that jobs can ask for"}
	cmd.AddCommand(newSoftwareAddCommand(), newSoftwareListCommand(), newSoftwareRemoveCommand())
	return cmd
}

func newSoftwareAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME PATH",
		Short: "Upload a conda environment, a virtual environment or any folder",
		Long: fmt.Sprintf(`Upload a conda environment, a virtual environment or any folder, for tess submit --software NAME.
Prints NAME@VERSION: adding a name again makes NAME@2, and a bare NAME means the newest.

Only what you have not stored before is sent. Jobs see the folder read-only, at the path that it was built for, with its bin
first on PATH. A conda environment's activation scripts are run once, here, and jobs get the variables that they set.
A virtual environment brings the Python that it was made from, unless that is under /usr.
It may have at most %s in %d files.`, units.Size(api.MaxSoftwareBytes), api.MaxSoftwareFiles),
		Example: `  tess software add hep "$CONDA_PREFIX"`,
		Args:    wantArgs(2, 2),
	}
	var o client.SoftwareOptions
	asJSON := jsonFlag(cmd)
	cmd.Flags().StringVar(&o.At, "at", "", "show it to jobs at this `PATH` (default: the one in its scripts, or else where it is)")
	cmd.Flags().StringVar(&o.Links, "links", "", "`HOW` to add links that lead out of it: copy their targets, or keep them for the machines to follow (default: refuse them)")
	cmd.Flags().BoolVar(&o.Private, "private", false, "hide it from your groups")
	return onGrid(cmd, func(c *client.Client, args []string) error {
		bar := newProgress(cmd.ErrOrStderr())
		o.Progress = func(stored, of int64) {
			bar.show(int(stored>>10), int(of>>10), humanBytes(stored)+" of "+humanBytes(of)+" stored")
		}
		added, err := c.AddSoftware(cmd.Context(), args[0], args[1], o)
		bar.clear()
		if err != nil {
			return blameUsage(err)
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), added.SoftwareInfo)
		}
		note(cmd, "Added %s (%s) by sending %s. Jobs see them at %s.",
			counted(added.GetFiles(), "file"), humanBytes(added.GetBytes()), humanBytes(added.Sent), printable(added.GetPath()))
		if other := added.GetOtherPath(); other != "" {
			note(cmd, "They are at %s too.", printable(other))
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), added.Ref())
		return err
	})
}

func newSoftwareListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the software that you may use", Args: wantArgs(0, 0)}
	asJSON := jsonFlag(cmd)
	return onGrid(cmd, func(c *client.Client, _ []string) error {
		list, err := c.Software.ListSoftware(cmd.Context(), &api.ListSoftwareRequest{})
		if err != nil {
			return err
		}
		if *asJSON {
			return printEach(cmd, list.GetSoftware())
		}
		out := newTable(cmd.OutOrStdout(), "SOFTWARE", "FILES", "SIZE", "ADDED", "OWNER", "PATH")
		for _, s := range list.GetSoftware() {
			out.row(s.Ref(), s.GetFiles(), humanBytes(s.GetBytes()), humanTime(s.GetAddedMs()), s.GetOwner(), s.GetPath())
		}
		return out.flush()
	})
}

func newSoftwareRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rm NAME[@VERSION]...",
		Short: "Remove software for good",
		Long: `Remove one version of each name for good. A bare NAME will do if it has only one.
This is refused while an unfinished task uses it. Bytes that your other software and tasks share with it stay.`,
		Args:              wantArgs(1, -1),
		ValidArgsFunction: completeSoftware,
	}
	return onGrid(cmd, func(c *client.Client, names []string) error {
		return removeEach(cmd, names, func(name string) (string, error) {
			s, err := c.Software.RemoveSoftware(cmd.Context(), &api.RemoveSoftwareRequest{Name: name, Key: client.NewKey()})
			return s.Ref(), err
		})
	})
}
