package control

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/bench/flow"
)

const (
	fileBytes    = 2 << 30
	datasetCount = 240
	bigDataset   = "big"
	bigTaskJobs  = 100_000
	callers      = 64
)

// users keeps the queue at its size.
type users struct {
	Options
	admin    *client.Client
	clients  []*client.Client
	datasets []dataset

	removed atomic.Int64 // commits of the tasks that have been removed

	mu        sync.Mutex
	rand      *rand.Rand
	heavy     *rand.Zipf
	tasks     int
	submitted int64 // jobs, counting those under way
	recent    []submission
}

type dataset struct {
	name  string
	files int
}

type submission struct {
	user *client.Client
	task uint64
}

// newUsers issues the users' tokens and registers the catalogue.
func newUsers(ctx context.Context, o Options, admin *client.Client) (*users, error) {
	o.Progress("registering users and datasets")
	u := &users{Options: o, admin: admin, clients: make([]*client.Client, o.Users), rand: rand.New(rand.NewPCG(o.Seed, 1))}
	u.heavy = rand.NewZipf(u.rand, 1.3, 2, uint64(o.Users-1))
	err := flow.Parallel(ctx, o.Users, callers, func(ctx context.Context, i int) error {
		issued, err := admin.Admin.IssueToken(ctx, &api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: fmt.Sprint("user", i)})
		u.clients[i] = admin.As(issued.GetToken())
		return err
	})
	if err != nil {
		return nil, err
	}
	// Tasks differ in size a hundredfold, and there are about three for each user.
	typical := max(float64(o.Queued+o.Pilots)/float64(3*o.Users), 30)
	for i := range datasetCount {
		u.datasets = append(u.datasets, dataset{fmt.Sprint("set", i), 1 + int(typical*0.7*math.Pow(10, 2*u.rand.Float64()-1))})
	}
	all := append([]dataset{{bigDataset, bigTaskJobs}}, u.datasets...)
	for left := o.Catalogue; left > 0; left -= bigTaskJobs {
		all = append(all, dataset{fmt.Sprint("archive", left), min(left, bigTaskJobs)})
	}
	return u, flow.Parallel(ctx, len(all), 4, func(ctx context.Context, i int) error { return u.register(ctx, all[i]) })
}

func (u *users) register(ctx context.Context, d dataset) error {
	const chunk = 20_000
	key := client.NewKey()
	for from := 0; from < d.files; from += chunk {
		req := &api.AddDatasetRequest{Name: d.name, Key: key, Offset: uint64(from), More: from+chunk < d.files}
		for i := from; i < min(from+chunk, d.files); i++ {
			req.Files = append(req.Files, &api.File{Path: fmt.Sprintf("store/data/run2026/%s/events-%08d.root", d.name, i), Size: fileBytes})
		}
		if _, err := u.admin.Datasets.AddDataset(ctx, req); err != nil {
			return fmt.Errorf("add dataset %s: %w", d.name, err)
		}
	}
	return nil
}

// files lists the catalogue's ids for a dataset.
func (u *users) files(ctx context.Context, d dataset) (ids []uint64, err error) {
	for len(ids) < d.files {
		page, err := u.admin.Datasets.ShowDataset(ctx, &api.ShowDatasetRequest{Name: d.name, From: uint64(len(ids)), Limit: 10_000})
		if err != nil {
			return nil, err
		}
		for _, f := range page.Files {
			ids = append(ids, f.Id)
		}
	}
	return ids, nil
}

func (u *users) spec(dataset string, filesPerJob, shape int) *api.TaskSpec {
	program := &api.Program{Command: []string{"analyse", "{inputs}"}, Outputs: []string{"hist.root"}}
	if u.Slices > 0 {
		program.Command, program.Slices, program.Merge = []string{"analyse", "{input}", "{slice}"}, uint32(u.Slices), []string{"hadd", "{output}", "{parts}"}
	}
	return &api.TaskSpec{
		Datasets: []string{dataset}, FilesPerJob: uint32(filesPerJob),
		Program: program,
		Needs:   &api.Needs{Resources: &api.Resources{Cores: 1, MemoryBytes: int64(1+shape%25) << 28, DiskBytes: int64(1+shape/25) << 30}},
	}
}

// next draws a task, unless so many jobs have been submitted already. Every other task
// is the next user's in turn, and the rest belong mostly to a few.
func (u *users) next(limit int64) (*client.Client, *api.TaskSpec) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.submitted >= limit {
		return nil, nil
	}
	user := u.tasks / 2 % u.Users
	u.tasks++
	if u.tasks%2 == 0 {
		user = int(u.heavy.Uint64())
	}
	d, filesPerJob := u.datasets[u.rand.IntN(len(u.datasets))], 1+u.rand.IntN(2)
	u.submitted += int64((d.files + filesPerJob - 1) / filesPerJob)
	return u.clients[user], u.spec(d.name, filesPerJob, u.rand.IntN(u.Shapes))
}

// submitUpTo submits tasks until limit jobs have been submitted in all.
func (u *users) submitUpTo(ctx context.Context, limit func() int64) error {
	return flow.Parallel(ctx, callers, callers, func(ctx context.Context, _ int) error {
		for {
			user, spec := u.next(limit())
			if spec == nil {
				return nil
			}
			resp, err := user.Tasks.Submit(ctx, &api.SubmitRequest{Key: client.NewKey(), Spec: spec})
			if err != nil {
				return fmt.Errorf("submit: %w", err)
			}
			u.mu.Lock()
			u.recent = append(u.recent[max(0, len(u.recent)-1000):], submission{user, resp.Task})
			u.mu.Unlock()
		}
	})
}

// refill replaces the jobs that have started, until ctx ends.
func (u *users) refill(ctx context.Context, started func() int64) error {
	for flow.Sleep(ctx, 20*time.Millisecond) == nil {
		if err := u.submitUpTo(ctx, func() int64 { return int64(u.Queued) + max(started(), int64(u.Pilots)) }); err != nil {
			return err
		}
	}
	return nil
}

// timeBigTask submits one large task, and cancels it.
func (u *users) timeBigTask(ctx context.Context) (time.Duration, error) {
	began := time.Now()
	resp, err := u.clients[0].Tasks.Submit(ctx, &api.SubmitRequest{Key: client.NewKey(), Spec: u.spec(bigDataset, 1, 0)})
	if err != nil {
		return 0, err
	}
	took := time.Since(began)
	_, err = u.clients[0].Tasks.Control(ctx, &api.ControlRequest{Action: "cancel", Task: resp.Task})
	return took, err
}

// timeStatus makes the calls of `tess status` and `tess status TASK` for some user, until ctx ends.
func (u *users) timeStatus(ctx context.Context, times *samples) error {
	for flow.Sleep(ctx, 20*time.Millisecond) == nil {
		u.mu.Lock()
		s := u.recent[u.rand.IntN(len(u.recent))]
		u.mu.Unlock()
		for _, call := range []func() error{
			func() error { _, err := s.user.Tasks.ListTasks(ctx, &api.ListTasksRequest{Limit: 20}); return err },
			func() error { _, err := s.user.Tasks.Status(ctx, &api.StatusRequest{Task: s.task}); return err },
		} {
			began := time.Now()
			if err := call(); err == nil {
				times.add(time.Since(began))
			} else if ctx.Err() == nil {
				return err
			}
		}
	}
	return nil
}

// committed sums the commits that the log holds, or held until their tasks were removed.
func (u *users) committed(ctx context.Context) (n int64, err error) {
	for before := uint64(0); ; {
		page, err := u.admin.Tasks.ListTasks(ctx, &api.ListTasksRequest{AllUsers: true, Before: before, Limit: 1000})
		if err != nil {
			return 0, err
		}
		for _, t := range page.Tasks {
			n += int64(t.Committed)
		}
		before = page.NextBefore
		if before == 0 {
			return n + u.removed.Load(), nil
		}
	}
}
