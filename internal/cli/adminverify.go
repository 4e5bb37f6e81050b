package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

func newVerifyCommand() *cobra.Command {
	req := &api.VerifyRequest{}
	cmd := adminCommand("verify DESTINATION", "Read back every file of which a destination has the only copy", 1, func(cmd *cobra.Command, c *client.Client, args []string) error {
		req.Destination = args[0]
		resp, err := c.Outputs.Verify(cmd.Context(), req)
		if err != nil {
			return blameUsage(err)
		}
		bar, failed := newProgress(cmd.ErrOrStderr()), 0
		for i, export := range resp.GetExports() {
			d, err := awaitVerified(cmd.Context(), c, export, func(d *api.DeliveryStatus) {
				bar.show(i, len(resp.GetExports()), printable(d.Describe(export.GetTask())))
			})
			switch bar.clear(); {
			case cmd.Context().Err() != nil:
				return errors.New("stopped waiting; the reading carries on, and the same command without --again follows it")
			case errors.Is(err, client.ErrUndelivered):
				failed++
				note(cmd, "Task %d: %s", export.GetTask(), printable(d.Describe(export.GetTask())))
			case err != nil:
				return err
			}
		}
		if failed > 0 {
			return fmt.Errorf("the outputs of %s are not whole at %s", counted(failed, "task"), req.GetDestination())
		}
		note(cmd, "The outputs of %s are whole at %s; those of %d were read now.",
			counted(len(resp.GetExports())+int(resp.GetVerified()), "task"), req.GetDestination(), len(resp.GetExports()))
		return nil
	})
	cmd.Long = `Read back every file of which a destination has the only copy, and compare it with its hash. A file that is missing is
copied from the destination's former urls, if it is still there. Run this after a move, before you retire the old storage.

Tasks that have been read back from the present url are passed over, so if it is stopped, the same command goes on.`
	cmd.Flags().BoolVar(&req.Again, "again", false, "begin anew, with the tasks that have been read back from this url too")
	return cmd
}

// awaitVerified waits for the jobs that have committed, and not for the others.
func awaitVerified(ctx context.Context, c *client.Client, export *api.ExportRequest, show func(*api.DeliveryStatus)) (*api.DeliveryStatus, error) {
	waiting, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	d, err := c.AwaitDelivery(waiting, export.GetTask(), &api.DeliveryStatus{To: export.GetTo()}, func(_ *api.TaskStatus, d *api.DeliveryStatus) {
		if show(d); d.GetState() == api.DeliveryWaiting {
			cancel(client.ErrIncomplete)
		}
	})
	if errors.Is(err, client.ErrIncomplete) || errors.Is(context.Cause(waiting), client.ErrIncomplete) {
		err = nil
	}
	return d, err
}
