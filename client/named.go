package client

import (
	"context"
	"slices"

	"example.org/tess/api"
)

// Named returns the tasks whose names fit a pattern, as [api.NameFits] has it, oldest first.
// It leaves out retries, since the first task's status and outputs include theirs.
func (c *Client) Named(ctx context.Context, pattern string, allUsers bool) (tasks []*api.TaskStatus, _ error) {
	for task, err := range c.listTasks(ctx, allUsers, pattern) {
		if err != nil {
			return nil, err
		}
		if task.GetRetryOf() == 0 {
			tasks = append(tasks, task)
		}
	}
	slices.Reverse(tasks)
	return tasks, nil
}
