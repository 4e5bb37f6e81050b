package job

import (
	"os"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// skimming is a job over two files with 100 Events and a Runs, whose ranges of 50 each return the skim that choose names.
func skimming(m *machine, choose string) *api.Binding {
	sent := map[string]string{}
	for name, file := range map[string]string{"source": "source-tree", "copy": "copy-rntuple", "own": "own-sum-tree"} {
		data, err := os.ReadFile("../../data/rootfile/testdata/skims/" + file + ".root")
		must(m.t, err)
		sent[name] = string(data)
	}
	b := shell(`first=$2; cp `+choose+` out`, "{input}", "{first}", "{last}")
	b.Bundle, b.Inputs = m.bundle(sent), []*api.Input{m.input("mc/a", sent["source"]), m.input("mc/b", sent["source"])}
	b.Program.Entries, b.Program.EntriesPerStep, b.Program.Outputs = "Events", 50, []string{"out"}
	b.Program.Merge = []string{"sh", "-c", "echo {parts} | wc -w > {output}"}
	return b
}

const repeated = "mc/a: two ranges each returned a whole copy of its Runs, which would be counted twice: copy it only when {first} is 0"

func TestATreeThatTwoRangesCopyFailsTheJob(t *testing.T) {
	for name, change := range map[string]func(*api.Binding){
		"merged":   func(*api.Binding) {},
		"kept":     func(b *api.Binding) { b.Program.Merge, b.Program.KeepSteps = nil, true },
		"unnamed":  func(b *api.Binding) { b.Program.Merge, b.Program.Outputs = nil, nil },
		"skipping": func(b *api.Binding) { b.MaySkip, b.Tries = 4, lastTry },
		"staying": func(b *api.Binding) {
			b.Program.StayUp, b.Program.Command[2] = true, `while echo >"$TESS_ASK" && read -r step <"$TESS_STEP"; do cp copy out; done`
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			b := skimming(m, "copy")
			change(b)
			m.run(b).ends(failed, repeated)
		})
	}
}

func TestATreeMayBeCopiedOnceForEachFileOrWrittenForEachRange(t *testing.T) {
	m := newMachine(t)
	for _, choose := range []string{"own", "$([ $first = 0 ] && echo copy || echo own)", "$([ $first = 50 ] && echo copy || echo own)"} {
		m.run(skimming(m, choose)).gives(map[string]string{"out": "4\n"})
	}
	whole := skimming(m, "copy")
	whole.Program.EntriesPerStep = 100
	m.run(whole).gives(map[string]string{"out": "2\n"})
}

func TestACopiedTreeIsRememberedOverAReclaim(t *testing.T) {
	m := newMachine(t)
	b := skimming(m, `$([ $TESS_ATTEMPT$first != 150 ] || { echo cue >&2; sleep 60; }; [ $TESS_ATTEMPT$first = 20 ] && echo own || echo copy)`)
	m.reclaim(b, "cue", 4*time.Second).ends(reclaimedOutcome, "reclaimed")
	m.run(b).ends(failed, repeated)
}

func TestTheMergeFindsATreeThatTwoPiecesHaveCopied(t *testing.T) {
	j := newCutJob(t, "")
	whole := skimming(j.machine, "copy")
	const each = api.EntrySteps
	whole.Inputs = whole.GetInputs()[:1]
	for _, first := range []uint32{0, each / 2} {
		b := proto.CloneOf(whole)
		b.Id.Piece, b.Piece = first, &api.Piece{EndStep: first + each/2, Steps: each}
		j.finish(b, 0)
	}
	whole.Id.Piece, whole.Inputs, whole.Piece = each, nil, &api.Piece{EndStep: each, Steps: each, Parts: j.parts}
	j.run(whole).ends(failed, repeated)
}

func TestAFriendsTreeThatTwoRangesCopyFailsTheJob(t *testing.T) {
	m := newMachine(t)
	b := skimming(m, "own")
	friend, err := os.ReadFile("../../data/rootfile/testdata/skims/friend-with-sum-tree.root")
	must(t, err)
	b.Inputs, b.Friends = b.GetInputs()[:1], []*api.NamedInputs{{Name: "nn", Inputs: []*api.Input{m.input("nn/a", string(friend))}}}
	m.run(b).ends(failed, "a whole copy of its friend nn's Runs")
}
