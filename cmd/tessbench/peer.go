package main

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"example.org/tess/internal/bench/bound"
	"example.org/tess/internal/bench/peer"
	"example.org/tess/internal/bench/replay"
)

func newPeerCommand() *cobra.Command {
	var o peer.Options
	var out string
	var limit float64
	cmd := &cobra.Command{
		Use:   "peer DIR --out OUT",
		Short: "Run a scenario on HTCondor and XCache, and check every result",
		Long:  "Run a scenario on HTCondor and XCache, and check every result. peers/night.sh installs them, and runs this in a network of its own.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := bound.Load(args[0])
			if err != nil {
				return err
			}
			s.LimitS, o.Progress, o.History = cmp.Or(limit, s.LimitS), cmd.ErrOrStderr(), filepath.Join(out, replay.HistoryFile)
			if err := os.RemoveAll(filepath.Join(out, reportFile)); err != nil {
				return err
			}
			if err := peer.Run(cmd.Context(), s, o); err != nil {
				return err
			}
			return judge(cmd, s, args[0], out, o.History)
		},
	}
	f := cmd.Flags()
	f.StringVar(&out, "out", "", "the `folder` for the history and the report")
	f.StringVar(&o.Work, "work", "", "where to keep the archive and the servers' disks meanwhile (default: the temporary `folder`)")
	f.BoolVar(&o.Keep, "keep", false, "leave the servers' disks and logs behind")
	f.StringVar(&o.Condor, "condor", "", "the `folder` that holds HTCondor's bin, sbin and lib")
	f.StringVar(&o.XRootD, "xrootd", "", "the `folder` that holds XRootD's bin")
	f.StringVar(&o.Policy, "policy", peer.Managed, "the `name` of the way jobs and data are placed: "+strings.Join(peer.Policies(), ", "))
	f.IntVar(&o.Clock, "clock", 5, "run HTCondor's clock `N` times as fast")
	f.Float64Var(&o.SaveEvery, "save-every", 8, "have jobs save and restart at `N` times the scenario's interval")
	f.BoolVar(&o.FreeLinks, "free-links", false, "limit no rate, which leaves what HTCondor itself costs")
	f.Float64Var(&limit, "limit", 0, "give up after so many `seconds` (default: the scenario's limit_s)")
	for _, name := range []string{"out", "condor", "xrootd"} {
		_ = cmd.MarkFlagRequired(name)
	}
	return cmd
}

func newLevelCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "level DIR",
		Short: "Take out of a scenario what HTCondor and XCache cannot be given",
		Long: "Rewrite a scenario so that `peer` and `replay` can play the same night. No server fails, only regions' links and origins have a rate, " +
			"divisible jobs become whole ones that save, and no job has software, a saved memory or a delivery.",
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			s, err := bound.Load(args[0])
			if err != nil || !peer.Level(s) {
				return err
			}
			return s.Save(args[0])
		},
	}
}
