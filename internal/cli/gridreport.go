package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/syntax/units"
)

// reportOptions are those of `tess grid --report`.
type reportOptions struct {
	wanted   bool
	from, to moment
}

func addReportFlags(cmd *cobra.Command) *reportOptions {
	o := &reportOptions{}
	cmd.Flags().BoolVar(&o.wanted, "report", false, "say where the hours of a period went, what limited it, and how near it came to its lower bound")
	cmd.Flags().Var(&o.from, "from", "with --report: begin at this `TIME`, such as 18:00, '2027-01-05 18:00' or 12h, in UTC (default a day before --to)")
	cmd.Flags().Var(&o.to, "to", "with --report: end at this `TIME` (default now)")
	cmd.MarkFlagsMutuallyExclusive("report", "check")
	cmd.MarkFlagsMutuallyExclusive("report", "deep")
	return o
}

func (o *reportOptions) print(cmd *cobra.Command, c *client.Client, asJSON bool) error {
	h, err := c.Accounts.Report(cmd.Context(), &api.HoursRequest{FromMs: int64(o.from), ToMs: int64(o.to)})
	if err != nil {
		return blameUsage(err)
	}
	if asJSON {
		return printJSON(cmd.OutOrStdout(), h)
	}
	return printHours(cmd.OutOrStdout(), h)
}

func printHours(w io.Writer, h *api.Hours) error {
	human := func(seconds float64) string { return units.Duration(api.Duration(seconds)).Human() }
	share := func(part, whole float64) string { return percent(int64(1000*part), int64(1000*whole)) }
	if h.GetTakenS() == 0 {
		_, err := fmt.Fprintf(w, "No work is recorded from %s to %s UTC.\n", moment(h.GetFromMs()), moment(h.GetToMs()))
		return err
	}
	fmt.Fprintf(w, "The grid had work from %s to %s UTC, on %.0f cores on average.\n", moment(h.GetFromMs()), moment(h.GetToMs()), h.GetLentCoreS()/h.GetTakenS())
	fmt.Fprintln(w, h.Verdict(human))
	out := newTable(w)
	out.row()
	out.row("CAUSE", "TIME", "SHARE", "SHARE OF THE CORES, OVER THE PERIOD", "WHERE")
	for _, c := range api.Notable(h.GetCauses(), h.GetTakenS()) {
		out.row(c.GetCause(), human(c.GetSeconds()), share(c.GetSeconds(), h.GetTakenS()), "|"+strip(h.GetColumns(), c.GetCause())+"|", c.Where())
	}
	out.row()
	out.row("BOUND", "TIME", "IS THAT OF")
	for _, b := range h.GetBounds() {
		out.row(b.GetResource(), human(b.GetSeconds()), b.GetText())
	}
	out.row()
	out.row("REGION", "CORES", "RUNNING", "LINK IN USE", "A FETCH WAITS FOR IT", "AND AT ORIGINS", "FETCHED", "SERVED")
	for _, r := range h.GetRegions() {
		out.row(r.GetName(), fmt.Sprintf("%.0f", r.GetLentCoreS()/h.GetTakenS()), share(r.GetRunningCoreS(), r.GetLentCoreS()),
			share(r.GetFetchedBytes(), r.GetLinkBytes()), human(r.GetLinkWaitS()), human(r.GetOriginWaitS()), humanBytes(int64(r.GetFetchedBytes())), humanBytes(int64(r.GetServedBytes())))
	}
	for i, o := range h.GetOrigins() {
		if i == 0 {
			out.row()
			out.row("ORIGIN", "SENT", "MEAN RATE", "BEST RATE")
		}
		out.row(o.GetName(), humanBytes(int64(o.GetSentBytes())), humanBytes(int64(o.GetSentBytes()/h.GetTakenS()))+"/s", humanBytes(int64(o.GetBestBytesPerS()))+"/s")
	}
	out.row()
	for _, c := range api.Notable(h.GetCauses(), h.GetTakenS()) {
		if c.GetText() != c.GetCause() {
			out.row(c.GetCause() + ": " + c.GetText())
		}
	}
	return out.flush()
}

// strip draws a cause's share of the cores, with three columns to a character.
func strip(columns []*api.HoursColumn, cause string) string {
	const merged = 3
	var picture strings.Builder
	bars := []rune(" ▁▂▃▄▅▆▇█")
	for i := 0; i+merged <= len(columns); i += merged {
		own, all := 0.0, 1e-9
		for _, column := range columns[i : i+merged] {
			own += column.GetCores()[cause]
			for _, cores := range column.GetCores() {
				all += cores
			}
		}
		picture.WriteRune(bars[int(float64(len(bars)-1)*own/all+0.5)])
	}
	return picture.String()
}
