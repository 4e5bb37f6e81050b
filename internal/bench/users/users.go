// Package users plays a scenario's physicists. They use only the public API, and
// everything they send and get back goes into the history.
package users

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/job"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/dial"
)

const (
	parallel = 32
	// batchBytes keeps a request well below the API's limit; a larger task goes in as several.
	batchBytes = 32 << 20
)

// A batch is one submission: the jobs of a task that arrive together and run the same way.
type batch struct {
	key    string
	user   *client.Client // tries each call once
	jobs   []*scenario.Job
	parked int
	bytes  int // about the size of its request
	// restarts has its jobs exit at each save, and not save in place.
	restarts bool

	keeping  *api.Keeping
	seen     map[string]stamp // at the destination
	delivery *api.DeliveryStatus

	task     uint64
	status   history.Status
	recorded map[uint32]string // a digest of each job's last record
}

// Users are all of a scenario's users.
type Users struct {
	HideColumns bool // tasks do not name theirs

	scenario        *scenario.Scenario
	admin           *client.Client
	log             *history.Writer
	program, socket string
	archive         *scenario.Archive
	destination     string // its folder
	batches         []*batch
	datasets        map[scenario.Label]*dataset

	committed, followedTasks, followedJobs atomic.Int64
	storesOnce                             sync.Once
	stores                                 *storeclient.Client
}

var plain = regexp.MustCompile(`^[a-z][a-z0-9-]{0,40}$`)

// plainName keeps a name that the grid is sure to accept, and replaces any other.
func plainName(label scenario.Label) string {
	if plain.MatchString(string(label)) {
		return string(label)
	}
	return fmt.Sprintf("x%.8x", sha256.Sum256([]byte(label)))
}

// New gets each user a token. program and socket are those of the job program.
func New(ctx context.Context, s *scenario.Scenario, admin *client.Client, log *history.Writer, program, socket string) (*Users, error) {
	u := &Users{scenario: s, admin: admin, log: log, archive: s.Archive(), program: program, socket: socket, datasets: map[scenario.Label]*dataset{}}
	byUser := map[scenario.Label][]*batch{}
	for _, t := range s.Tasks() {
		type way struct {
			at                  float64
			saves, streams, gpu bool
			columns, software   string
			deliver             bool
		}
		ways := map[way]*batch{}
		for _, i := range t.Jobs {
			j := &s.Jobs[i]
			w := way{j.SubmitS, j.Saves(), j.Streams(), j.GPUs > 0, j.Columns, softwareName(j), j.Deliver}
			if ways[w] == nil || ways[w].bytes > batchBytes {
				ways[w] = &batch{key: fmt.Sprintf("%s-%d", plainName(t.Name), len(u.batches)), recorded: map[uint32]string{}}
				u.batches, byUser[t.User] = append(u.batches, ways[w]), append(byUser[t.User], ways[w])
			}
			ways[w].jobs = append(ways[w].jobs, j)
			ways[w].bytes += 64 + len(j.Name) + len(strings.Join(j.Inputs, "  "))
			if j.Tag == scenario.TagParked {
				ways[w].parked++
			}
		}
	}
	return u, each(ctx, slices.Collect(maps.Keys(byUser)), func(ctx context.Context, user scenario.Label) error {
		issued, err := admin.Admin.IssueToken(ctx, &api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: plainName(user)})
		if err != nil {
			return fmt.Errorf("issue a token to %s: %w", user, err)
		}
		c := admin.As(issued.Token).WithPatience(0)
		for _, b := range byUser[user] {
			b.user = c
		}
		return nil
	})
}

func each[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	return flow.Parallel(ctx, len(items), parallel, func(ctx context.Context, i int) error { return do(ctx, items[i]) })
}

// ExitOnSave has one task in n exit and restart at each save, at ten times the CPU. With 0, none does.
func (u *Users) ExitOnSave(n int) {
	for i, b := range u.batches {
		b.restarts = n > 0 && i%n == 0
	}
}

func (u *Users) command(which string, args ...string) []string {
	return append([]string{u.program, which, u.socket, "{name}"}, args...)
}

// spec is what the batch's user could know of it: not its jobs' lengths, nor their tags.
func (u *Users) spec(b *batch) *api.TaskSpec {
	first := b.jobs[0]
	spec := &api.TaskSpec{Name: plainName(first.Task), NoHold: true, Keeping: b.keeping, Software: softwareName(first), Program: &api.Program{
		Command: u.command(job.Command, "{inputs}"), Env: job.Environment(), Outputs: []string{job.ResultFile}, Stream: first.Streams(),
	}}
	if !u.HideColumns {
		spec.Program.Columns = u.archive.Columns(first)
	}
	switch {
	case first.Divisible():
		spec.Program.Command, spec.Program.Merge = u.command(job.StepCommand, "{input}"), u.command(job.MergeCommand, "{output}", "{parts}")
		if first.Slices > 1 {
			spec.Program.Command, spec.Program.Slices = append(spec.Program.Command, "{slice}"), uint32(first.Slices)
		}
	case first.Checkpoints:
		spec.Program.Checkpoint, spec.Program.SaveEveryS = job.StateFile, u.scenario.CheckpointIntervalS
		if !b.restarts {
			spec.Program.SaveSignal = "USR1"
		}
	}
	needs := func(j *scenario.Job) *api.Needs {
		return &api.Needs{Resources: &api.Resources{Cores: uint32(j.Cores), MemoryBytes: max(1, j.MemoryMB) * scenario.MB}, EstimateS: j.EstimateS}
	}
	if spec.Needs = needs(first); first.GPUs > 0 { // tess does not count GPUs
		spec.Needs.Tags = []string{scenario.GPUTag}
	}
	for _, j := range b.jobs {
		js := &api.JobSpec{Labels: map[string]string{"name": string(j.Name)}}
		if j.Cores != first.Cores || j.MemoryMB != first.MemoryMB || j.EstimateS != first.EstimateS {
			js.Needs = needs(j)
		}
		for _, name := range j.Inputs {
			js.Inputs = append(js.Inputs, u.archive.File(name).Path())
		}
		spec.Jobs = append(spec.Jobs, js)
	}
	return spec
}

// call describes a request's fate. Only an entry given to history.Writer.Later may use it.
func (u *Users) call(sent time.Time, err error) history.Call {
	c := history.Call{SentS: u.log.Seconds(sent)}
	if err != nil {
		after, _ := client.RetryAfter(err)
		c.Code, c.Error, c.RetryAfterS = connect.CodeOf(err).String(), err.Error(), after.Seconds()
	}
	return c
}

// submit tries until the batch is accepted or rejected for good.
func (u *Users) submit(ctx context.Context, b *batch) error {
	req := &api.SubmitRequest{Key: b.key, Spec: u.spec(b)}
	for failures := 1; ; failures++ {
		sent := time.Now()
		resp, err := b.user.Tasks.Submit(ctx, req)
		if ctx.Err() != nil && err != nil {
			return ctx.Err()
		}
		u.log.Later(time.Now(), func() history.Entry {
			return history.Entry{Submit: &history.Submit{Call: u.call(sent, err), Key: b.key, Jobs: len(b.jobs), Task: resp.GetTask(), Warnings: resp.GetWarnings()}}
		})
		if err == nil {
			if b.task == 0 {
				b.task = resp.Task
			}
			return nil
		} else if dial.Final(err) {
			return fmt.Errorf("submit task %s: %w", b.jobs[0].Task, err)
		}
		after, _ := client.RetryAfter(err)
		if err := errors.Join(flow.Sleep(ctx, after), dial.Pause(ctx, failures, 200*time.Millisecond)); err != nil {
			return err
		}
	}
}

// Load submits the jobs whose submit_s is 0. Once the grid has accepted nothing
// for as long as patience, as when its queue is full, the rest are left for Run.
func (u *Users) Load(ctx context.Context, patience time.Duration) error {
	loading, cancel := context.WithCancel(ctx)
	defer cancel()
	giveUp := time.AfterFunc(patience, cancel)
	defer giveUp.Stop()
	err := each(loading, u.batches, func(ctx context.Context, b *batch) error {
		if b.jobs[0].SubmitS > 0 {
			return nil
		}
		defer giveUp.Reset(patience)
		return u.submit(ctx, b)
	})
	if loading.Err() != nil {
		return ctx.Err()
	}
	return err
}

// Run submits the rest on time and follows every task. It returns when all jobs
// that can end have ended, or ctx does.
func (u *Users) Run(ctx context.Context, zero time.Time) {
	var all sync.WaitGroup
	days, end := context.WithCancel(ctx)
	defer end()
	for _, d := range u.datasets {
		go u.await(days, d, zero)
	}
	for _, b := range u.batches {
		all.Go(func() {
			for _, j := range b.jobs {
				for _, name := range j.Inputs {
					u.await(ctx, u.datasets[u.archive.File(name).Dataset], zero)
				}
			}
			if b.task == 0 && (flow.Sleep(ctx, time.Until(zero.Add(scenario.Seconds(b.jobs[0].SubmitS)))) != nil || u.submit(ctx, b) != nil) {
				return // the history has the reason
			}
			u.follow(ctx, b)
		})
	}
	all.Wait()
}

// Committed is how many commits the users have seen.
func (u *Users) Committed() int { return int(u.committed.Load()) }
