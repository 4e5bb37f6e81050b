package cli

import (
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/syntax/units"
)

func newSiteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "site", Short: "Drain or resume a site or one of its hosts, or announce a downtime"}
	down := new(api.Downtime)
	var join, from, until string
	add := func(use, short string, act func(*cobra.Command, *client.Client) error) *pflag.FlagSet {
		run := func(cmd *cobra.Command, c *client.Client, args []string) error {
			if down.Site = args[0]; cmd.Flags().Changed("host") && down.Host == "" {
				return usagef("--host is empty; leave it out for the whole site")
			}
			return act(cmd, c)
		}
		step := adminCommand(use, short, 1, run)
		asAdmin := step.RunE
		step.RunE = func(cmd *cobra.Command, args []string) error {
			if join == "" {
				return asAdmin(cmd, args)
			}
			c, err := (&usageOptions{join: join}).openAsSite()
			if err != nil {
				return err
			}
			defer c.Close()
			return run(cmd, c, args)
		}
		step.Flags().StringVar(&down.Host, "host", "", "only the machine of this `name` (default: all)")
		step.Flags().StringVar(&join, "join", "", "act with the site's own `token`, or @FILE, instead of --config")
		cmd.AddCommand(step)
		return step.Flags()
	}
	set := func(resume bool) func(*cobra.Command, *client.Client) error {
		return func(cmd *cobra.Command, c *client.Client) (err error) {
			if err := setPeriod(cmd, down, from, until); err != nil {
				return err
			}
			switch {
			case join == "" && proto.Equal(down, &api.Downtime{Site: down.Site}):
				_, err = c.Admin.DrainSite(cmd.Context(), &api.DrainSiteRequest{Name: down.Site, Resume: resume})
			case resume:
				_, err = c.Upkeep.EndDowntimes(cmd.Context(), down)
			default:
				if _, err = c.Upkeep.SetDowntime(cmd.Context(), down); err == nil {
					note(cmd, "At %s, %s.", down.Site, down.Words())
				}
			}
			return err
		}
	}
	var asJSON bool
	add("downtimes NAME", "List a site's drains and downtimes", func(cmd *cobra.Command, c *client.Client) error {
		d, err := c.Upkeep.GetDowntimes(cmd.Context(), down)
		if err != nil {
			return err
		}
		all := slices.DeleteFunc(d.GetDowntimes(), func(d *api.Downtime) bool { return down.Host != "" && !d.Covers(down.Host) })
		for _, site := range d.GetDrainingSites() {
			all = append(all, &api.Downtime{Site: site})
		}
		if asJSON {
			return printEach(cmd, all)
		}
		out := newTable(cmd.OutOrStdout(), "BY", "WHAT")
		for _, d := range all {
			out.row(map[bool]string{false: "admin", true: "site"}[d.GetBySite()], d.Words())
		}
		return out.flush()
	}).BoolVar(&asJSON, "json", false, "print JSON")
	f := add("drain NAME", "Let a site's jobs finish, give its pilots no new ones, and have its factories start no more", set(false))
	f.StringVar(&from, "from", "", "work on until shortly before this `time`, such as +2h or the next 18:00 UTC, and then move the jobs that are left (default: drain now, and move none)")
	f.StringVar(&until, "until", "", "resume at this `time` (default: at tess admin site resume)")
	f.StringVar(&down.Reason, "reason", "", "a `text` for tess grid and the admin's log")
	add("resume NAME", "Undo a drain, and withdraw the downtimes; a site cannot undo an admin's", set(true))
	return cmd
}

func setPeriod(cmd *cobra.Command, down *api.Downtime, from, until string) error {
	if cmd.Flags().Changed("from") && from == "" || cmd.Flags().Changed("until") && until == "" {
		return usagef("--from or --until is empty")
	}
	now := time.Now()
	begins, err := units.Coming(from, now, 0)
	if err != nil {
		return usagef("--from: %w", err)
	}
	ends, err := units.Coming(until, now, begins)
	if err != nil {
		return usagef("--until: %w", err)
	}
	down.FromMs, down.UntilMs = int64(begins), int64(ends)
	return nil
}
