package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/syntax/units"
)

type usageOptions struct {
	by, site, host, join string
	from, to             bound
	at                   moment
	asJSON               *bool
}

func newUsageCommand() *cobra.Command {
	var o usageOptions
	cmd := &cobra.Command{
		Use:   "usage",
		Short: "Show how lent time was used, or whose jobs ran on a host",
		Long: `Show how lent time was used, in core-hours, or whose jobs ran on a host.

Time is useful if its work was committed or saved, and lost if it was not. A site's
idle time is what its pilots offered and no job took. CPU is the processor time that
programs used, in useful and lost time alike. Usage counts
an attempt when it ends, and stays after its task is removed. A date or a number of days stands for that whole UTC day.
Hours, several dimensions at once, and who ran on a host are kept for a year.

A TIME is 2027-01-05, '2027-01-05 14:30' or RFC 3339, in UTC unless it says otherwise,
or the last time that it was 18:00, or how long ago, as in 7d.`,
		Example: `  tess usage --by group --from 30d
  tess usage --by site,group --from 18:00 --to 08:00
  tess usage --host node17 --at '2027-01-05 14:30' --join @site.token`,
		Args: wantArgs(0, 0),
	}
	f := cmd.Flags()
	f.StringVar(&o.by, "by", "site", "add up by site, user or group, or by several, as in site,group")
	f.Var(&o.from, "from", "count from this `TIME` (default the beginning)")
	f.Var(&o.to, "to", "count up to this `TIME` (default now)")
	f.StringVar(&o.host, "host", "", "list the attempts that ran on this `HOST`, at most 10,000; for admins, and for a site's own token")
	f.Var(&o.at, "at", "with --host: only those that ran at this `TIME`")
	f.StringVar(&o.site, "site", "", "with --host: the host's `SITE` (default that of the token)")
	f.StringVar(&o.join, "join", "", "ask with a site's `token`, or @FILE, instead of --config")
	cmd.MarkFlagsMutuallyExclusive("by", "host")
	cmd.MarkFlagsMutuallyExclusive("at", "from")
	cmd.MarkFlagsMutuallyExclusive("at", "to")
	o.asJSON = jsonFlag(cmd)
	open := clientFlag(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		if o.host == "" && (o.at != 0 || o.site != "") {
			return usagef("--at and --site go with --host")
		}
		if o.join != "" {
			open = o.openAsSite
		}
		c, err := open()
		if err != nil {
			return err
		}
		defer c.Close()
		if o.host != "" {
			return blameUsage(o.printVisits(cmd, c))
		}
		return blameUsage(o.printUsage(cmd, c))
	}
	return cmd
}

func (o *usageOptions) openAsSite() (*client.Client, error) {
	invitation, err := auth.ReadInvitation(o.join)
	if err != nil {
		return nil, usageError{err}
	}
	dialer, err := dial.New(invitation.GetCa(), "")
	if err != nil {
		return nil, err
	}
	return client.Over(dialer, invitation.GetMatchmakers).As(invitation.GetToken()), nil
}

func (o *usageOptions) printUsage(cmd *cobra.Command, c *client.Client) error {
	resp, err := c.Accounts.Usage(cmd.Context(), &api.UsageRequest{
		By: o.by, FromMs: int64(o.from.Moment), ToMs: int64(o.to.Moment), ExactFrom: o.from.exact, ExactTo: o.to.exact,
	})
	if err != nil {
		return err
	}
	if resp.GetWholeDays() {
		warn(cmd, []string{"that period is known only by the day, so this counts the whole UTC days that it touches"})
	}
	if *o.asJSON {
		return printEach(cmd, resp.GetRows())
	}
	hours := func(seconds float64) string { return fmt.Sprintf("%.2f", seconds/3600) }
	out, by := newTable(cmd.OutOrStdout()), strings.Split(o.by, ",")
	switch o.by {
	case "site":
		out.row("SITE", "USEFUL", "LOST", "ATTEMPTS", "COMMITTED", "IDLE", "LENT", "CPU")
	case "user":
		out.row("USER", "USEFUL", "LOST", "ATTEMPTS", "COMMITTED", "STORED", "CPU")
	default:
		out.row(strings.ToUpper(o.by), "USEFUL", "LOST", "ATTEMPTS", "COMMITTED", "CPU")
	}
	for _, r := range resp.GetRows() {
		names := []string{r.GetName()}
		if len(by) > 1 {
			names = r.Names(by)
		}
		for i := range names {
			names[i] = cmp.Or(names[i], "(none)")
		}
		cells := []any{strings.Join(names, ","), hours(r.GetUsefulS()), hours(r.GetLostS()), r.GetAttempts(), r.GetCommitted()}
		switch o.by {
		case "site":
			cells = append(cells, hours(r.GetIdleS()), hours(r.GetUsefulS()+r.GetLostS()+r.GetIdleS()))
		case "user":
			cells = append(cells, humanBytes(r.GetStoredBytes()))
		}
		out.row(append(cells, hours(r.GetCpuS()))...)
	}
	note(cmd, "Times are in core-hours.")
	return out.flush()
}

func (o *usageOptions) printVisits(cmd *cobra.Command, c *client.Client) error {
	req := &api.VisitsRequest{Site: o.site, Host: o.host, FromMs: int64(cmp.Or(o.at, o.from.Moment)), ToMs: int64(cmp.Or(o.at, o.to.Moment))}
	resp, err := c.Accounts.Visits(cmd.Context(), req)
	if err != nil {
		return err
	}
	if resp.GetTruncated() {
		note(cmd, "There are more: narrow the period with --from and --to.")
	}
	if *o.asJSON {
		return printEach(cmd, resp.GetVisits())
	}
	out := newTable(cmd.OutOrStdout(), "USER", "JOB", "ATTEMPT", "PILOT", "FROM (UTC)", "TO (UTC)")
	for _, v := range resp.GetVisits() {
		to := cmp.Or(moment(v.GetEndedMs()).String(), "running")
		if v.GetUnheard() {
			to += " or later: its pilot fell silent"
		}
		out.row(v.GetUser(), fmt.Sprintf("%d.%d", v.GetId().GetTask(), v.GetId().GetJob()), v.GetId().GetAttempt(), v.GetPilot(),
			moment(v.GetStartedMs()).String(), to)
	}
	return out.flush()
}

func printEach[T any](cmd *cobra.Command, rows []T) error {
	for _, row := range rows {
		if err := printJSON(cmd.OutOrStdout(), row); err != nil {
			return err
		}
	}
	return nil
}

// moment is a flag's time.
type moment = units.Moment

// A bound is one end of a period. It is exact unless it was given as a date, or in days.
type bound struct {
	units.Moment
	exact bool
}

func (b *bound) Set(text string) error {
	_, notDate := time.Parse(time.DateOnly, text)
	b.exact = notDate != nil && !strings.HasSuffix(text, "d")
	return b.Moment.Set(text)
}
