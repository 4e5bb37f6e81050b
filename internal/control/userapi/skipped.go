package userapi

import (
	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
)

// Of a job that left out very many steps, the log has only the numbers of the later ones: see api.Report.Fit.

const unrecordedReason = "so many of its job's steps were left out that only the job's stderr says why"

func bare(o *api.Omission) bool { return o.GetReason() == "" && len(o.GetInputs()) == 0 }

// completeSkipped gives such a step a reason, and the input that it alone would have read, if there is one.
func completeSkipped(r pebble.Reader, job *queue.Job, o *api.Omission) error {
	o.Reason = unrecordedReason
	step := int(o.GetStep())
	if step >= job.Steps.Count() {
		return nil
	}
	from, to := job.Steps.Inputs(step, step+1)
	if to-from != 1 {
		return nil
	}
	f, err := catalog.File(r, job.Files[from])
	if err == nil {
		o.Inputs = []string{f.GetPath()}
	}
	return err
}

// nameLeftOut has a step that a job left out name all that it would have read.
func nameLeftOut(r pebble.Reader, job *queue.Job, o *api.Omission) error {
	if bare(o) {
		if err := completeSkipped(r, job, o); err != nil {
			return err
		}
	}
	if len(o.GetInputs()) == 1 || len(job.Files) == 0 {
		return nil
	}
	// A step that reads several reads all its job's, and its report names only a few.
	o.Inputs = nil
	for _, id := range job.Files {
		f, err := catalog.File(r, id)
		if err != nil {
			return err
		}
		o.Inputs = append(o.Inputs, f.Shown())
	}
	return nil
}
