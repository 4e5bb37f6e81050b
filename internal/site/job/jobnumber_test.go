package job

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/site/sandbox"
)

func TestASitesProgramIsToldItsJobsNumberWithReuse(t *testing.T) {
	site := t.TempDir()
	must(t, cmp.Or(os.Chmod(site, 0o755), os.Chmod(filepath.Dir(site), 0o755)))
	m := newTracingMachine(t, func(box *sandbox.Config, _ *Config) { box.Mounts = []string{site} })
	run := func(name string, b *api.Binding) outcome {
		must(t, os.WriteFile(site+"/"+name, []byte(b.Program.Command[2]), 0o644))
		b.Program.Command[2] = "exec sh " + site + "/" + name
		b.Reuse, b.Withheld = &api.Reuse{KeepSteps: true}, []string{api.TaskVariable, api.JobVariable}
		return m.run(b)
	}
	unseen := shell(`printenv TESS_"JOB"`)
	unseen.Program.Env = map[string]string{"TESS_TRACE": "0"}
	for name, c := range map[string]struct {
		b    *api.Binding
		want string
	}{
		"prints":   {shell("echo $TESS_JOB"), "3\n"},
		"fails":    {shell("echo $((TESS_JOB + 1))"), "4\n"},
		"stays":    {staying(m, "echo $job | tee out"), "started\n3\n3\n"},
		"untraced": {unseen, "3\n"},
	} {
		if o := run(name, c.b); o.files["stdout"] != c.want || o.GetUsage().GetVetted() {
			t.Errorf("%s: it printed %q, and reports %v", name, o.files["stdout"], o.Report)
		}
	}
	if o := run("plain", shell("ls -l "+site)); !o.GetUsage().GetVetted() {
		t.Errorf("a program that does not name the number reports %v", o.Report)
	}
	must(t, os.WriteFile(site+"/direct", []byte("#!/bin/sh\necho $TESS_JOB"), 0o755))
	if got := run("starts", shell("cd "+site+"; sh direct")).files["stdout"]; got != "3\n" {
		t.Errorf("a program that another starts printed %q", got)
	}
	if got := run("lenient", shell(`printf %d "$(printenv TESS_"JOB")"; true`)).files["stdout"]; got != "3" {
		t.Errorf("a program that builds the name, and reads it as atoi does, got %q", got)
	}
	got := run("builds", shell(`printenv TESS_"JOB"`)).files["stdout"]
	bugtest.Shows(t, got != "3\n", "2531: a program that builds the name is not told the number", got)
}
