package e2e

import (
	"crypto/sha256"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"

	"example.org/tess/api"
	"example.org/tess/client"
)

// waits: a whole chain is submitted at once. Its first task fails and is retried, and its second leaves out one bad step.
// Only the last result is kept, and its manifest must still name that step and no other.
func (u *physicist) waits() {
	tag, bad := u.fresh("tag"), u.rand.IntN(len(u.sums))
	skim := `echo ` + tag + ` $(sha256sum <"$1" | cut -c-64) >kept; sleep 0.1; `
	u.Write(u.Work, "skim.sh", []byte(skim+`test $TESS_JOB != 1`))
	first := u.start("submit", "--dataset", "events", "--files-per-job", "4", "--send", "skim.sh", "--output", "kept", "--keep-steps", "--", "sh", "skim.sh", "{input}")
	u.Write(u.Work, "fill.sh", []byte(`sleep 0.2; grep -v `+u.sums[bad]+` "$1" >h`))
	second := u.start("submit", "--input-task", first, "--glob", "kept", "--files-per-job", "6", "--skip-failed", "1", "--send", "fill.sh",
		"--output", "h", "--merge", joinOnce, "--", "sh", "fill.sh", "{input}")
	last := u.start("submit", "--input-task", second, "--gather", "--", "cat", "{inputs}")
	after := u.start("submit", "--after", last, "--", "echo", tag)

	u.exits(1, "wait", first, "--timeout", "4m")
	u.exits(1, "wait", after, "--timeout", "4m")
	u.exits(1, "rm", first)
	u.Write(u.Work, "skim.sh", []byte(skim))
	retry := u.do("retry", first, "--send", "skim.sh")
	u.finish(after)
	u.finish(last)
	if ended, began := committedAttempt(u.jobs(last)[0]).GetEndedMs(), u.jobs(after)[0].GetAttempts()[0].GetStartedMs(); began < ended {
		u.failf("task %s began at %d, before task %s ended at %d", after, began, last, ended)
	}
	if u.rand.IntN(2) == 0 {
		u.remove(first)
		u.remove(second)
	} else {
		u.tasks[retry] = true
	}
	var all string
	for job := range slices.Chunk(u.sums, 6) {
		all += "begin\n"
		for _, sum := range slices.DeleteFunc(slices.Clone(job), func(sum string) bool { return sum == u.sums[bad] }) {
			all += fmt.Sprintln(tag, sum)
		}
		all += "end\n"
	}
	m := u.expect(last, map[string]string{"0/stdout": all})
	if m.Complete || len(m.LeftOut) != 1 || fmt.Sprint(m.LeftOut[0].GetTask()) != second || int(m.LeftOut[0].GetJob()*6+m.LeftOut[0].GetStep()) != bad {
		u.failf("input %d of task %s was left out, and the manifest of task %s says %+v", bad, second, last, m)
	}
}

// A shipment is a task whose software and sent files are mostly those of the user's earlier ones.
type shipment struct {
	task, software string
	want           map[string]string
}

func (u *physicist) ship() (s shipment) {
	const size, steps = 1 << 20, 6
	tag := u.fresh("tag")
	u.Write(u.Work, "env/lib/big", noise(1, size))
	u.Write(u.Work, "env/lib/tag", []byte(tag))
	u.Write(u.Work, "proj/big", noise(2, size))
	u.Write(u.Work, "proj/tag", []byte(tag))
	options, folders := []string{"--send", "proj"}, "proj"
	sum := fmt.Sprintf("%x  -\n", sha256.Sum256(append(noise(2, size), tag...)))
	if !u.noSoftware && exec.CommandContext(u.t.Context(), "unshare", "-Urm", "true").Run() == nil { // software needs isolation
		s.software = u.do("software", "add", u.name, "env", "--at", "/opt/env")
		if !u.record.claim(s.software) {
			u.failf("the version %s was given twice", s.software)
		}
		options, folders = append(options, "--software", s.software), "proj /opt/env/lib"
		sum += fmt.Sprintf("%x  -\n", sha256.Sum256(append(noise(1, size), tag...)))
	}
	s.task = u.start("submit", append(options, "--slices", fmt.Sprint(steps), "--", "sh", "-c",
		"echo {slice}; sleep 0.2; for d in "+folders+"; do cat $d/big $d/tag | sha256sum; done")...)
	s.want = map[string]string{}
	for slice := range steps {
		s.want["0/stdout"] += fmt.Sprint(slice, "\n", sum)
	}
	return s
}

func (u *physicist) receive(s shipment) {
	u.finish(s.task)
	u.expect(s.task, s.want)
}

func (u *physicist) scrap(s shipment) {
	u.do("rm", s.task)
	if s.software != "" {
		u.do("software", "rm", s.software)
	}
}

// ships: content is sent again while the only task and software that hold it are being removed.
func (u *physicist) ships() {
	old := u.ship()
	u.receive(old)
	delete(u.tasks, old.task)
	delete(u.results, old.task)
	var removing sync.WaitGroup
	defer removing.Wait()
	removing.Go(func() { u.scrap(old) })
	next := u.ship()
	u.receive(next)
	u.scrap(next)
	delete(u.tasks, next.task)
	delete(u.results, next.task)
}

// brokenTasks can never commit, each through a fault of its own.
func (u *physicist) brokenTasks() [][]string {
	u.Write(u.Work, "junk", noise(4, 1000))
	return [][]string{
		{"--", "no-such-program"},
		{"--send", "junk", "--", "./junk"},
		{"--", "sh", "-c", "kill -KILL $$"},
		{"--slices", "8", "--", "sh", "-c", "sleep 0.1; test {slice} != 5"},
		{"--slices", "8", "--output", "o", "--merge", "false {output} {parts}", "--", "sh", "-c", "sleep 0.1; echo {slice} >o"},
		{"--slices", "4", "--output", "o", "--keep-steps", "--", "sh", "-c", "ln -s /etc/passwd o # {slice}"},
		{"--", "sh", "-c", "mkdir -p a/b; chmod 0 a/b a . $HOME; exit 1"},
		{"--checkpoint", "state", "--", "sh", "-c", "exit 85"},
		{"--time", "0.2s", "--hard-time", "--", "sleep", "600"},
		{"--memory", "8MB", "--", "sh", "-c", "{ head -c 200000000 /dev/zero; sleep 600; } | tail"},
		{"--disk", "1MB", "--", "sh", "-c", "head -c 20000000 /dev/zero >big && sleep 600"},
		{"--dataset", "events", "--max-jobs", "2", "--entries", "Events", "--", "echo", "{input}", "{first}", "{last}"},
		{"--slices", "4", "--stay-up", "--", "sh", "-c", "exit 0 # {slice}"},
	}
}

// breaks: a broken task fails with a reason. What that may not cost anyone else is for the other stories to say.
func (u *physicist) breaks() {
	broken := u.brokenTasks()
	u.fails(broken[u.rand.IntN(len(broken))])
}

func (u *physicist) fails(options []string) {
	task := u.start("submit", options...)
	u.exits(1, "wait", task, "--timeout", "4m")
	for _, job := range u.jobs(task) {
		if job.GetState() != client.Failed || job.GetReason() == "" || strings.Contains(job.GetReason(), "interrupted") ||
			len(outcomes(job, api.Outcome_OUTCOME_SUCCEEDED)) > 0 {
			u.failf("a job of the broken task %q is %v", options, job)
		}
	}
}
