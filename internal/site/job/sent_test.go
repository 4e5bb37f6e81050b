package job

import (
	"cmp"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
)

// tree is files, and folders whose names end in a slash, as they are sent by content. They are few enough to need no pack.
func (m *machine) tree(files map[string]string) *api.Input {
	var sources []filetree.Source
	for name, text := range files {
		e := &filetree.Entry{Name: []byte(strings.TrimRight(name, "/*@")), ModifiedNs: 1e18}
		switch name[len(name)-1] { // as ls -F has them
		case '/':
			e.Kind = filetree.Entry_KIND_FOLDER
		case '*':
			e.Kind = filetree.Entry_KIND_EXECUTABLE
		case '@':
			e.Kind, e.Target, text = filetree.Entry_KIND_LINK, []byte(text), ""
		}
		sources = append(sources, filetree.Source{Entry: e, Data: []byte(text)})
	}
	draft, err := filetree.Scan(context.Background(), sources)
	if err == nil {
		err = draft.Store(context.Background(), func(context.Context, filetree.Pack) (string, error) { return "", io.ErrShortWrite })
	}
	if err != nil {
		m.t.Fatal(err)
	}
	index, _, err := draft.Encode()
	if err != nil {
		m.t.Fatal(err)
	}
	return m.input("bundle"+filetree.Suffix, string(index))
}

func TestEachStepGetsTheSentFilesAsTheyWereWithoutCopyingThem(t *testing.T) {
	m := newMachine(t)
	files := map[string]string{"d/": "", "d/e/": "", "d/e/gone": "G", "d/edit": "E", "d/keep": "KEEP KEEP", "d/mode": "M", "sly": "S", "top": "T", "swap/": "", "swap/x": "X"}
	const look = `cat d/e/gone d/edit d/keep sly top swap/x; echo; find . | wc -l; stat -c %a d/mode d/e; stat -c %z d/keep >born
`
	b := shell(look+`rm d/e/gone; echo >>d/edit; chmod 600 d/mode; chmod 500 d/e; touch -r sly ref; printf Z >sly; touch -r ref sly; : >d/new; mv swap other; ln -s other swap`, "{slice}")
	b.Bundle, b.Program.Slices, b.Program.Outputs, b.Program.Merge = m.tree(files), 3, []string{"born"}, []string{"sh", "-c", "sort -u {parts} | wc -l >{output}"}
	const clean = "GEKEEP KEEPSTX\n11\n644\n755\n"
	m.run(b).gives(map[string]string{"stdout": clean + clean + clean, "born": "1\n"})

	b = shell(`stat -c %z d/keep >born`)
	b.Bundle, b.Program.Outputs = m.tree(files), []string{"born"}
	born := m.run(b).files["born"]
	files["top"] = "edited"
	delete(files, "d/edit")
	b = shell(`cat top; ls d; stat -c %z d/keep >born`)
	b.Bundle, b.Program.Outputs = m.tree(files), []string{"born"}
	m.run(b).gives(map[string]string{"stdout": "editede\nkeep\nmode\n", "born": born})
	b.User = "another"
	if m.run(b).files["born"] == born {
		t.Error("another user's job got the same copy")
	}
}

func TestADamagedTreeIsFetchedAgain(t *testing.T) {
	m := newMachine(t)
	b := shell(`cat note; rm note`)
	b.Bundle = m.tree(map[string]string{"note": "whole"})
	m.run(b).gives(map[string]string{"stdout": "whole"})
	notes, _ := filepath.Glob(m.runner.cfg.Dir + "/store/*/tree/note")
	if err := os.WriteFile(notes[0], []byte("wrong"), 0o644); err != nil {
		t.Fatal(err)
	}
	m.run(b).ends(machineAtFault, local.ErrDamaged.Error())
	m.run(b).gives(map[string]string{"stdout": "whole"})
}

// onTmpfs puts the sandboxes, and the copies that are kept of sent files, where a write through a map changes no date.
func onTmpfs(t *testing.T) func(*sandbox.Config, *Config) {
	return func(box *sandbox.Config, cfg *Config) {
		dir, err := os.MkdirTemp("/dev/shm", "tess-test-")
		must(t, err)
		t.Cleanup(func() { _ = sandbox.RemoveAll(dir) })
		box.Dir, cfg.Dir = dir+"/cells", dir+"/jobs"
	}
}

func TestAWriteThroughAMapCountsAsAChange(t *testing.T) {
	m := newMachine(t, onTmpfs(t))
	const raise = `python3 -c 'import mmap; f = open("d/w", "r+b"); m = mmap.mmap(f.fileno(), 0); m[0] += 1'; cat d/w; `
	files := map[string]string{"d/": "", "d/w": "1", "d/same": "S"}
	b := shell(raise + "exit 1")
	b.Bundle = m.tree(files)
	m.run(b).ends(failed, "code 1")
	delete(files, "d/")
	for _, bundle := range []*api.Input{b.GetBundle(), b.GetBundle(), m.bundle(files)} {
		b := shell(raise)
		b.Bundle = bundle
		m.run(b).gives(map[string]string{"stdout": "2", "d/w": "2"})
	}
	steps := shell(raise+"stat -c %z d/same >born", "{slice}")
	steps.Bundle, steps.Program.Slices, steps.Program.Outputs = b.GetBundle(), 3, []string{"born"}
	steps.Program.Merge = []string{"sh", "-c", "sort -u {parts} | wc -l >{output}"}
	m.run(steps).gives(map[string]string{"stdout": "222", "born": "1\n"})
}

func TestASentFileThatChangesUnderItsOldDateIsTheProgramsDoingOnlyIfItDoesSoAgain(t *testing.T) {
	m := newMachine(t)
	run := func(script string) outcome {
		b, first := shell(pause+script), true
		b.Bundle = m.bundle(map[string]string{"table": "right"})
		return m.runDisturbed(b, Options{}, func(a *Attempt) {
			name := a.box.Work() + "/table"
			if was, err := os.Stat(name); err == nil && first && a.box.DatesEveryWrite() {
				must(t, cmp.Or(os.WriteFile(name, []byte("wrong"), 0), os.Chtimes(name, was.ModTime(), was.ModTime())))
			}
			first = false
		})
	}
	run(`chmod -x table; touch -r table "$TMPDIR/date"; grep right table`).ends(api.Outcome_OUTCOME_SUCCEEDED, "")
	run(`touch -r table "$TMPDIR/date"; printf other >table; touch -r "$TMPDIR/date" table; grep other table`).ends(api.Outcome_OUTCOME_SUCCEEDED, "")
}
