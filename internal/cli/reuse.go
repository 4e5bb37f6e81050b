package cli

import (
	"fmt"

	"example.org/tess/api"
	"example.org/tess/internal/results"
)

// describeReusable is empty if the matchmaker has not looked.
func describeReusable(r *api.Reusable) string {
	if r == nil {
		return ""
	}
	return fmt.Sprintf("%d of %d inputs or jobs have been run before", r.GetFound(), r.GetOf())
}

func describeReused(out *table, job *api.Job) {
	for _, r := range results.ReusedBy(job) {
		from := target{r.Task, r.Job, true}
		switch {
		case r.Whole:
			out.row("Reused", fmt.Sprint("all of job ", from))
		case len(r.Inputs) == 0:
			out.row("Reused", fmt.Sprint("the steps of job ", from))
		default:
			out.row("Reused", fmt.Sprintf("steps of job %s, for %d of %d inputs", from, len(r.Inputs), len(job.GetInputs())))
		}
	}
}
