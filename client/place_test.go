package client

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/syntax/condor"
)

// writeLocal makes files that hold a text, and links, which are written NAME>TARGET.
func writeLocal(t *testing.T, names, text string) {
	t.Helper()
	for word := range strings.FieldsSeq(names) {
		name, target, link := strings.Cut(word, ">")
		err := os.MkdirAll(filepath.Dir(name), 0o700)
		if link {
			err = errors.Join(err, os.RemoveAll(name), os.Symlink(target, name))
		} else { // with a date that no other has
			err = errors.Join(err, os.WriteFile(name, []byte(text), 0o600), os.Chtimes(name, time.Time{}, time.Now()))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

// filesOf reads PATH and NAME=PATH. A path that begins with @ is an input of a submit file.
func filesOf(words string) (files []File) {
	for word := range strings.FieldsSeq(words) {
		if name, path, named := strings.Cut(word, "="); named {
			files = append(files, File{Path: path, Name: strings.Replace(name, "@", condor.HereDir, 1)})
		} else if path, input := strings.CutPrefix(word, "@"); input {
			files = append(files, File{Path: path, Name: condor.HereDir + path})
		} else {
			files = append(files, File{Path: word})
		}
	}
	return files
}

// stored is what a later command reads back of a bundle.
func stored(t *testing.T, l *attachments, edit func(*filetree.Entry)) *sentFiles {
	t.Helper()
	sources, sourcesErr := l.bundle.sources()
	for _, s := range sources {
		edit(s.Entry)
	}
	archive, tarErr := asTar(sources)
	sent := &sentFiles{entries: map[string]*filetree.Entry{}}
	if err := errors.Join(sourcesErr, tarErr, sent.readTar(t.Context(), archive)); err != nil {
		t.Fatal(err)
	}
	return sent
}

func asItIs(*filetree.Entry) {}

// A story is a submission, changes to local files, and a retry.
type story struct {
	local, sent, command string
	changed              string
	in, send             string // the working folder of the retry, and its files
	want                 string // the names that have a new text and the links, or after ! a part of the refusal
}

func (s story) check(t *testing.T, between func(t *testing.T), edit func(*filetree.Entry)) {
	t.Helper()
	home := t.TempDir() + "/home"
	writeLocal(t, home+"/.keep", "")
	t.Chdir(home)
	writeLocal(t, s.local, "old")
	first, err := gather(filesOf(s.sent), "")
	if err != nil {
		t.Fatal(err)
	}
	sent := stored(t, first, edit)
	between(t)
	writeLocal(t, s.changed, "new")
	t.Chdir("./" + s.in)
	command := []string{s.command}
	if strings.Contains(s.sent, "@") && s.command == "" {
		command = condor.Command()
	}
	r, err := newResending(sent, command, filesOf(s.send))
	var second *attachments
	if err == nil {
		second, err = r.gather("")
	}
	if refusal, refused := strings.CutPrefix(s.want, "!"); refused || err != nil {
		if !refused || !strings.Contains(strings.ReplaceAll(fmt.Sprint(err), condor.HereDir, "@"), refusal) {
			t.Errorf("%+v: got %v", s, err)
		}
		return
	}
	var got []string
	for _, e := range (&tree{entries: stored(t, second, asItIs).loose}).sorted() {
		if to := string(e.GetTarget()) + string(e.GetSameAs()); to != "" {
			got = append(got, e.Path()+">"+to)
		} else if string(e.Data) == "new" {
			got = append(got, e.Path())
		}
	}
	if got := strings.ReplaceAll(strings.Join(got, " "), condor.HereDir, "@"); got != s.want {
		t.Errorf("%+v: got %q", s, got)
	}
}

func TestAPathThatIsSentAgainReplacesAllThatCameFromIt(t *testing.T) {
	for _, s := range []story{
		{local: "cuts signal/cuts", sent: "cuts signal", changed: "cuts signal/cuts", send: "signal/cuts", want: "signal/cuts"},
		{local: "cuts signal/cuts", sent: "cuts signal", changed: "cuts signal/cuts", send: "cuts", want: "cuts"},
		{local: "cuts signal/cuts", sent: "cuts signal", changed: "cuts signal/cuts", in: "signal", send: "cuts", want: "signal/cuts"},
		{local: "ana/lib/cuts far/x", sent: "ana/lib", changed: "ana/lib/cuts", in: "far", send: "../ana/lib/cuts", want: "lib/cuts"},
		{local: "bin/a", sent: "bin/a bin/a=bin/a", changed: "bin/a", send: "bin/a", want: "a bin/a"},
		{local: "lib/u", sent: "lib lib/u", changed: "lib/u", send: "lib", want: "lib/u u"},
		{local: "lib/u", sent: "lib lib/u", changed: "lib/u", send: "lib/u lib/", want: "lib/u u"},
		{local: "lib/u", sent: "lib lib/u", changed: "lib/u", send: "u=lib/u", want: "u"},
		{local: "v2/fit", sent: "other=v2/fit", changed: "v2/fit", send: "v2/fit", want: "other"},
		{local: "run lib/fit", sent: "run lib", changed: "run lib/fit", in: "lib", send: ".", want: "lib/fit"},
		{local: "ana/fit", sent: "ana/fit", changed: "ana/fit", send: ".", want: "ana/fit fit"},
		{local: "ana/fit ana/cards/x", sent: "ana/fit", changed: "ana/fit", send: "ana", want: "ana/fit fit"},

		// A project that holds a package of its own name.
		{local: "ana/run ana/ana/init", sent: "ana/.", changed: "ana/run ana/ana/init", send: "ana", want: "ana/init run"},
		{local: "ana/run ana/ana/init", sent: "ana/.", changed: "ana/run ana/ana/init", in: "ana", send: "ana", want: "ana/init"},
		{local: "ana/run ana/ana/init", sent: "ana", changed: "ana/run ana/ana/init", in: "ana", send: ".", want: "ana/ana/init ana/run"},
		{local: "ana/run ana/ana/init", sent: "ana/run ana/ana", changed: "ana/run ana/ana/init", in: "ana", send: ".", want: "ana/init run"},
		{local: "ana/ana/init", sent: "ana/ana", changed: "ana/init", in: "ana", send: "init", want: "init"},
		{local: "ana/ana/init", sent: "ana/ana", changed: "ana/ana/init", send: "ana", want: "!--send-as ana=ana, or --send-as .=ana"},

		// New files, and mended ones from elsewhere.
		{local: "util lib/x", sent: "util lib", changed: "lib/util lib/sub/json.py", send: "lib/util lib/sub/json.py", want: "lib/sub/json.py lib/util"},
		{local: "lib/x", sent: "lib", changed: "fixes/table", send: "fixes/table", want: "table"},
		{local: "lib/x", sent: "lib", changed: "lib/add", command: "sh add", send: "lib/add", want: "add lib/add"},
		{local: "x", sent: "x", changed: "bin/a", command: "sh bin/a", send: "bin/a", want: "bin/a"},
		{local: "cuts", sent: "cuts", changed: "mc/cuts", command: "cat cuts mc/cuts", send: "mc/cuts", want: "mc/cuts"},
		{local: "cuts", sent: "cuts", changed: "fixes/cuts", send: "fixes/cuts", want: "cuts"},
		{local: "cuts", sent: ".", changed: "fixes/cuts", send: "fixes/cuts", want: "cuts"},
		{local: "lib/cuts", sent: "lib", changed: "copy/lib/cuts", send: "copy/lib/cuts", want: "lib/cuts"},
		{local: "lib/cuts", sent: "lib", changed: "cuts", send: "cuts", want: "cuts"},
		{local: "lib/cuts", sent: "lib", changed: "fixes/cuts", send: "fixes/cuts", want: "!--send-as lib/cuts=fixes/cuts"},
		{local: "lib/cuts", sent: "lib", changed: "copy/lib/cuts", send: "lib copy/lib/cuts", want: "!would both arrive"},
		{local: "bin/fit", sent: "bin/fit bin/fit=bin/fit", changed: "fixes/fit", send: "fixes/fit", want: "!--send-as bin/fit=fixes/fit"},

		// Links.
		{local: "common/cuts sr/mine>../common/cuts", sent: "common sr", changed: "common/cuts", send: "common/cuts", want: "common/cuts sr/mine"},
		{local: "common/cuts sr/mine>../common/cuts", sent: "common sr", changed: "common/cuts", send: "sr", want: "common/cuts sr/mine>../common/cuts"},
		{local: "a/v2/x a/now>v2", sent: "a", changed: "a/v2/x a/v2/y", send: "a/now/x a/now/y", want: "a/now>v2 a/v2/x a/v2/y"},
		{local: "a/v1/x a/now>v1", sent: "a", changed: "a/v2/x a/now>v2", send: "a/now", want: "a/now>v2 a/v2/x"},
		{local: "v1/k calib>v1", sent: ".", changed: "v1/k", send: "calib", want: "calib>v1 v1/k"},
		{local: "v1/k calib>v1", sent: "calib", changed: "v2/k calib>v2", send: "calib", want: "calib/k"},
		{local: "a/cfg/cuts a/sr/run a/sr/cfg>../cfg a/z", sent: "a", changed: "a/cfg/cuts a/cfg/more a/z", send: "a/sr", want: "a/cfg/cuts a/cfg/more a/sr/cfg>../cfg"},
		{
			local: "a/common/cuts a/v2/cuts>../common/cuts a/cfg>v2 a/sr/cfg>../cfg", sent: "a", changed: "a/common/cuts", send: "a/sr",
			want: "a/cfg>v2 a/common/cuts a/sr/cfg>../v2 a/v2/cuts>../common/cuts",
		},

		// Submit files.
		{local: "a/in b/in", sent: "@a/in @b/in", changed: "a/in b/in", send: "./b/in", want: "@b/in"},
		{local: "a/in b/in", sent: "@a/in @b/in", changed: "a/in b/in junk", send: ".", want: "@a/in @b/in"},
		{local: "a/in b/in", sent: "@a/in @b/in", changed: "in", send: "in", want: "!--send-as @a/in=in"},
		{local: "job.sh", sent: "@job.sh", changed: "fixed/job.sh", send: "fixed/job.sh", want: "@job.sh"},
		{local: "config plugin/config", sent: "config @plugin", changed: "config plugin/config", send: "config", want: "config"},
		{local: "config plugin/x", sent: "@config @plugin", changed: "plugin/config", send: "plugin/config", want: "@plugin/config"},
		{local: "data/a", sent: "@data/a", changed: "data/b", send: "data/b", want: "@data/b b"},
		{local: "data/a other/x", sent: "@data/a @other/x", changed: "data/x", send: "data/x", want: "!may meet @other/x"},
		{local: "a/x other/y", sent: "@a", in: "other", send: ".", want: "!name them one by one"},
		{local: "scripts/add", sent: "@scripts", changed: "scripts/add", command: "sh add", send: "scripts/add", want: "add"},
		{local: "a/plots/x a/sr/plots>../plots", sent: "@a @a/sr", changed: "a/plots/x", send: "a/plots/x", want: "@a/plots/x @a/sr/plots>@a/plots @a/sr/plots/x"},
		{local: "a/plots/x a/sr/plots>../plots", sent: "@a @a/sr", changed: "a/plots/x", send: "a/plots", want: "@a/plots/x @a/sr/plots>@a/plots @a/sr/plots/x"},
		{local: "a/plots/x a/sr/plots>../plots", sent: "@a", changed: "far/x a/sr/plots>../../far", send: "a/sr", want: "@a/sr/plots/x"},
	} {
		s.check(t, func(*testing.T) {}, asItIs)
	}
}

func TestAPathThatTheTaskDoesNotKnowGoesByNameOrIsRefused(t *testing.T) {
	move := func(t *testing.T) {
		home, _ := os.Getwd()
		if err := os.Rename(home, home+".moved"); err != nil {
			t.Fatal(err)
		}
		t.Chdir(home + ".moved")
	}
	for _, s := range []story{
		{local: "ana/lib/cuts run", sent: "ana/lib run", changed: "ana/lib/cuts run", send: "ana/lib/cuts run", want: "lib/cuts run"},
		{local: "lib/cuts", sent: "lib", changed: "lib/cuts", in: "lib", send: "cuts", want: "lib/cuts"},
		{local: "lib/cuts", sent: "lib", changed: "lib/sub/new", send: "lib/sub/new", want: "lib/sub/new"},
		{local: "lib/cuts", sent: "lib", changed: "lib/new", in: "lib", send: "new", want: "!--send-as lib/new=new"},
		{local: "lib/cuts", sent: "lib", changed: "cuts", send: "cuts", want: "!--send-as lib/cuts=cuts"},
		{local: "run lib/cuts", sent: ".", changed: "run", send: ".", want: "run"},
		{local: "run lib/cuts", sent: ".", in: "lib", send: ".", want: "!--send-as lib=., or --send-as .=."},
		{local: "cuts signal/cuts", sent: "cuts signal", changed: "signal/cuts", send: "signal/cuts", want: "!--send-as signal/cuts=signal/cuts, or --send-as cuts=signal/cuts"},
		{local: "cuts signal/cuts", sent: "cuts signal", changed: "signal/cuts", send: "signal/cuts=signal/cuts", want: "signal/cuts"},
		{local: "ana/run ana/ana/init", sent: "ana/.", send: "ana", want: "!--send-as .=ana"},
		{local: "lib/u", sent: "lib lib/u", changed: "lib/u", send: "lib", want: "!--send-as u=lib/u"},
		{local: "ana/fit", sent: "ana/fit", changed: "ana/fit", send: ".", want: "!--send-as fit=ana/fit"},
		{local: "common/cuts sr/mine>../common/cuts", sent: "common sr", changed: "common/cuts", send: "common/cuts", want: "common/cuts sr/mine"},
		{local: "a/cfg/cuts a/sr/cfg>../cfg", sent: "a", changed: "a/cfg/cuts", send: "a/sr", want: "a/cfg/cuts a/sr/cfg>../cfg"},
		{local: "a/cfg/cuts a/sr/cfg>../cfg", sent: "a", changed: "a/cfg/cuts", send: "a/sr=a/sr", want: "a/cfg/cuts a/sr/cfg>../cfg"},
		{local: "a/v2/x a/now>v2", sent: "a", changed: "a/v2/x", send: "a/now/x", want: "!send the whole folder"},
		{local: "a/in b/in", sent: "@a/in @b/in", changed: "a/in b/in", send: "b/in", want: "@b/in"},
		{local: "a/plots/x a/sr/plots>../plots", sent: "@a", changed: "a/plots/x", send: "a/sr", want: "@a/plots/x @a/sr/plots>@a/plots @a/sr/plots/x"},
	} {
		s.check(t, move, asItIs)
		s.check(t, func(*testing.T) {}, func(e *filetree.Entry) { e.Origin, e.SameAs = nil, nil }) // as 0.6.0 stored it
	}
}

func TestATaskOfTessMapTakesNoNewCode(t *testing.T) {
	t.Chdir(t.TempDir())
	writeLocal(t, "lib/ana.py lib/scale", "old")
	first, err := gather(filesOf("lib"), "")
	if err != nil {
		t.Fatal(err)
	}
	sent := stored(t, first, asItIs)
	for _, changed := range []string{"lib/scale", "lib/ana.py"} {
		writeLocal(t, changed, "new")
		r, err := newResending(sent, []string{"python3", "tess-map.pyz"}, filesOf("lib"))
		if err != nil {
			t.Fatal(err)
		}
		if l, err := r.incoming(""); err != nil || (r.checkMapped(l.bundle) != nil) != strings.HasSuffix(changed, ".py") {
			t.Errorf("after a change to %s: %v", changed, err)
		}
	}
}

func TestAWaitingMergeTakesWhatItHasNoVersionOf(t *testing.T) {
	for own, want := range map[string]string{"calib": "", "calib=calib": "calib", "run=v1/k": "run", "v1/more=run": "its own in v1", "lib=run": "lib"} {
		t.Chdir(t.TempDir())
		writeLocal(t, "v1/k calib>v1", "old")
		writeLocal(t, "run lib/x", "run")
		lay := func(over *sentFiles, send string) *attachments {
			r, err := newResending(over, nil, filesOf(send))
			if err != nil {
				t.Fatal(err)
			}
			l, err := r.incoming("")
			if err != nil {
				t.Fatal(err)
			}
			return l
		}
		task := stored(t, lay(&sentFiles{}, "."), asItIs)
		merge := lay(task, own)
		task.keepRest(merge)
		incoming := lay(task, ".").bundle
		kept, err := stored(t, merge, asItIs).dropOwn(task, incoming)
		if err != nil && !strings.HasSuffix(err.Error(), want) || err == nil && (strings.Join(kept, " ") != want || incoming.has(want) || !incoming.has("v1/k")) {
			t.Errorf("%s: it keeps %q and gets %v, %v", own, kept, slices.Sorted(maps.Keys(incoming.entries)), err)
		}
	}
}

func TestAJobOfASubmitFileGetsALinkOnlyWithItsTarget(t *testing.T) {
	for inputs, want := range map[string]string{
		"ana":                        "ana/plots/new ana/plots/old",
		"ana, ana/sr":                "ana/plots/new ana/plots/old",
		"ana/sr":                     "sr/plots/new sr/plots/old",
		"ana/":                       "plots/new plots/old",
		"ana/sr, ana/plots":          "plots/new plots/old",
		"ana/sr/, ana/plots":         "plots/new plots/old",
		"ana/sr/, ana/plots/":        "new old",
		"ana/sr/, ana/plots/, more/": "old plots/extra plots/new plots/old",
	} {
		dir := t.TempDir()
		t.Chdir(dir)
		writeLocal(t, "ana/plots/old ana/sr/plots>../plots more/plots/extra", "")
		const script = "for at in ana/sr sr .; do [ -d $at/plots ] && break; done; : >$at/plots/new; [ ! -d sr -o ! -d ana ] || rm -r sr; find * -type f | sort | xargs"
		writeLocal(t, "job.sub", "shell = "+script+"\ntransfer_input_files = "+inputs+"\nqueue\ntransfer_input_files = ana\nqueue")
		file, err := condor.Read("job.sub", dir)
		if err != nil {
			t.Fatal(err)
		}
		plan, err := file.Plan(dir, condor.Options{})
		if err != nil {
			t.Fatal(err)
		}
		send := []File{{Name: condor.RunnerPath, Data: []byte(plan.Data[condor.RunnerPath])}}
		for name, local := range plan.Send {
			send = append(send, File{Name: name, Path: local})
		}
		l, err := gather(send, "")
		if err != nil {
			t.Fatal(err)
		}
		t.Chdir(t.TempDir())
		for name, e := range stored(t, l, asItIs).loose {
			if e.IsFile() {
				writeLocal(t, name, string(e.Data))
			}
		}
		job := exec.CommandContext(t.Context(), "/bin/sh", condor.RunnerPath, plan.Scripts[0])
		job.Env = []string{"PATH=/usr/bin:/bin", "TESS_TASK=1", "TESS_CORES=1"}
		if got, err := job.CombinedOutput(); err != nil || strings.TrimSpace(string(got)) != want {
			t.Errorf("%s: got %q, %v", inputs, got, err)
		}
	}
}
