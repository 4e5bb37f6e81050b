package job

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/plan"
	"example.org/tess/internal/site/sandbox"
)

const failed = api.Outcome_OUTCOME_FAILED

func TestPlaceholders(t *testing.T) {
	b := &api.Binding{
		Id: &api.AttemptID{Job: 3}, Dataset: "mu", Labels: map[string]string{"syst": "{job}"}, Args: []string{"j{job}"},
		Inputs:  []*api.Input{{File: &api.File{Path: "a/{job}.root"}}, {File: &api.File{Path: "it's; b"}}},
		Program: &api.Program{Command: []string{"{inputs}", "-i={inputs}", "cat {inputs} >{dataset}", "{syst}", "{other}", "{slice}/{slices}"}},
	}
	want := []string{"a/{job}.root", "it's; b", "-i=a/{job}.root", "-i=it's; b", `cat a/{job}.root "it's; b" >mu`, "{job}", "{other}", "0/1", "j3"}
	if got, err := plan.FirstCommand(b); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q\nwant %q", got, want)
	}
}

func TestFileNamesStayTextInAShellScript(t *testing.T) {
	m := newMachine(t)
	b := shell(`cat {input} "{input}" '{input}'; echo "$(cat {input} "{input}") it's" \"$(cat {input})`)
	b.Inputs = append(b.Inputs, m.input("a b;'\"$(echo x) `echo y` \\*\n.root", "x"))
	m.run(b).gives(map[string]string{"stdout": "xxxxx it's \"x\n", "stderr": ""})
}

func TestEnvironment(t *testing.T) {
	m := newMachine(t)
	b := shell(`echo $TESS_TASK $TESS_JOB $TESS_ATTEMPT $TESS_CORES $OMP_NUM_THREADS $MKL_NUM_THREADS $MINE; ls -A $HOME $TMPDIR | wc -l; env | grep -c -e USER -e GOPATH -e SHLVL=2 || true`)
	b.Program.Env = map[string]string{"MINE": "x", "MKL_NUM_THREADS": "1"}
	m.run(b).gives(map[string]string{"stdout": "17 3 1 2 2 1 x\n3\n0\n", "stderr": ""})
}

func TestInputsKeepTheirNames(t *testing.T) {
	for name, plain := range map[string]bool{"namespaces": false, "plain": true} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, func(box *sandbox.Config, _ *Config) { box.NoNamespaces = plain })
			b := shell(`for f; do basename "$f"; cat "$f"; done`, "{inputs}")
			b.Inputs = []*api.Input{m.input("x/a b.root", "1\n"), m.input("y/a b.root", "2\n"), m.input("empty", "")}
			m.run(b).gives(map[string]string{"stdout": "a b.root\n1\na b.root\n2\nempty\n"})
		})
	}
}

func TestStepsAreCleanAndMergedInOrder(t *testing.T) {
	m := newMachine(t)
	b := shell(`ls $TMPDIR; touch $TMPDIR/x; mkdir sub; ./tag.sh "$1" $2 >> sub/out; rm tag.sh; head -c 100000 /dev/zero > big; echo step`, "{input}", "{slice}/{slices}")
	b.Bundle = m.bundle(map[string]string{"tag.sh": "#!/bin/sh\necho $(cat $1) $2"})
	b.Inputs = []*api.Input{m.input("a", "A"), m.input("b", "B")}
	b.Program.Slices, b.Program.Outputs = 2, []string{"sub/*", "big"}
	b.Program.Merge = []string{"sh", "-c", "cat {parts} > {output}"}
	m.run(b).gives(map[string]string{
		"sub/out": "A 0/2\nA 1/2\nB 0/2\nB 1/2\n", "big": string(make([]byte, 400000)), "stdout": strings.Repeat("step\n", 4),
	})

	b.Program.Slices, b.Program.Outputs, b.Program.Merge, b.Program.KeepSteps = 1, []string{"sub"}, nil, true
	m.run(b).gives(map[string]string{"step-0/sub/out": "A 0/1\n", "step-1/sub/out": "B 0/1\n"})
	if n := m.reads[b.GetBundle().GetFile().GetId()]; n != 1 {
		t.Errorf("the bundle was fetched %d times", n)
	}

	b.Program.Merge = []string{"true"}
	m.run(b).ends(failed, "merge of sub/out: the program wrote no output")
}

func TestOutputs(t *testing.T) {
	m := newMachine(t)
	run := func(script string, outputs ...string) outcome {
		b := shell(script)
		b.Program.Outputs, b.Bundle = outputs, m.bundle(map[string]string{"sent.txt": "sent", "edited.txt": "old"})
		return m.run(b)
	}
	run("printf a > a.txt; printf new > edited.txt", "*.txt", "a.*").gives(map[string]string{"a.txt": "a", "edited.txt": "new"})
	run("printf a > 'a[1]'; mkdir none", "./a[1]", "none/").gives(map[string]string{"a[1]": "a"})
	run("true", "sent.txt").ends(failed, "was sent, and is untouched")
	run("mkdir d; printf a > d/a; ln -s d/a rel; ln -s $PWD/d abs; ln -s ../rel d/up", "rel", "abs").
		gives(map[string]string{"rel": "a", "abs/a": "a", "abs/up": "a"})
	for script, reason := range map[string]string{
		"touch other":                            "wrote no output out (it left other)",
		"ln -s /etc/passwd out":                  "out of the job's directory",
		"ln -s ../home out":                      "out of the job's directory",
		"mkdir out; ln -s /etc out/etc":          "out of the job's directory",
		"ln -s nowhere out":                      "link to nothing",
		"ln -s out out":                          "loop",
		"mkfifo out":                             "not a regular file",
		"mkdir out; touch out/$(printf '\\377')": "UTF-8",
	} {
		run(script, "out").ends(failed, reason)
	}
	run("ln -s /etc d", "d/passwd").ends(failed, "out of the job's directory")
	run("true", "*.txt").ends(failed, "wrote no output")
	run("touch stdout", "*").ends(failed, "may not be named stdout")
	m.settings.MaxOutputBytes = 5
	m.run(saving("truncate -s 1T ckpt/n; exit 85", 600)).ends(failed, "the grid allows")
	run("echo too long > out", "out").ends(failed, "the grid allows")
}

func TestMergeOfATreeIgnoresASentResult(t *testing.T) {
	m := newMachine(t)
	b := shell("cat {inputs} | tee -a {output}")
	b.Program.Result, b.Program.Outputs = "-a b", []string{"-a b"}
	b.Bundle, b.Inputs = m.bundle(map[string]string{"-a b": "stale"}), []*api.Input{m.input("0/x", "1"), m.input("1/x", "2")}
	m.run(b).gives(map[string]string{"-a b": "12"})
}

func TestFailuresKeepTheirLogs(t *testing.T) {
	m := newMachine(t)
	b := shell("echo said; echo why >&2; touch out; exit 7")
	b.Program.Outputs = []string{"out"}
	o := m.run(b)
	o.ends(failed, "exited with code 7: why")
	if o.GetExitCode() != 7 || o.files["stdout"] != "said\n" || o.files["stderr"] != "why\n" {
		t.Errorf("%v %q", o.Report, o.files)
	}
	m.run(shell("kill -SEGV $$")).ends(failed, "SIGSEGV")
	m.run(shell("exit 85")).ends(failed, "code 85")
	b.Program.Command = []string{"analyse"}
	m.run(b).ends(failed, "--send")
	b.Bundle = m.bundle(map[string]string{"../up": ""})
	m.run(b).ends(failed, "cannot unpack")
}

func TestLongLogsKeepBothEnds(t *testing.T) {
	m := newMachine(t)
	m.settings.MaxLogBytes = 100_000
	got := m.run(shell("seq 1000000")).files["stdout"]
	if !strings.HasPrefix(got, "1\n2\n") || !strings.HasSuffix(got, "\n1000000\n") || len(got) != 100_000+len(api.LogCut) {
		t.Errorf("kept %d bytes", len(got))
	}
	if got := m.run(shell("head -c 100000 /dev/zero")).files["stdout"]; got != string(make([]byte, 100_000)) {
		t.Errorf("a log at the limit has %d bytes", len(got))
	}
}

func TestLimits(t *testing.T) {
	m := newMachine(t)
	b := shell("sleep 600")
	b.Needs.TimeS = 0.1
	m.run(b).ends(api.Outcome_OUTCOME_OUT_OF_TIME, "--time")
	b = shell(`x=x; for i in $(seq 25); do x=$x$x; done; sleep 600`)
	b.Needs.Resources.MemoryBytes = 10 << 20
	m.run(b).ends(api.Outcome_OUTCOME_OUT_OF_MEMORY, "--memory")
	b = shell("head -c 3000000 /dev/urandom > $TMPDIR/big; sleep 600")
	b.Needs.Resources.DiskBytes = 1 << 20
	m.run(b).ends(api.Outcome_OUTCOME_OUT_OF_DISK, "--disk")
}

func TestStreamedInputs(t *testing.T) {
	if _, err := exec.LookPath("/usr/bin/curl"); err != nil {
		t.Skip("needs curl")
	}
	m := newMachine(t)
	b := shell(`curl -s -r 2-4 "$1" > out; true`, "{input}")
	b.Program.Stream, b.Program.Outputs, b.Inputs = true, []string{"out"}, []*api.Input{m.input("a", "0123456789")}
	o := m.run(b)
	o.gives(map[string]string{"out": "234"})
	if o.GetUsage().GetReadBytes() != 3 {
		t.Errorf("usage %v", o.GetUsage())
	}
	b.Inputs[0].File.Id = 99
	m.run(b).ends(api.Outcome_OUTCOME_INPUT_UNAVAILABLE, "cannot read a")
}

func TestUnavailableInputFailsTheJob(t *testing.T) {
	m := newMachine(t)
	b := shell("true", "{inputs}")
	b.Inputs = []*api.Input{{File: &api.File{Id: 99, Path: "lost.root", Size: 1}}}
	m.run(b).ends(api.Outcome_OUTCOME_INPUT_UNAVAILABLE, "lost.root")
}
