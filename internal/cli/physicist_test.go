package cli_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/gridtest"
)

// user drives a grid from the command line.
type user struct {
	*gridtest.Grid
	t *testing.T
}

func TestPhysicistsCommands(t *testing.T) {
	shape := gridtest.Small()
	shape.Slots = 8
	g := gridtest.Start(t, shape)
	for i := range 5 {
		g.Write(g.Archive, fmt.Sprintf("letters/%c.txt", 'a'+i), fmt.Appendf(nil, "%c\n", 'A'+i))
	}
	g.Write(g.Archive, "digits/1.txt", []byte("1\n"))
	g.Run("dataset", "add", "letters", "letters/")
	g.Run("dataset", "add", "digits", "digits/1.txt")
	for name, test := range map[string]func(user){
		"day": aDay, "bad-input": badInput, "keys": keys, "task-file": taskFile, "failure": failureAndRetry,
		"hold": holdAndCancel, "get": getResumes, "chain": sweepAndChain, "datasets": datasets, "condor": condorFile,
		"privacy": privacy, "saves": saves, "follow": followAndRunLocal, "grid": gridAndCompletion,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(user{g.With(t).As(name, "physics"), t})
		})
	}
}

func (u user) write(name, text string) { u.Write(u.Work, name, []byte(text)) }

func (u user) read(name string) string {
	u.t.Helper()
	text, err := os.ReadFile(filepath.Join(u.Work, name))
	if err != nil {
		u.t.Fatal(err)
	}
	return string(text)
}

func (u user) equal(got, want any) {
	u.t.Helper()
	if !reflect.DeepEqual(got, want) {
		u.t.Errorf("got %#v, want %#v", got, want)
	}
}

func (u user) contains(text string, wants ...string) {
	u.t.Helper()
	for _, want := range wants {
		if !strings.Contains(text, want) {
			u.t.Errorf("%q is not in:\n%s", want, text)
		}
	}
}

// fails checks a command's exit code, and that it names the cause on standard error alone.
func (u user) fails(code int, cause string, args ...string) {
	u.t.Helper()
	stdout, stderr, got := u.Try(args...)
	if got != code || stdout != "" || !strings.Contains(stderr, cause) {
		u.t.Errorf("tess %s: exit code %d, stdout %q, stderr %q; want %d and %q", strings.Join(args, " "), got, stdout, stderr, code, cause)
	}
}

// lines runs a command with --json.
func (u user) lines(args ...string) (objects []map[string]any) {
	u.t.Helper()
	for line := range strings.Lines(u.Run(append(args, "--json")...)) {
		var object map[string]any
		if err := json.Unmarshal([]byte(line), &object); err != nil {
			u.t.Fatalf("%q: %v", line, err)
		}
		objects = append(objects, object)
	}
	return objects
}

func (u user) manifest(dir string) (m client.Manifest) {
	u.t.Helper()
	if err := json.Unmarshal([]byte(u.read(dir+"/manifest.json")), &m); err != nil {
		u.t.Fatal(err)
	}
	return m
}

func aDay(u user) {
	u.write("bin/twice.sh", `cat "$1" "$1" >out.txt; echo "read ${1##*/} $WORD"; echo careful >&2`)
	args := []string{
		"--name", "twice", "--dataset", "letters", "--files-per-job", "2", "--send", "bin/twice.sh", "--output", "out.txt", "--env", "WORD=a,b",
		"--memory", "200MB", "--time", "90m", "--merge", `sh -c 'cat {parts} > {output}'`, "--", "sh", "twice.sh", "{input}",
	}
	u.contains(u.Run(slices.Concat([]string{"submit", "--dry-run"}, args)...), "3 jobs, 5 steps", "sh twice.sh letters/a.txt", "10 B", "reclaim")
	u.equal(u.lines("status"), []map[string]any(nil))

	task := u.Run(slices.Concat([]string{"submit"}, args)...)
	u.equal(u.Run("wait", task), "")
	u.equal(u.Run("get", task, "results"), "")
	u.equal(u.read("results/1/out.txt"), "C\nC\nD\nD\n")
	u.equal(u.read("results/2/stdout"), "read e.txt a,b\n")
	m := u.manifest("results")
	u.equal([]any{m.Complete, len(m.Jobs), m.Jobs[1].Inputs}, []any{true, 3, []string{"letters/c.txt", "letters/d.txt"}})

	status := u.lines("status", task)[0]
	for key, want := range map[string]any{"state": "done", "total": 3.0, "committed": 3.0, "queued": 0.0, "running": 0.0, "held": 0.0, "failed": 0.0, "cancelled": 0.0} {
		u.equal(status[key], want)
	}
	u.equal(u.lines("jobs", task, "--state", "committed")[2], map[string]any{
		"job": 2.0, "state": "committed", "attempts": 1.0, "region": "r0", "inputs": []any{"letters/e.txt"}, "reason": "", "dataset": "letters",
	})
	u.equal(u.Run("logs", task+".2"), "read e.txt a,b\ncareful")
	u.contains(u.Run("logs", task, "--stdout"), "==> "+task+".1 committed <==\nread c.txt a,b\nread d.txt")
	u.contains(u.Run("show", task), "sh twice.sh {input}", "letters@1", "200MB", "1h30m", "succeeded")
	u.contains(u.Run("status"), "twice", "done")

	u.Run("rm", task+".0")
	u.fails(1, "removed", "get", task, "again")
	u.Run("rm", task)
	u.fails(1, task, "get", task, "again")
}

func badInput(u user) {
	u.fails(2, "not UTF-8", "submit", "--dataset", "caf\xe9", "--", "true")
	u.write("typo.yaml", "command: echo\n\nmemroy: 1GB\n")
	u.write("rank.sub", "executable = /bin/true\nrank = 1\nqueue\n")
	u.fails(1, "lettres", "submit", "--dataset", "lettres", "--", "cat", "{inputs}")
	u.fails(2, "cannot send nowhere.py: no such file", "submit", "--send", "nowhere.py", "--", "true")
	u.fails(2, `typo.yaml: line 3: unknown key "memroy"; did you mean "memory"?`, "submit", "--file", "typo.yaml")
	u.fails(2, "rank.sub:2: rank: not supported", "submit", "--condor", "rank.sub")
	u.fails(2, "{inputs}", "submit", "--dataset", "letters", "--", "cat", "{input}", "{inputs}")
	u.fails(2, "{slcie} is not filled in the command: it may be a misspelling of {slice}", "submit", "--slices", "2", "--", "echo", "{slcie}")
	u.fails(2, "{slice}", "submit", "--slices", "2", "--", "true")
	u.fails(2, "--keep-steps", "submit", "--slices", "2", "--output", "x", "--", "echo", "{slice}")
	u.fails(2, "needs a shell", "submit", "--merge", "cat {parts} > {output}", "--", "true")
	u.fails(2, "add a unit", "submit", "--memory", "4000", "--", "true")
	u.fails(2, "with a unit", "submit", "--time", "90", "--", "true")
	u.fails(2, "more than 0", "submit", "--count", "0", "--", "true")
	u.fails(2, "no command", "submit", "--count", "2")
	u.fails(2, "neither a task", "wait", "seventeen")
	u.fails(2, "usage: tess get TASK DIR", "get", "1")
	u.fails(2, "--config", "status", "--config", "missing.yaml")
	u.fails(1, "999999", "status", "999999")
	u.fails(1, "archive", "dataset", "add", "out", "../secret")
	u.fails(1, "absent", "dataset", "add", "out", "absent/")
	u.equal(u.lines("status"), []map[string]any(nil))

	task := u.Run("submit", "--no-hold", "--output", "out", "--", "ln", "-s", "/etc/hostname", "out")
	u.fails(1, "symbolic link out of the job's directory", "wait", task)
}

func keys(u user) {
	u.write("data/x", "one")
	submit := []string{"submit", "--key", "k", "--send", "data", "--", "cat", "data/x"}
	task := u.Run(submit...)
	u.write("data/x", "one") // a new time, the same bytes
	u.equal(u.Run(submit...), task)
	u.write("data/x", "two")
	u.fails(1, "key", submit...)
	u.equal(len(u.lines("status")), 1)
}

func taskFile(u user) {
	const text = `name: listed
command: [sh, say.sh, {inputs}]
send: say.sh
env: {LEVEL: 1.10}
keep_steps: false
jobs:
  - inputs: [letters/b.txt, digits/1.txt]
    labels: {kind: mixed}
  - inputs: letters/a.txt
    args: /dev/null
    cores: 2
`
	u.write("tasks/say.sh", `echo $LEVEL $MORE $TESS_CORES $# $(cat "$@")`)
	u.write("tasks/plain.yaml", text)
	u.write("tasks/windows.yaml", "\ufeff"+strings.ReplaceAll(text, "\n", " \r\n\r\n"))
	task := u.Run("submit", "--file", "tasks/plain.yaml", "--env", "MORE=yes", "--key", "k", "--wait")
	u.equal(u.Run("submit", "--file", "tasks/windows.yaml", "--env", "MORE=yes", "--key", "k"), task)
	u.equal(u.Run("logs", task+".0"), "1.10 yes 1 2 B 1")
	u.equal(u.Run("logs", task+".1"), "1.10 yes 2 2 A")
	u.contains(u.Run("jobs", task), "kind=mixed")
}

func failureAndRetry(u user) {
	u.write("word", "mended")
	u.write("src/job.sh", `echo "try $TESS_ATTEMPT"; touch made; [ $TESS_JOB != 1 ] || { echo broken >&2; exit 3; }`)
	task := u.Run("submit", "--count", "3", "--no-hold", "--send", "src/job.sh", "--send", "word", "--", "sh", "src/job.sh")
	u.fails(1, "2 of 3 jobs committed, 1 failed", "wait", task)
	u.contains(u.Run("why", task), "3")
	u.equal(u.Run("logs", task+".1"), "try 3\nbroken")
	u.equal(u.Run("logs", task+".1", "--attempt", "2", "--stdout"), "try 2")
	u.fails(1, "no attempt 4", "logs", task+".1", "--attempt", "4")
	u.fails(1, "no job 7", "logs", task+".7")
	u.fails(1, "--partial", "get", task, "out")
	u.fails(1, task, "dataset", "add", "early", "--from-task", task, "--glob", "stdout")
	merge := u.Run("merge", task, "--output", "made", "--", "cp", "{parts}", "{output}")
	u.fails(1, "task "+task+", which has failed", "wait", merge)
	u.Run("cancel", merge)
	u.Run("get", task, "out", "--partial")
	m := u.manifest("out")
	u.equal([]any{m.Complete, len(m.Jobs), m.Missing[0].Job, m.Missing[0].State}, []any{false, 2, uint32(1), "failed"})

	u.write("src/job.sh", `echo "$(cat word) $TESS_JOB on $TESS_CORES"`)
	if retry := u.Run("retry", task, "--send", "src/job.sh", "--cores", "2"); retry == task || retry == "" {
		u.t.Errorf("retry printed %q", retry)
	}
	u.Run("wait", task)
	u.Run("get", task, "out")
	u.equal(u.read("out/1/stdout")+u.read("out/2/stdout"), "mended 1 on 2\ntry 1\n")
	u.equal(u.manifest("out").Complete, true)
}

func holdAndCancel(u user) {
	task := u.Run("submit", "--count", "3", "--require", "gpu", "--", "true")
	u.fails(75, "timed out", "wait", task, "--timeout", "1.2s")
	u.contains(u.Run("why", task+".0"), "gpu")
	u.Run("hold", task)
	u.fails(1, "3 held", "wait", task)
	u.Run("release", task)
	u.Run("cancel", task+".0", task+".2")
	u.equal(len(u.lines("jobs", task, "--state", "cancelled")), 2)
	u.fails(1, "cancel", "rm", task)
	u.Run("cancel", task)
	u.fails(1, "3 cancelled", "wait", task)

	doomed := u.Run("submit", "--count", "200", "--", "sh", "-c", "echo no module >&2; exit 7")
	u.fails(1, "held", "wait", doomed)
	u.contains(u.Run("why", doomed), "7")
}

func getResumes(u user) {
	submit := []string{"submit", "--wait", "--count", "2", "--output", "d", "--", "sh", "-c", "mkdir d; seq 99999 >d/n"}
	task, other := u.Run(submit...), u.Run(submit...)
	u.Run("get", task, "out")
	whole := u.read("out/0/d/n")
	u.write("out/0/d/n", strings.Replace(whole, "5", "6", 1))
	if err := os.RemoveAll(filepath.Join(u.Work, "out/1")); err != nil {
		u.t.Fatal(err)
	}
	u.Run("get", task, "out")
	u.equal(u.read("out/0/d/n") == whole && u.read("out/1/d/n") == whole, true)
	u.fails(1, "another task", "get", other, "out")
	u.write("mine/0/notes", "keep")
	u.fails(1, "not from this task", "get", task, "mine")
}

func sweepAndChain(u user) {
	task := u.Run("submit", "--wait", "--dataset", "letters", "--dataset", "digits", "--each", "v=x,y", "--output", "o", "--",
		"sh", "-c", "echo {v}$(cat {inputs}) >o")
	merge := u.Run("merge", task, "--wait", "--fan-in", "2", "--output", "o", "--", "sh", "-c", "cat {parts} >{output}")
	u.Run("get", merge, "merged")
	got := map[string]string{}
	for _, job := range u.manifest("merged").Jobs {
		got[job.Dataset+" "+job.Labels["v"]] = u.read(fmt.Sprintf("merged/%d/o", job.Job))
	}
	u.equal(got, map[string]string{
		"letters x": "xA\nxB\nxC\nxD\nxE\n", "letters y": "yA\nyB\nyC\nyD\nyE\n", "digits x": "x1\n", "digits y": "y1\n",
	})
	folders, _ := filepath.Glob(filepath.Join(u.Work, "merged/[0-9]*"))
	u.equal(len(folders), 4)

	first := u.Run("submit", "--wait", "--count", "5", "--max-jobs", "3", "--output", "n", "--", "sh", "-c", "echo {job} >n")
	u.equal(u.Run("dataset", "add", "numbers", "--from-task", first, "--glob", "n"), "numbers@1")
	second := u.Run("submit", "--wait", "--dataset", "numbers", "--files-per-job", "9", "--", "cat", "{inputs}")
	u.equal(u.Run("logs", second), "0\n1\n2")
}

func datasets(u user) {
	u.write("paths", "\ufeffletters/b.txt\r\n\r\n letters/a.txt \r\nletters/b.txt\r\n")
	u.write("dump", "SITE\tdata\tc\t92004e\t2\t2026-01-01 00:00:00\t/letters/c.txt\t2026-01-01 00:00:00\tA\n")
	u.write("local/one.txt", "uploaded\n")
	u.equal(u.Run("dataset", "add", "listed", "--from", "paths"), "listed@1")
	u.equal(u.Run("dataset", "add", "listed", "--from", "dump"), "listed@2")
	u.equal(u.Run("dataset", "upload", "mine", "local"), "mine@1")
	u.equal(u.Run("dataset", "show", "listed@1", "--files"), "letters/a.txt\t2\nletters/b.txt\t2")
	u.contains(u.Run("dataset", "list"), "letters@1", "listed@2")

	task := u.Run("submit", "--wait", "--dataset", "listed", "--dataset", "mine", "--", "cat", "{inputs}")
	u.equal(u.Run("logs", task+".0")+" "+u.Run("logs", task+".1"), "C uploaded")
	u.Eventually("the dataset is warm", func() bool {
		return reflect.DeepEqual(u.lines("dataset", "show", "listed")[0]["warm_bytes"], map[string]any{"r0": 2.0})
	})
}

func condorFile(u user) {
	u.write("count.sh", "#!/bin/sh\nwc -c <\"$1\" >size; echo \"$2\"\n")
	u.write("a.dat", "12")
	u.write("b.dat", "1234")
	u.write("job.sub", "executable = count.sh\r\narguments = $(f) $(Cluster).$(Process)\r\ntransfer_input_files = $(f)\r\n"+
		"output = logs/$(f).out\r\nlog = job.log\r\nrequest_memory = 100\r\nqueue f matching *.dat\r\n")
	task := u.Run("submit", "--condor", "job.sub", "--wait")
	u.Run("get", task, "out")
	u.equal(u.read("out/1/files/size")+u.read("out/1/files/logs/b.dat.out"), "4\n"+task+".1\n")
}

func privacy(u user) {
	shared, private := u.Run("submit", "--wait", "--", "echo", "ours"), u.Run("submit", "--wait", "--private", "--", "echo", "mine")
	colleague, stranger := user{u.As("colleague", "physics"), u.t}, user{u.As("stranger"), u.t}
	u.equal(colleague.Run("logs", shared), "ours")
	colleague.fails(1, private, "logs", private)
	colleague.fails(1, shared, "rm", shared)
	stranger.fails(1, shared, "get", shared, "out")
}

func gridAndCompletion(u user) {
	region := u.lines("grid")[0]["regions"].([]any)[0].(map[string]any)
	_, originIsNumber := region["origin_bytes"].(float64)
	_, servedIsNumber := region["served_bytes"].(float64)
	u.equal([]any{region["name"], originIsNumber, servedIsNumber}, []any{"r0", true, true})
	u.contains(u.Run("grid"), "r0-s0", "r0-cache-0", "leader")
	u.equal(u.Run("grid", "--check"), "ok")

	task := u.Run("submit", "--name", "tabbed", "--wait", "--", "true")
	u.contains(u.Run("__complete", "wait", ""), task+"\tdone tabbed")
	u.contains(u.Run("__complete", "submit", "--dataset", ""), "letters\n")
	u.contains(u.Run("completion", "bash"), "__start_tess")
}

func followAndRunLocal(u user) {
	endless := u.Run("submit", "--", "sh", "-c", "echo begun; sleep 600")
	follow := u.Command(u.t.Context(), "logs", "--follow", endless+".0")
	pipe, err := follow.StdoutPipe()
	if err != nil || follow.Start() != nil {
		u.t.Fatal("cannot start tess logs", err)
	}
	line, _ := bufio.NewReader(pipe).ReadString('\n')
	u.equal(line, "begun\n")
	u.equal(u.Run("logs", endless), "begun")
	u.Run("cancel", endless)
	rest, _ := io.ReadAll(pipe)
	u.equal([]any{string(rest), follow.Wait() != nil}, []any{"", true})

	task := u.Run("submit", "--dataset", "letters", "--max-jobs", "2", "--output", "copy", "--",
		"sh", "-c", "cp {input} copy; echo one; sleep 1; echo two")
	u.equal(u.Run("logs", "--follow", task+".1"), "one\ntwo")
	u.equal(u.Run("run-local", task+".1", "--dir", "here"), "one\ntwo")
	u.equal(u.read("here/copy"), "B\n")

	long := u.Run("logs", "--follow", u.Run("submit", "--", "sh", "-c", "seq 2000000; sleep 3; echo the end"))
	u.equal([]bool{strings.Contains(long, api.LogCut), strings.HasSuffix(long, "\n2000000\nthe end")}, []bool{true, true})
}

func saves(u user) {
	u.write("restarts.sh", `[ ! -e state ] || exec cat state; trap 'echo restarted >state; exit 85' TERM; while :; do sleep 0.05; done`)
	u.write("runs-on.sh", `trap 'echo 1 >new; mv new state' USR1; until [ -e state ]; do sleep 0.05; done; echo ran on`)
	saving := []string{"submit", "--wait", "--send", ".", "--checkpoint", "state", "--save-every", "1s"}
	u.equal(u.Run("logs", "--stdout", u.Run(slices.Concat(saving, []string{"--", "sh", "restarts.sh"})...)), "restarted")
	u.equal(u.Run("logs", "--stdout", u.Run(slices.Concat(saving, []string{"--save-signal", "sigusr1", "--", "sh", "runs-on.sh"})...)), "ran on")

	task := u.Run("submit", "--wait", "--slices", "2", "--keep-steps", "--output", "o", "--", "sh", "-c", "echo {slice}/{slices} >o")
	u.Run("get", task, "kept")
	u.equal(u.read("kept/0/step-1/o"), "1/2\n")
	streamed := u.Run("submit", "--wait", "--dataset", "letters", "--size-per-job", "4B", "--stream", "--", "echo", "{inputs}")
	u.equal(strings.Count(u.Run("logs", streamed+".1"), "http://"), 2)
}
