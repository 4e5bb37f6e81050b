package simgrid

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/promisetest"
)

// A user calls the grid with the real client, and remembers what it has promised.
type user struct {
	*grid
	*client.Client
	ctx    context.Context
	name   string
	rand   *rand.Rand
	serial int

	dataset string   // the newest
	files   []string // its bytes

	tasks map[uint64]map[string]string // acknowledged, and not removed: the files that get must give, once those are known
}

func (g *grid) newUser(name string) *user {
	ctx := context.Background()
	issued := must(g.admin.Admin.IssueToken(ctx, &api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: name}))
	return &user{grid: g, Client: g.client(issued.GetToken()), ctx: ctx, name: name, rand: g.random(uint64(100 + g.see("users"))), tasks: map[uint64]map[string]string{}}
}

func (u *user) fresh(prefix string) string {
	u.serial++
	return fmt.Sprint(prefix, "-", u.name, "-", u.serial)
}

// did records an answer, which must be no error: the client outwaits every fault.
func (u *user) did(err error, format string, args ...any) {
	if what := fmt.Sprintf(format, args...); err != nil {
		u.failf("%s: %s: %v", u.name, what, err)
	} else {
		u.note("%s: %s", u.name, what)
	}
}

// stores makes a call that needs the stores, for which the client waits only half a minute.
func (u *user) stores(what string, call func() error) {
	u.eventually(30*lease, u.name+" can "+what, call)
}

// start makes a task, and sometimes asks again under the same key.
func (u *user) start(submit func(key string) (*api.SubmitResponse, error)) uint64 {
	key := u.fresh("key")
	resp, err := submit(key)
	task := resp.GetTask()
	u.did(err, "submit %s as task %d", key, task)
	u.mu.Lock()
	given := u.given[task]
	u.given[task] = true
	u.mu.Unlock()
	if u.tasks[task] = nil; given {
		u.failf("the task id %d was given twice", task)
	}
	if u.rand.IntN(3) == 0 {
		again, err := submit(key)
		if u.did(err, "submit %s again", key); again.GetTask() != task {
			u.failf("one key gave the tasks %d and %d", task, again.GetTask())
		}
	}
	return task
}

func (u *user) submit(spec *api.TaskSpec, send ...client.File) uint64 {
	return u.start(func(key string) (resp *api.SubmitResponse, err error) {
		call := func() error {
			resp, err = u.Submit(u.ctx, client.Submission{Spec: spec, Key: key, Send: send})
			return err
		}
		if call() != nil && len(send) > 0 {
			u.stores("send files", call)
		}
		return resp, err
	})
}

func (u *user) jobs(task uint64) (jobs []*api.Job) {
	for job, err := range u.Jobs(u.ctx, task, "") {
		if err != nil {
			u.did(err, "list task %d", task)
		}
		jobs = append(jobs, job.Job)
	}
	return jobs
}

// finish waits for a task whose program never fails.
func (u *user) finish(task uint64) []*api.Job {
	status, err := u.Wait(u.ctx, task, nil)
	if !errors.Is(err, client.ErrIncomplete) { // of which its jobs tell more
		u.did(err, "task %d is %s", task, status.GetState())
	}
	jobs := u.jobs(task)
	for _, job := range jobs {
		if err := promisetest.CommittedOnce(job); err != nil {
			u.failf("job %d.%d is %s (%s): %v", task, job.GetJob(), job.GetState(), job.GetReason(), err)
		}
		for _, a := range job.GetAttempts() {
			u.see(a.GetOutcome().String()[len("OUTCOME_"):])
		}
	}
	return jobs
}

// expect fetches a task, whose files must be exactly these.
func (u *user) expect(task uint64, want map[string]string) {
	u.tasks[task] = want
	dir := u.path(u.fresh("out"))
	defer os.RemoveAll(dir)
	u.stores(fmt.Sprint("get task ", task), func() error {
		_, err := u.Get(u.ctx, task, dir, client.GetOptions{Partial: true})
		return err
	})
	u.did(promisetest.SameFiles(must(promisetest.JobsFiles(dir)), want), "compare the files of task %d", task)
}

func (u *user) control(task uint64, action string) {
	_, err := u.Control(u.ctx, &api.ControlRequest{Task: task, Action: action, Key: u.fresh("key")}, nil)
	if u.did(err, "%v task %d", action, task); action == "rm" {
		delete(u.tasks, task)
	}
}

// audit checks that the user has exactly the acknowledged tasks, and that their outputs are still whole.
func (u *user) audit() {
	var listed []uint64
	for status, err := range u.ListTasks(u.ctx, false) {
		u.did(err, "list task %d", status.GetTask())
		listed = append(listed, status.GetTask())
	}
	tasks := slices.Sorted(maps.Keys(u.tasks))
	if slices.Sort(listed); !slices.Equal(listed, tasks) {
		u.failf("%s has the tasks %v, and those acknowledged are %v", u.name, listed, tasks)
	}
	for _, task := range tasks {
		if want := u.tasks[task]; want != nil {
			u.expect(task, want)
		}
	}
}

// within fails the run, and says where the jobs are, unless do returns in time.
func (g *grid) within(limit time.Duration, what string, do func()) {
	late := time.AfterFunc(limit, func() {
		g.note("LATE: %s", what)
		ctx, admin := context.Background(), g.admin.WithPatience(lease)
		_, problems := g.check()
		for status, err := range admin.ListTasks(ctx, true) {
			if err != nil {
				break
			}
			for job, err := range admin.Jobs(ctx, status.GetTask(), "") {
				if err == nil && status.GetEndedMs() == 0 {
					g.note("job %d.%d is %.3000v", status.GetTask(), job.GetJob(), job.Job)
				}
			}
			if len(status.GetDeliveries()) > 0 {
				g.note("task %d has the deliveries %v", status.GetTask(), status.GetDeliveries())
			}
		}
		g.failf("%v have not been enough until %s; %v", limit, what, problems)
	})
	if do(); !late.Stop() {
		select {} // until that has had its say
	}
}

// keepsPace checks that an idle grid commits short jobs at four fifths of what its slots allow, and loses none.
func (u *user) keepsPace() {
	const waves, length = 3, 25 * time.Second
	var task uint64
	u.within(waves*length*5/4, "the rate of commits returns", func() {
		task = u.submit(&api.TaskSpec{Count: uint32(waves * u.slots * len(u.all("pilot"))), Program: making("whose", length.Seconds())})
		u.finish(task)
	})
	u.losesNone(task)
}

// losesNone checks a task whose pilots were all alive throughout, and in reach of a relay.
func (u *user) losesNone(task uint64) {
	for _, job := range u.jobs(task) {
		if lost := promisetest.Outcomes(job, api.Outcome_OUTCOME_LOST); len(lost) > 0 {
			u.failf("a living pilot has lost a job: %v", lost)
		}
	}
}

// making is a program with the output o.
func making(words ...any) *api.Program {
	p := &api.Program{Outputs: []string{"o"}}
	for _, word := range words {
		p.Command = append(p.Command, fmt.Sprint(word))
	}
	return p
}
