package e2e

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/localgrid/promisetest"
)

// What users can see happen to a job in pieces.
const (
	sawCut       = "job cut"
	sawTrim      = "attempt trimmed"
	sawRegions   = "job in two regions"
	sawReclaim   = "piece reclaimed"
	sawLoss      = "piece lost"
	sawStop      = "piece stopped"
	sawRedo      = "finished piece run again"
	sawEntryCuts = "file cut into ranges"
)

// joinOnce is a merge that shows if it is applied twice, or to some of the parts.
const joinOnce = `sh -c '{ echo begin; cat {parts}; echo end; } >{output}'`

// checkPieces reads a committed job's record: only a merge of pieces that cover every step, or a whole attempt, may have committed it.
func (u *physicist) checkPieces(task string, job *api.Job) {
	won := committedAttempt(job)
	if won.GetId().GetPiece() == 0 {
		return
	}
	u.record.see(sawCut)
	finished, regions := map[uint32]bool{}, map[string]bool{}
	for _, a := range promisetest.Pieces(job, won) {
		first := a.GetId().GetPiece()
		if finished[first] {
			u.record.see(sawRedo)
		}
		finished[first], regions[a.GetRegion()] = true, true
	}
	if len(regions) > 1 {
		u.record.see(sawRegions)
	}
	if err := promisetest.Covered(job, won); err != nil {
		u.failf("job %s.%d: %v", task, job.GetJob(), err)
	}
	for _, a := range job.GetAttempts() {
		if a.GetUsage().GetEndStep() > 0 {
			u.record.see(sawTrim)
		}
		sights := map[api.Outcome]string{api.Outcome_OUTCOME_RECLAIMED: sawReclaim, api.Outcome_OUTCOME_LOST: sawLoss, api.Outcome_OUTCOME_STOPPED: sawStop}
		if sight := sights[a.GetOutcome()]; sight != "" && a.GetEndStep() > a.GetId().GetPiece() {
			u.record.see(sight)
		}
	}
}

// A sliced task has jobs of many steps, of which a few are slow, so that running attempts are trimmed.
// Each run of a step leaves a mark of its own in two outputs and both logs, which must all come from the same run.
type sliced struct {
	id, tag       string
	files, slices int // of a job
	padding       int // bytes that each step adds to its second output
	sums          []string
	removed       bool // in a history that a restore has undone, so outputs may be missing if the manifest says so
}

// script is the task's program. It fails on the steps that fit the shell pattern broken, as JOB.SLICE.
func (s sliced) script(broken string) []byte {
	return fmt.Appendf(nil, `test ! -e o || exit 9
line="%s $2 $(case $1 in http:*) curl -s "$1";; *) cat "$1";; esac | sha256sum | cut -c-64) run=$(cat /proc/sys/kernel/random/uuid)"
case $TESS_JOB.$2 in %s) exit 3;; esac
echo $line; echo $line >o
case $2 in *1) sleep 0.8;; *) sleep 0.15;; esac
echo $line >&2; { echo $line; head -c %d /dev/zero; } >p`, s.tag, broken, s.padding)
}

func (u *physicist) submitSliced(broken string, options ...string) sliced {
	s := sliced{tag: u.fresh("tag"), files: 6, slices: 2 + u.rand.IntN(3), padding: []int{0, 0, 200_000}[u.rand.IntN(3)], sums: u.sums}
	u.Write(u.Work, "step.sh", s.script(broken))
	s.id = u.start("submit", slices.Concat(options, []string{
		"--dataset", "events", "--files-per-job", fmt.Sprint(s.files), "--slices", fmt.Sprint(s.slices), "--send", "step.sh",
		"--output", "o", "--output", "p", "--merge", joinOnce, "--", "sh", "step.sh", "{input}", "{slice}",
	})...)
	return s
}

// checkSliced demands that each committed job has every step once and in order.
func (u *physicist) checkSliced(s sliced) {
	got, manifest := u.fetch(s.id)
	want := map[string]string{}
	for i, job := range u.jobs(s.id) {
		gone := slices.ContainsFunc(manifest.Missing, func(j client.ManifestJob) bool { return j.Job == job.GetJob() })
		if job.GetState() != client.Committed || gone && s.removed {
			continue
		}
		marks := regexp.MustCompile(`run=\S+`).FindAllString(got[fmt.Sprint(i, "/o")], -1)
		marks = append(marks, make([]string, s.files*s.slices)...)
		var plain, padded string
		for step := range s.files * s.slices {
			line := fmt.Sprintln(s.tag, step%s.slices, s.sums[i*s.files+step/s.slices], marks[step])
			plain, padded = plain+line, padded+line+strings.Repeat("\x00", s.padding)
		}
		for name, content := range map[string]string{"o": "begin\n" + plain + "end\n", "p": "begin\n" + padded + "end\n", "stdout": plain, "stderr": plain} {
			want[fmt.Sprint(i, "/", name)] = content
		}
	}
	u.compare(s.id, maps.Clone(got), want)
	u.results[s.id] = want
}

func (u *physicist) pause(longest time.Duration) {
	time.Sleep(time.Duration(u.rand.Int64N(int64(longest))))
}

// pieces: each step counts once and in order, wherever and however often it ran.
func (u *physicist) pieces() {
	var options []string
	if _, err := exec.LookPath("/usr/bin/curl"); u.rand.IntN(3) == 0 && err == nil {
		options = []string{"--stream"}
	}
	s := u.submitSliced("none", options...)
	u.finish(s.id)
	u.checkSliced(s)
	if log := u.do("logs", "--stdout", s.id+".1"); log+"\n" != u.results[s.id]["1/stdout"] {
		u.failf("the log of job %s.1 is %q", s.id, log)
	}
}

// interrupts: the same through holds, and through a cancel or a failing step that is followed by a retry.
func (u *physicist) interrupts() {
	broken := []string{"none", "1.1"}[u.rand.IntN(2)]
	s := u.submitSliced(broken)
	for range 3 {
		u.pause(time.Second)
		u.do([]string{"why", "show"}[u.rand.IntN(2)], s.id+".0")
		target := []string{s.id, s.id + ".0"}[u.rand.IntN(2)]
		u.do("hold", target)
		if job := u.jobs(s.id)[0]; len(outcomes(job, api.Outcome_OUTCOME_UNSPECIFIED)) > 0 || job.GetState() != client.Held && job.GetState() != client.Committed {
			u.failf("after its hold, job %s.0 is %v", s.id, job)
		}
		u.do("release", target)
	}
	if broken == "none" {
		u.do("cancel", s.id)
	} else {
		u.exits(1, "wait", s.id, "--timeout", "4m")
		if jobs := u.jobs(s.id); jobs[0].GetState() != client.Committed || jobs[1].GetState() != client.Failed || !strings.Contains(jobs[1].GetReason(), "slice 1") {
			u.failf("only slice 1 of job %s.1 fails, and the jobs are %v", s.id, jobs)
		}
	}
	u.checkSliced(s)
	before := u.results[s.id]
	if slices.ContainsFunc(u.jobs(s.id), func(j *api.Job) bool { return j.GetState() != client.Committed }) {
		u.Write(u.Work, "step.sh", s.script("none"))
		u.tasks[u.do("retry", s.id, "--cancelled", "--send", "step.sh")] = true
	}
	u.do("wait", s.id, "--timeout", "4m")
	u.checkSliced(s)
	for _, job := range u.jobs(s.id) {
		u.checkPieces(s.id, job)
	}
	for name, content := range before {
		if u.results[s.id][name] != content {
			u.failf("the retry of task %s changed its committed %s", s.id, name)
		}
	}
}

// resumes: steps that save their own state too. No step may start from another's state, wherever the job is cut.
func (u *physicist) resumes() {
	const steps, counts = 8, 12
	u.Write(u.Work, "count.sh", fmt.Appendf(nil, `trap stop=1 TERM; mkdir -p state; touch state/done
i=0; while read -r _; do i=$((i+1)); done <state/done
while [ $i -lt %d ]; do
	sleep 0.05; echo $1.$i; echo $1.$i >>state/done; i=$((i+1))
	[ -n "$stop" ] && exit 85
done
cp state/done o`, counts))
	task := u.start("submit", "--slices", fmt.Sprint(steps), "--send", "count.sh", "--output", "o", "--merge", joinOnce,
		"--checkpoint", "state", "--save-every", "0.4s", "--", "sh", "count.sh", "{slice}")
	var all string
	for i := range steps * counts {
		all += fmt.Sprintf("%d.%d\n", i/counts, i%counts)
	}
	u.finish(task)
	u.expect(task, map[string]string{"0/stdout": all, "0/o": "begin\n" + all + "end\n"})
}

const treeFiles = 4

func writeTrees(g *gridtest.Grid, root, folder string) {
	for i := range treeFiles {
		g.Write(root, fmt.Sprint(folder, "/", i, ".root"), must(os.ReadFile("../data/rootfile/testdata/none.root")))
	}
}

// ranges: every entry of every file counts once and in order, however the ranges are chosen.
func (u *physicist) ranges() {
	const files, entries = treeFiles, 100
	if u.serial == 0 {
		writeTrees(u.Grid, u.Work, "trees")
		u.do("dataset", "upload", u.name, "trees")
	}
	dataset := []string{u.name, "trees"}[u.rand.IntN(2)] // in the stores, or in the archive
	const step = `{ [ $first -lt $last ] && seq -f "${input##*/} %g" $first $((last-1)); } | tee o; sleep $((last-first))e-2`
	options, script := []string{"--save-every", "0.3s"}, `input=$1 first=$2 last=$3; `+step
	if u.rand.IntN(3) == 0 {
		options = []string{"--entries-per-step", "13"}
	}
	if u.rand.IntN(2) == 0 {
		options, script = append(options, "--stay-up"), `while echo >"$TESS_ASK" && read -r job slice first last input <"$TESS_STEP"; do `+step+`; done`
	}
	u.Write(u.Work, "range.sh", []byte(script))
	task := u.start("submit", append(options, "--dataset", dataset, "--files-per-job", "2", "--entries", "Events", "--send", "range.sh",
		"--output", "o", "--merge", joinOnce, "--", "sh", "range.sh", "{input}", "{first}", "{last}")...)
	want := map[string]string{}
	for i := range files * entries {
		want[fmt.Sprint(i/entries/2, "/stdout")] += fmt.Sprintf("%d.root %d\n", i/entries, i%entries)
	}
	u.finish(task)
	for i, job := range u.jobs(task) {
		want[fmt.Sprint(i, "/o")] = "begin\n" + want[fmt.Sprint(i, "/stdout")] + "end\n"
		if slices.ContainsFunc(job.GetAttempts(), func(a *api.Attempt) bool { return a.GetId().GetPiece()%api.EntrySteps != 0 }) {
			u.record.see(sawEntryCuts)
		}
	}
	u.expect(task, want)
}
