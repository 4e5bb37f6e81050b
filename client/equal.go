package client

import (
	"context"
	"errors"
	"fmt"

	"example.org/tess/api"
)

// ErrEqualInputs means that a task, or one before it in its chain, read two files of one dataset that have the same bytes.
// No origin has shown them to be separate files, so they may be one under two names, which its results then count twice.
var ErrEqualInputs = errors.New("the same bytes were read twice")

// showForGet returns a task's status and lineage as of one moment.
func (c *Client) showForGet(ctx context.Context, task uint64, opts GetOptions) (*api.ShowResponse, error) {
	shown, err := c.Tasks.Show(ctx, &api.ShowRequest{Task: task, CompareInputs: !opts.AllowEqualInputs})
	if err != nil || opts.AllowEqualInputs {
		return shown, err
	}
	for _, equal := range shown.GetLineage().GetEqualInputs() {
		if !equal.GetCopies() {
			return nil, fmt.Errorf("%w: %s, and no origin shows them to be separate files", ErrEqualInputs, equal.Describe())
		}
	}
	return shown, nil
}
