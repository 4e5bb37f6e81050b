package job

import (
	"context"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/site/sandbox"
)

func TestAFailureNamesItsStepFileAndSlice(t *testing.T) {
	m := newMachine(t)
	b := shell(`[ "$(cat $1)$2" != bad1 ]`, "{input}", "{slice}")
	b.Inputs, b.Program.Slices = []*api.Input{m.input("d/alpha", "good"), m.input("d/delta", "bad")}, 2
	m.run(b).ends(api.Outcome_OUTCOME_FAILED, "step 4 of 4 (d/delta, slice 1): the program exited with code 1")

	b = shell("false", "{inputs}")
	b.Inputs = []*api.Input{m.input("d/only", "")}
	m.run(b).ends(api.Outcome_OUTCOME_FAILED, "d/only: the program exited")
}

func TestNamesThatNoMachineCouldMakeAreTheTasksFault(t *testing.T) {
	m := newMachine(t)
	long := strings.Repeat("n", 2000)
	for _, path := range []string{"fit/ckpt/state", long + "/state"} {
		b := shell("true")
		b.Bundle, b.Program.Checkpoint = m.bundle(map[string]string{"fit": ""}), path
		m.run(b).ends(api.Outcome_OUTCOME_FAILED, "--checkpoint "+path[:10])
	}
	b := shell("true", "{inputs}")
	b.Inputs = []*api.Input{m.input(long, "")}
	m.run(b).ends(api.Outcome_OUTCOME_FAILED, "file name too long")
}

func TestACopyOfAnInputIsWritable(t *testing.T) {
	m := newMachine(t)
	b := shell(`cp $1 copy && stat -c %a copy`, "{input}")
	b.Inputs = []*api.Input{m.input("a.txt", "data")}
	m.run(b).gives(map[string]string{"stdout": "644\n", "copy": "data"})
}

// stalling has no bytes for its first reader, and says where the next one starts.
type stalling struct {
	reads  atomic.Int64
	second atomic.Int64
}

func (s *stalling) Copy(ctx context.Context, _ io.Writer, _ *api.Input, offset, _ int64) error {
	if s.reads.Add(1) == 1 {
		<-ctx.Done()
	} else {
		s.second.Store(offset)
	}
	return ctx.Err()
}

func TestAReaderThatTimesOutIsHandedBackOnceItsBytesAreThere(t *testing.T) {
	if _, err := os.Stat("/usr/bin/curl"); err != nil {
		t.Skip(err)
	}
	source := &stalling{}
	m := newMachine(t, func(_ *sandbox.Config, cfg *Config) { cfg.Source = source })
	b := shell("curl -s -m 3 -r 7-9 $1; sleep 600", "{input}")
	b.Program.Stream, b.Inputs = true, []*api.Input{m.input("a", "0123456789")}
	o := m.run(b)
	o.ends(machineAtFault, "gave up on a read")
	if o.GetCause() != api.Cause_CAUSE_UNEXPLAINED || source.second.Load() != 7 {
		t.Errorf("it reports %v, having waited for offset %d", o.Report, source.second.Load())
	}
}
