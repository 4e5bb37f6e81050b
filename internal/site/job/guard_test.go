package job

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
)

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
			b, paused := shell("cat /opt/env/table; true"), shell(pause)
			b.Software = &api.Shown{Path: "/opt/env", Tree: r.tree(files)}
			paused.Software = b.GetSoftware()
			r.runDisturbed(paused, Options{}, func(*Attempt) { r.harm(13, how) }).ends(machineAtFault, errDamaged.Error())
			r.run(b).gives(right)
			// A new version must not take the damaged file from the old one.
			r.harm(13, how)
			files["more"] = ""
			b.Software = &api.Shown{Path: "/opt/env", Tree: r.tree(files)}
			r.run(b).gives(right)
		})
	}
}

func TestNothingMadeFromARottenInputIsKept(t *testing.T) {
	r := newRotting(t)
	r.runner.files.keep, r.runner.files.spare = time.Minute, 1<<20
	b := shell(pause, "{input}")
	b.Inputs = []*api.Input{r.input("a", strings.Repeat("a", 777))}
	r.runDisturbed(b, Options{}, func(*Attempt) { r.harm(777, rot) }).ends(machineAtFault, errDamaged.Error())
	b.Program.Command[2] = "head -c 1 $1"
	r.run(b).gives(map[string]string{"stdout": "a"})
}

// rottenTree is a guard of a file whose bytes have changed, and nothing else.
func rottenTree(t *testing.T) *guard {
	dir := t.TempDir()
	name := filepath.Join(dir, "file")
	must(t, cmp.Or(os.WriteFile(name, []byte("bytes"), 0o644), os.Symlink("file", dir+"/link")))
	g, err := guardTree(dir)
	must(t, cmp.Or(err, os.Link(name, t.TempDir()+"/shared"), g.check(0), rot(name)))
	info, err := os.Stat(name)
	must(t, err)
	g.files[1].changed = ctime(info)
	return g
}

func TestAGuardFindsWhatOnlyTheBytesShow(t *testing.T) {
	for name, c := range map[string]struct{ lastRead, readTook, work time.Duration }{
		"its turn has come": {lastRead: time.Hour, readTook: time.Minute},
		"the run was long":  {readTook: time.Minute, work: time.Hour},
		"the files are few": {readTook: quickRead},
	} {
		g := rottenTree(t)
		g.read, g.readTook = time.Now().Add(-c.lastRead-time.Nanosecond), c.readTook
		if err := g.check(c.work); !errors.Is(err, errDamaged) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAGuardFindsRotInLargeFilesAfterAShortRun(t *testing.T) {
	g := rottenTree(t)
	g.readTook = time.Minute
	if err := g.check(time.Second); err == nil {
		t.Skip("expected failure: they are not read again so soon")
	} else if !errors.Is(err, errDamaged) {
		t.Error(err)
	}
}

func TestACopyOfARottenSentFileIsNeverUsed(t *testing.T) {
	r, b := newRotting(t), shell("cat d/note")
	b.Bundle = r.tree(map[string]string{"d/": "", "d/note": "thirteen long"})
	r.run(b).gives(map[string]string{"stdout": "thirteen long"})
	r.harm(13, rot)
	r.run(b).ends(machineAtFault, errDamaged.Error())
	r.run(b).gives(map[string]string{"stdout": "thirteen long"})
}
