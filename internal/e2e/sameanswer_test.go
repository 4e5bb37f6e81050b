package e2e

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/syntax/units"
)

// eitherWay is a program that can stay up. Like a real one, it reads all that it can before its first step.
const eitherWay = `scale=$(cat "$1") slices=$2 habit=$3 table=$(cat table)
step() {
	value="$(cat "$input") $slice/$slices $scale $table $CUT"
	echo "$value"
	eval "$DELAY"
	case $habit:$value in
	lazy:b*) ;;
	hollow:b*) mkdir -p out ;;
	fussy:b*) exit 3 ;;
	*) mkdir -p out && echo "$value" >>out/sum ;;
	esac
}
input=$4 slice=$5
steps() {
	[ "$TESS_ASK" ] || { step; return; }
	while echo >"$TESS_ASK" && read -r _ slice _ _ input <"${TESS_ASK%/*}/step"; do step; done
}
if [ "$habit" = piped ]; then steps | sort; else steps; fi
`

// answerOf is all that a user sees of a task's result: which jobs have committed, and their files.
func answerOf(t *testing.T, g *gridtest.Grid, task string) map[string]string {
	dir, files := t.TempDir(), map[string]string{}
	_, _, _ = g.Try("wait", task) // some tasks are meant to fail
	_, _, _ = g.Try("get", "--partial", task, dir)
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && strings.Contains(name, "/") {
			var text []byte
			text, err = os.ReadFile(filepath.Join(dir, name))
			files[name] = string(text)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// seededTasks returns the arguments of some tasks. Each differs from the last in one thing, so that
// whatever an option keeps of that one is there to be mistaken for its own.
func seededTasks(t *testing.T, g *gridtest.Grid) (tasks [][]string) {
	addNamed(g, "few", "a", "b", "c")
	addNamed(g, "more", "a", "b", "c", "d")
	addNamed(g, "nominal", "100")
	addNamed(g, "shifted", "105")
	dir := t.TempDir()
	for name, text := range map[string]string{"run.sh": eitherWay, "old/table": "old", "new/table": "new"} {
		g.Write(dir, name, []byte(text))
	}
	choices := [][]string{
		{"--dataset=few", "--dataset=more"},
		{"--with=calib=nominal", "--with=calib=shifted"},
		{"--slices=2", "--slices=3"},
		{"--files-per-job=2", "--files-per-job=1"},
		{"--env=CUT=20", "--env=CUT=25"},
		{"--send=" + dir + "/old/table", "--send=" + dir + "/new/table"},
		{"--merge=" + joinParts, "--keep-steps"},
		{"steady", "lazy", "hollow", "fussy", "piped"},
	}
	var changes []int // every choice comes round once, in a random order
	for i, values := range choices {
		changes = append(changes, slices.Repeat([]int{i}, len(values)-1)...)
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(changes), func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })
	picked := make([]int, len(choices))
	for _, next := range append(changes, 0) {
		var words []string
		for i, values := range choices {
			words = append(words, values[picked[i]])
		}
		program := []string{"--send", dir + "/run.sh", "--output", "out", "--", "sh", "run.sh", "{calib}", "{slices}"}
		tasks = append(tasks, append(slices.Insert(words, len(words)-1, program...), "{input}", "{slice}"))
		picked[next]++
	}
	return tasks
}

func TestOptionsThatOnlySaveTimeChangeNoAnswer(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	tasks := seededTasks(t, g)
	var plain []map[string]string
	for _, options := range []string{"", "--stay-up --reuse", "--stay-up", "--reuse", "--stream=file", "--stay-up --reuse --stream=file"} {
		for i, task := range tasks {
			got := answerOf(t, g, g.Run(slices.Concat([]string{"submit", "--no-hold"}, strings.Fields(options), task)...))
			if options == "" {
				plain = append(plain, got)
			}
			if len(got) == 0 || !maps.Equal(got, plain[i]) {
				t.Errorf("%q\nwith %q gives %q,\nand without, %q", task, options, got, plain[i])
			}
		}
	}
}

func submitEach(g *gridtest.Grid, tasks [][]string, options ...string) (ids []string) {
	for _, task := range tasks {
		ids = append(ids, g.Run(slices.Concat([]string{"submit", "--no-hold", "--memory=100MB", "--disk=100MB"}, options, task)...))
	}
	return ids
}

func compareAnswers(t *testing.T, g *gridtest.Grid, ids, plain []string) {
	for i, id := range ids {
		if got, want := answerOf(t, g, id), answerOf(t, g, plain[i]); len(got) == 0 || !maps.Equal(got, want) {
			t.Errorf("task %s gives %q,\nand a plain run %q", id, got, want)
		}
	}
}

func TestHandoutsChangeNoAnswer(t *testing.T) {
	t.Parallel()
	g, cut := startCuttable(t, 1)
	tasks, ts := seededTasks(t, g), newTurnstile(t)
	plain := submitEach(g, tasks)
	for _, id := range plain { // only jobs whose inputs are in the region are stocked
		_, _, _ = g.Try("wait", id)
	}
	const slots = 4
	g.Run("submit", "--count", fmt.Sprint(slots), "--", "bash", "-c", ts.pass+"$TESS_JOB")
	ts.await(g, slots)
	half := len(tasks) / 2
	ids, jobs := append(submitEach(g, tasks[:half], "--estimate=10s"), submitEach(g, tasks[half:], "--estimate=10s", "--stay-up")...), 0
	for _, id := range ids {
		jobs += int(status(t, g, id).GetTotal())
	}
	awaitStock(t, g, jobs)
	heal := cut()
	ts.admit(func(string) bool { return true })
	g.Eventually("the relay has the reports", func() bool {
		_, figure, _ := strings.Cut(get(t, g, "r0-relay-0", "/metrics"), "\ntess_relay_kept_reports ")
		var reports int
		_, err := fmt.Sscan(figure, &reports)
		return err == nil && reports >= slots+jobs
	})
	heal()
	compareAnswers(t, g, ids, plain)
}

// A step of each task's first job waits until a racer has got as far. A job is raced sooner if it has many peers.
func TestRacesChangeNoAnswer(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Regions, shape.Slots, shape.Lease = 2, 16, units.Duration(3*time.Second)
	g := gridtest.Start(t, shape)
	var tasks [][]string
	for few := range slices.Chunk(seededTasks(t, g), 3) {
		tasks = append(tasks, append(few[0], "{copy}"))
	}
	ts, peers := newTurnstile(t), "--each=copy="+numbers(10)
	ts.admit(func(name string) bool { return ts.came[name] > 1 })
	ids := submitEach(g, tasks, peers, "--env=DELAY=[ $TESS_JOB.$slice != 0.1 ] || bash -c '"+ts.pass+"$0' $TESS_TASK.${input##*/}")
	compareAnswers(t, g, ids, submitEach(g, tasks, peers))
	if _, raced := ts.count(); len(raced) < len(tasks) {
		t.Errorf("only %v were raced", raced)
	}
}
