package job

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/saves"
)

// leftOutSteps counts the steps that a report leaves out. The leader fails a job that has no others.
func leftOutSteps(r *api.Report) (steps uint32) {
	for _, run := range r.GetSkipped() {
		steps += run.GetEndStep() - run.GetStep()
	}
	return steps
}

func TestRangesGiveOneOutcomeWholeOrCut(t *testing.T) {
	const steps = 2 * api.EntrySteps
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			j, rng := newCutJob(t, ""), rand.New(rand.NewPCG(seed, 1))
			// Each of four ranges fails, writes nothing or writes its name. In some jobs all fail.
			allFail, script, want, kept := seed%4 == 0, "case ${1##*/}$2 in ", map[string]string{}, seed%2 == 1
			for i, name := range []string{"a0", "a60", "b0", "b60"} {
				switch fate := rng.IntN(3); {
				case allFail, fate == 0 && i > 0:
					script += name + ") exit 3;; "
				case fate == 1 && kept:
					script += name + ") exit 0;; "
				case kept:
					want[fmt.Sprintf("step-%d/out", i)] = name + "\n"
				default:
					want["out"] += name + "\n"
				}
			}
			b := ranged(j.machine, script+"esac; echo ${1##*/}$2 >out; exit")
			b.Program.EntriesPerStep, b.MaySkip, b.Tries = 60, steps, lastTry
			if kept {
				b.Program.Outputs, b.Program.Merge, b.Program.KeepSteps = nil, nil, true
			}
			cut := func(first, end uint32) *api.Binding {
				p, input := proto.CloneOf(b), first/api.EntrySteps
				p.Id.Piece, p.Inputs = first, p.GetInputs()[input:(end+api.EntrySteps-1)/api.EntrySteps]
				p.Piece = &api.Piece{EndStep: end, Steps: steps, FirstInput: input, FirstInputStep: input * api.EntrySteps}
				return p
			}
			ends := map[uint32]bool{steps: true}
			for range 6 {
				ends[1+rng.Uint32N(steps)] = true
			}
			var first uint32
			for _, end := range slices.Sorted(maps.Keys(ends)) {
				j.finish(cut(first, end), 0)
				first = end
			}
			merge := cut(steps, steps)
			merge.Piece.Parts = j.parts
			whole, joined := j.run(b), j.run(merge)
			for _, o := range []outcome{whole, joined} {
				o.gives(want)
				if (leftOutSteps(o.Report) == steps) != allFail || len(o.GetSkipped()) != len(whole.GetSkipped()) {
					t.Errorf("%s\nleft out %v", script, o.GetSkipped())
				}
			}
		})
	}
}

func TestLimitsGiveOneOutcomeWholeOrCut(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 2))
			// Each step keeps to max_output, which any two pass. The merge makes them small, or keeps all.
			size, small := 600+rng.IntN(400), seed%3 > 0
			j := newCutJob(t, fmt.Sprintf("printf %%%ds $x >out; exit", size))
			j.settings.MaxOutputBytes = 1000
			j.whole.Needs.TimeS, j.whole.Needs.Resources.DiskBytes = 600, 1<<20
			if small {
				j.whole.Program.Merge[2] = "cat {parts} | tr -d ' ' >{output}"
			}
			for first := uint32(0); first < 6; {
				end := min(first+2+rng.Uint32N(3), 6)
				j.finish(j.piece(first, end), 0)
				first = end
			}
			for _, o := range []outcome{j.run(j.whole), j.merge()} {
				if small {
					o.gives(map[string]string{"out": "A0A1B0B1C0C1"})
				} else {
					o.ends(failed, "the grid allows a job")
				}
			}
		})
	}
}

func TestNoPartHoldsMoreFilesThanAParcel(t *testing.T) {
	j := newCutJob(t, "")
	many := make([]outputs.File, parcel.MaxFiles/4+1)
	for b, want := range map[*api.Binding]int{j.piece(0, 5): 2, j.whole: 6} {
		a := j.runner.NewAttempt(b, Options{})
		for step := range 2 {
			a.span.Claim(step + 1)
			a.finish(saves.Finished{End: step + 1, Outputs: many})
		}
		a.Trim(4)
		if end, _ := a.span.Limit(); end != want {
			t.Errorf("it ends at step %d, not %d", end, want)
		}
	}
	a := j.runner.NewAttempt(j.piece(0, 5), Options{})
	for step, files := range [][]outputs.File{many, slices.Repeat(many, 3)} {
		a.span.Claim(step + 1)
		fmt.Fprint(a.stdout, step)
		a.finish(saves.Finished{End: step + 1, Outputs: files})
	}
	if end, _ := a.span.Limit(); end != 1 || a.progress.Next() != 1 || a.stdout.LastLine(0) != "0" {
		t.Errorf("with a step that overfills it, it ends at step %d and has printed %q", end, a.stdout.LastLine(0))
	}
}

func TestAStartThatOnlyTheCutNeedsIsNotCharged(t *testing.T) {
	const start = 2
	j := newCutJob(t, "")
	j.whole.Program.StayUp, j.whole.Needs.TimeS = true, 600
	j.whole.Program.Command[2] = fmt.Sprintf(`sleep %d; while echo >"$TESS_ASK" && read -r step <"$TESS_STEP"; do echo >out; done`, start)
	second := j.piece(3, 4)
	began := time.Now()
	if ran := j.finish(second, 0).GetPart().GetRanS(); ran > time.Since(began).Seconds()-start {
		t.Errorf("the second piece was charged %.1f s", ran)
	}
}

// mergeSteps merges so many steps that have each written their number to the named file. It prints the first part's extension.
func mergeSteps(t *testing.T, steps int, name string) (merged, extension string, err error) {
	j := newCutJob(t, "")
	j.whole.Program.Outputs = []string{name}
	j.whole.Program.Merge[2] = "set -- {parts}; cat $* >{output}; echo ${1##*.}"
	a := j.runner.NewAttempt(j.whole, Options{})
	defer a.Close()
	a.saver = newSaver(t.Context(), a, func(error) {})
	must(t, a.prepare(t.Context()))
	for step := range steps {
		a.progress.Done = append(a.progress.Done, saves.Finished{End: step + 1, Outputs: []outputs.File{{Name: name, Data: fmt.Appendln(nil, step)}}})
	}
	files, err := a.merge(t.Context())
	if err != nil {
		return "", "", err
	}
	return string(files[0].Data), a.stdout.LastLine(0), nil
}

func TestAMergeGetsShortNamesIfItsPartsAreTooMany(t *testing.T) {
	const steps = 600
	var want strings.Builder
	for step := range steps {
		fmt.Fprintln(&want, step)
	}
	got, extension, err := mergeSteps(t, steps, strings.Repeat(strings.Repeat("d", 200)+"/", 18)+"out.txt")
	if err != nil || got != want.String() || extension != "txt" {
		t.Errorf("got %.100q from names that end in %q, %v", got, extension, err)
	}
}

// A long extension stands in for tens of thousands of steps.
func TestAMergeWhoseShortNamesDoNotFit(t *testing.T) {
	_, _, err := mergeSteps(t, 8500, "out."+strings.Repeat("x", 245))
	bugtest.Shows(t, err != nil && strings.Contains(err.Error(), syscall.E2BIG.Error()), "217: the parts do not fit on a command line", err)
}
