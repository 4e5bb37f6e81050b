package job

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
)

const machineAtFault = api.Outcome_OUTCOME_SYSTEM_FAULT

func overwrite(path string) error {
	if err := os.Chmod(path, 0o644); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteString("?")
	return errors.Join(err, f.Close())
}

// rotting is a machine whose files of one size can be damaged.
type rotting struct {
	*machine
	dirs []string
}

func newRotting(t *testing.T, change ...func(*sandbox.Config, *Config)) *rotting {
	r := &rotting{}
	r.machine = newMachine(t, append(change, func(box *sandbox.Config, cfg *Config) { r.dirs = []string{box.Dir, cfg.Dir} })...)
	return r
}

// keepInputs has the machine keep unused inputs.
func (r *rotting) keepInputs(disk int64, keep time.Duration) {
	var err error
	r.runner.store, err = local.New(r.runner.cfg.Dir+"/store", 0, disk, keep)
	must(r.t, err)
}

func (r *rotting) walk(visit func(path string, info fs.FileInfo) error) {
	for _, dir := range r.dirs {
		if err := filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
			if err != nil {
				return nil //nolint:nilerr // the job's files come and go
			}
			return visit(path, info)
		}); err != nil {
			r.t.Error(err)
		}
	}
}

func (r *rotting) damage(size int64) {
	r.walk(func(path string, info fs.FileInfo) error {
		if info.Mode().IsRegular() && info.Size() == size {
			return overwrite(path)
		}
		return nil
	})
}

// pause has a script wait until runDamaging has done its harm.
const pause = `echo cue >&2; until [ -e go ]; do sleep 0.01; done; `

func (r *rotting) runDamaging(b *api.Binding, size int64) outcome {
	return r.runWith(b, Options{Stderr: local.WriterFunc(func(p []byte) (int, error) {
		r.damage(size)
		r.walk(func(path string, info fs.FileInfo) error {
			if info.Name() == "work" {
				return os.WriteFile(path+"/go", nil, 0o644)
			}
			return nil
		})
		return len(p), nil
	})})
}

func TestNothingMadeFromADamagedInputIsKept(t *testing.T) {
	for name, b := range map[string]*api.Binding{
		"output":    shell(pause + "cat $1"),
		"crash":     shell(pause + "exit 1"),
		"save":      saving("trap : TERM; "+pause+"cp $1 ckpt/n; exit 85", 600),
		"live save": savingLive(pause + `trap 'cp $1 new; mv new ckpt/n' USR1; while :; do sleep 0.01; done`),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRotting(t)
			b.Program.Command, b.Inputs = append(b.Program.Command, "{input}"), []*api.Input{r.input("a", strings.Repeat("a", 777))}
			r.runDamaging(b, 777).ends(machineAtFault, local.ErrDamaged.Error())
			if r.saved != nil {
				t.Error("it was saved")
			}
		})
	}
}

func TestADamagedOutputOfAnEarlierStepIsNotKept(t *testing.T) {
	for name, merge := range map[string][]string{"kept": nil, "merged": {"sh", "-c", "cat {parts} > {output}"}} {
		t.Run(name, func(t *testing.T) {
			r := newRotting(t)
			b := shell(`if [ $(cat $1) = B ]; then `+pause+`fi; head -c 77777 /dev/zero > out`, "{input}")
			b.Inputs, b.Program.Outputs, b.Program.Merge = []*api.Input{r.input("a", "A"), r.input("b", "B")}, []string{"out"}, merge
			r.runDamaging(b, 77777).ends(machineAtFault, local.ErrDamaged.Error())
		})
	}
}

func TestADamagedBundleIsFetchedAgain(t *testing.T) {
	r, b := newRotting(t), shell("cat note")
	b.Bundle = r.bundle(map[string]string{"note": "whole"})
	for range 2 {
		r.run(b).gives(map[string]string{"stdout": "whole"})
		r.damage(b.GetBundle().GetFile().GetSize())
	}
}
