// Package peertest runs a real Slurm, HTCondor, ARC or Kubernetes API server on loopback for a test, through the scripts in peers/.
package peertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/syntax/cmdline"
)

// Cluster is one of those systems.
type Cluster struct {
	Dir            string // that the cluster's user can write
	t              *testing.T
	port           int
	source, script string
}

// prepare skips the test unless a variable is set.
func prepare(t *testing.T, system, variable, hint string, ports int) *Cluster {
	t.Helper()
	if os.Getenv(variable) == "" {
		t.Skipf("to test against the real thing, set %s to %s; see peers/%s.sh", variable, hint, system)
	}
	c := &Cluster{t: t, port: nodetest.FreePorts(t, ports)}
	module, err := exec.Command("go", "env", "GOMOD").Output()
	c.check(err)
	top, err := os.MkdirTemp("", "tess-"+system+"-")
	c.check(err)
	t.Cleanup(func() { _ = os.RemoveAll(top) })
	c.check(os.Chmod(top, 0o755)) // for munge
	c.Dir, c.source = filepath.Join(top, "work"), filepath.Dir(string(module))
	c.script = filepath.Join(c.source, "peers", system+".sh")
	return c
}

func (c *Cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) top() string { return filepath.Dir(c.Dir) }

func (c *Cluster) up(env ...string) *Cluster {
	c.t.Helper()
	up := exec.Command("bash", c.script, "up", c.top(), "16")
	up.Env = append(append(os.Environ(), fmt.Sprint("PEER_PORT=", c.port)), env...)
	if out, err := up.CombinedOutput(); err != nil {
		c.t.Fatalf("%s: %v\n%s", up, err, out)
	}
	c.t.Cleanup(c.Stop)
	return c
}

// Stop ends its daemons, if they run.
func (c *Cluster) Stop() {
	down := exec.Command("bash", c.script, "down", c.top())
	if out, err := down.CombinedOutput(); err != nil {
		c.t.Errorf("%s: %v\n%s", down, err, out)
	}
}

// Slurm starts nodes n1, n2 and so on, each with 16 CPUs, two make-believe GPUs and any more settings. They are in the
// partitions main, low and high. High preempts low with 20 s of grace. It sets SLURM_CONF.
func Slurm(t *testing.T, nodes int, settings ...string) *Cluster {
	t.Helper()
	c := prepare(t, "slurm", "TESS_TEST_SLURM", "1, and Slurm is installed if need be", 1+nodes)
	c.check(os.WriteFile(c.top()+"/gres.conf", []byte("Name=gpu File=/dev/null\nName=gpu File=/dev/zero\n"), 0o644))
	t.Setenv("SLURM_CONF", c.top()+"/slurm.conf")
	return c.up("PEER_NODE_CONFIG=Gres=gpu:2 "+strings.Join(settings, " "), fmt.Sprint("PEER_NODES=", nodes), `PEER_CONFIG=PreemptType=preempt/partition_prio
PreemptMode=CANCEL
GresTypes=gpu
PartitionName=low Nodes=ALL PriorityTier=1 GraceTime=20 State=UP
PartitionName=high Nodes=ALL PriorityTier=10 State=UP`)
}

// HTCondor starts a pool with one slot to divide, of 16 CPUs and two make-believe GPUs.
func HTCondor(t *testing.T) *Cluster {
	t.Helper()
	c := prepare(t, "htcondor", "CONDOR_PREFIX", "the folder of HTCondor's bin and sbin", 1)
	return c.up(`PEER_CONFIG=NUM_SLOTS_TYPE_1 = 1
SLOT_TYPE_1 = 100%
SLOT_TYPE_1_PARTITIONABLE = true
CLAIM_WORKLIFE = 0
MACHINE_RESOURCE_GPUs = GPU-a GPU-b
ENVIRONMENT_FOR_AssignedGPUs = CUDA_VISIBLE_DEVICES=/CUDA//
SCHEDD_INTERVAL = 1
UPDATE_INTERVAL = 1
GRIDMANAGER_JOB_PROBE_INTERVAL = 1
GRIDMANAGER_CONTACT_SCHEDD_DELAY = 1
C_GAHP_CONTACT_SCHEDD_DELAY = 1
C_GAHP_LOG = $(LOG)/CGAHPLog
C_GAHP_LOCK = $(LOG)/CGAHPLock
C_GAHP_WORKER_THREAD_LOG = $(LOG)/CGAHPWorkerLog
C_GAHP_WORKER_THREAD_LOCK = $(LOG)/CGAHPWorkerLock`)
}

// Address is that of HTCondor's collector, of ARC, or of the API server.
func (c *Cluster) Address() string { return fmt.Sprint("127.0.0.1:", c.port) }

// Command runs argv as the cluster's user, in the very process that it starts.
func (c *Cluster) Command(argv ...string) *exec.Cmd {
	cmd := exec.Command("bash", append([]string{c.script, "run", c.top()}, argv...)...)
	cmd.Dir = c.Dir
	return cmd
}

// Run returns the output of a Command that must succeed.
func (c *Cluster) Run(argv ...string) string {
	c.t.Helper()
	cmd := c.Command(argv...)
	cmd.Stderr = c.t.Output()
	out, err := cmd.Output()
	c.check(err)
	return strings.TrimSpace(string(out))
}

// Expose puts programs on this process's PATH, to be run as by Command.
func (c *Cluster) Expose(programs ...string) {
	bin := c.t.TempDir()
	for _, name := range programs {
		wrapper := "#!/bin/sh\ncd /; PATH=" + cmdline.Join([]string{os.Getenv("PATH")}) + " exec " + cmdline.Join(c.Command(name).Args) + ` "$@"`
		c.check(os.WriteFile(filepath.Join(bin, name), []byte(wrapper), 0o755))
	}
	c.t.Setenv("PATH", bin+":"+os.Getenv("PATH"))
}

// Crash kills Slurm's controller, and starts one that remembers no job.
func (c *Cluster) Crash(t *testing.T) {
	t.Helper()
	const script = `pid=$(cat "$0/../slurmctld.pid"); kill -KILL "$pid"
while grep -qs slurmctld "/proc/$pid/cmdline"; do sleep 0.05; done
exec slurmctld -c -f "$SLURM_CONF"`
	if out, err := c.Command("sh", "-ec", script, c.Dir).CombinedOutput(); err != nil {
		t.Fatalf("crash the controller: %v\n%s", err, out)
	}
}
