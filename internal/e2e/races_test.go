package e2e

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/gridtest"
)

// What users can see of races.
const (
	sawRacerWin  = "racer won a whole job"
	sawStepsWin  = "racer won a job's last step"
	sawSaveWin   = "racer won from a program's save"
	sawRacerLose = "racer lost"
	sawRaceTold  = "race explained"
)

func checkRaces(t *testing.T, harm func(n *nemesis, goOn func() bool)) {
	stories := []func(*physicist){(*physicist).crawls}
	for i := range 4 {
		stories = append(stories, func(u *physicist) { u.straggles(1+i%2*2, i > 1) })
	}
	shape := trialShape()
	shape.Slots = 12
	sights := []string{sawRacerWin, sawStepsWin, sawSaveWin, sawRacerLose, sawRaceTold}
	trial{grid: gridtest.Start(t, shape), stories: stories, sights: sights}.run(t, harm)
}

func TestStragglersAreRaced(t *testing.T) {
	checkRaces(t, func(_ *nemesis, goOn func() bool) {
		for goOn() {
			time.Sleep(50 * time.Millisecond)
		}
	})
}

func TestPromisesHoldForRacesWhileNodesFail(t *testing.T) {
	onlyInTheLongCheck(t)
	checkRaces(t, func(n *nemesis, goOn func() bool) {
		for ; goOn(); time.Sleep(n.while(4)) { // a straggler must outlast six leases to be raced
			if n.rand.IntN(3) == 0 {
				n.strikePieces()
			} else {
				n.strike()
			}
		}
	})
}

// stragglerScript marks each run of a step in its output and its log. In the first three jobs the last step is slow:
// for every other attempt, for about as long as it takes to be raced, and always.
const stragglerScript = `line="$1 run=$(cat /proc/sys/kernel/random/uuid)"
echo $line
case $1.$TESS_JOB.$((TESS_ATTEMPT %% 2)) in %[1]d.0.1) sleep 25;; %[1]d.1.1) sleep 12.%[2]d;; %[1]d.2.*) sleep $((TESS_ATTEMPT < 4 ? 15 : 0));; esac
sleep 0.2; echo $line >o`

// straggles: whoever wins a race, each step counts once, from one run, and nobody pays a try. So it is if the user meddles with the race.
func (u *physicist) straggles(steps int, meddles bool) {
	u.Write(u.Work, "step.sh", fmt.Appendf(nil, stragglerScript, steps-1, u.rand.IntN(10)))
	args := []string{"--", "sh", "step.sh", "0"}
	if steps > 1 {
		args = []string{"--slices", fmt.Sprint(steps), "--merge", joinOnce, "--", "sh", "step.sh", "{slice}"}
	}
	task := u.start("submit", append([]string{"--dataset", "events", "--files-per-job", "1", "--send", "step.sh", "--output", "o"}, args...)...)
	if raced := u.awaitRace(task); raced != "" && meddles {
		u.meddleWithRace(task, raced)
	} else if raced != "" && strings.Contains(u.do("why", raced), " races attempt ") && strings.Contains(u.do("jobs", task), " races ") && strings.Contains(u.do("show", raced), "raced attempt ") {
		u.record.see(sawRaceTold)
	}
	u.finish(task)

	got, _ := u.fetch(task)
	want := map[string]string{}
	for i, job := range u.jobs(task) {
		marks := append(regexp.MustCompile(`run=\S+`).FindAllString(got[fmt.Sprint(i, "/o")], -1), make([]string, steps)...)
		var lines string
		for step := range steps {
			lines += fmt.Sprintln(step, marks[step])
		}
		if want[fmt.Sprint(i, "/stdout")] = lines; steps > 1 {
			lines = "begin\n" + lines + "end\n"
		}
		want[fmt.Sprint(i, "/o")] = lines
		u.noteRaces(task, job, []string{sawRacerWin, sawStepsWin}[min(steps-1, 1)])
	}
	u.compare(task, maps.Clone(got), want)
	u.results[task] = want
}

// crawls: a program that saves, and is slow in every other attempt, counts each number once, though a racer goes on from its saves.
func (u *physicist) crawls() {
	const jobs, numbers = 8, 60
	u.Write(u.Work, "count.sh", fmt.Appendf(nil, `trap stop=1 TERM; mkdir -p state; touch state/done
i=$(wc -l <state/done)
while [ $i -lt %d ]; do
	case $TESS_JOB.$((TESS_ATTEMPT %% 2)) in 0.1) sleep 0.4 & wait $!;; esac
	echo $i; echo $i >>state/done; i=$((i+1))
	[ -n "$stop" ] && exit 85
done
cp state/done o`, numbers))
	task := u.start("submit", "--count", fmt.Sprint(jobs), "--send", "count.sh", "--output", "o", "--checkpoint", "state", "--save-every", "3s", "--", "sh", "count.sh")
	u.finish(task)
	want := map[string]string{}
	for i, job := range u.jobs(task) {
		for n := range numbers {
			want[fmt.Sprint(i, "/o")] += fmt.Sprintln(n)
		}
		want[fmt.Sprint(i, "/stdout")] = want[fmt.Sprint(i, "/o")]
		u.noteRaces(task, job, sawSaveWin)
	}
	u.expect(task, want)
}

// awaitRace returns the last of a task's jobs that are being raced, as soon as any is, or nothing if the task ends first.
func (u *physicist) awaitRace(task string) string {
	for ; !u.t.Failed(); time.Sleep(100 * time.Millisecond) {
		jobs := u.jobs(task)
		for _, job := range slices.Backward(jobs) {
			if slices.ContainsFunc(job.GetAttempts(), job.Races) {
				return fmt.Sprint(task, ".", job.GetJob())
			}
		}
		if !slices.ContainsFunc(jobs, func(j *api.Job) bool { return j.GetState() == client.Queued || j.GetState() == client.Running }) {
			break
		}
	}
	return ""
}

func (u *physicist) meddleWithRace(task, raced string) {
	action := []string{"hold", "cancel"}[u.rand.IntN(2)]
	u.do(action, task)
	jobs := u.jobs(task)
	if slices.ContainsFunc(jobs, func(j *api.Job) bool { return len(outcomes(j, api.Outcome_OUTCOME_UNSPECIFIED)) > 0 }) {
		u.failf("after a %s during the race of %s, the jobs are %v", action, raced, jobs)
	}
	if action == "hold" {
		u.do("release", task)
	} else if slices.ContainsFunc(jobs, func(j *api.Job) bool { return j.GetState() == client.Cancelled }) {
		u.tasks[u.do("retry", task, "--cancelled")] = true
	}
}

func (u *physicist) noteRaces(task string, job *api.Job, win string) {
	for _, a := range job.GetAttempts() {
		switch won := a.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED || a.GetOutcome() == api.Outcome_OUTCOME_PIECE_DONE; {
		case a.GetOutcome() == api.Outcome_OUTCOME_UNSPECIFIED:
			u.failf("job %s.%d has committed, and an attempt still runs: %v", task, job.GetJob(), job.GetAttempts())
		case a.GetRaces() == 0:
		case won:
			u.record.see(win)
		case a.GetOutlived():
			u.record.see(sawRacerLose)
		}
	}
}
