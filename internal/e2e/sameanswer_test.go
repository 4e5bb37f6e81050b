package e2e

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

// eitherWay is a program that can stay up. Like a real one, it reads all that it can before its first step.
const eitherWay = `scale=$(cat "$1") slices=$2 habit=$3 table=$(cat table)
step() {
	value="$(cat "$input") $slice/$slices $scale $table $CUT"
	echo "$value"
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

// Each task differs from the last in one thing, so that whatever an option keeps of that one is there to be mistaken for its own.
func TestOptionsThatOnlySaveTimeChangeNoAnswer(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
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
	var tasks [][]string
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
