package simgrid

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/promisetest"
)

// Each story is what one user does again and again, and what they must get back.

// steps: each input and slice of a new dataset counts once and in order, in the merged output and in the log.
func (u *user) steps() {
	const perJob, slices = 2, 4
	u.addDataset()
	tag, want := u.fresh("tag"), map[string]string{}
	for i, data := range u.files {
		for slice := range slices {
			for _, file := range []string{"o", "stdout"} {
				want[fmt.Sprint(i/perJob, "/", file)] += sumLine(fmt.Sprint(tag, ".", slice), data)
			}
		}
	}
	program := making("sum", 2+u.rand.IntN(20), tag+".{slice}", "{input}")
	program.Slices, program.Merge = slices, []string{"join", "{output}", "{parts}"}
	task := u.submit(&api.TaskSpec{Datasets: []string{u.dataset}, FilesPerJob: perJob, Program: program})
	u.finish(task)
	u.expect(task, want)
}

// addDataset keeps the last one once an origin is gone for good, since a folder is listed by every origin.
func (u *user) addDataset() {
	if !u.listing.TryRLock() {
		return
	}
	defer u.listing.RUnlock()
	u.dataset, u.files = u.fresh("events"), nil
	check(os.Mkdir(u.path("archive", u.dataset), 0o700))
	for i := range 4 {
		u.files = append(u.files, noise(fmt.Sprint(u.dataset, i), 1+u.rand.IntN(1<<20)))
		check(os.WriteFile(u.path("archive", u.dataset, fmt.Sprint(i)), []byte(u.files[i]), 0o600))
	}
	_, err := u.AddDataset(u.ctx, u.dataset, u.dataset+"/")
	u.did(err, "add %s", u.dataset)
}

// saves: a program that saves its own state does each piece of work once.
func (u *user) saves() {
	const jobs, lines = 3, 40
	tag, want := u.fresh("tag"), map[string]string{}
	program := making("count", 3, tag+".{job}", lines)
	program.Checkpoint, program.SaveEveryS = "state", saveEvery
	task := u.submit(&api.TaskSpec{Count: jobs, Program: program})
	for i := range jobs * lines {
		for _, file := range []string{"o", "stdout"} {
			want[fmt.Sprint(i/lines, "/", file)] += fmt.Sprintf("%s.%d %d\n", tag, i/lines, i%lines)
		}
	}
	u.finish(task)
	u.expect(task, want)
}

// chains: an upload and a sent file go through two tasks and a tree of merges, and only the result is kept.
func (u *user) chains() {
	raw, sent, want := u.fresh("raw"), noise(u.fresh("cuts"), 100_000), ""
	var files []client.File
	check(os.Mkdir(u.path(raw), 0o700))
	for i := range 4 {
		name := fmt.Sprint("f", i)
		check(os.WriteFile(u.path(raw, name), []byte(raw+name), 0o600))
		files, want = append(files, client.File{Name: name, Path: u.path(raw, name)}), want+sumLine("second", sumLine("first", raw+name+sent))
	}
	u.stores("upload "+raw, func() error {
		_, err := u.UploadDataset(u.ctx, raw, files, false)
		return err
	})
	first := u.submit(&api.TaskSpec{Datasets: []string{raw}, FilesPerJob: 1, Program: making("sum", 5, "first", "{input}", "cuts")}, client.File{Name: "cuts", Data: []byte(sent)})
	second := u.submit(&api.TaskSpec{InputTasks: []uint64{first}, FilesPerJob: 1, Program: making("sum", 5, "second", "{input}")})
	u.finish(first)
	u.finish(second)
	merge := u.start(func(key string) (*api.SubmitResponse, error) {
		return u.Merge(u.ctx, &api.MergeRequest{Key: key, Task: second, Output: "o", FanIn: 2, Command: []string{"join", "{output}", "{parts}"}}, nil, "")
	})
	u.finish(merge)
	u.control(second, "rm")
	u.control(first, "rm")
	u.expect(merge, map[string]string{"0/o": want})
}

// delivers: large outputs reach the destination whole, and can still be fetched, whether or not the stores drop them.
func (u *user) delivers() {
	const jobs = 2
	tag, size, want := u.fresh("skim"), 1+u.rand.IntN(5<<20), map[string]string{}
	keeping := &api.Keeping{Deliver: "tape:" + tag, DropCopies: u.rand.IntN(2) == 0}
	task := u.submit(&api.TaskSpec{Count: jobs, Program: making("fill", 60, tag+".{job}", size), Keeping: keeping})
	for i := range jobs {
		want[fmt.Sprint(i, "/o")] = noise(fmt.Sprint(tag, ".", i), size)
	}
	u.finish(task)
	status, err := u.Status(u.ctx, task)
	u.did(err, "task %d has the deliveries %v", task, status.GetDeliveries())
	_, err = u.AwaitDelivery(u.ctx, task, status.GetDeliveries()[0], nil)
	u.did(err, "task %d is delivered", task)
	u.did(promisetest.SameFiles(must(promisetest.JobsFiles(u.path("tape", "user", u.name, tag))), want), "compare the delivery of task %d", task)
	u.expect(task, want)
}

// meddles: holds and a cancel race commits. An ended job never changes, and its output is its one winner's.
func (u *user) meddles() {
	task, ended := u.submit(&api.TaskSpec{Count: 24, Program: making("whose", 1+u.rand.IntN(15))}), map[int]string{}
	var jobs []*api.Job
	for _, action := range []string{"hold", "release", "cancel"} {
		time.Sleep(time.Duration(u.rand.Int64N(int64(lease / 2))))
		u.control(task, action)
		jobs = u.jobs(task)
		for i, job := range jobs {
			state, now := job.GetState(), fmt.Sprint(job.GetState(), len(job.GetAttempts()))
			over := state == client.Committed || state == client.Cancelled
			if cmp.Or(ended[i], now) != now || !over && (action == "cancel" || state == client.Held != (action == "hold")) {
				u.failf("after %v, job %d.%d, which was %q, is %v", action, task, i, ended[i], job)
			} else if over {
				ended[i] = now
			}
		}
	}
	want := map[string]string{}
	for i, job := range jobs {
		if job.GetState() == client.Committed {
			u.did(promisetest.CommittedOnce(job), "job %d.%d has committed", task, i)
			want[fmt.Sprint(i, "/o")] = fmt.Sprint(promisetest.Outcomes(job, api.Outcome_OUTCOME_SUCCEEDED)[0].GetId().GetAttempt())
		}
	}
	u.expect(task, want)
}
