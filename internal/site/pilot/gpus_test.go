package pilot_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

// gpuGrid starts a grid without pilots, on a machine with four fake devices, whose files are numbered backwards.
// The batch system has given the second and the fourth, which are nvidia2 and nvidia0.
func gpuGrid(t *testing.T) *gridtest.Grid {
	g, dir := startGrid(t, 0), t.TempDir()
	if said, _, _ := g.Try("pilot", "--check", "--any-user", "--dir", t.TempDir()); !strings.Contains(said, "IPC namespaces") {
		t.Skip("this machine cannot isolate jobs")
	}
	var cards strings.Builder
	for minor := 3; minor >= 0; minor-- {
		fmt.Fprintf(&cards, "<gpu><uuid>GPU-%d-x</uuid><minor_number>%[1]d</minor_number></gpu>", minor)
		g.Write(dir, fmt.Sprint("nvidia", minor), nil)
	}
	for name, content := range map[string]string{
		"nvidiactl": "", "nvidia-uvm": "", "libcuda.so.580": "driver\n",
		"nvidia-smi": "#!/bin/sh\necho '<nvidia_smi_log>" + cards.String() + "</nvidia_smi_log>'",
	} {
		must(t, os.WriteFile(dir+"/"+name, []byte(content), 0o755))
	}
	must(t, os.Symlink("libcuda.so.580", dir+"/libcuda.so.1"))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	t.Setenv("LD_LIBRARY_PATH", dir)
	t.Setenv("TESS_GPU_DEV", dir)
	t.Setenv("CUDA_VISIBLE_DEVICES", "1,GPU-0")
	return g
}

// showGPUs prints a job's devices, and the driver that it would load. It needs nothing but a shell.
const showGPUs = `IFS=:; for d in $LD_LIBRARY_PATH; do [ -e $d/libcuda.so.1 ] && read found <$d/libcuda.so.1; done; cd /dev; echo $CUDA_VISIBLE_DEVICES nvidia* $found`

func TestAJobSeesOnlyItsOwnGPUs(t *testing.T) {
	g := gpuGrid(t)
	startPilot(t, g, "plain")
	both := g.Run("submit", "--gpus", "2", "--", "sh", "-c", showGPUs)
	g.Eventually("why names the lack", func() bool {
		return strings.Contains(g.Run("why", both+".0"), "1 of 1 pilots have too few GPUs (it needs 2)")
	})
	if shown := g.Run("show", both); !strings.Contains(shown, "2 GPUs") {
		t.Errorf("shown as %s", shown)
	}
	startPilot(t, g, "lender", "--gpus", "auto", "--tag", "lender")
	g.Run("wait", both)
	g.Write(g.Work, "task.yaml", []byte("gpus: 1\nenv: {CUDA_VISIBLE_DEVICES: '0,1', LD_LIBRARY_PATH: /opt}\n"))
	const one = "GPU-2-x nvidia-uvm nvidia2 nvidiactl driver"
	for task, want := range map[string]string{
		both: "GPU-2-x,GPU-0-x nvidia-uvm nvidia0 nvidia2 nvidiactl driver",
		g.Run("submit", "--wait", "--file", "task.yaml", "--", "sh", "-c", showGPUs): one,
		g.Run("submit", "--wait", "--require", "lender", "--", "sh", "-c", showGPUs): "nvidia*",
	} {
		if got := g.Run("logs", "--stdout", task); got != want {
			t.Errorf("task %s saw %q, not %q", task, got, want)
		}
	}
	g.Write(g.Work, "job.sub", []byte("shell = test -e /dev/nvidia2\nrequest_gpus = 1\nqueue\n"))
	g.Run("submit", "--wait", "--condor", "job.sub")
}

func TestTwoJobsNeverHoldOneGPU(t *testing.T) {
	g := gpuGrid(t)
	startPilot(t, g, "lender", "--gpus", "2", "--slots", "6")
	const jobs = 10
	task := g.Run("submit", "--wait", "--count", fmt.Sprint(jobs), "--gpus", "1", "--", "sh", "-c",
		`from=$(date +%s%N); sleep 0.2; echo $from $(date +%s%N) $CUDA_VISIBLE_DEVICES /dev/nvidia?`)
	held := map[string][][2]int64{}
	for job := range jobs {
		var from, to int64
		var id, file string
		_, err := fmt.Sscanln(g.Run("logs", "--stdout", fmt.Sprint(task, ".", job)), &from, &to, &id, &file)
		must(t, err)
		if id != "GPU-"+strings.TrimPrefix(file, "/dev/nvidia")+"-x" {
			t.Errorf("job %d was given %s and saw %s", job, id, file)
		}
		for _, other := range held[file] {
			if from < other[1] && other[0] < to {
				t.Errorf("job %d shared %s", job, file)
			}
		}
		held[file] = append(held[file], [2]int64{from, to})
	}
}

func TestAJobInAnImageHasItsGPU(t *testing.T) {
	if _, err := exec.LookPath("apptainer"); err != nil {
		t.Skip("apptainer is not on PATH")
	}
	g := gpuGrid(t)
	startPilot(t, g, "lender", "--gpus", "auto")
	build := exec.CommandContext(t.Context(), "sh", "-ec", `mkdir -p root/etc root/dev root/proc root/tmp; cp -L --parents /bin/sh $(ldd /bin/sh | grep -o '/[^ ]*') root
		HOME=$PWD apptainer --silent build --sandbox built root
		echo 'export LD_LIBRARY_PATH=/own' >built/.singularity.d/env/90-environment.sh`)
	build.Dir = g.Work
	must(t, build.Run())
	for _, c := range []struct{ image, env, kept string }{
		{"root", "A=1", ""}, {"built", "A=1", "/own"}, {"root", "LD_LIBRARY_PATH=/task", "/task"}, {"built", "LD_LIBRARY_PATH=/task", "/task"},
	} {
		task := g.Run("submit", "--wait", "--gpus", "1", "--image", c.image, "--env", c.env, "--", "/bin/sh", "-c", showGPUs+"; echo $LD_LIBRARY_PATH")
		got, search, _ := strings.Cut(g.Run("logs", "--stdout", task), "\n")
		if got != "GPU-2-x nvidia-uvm nvidia2 nvidiactl driver" || !strings.HasPrefix(search, c.kept) {
			t.Errorf("%v saw %q, and would look in %q", c, got, search)
		}
	}
}

func TestAPilotLendsOnlyTheGPUsThatItWasGiven(t *testing.T) {
	g := gpuGrid(t)
	for _, c := range []struct{ given, flags, want string }{
		{"0,1,2", "2", "2 of its GPUs"},
		{"", "auto", "lending no GPUs"},
		{"NoDevFiles", "auto", "lending no GPUs"},
		{"3", "2", "names 1, not 2"},
		{"4", "auto", "not one of the 4 devices"},
		{"GPU-", "auto", "not one of the 4 devices"},
		{"0,GPU-3", "auto", "names GPU-3-x twice"},
		{"MIG-1", "auto", "only whole devices"},
		{"0", "all", "neither auto nor a whole number"},
		{"0", "1 --no-namespaces", "cannot keep a job from another's devices"},
	} {
		t.Setenv("CUDA_VISIBLE_DEVICES", c.given)
		out, said, _ := g.Try(append([]string{"pilot", "--check", "--any-user", "--dir", t.TempDir(), "--gpus"}, strings.Fields(c.flags)...)...)
		if !strings.Contains(out+said, c.want) {
			t.Errorf("--gpus %s, given %q: %s%s", c.flags, c.given, out, said)
		}
	}
}
