package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

func newReleaseCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "release", Short: "Choose the builds of tess that pilots fetch, site by site"}
	add := adminCommand("add NAME FILE...", "Store a build for each processor under a name", 0, func(cmd *cobra.Command, c *client.Client, args []string) error {
		release, err := c.WithNotes(func(text string) { note(cmd, "%s", text) }).AddRelease(cmd.Context(), args[0], args[1:]...)
		for _, b := range release.GetBuilds() {
			fmt.Fprintln(cmd.OutOrStdout(), b.GetSha256(), b.GetArch())
		}
		return err
	})
	add.Args = cobra.MinimumNArgs(2)

	var sites []string
	set := adminCommand("set NAME", "Have new pilots run a release, at every site or at some", 1, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if cmd.Flags().Changed("site") && len(sites) == 0 { // as from an empty variable
			return errors.New("--site names no site; leave it out to set the release of all")
		}
		_, err := c.Releases.SetRelease(cmd.Context(), &api.SetReleaseRequest{Name: args[0], Sites: sites})
		return err
	})
	set.Flags().StringSliceVar(&sites, "site", nil, "only these `sites`")

	remove := adminCommand("remove NAME", "Forget a release that no site uses", 1, func(cmd *cobra.Command, c *client.Client, args []string) error {
		all, err := c.Releases.GetRollout(cmd.Context(), new(api.GetRolloutRequest))
		if err != nil {
			return err
		} else if all.Named(args[0]) == nil {
			return fmt.Errorf("there is no release %q: see `tess admin release list`", args[0])
		}
		_, err = c.Releases.RemoveRelease(cmd.Context(), &api.RemoveReleaseRequest{Name: args[0]})
		return err
	})
	cmd.AddCommand(add, set, newReleaseListCommand(), remove)
	return cmd
}

func newReleaseListCommand() *cobra.Command {
	var asJSON *bool
	cmd := adminCommand("list", "List the releases, and the sites that use each", 0, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		all, err := c.Releases.GetRollout(cmd.Context(), new(api.GetRolloutRequest))
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(cmd.OutOrStdout(), all)
		}
		t := newTable(cmd.OutOrStdout(), "NAME", "BUILDS", "SITES")
		for _, release := range all.GetReleases() {
			var builds []string
			for _, b := range release.GetBuilds() {
				builds = append(builds, fmt.Sprintf("%s:%.12s", b.GetArch(), b.GetSha256()))
			}
			sites := slices.DeleteFunc(slices.Sorted(maps.Keys(all.GetSites())), func(site string) bool { return all.Of(site) != release.GetName() })
			if all.GetEverywhere() == release.GetName() {
				sites = append(sites, "(default)")
			}
			t.row(release.GetName(), strings.Join(builds, ","), strings.Join(sites, ","))
		}
		return t.flush()
	})
	asJSON = jsonFlag(cmd)
	return cmd
}
