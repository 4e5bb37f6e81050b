package userapi

import (
	"example.org/tess/api"
	"example.org/tess/internal/syntax/cmdline"
)

// planRanges gives a new task with --entries the rules for its ranges that all matchmakers must know.
func (t *draft) planRanges() {
	spec := t.info.GetSpec()
	program := spec.GetProgram()
	program.StrictInputs = program.GetEntries() != "" || len(spec.GetFriends()) > 0
	if program.GetEntries() == "" {
		return
	}
	fixed := program.GetEntriesPerStep() > 0
	t.info.CountsRanges = fixed && (spec.GetSkipFailed() > 0 || spec.GetSkipFailedPercent() > 0)
	seeded := cmdline.Uses(program.GetCommand(), "{"+api.SeedName+"}")
	t.info.TakesRangeSeeds = t.seedsKey == 0 && seeded
	program.CutsStretches = (fixed || seeded) && program.GetSample() > 0
}
