package userapi

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

// addNeeds says what a job asks of the grid.
func addNeeds(r pebble.Reader, v *queue.View, job *api.Job) error {
	j, err := v.Job(job.GetJob())
	if err != nil {
		return err
	}
	job.Needs, job.Steps = j.Needs, uint32(j.Steps.Count())
	for i, id := range j.Files {
		f, err := catalog.File(r, id)
		if err != nil && !errors.Is(err, record.ErrNotFound) {
			return err
		}
		job.InputFiles = append(job.InputFiles, &api.File{Id: id, Size: j.Sizes[i], Origins: f.GetOrigins()})
	}
	return nil
}
