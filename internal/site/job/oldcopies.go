package job

import (
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/saves"
)

// repeatedTree fails the job if a run is a range after its file's first, and has returned a whole copy of one of the file's objects.
// Only a pilot of release 0.8 lets it read one. That notes the copy, and leaves the verdict to whoever joins the steps.
func repeatedTree(before []saves.Finished, run saves.Finished) error {
	if run.Copied == nil || len(before) == 0 || before[len(before)-1].End%api.EntrySteps == 0 {
		return nil
	}
	return fault.Blame("%s: a range after the first returned a whole copy of its %s, which may be counted twice: read it only when {first} is 0",
		run.Copied.Input, strings.Join(run.Copied.Trees, " and "))
}
