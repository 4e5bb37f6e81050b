package job

import (
	"cmp"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/site/job/local"
)

const changedOnDisk = "changed on this machine's disk"

// eachWayToRead runs a test with a traced program that reads its input, and with an untraced one of which the pilot cannot know that it does not.
func eachWayToRead(t *testing.T, test func(m *machine, read string)) {
	t.Run("traced", func(t *testing.T) { test(newMachine(t), `cat "$input"`) })
	t.Run("untraced", func(t *testing.T) { test(newMachine(t, untraced), "") })
}

// rot changes a file's bytes and keeps its size and date.
func rot(path string) error {
	was, err := os.Stat(path)
	if err != nil {
		return err
	}
	return cmp.Or(overwrite(path), os.Chtimes(path, was.ModTime(), was.ModTime()))
}

func (r *rotting) harm(size int64, how func(string) error) {
	r.walk(func(path string, info fs.FileInfo) error {
		if info.Mode().IsRegular() && info.Size() == size {
			return how(path)
		}
		return nil
	})
}

func TestNothingMadeFromDamagedSoftwareIsKept(t *testing.T) {
	for name, how := range map[string]func(string) error{"write": overwrite, "rot": rot, "delete": os.Remove} {
		t.Run(name, func(t *testing.T) {
			r := newRotting(t)
			if err := r.runner.cfg.Sandboxes.Isolation(); err != nil {
				t.Skip(err)
			}
			files, right := map[string]string{"table": "thirteen long"}, map[string]string{"stdout": "thirteen long"}
			b, paused := shell("cat /opt/env/table; true"), shell(pause+"cat /opt/env/table; true")
			b.Software = &api.Shown{Path: "/opt/env", Tree: r.tree(files)}
			paused.Software = b.GetSoftware()
			r.runDisturbed(paused, Options{}, func(*Attempt) { r.harm(13, how) }).ends(machineAtFault, local.ErrDamaged.Error())
			r.run(b).gives(right)
			// A new version must not take the damaged file from the old one.
			r.harm(13, how)
			files["more"] = ""
			b.Software = &api.Shown{Path: "/opt/env", Tree: r.tree(files)}
			r.run(b).gives(right)
		})
	}
}

// The pilot cannot know what an untraced program has read, so damage counts though this one reads nothing.
func TestNothingIsKeptOfAnUntracedRunBesideDamage(t *testing.T) {
	for name, how := range map[string]func(string) error{"write": overwrite, "rot": rot, "delete": os.Remove} {
		t.Run("software, "+name, func(t *testing.T) {
			r, b := newRotting(t, untraced), shell(pause)
			if err := r.runner.cfg.Sandboxes.Isolation(); err != nil {
				t.Skip(err)
			}
			b.Software = &api.Shown{Path: "/opt/env", Tree: r.tree(map[string]string{"table": "thirteen long"})}
			r.runDisturbed(b, Options{}, func(*Attempt) { r.harm(13, how) }).ends(machineAtFault, local.ErrDamaged.Error())
			b.Program.Command[2] = "cat /opt/env/table"
			r.run(b).gives(map[string]string{"stdout": "thirteen long"})
		})
	}
	t.Run("an input", func(t *testing.T) {
		r, b := newRotting(t, untraced), shell(pause, "{input}")
		r.keepInputs(1<<20, time.Minute)
		b.Inputs = []*api.Input{r.input("a", strings.Repeat("a", 777))}
		r.runDisturbed(b, Options{}, func(*Attempt) { r.harm(777, rot) }).ends(machineAtFault, local.ErrDamaged.Error())
		b.Program.Command[2] = "head -c 1 $1"
		r.run(b).gives(map[string]string{"stdout": "a"})
	})
}

func TestNothingMadeFromARottenInputIsKept(t *testing.T) {
	r := newRotting(t)
	r.keepInputs(1<<20, time.Minute)
	b := shell(pause+"tail -c 1 $1", "{input}")
	b.Inputs = []*api.Input{r.input("a", strings.Repeat("a", 777))}
	r.runDisturbed(b, Options{}, func(*Attempt) { r.harm(777, rot) }).ends(machineAtFault, changedOnDisk)
	b.Program.Command[2] = "head -c 1 $1"
	r.run(b).gives(map[string]string{"stdout": "a"})
}

func TestNothingIsKeptOfAShortRunWithRotInLargeSoftware(t *testing.T) {
	for name, slices := range map[string]uint32{"result": 0, "save": 2} {
		t.Run(name, func(t *testing.T) {
			r := newRotting(t)
			if err := r.runner.cfg.Sandboxes.Isolation(); err != nil {
				t.Skip(err)
			}
			b := shell(`[ $1 = 0 ] || exec sleep 20; `+pause+"cat /opt/env/table", "0")
			if b.Program.Slices = slices; slices > 0 {
				b.Program.Command[4] = "{slice}"
			}
			b.Software = &api.Shown{Path: "/opt/env", Tree: r.tree(map[string]string{"table": "thirteen long"})}
			r.runDisturbed(b, Options{}, func(a *Attempt) { a.runner.store.HideRot(13, rot) }).ends(machineAtFault, local.ErrDamaged.Error())
			if r.saved != nil {
				t.Error("a step was saved")
			}
			b.Program.Command, b.Program.Slices = []string{"cat", "/opt/env/table"}, 0
			r.run(b).gives(map[string]string{"stdout": "thirteen long"})
		})
	}
}

func TestNothingIsKeptOfAShortRunWithRotInALargeInput(t *testing.T) {
	eachWayToRead(t, func(m *machine, read string) {
		b := shell("input=$1; "+pause+read, "{input}")
		b.Inputs = []*api.Input{m.input("a", "thirteen long")}
		m.runDisturbed(b, Options{}, func(a *Attempt) { a.runner.store.HideRot(13, rot) }).ends(machineAtFault, changedOnDisk)
	})
}

func TestACopyOfARottenSentFileIsNeverUsed(t *testing.T) {
	r, b := newRotting(t), shell("cat d/note")
	b.Bundle = r.tree(map[string]string{"d/": "", "d/note": "thirteen long"})
	r.run(b).gives(map[string]string{"stdout": "thirteen long"})
	r.harm(13, rot)
	r.run(b).ends(machineAtFault, local.ErrDamaged.Error())
	r.run(b).gives(map[string]string{"stdout": "thirteen long"})
}

func TestNothingIsKeptOfASliceWithRotInAnInputThatTheNextReadsToo(t *testing.T) {
	eachWayToRead(t, func(m *machine, read string) {
		b := shell(`input=$2; [ $1 = 0 ] || exec sleep 20; `+pause+read, "{slice}", "{input}")
		b.Inputs, b.Program.Slices = []*api.Input{m.input("a", "thirteen long")}, 2
		m.runDisturbed(b, Options{}, func(a *Attempt) { a.runner.store.HideRot(13, rot) }).ends(machineAtFault, changedOnDisk)
		if m.saved != nil {
			m.t.Error("a step was saved")
		}
	})
}

func TestASliceDoesNotWaitForItsInputToBeReadAgain(t *testing.T) {
	eachWayToRead(t, sliceDoesNotWait)
}

func sliceDoesNotWait(m *machine, read string) {
	t, b := m.t, shell("input=$2; "+pause+read, "{slice}", "{input}")
	b.Inputs, b.Program.Slices = []*api.Input{m.input("a", "thirteen long")}, 2
	var resume func()
	var stuck *time.Timer
	m.runDisturbed(b, Options{}, func(a *Attempt) {
		if resume == nil {
			resume = a.runner.store.StallReads()
			stuck = time.AfterFunc(30*time.Second, resume)
		} else if stuck.Stop() {
			resume()
		} else {
			t.Error("the second slice began only after the read")
		}
	}).ends(api.Outcome_OUTCOME_SUCCEEDED, "")
}

func (r *rotting) reclaimWhileReadsStall(b *api.Binding) {
	given, deadline := make(chan struct{}), time.Time{}
	r.runDisturbed(b, Options{Notice: Notice{Given: given, Deadline: func() time.Time { return deadline }}}, func(a *Attempt) {
		r.t.Cleanup(a.runner.store.StallReads())
		deadline = time.Now().Add(2 * time.Second)
		close(given)
	}).ends(reclaimedOutcome, "reclaimed")
}

func TestASaveOnNoticeIsKeptThoughItsSoftwareIsSlowToRead(t *testing.T) {
	r := newTracedRotting(t)
	warm, b := shell("cat /opt/env/table >/dev/null"), saving("cat /opt/env/table >/dev/null; "+counter, 600)
	b.Software = &api.Shown{Path: "/opt/env", Tree: r.tree(map[string]string{"table": strings.Repeat("x", 100_000), "unused": "thirteen long"})}
	warm.Software = b.GetSoftware()
	r.run(warm).ends(api.Outcome_OUTCOME_SUCCEEDED, "")
	r.reclaimWhileReadsStall(b)
	if r.saved == nil {
		t.Error("the save has waited for a read, which outlasts the notice")
	}
}

func TestASaveOnNoticeOfAnUntracedProgramIsKeptThoughItsSoftwareIsSlowToRead(t *testing.T) {
	r, b := newRotting(t, untraced), saving(counter, 600)
	if err := r.runner.cfg.Sandboxes.Isolation(); err != nil {
		t.Skip(err)
	}
	b.Software = &api.Shown{Path: "/opt/env", Tree: r.tree(map[string]string{"table": "thirteen long"})}
	r.reclaimWhileReadsStall(b)
	bugtest.Shows(t, r.saved == nil, "2105: the save waits for the read, which outlasts the notice", "a save")
}
