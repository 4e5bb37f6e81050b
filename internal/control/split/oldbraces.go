package split

import (
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/syntax/cmdline"
)

// KeepText is for a task that was accepted before there were seeds and metadata, and whose jobs, of these variants, are planned only now.
// It adds to the task's --text the names that were text then. Those that stand alone were so only if bare is set.
func KeepText(spec *api.TaskSpec, variants []*catalog.Variant, bare bool) {
	c, seed := newBraceCheck(spec, variants), []string{api.SeedName}
	if slices.Contains(c.labels, api.SeedName) {
		seed = nil
	}
	for _, s := range c.shared {
		for _, b := range s.braces {
			isNew := strings.HasPrefix(b.Name, api.MetaPrefix) || slices.Contains(seed, b.Name) || cmdline.Resembled(b.Name, seed)+b.Formula.Of(seed) != ""
			if isNew && (bare || !b.Bare) && !slices.Contains(c.labels, b.Name) && !slices.Contains(spec.GetText(), b.Name) {
				spec.Text = append(spec.Text, b.Name)
			}
		}
	}
}
