package client

import (
	"context"
	"errors"
	"fmt"

	"example.org/tess/api"
)

// ErrEqualInputs means that a task, or one before it in its chain, read two files of one dataset that have the same bytes.
// They are most likely one file under two names, which its results then count twice.
var ErrEqualInputs = errors.New("the same bytes were read twice")

// showForGet returns a task's status and lineage as of one moment.
func (c *Client) showForGet(ctx context.Context, task uint64, opts GetOptions) (*api.ShowResponse, error) {
	shown, err := c.Tasks.Show(ctx, &api.ShowRequest{Task: task, CompareInputs: !opts.AllowEqualInputs})
	equal := shown.GetLineage().GetEqualInputs()
	if err != nil || len(equal) == 0 || opts.AllowEqualInputs {
		return shown, err
	}
	e := equal[0]
	which := fmt.Sprintf("%q and %q of the dataset %s are equal", e.GetSameAs(), e.GetPath(), e.GetDataset())
	if e.GetPath() == "" { // the caller may not see that task
		which = "two of its inputs are equal"
	}
	if e.GetMore() > 0 {
		which += fmt.Sprintf(", and %d more of its files repeat another", e.GetMore())
	}
	return nil, fmt.Errorf("%w: in task %d, %s", ErrEqualInputs, e.GetTask(), which)
}
