package job

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/earlier"
	"example.org/tess/internal/site/sandbox"
)

// smallTree makes a root file system with a shell, a few tools and a file that the host lacks.
const smallTree = `set -e; mkdir -p tree/bin tree/etc tree/.singularity.d/env
for tool in sh cat sleep ls; do
	path=$(command -v $tool); cp -L $path tree/bin/
	for lib in $(ldd $path | grep -o '/[^ ]*'); do cp -L --parents $lib tree; done
done
echo inside > tree/marker; echo 'export FROM_IMAGE=yes MINE=lost THEIRS=lost OMP_NUM_THREADS=16 TMPDIR=/scratch' > tree/.singularity.d/env/90-environment.sh
apptainer --silent build image.sif tree; apptainer --silent build --sandbox folder tree; tar -C folder -cf image.tar .
tar -C tree --exclude .singularity.d -cf bare.tar .; ln -s "$1" tree/site; tar -C tree -cf partial.tar .; rm tree/site
cp -a tree linked; mv linked/.singularity.d/env linked/etc/env; ln -s /etc/env linked/.singularity.d/env; tar -C linked -cf linked.tar .
echo 'export FROM_IMAGE=$TESS_JOB MINE=lost OMP_NUM_THREADS=16' >folder/.singularity.d/env/setup.sh; tar -C folder -cf late.tar .; rm folder/.singularity.d/env/setup.sh`

func TestImagesWithRealApptainer(t *testing.T) {
	apptainer, err := exec.LookPath("apptainer")
	if err != nil {
		t.Skip("needs apptainer")
	}
	dir, shared := t.TempDir(), t.TempDir()
	must(t, os.WriteFile(shared+"/lib", []byte("shared\n"), 0o644))
	build := exec.Command("sh", "-c", smallTree, "sh", shared)
	build.Dir, build.Env = dir, append(os.Environ(), "HOME="+dir)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	m := newMachine(t, func(box *sandbox.Config, cfg *Config) {
		box.Mounts, cfg.SoftwareBytes = []string{shared}, 1<<30
		cfg.Apptainer, _ = filepath.EvalSymlinks(apptainer)
	})
	if err := m.runner.cfg.Sandboxes.Isolation(); err != nil {
		t.Skip(err)
	}
	for _, name := range []string{"image.sif", "bare.tar", "partial.tar"} {
		data, err := os.ReadFile(filepath.Join(dir, name))
		must(t, err)
		b := shell(`for d in /tmp /var/tmp /dev/shm $TMPDIR; do echo $d >$d/x; cat $d/x; done`)
		b.Image = m.input(name, string(data))
		m.run(b).gives(map[string]string{"stdout": "/tmp\n/var/tmp\n/dev/shm\n/job/tmp\n", "stderr": ""})
		stays := staying(m, "echo $n >out")
		stays.Image = b.GetImage()
		m.run(stays).gives(map[string]string{"out": "1\n2\n"})
	}
	partial, err := os.ReadFile(dir + "/partial.tar")
	must(t, err)
	kept := shell("cat $1/lib", shared)
	kept.Image, kept.Reuse = m.input("partial.tar", string(partial)), &api.Reuse{KeepSteps: true}
	if m.storing(kept); !m.run(kept).GetUsage().GetVetted() {
		t.Error("Apptainer's own mounts keep a job from being reused")
	}
	for _, script := range []string{"cat /site/current/lib", "cd /site/current; cat lib", "[ -e /site/current/lib ]"} { // bugs 8438 and 8571
		must(t, exec.CommandContext(t.Context(), "sh", "-ec", "cd $0; mkdir -p a b; touch a/lib; ln -sfn a current; sleep 0.05", shared).Run())
		kept.Program.Command = shell(script).GetProgram().GetCommand()
		a := m.runner.NewAttempt(kept, Options{})
		if o := m.finish(a); !o.GetUsage().GetVetted() || !earlier.SameSite(a.reusing.site.given) {
			t.Errorf("%s cannot be reused: %v", script, o.Report)
		}
		if must(t, exec.CommandContext(t.Context(), "ln", "-sfn", "b", shared+"/current").Run()); earlier.SameSite(a.reusing.site.given) {
			t.Errorf("%s would be reused, though the link leads elsewhere", script)
		}
	}
	told := shell("echo $FROM_IMAGE $MINE $TESS_JOB $TMPDIR")
	told.Image, told.Program.Env = m.input("partial.tar", string(partial)), map[string]string{"MINE": "kept"}
	m.run(told).gives(map[string]string{"stdout": "yes kept 3 /job/tmp\n"})
	linked, err := os.ReadFile(dir + "/linked.tar")
	must(t, err)
	told.Image = m.input("linked.tar", string(linked))
	m.run(told).gives(map[string]string{"stdout": "yes kept 3 /job/tmp\n"})
	listed := shell("echo /job/in/*/*")
	listed.Image = told.GetImage()
	m.run(listed).gives(map[string]string{"stdout": "/job/in/*/*\n"})
	late, err := os.ReadFile(dir + "/late.tar")
	must(t, err)
	told = shell(`echo $FROM_IMAGE "$MINE" $OMP_NUM_THREADS`)
	told.Image, told.Program.Env = m.input("late.tar", string(late)), map[string]string{"MINE": "it's $x `y`\n~", "NONE": ""}
	m.run(told).gives(map[string]string{"stdout": "3 it's $x `y`\n~ 2\n", "stderr": ""})
	for _, name := range []string{"image.sif", "image.tar"} {
		data, err := os.ReadFile(filepath.Join(dir, name))
		must(t, err)
		image := m.input(name, string(data))
		b := shell(`cat /marker "$1" sent `+shared+`/lib > out; echo $FROM_IMAGE $MINE $TESS_JOB $HOME $TMPDIR "$2"; echo > /marker || echo sealed`, "{input}", "$x `y`")
		b.Image, b.Bundle, b.Inputs = image, m.bundle(map[string]string{"sent": "sent\n"}), append(b.Inputs, m.input("a", "data\n"))
		b.Program.Outputs, b.Program.Env = []string{"out"}, map[string]string{"MINE": "$kept"}
		m.run(b).gives(map[string]string{"out": "inside\ndata\nsent\nshared\n", "stdout": "yes $kept 3 /job/home /job/tmp $x `y`\nsealed\n"})

		b = streaming(shell(`cat "$1"`, "{input}"), api.StreamAs_STREAM_AS_FILE, m.input("a", "streamed"))
		b.Image = image
		m.run(b).gives(map[string]string{"stdout": "streamed"})

		for _, env := range []map[string]string{nil, {"PATH": "/bin"}} {
			b = shell("")
			b.Image, b.Bundle = image, m.bundle(map[string]string{"run.sh": "#!/bin/sh\necho $THEIRS $OMP_NUM_THREADS ${LD_LIBRARY_PATH%%:*} ${PATH%%:*}"})
			b.Software = &api.Shown{Path: "/opt/env", Tree: m.tree(map[string]string{"bin/": ""}), Env: map[string]string{"THEIRS": "kept", "LD_LIBRARY_PATH": "/opt/env/lib"}}
			b.Program.Command, b.Program.Env = []string{"run.sh"}, env
			m.run(b).gives(map[string]string{"stdout": "kept 2 /opt/env/lib /opt/env/bin\n"})
		}

		b = shell("echo $OMP_NUM_THREADS $MKL_NUM_THREADS [$MINE] $TMPDIR")
		b.Image, b.Program.Env = image, map[string]string{"OMP_NUM_THREADS": "", "MINE": "", "TMPDIR": "/tmp"}
		m.run(b).gives(map[string]string{"stdout": "16 2 [] /tmp\n"})

		b = saving(counter, 600)
		b.Image = image
		m.reclaim(b, "cue", time.Minute).ends(reclaimedOutcome, "reclaimed")
		if o := m.reclaim(b, "cue", time.Minute); o.GetUsage().GetSaves() != 2 { // the one that it loaded is stored again
			t.Errorf("SIGTERM and exit 85 did not cross Apptainer: %v", o.Report)
		}
		// It is still starting, though Apptainer catches every signal.
		b = saving(`sleep 1; echo >out`, 0.1)
		b.Image = image
		patience := m.runner.cfg.StartTime
		m.runner.cfg.StartTime = time.Hour
		m.run(b).gives(map[string]string{"out": "\n"})
		m.runner.cfg.StartTime = patience

		b = staying(m, `echo $n $(cat /marker "$input") >out`)
		b.Image = image
		m.run(b).gives(map[string]string{"out": "1 inside A\n2 inside B\n"})
		if n := m.reads[image.GetFile().GetId()]; n != 1 {
			t.Errorf("%s was fetched %d times", name, n)
		}
	}
	b := shell("true")
	b.Image = m.input("image.sif", "not an image")
	m.run(b).ends(failed, "cannot unpack the image")
}
