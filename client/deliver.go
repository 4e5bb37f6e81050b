package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/tess/api"
)

// ErrUndelivered means that a delivery has stopped, or been given up, before all was there.
var ErrUndelivered = errors.New("not delivered")

func undelivered(s *api.TaskStatus, deliveries ...*api.DeliveryStatus) error {
	for _, d := range deliveries {
		kind := ErrUndelivered
		if d.GetRemoved() > 0 {
			kind = ErrIncomplete
		} else if d.GetState() != api.DeliveryStopped {
			continue
		}
		return fmt.Errorf("task %d is %w: %s", s.GetTask(), kind, d.Describe(cmp.Or(s.GetRetryOf(), s.GetTask())))
	}
	return nil
}

// Export has the grid copy a task's outputs to a destination, laid out as Get does, and waits until all is there and checked.
// The copying goes on if ctx ends. What there is of an incomplete task is copied, and the error then wraps [ErrIncomplete].
// progress, if not nil, is called twice a second.
func (c *Client) Export(ctx context.Context, req *api.ExportRequest, progress func(*api.TaskStatus, *api.DeliveryStatus)) (*api.DeliveryStatus, error) {
	d, err := c.Outputs.Export(ctx, req)
	if err != nil || req.GetCancel() {
		return d, err
	}
	return c.AwaitDelivery(ctx, req.GetTask(), d, progress)
}

// AwaitDelivery is the waiting of Export, for the delivery that d names.
func (c *Client) AwaitDelivery(ctx context.Context, task uint64, d *api.DeliveryStatus, progress func(*api.TaskStatus, *api.DeliveryStatus)) (*api.DeliveryStatus, error) {
	const poll = 500 * time.Millisecond
	for {
		next := time.After(poll)
		s, err := c.Tasks.Status(ctx, &api.StatusRequest{Task: task, WaitS: poll.Seconds()})
		if err != nil {
			return d, err
		}
		if s.Delivery(d.GetTo()) == nil {
			return d, fmt.Errorf("task %d is %w: its delivery to %s has been given up", s.GetTask(), ErrUndelivered, d.GetTo())
		}
		if d = s.Delivery(d.GetTo()); progress != nil {
			progress(s, d)
		}
		switch {
		case d.GetState() == api.DeliveryStopped, d.GetState() == api.DeliveryDone && s.GetState() == Done:
			return d, undelivered(s, d)
		case d.GetState() == api.DeliveryDone, d.GetState() == api.DeliveryWaiting && s.GetState() == Held:
			return d, incomplete(s)
		}
		select { // the grid answers at once about a task that has failed
		case <-next:
		case <-ctx.Done():
		}
	}
}
