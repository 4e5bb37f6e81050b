//go:build linux

package cli

import (
	"github.com/spf13/cobra"

	"example.org/tess/internal/platform/logs"
	"example.org/tess/internal/site/factory"
)

func newFactoryCommand() *cobra.Command {
	var dryRun bool
	var path string
	cmd := &cobra.Command{
		Use:   "factory --config site.yaml",
		Short: "Keep pilots coming at a site, within its limits",
		Long: `Keep as many pilots coming at a site as the grid can feed there. The site's file has these keys:

  join         the site's token, or @FILE
  backend      local, slurm, htcondor, arc, kubernetes, ec2 or commands
  max_pilots, max_cores    the most that may exist, waiting or running; one is needed
  max_pending  the most that may be waiting to join (no limit)
  budget       limit, pilot_hour, egress_per_gb, per: day or month (all time); needed for ec2
  pilot        cores, gpus, memory, disk, scratch, time, idle (4 cycles), notice (30s), tags, reclaimable (true),
               program (this one; auto fetches it), token_file, proxy, setup, args
  slurm        account, partition, qos, min_time, nodes, options
  htcondor     ce, token_file, submit
  arc          ce, queue, runtime_environments, ca, and token_file, oauth or certificate_file
  kubernetes   server, ca_file, token_file, namespace, image, pod, container
  ec2          region, endpoint, credentials, image, instance_type or instance_types, subnet or subnets,
               security_groups, launch_template
  commands     preset (pbs or lsf), start, list, stop, options, lag (the timeout)
  name (the backend), dir (tess-factory), proxy, metrics, cycle (30s), timeout (1m),
  join_within (10m), start_within (6h)

When the factory stops, local pilots stop too. Others carry on, and end themselves once idle.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if path == "" {
				return usagef("a factory needs --config, with its site's file")
			}
			cfg, err := factory.Load(path, parsePilotArgs)
			if err != nil {
				return usagef("%w", err)
			}
			f, err := factory.New(cmd.Context(), cfg, logs.New(cmd.ErrOrStderr()))
			if err != nil {
				return err
			}
			if dryRun {
				return f.DryRun(cmd.Context(), cmd.OutOrStdout())
			}
			return f.Run(cmd.Context())
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the site's `file`")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "print what one cycle would submit, and exit")
	return cmd
}

func parsePilotArgs(args []string) error {
	cmd := newPilotCommand()
	if err := cmd.ParseFlags(args); err != nil {
		return err
	}
	return cmd.ValidateArgs(cmd.Flags().Args())
}
