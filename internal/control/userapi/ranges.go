package userapi

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/cmdline"
)

// planRanges gives a new task with --entries the rules for its ranges that all matchmakers must know.
func (t *draft) planRanges(known bool) {
	spec := t.info.GetSpec()
	program := spec.GetProgram()
	if program.GetEntries() == "" {
		return
	}
	fixed := known && program.GetEntriesPerStep() > 0
	t.info.CountsRanges = fixed && (spec.GetSkipFailed() > 0 || spec.GetSkipFailedPercent() > 0)
	t.info.TakesRangeSeeds = known && cmdline.Uses(program.GetCommand(), "{"+api.SeedName+"}")
	program.CutsStretches = fixed && program.GetSample() > 0
	if program.GetCutsStretches() && !slices.Contains(spec.GetNeeds().GetTags(), api.MendedTag) { // an older pilot would cut them otherwise
		spec.Needs.Tags = append(spec.Needs.Tags, api.MendedTag)
	}
}
