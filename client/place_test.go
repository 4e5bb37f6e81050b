package client

import (
	"errors"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/syntax/condor"
)

func TestAResentFileGoesWhereItsPathSaysOrIsRefused(t *testing.T) {
	const here, refused = condor.HereDir, "say which"
	for _, c := range []struct {
		sent    string // names in the bundle; those with the same mark after = have the same contents
		local   string // other files on this machine
		in      string // the working directory
		command string
		send    string
		want    string
	}{
		{sent: "cuts signal/cuts", local: "cuts", send: "signal/cuts", want: "signal/cuts"},
		{sent: "cuts signal/cuts", send: "signal/cuts", want: "signal/cuts"},
		{sent: "cuts signal/cuts", local: "signal/cuts", send: "cuts", want: "cuts"},
		{sent: "cuts=1 signal/cuts=1", local: "cuts", command: "cat cuts signal/cuts", send: "signal/cuts", want: "signal/cuts"},
		{sent: "cuts=1 signal/cuts=1", send: "signal/cuts", want: refused},
		{sent: "cuts signal/cuts", local: "cuts", in: "signal", send: "cuts", want: "signal/cuts"},
		{sent: "cuts signal/cuts", in: "signal", send: "cuts", want: refused},
		{sent: "config ana/config", local: "ana/ana/config", in: "ana", send: "config", want: "config"},
		{sent: "ana/config", local: "ana/ana/config", in: "ana", send: "new", want: "new"},
		{sent: "ana/config ana/ana/config", local: "ana/ana/config", send: "ana/config", want: "ana/config"},
		{sent: "lib/cuts", send: "ana/lib/cuts", want: "lib/cuts"},
		{sent: "lib/cuts", in: "elsewhere", send: "../ana/lib/cuts", want: "lib/cuts"},
		{sent: "lib/cuts", in: "lib", send: "cuts", want: "lib/cuts"},
		{sent: "lib/cuts", send: "lib/json.py", want: "lib/json.py"},
		{sent: "lib/cuts", in: "lib/ana", send: "lib/json.py", want: "lib/json.py"},
		{sent: "lib/cuts", in: "lib/ana", send: "lib/cuts", want: "lib/cuts"},
		{sent: "lib/cuts", send: "fixed/cuts", want: refused},
		{sent: "lib/cuts", local: "lib/cuts", send: "cuts", want: "cuts"},
		{sent: "cuts", send: "fixed/cuts", want: "cuts"},
		{sent: "cuts", local: "cuts", command: "cat cuts mc/cuts", send: "mc/cuts", want: "mc/cuts"},
		{sent: "util lib/x", local: "util", send: "lib/util", want: "lib/util"},
		{sent: "util lib/x", send: "lib/util", want: refused},
		{sent: "a=1 bin/a=1", command: "sh bin/a", send: "bin/a", want: "bin/a a"},
		{sent: "lib/x=1 a/lib/x=1", command: "sh a/lib/run", send: "a/lib/x", want: "a/lib/x lib/x"},
		{command: "sh bin/a", send: "bin/a", want: "bin/a a"},
		{sent: "scripts/add", command: "sh add", send: "scripts/add", want: "scripts/add add"},
		{sent: here + "scripts/add add", command: "sh add", send: "scripts/add", want: "add"},

		{sent: here + "job.sh", command: condor.RunnerPath, send: "fixed/job.sh", want: here + "job.sh"},
		{sent: here + "a/in " + here + "b/in", command: condor.RunnerPath, send: "./b/in", want: here + "b/in"},
		{sent: here + "a/in " + here + "b/in", command: condor.RunnerPath, send: "in", want: refused},
		{sent: condor.RunnerPath, command: condor.RunnerPath, send: "run.sh", want: "run.sh"},
		{sent: "config " + here + "plugin/config", command: condor.RunnerPath, send: "config", want: "config"},
		{sent: here + "config " + here + "plugin/x", local: "config", command: condor.RunnerPath, send: "plugin/config", want: refused},
		{sent: here + "data/a", command: condor.RunnerPath, send: "data/b", want: here + "data/b b"},
		{sent: ".condor/marks/known b " + here + "data/a", command: condor.RunnerPath, send: "data/b", want: "b"},
	} {
		dir := t.TempDir()
		for _, name := range append(strings.Fields(c.local), filepath.Join(c.in, c.send)) {
			name = filepath.Join(dir, name)
			if err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.MkdirAll(filepath.Join(dir, c.in), 0o700), os.WriteFile(name, nil, 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		t.Chdir(filepath.Join(dir, c.in))
		names, err := placer{sentOf(t, c.sent), []string{c.command}, c.command == condor.RunnerPath}.place(c.send)
		if got := strings.Join(names, " "); err == nil && got != c.want || err != nil && (c.want != refused || !strings.Contains(err.Error(), refused)) {
			t.Errorf("%+v: got %q, %v", c, got, err)
		}
	}
}

func TestAFileResentBesideItsFolderReplacesItsCopyAtTheTop(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.Mkdir("lib", 0o700), os.WriteFile("lib/u", nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	p, send := placer{sentFiles: sentOf(t, "u=1 lib/u=1")}, []File{{Path: "lib/u"}, {Path: "lib/"}}
	if names, err := p.placeAmong("lib/u", send); err != nil || !slices.Equal(names, []string{"u"}) {
		t.Errorf("beside its folder: got %q, %v", names, err)
	}
	if _, err := p.placeAmong("lib/u", send[:1]); err == nil || !strings.Contains(err.Error(), "--send-as u=lib/u") {
		t.Errorf("alone: got %v, want advice for each copy", err)
	}
}

func TestANewFileReachesTheJobsOfASubmitFileAndMeetsNoInput(t *testing.T) {
	const here, refused = condor.HereDir, "say which"
	for _, c := range []struct{ inputs, send, want string }{
		{"data", "data/b", here + "data/b"},
		{"data/", "data/b", here + "data/b"},
		{"data/a", "data/b", "b"},
		{"data, other/x", "data/x", here + "data/x"},
		{"data/a, other", "data/x", "x"},
		{"data/a, other/x", "data/x", refused},
		{"data/, other/x", "data/x", refused},
		{"other", "x", "x"},
		{"other/", "x", refused},
		{"other/x", "x", refused},
		{"other, other/x", "x", refused},
		{"other/x", "other/x", here + "other/x"},
	} {
		dir := t.TempDir()
		t.Chdir(dir)
		err := errors.Join(os.Mkdir("data", 0o700), os.Mkdir("other", 0o700), os.WriteFile("data/a", nil, 0o600), os.WriteFile("other/x", nil, 0o600),
			os.WriteFile("job.sub", []byte("shell = :\ntransfer_input_files = "+c.inputs+"\nqueue"), 0o600))
		file, readErr := condor.Read("job.sub", dir)
		if err := errors.Join(err, readErr); err != nil {
			t.Fatal(err)
		}
		plan, err := file.Plan(dir, condor.Options{})
		if err != nil {
			t.Fatal(err)
		}
		sent := slices.Collect(maps.Keys(plan.Data))
		for _, name := range []string{here + "data/a", here + "other/x"} {
			if plan.Send[name]+plan.Send[path.Dir(name)] != "" {
				sent = append(sent, name)
			}
		}
		if err := os.WriteFile(c.send, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		names, err := placer{sentOf(t, strings.Join(sent, " ")), condor.Command(), true}.place(c.send)
		if got := strings.Join(names, " "); err == nil && got != c.want || err != nil && (c.want != refused || !strings.Contains(err.Error(), refused)) {
			t.Errorf("%+v: got %q, %v", c, got, err)
		}
	}
}

func sentOf(t *testing.T, names string) *sentFiles {
	files, sent := &tree{entries: map[string]entry{}}, &sentFiles{entries: map[string]*filetree.Entry{}}
	for word := range strings.FieldsSeq(names) {
		name, _, _ := strings.Cut(word, "=")
		files.entries[name] = dataEntry(name, false, []byte(word[strings.Index(word, "=")+1:]), time.Unix(1, 0))
	}
	sources, sourcesErr := files.sources()
	archive, tarErr := asTar(sources)
	if err := errors.Join(sourcesErr, tarErr, sent.readTar(t.Context(), archive)); err != nil {
		t.Fatal(err)
	}
	return sent
}
