// Command tessbench measures tess and checks its promises, on real processes.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"example.org/tess/internal/bench/peer"
	"example.org/tess/internal/bench/replay"
	"example.org/tess/internal/cli"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tessbench",
		Short:         "Measure tess and check its promises, on real processes",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(newGenerateCommand())

	root.AddCommand(newReplayCommand(), newCheckCommand(), newPlotCommand(), newSpreadCommand(), newShareCommand(), newPeerCommand(), newLevelCommand())

	root.AddCommand(newControlCommand())

	root.AddCommand(newCacheCommand())

	root.AddCommand(newSimulateCommand(), newExportCommand(), newScoreCommand(), newCompareCommand(), newHuntCommand())

	root.AddCommand(newJobsCommand(), newCostsCommand())

	// others
	return root
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == replay.AsTess {
		os.Exit(cli.Main(os.Args[2:], os.Stdout, os.Stderr))
	}
	if len(os.Args) > 1 && os.Args[1] == peer.Command {
		os.Exit(peer.Wrap(os.Args[2:]))
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "tessbench:", err)
		os.Exit(1)
	}
}
