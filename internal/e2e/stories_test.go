package e2e

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/client"
)

// Each story is what one user of TestPromisesHoldForUsersWhileNodesFail does, and what they must get back.

// steps: each input and slice counts once and in order, in the merged output and in the log.
func (u *physicist) steps() {
	tag := u.fresh("tag")
	u.Write(u.Work, "step.sh", []byte(`test ! -e o && echo `+tag+` $2 $(sha256sum <"$1") | tee o && sleep 0.1`))
	task := u.start("submit", "--dataset", "events", "--files-per-job", "3", "--slices", "3", "--send", "step.sh", "--output", "o",
		"--merge", `sh -c 'cat {parts} >{output}'`, "--", "sh", "step.sh", "{input}", "{slice}")
	want := map[string]string{}
	for i, sum := range u.sums {
		for slice := range 3 {
			for _, name := range []string{"o", "stdout"} {
				want[fmt.Sprint(i/3, "/", name)] += fmt.Sprintln(tag, slice, sum, "-")
			}
		}
	}
	u.finish(task)
	u.expect(task, want)
}

// saves: a program that saves its own state does each piece of work once.
func (u *physicist) saves() {
	const jobs, pieces = 4, 40
	u.Write(u.Work, "count.sh", []byte(fmt.Sprintf(`trap stop=1 TERM; mkdir -p state; touch state/done
i=0; while read -r _; do i=$((i+1)); done <state/done
while [ $i -lt %d ]; do
	sleep 0.05; echo $1.$i; echo $1.$i >>state/done; i=$((i+1))
	[ -n "$stop" ] && exit 85
done
cp state/done o`, pieces)))
	task := u.start("submit", "--count", fmt.Sprint(jobs), "--send", "count.sh", "--output", "o", "--checkpoint", "state", "--save-every", "0.5s",
		"--", "sh", "count.sh", "{job}")
	want := map[string]string{}
	for i := range jobs * pieces {
		for _, name := range []string{"o", "stdout"} {
			want[fmt.Sprint(i/pieces, "/", name)] += fmt.Sprintf("%d.%d\n", i/pieces, i%pieces)
		}
	}
	u.finish(task)
	u.expect(task, want)
}

// meddles: holds, cancels and removals race commits. An ended job never changes, and its output is its one winner's.
func (u *physicist) meddles() {
	const jobs = 30
	task := u.start("submit", "--count", fmt.Sprint(jobs), "--", "sh", "-c", "sleep 0.$((TESS_JOB%7)); echo $TESS_JOB $TESS_ATTEMPT")
	ended, removed := map[int]string{}, map[int]bool{}
	look := func(action string, allowed ...string) []*api.Job {
		all := u.jobs(task)
		for i, job := range all {
			now := fmt.Sprint(job.GetState(), len(job.GetAttempts()))
			if cmp.Or(ended[i], now) != now || len(allowed) > 0 && !slices.Contains(allowed, job.GetState()) || job.GetRemoved() && !removed[i] {
				u.failf("after %s, job %s.%d, which was %q, is %v", action, task, i, ended[i], job)
			}
			if job.GetState() == client.Committed || job.GetState() == client.Cancelled {
				ended[i] = now
			}
		}
		return all
	}
	for range 6 {
		job := u.rand.IntN(jobs)
		name := fmt.Sprint(task, ".", job)
		if u.rand.IntN(2) == 0 {
			u.do("hold", task)
			look("hold", client.Held, client.Committed, client.Cancelled)
			u.do("release", task)
			look("release", client.Queued, client.Running, client.Committed, client.Cancelled)
			continue
		}
		u.do("cancel", name)
		look("cancel")
		if ended[job] == "" {
			u.failf("job %s goes on after its cancel", name)
		}
		u.do("rm", name)
		removed[job] = true
	}
	u.do("cancel", task)
	want := map[string]string{}
	for i, job := range look("cancel", client.Committed, client.Cancelled) {
		if won := outcomes(job, api.Outcome_OUTCOME_SUCCEEDED); len(won) > 1 || len(won) == 1 != (job.GetState() == client.Committed) {
			u.failf("job %s.%d is %v", task, i, job)
		} else if len(won) == 1 && !removed[i] {
			want[fmt.Sprint(i, "/stdout")] = fmt.Sprintln(i, won[0].GetId().GetAttempt())
		}
	}
	u.expect(task, want)
	if u.rand.IntN(2) == 0 {
		u.remove(task)
	}
}

// retries: a program gets exactly its tries, and one retry reruns just the failed jobs, with new files over the old.
func (u *physicist) retries() {
	const jobs, size = 6, 2 << 20
	u.Write(u.Work, "fill.sh", []byte(fmt.Sprintf(`yes $1 $TESS_JOB | head -c %d >big`, size)))
	u.Write(u.Work, "run.sh", []byte(`sh fill.sh old; exit $((TESS_JOB%2))`))
	task := u.start("submit", "--count", fmt.Sprint(jobs), "--send", "run.sh", "--send", "fill.sh", "--output", "big", "--", "sh", "run.sh")
	u.exits(1, "wait", task, "--timeout", "4m")
	u.exits(1, "get", task, "never")
	want := map[string]string{}
	for i, job := range u.jobs(task) {
		if len(outcomes(job, api.Outcome_OUTCOME_FAILED)) != i%2*3 || job.GetState() != []string{client.Committed, client.Failed}[i%2] {
			u.failf("job %s.%d is %v", task, i, job)
		}
		want[fmt.Sprint(i, "/big")] = strings.Repeat(fmt.Sprintln([]string{"old", "new"}[i%2], i), size/4)[:size]
	}
	u.Write(u.Work, "run.sh", []byte(`sh fill.sh new`))
	retry := u.do("retry", task, "--send", "run.sh")
	u.tasks[retry] = true
	u.do("wait", task, "--timeout", "4m")
	u.expect(task, want)
	if u.serial > 10 {
		u.remove(task)
		delete(u.tasks, retry)
	}
}

// chains: an upload goes through a sweep, a second task and a tree of merges, and only the result is kept.
func (u *physicist) chains() {
	raw, skim, want := u.fresh("raw"), u.fresh("skim"), map[string]string{}
	for i := range 6 {
		u.Write(u.Work, fmt.Sprint(raw, "/f", i), fmt.Appendln(nil, raw, i))
		want["0/o"] += fmt.Sprintln("up", raw, i)
		want["1/o"] += fmt.Sprintln("down", raw, i)
	}
	if version := u.do("dataset", "upload", raw, raw); version != raw+"@1" {
		u.failf("one upload made %s", version)
	}
	first := u.start("submit", "--dataset", raw, "--each", "v=up,down", "--output", "o", "--", "sh", "-c", "echo {v} $(cat {input}) >o")
	u.finish(first)
	u.do("dataset", "add", skim, "--from-task", first)
	second := u.start("submit", "--dataset", skim, "--output", "o", "--", "cp", "{input}", "o")
	u.finish(second)
	merge := u.start("merge", second, "--output", "o", "--fan-in", "2", "--", "sh", "-c", "cat {parts} >{output}")
	u.finish(merge)
	u.do("dataset", "rm", raw, skim)
	u.remove(first)
	u.remove(second)
	u.expect(merge, want)
}

// reads: every byte that comes through a cache is the archive's, by `tess cat` and streamed to a job.
func (u *physicist) reads() {
	want := map[string]string{}
	for i, sum := range u.sums {
		want[fmt.Sprint(i, "/stdout")] = sum + "  -\n"
	}
	for range 4 {
		i := u.rand.IntN(len(u.sums))
		args := []string{"cat", "events", fmt.Sprintf("events/f%04d", i), "--region", fmt.Sprint("r", u.rand.IntN(2))}
		data, stderr, code := u.Try(args...)
		u.record.note("%s > %q < %d, %d bytes", u.name, args, code, len(data))
		if fmt.Sprintf("%x", sha256.Sum256([]byte(data))) != u.sums[i] || code != 0 {
			u.failf("tess %v exited %d with the wrong %d bytes: %s", args, code, len(data), stderr)
		}
	}
	if _, err := exec.LookPath("/usr/bin/curl"); err == nil {
		task := u.start("submit", "--dataset", "events", "--stream", "--", "sh", "-c", "curl -s {input} | sha256sum")
		u.finish(task)
		u.expect(task, want)
		u.remove(task)
	}
}

// floods: a user past their limit is refused with a time to retry, and each key gives one task, which runs.
func (u *physicist) floods() {
	spec := &api.TaskSpec{Count: queuedPerUser / 2, Program: &api.Program{Command: []string{"sleep", "0.1"}}}
	var tasks []string
	for range 4 {
		for key, task := u.fresh("key"), uint64(0); task == 0; {
			resp, err := u.client.WithPatience(0).Submit(u.t.Context(), client.Submission{Spec: spec, Key: key})
			u.record.note("%s > Submit %s < %v %v", u.name, key, resp.GetTask(), err)
			after, invited := client.RetryAfter(err)
			switch code := connect.CodeOf(err); {
			case err == nil:
				task, tasks = resp.GetTask(), append(tasks, fmt.Sprint(resp.GetTask()))
				u.tasks[fmt.Sprint(task)] = true
			case code == connect.CodeResourceExhausted && invited, code == connect.CodeUnavailable:
				time.Sleep(cmp.Or(after, 50*time.Millisecond))
			default:
				u.failf("neither accepted nor given a time: %v", err)
			}
		}
	}
	for _, task := range tasks {
		u.finish(task)
	}
}
