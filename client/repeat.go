package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

// outdated warns of each dataset and software that a repeated request would now get in another version than its task has.
// A key is compared by the names that were given, and gives the first task all the same. asked has those names.
func (c *Client) outdated(ctx context.Context, task uint64, asked ...string) (warnings []string) {
	shown, err := c.Tasks.Show(ctx, &api.ShowRequest{Task: task})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return []string{fmt.Sprintf("the key belongs to task %d, which has been removed: use another key to run it again", task)}
	} else if err != nil {
		return []string{fmt.Sprintf("the key belongs to task %d, which may have older data or software: %s", task, message(err))}
	}
	compare := func(ref string, newest func(name string) (version uint32, err error)) {
		name, _, _ := strings.Cut(ref, "@")
		if ref == "" || slices.Contains(asked, ref) {
			return
		}
		version, err := newest(name)
		now := fmt.Sprintf("%s is now %[1]s@%d", name, version)
		if err != nil {
			now = message(err)
		} else if ref == fmt.Sprintf("%s@%d", name, version) {
			return
		}
		warnings = append(warnings, fmt.Sprintf("the key belongs to task %d, which has %s, and %s: use another key to run anew", task, ref, now))
	}
	for _, ref := range datasetsOf(shown.GetSpec()) {
		compare(ref, func(name string) (uint32, error) {
			resp, err := c.Datasets.ShowDataset(ctx, &api.ShowDatasetRequest{Name: name, From: 1}) // from 0 it would ask about warmth
			return resp.GetDataset().GetVersion(), err
		})
	}
	compare(shown.GetSpec().GetSoftware(), func(name string) (version uint32, _ error) {
		resp, err := c.Software.ListSoftware(ctx, &api.ListSoftwareRequest{Name: name})
		for _, software := range resp.GetSoftware() {
			version = software.GetVersion()
		}
		return version, err
	})
	return warnings
}

// datasetsOf lists those that a task runs over, and those of its second inputs.
func datasetsOf(spec *api.TaskSpec) []string {
	refs := slices.Clone(spec.GetDatasets())
	for _, in := range spec.SecondInputs() {
		if in.GetTask() == 0 && !slices.Contains(refs, in.GetDataset()) {
			refs = append(refs, in.GetDataset())
		}
	}
	return refs
}

// unversioned warns of a repeated request whose listed jobs name inputs, which need not be in a dataset whose version could be compared.
func unversioned(task uint64, spec *api.TaskSpec) []string {
	if !slices.ContainsFunc(spec.GetJobs(), func(j *api.JobSpec) bool { return len(j.GetInputs()) > 0 }) {
		return nil
	}
	return []string{fmt.Sprintf("the key belongs to task %d, whose jobs have their inputs as they were then: use another key to run anew", task)}
}
