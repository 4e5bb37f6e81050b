package web

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/acarl005/stripansi"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/control/frontend"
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
		return 0, badRequest("%q is not a number", v.query.Get(name))
	}
	return n, nil
}

func tasksView(ctx context.Context, v visit) (page, error) {
	before, err := v.number("before", 64)
	if err != nil {
		return page{}, err
	}
	all := v.query.Has("all")
	list, err := v.Tasks.ListTasks(ctx, &api.ListTasksRequest{AllUsers: all, Before: before, Limit: tasksShown, Search: v.query.Get("q")})
	return page{Title: "Tasks", Tab: "tasks", Refresh: 3, View: struct {
		*api.ListTasksResponse
		All, Admin bool
		Search     string
		Found      *jobLink
	}{list, all, v.who.GetRole() == api.Role_ROLE_ADMIN, v.query.Get("q"), v.findJob(ctx)}}, err
}

// A jobLink is a job that a search names in full.
type jobLink struct {
	Task uint64
	*api.Job
}

// findJob returns the job that a search such as 9.4321 names, or nil.
func (v visit) findJob(ctx context.Context) *jobLink {
	first, second, _ := strings.Cut(strings.ReplaceAll(strings.TrimSpace(v.query.Get("q")), ",", ""), ".")
	task, taskErr := strconv.ParseUint(first, 10, 64)
	number, jobErr := strconv.ParseUint(second, 10, 32)
	if taskErr != nil || jobErr != nil {
		return nil
	}
	job, err := v.Job(ctx, task, uint32(number))
	if err != nil { // the search says what else has those digits
		return nil
	}
	return &jobLink{task, job.Job}
}

func taskView(ctx context.Context, v visit) (page, error) {
	id, idErr := v.number("id", 64)
	from, fromErr := v.number("from", 32)
	if err := errors.Join(idErr, fromErr); err != nil {
		return page{}, err
	}
	var view struct {
		*api.ShowResponse
		Why           *api.WhyResponse
		Jobs          *api.JobsResponse
		Named         *api.Job // by the search
		Found         *jobLink // of another task
		State, Search string
		Actions       []action
		RetryNeeds    *api.Needs // of its last retry, if those differ
	}
	view.Search = strings.TrimSpace(v.query.Get("q"))
	var err error
	if view.ShowResponse, err = v.Tasks.Show(ctx, &api.ShowRequest{Task: id}); err != nil {
		return page{}, err
	}
	status := view.GetStatus()
	if frontend.MayControl(v.who, status.GetUser()) {
		view.Actions = actions(status, nil)
	}
	view.State = v.query.Get("state")
	if !v.query.Has("state") && view.Search == "" && status.GetFailed() > 0 {
		view.State = client.Failed
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		view.Jobs, err = v.Tasks.Jobs(ctx, &api.JobsRequest{Task: id, State: view.State, From: uint32(from), Limit: jobsShown, Search: view.Search})
		return err
	})
	if retries := status.GetRetries(); len(retries) > 0 {
		group.Go(func() error {
			last, _ := v.Tasks.Show(ctx, &api.ShowRequest{Task: retries[len(retries)-1]}) // it may have been removed
			if needs := last.GetSpec().GetNeeds(); !proto.Equal(needs.GetResources(), view.GetSpec().GetNeeds().GetResources()) {
				view.RetryNeeds = needs
			}
			return nil
		})
	}
	// A job that is asked for by its number comes first, however far down the task it is.
	if number, err := strconv.ParseUint(strings.TrimPrefix(strings.ReplaceAll(view.Search, ",", ""), fmt.Sprint(id, ".")), 10, 32); err == nil && from == 0 {
		group.Go(func() error {
			job, _ := v.Job(ctx, id, uint32(number)) // if there is none, the search says what else has that number
			view.Named = job.Job
			return nil
		})
	} else if from == 0 {
		view.Found = v.findJob(ctx)
	}
	p := page{Title: fmt.Sprint("Task ", id), Tab: "tasks", Refresh: 30, View: &view} // a done one can still be removed
	if status.GetState() != client.Done {
		p.Refresh = 3
		group.Go(func() (err error) {
			view.Why, err = v.Tasks.Why(ctx, &api.WhyRequest{Task: id})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return p, err
	}
	if named := view.Named; named != nil {
		others := slices.DeleteFunc(view.Jobs.Jobs, func(j *api.Job) bool { return j.GetJob() == named.GetJob() })
		view.Jobs.Jobs = slices.Insert(others, 0, named)
	}
	return p, nil
}

type logView struct {
	Name, Text string
	Cut        bool
}

func jobView(ctx context.Context, v visit) (page, error) {
	asked, attemptErr := v.number("attempt", 31)
	task, job, err := v.namedJob(ctx)
	if err = cmp.Or(attemptErr, err); err != nil {
		return page{}, err
	}
	view := struct {
		Task    uint64
		RetryOf uint64
		Job     client.Job
		Shown   *api.Attempt
		Number  int // of that, from 1
		Logs    []logView
		NoLogs  string
		Why     *api.WhyResponse
		Older   bool // the log is not the one that the page shows by itself
		Actions []action
	}{Task: task, Job: job}
	if job.GetState() != client.Committed {
		shown, err := v.Tasks.Show(ctx, &api.ShowRequest{Task: task})
		if err != nil {
			return page{}, err
		}
		if view.RetryOf = shown.GetStatus().GetRetryOf(); frontend.MayControl(v.who, shown.GetStatus().GetUser()) {
			view.Actions = jobActions(task, view.RetryOf, job)
		}
	}
	// The page stays with the first live log, and does not start again when a racer does.
	firstLive := 1 + slices.IndexFunc(job.GetAttempts(), func(a *api.Attempt) bool { return job.Result() == nil && client.OutcomeWord(a) == client.Running })
	if view.Shown, err = job.Logged(cmp.Or(int(asked), firstLive)); err == nil {
		latest, _ := job.Logged(firstLive)
		view.Older, view.Number = view.Shown != latest, slices.Index(job.GetAttempts(), view.Shown)+1
		view.Logs, err = readLogs(ctx, v, job, view.Shown)
	}
	if err != nil {
		view.NoLogs = err.Error()
	}
	p := page{Title: fmt.Sprintf("Job %d.%d", task, job.GetJob()), Tab: "tasks", Refresh: 30, View: &view}
	// A release or a retry can bring back a job that has not committed, and the stores can come back.
	if job.GetState() != client.Committed || errors.Is(err, errNoStore) {
		p.Refresh = 3
	}
	if state := job.GetState(); state == client.Queued || state == client.Held || job.PieceProgress() != "" {
		view.Why, err = v.Tasks.Why(ctx, &api.WhyRequest{Task: task, Job: new(job.GetJob())})
		return p, err
	}
	return p, nil
}

var errNoStore = errors.New("its logs are kept in the stores, which do not answer just now; the Grid page shows which are down")

// logPatience is how long a page waits for logs before it is shown without them.
const logPatience = 3 * time.Second

// plainText is a log as a terminal would leave it: without colour codes, and with only the last state of a line that was redrawn.
func plainText(log []byte) string {
	lines := strings.Split(stripansi.Strip(strings.ToValidUTF8(string(log), "\uFFFD")), "\n")
	for i, line := range lines {
		line = strings.TrimRight(line, "\r")
		lines[i] = line[strings.LastIndex(line, "\r")+1:]
	}
	return strings.Join(lines, "\n")
}

func readLogs(ctx context.Context, v visit, job client.Job, attempt *api.Attempt) ([]logView, error) {
	ctx, cancel := context.WithTimeout(ctx, logPatience)
	defer cancel()
	logs, err := v.LogEnds(ctx, job, attempt, logShown+1)
	if attempt.GetStored() != nil && err != nil && (ctx.Err() != nil || connect.CodeOf(err) == connect.CodeUnavailable) {
		return nil, errNoStore
	} else if err != nil && (ctx.Err() != nil || connect.CodeOf(err) == connect.CodeDeadlineExceeded) {
		return nil, errors.New("its logs are with its pilot, which does not answer just now")
	} else if err != nil {
		return nil, err
	}
	end := func(name string, text []byte) logView {
		cut := max(len(text)-logShown, 0)
		return logView{name, plainText(text[cut:]), cut > 0}
	}
	return []logView{end("stderr", logs.Stderr), end("stdout", logs.Stdout)}, nil
}

// findsDataset reports whether every word is in a dataset's name, owner or metadata.
func findsDataset(words string, d *api.Dataset) bool {
	texts := []string{client.Versioned(d), d.GetOwner(), d.GetGroup()}
	for name, value := range d.GetMeta() {
		texts = append(texts, name+"="+value)
	}
	all := strings.ToLower(strings.Join(texts, " "))
	return !slices.ContainsFunc(strings.Fields(strings.ToLower(words)), func(word string) bool { return !strings.Contains(all, word) })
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
	}{Regions: grid.GetRegions(), Search: strings.TrimSpace(v.query.Get("q"))}
	matched := 0
	for _, d := range list.GetDatasets() {
		if !findsDataset(view.Search, d) {
			continue
		}
		matched++
		if matched <= int(from) {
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
