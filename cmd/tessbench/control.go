package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"example.org/tess/internal/bench/control"
	"example.org/tess/internal/bench/replay"
	"example.org/tess/internal/syntax/units"
)

func newControlCommand() *cobra.Command {
	o := control.Options{Duration: 20 * time.Second, Lease: time.Minute}
	var tess string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "control",
		Short: "Measure real matchmakers and relays under simulated pilots, caches and users",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.Dir == "" {
				if o.Dir, err = os.MkdirTemp("", "tessbench-control-"); err != nil {
					return err
				}
				defer os.RemoveAll(o.Dir)
			}
			o.Program = []string{tess}
			if tess == "" {
				self, err := os.Executable()
				if err != nil {
					return err
				}
				o.Program = []string{self, replay.AsTess}
			} else if o.Program[0], err = filepath.Abs(tess); err != nil {
				return err
			}
			debug.SetGCPercent(400) // or the simulated pilots would time their own garbage collector
			began := time.Now()
			o.Progress = func(format string, args ...any) {
				fmt.Fprintf(cmd.ErrOrStderr(), "%6.1f s  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
			}
			result, err := control.Run(cmd.Context(), o)
			if err != nil {
				return err
			}
			out := json.NewEncoder(cmd.OutOrStdout())
			if !asJSON {
				out.SetIndent("", "  ")
			}
			return out.Encode(result)
		},
	}
	f := cmd.Flags()
	f.IntVar(&o.Pilots, "pilots", 20_000, "one-slot pilots")
	f.IntVar(&o.Connections, "connections", 4000, "connections that the pilots share; with as many as pilots, each has its own")
	f.IntVar(&o.Queued, "queued", 400_000, "jobs kept waiting, beyond those that run")
	f.IntVar(&o.Users, "users", 4000, "users")
	f.IntVar(&o.Shapes, "shapes", 500, "distinct needs of jobs")
	f.IntVar(&o.Regions, "regions", 12, "regions, each with one site")
	f.IntVar(&o.Relays, "relays", 2, "relays in each region")
	f.IntVar(&o.Matchmakers, "matchmakers", 3, "matchmakers")
	f.IntVar(&o.Slices, "slices", 0, "make jobs divisible, with so many steps for each of their one or two files")
	f.IntVar(&o.PieceSteps, "piece-steps", 0, "have pilots give up all but so many steps of each attempt, so that every job runs in pieces whatever the scheduler would do")
	f.IntVar(&o.Catalogue, "catalogue", 0, "files to register beyond those that jobs read")
	f.Float64Var(&o.Rate, "rate", 10_000, "jobs a second at peak; latency is measured at half of it")
	f.Var((*units.Duration)(&o.Duration), "duration", "length of each measurement")
	f.Var((*units.Duration)(&o.Lease), "lease", "the pilots' lease")
	f.Var((*units.Duration)(&o.Soak), "soak", "also run at half of peak for this long, watching the leader's memory")
	f.IntVar(&o.Nights, "nights", 0, "also run so many nights at full speed, removing each night's tasks a week later")
	f.IntVar(&o.NightJobs, "night-jobs", 2_000_000, "jobs in each of those nights")
	f.IntSliceVar(&o.Crowds, "crowds", nil, "also have so many `callers` in turn list and submit without a pause, at half of peak; the last crowd stays through --failover")
	f.BoolVar(&o.Failover, "failover", false, "also kill the leader at peak")
	f.StringSliceVar(&o.Outages, "outages", nil, "also lose the leader at peak in each of these `ways` in turn: kill, pause or cut")
	f.BoolVar(&o.Reclaim, "reclaim", false, "also reclaim 30% of one site's pilots within a lease, a third of them coming back stale")
	f.BoolVar(&o.Replace, "replace", false, "also empty a follower's disk under load")
	f.StringVar(&o.Policy, "policy", "", "the scheduling policy, if not the default")
	f.Uint64Var(&o.Seed, "seed", 1, "seed of the workload")
	f.StringVar(&o.Dir, "dir", "", "keep the grid and its logs in this new `folder`")
	f.StringVar(&tess, "tess", "", "the `path` of the tess binary to run (default: the tess built into this one)")
	f.BoolVar(&asJSON, "json", false, "print the figures on one line")
	return cmd
}
