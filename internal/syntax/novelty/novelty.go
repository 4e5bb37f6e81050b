// Package novelty finds what a request asks for that a leader of release 0.6 would pass over in silence.
package novelty

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/cmdline"
)

// novelties says of each such thing whether a request asks for it.
type novelties map[string]bool

// In names them, for a message. It returns "" if there are none.
func In(request any) string {
	var asked novelties
	switch r := request.(type) {
	case interface{ GetSpec() *api.TaskSpec }:
		asked = ofTask(r.GetSpec())
	case *api.TaskSpec:
		asked = ofTask(r)
	case *api.MergeRequest:
		asked = ofTask(&api.TaskSpec{Keeping: r.GetKeeping(), Needs: r.GetNeeds()})
	case *api.ControlRequest:
		asked = ofTask(&api.TaskSpec{Needs: r.GetNeeds()})
	case *api.AddDatasetRequest:
		asked = ofDataset(r)
	case *api.ApplyRequest:
		asked = ofLayout(r.GetLayout())
	}
	maps.DeleteFunc(asked, func(_ string, wanted bool) bool { return !wanted })
	return strings.Join(slices.Sorted(maps.Keys(asked)), " and ")
}

// Refusal words the answer to a request for what In has named.
func Refusal(asked string) error {
	return fmt.Errorf("to use %s, first upgrade every matchmaker to release 0.7 or later", asked)
}

func ofLayout(l *api.Layout) novelties {
	return novelties{
		"shared_links":    len(l.GetSharedLinks()) > 0,
		"budgets":         len(l.GetBudgets()) > 0,
		"destinations":    len(l.GetDestinations()) > 0,
		"a site's link":   slices.ContainsFunc(l.GetSites(), func(s *api.Site) bool { return s.GetLinkBytesPerS() != 0 }),
		"a group's quota": slices.ContainsFunc(l.GetGroups(), func(g *api.Group) bool { return g.GetQuotaBytes() != 0 }),
		"copies":          l.GetSettings().GetCopies() != 0,
		"keep_outputs":    l.GetSettings().GetKeepOutputsS() != 0,
	}
}

func ofTask(spec *api.TaskSpec) novelties {
	return novelties{
		"delivery or expiry": spec.GetKeeping() != nil,
		"GPUs":               WantsGPUs(spec),
		"a sample":           spec.GetProgram().GetSample() != 0,
		"a priority":         spec.GetPriority() != 0,
		"reuse":              spec.GetReuse(),
		"second inputs":      len(spec.SecondInputs()) > 0,
		"seeds or metadata":  takesValues(spec),
	}
}

func ofDataset(req *api.AddDatasetRequest) novelties {
	return novelties{
		"metadata":               len(req.GetMeta()) > 0,
		"a check of the count":   req.GetExpectFiles() > 0,
		"a group's dataset":      req.GetGroup() != "",
		"several tasks' outputs": len(req.GetFromTasks()) > 0,
	}
}

// WantsGPUs reports whether any of a task's jobs does.
func WantsGPUs(spec *api.TaskSpec) bool {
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
