package web

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/results"
)

// Of each job so many files are listed: among other jobs, and by itself.
const filesShown, ownFilesShown = 8, 200

type jobOutputs struct {
	client.Job
	Files   []client.Output
	Next    int // the first file that is not listed, or 0
	All     int
	Problem string
}

func outputsView(ctx context.Context, v visit) (page, error) {
	task, taskErr := v.number("task", 64)
	from, fromErr := v.number("from", 32)
	file, fileErr := v.number("file", 31)
	if err := errors.Join(taskErr, fromErr, fileErr); err != nil {
		return page{}, err
	}
	shown, err := v.Tasks.Show(ctx, &api.ShowRequest{Task: task, CompareInputs: true})
	if err != nil {
		return page{}, err
	}
	view := struct {
		*api.ShowResponse
		Jobs    []*jobOutputs
		Next    uint32
		Alone   bool // only one job is shown
		Equal   error
		Caveats []string
	}{ShowResponse: shown, Alone: v.query.Has("file"), Equal: results.CheckInputs(shown.GetLineage())}
	view.Caveats = append(results.CountedCopies(shown.GetLineage()), results.MixedCode(shown.GetLineage())...)
	most := filesShown
	if view.Alone {
		most = ownFilesShown
	}
	const withInnerJobs = 40 * jobsShown // of a merge, which are not listed
	jobs, next, err := v.JobsPage(ctx, &api.JobsRequest{Task: task, State: client.Committed, From: uint32(from), Limit: withInnerJobs, WithoutInputs: true})
	if err != nil {
		return page{}, err
	} else if !view.Alone {
		view.Next = next
	}
	for _, job := range jobs {
		if view.Alone && job.GetJob() != uint32(from) {
			break
		}
		if len(view.Jobs) == jobsShown {
			view.Next = job.GetJob()
			break
		}
		if view.Alone || !job.GetIntermediate() {
			view.Jobs = append(view.Jobs, &jobOutputs{Job: job})
		}
	}
	var listing sync.WaitGroup
	for _, job := range view.Jobs {
		listing.Go(func() { job.list(ctx, v, int(file), most) })
	}
	listing.Wait()
	p := page{Title: fmt.Sprint("Outputs of task ", task), Tab: "tasks", View: view}
	if shown.GetStatus().GetState() != client.Done || slices.ContainsFunc(view.Jobs, func(j *jobOutputs) bool { return j.Problem != "" }) {
		p.Refresh = 10 // less often than the others, since it asks the stores
	}
	return p, nil
}

func (o *jobOutputs) list(ctx context.Context, v visit, from, most int) {
	ctx, cancel := context.WithTimeout(ctx, logPatience)
	defer cancel()
	files, err := v.StoredFiles(ctx, o.Job, o.Result())
	if o.All, o.Files = len(files), files[min(from, len(files)):min(from+most, len(files))]; from+most < len(files) {
		o.Next = from + most
	}
	if err != nil && ctx.Err() != nil {
		o.Problem = "the stores do not answer just now"
	} else if err != nil {
		o.Problem = err.Error()
	}
}
