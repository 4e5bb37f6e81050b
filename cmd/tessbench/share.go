package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"example.org/tess/internal/bench/bound"
	"example.org/tess/internal/bench/replay"
)

func newSpreadCommand() *cobra.Command {
	var policy string
	cmd := &cobra.Command{
		Use:   "spread DIR MACHINES PLAN",
		Short: "Assign a scenario's processes to many machines",
		Long: `Assign a scenario's processes to many machines, and write the folder PLAN from which each starts its share.

Each line of the file MACHINES is a host's name and the places that it serves: "central", regions, sites or single
processes. The first central host plays the users, and tasks are delivered only if it has a store. PLAN holds the grid's credentials.`,
		Args: cobra.ExactArgs(3),
		RunE: func(_ *cobra.Command, args []string) error {
			s, err := bound.Load(args[0])
			if err != nil {
				return err
			}
			return replay.Spread(s, args[1], args[2], policy)
		},
	}
	policyFlag(cmd, &policy)
	return cmd
}

func newShareCommand() *cobra.Command {
	var o replay.Options
	var share replay.Share
	var start int64
	cmd := &cobra.Command{
		Use:   "share DIR PLAN --start TIME --out OUT",
		Short: "Run this machine's share of a scenario",
		Long: `Run this machine's share of a scenario. tessbench must lie at the same path on all machines.

The users' machine exits when it has the results. Then send the others SIGTERM, and give all their histories
to 'tessbench check'. Archives and sites' links are held to their rates, and pilots and sites are cut off, as on one machine.
Other rates and partitions are left to the real network.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := bound.Load(args[0])
			if err != nil {
				return err
			}
			now := time.Now() // gives time 0 a monotonic reading, so that the clock may be moved later
			share.Plan, share.Zero, o.Progress = args[1], now.Add(time.Unix(start, 0).Sub(now)), cmd.ErrOrStderr()
			return replay.RunShare(cmd.Context(), s, share, o)
		},
	}
	replayFlags(cmd, &o)
	host, _ := os.Hostname()
	cmd.Flags().StringVar(&share.Machine, "machine", host, "this machine's `name` in the plan")
	cmd.Flags().Int64Var(&start, "start", 0, "time 0, in Unix `seconds`; the caches must be warm by then")
	_ = cmd.MarkFlagRequired("start")
	return cmd
}
