package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/cmdline"
)

// novelties says, of each thing that a leader of release 0.6 would pass over in silence, whether a request asks for it.
type novelties map[string]bool

// checkHeeded refuses a request, before it has any effect, until no such leader can come. Only then is the call that it makes answered.
func (c *Client) checkHeeded(ctx context.Context, asked novelties) error {
	maps.DeleteFunc(asked, func(_ string, wanted bool) bool { return !wanted })
	if len(asked) == 0 {
		return nil
	}
	if _, err := c.Outputs.ListDestinations(ctx, &api.ListDestinationsRequest{}); err != nil {
		return fmt.Errorf("ask for %s, which only a grid of release 0.7 has: %w", strings.Join(slices.Sorted(maps.Keys(asked)), " and "), err)
	}
	return nil
}

func taskNovelties(spec *api.TaskSpec) novelties {
	return novelties{
		"delivery or expiry": spec.GetKeeping() != nil,
		"GPUs":               wantsGPUs(spec),
		"a sample":           spec.GetProgram().GetSample() != 0,
		"a priority":         spec.GetPriority() != 0,
		"reuse":              spec.GetReuse(),
		"second inputs":      len(spec.SecondInputs()) > 0,
		"seeds or metadata":  takesValues(spec),
	}
}

func datasetNovelties(req *api.AddDatasetRequest) novelties {
	return novelties{
		"metadata":               len(req.GetMeta()) > 0,
		"a check of the count":   req.GetExpectFiles() > 0,
		"a group's dataset":      req.GetGroup() != "",
		"several tasks' outputs": len(req.GetFromTasks()) > 0,
	}
}

func wantsGPUs(spec *api.TaskSpec) bool {
	return spec.GetNeeds().WantsGPUs() || slices.ContainsFunc(spec.GetJobs(), func(j *api.JobSpec) bool { return j.GetNeeds().WantsGPUs() })
}

func takesValues(spec *api.TaskSpec) bool {
	words, labels := spec.GetProgram().GetCommand(), slices.Clone(spec.GetText())
	for _, sweep := range spec.GetEach() {
		labels = append(labels, sweep.GetName())
	}
	for _, job := range spec.GetJobs()[:min(len(spec.GetJobs()), 1)] {
		words, labels = slices.Concat(words, job.GetArgs()), slices.AppendSeq(labels, maps.Keys(job.GetLabels()))
	}
	return slices.ContainsFunc(cmdline.Braces(words), func(b cmdline.Brace) bool {
		return !slices.Contains(labels, b.Name) && (b.Name == api.SeedName || b.Name == api.StepName || strings.HasPrefix(b.Name, api.MetaPrefix))
	})
}
