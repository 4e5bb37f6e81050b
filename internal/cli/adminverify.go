package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

func newVerifyCommand() *cobra.Command {
	req := &api.VerifyRequest{}
	cmd := adminCommand("verify DESTINATION", "Read back every file that has been delivered to a destination", 1, func(cmd *cobra.Command, c *client.Client, args []string) error {
		req.Destination = args[0]
		resp, err := c.Outputs.Verify(cmd.Context(), req)
		if err != nil {
			return blameUsage(err)
		}
		if began := resp.GetResumedMs(); began != 0 {
			note(cmd, "Following the reading that began at %s. If the storage has been changed since then, add --again.", time.UnixMilli(began).Format(time.DateTime))
		}
		exports, read, lost, kept := slices.Concat(resp.GetExports(), resp.GetSpare()), 0, 0, 0
		bar := newProgress(cmd.ErrOrStderr())
		for i, export := range exports {
			d, err := awaitVerified(cmd.Context(), c, export, func(d *api.DeliveryStatus) {
				bar.show(i, len(exports), printable(d.Describe(export.GetTask())))
			})
			switch bar.clear(); {
			case cmd.Context().Err() != nil:
				return errors.New("stopped waiting; the reading carries on, and until it ends the same command without --again follows it")
			case errors.Is(err, client.ErrUndelivered):
				if note(cmd, "Task %d: %s", export.GetTask(), printable(d.Describe(export.GetTask()))); i < len(resp.GetExports()) {
					lost++
				} else {
					kept++
				}
			case connect.CodeOf(err) == connect.CodeNotFound: // it has been removed meanwhile
			case err != nil:
				return err
			default:
				read++
			}
		}
		if kept > 0 {
			note(cmd, "The outputs of %s could not be delivered again. The stores keep them, and they do not expire.", counted(kept, "task"))
		}
		if lost > 0 {
			return fmt.Errorf("the outputs of %s are not whole at %s", counted(lost, "task"), req.GetDestination())
		}
		note(cmd, "The outputs of %s are whole at %s; those of %d were read now.", counted(read+int(resp.GetVerified()), "task"), req.GetDestination(), read)
		return nil
	})
	cmd.Long = `Read back every file that the grid's tasks have delivered to a destination, and compare it with its hash. A file that is missing
is copied from the stores, or from the destination's former urls. Run this before you retire any of its storage.

If a reading is under way, as it is after a move or after this command was stopped, the command follows that one.`
	cmd.Flags().BoolVar(&req.Again, "again", false, "begin anew, even if a reading is under way")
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
