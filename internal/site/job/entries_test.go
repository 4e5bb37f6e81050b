package job

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/plan"
	"example.org/tess/internal/site/sandbox"
)

// ranged is a job over two files, each with 100 entries in Events, that lists the ranges that it is given.
func ranged(m *machine, before string) *api.Binding {
	data, err := os.ReadFile("../../data/rootfile/testdata/zlib.root")
	must(m.t, err)
	b := shell(before+`
echo ${1##*/} $2 $3 >out`, "{input}", "{first}", "{last}")
	b.Inputs = []*api.Input{m.input("a", string(data)), m.input("b", string(data))}
	b.Program.Entries, b.Program.Outputs, b.Program.Merge = "Events", []string{"out"}, []string{"sh", "-c", "cat {parts} > {output}"}
	return b
}

// tiles checks that the ranges cover both files once and in order, and returns how many they are.
func (o outcome) tiles() int {
	o.t.Helper()
	covered := 0
	for line := range strings.Lines(o.files["out"]) {
		var name string
		var first, last int
		if _, err := fmt.Sscan(line, &name, &first, &last); err != nil || int(name[0]-'a')*100+first != covered || last <= first {
			break
		}
		covered += last - first
	}
	if covered != 200 {
		o.t.Fatalf("%v %s: the ranges are\n%s", o.GetOutcome(), o.GetReason(), o.files["out"])
	}
	return strings.Count(o.files["out"], "\n")
}

func TestFixedRanges(t *testing.T) {
	m := newMachine(t)
	b := ranged(m, "")
	b.Program.EntriesPerStep = 40
	m.run(b).gives(map[string]string{"out": "a 0 40\na 40 80\na 80 100\nb 0 40\nb 40 80\nb 80 100\n"})
	b.Program.Entries = "Empty"
	m.run(b).gives(map[string]string{"out": "a 0 0\nb 0 0\n"})
	b.Program.Entries = "Nothing"
	m.run(b).ends(api.Outcome_OUTCOME_FAILED, "a: cannot count the entries of Nothing (--entries): it has no Nothing, only Events")
}

func TestOnlyATasksFirstJobTriesASmallRange(t *testing.T) {
	m := newMachine(t)
	b := ranged(m, "")
	b.Program.SaveEveryS, b.Inputs[0] = 1e6, m.input("a", m.files[1]+strings.Repeat("\x00", smallRange+api.EntrySteps))
	m.run(b).gives(map[string]string{"out": "a 0 1\na 1 100\nb 0 100\n"})
	b.Id.Job++
	m.run(b).gives(map[string]string{"out": "a 0 100\nb 0 100\n"})
}

func TestASmallFileIsRunWholeUnlessThatTakesLong(t *testing.T) {
	m := newMachine(t, func(_ *sandbox.Config, cfg *Config) { cfg.StartTime = 5 * time.Second })
	b := ranged(m, `echo $2 $3; [ $TESS_TASK$2$3 != 180100 ] || [ ${1##*/} = b ] || { echo cue >&2; sleep 600; }`)
	b.Program.SaveEveryS = 1e6
	m.run(b).gives(map[string]string{"out": "a 0 100\nb 0 100\n"})
	b.Id.Task = 18
	m.run(b).gives(map[string]string{"out": "a 0 1\na 1 100\nb 0 100\n", "stdout": "0 1\n1 100\n0 100\n"})

	// Steps that were asked for during the long run are given up after it.
	m.runner.sizers = plan.Sizers{}
	var a *Attempt
	a = m.runner.NewAttempt(b, Options{Stderr: local.WriterFunc(func(p []byte) (int, error) { a.Trim(5000); return len(p), nil })})
	if end := m.finish(a).GetUsage().GetEndStep(); end != api.EntrySteps/100 {
		t.Errorf("it kept the steps up to %d", end)
	}
}

func TestAFailureNamesItsRange(t *testing.T) {
	m := newMachine(t)
	b := ranged(m, `[ ${1##*/}$2 != b50 ] || exit 3`)
	b.Program.EntriesPerStep = 50
	m.run(b).ends(api.Outcome_OUTCOME_FAILED, "b: entries 50 to 100: the program exited with code 3")
}

func TestRangesOfOtherSizesGoOnAfterAReclaim(t *testing.T) {
	m := newMachine(t)
	b := ranged(m, `[ $TESS_ATTEMPT$2 != 11 ] || { echo cue >&2; sleep 60; }`)
	b.Program.SaveEveryS = 15 // so that it starts with a trial range
	m.reclaim(b, "cue", 2e9).ends(api.Outcome_OUTCOME_RECLAIMED, "")
	m.runner.sizers = plan.Sizers{}
	m.run(b).tiles()
}

func TestPiecesCutAnywhereCoverEachEntryOnce(t *testing.T) {
	j := newCutJob(t, "")
	whole := ranged(j.machine, "")
	const each = api.EntrySteps
	cuts := []uint32{0, 1, 2, 3333, each - 1, each + 50, each + 51, 2 * each}
	for i, first := range cuts[:len(cuts)-1] {
		b := proto.CloneOf(whole)
		b.Id.Piece, b.Inputs = first, b.GetInputs()[first/each:(cuts[i+1]-1)/each+1]
		b.Piece = &api.Piece{EndStep: cuts[i+1], Steps: 2 * each, FirstInput: first / each, FirstInputStep: first / each * each}
		j.finish(b, 0)
	}
	whole.Id.Piece, whole.Inputs, whole.Piece = 2*each, nil, &api.Piece{EndStep: 2 * each, Steps: 2 * each, Parts: j.parts}
	j.run(whole).tiles()
}
