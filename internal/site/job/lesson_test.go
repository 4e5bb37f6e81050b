package job

import (
	"os/exec"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile/rootfiletest"
)

// Bug 8750.
func TestASlotIsOfferedAgainBeforeTheLastLookAtItsColumns(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("it needs curl")
	}
	var offered, taughtAfter atomic.Bool
	m := newMachine(t, noStallCounts)
	b := shell(`curl -s "$1" | wc -c`, "{input}")
	b.Program.SetStreaming(api.StreamAs_STREAM_AS_HTTP)
	b.Inputs, b.StagedColumns = []*api.Input{m.input("f.root", string(rootfiletest.Tree(t, 1, 4)))}, new(api.Selection)
	o := m.runWith(b, Options{Ended: func() { offered.Store(true) }, Teach: func(*api.Selection) { taughtAfter.Store(offered.Load()) }})
	if o.ends(api.Outcome_OUTCOME_SUCCEEDED, ""); !taughtAfter.Load() {
		t.Error("it did not teach between offering its slot and its report")
	}
}
