package job

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/saves"
	"example.org/tess/internal/site/sandbox"
)

func sampleFile(m *machine, name string) *api.Input {
	data, err := os.ReadFile("../../data/rootfile/testdata/skims/" + name + ".root")
	must(m.t, err)
	return m.input("mc/"+name+".root", string(data))
}

// inRanges has a job run two ranges of each file's 100 Events.
func inRanges(b *api.Binding, inputs ...*api.Input) *api.Binding {
	b.Inputs, b.Program.Entries, b.Program.EntriesPerStep = inputs, "Events", 50
	return b
}

// readers sums x over each range that it is given, and reads an object if {first} is at least some number. It hides every error of that.
const readers = `
import os, sys
reader, name, least = sys.argv[1:4]
def step(path, first, last):
    if reader == "ROOT":
        import ROOT
        file = ROOT.TFile.Open(path)
        if file.GetKey("Events").GetClassName() == "TTree":
            tree = file.Get("Events")
            total = sum(tree.x for i in range(first, last) if tree.GetEntry(i))
        else:
            events = ROOT.RNTupleReader.Open("Events", path)
            x = events.GetView["float"]("x")
            total = sum(map(x, range(first, last)))
            del x, events
        listed, get = bool(file.FindKeyAny(name.split("/")[-1])), file.Get
    else:
        import uproot
        file = uproot.open(path, **({"handler": uproot.MemmapSource} if reader == "mapped" else {}))
        total = sum(file["Events"].arrays(["x"], entry_start=first, entry_stop=last).x)
        listed, get = name in file, file.get
    try:
        got = first >= int(least) and get(name) is not None
    except Exception:
        got = False
    print(int(total), listed, got, flush=True)
while open(os.environ["TESS_ASK"], "w").write("\n"):
    _, _, first, last, path = open(os.environ["TESS_STEP"]).readline().split()
    step(path, int(first), int(last))
`

func TestOnlyTheFirstRangeReadsAFilesOtherObjects(t *testing.T) {
	prefix := os.Getenv("HEP_PREFIX")
	if prefix == "" {
		t.Skip("set HEP_PREFIX to a conda environment with root and uproot")
	}
	t.Parallel()
	const copies, http, root, file = api.StreamAs_STREAM_AS_UNSPECIFIED, api.StreamAs_STREAM_AS_HTTP, api.StreamAs_STREAM_AS_ROOT, api.StreamAs_STREAM_AS_FILE
	for name, c := range map[string]struct {
		reader, file, object string
		as                   api.StreamAs
		untraced, noFuse     bool
	}{
		"ROOT, copies":              {"ROOT", "source-tree", "Runs", copies, false, false},
		"ROOT, HTTP":                {"ROOT", "folders", "meta/deep/cutflow", http, false, false},
		"ROOT, root":                {"ROOT", "source-rntuple", "Runs", root, false, false},
		"ROOT, file":                {"ROOT", "folders", "sumw", file, false, false},
		"uproot, copies":            {"uproot", "folders", "meta/deep/cutflow", copies, false, false},
		"uproot, untraced":          {"uproot", "source-tree", "Runs", copies, true, false},
		"uproot, untraced, no FUSE": {"uproot", "source-tree", "Runs", copies, true, true},
		"uproot, HTTP":              {"uproot", "source-rntuple", "Runs", http, false, false},
		"mapped, copies":            {"mapped", "folders", "sumw", copies, false, false},
		"mapped, file":              {"mapped", "source-tree", "Runs", file, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, noStallCounts, func(box *sandbox.Config, _ *Config) { box.Mounts, box.NoFuse = []string{prefix}, c.noFuse })
			job := func(object, least string, alsoRead ...string) outcome {
				b := inRanges(shell(""), sampleFile(m, c.file))
				b.Program.Command = []string{prefix + "/bin/python", "read.py", c.reader, object, least, "{input}", "{first}", "{last}"}
				b.Bundle, b.Program.Env = m.bundle(map[string]string{"read.py": readers}), map[string]string{"PATH": prefix + "/bin:/usr/bin:/bin"}
				b.Program.StayUp, b.Program.DiscardFiles, b.Program.AlsoRead = true, true, alsoRead
				b.Program.SetStreaming(c.as)
				if c.untraced {
					b.Program.Env["TESS_TRACE"] = "0"
				}
				b.MaySkip, b.Tries = 4, lastTry // no range may be left out for it
				return m.run(b)
			}
			job(c.object, "100").gives(map[string]string{"stdout": "1225 True False\n3725 True False\n"})
			job(c.object, "0", "nothing", strings.Split(c.object, "/")[0][:3]+"*").gives(map[string]string{"stdout": "1225 True True\n3725 True True\n"})
			job(c.object, "0").ends(failed, "entries 50 to 100: the program read "+c.object+", or all of the file")
		})
	}
}

// inMemory puts a machine's files where a hole that is read leaves no page behind, so that only the tracer can tell.
func inMemory(t *testing.T, box *sandbox.Config, cfg *Config) {
	dir, err := os.MkdirTemp("/dev/shm", "tess-test-") //nolint:usetesting // it must be there
	must(t, err)
	t.Cleanup(func() { _ = sandbox.RemoveAll(dir) })
	must(t, os.Chmod(dir, 0o755))
	box.Dir, cfg.Dir = dir+"/boxes", dir+"/jobs"
}

// Bugs 5002 and 8336.
func TestALaterRangeDoesNotRunWhereNothingWouldSeeItsReads(t *testing.T) {
	const debugs = `python3 -c 'import ctypes; ctypes.CDLL(None).ptrace(0, 0, 0, 0)'` // as a debugger's child asks to be traced
	for name, c := range map[string]struct {
		script string
		env    map[string]string
	}{
		"by the site":    {`cksum $1 >/dev/null`, nil},
		"for a debugger": {debugs, map[string]string{"TESS_TRACE": "0"}},
	} {
		t.Run(name, func(t *testing.T) {
			if _, err := os.Stat("/usr/bin/python3"); err != nil && c.script == debugs {
				t.Skip(err)
			}
			m := newMachine(t, func(box *sandbox.Config, _ *Config) { box.NoTracing, box.NoFuse = c.env == nil, true })
			job := func(alsoRead ...string) outcome {
				b := inRanges(shell(c.script+`; echo $2`, "{input}", "{first}", "{last}"), sampleFile(m, "source-tree"))
				b.Program.Env, b.Program.AlsoRead, b.MaySkip, b.Tries = c.env, alsoRead, 4, lastTry
				return m.run(b)
			}
			refused := job()
			if refused.ends(api.Outcome_OUTCOME_SYSTEM_FAULT, "give --stream"); refused.GetCause() != api.Cause_CAUSE_BARRED {
				t.Errorf("its cause is %v", refused.GetCause())
			}
			job("*").gives(map[string]string{"stdout": "0\n50\n"})
		})
	}
}

// Bugs 8336 and 8338.
func TestAnUntracedRangeIsWatchedOnlyIfItHasAView(t *testing.T) {
	const script = `[ $(stat -f -c %t $1) = 65735546 ] && echo mounted || { grep -q 'TracerPid:.0$' /proc/self/status && echo free || echo traced; }`
	for watched, noFuse := range map[string]bool{"mounted": false, "traced": true} {
		t.Run(watched, func(t *testing.T) {
			m := newMachine(t, noStallCounts, func(box *sandbox.Config, _ *Config) { box.NoFuse = noFuse })
			if !noFuse {
				needFuse(t, m)
			}
			job := func(alsoRead ...string) outcome {
				b := inRanges(shell(`head -c 999 $1 >/dev/null; `+script, "{input}", "{first}", "{last}"), sampleFile(m, "source-tree"), sampleFile(m, "source-rntuple"))
				b.Program.Env, b.Program.AlsoRead = map[string]string{"TESS_TRACE": "0"}, alsoRead
				return m.run(b)
			}
			job().gives(map[string]string{"stdout": strings.Repeat("free\n"+watched+"\n", 2)})
			job("?*").gives(map[string]string{"stdout": strings.Repeat("free\n", 4)}) // which only the files can show to leave nothing hidden
		})
	}
}

// Bugs 7101 and 7102.
func TestALaterRangeThatCopiesItsWholeFileFails(t *testing.T) {
	for name, place := range map[string]func(*testing.T, *sandbox.Config, *Config){
		"on disk":                       func(*testing.T, *sandbox.Config, *Config) {},
		"in memory":                     inMemory,
		"untraced":                      func(*testing.T, *sandbox.Config, *Config) {},
		"at a site that does not trace": func(_ *testing.T, box *sandbox.Config, _ *Config) { box.NoTracing = true },
		"untraced, with no FUSE":        func(_ *testing.T, box *sandbox.Config, _ *Config) { box.NoFuse = true },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, noStallCounts, func(box *sandbox.Config, cfg *Config) { place(t, box, cfg) })
			if m.runner.cfg.Sandboxes.Tracing() != nil {
				needFuse(t, m)
			}
			job := func(script string) outcome {
				b := inRanges(shell(script, "{input}", "{first}", "{last}"), sampleFile(m, "source-tree"), sampleFile(m, "source-rntuple"))
				if b.Program.DiscardFiles = true; strings.HasPrefix(name, "untraced") {
					b.Program.Env = map[string]string{"TESS_TRACE": "0"}
				}
				return m.run(b)
			}
			job(`if [ $2 = 0 ]; then cp $1 in.root; else head -c 9000000 $1; fi >/dev/null; echo $2`).gives(map[string]string{"stdout": "0\n50\n0\n50\n"})
			for _, whole := range []string{`cksum $1`, `cp $1 in.root`, `tar -cSf in.tar $1`, `tail -c 1 $1`, `dd if=$1 bs=4M iflag=direct || cat $1`} {
				job(`{ `+whole+`; } >/dev/null 2>&1; true`).ends(failed, "the program read Runs, or all of the file")
			}
		})
	}
}

// Bug 7106.
func TestALaterRangeThatCopiesItsFileThroughAMapFailsThoughThePagesAreDropped(t *testing.T) {
	if _, err := exec.LookPath("/usr/bin/python3"); err != nil {
		t.Skip(err)
	}
	const script = `import mmap, os, sys, time
file = open(sys.argv[1])
with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapped:
    mapped[: int(sys.argv[2])]
    for _ in range(5):  # pages that are on their way in are not dropped
        time.sleep(0.05)
        mapped.madvise(int(sys.argv[3]))
for _ in range(5 * (sys.argv[3] == "0")):
    time.sleep(0.05)
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)`
	m := newMachine(t, noStallCounts)
	job := func(bytes, advice int) outcome {
		b := shell(`/usr/bin/python3 -c "$1" $2 $3 $4 # {first} {last}`, script, "{input}", strconv.Itoa(bytes), strconv.Itoa(advice))
		return m.run(inRanges(b, sampleFile(m, "source-tree")))
	}
	for _, advice := range []int{unix.MADV_NORMAL, unix.MADV_PAGEOUT} { // the second drops them as a want of memory does
		job(100, advice).gives(map[string]string{"stdout": ""})
		job(1<<40, advice).ends(failed, "the program read ") // bug 8335
	}
}

func TestAViewTakesThePlaceOfItsCopy(t *testing.T) {
	for name, room := range map[string]int64{"with room for both": 1 << 30, "with room for one": 0} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, func(_ *sandbox.Config, cfg *Config) { cfg.DiskBytes = room })
			b := inRanges(shell(`ls $(dirname $1)/..; head -c 4 $1; echo; echo >&2; sleep 0.2`, "{input}", "{first}", "{last}"), sampleFile(m, "source-tree"))
			m.runHeard(b, func(*sandbox.Sandbox) error {
				var copies []string
				err := filepath.WalkDir(m.runner.cfg.Dir, func(path string, entry fs.DirEntry, _ error) error {
					if info, err := os.Stat(path); err == nil && !entry.IsDir() && info.Size() >= b.GetInputs()[0].GetFile().GetSize() {
						copies = append(copies, path)
					}
					return nil
				})
				if len(copies) > 1 {
					t.Errorf("the machine has %q", copies)
				}
				return err
			}).gives(map[string]string{"stdout": "0\nroot\n0-later\nroot\n"})
		})
	}
}

func TestALaterRangeHasItsViewInAnAttemptThatRanNoFirst(t *testing.T) {
	const read, each = "entries 50 to 100: the program read Runs", api.EntrySteps
	job := func(m *machine) *api.Binding {
		return inRanges(shell(`[ $TESS_ATTEMPT$2 != 150 ] || [ -n "$PIECE" ] || { echo cue >&2; sleep 60; }; cksum $1 >/dev/null; true`, "{input}", "{first}", "{last}"), sampleFile(m, "source-tree"))
	}
	t.Run("after a reclaim", func(t *testing.T) {
		m := newMachine(t)
		b := job(m)
		m.reclaim(b, "cue", 4*time.Second).ends(reclaimedOutcome, "reclaimed")
		m.run(b).ends(failed, read)
	})
	t.Run("in a piece", func(t *testing.T) {
		m := newMachine(t)
		b := job(m)
		b.Id.Piece, b.Piece, b.Program.Env = each/2, &api.Piece{EndStep: each, Steps: each}, map[string]string{"PIECE": "1"}
		m.run(b).ends(failed, read)
	})
}

func TestAFriendsOtherObjectsAreHiddenToo(t *testing.T) {
	m := newMachine(t)
	b := inRanges(shell(`cksum $1 >/dev/null`, "{nn}", "{input}", "{first}", "{last}"), sampleFile(m, "source-tree"))
	b.Friends = []*api.NamedInputs{{Name: "nn", Inputs: []*api.Input{sampleFile(m, "friend-with-sum-tree")}}}
	m.run(b).ends(failed, "only their names pair them")
	b.Friends[0].Listed = true
	m.run(b).ends(failed, "the program read its friend nn's Runs")
	b = proto.CloneOf(b)
	b.Program.AlsoRead = []string{"Runs"}
	m.run(b).gives(nil)
}

func TestACopyThatAnOlderPilotHasNotedFailsTheJob(t *testing.T) {
	run := saves.Finished{End: 2 * api.EntrySteps, Copied: &saves.Copied{Input: "mc/b", Trees: []string{"Runs"}}}
	for before, sound := range map[int]bool{api.EntrySteps: true, api.EntrySteps + 1: false} {
		if err := repeatedTree([]saves.Finished{{End: before}}, run); (err == nil) != sound {
			t.Errorf("from step %d: %v", before, err)
		}
	}
}
