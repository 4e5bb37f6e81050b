// Package slurmtest runs a real one-node Slurm for a test.
package slurmtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"example.org/tess/internal/platform/node/nodetest"
)

// Cluster has 16 CPUs and the partitions main, low and high. High preempts low with 20 s of grace.
type Cluster struct {
	Dir    string // that the cluster's user can write
	script string
}

// Start skips the test unless TESS_TEST_SLURM is set, since Slurm may have to be installed. It sets SLURM_CONF.
func Start(t *testing.T) *Cluster {
	t.Helper()
	if os.Getenv("TESS_TEST_SLURM") == "" {
		t.Skip("set TESS_TEST_SLURM=1 to test against a real Slurm, which peers/slurm.sh installs if need be")
	}
	_, here, _, _ := runtime.Caller(0)
	top, err := os.MkdirTemp("", "tess-slurm-")
	if err != nil {
		t.Fatal(err)
	}
	if err := os.Chmod(top, 0o755); err != nil { // for munge
		t.Fatal(err)
	}
	c := &Cluster{filepath.Join(top, "work"), filepath.Join(here, "../../../../../../peers/slurm.sh")}
	up := exec.Command("bash", c.script, "up", top, "16")
	up.Env = append(os.Environ(), "PEER_PORT="+strconv.Itoa(nodetest.FreePorts(t, 2)), `PEER_CONFIG=PreemptType=preempt/partition_prio
PreemptMode=CANCEL
PartitionName=low Nodes=ALL PriorityTier=1 GraceTime=20 State=UP
PartitionName=high Nodes=ALL PriorityTier=10 State=UP`)
	if out, err := up.CombinedOutput(); err != nil {
		t.Fatalf("start Slurm: %v\n%s", err, out)
	}
	t.Cleanup(func() {
		if out, err := exec.Command("bash", c.script, "down", top).CombinedOutput(); err != nil {
			t.Errorf("stop Slurm: %v\n%s", err, out)
		}
		_ = os.RemoveAll(top)
	})
	t.Setenv("SLURM_CONF", filepath.Join(top, "slurm.conf"))
	return c
}

// Command runs argv as the cluster's user, in the very process that it starts.
func (c *Cluster) Command(argv ...string) *exec.Cmd {
	return exec.Command("bash", append([]string{c.script, "run", filepath.Dir(c.Dir)}, argv...)...)
}

// Crash kills the controller, and starts one that remembers no job.
func (c *Cluster) Crash(t *testing.T) {
	t.Helper()
	const script = `pid=$(cat "$0/../slurmctld.pid"); kill -KILL "$pid"
while grep -qs slurmctld "/proc/$pid/cmdline"; do sleep 0.05; done
exec slurmctld -c -f "$SLURM_CONF"`
	if out, err := c.Command("sh", "-ec", script, c.Dir).CombinedOutput(); err != nil {
		t.Fatalf("crash the controller: %v\n%s", err, out)
	}
}
