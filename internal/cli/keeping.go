package cli

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/syntax/units"
)

// keepOptions says where a task's outputs go, and for how long they stay. Each YAML key is also the name of a flag.
type keepOptions struct {
	Deliver    string   `yaml:"deliver"`
	DropCopies bool     `yaml:"drop-copies"`
	Keep       keepTime `yaml:"keep"`
}

func (o *keepOptions) addFlags(f *pflag.FlagSet) {
	f.StringVar(&o.Deliver, "deliver", "", "have the grid copy each job's outputs to `NAME:FOLDER` as it commits, as tess export does")
	f.BoolVar(&o.DropCopies, "drop-copies", false, "with --deliver to a durable destination, free the stores' copies once they have been read back from there")
	f.Var(&o.Keep, "keep", "remove the task this `TIME` after it has ended and been delivered, such as 30d, or keep it forever (default: the grid's, or forever)")
}

func (o *keepOptions) keeping() *api.Keeping {
	if *o == (keepOptions{}) {
		return nil
	}
	return &api.Keeping{Deliver: o.Deliver, DropCopies: o.DropCopies, KeepS: float64(o.Keep)}
}

// keepTime is in seconds, and below 0 for ever.
type keepTime float64

func (*keepTime) Type() string { return "time" }

func (k *keepTime) String() string {
	if *k < 0 {
		return "forever"
	}
	return monthsOrMinutes.ReplaceAllString(units.Duration(api.Duration(float64(*k))).String(), "${0}in")
}

// Outputs are far more often kept for six months than for six minutes, and their removal cannot be undone.
var monthsOrMinutes = regexp.MustCompile(`^\s*[0-5]?\d(\.\d*)?[\s\p{Zs}]*m\s*$`)

func (k *keepTime) Set(text string) error {
	if strings.EqualFold(strings.TrimSpace(text), "forever") {
		*k = -1
		return nil
	}
	if monthsOrMinutes.MatchString(text) {
		return fmt.Errorf("%q %w", text, units.ErrMonthsOrMinutes)
	}
	var d units.Duration
	if err := d.Set(text); errors.Is(err, units.ErrMonthsOrMinutes) {
		return err
	} else if err != nil || d <= 0 {
		return fmt.Errorf("%q is not a time to keep a task for: write it like 30d, or forever", text)
	}
	*k = keepTime(d.Std().Seconds())
	return nil
}

func (k *keepTime) UnmarshalYAML(node *yaml.Node) error {
	if err := k.Set(node.Value); err != nil {
		return fmt.Errorf("line %d: %w", node.Line, err)
	}
	return nil
}

// gridKeepTime is the grid's keepTime, which is 0 for ever.
type gridKeepTime struct{ Seconds keepTime }

func (g gridKeepTime) MarshalYAML() (any, error) { return g.Seconds.String(), nil }

func (g *gridKeepTime) UnmarshalYAML(node *yaml.Node) error {
	if d, err := units.ParseDuration(node.Value); err == nil && d == 0 {
		return nil
	}
	err := g.Seconds.UnmarshalYAML(node)
	g.Seconds = max(g.Seconds, 0)
	return err
}

func noteKeeping(cmd *cobra.Command, task *api.SubmitResponse) {
	if to := task.GetDeliversTo(); to != "" {
		note(cmd, "note: its outputs go to %s", to)
	}
	if expiry := task.ExpiryNote(); expiry != "" {
		note(cmd, "note: %s", expiry)
		task.Warnings = slices.DeleteFunc(task.Warnings, func(warning string) bool { return warning == expiry })
	}
}

// deliveryProgress is empty unless only a delivery is left to wait for.
func deliveryProgress(s *api.TaskStatus) string {
	for _, d := range s.GetDeliveries() {
		if s.GetState() == client.Done && d.GetState() == api.DeliveryCopying {
			return printable(d.Describe(s.GetTask()))
		}
	}
	return ""
}

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export TASK NAME:FOLDER",
		Short: "Have the grid copy a task's outputs to a destination",
		Long: `Have the grid copy a task's outputs to a destination, laid out as tess get lays them out, and wait for that.

NAME is one of the grid's destinations, which tess quota lists. FOLDER is within your own folder there, or with a
leading / from the top, as in /group/higgs/skim. A folder holds one task. A different file is never overwritten.

Exits 0 only when every job has committed, and all is there and checked. The copying goes on if this command is
stopped, and takes in jobs that commit later. Run again, it checks every file and copies what is missing.`,
		Args: wantArgs(2, 2),
	}
	req := &api.ExportRequest{}
	cmd.Flags().BoolVar(&req.Cancel, "cancel", false, "give that delivery up instead; what has been copied stays")
	cmd.Flags().BoolVar(&req.AllowEqualInputs, "allow-equal-inputs", false, "as for tess get")
	return onTarget(cmd, false, func(c *client.Client, t target, rest []string) error {
		req.Task, req.To = t.task, rest[0]
		bar := newProgress(cmd.ErrOrStderr())
		d, err := c.Export(cmd.Context(), req, func(s *api.TaskStatus, d *api.DeliveryStatus) {
			bar.show(int(d.GetDelivered()), int(s.GetTotal()), printable(d.Describe(t.task)))
		})
		bar.clear()
		switch {
		case err != nil && d != nil && cmd.Context().Err() != nil:
			return fmt.Errorf("stopped waiting; the export carries on, and tess wait %d follows it", t.task)
		case err != nil:
			return blameUsage(err)
		case req.GetCancel() && d.GetState() == "":
			note(cmd, "Task %d has no delivery to %s.", t.task, d.GetTo())
		case req.GetCancel():
			note(cmd, "Task %d is no longer delivered to %s.", t.task, d.GetTo())
		default:
			note(cmd, "Exported %s (%s) to %s.", counted(d.GetDelivered(), "job"), humanBytes(d.GetBytes()), d.GetTo())
			lineage, _ := c.Lineage(cmd.Context(), t.task) // it is all there, whatever has become of the grid
			noteLeftOut(cmd, lineage)
		}
		return nil
	})
}

func newKeepCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keep TASK TIME|forever",
		Short: "Put off a task's expiry",
		Long:  "Keep a task for at least TIME from now, or from its end if that is later. It never brings an expiry nearer.",
		Args:  wantArgs(2, 2),
	}
	return onTarget(cmd, false, func(c *client.Client, t target, rest []string) error {
		var keep keepTime
		if err := keep.Set(rest[0]); err != nil {
			return usageError{err}
		}
		expiry, err := c.Outputs.Keep(cmd.Context(), &api.KeepRequest{Task: t.task, KeepS: float64(keep)})
		if err == nil {
			note(cmd, "Task %d: %s.", t.task, expiry.Describe(t.task))
		}
		return blameUsage(err)
	})
}

func newQuotaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "quota",
		Short: "Show what you and your groups store, and may",
		Long: `Show what you and your groups keep on the stores, and the quotas. A task counts for its user's first group.
It also names the destinations, and the folders there, that you may deliver to.`,
		Args: cobra.NoArgs,
	}
	asJSON := jsonFlag(cmd)
	all := cmd.Flags().Bool("all", false, "list every user and group")
	return onGrid(cmd, func(c *client.Client, _ []string) error {
		quota, err := c.Outputs.Quota(cmd.Context(), &api.QuotaRequest{All: *all})
		for i := 0; *asJSON && err == nil && i < len(quota.GetRows()); i++ {
			err = printJSON(cmd.OutOrStdout(), quota.GetRows()[i])
		}
		if *asJSON || err != nil {
			return err
		}
		out := newTable(cmd.OutOrStdout(), "KIND", "NAME", "STORED", "QUOTA", "USED")
		for _, row := range quota.GetRows() {
			limit, used := "none", ""
			if row.GetQuotaBytes() > 0 {
				limit, used = humanBytes(row.GetQuotaBytes()), percent(row.GetStoredBytes(), row.GetQuotaBytes())
			}
			out.row(row.GetKind(), row.GetName(), humanBytes(row.GetStoredBytes()), limit, used)
		}
		if err := out.flush(); err != nil {
			return err
		}
		open, err := c.Outputs.ListDestinations(cmd.Context(), &api.ListDestinationsRequest{})
		for _, d := range open.GetDestinations() {
			note(cmd, "You may deliver to %s, under %s%s.", d.GetName(), printable(strings.Join(d.GetFolders(), " and ")), map[bool]string{true: ", with --drop-copies too"}[d.GetDurable()])
		}
		return err
	})
}
