package condor

import (
	"os"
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
		"d/b.dat": "", "d/a.dat": "", "d/c.dat/x": "", "rows": "\ufeff1, x y\r\n# no\r\n2 z\r\n\r\n", "more": "extra = 9\n",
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
		f.Jobs[0].place, f.Jobs[1].place = "", ""
		if first != nil && !reflect.DeepEqual(first, f.Jobs) {
			t.Errorf("got %+v, want %+v", f.Jobs, first)
		}
		first = f.Jobs
	}
}

func TestRefusalsNameTheCause(t *testing.T) {
	for text, wants := range map[string][]string{
		"rank = Memory\nperiodic_remove = true\nqueue":     {"job.sub:2: rank: not supported", "job.sub:3: periodic_remove"},
		"request_memroy = 1\nqueue":                        {"did you mean request_memory?"},
		"universe = docker\n+Project = 1\nqueue":           {"universe: docker is not supported", "+Project"},
		"requirements = Memory > 5\nqueue":                 {"Memory > 5 is not supported"},
		"arguments = $(nope) \nqueue":                      {"$(nope): not defined"},
		"arguments = $$(Memory)\nqueue":                    {"$$(Memory): not supported"},
		"a = $(b)$(b)\nb = $(a)\narguments = $(a)\nqueue":  {"refer to itself"},
		"include : job.sub":                                {"include itself"},
		"queue from seq 3 |":                               {"save it to a file"},
		"queue 99999999999999999999":                       {"limit of 1000000"},
		"transfer_output_remaps = \"a = b; b = a\"\nqueue": {"job.sub:2", "move a again"},
		"queue matching *.none":                            {"nothing matches"},
		"":                                                 {"queues no jobs"},
	} {
		_, _, err := read(t, "executable = x\n"+text, nil)
		for _, want := range wants {
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%q: got %v, want %s", text, err, want)
			}
		}
	}
}

func TestALongListIsNotTakenForALoop(t *testing.T) {
	f, _, err := read(t, "executable = x\nd = parts\narguments ="+strings.Repeat(" $(d)/a", 5000)+"\nqueue", nil)
	if err != nil || len(f.Jobs[0].args) != 5000 {
		t.Fatal(err)
	}
}

func TestPathsLeadWhereTheyDoForHTCondor(t *testing.T) {
	_, top, _ := read(t, "", map[string]string{"far/run/job.sub": "executable = x\ninitialdir = ../lib\ncontainer_image = i.sif\nqueue", "far/lib/a": "", "lib/a": ""})
	check(t, os.Symlink("far/run", top+"/run"))
	f, err := Read(top+"/run/job.sub", top+"/run")
	check(t, err)
	if j := f.Jobs[0]; !sameFile(j.dir, top+"/far/lib") || j.Image != j.dir+"/i.sif" {
		t.Errorf("initialdir is %s, and the image %s", j.dir, j.Image)
	}
}
