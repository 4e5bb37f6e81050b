package web

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/client"
)

const (
	tasksShown    = 50
	jobsShown     = 25
	datasetsShown = 20
	logShown      = 64 << 10
)

func (v visit) number(name string, bits int) (uint64, error) {
	if !v.query.Has(name) {
		return 0, nil
	}
	n, err := strconv.ParseUint(v.query.Get(name), 10, bits)
	if err != nil {
		return 0, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%q is not a number", v.query.Get(name)))
	}
	return n, nil
}

func tasksView(ctx context.Context, v visit) (page, error) {
	before, err := v.number("before", 64)
	if err != nil {
		return page{}, err
	}
	all := v.query.Has("all")
	list, err := v.Tasks.ListTasks(ctx, &api.ListTasksRequest{AllUsers: all, Before: before, Limit: tasksShown})
	return page{Title: "Tasks", Tab: "tasks", Refresh: 3, View: struct {
		*api.ListTasksResponse
		All, Admin bool
	}{list, all, v.who.GetRole() == api.Role_ROLE_ADMIN}}, err
}

// timeLeft supposes that the task keeps its slots and that its jobs take as long as those that
// committed. It reports false while there is nothing to go by.
func timeLeft(s *api.TaskStatus) (time.Duration, bool) {
	if s.GetCommitted() == 0 || s.GetRunning() == 0 {
		return 0, false
	}
	perJob := s.GetCommittedWallS() / float64(s.GetCommitted())
	// The running jobs are half done on average.
	return api.Duration(perJob * (float64(s.GetQueued())/float64(s.GetRunning()) + 0.5)), true
}

func taskView(ctx context.Context, v visit) (page, error) {
	id, idErr := v.number("id", 64)
	from, fromErr := v.number("from", 32)
	if err := errors.Join(idErr, fromErr); err != nil {
		return page{}, err
	}
	var view struct {
		*api.ShowResponse
		Why   *api.WhyResponse
		Jobs  *api.JobsResponse
		State string
	}
	var err error
	if view.ShowResponse, err = v.Tasks.Show(ctx, &api.ShowRequest{Task: id}); err != nil {
		return page{}, err
	}
	status := view.GetStatus()
	if view.State = v.query.Get("state"); !v.query.Has("state") && status.GetFailed() > 0 {
		view.State = client.Failed
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		view.Jobs, err = v.Tasks.Jobs(ctx, &api.JobsRequest{Task: id, State: view.State, From: uint32(from), Limit: jobsShown})
		return err
	})
	p := page{Title: fmt.Sprint("Task ", id), Tab: "tasks", View: &view}
	if status.GetState() != client.Done {
		p.Refresh = 3
		group.Go(func() (err error) {
			view.Why, err = v.Tasks.Why(ctx, &api.WhyRequest{Task: id})
			return err
		})
	}
	return p, group.Wait()
}

type logView struct {
	Name, Text string
	Cut        bool
}

func jobView(ctx context.Context, v visit) (page, error) {
	task, taskErr := v.number("task", 64)
	number, jobErr := v.number("job", 32)
	asked, attemptErr := v.number("attempt", 31)
	if err := errors.Join(taskErr, jobErr, attemptErr); err != nil {
		return page{}, err
	}
	job, err := v.Job(ctx, task, uint32(number))
	if err != nil {
		return page{}, err
	}
	view := struct {
		Task   uint64
		Job    client.Job
		Shown  *api.Attempt
		Logs   []logView
		NoLogs string
	}{Task: task, Job: job}
	if view.Shown, err = job.Logged(int(asked)); err == nil {
		view.Logs, err = readLogs(ctx, v, job, view.Shown)
	}
	if err != nil {
		view.NoLogs = err.Error()
	}
	p := page{Title: fmt.Sprintf("Job %d.%d", task, number), Tab: "tasks", View: view}
	if state := job.GetState(); state == client.Queued || state == client.Running {
		p.Refresh = 3
	}
	return p, nil
}

func readLogs(ctx context.Context, v visit, job client.Job, attempt *api.Attempt) ([]logView, error) {
	logs, err := v.Logs(ctx, job, attempt)
	if err != nil {
		return nil, err
	}
	end := func(name string, text []byte) logView {
		cut := max(len(text)-logShown, 0)
		return logView{name, strings.ToValidUTF8(string(text[cut:]), "\uFFFD"), cut > 0}
	}
	return []logView{end("stderr", logs.Stderr), end("stdout", logs.Stdout)}, nil
}

func datasetsView(ctx context.Context, v visit) (page, error) {
	from, err := v.number("from", 31)
	if err != nil {
		return page{}, err
	}
	list, err := v.Datasets.ListDatasets(ctx, &api.ListDatasetsRequest{})
	if err != nil {
		return page{}, err
	}
	grid, err := v.Overview.Grid(ctx, &api.GridRequest{})
	if err != nil {
		return page{}, err
	}
	view := struct {
		Regions  []*api.RegionState
		Datasets []*api.ShowDatasetResponse
		Search   string
		Next     int
	}{Regions: grid.GetRegions(), Search: v.query.Get("q")}
	matched := 0
	for _, d := range list.GetDatasets() {
		if !strings.Contains(strings.ToLower(d.GetName()), strings.ToLower(view.Search)) {
			continue
		}
		if matched++; matched <= int(from) {
			continue
		}
		if len(view.Datasets) == datasetsShown {
			view.Next = matched - 1
			break
		}
		shown, err := v.Datasets.ShowDataset(ctx, &api.ShowDatasetRequest{Name: client.Versioned(d)})
		if err != nil {
			return page{}, err
		}
		view.Datasets = append(view.Datasets, shown)
	}
	return page{Title: "Datasets", Tab: "datasets", Refresh: 30, View: view}, nil
}
