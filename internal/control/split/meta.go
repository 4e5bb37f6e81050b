package split

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

const maxMetaBytes = 8 << 10

var metaKey = regexp.MustCompile(`^\w[\w.-]*$`)

// CheckMeta refuses metadata that a command could not name or take.
func CheckMeta(meta map[string]string) error {
	size := 0
	for _, key := range slices.Sorted(maps.Keys(meta)) {
		switch size += len(key) + len(meta[key]); {
		case !metaKey.MatchString(key):
			return invalid("%.100q cannot be a key of --meta: use letters, digits and _ . -", key)
		case strings.ContainsFunc(meta[key], isControl):
			return invalid("--meta %.100s must be one line of text", key)
		case size > maxMetaBytes:
			return invalid("a dataset's metadata may take at most %d bytes: put the rest in a file, for --with", maxMetaBytes)
		}
	}
	return nil
}

// Agreed returns the metadata that a and b have in common.
func Agreed(a, b map[string]string) map[string]string {
	if maps.Equal(a, b) {
		return a
	}
	a = maps.Clone(a)
	maps.DeleteFunc(a, func(key, value string) bool { other, has := b[key]; return !has || other != value })
	return a
}

// Overlaid returns the metadata of both, in which top wins.
func Overlaid(below, top map[string]string) map[string]string {
	if len(below) == 0 {
		return top
	}
	below = maps.Clone(below)
	maps.Copy(below, top)
	return below
}

// Seeded reports whether a job's steps are given seeds.
func Seeded(spec *api.TaskSpec, plan *queue.Plan) bool {
	return spec.GetProgram().GetResult() == "" && (FillsSeed(spec, plan) || jobUses(spec, plan, "{"+api.StepName+"}") && !spec.GetReuse())
}

// FillsSeed reports whether a job's command has {seed}, as neither a label nor text.
func FillsSeed(spec *api.TaskSpec, plan *queue.Plan) bool {
	_, labelled := plan.GetLabels()[api.SeedName]
	labelled = labelled || slices.ContainsFunc(spec.GetEach(), func(s *api.Sweep) bool { return s.GetName() == api.SeedName })
	return !labelled && !slices.Contains(spec.GetText(), api.SeedName) && jobUses(spec, plan, "{"+api.SeedName+"}")
}

func jobUses(spec *api.TaskSpec, plan *queue.Plan, placeholder string) bool {
	words := spec.GetProgram().GetCommand()
	if len(plan.GetArgs()) > 0 {
		words = slices.Concat(words, plan.GetArgs())
	}
	return uses(words, placeholder)
}

// lackOfMeta says why a job cannot fill a key.
func lackOfMeta(dataset string, names []string) string {
	var keys []string
	for _, name := range names {
		if key, ok := strings.CutPrefix(name, api.MetaPrefix); ok {
			keys = append(keys, key)
		}
	}
	switch {
	case dataset == "" || strings.Contains(dataset, severalDatasets):
		return "a job has no one dataset to take it from"
	case len(keys) == 0:
		return "the dataset " + dataset + " has no metadata; see `tess dataset add --meta`"
	}
	return "the dataset " + dataset + " has only " + strings.Join(keys, ", ")
}
