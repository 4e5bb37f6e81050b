// Command tessbench measures tess and checks its promises, on real processes.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tessbench",
		Short:         "Measure tess and check its promises, on real processes",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(newGenerateCommand())

	// replay, check, plot

	// control

	// cache

	root.AddCommand(newSimulateCommand())

	// others
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "tessbench:", err)
		os.Exit(1)
	}
}
