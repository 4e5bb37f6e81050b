package userapi

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/syntax/cmdline"
)

// planRanges gives a new task with --entries the rules for its ranges that all matchmakers must know.
func (t *draft) planRanges() {
	spec := t.info.GetSpec()
	program := spec.GetProgram()
	program.StrictInputs = program.GetEntries() != "" || len(spec.GetFriends()) > 0
	if program.GetStrictInputs() && !slices.Contains(spec.GetNeeds().GetTags(), api.ComparedTag) { // a pilot of release 0.9 could count twice, or mispair
		spec.Needs.Tags = append(spec.Needs.Tags, api.ComparedTag)
	}
	if program.GetEntries() == "" {
		return
	}
	fixed := program.GetEntriesPerStep() > 0
	t.info.CountsRanges = fixed && (spec.GetSkipFailed() > 0 || spec.GetSkipFailedPercent() > 0)
	seeded := cmdline.Uses(program.GetCommand(), "{"+api.SeedName+"}")
	program.CutsStretches = (fixed || seeded) && program.GetSample() > 0
	if program.GetCutsStretches() && !fixed && program.GetSeedsPerFile() > 0 { // each stretch takes one
		program.SeedsPerFile = max(program.GetSeedsPerFile(), split.SampleStretches(program.GetSample()))
	}
}
