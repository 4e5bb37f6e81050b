package condor

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"mvdan.cc/sh/v3/syntax"
)

func TestJobSeesItsOwnInputsAndKeepsWhatItMakes(t *testing.T) {
	f, dir, err := read(t, `
executable = bin/work
arguments = "'{job} $(Cluster)'"
environment = "WORD='a b'"
input = in.$(Process)
output = logs/out.$(Process)
error = /var/tmp/err
transfer_input_files = data/, extra
transfer_output_remaps = "made = results/made.$(Process)"
queue 2`, map[string]string{
		"bin/work": "#!/bin/sh\nseen=$(echo *); cat; echo \"$1 $WORD\" >&2; echo $seen >made; echo more >>changed\n",
		"in.0":     "zero", "in.1": "one", "data/changed": "", "extra/e": "",
	})
	if err != nil {
		t.Fatal(err)
	}
	want := map[string]string{"logs/out.1": "one", "err": "{job} 17 a b\n", "changed": "more\n", "results/made.1": "added changed extra in.1 work\n"}
	if got, out := runLast(t, f, dir, Options{}); out != "one" || !maps.Equal(got, want) {
		t.Errorf("printed %q and kept %q; want %q", out, got, want)
	}
}

func TestNothingThatHTCondorBringsBackIsLost(t *testing.T) {
	for text, want := range map[string]map[string]string{
		"transfer_input_files = a, b, c\noutput = log\nshell = cp -p a copy; mv b c; touch -t 199901010000 old; mkdir d; echo 1 >d/f; ln -s d/f link; " +
			"cd /; echo 2 >$_CONDOR_SCRATCH_DIR/s; echo 3 >$TMPDIR/.t; echo 4 >$TMPDIR/log; echo 5; sleep 2 >&- 2>&- &": {
			"copy": "A", "c": "B", "old": "", "link": "1\n", "s": "2\n", ".t": "3\n", "log": "5\n", "log.1": "4\n",
		},
		"shell = echo 1 >h; echo 2 >t; echo 3; echo 4 >&2\noutput = /o/log\nerror = /e/log\ntransfer_output_remaps = \"h = /h/$(Process); t = /t/$(Process)\"": {
			"h/0": "1\n", "t/0": "2\n", "o/log": "3\n", "e/log": "4\n",
		},
		"shell = mkdir x y; echo 1 >x/h; echo 2 >y/h\ntransfer_output_files = x/h, y/h":                                       {"h": "1\n", "h.1": "2\n"},
		"shell = cp sub/e sub/f\ntransfer_input_files = sub/e\ntransfer_output_files = sub/f\npreserve_relative_paths = true": {"sub/f": "E"},
	} {
		f, dir, err := read(t, text+"\nqueue", map[string]string{"a": "A", "b": "B", "c": "C", "sub/e": "E"})
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := runLast(t, f, dir, Options{}); !maps.Equal(got, want) {
			t.Errorf("%s\nkept %q, want %q", text, got, want)
		}
	}
}

func TestTheRightProgramGetsTheRightFiles(t *testing.T) {
	outside := filepath.Join(t.TempDir(), "sum")
	type files = map[string]string
	var many []string
	for i := range 450 {
		many = append(many, filepath.Join(filepath.Dir(outside), fmt.Sprint("in", i)))
		check(t, os.WriteFile(many[i], nil, 0o600))
	}
	for _, c := range []struct {
		name, text string
		env        []string
		want       files
	}{
		{"an = in the executable's name", "executable = m=1.sh\nenvironment = a.b=c", nil, files{"ran": "mine\n"}},
		{"an executable among the inputs", "executable = sum\ntransfer_executable = false\ntransfer_input_files = sum", nil, files{"ran": "mine\n"}},
		{"a script that finds its files by its path", "executable = moves\ntransfer_input_files = sum", nil, files{"ran": "mine\n"}},
		{"a script that signals its group", "shell = trap : TERM; echo 1; kill 0; echo 2\noutput = o", nil, files{"o": "1\n2\n"}},
		{"a secret input", "shell = stat -c %a proxy sum >m\ntransfer_input_files = proxy, sum", nil, files{"m": "600\n755\n"}},
		{"a shell with its own PATH", "shell = echo $PATH >p\nenvironment = PATH=/nowhere", nil, files{"p": "/nowhere\n"}},
		{"the task's PATH", "shell = echo $PATH >p\nenvironment = PATH=/other", []string{"PATH=/nowhere"}, files{"p": "/nowhere\n"}},
		{
			"variables that a shell has a use for", "executable = /usr/bin/printenv\ntransfer_executable = false\noutput = o\nenvironment = a=file\n" +
				"arguments = a name top out pt.min OPTIND TMPDIR _tess_top", strings.Fields("a=1 name=2 top=3 out=4 pt.min=5 OPTIND=6 TMPDIR=/tmp _tess_top=8"),
			files{"o": "1\n2\n3\n4\n5\n6\n/tmp\n8\n"},
		},
		{
			"the numbers in a retry", "executable = sum\nqueue\nexecutable =\nshell = head -2 $_CONDOR_JOB_AD >ad; echo $TESS_TASK >>ad", nil,
			files{"ad": "ClusterId = 17\nProcId = 0\n18\n"},
		},
		{
			"a folder after a file in it", "shell = echo cards/* >l\npreserve_relative_paths = true\ntransfer_input_files = cards/a, cards", nil,
			files{"l": "cards/a cards/b\n"},
		},
		{"a folder that another input has too", "shell = echo cards/* >l\ntransfer_input_files = more/, cards", nil, files{"l": "cards/a cards/b cards/c\n"}},
		{"an input that a retry's file replaces", "shell = cp added l\ntransfer_input_files = more/added", nil, files{"l": "sent"}},
		{
			"a remap in a folder", "shell = mkdir w; printf 1 >r; printf 2 >w/r; printf 3 >w/s; printf 4 >w/t\ntransfer_output_files = r, w\n" +
				`transfer_output_remaps = "w/r = /dev/null; w/s = s; w = v"`, nil, files{"r": "1", "s": "3", "v/t": "4"},
		},
		{"a remap of what is not kept", "shell = printf 1 >r\ntransfer_output_remaps = \"w/r = /dev/null; /r = /dev/null; ../r = x\"", nil, files{"r": "1"}},
		{
			"a remap of one of two namesakes", "shell = mkdir x y; printf 1 >x/h; printf 2 >y/h\ntransfer_output_files = x/h, y/h\n" +
				`transfer_output_remaps = "y/h = z"`, nil, files{"h": "1", "z": "2"},
		},
		{"an absolute output", "shell = printf 1 >" + outside + "\ntransfer_output_files = " + outside, nil, files{"sum": "1"}},
		{"a read-only folder", "shell = mkdir -p o/p; printf 1 >o/p/a; chmod a-w o/p/a; chmod 555 o/p o\ntransfer_output_files = o", nil, files{"o/p/a": "1"}},
		{"an output on another file system", "shell = ln -s /proc/sys/kernel k\ntransfer_output_files = k/ostype", nil, files{"ostype": "Linux\n"}},
		{"many inputs, of which one changes", "shell = printf 1 >>in399\ntransfer_input_files = " + strings.Join(many, ","), nil, files{"in399": "1"}},
		{"more than fits an argument", "shell = echo ${#V149} >n\nenvironment = \"" + manyVariables() + `"`, nil, files{"n": "1000\n"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			const program = "#!/bin/sh\necho mine >ran\n"
			f, dir, err := read(t, c.text+"\nqueue", files{
				"m=1.sh": program, "sum": program, "cards/a": "", "cards/b": "", "more/cards/c": "", "more/added": "input",
				"proxy": "", "moves": "#!/bin/sh\nset -e; cd /; cd \"$(dirname \"$0\")\"; ./sum\n",
			})
			check(t, err)
			check(t, os.Chmod(filepath.Join(dir, "sum"), 0o755))
			check(t, os.Chmod(filepath.Join(dir, "proxy"), 0o600))
			if got, _ := runLast(t, f, dir, Options{Env: c.env}); !maps.Equal(got, c.want) {
				t.Errorf("kept %q, want %q", got, c.want)
			}
		})
	}
}

func manyVariables() (text string) {
	for i := range 150 {
		text += fmt.Sprintf("V%d=%01000d ", i, i)
	}
	return text
}

// Software brings variables too, of which the plan knows nothing.
func TestTheRunnerSetsOnlyItsOwnVariables(t *testing.T) {
	script, err := syntax.NewParser().Parse(strings.NewReader(runner), RunnerPath)
	check(t, err)
	meant := strings.Fields("PATH TESS_TASK TMPDIR TMP TEMP _CONDOR_SCRATCH_DIR _CONDOR_JOB_IWD _CONDOR_JOB_AD")
	syntax.Walk(script, func(node syntax.Node) bool {
		name := "_tess_"
		switch n := node.(type) {
		case *syntax.Assign:
			name = n.Name.Value
		case *syntax.CallExpr:
			if len(n.Args) > 0 && n.Args[0].Lit() == "read" {
				name = n.Args[len(n.Args)-1].Lit()
			}
		case *syntax.WordIter:
			name = n.Name.Value
		}
		if !strings.HasPrefix(name, "_tess_") && !slices.Contains(meant, name) {
			t.Errorf("line %d sets %s", node.Pos().Line(), name)
		}
		return true
	})
}

func TestPlansThatAreInDoubtAreRefused(t *testing.T) {
	for _, c := range []struct {
		text, send string
		image      bool
		want       string
	}{
		{text: "executable = sort\ntransfer_executable = false", want: "job.sub:1: executable"},
		{text: "executable = sort\ntransfer_executable = false", image: true},
		{text: "executable = a\ntransfer_executable = false", send: "a"},
		{text: "shell = :\ntransfer_input_files = d/a", send: "a", want: "would both arrive as a"},
		{text: "shell = :\ntransfer_input_files = d/", send: "a", want: "would both arrive as a"},
		{text: "shell = :\ntransfer_input_files = d, a", send: "a"},
		{text: "shell = :\ntransfer_input_files = d/a\npreserve_relative_paths = true", send: "d"},
	} {
		f, dir, err := read(t, c.text+"\nqueue", map[string]string{"a": "", "d/a": ""})
		check(t, err)
		_, err = f.Plan(dir, Options{Image: c.image, Sent: map[string]string{c.send: filepath.Join(dir, c.send)}})
		if (err != nil) != (c.want != "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// runLast runs a file's last job, and returns what it kept and printed.
func runLast(t *testing.T, f *File, dir string, options Options) (map[string]string, string) {
	t.Helper()
	plan, err := f.Plan(dir, options)
	if err != nil {
		t.Fatal(err)
	}
	job := t.TempDir()
	t.Cleanup(func() {
		check(t, exec.CommandContext(context.WithoutCancel(t.Context()), "chmod", "-R", "u+w", job).Run())
	})
	write(t, job, plan.Data)
	write(t, job, map[string]string{"added": "sent"})
	for name, local := range plan.Send {
		if err := os.MkdirAll(filepath.Dir(filepath.Join(job, name)), 0o755); err != nil {
			t.Fatal(err)
		}
		if out, err := exec.CommandContext(t.Context(), "cp", "-RpT", local, filepath.Join(job, name)).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	check(t, exec.CommandContext(t.Context(), "chmod", "-R", "a+rX", job).Run()) // as sent files arrive
	// The job runs in task 18, which is the second retry of 17.
	command := append(Command(), Retried(Command(), Retried(Command(), plan.Scripts[len(plan.Scripts)-1:], 17), 17)...)
	cmd, stderr := exec.CommandContext(t.Context(), command[0], command[1:]...), &strings.Builder{}
	cmd.Dir, cmd.Stderr, cmd.SysProcAttr = job, stderr, &syscall.SysProcAttr{Setpgid: true}
	cmd.Env = slices.Concat([]string{"PATH=/usr/bin:/bin", "TESS_TASK=18", "TESS_JOB=1", "TESS_CORES=1"}, options.Env)
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("stdout %q, stderr %q, %v", out, stderr, err)
	}
	got, kept := map[string]string{}, os.DirFS(filepath.Join(job, Output))
	err = fs.WalkDir(kept, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := fs.ReadFile(kept, name)
		got[name] = string(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return got, string(out)
}
