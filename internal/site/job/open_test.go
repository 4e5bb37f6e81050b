package job

import (
	"cmp"
	"os"
	"strings"
	"syscall"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestAnInputThatIsBadOnlyWhileItIsRead(t *testing.T) {
	if _, err := os.Stat("/usr/bin/python3"); err != nil {
		t.Skip(err)
	}
	r, padding := newRotting(t), strings.Repeat("x", 49145)
	if err := r.runner.cfg.Sandboxes.Tracing(); err != nil {
		t.Skip(err)
	}
	run := func(read, meanwhile string) outcome {
		b := shell(pause+`python3 -c 'import mmap, os, sys; f = os.open(sys.argv[1], 0); os.lseek(f, 49150, 0); `+read+`' $1 || exit; rm go; `+pause+"true", "{input}")
		texts := []string{meanwhile, "right as ever!"}
		b.Inputs = []*api.Input{r.input("a", padding+texts[1])}
		return r.runDisturbed(b, Options{}, func(a *Attempt) {
			name := a.box.Inputs() + "/0/a"
			was, err := os.Stat(name)
			must(t, err)
			must(t, cmp.Or(os.WriteFile(name, []byte(padding+texts[0]), 0), os.Chtimes(name, was.ModTime(), was.ModTime())))
			texts = texts[1:]
		})
	}
	for _, read := range []string{"os.read(f, 99)", "os.readv(f, [bytearray(1)])", "os.pread(f, 40000, 9150)", "os.sendfile(1, f, 49152, 9)", "os.sendfile(1, f, None, 9)"} {
		run(read, "right as ever!").ends(api.Outcome_OUTCOME_SUCCEEDED, "")
		run(read, "wrong for once").ends(machineAtFault, "has changed on this machine's disk")
	}
	o := run("mmap.mmap(f, 0, prot=mmap.PROT_READ)[:]", "wrong for once")
	bugtest.Shows(t, o.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED, "3219: the run of a program that maps it is kept", o.Report)
}

func TestAnUntracedRunWhoseChildIsKilled(t *testing.T) {
	o := newMachine(t, untraced).runDisturbed(shell(`(echo cue >&2; exec sleep 600); true`), Options{}, func(a *Attempt) {
		signalEach(processesOf(t, a)[2:], syscall.SIGKILL)
	})
	bugtest.Shows(t, o.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED, "201: the run is kept", o.Report)
}

func TestAnImageThatIsLargerThanItsJobsDisk(t *testing.T) {
	m := newMover(t, "large")
	m.b.Needs.Resources.DiskBytes = 4 << 20
	m.leave()
	bugtest.Shows(t, int64(len(m.saved)) > m.b.Needs.Resources.DiskBytes, "5203: the image takes disk that nobody has lent", len(m.saved))
}
