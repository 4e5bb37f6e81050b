package job

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/local"
)

// cutJob is a job of three inputs in two slices each, and the parts of its finished pieces.
type cutJob struct {
	*machine
	whole *api.Binding
	parts []*api.Part
	held  map[uint32][]byte
}

const everyStep = "A0\nA1\nB0\nB1\nC0\nC1\n"

func newCutJob(t *testing.T, before string) *cutJob {
	j := &cutJob{machine: newMachine(t), held: map[uint32][]byte{}}
	j.runner.cfg.LoadPart = j.load
	b := shell(`x=$(cat $1)$2; `+before+`
echo $x | tee out`, "{input}", "{slice}")
	b.Inputs = []*api.Input{j.input("a", "A"), j.input("b", "B"), j.input("c", "C")}
	b.Program.Slices, b.Program.Outputs, b.Program.Merge = 2, []string{"out"}, []string{"sh", "-c", "cat {parts} > {output}"}
	j.whole = b
	return j
}

func (j *cutJob) piece(first, end uint32) *api.Binding {
	b := proto.CloneOf(j.whole)
	b.Id.Piece, b.Inputs = first, b.GetInputs()[first/2:(end+1)/2]
	b.Piece = &api.Piece{EndStep: end, Steps: 6, FirstInput: first / 2, FirstInputStep: first / 2 * 2}
	return b
}

// finish runs a piece, which is trimmed to the given end when it prints a cue, and keeps its part.
func (j *cutJob) finish(b *api.Binding, trim uint32) *api.Report {
	j.t.Helper()
	var a *Attempt
	a = j.runner.NewAttempt(b, Options{Stderr: local.WriterFunc(func(p []byte) (int, error) {
		if trim > 0 && string(p) == "cue\n" {
			a.Trim(trim)
			must(j.t, os.WriteFile(a.box.Work()+"/go", nil, 0o644))
		}
		return len(p), nil
	})})
	defer a.Close()
	report, result := a.Run(j.t.Context())
	if report.GetOutcome() != api.Outcome_OUTCOME_PIECE_DONE {
		j.t.Fatalf("the piece ended with %v", report)
	}
	data, err := io.ReadAll(result.Open())
	must(j.t, err)
	j.parts, j.held[b.GetId().GetPiece()] = append(j.parts, report.GetPart()), data
	return report
}

func (j *cutJob) load(_ context.Context, _ *api.Binding, part *api.Part, dir string, _ time.Time) (*parcel.Manifest, error) {
	data := j.held[part.GetPiece()]
	manifest, err := parcel.ReadManifest(bytes.NewReader(data), parcel.HashFrom(part.GetHash()))
	if err != nil {
		return nil, checkpoint.ErrLost
	}
	must(j.t, os.MkdirAll(dir, 0o700))
	root, err := os.OpenRoot(dir)
	must(j.t, err)
	defer root.Close()
	return manifest, manifest.Unpack(root, manifest.Files, func(offset int64) io.Reader { return bytes.NewReader(data[offset:]) })
}

func (j *cutJob) merge() outcome {
	b := j.piece(6, 6)
	b.Piece.Parts = slices.SortedFunc(slices.Values(j.parts), func(a, b *api.Part) int { return int(a.GetPiece()) - int(b.GetPiece()) })
	return j.run(b)
}

func TestAnyCutGivesTheWholeJobsResult(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			j, rng := newCutJob(t, "echo $1 >&2"), rand.New(rand.NewPCG(seed, 0))
			if seed%2 == 1 {
				j.whole.Program.Merge, j.whole.Program.KeepSteps = nil, true
			}
			want := j.run(j.whole).files
			for end := uint32(6); end > 0; {
				first := end - 1 - rng.Uint32N(min(end, 3))
				j.finish(j.piece(first, end), 0)
				end = first
			}
			if j.runner.cfg.Sandboxes.Isolation() != nil { // each sandbox then has paths of its own
				delete(want, "stderr")
			}
			j.merge().gives(want)
			if want["stdout"] != everyStep {
				t.Errorf("the whole job printed %q", want["stdout"])
			}
		})
	}
}

func TestARunningJobGivesUpOnlyStepsThatItHasNotStarted(t *testing.T) {
	for asked, want := range map[uint32]uint32{1: 3, 3: 3, 5: 5} {
		t.Run(fmt.Sprint(asked), func(t *testing.T) {
			j := newCutJob(t, "if [ $x = B0 ]; then "+pause+"fi")
			if r := j.finish(j.whole, asked); r.GetUsage().GetEndStep() != want || r.GetPart().GetEndStep() != want || r.GetUsage().GetNextStep() != want {
				t.Fatalf("it reports %v, and should end at %d", r, want)
			}
			j.finish(j.piece(want, 6), 0)
			j.merge().gives(map[string]string{"out": everyStep, "stdout": everyStep})
		})
	}
}

func TestASaveThatReachesIntoAnotherPieceIsCutBack(t *testing.T) {
	j := newCutJob(t, `echo $x.$TESS_ATTEMPT >&2; [ $x$TESS_ATTEMPT = C11 ] && echo cue >&2 && sleep 600`)
	j.reclaim(j.whole, "cue", time.Second).ends(reclaimedOutcome, "reclaimed")
	j.finish(j.piece(0, 3), 0)
	rest := j.piece(3, 6)
	rest.Resume = nil
	j.finish(rest, 0)
	j.merge().gives(map[string]string{"out": everyStep, "stdout": everyStep, "stderr": "A0.1\nA1.1\nB0.1\nB1.2\nC0.2\nC1.2\n"})
}

func TestAMergeNamesEveryLostPartAndTakesNoGap(t *testing.T) {
	j := newCutJob(t, "")
	for first := uint32(0); first < 6; first += 2 {
		j.finish(j.piece(first, first+2), 0)
	}
	all := j.parts
	for _, some := range [][]*api.Part{all[:2], all[1:], {all[0], all[2]}, {all[0], all[1], all[1], all[2]}} {
		j.parts = some
		j.merge().ends(machineAtFault, "step")
	}
	j.parts, j.held[0], j.held[4] = all, nil, nil
	if o := j.merge(); o.GetOutcome() != machineAtFault || !slices.Equal(o.GetLostParts(), []uint32{0, 4}) || o.GetCause() != api.Cause_CAUSE_GRID {
		t.Errorf("it reports %v", o.Report)
	}
}

func TestStepsAreLeftOutOnlyOnTheLastTryAndWithinTheAllowance(t *testing.T) {
	j := newCutJob(t, `case $x in B*) echo half; exit 1; esac`)
	j.whole.MaySkip = 2
	j.run(j.whole).ends(failed, "step 3 of 6 (b, slice 0)")
	j.whole.MaySkip, j.whole.Tries = 1, lastTry
	j.run(j.whole).ends(failed, "step 4 of 6 (b, slice 1)")
	j.whole.MaySkip = 2
	j.finish(j.piece(0, 3), 0)
	j.finish(j.piece(3, 6), 0)
	for _, o := range []outcome{j.run(j.whole), j.merge()} {
		o.gives(map[string]string{"out": "A0\nA1\nC0\nC1\n", "stdout": "A0\nA1\nC0\nC1\n"})
		if s := o.GetSkipped(); len(s) != 2 || s[0].GetStep() != 2 || s[1].GetStep() != 3 || s[1].GetInputs()[0] != "b" || !strings.Contains(s[1].GetReason(), "code 1") {
			t.Errorf("it says that it left out %v", s)
		}
	}
}

func TestStepsWhoseInputIsGoneAreLeftOutAtOnce(t *testing.T) {
	j := newCutJob(t, "")
	delete(j.files, j.whole.GetInputs()[0].GetFile().GetId())
	j.whole.MaySkip = 2
	o := j.run(j.whole)
	o.gives(map[string]string{"out": "B0\nB1\nC0\nC1\n"})
	if len(o.GetSkipped()) != 2 {
		t.Errorf("it says that it left out %v", o.GetSkipped())
	}
}
