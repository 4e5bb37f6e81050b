package client

import (
	"context"

	"example.org/tess/api"
	"example.org/tess/internal/results"
)

// ErrEqualInputs means that a task, or one before it in its chain, read two files of one dataset that have the same bytes.
// No origin has shown them to be separate files, so they may be one under two names, which its results then count twice.
var ErrEqualInputs = results.ErrEqualInputs

// showForGet returns a task's status and lineage as of one moment.
func (c *Client) showForGet(ctx context.Context, task uint64, opts GetOptions) (*api.ShowResponse, error) {
	shown, err := c.Tasks.Show(ctx, &api.ShowRequest{Task: task, CompareInputs: !opts.AllowEqualInputs})
	if err != nil || opts.AllowEqualInputs {
		return shown, err
	}
	return shown, results.CheckInputs(shown.GetLineage())
}

// CheckInputs makes the check of [Client.Get] that no file counts twice, for those who take results from a task's logs.
func (c *Client) CheckInputs(ctx context.Context, task uint64) error {
	_, err := c.showForGet(ctx, task, GetOptions{})
	return err
}
