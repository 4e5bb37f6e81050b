package condor

import (
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"example.org/tess/internal/syntax/units"
)

func write(t *testing.T, dir string, files map[string]string) {
	t.Helper()
	for name, text := range files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

func read(t *testing.T, text string, files map[string]string) (*File, string, error) {
	t.Helper()
	dir := t.TempDir()
	write(t, dir, files)
	write(t, dir, map[string]string{"job.sub": text})
	f, err := Read(filepath.Join(dir, "job.sub"), dir)
	return f, dir, err
}

func TestQueueFormsAndMacros(t *testing.T) {
	files := map[string]string{
		"d/b.dat": "", "d/a.dat": "", "d/c.dat/x": "", "rows": "\ufeff1, x y\r\n\r\n# no\r\n2 z\r\n", "more": "extra = 9\n",
	}
	for text, want := range map[string]string{
		"arguments = $(Process)\nqueue 2*2 - 1":                                                              "0|1|2",
		"arguments = $(Item) $(Step) $(ItemIndex)\nQueue 2 in (p, q)":                                        "p,0,0|p,1,0|q,0,1|q,1,1",
		"arguments = $(v)\nqueue v in [1::2] a b c d":                                                        "b|d",
		"arguments = $(v)\nqueue v in [-1:] (\n a\n b\n)":                                                    "b",
		"arguments = $(f) $Fn(f)\nqueue f matching files d/*.dat":                                            "d/a.dat,a|d/b.dat,b",
		"arguments = $(f)\nqueue f matching dirs d/*":                                                        "d/c.dat/",
		"arguments = $(f)\nqueue f matching ./d/[!a].dat */none d/../d/a* d/{a,b}.dat":                       "./d/b.dat|./d/c.dat/|d/../d/a.dat",
		"arguments = a \\\n\nrequest_cpus = 2\nqueue":                                                        "a",
		"e =\nb = $(b:7) 3\np = a/.rc\nargs = $(e:d) $(b) $Fn(p) $INT(-3) $INT(08)\nqueue":                   "d,7,3,.rc,-3,8",
		"arguments = $(rest) $(n)\nqueue n,rest from rows":                                                   "x,y,1|no,#|z,2",
		"queue arguments from (\n -a 1\n -b\n)":                                                              "-a,1|-b",
		"arguments = a\nqueue\narguments = $(arguments) \\\n b$(ProcId)\nqueue":                              "a|a,b1",
		"n = $(Process) * 10 + 1\narguments = $INT(n,%03d)\nqueue 2":                                         "001|011",
		"include : more\nif defined extra\nv = $(extra)\nelse\nv = 0\nendif\narguments = $(v) $(w:7)\nqueue": "9,7",
		`arguments = "one ""two"" 'it''s here' '' $(DOLLAR)(x)"` + "\nqueue":                                 `one,"two",it's here,,$(x)`,
		`arguments = one \"two\" 'three'` + "\nqueue":                                                        `one,"two",'three'`,
	} {
		f, _, err := read(t, "executable = x\n"+text, files)
		if err != nil {
			t.Errorf("%q: %v", text, err)
			continue
		}
		var got []string
		for _, job := range f.Jobs {
			got = append(got, strings.Join(job.args, ","))
		}
		if strings.Join(got, "|") != want {
			t.Errorf("%q gave %q, want %s", text, got, want)
		}
	}
}

func TestSameResultHoweverSaved(t *testing.T) {
	const text = "initialdir = /\nexecutable = /bin/x\nrequest_memory = 2 GB\nrequest_disk = 1024\nrequest_cpus = 2\nqueue v in (\na\nb\n)\n"
	var first []Job
	for _, saved := range []string{text, "\ufeff" + strings.ReplaceAll(text, "\n", " \r\n\r\n\t")} {
		f, _, err := read(t, saved, nil)
		if err != nil {
			t.Fatal(err)
		}
		if j := f.Jobs[1]; j.Memory != 2*units.GiB || j.Disk != units.MiB || j.Cores != 2 {
			t.Errorf("got %+v", j)
		}
		if first != nil && !reflect.DeepEqual(first, f.Jobs) {
			t.Errorf("got %+v, want %+v", f.Jobs, first)
		}
		first = f.Jobs
	}
}

func TestRefusalsNameTheCause(t *testing.T) {
	for text, wants := range map[string][]string{
		"rank = Memory\nperiodic_remove = true\nqueue":    {"job.sub:2: rank: not supported", "job.sub:3: periodic_remove"},
		"request_memroy = 1\nqueue":                       {"did you mean request_memory?"},
		"universe = docker\n+Project = 1\nqueue":          {"universe: docker is not supported", "+Project"},
		"requirements = Memory > 5\nqueue":                {"Memory > 5 is not supported"},
		"arguments = $(nope) \nqueue":                     {"$(nope): not defined"},
		"arguments = $$(Memory)\nqueue":                   {"$$(Memory): not supported"},
		"a = $(b)$(b)\nb = $(a)\narguments = $(a)\nqueue": {"refer to itself"},
		"include : job.sub":                               {"include itself"},
		"queue from seq 3 |":                              {"save it to a file"},
		"queue 99999999999999999999":                      {"limit of 1000000"},
		"queue matching *.none":                           {"nothing matches"},
		"":                                                {"queues no jobs"},
	} {
		_, _, err := read(t, "executable = x\n"+text, nil)
		for _, want := range wants {
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%q: got %v, want %s", text, err, want)
			}
		}
	}
}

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
	if got, out := runLast(t, f, dir); out != "one" || !maps.Equal(got, want) {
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
		"shell = echo 1 >a; echo 2 >b\ntransfer_output_remaps = \"a = b; b = a\"":                                             {"a": "2\n", "b": "1\n"},
		"shell = mkdir x y; echo 1 >x/h; echo 2 >y/h\ntransfer_output_files = x/h, y/h":                                       {"h": "1\n", "h.1": "2\n"},
		"shell = cp sub/e sub/f\ntransfer_input_files = sub/e\ntransfer_output_files = sub/f\npreserve_relative_paths = true": {"sub/f": "E"},
	} {
		f, dir, err := read(t, text+"\nqueue", map[string]string{"a": "A", "b": "B", "c": "C", "sub/e": "E"})
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := runLast(t, f, dir); !maps.Equal(got, want) {
			t.Errorf("%s\nkept %q, want %q", text, got, want)
		}
	}
}

// runLast runs a file's last job, and returns what it kept and printed.
func runLast(t *testing.T, f *File, dir string) (map[string]string, string) {
	t.Helper()
	plan, err := f.Plan(dir)
	if err != nil {
		t.Fatal(err)
	}
	job := t.TempDir()
	write(t, job, map[string]string{RunnerPath: Runner, "added": ""})
	for name, local := range plan.Send {
		if err := os.MkdirAll(filepath.Dir(filepath.Join(job, name)), 0o755); err != nil {
			t.Fatal(err)
		}
		if out, err := exec.CommandContext(t.Context(), "cp", "-Rp", local, filepath.Join(job, name)).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	cmd := exec.CommandContext(t.Context(), "sh", RunnerPath, plan.Scripts[len(plan.Scripts)-1])
	cmd.Dir, cmd.Env = job, append(os.Environ(), "TESS_TASK=17", "TESS_JOB=1", "TESS_CORES=1")
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("stdout %q, %v", out, err)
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
