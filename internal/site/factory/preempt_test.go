package factory

import (
	"strings"
	"testing"

	"example.org/tess/internal/site/factory/backend/peertest"
)

// Slurm signals every process. The program saves only then, and a child that had taken the signal would shorten its sum.
func TestTheSaveThatAnswersARealPreemptionIsKeptWhole(t *testing.T) {
	cluster := peertest.Slurm(t, 1)
	s := newSite(t, cluster.Dir, "backend: slurm\nmax_cores: 1\npilot: {cores: 1, memory: 1GiB, time: 2h, idle: 2s, notice: 15s}\nslurm: {partition: low}", cluster.Command)
	task := s.Run("submit", "--memory", "100MB", "--checkpoint", "state", "--save-every", "1h", "--", "sh", "-c", `
[ ! -e state ] || exec cat state
trap 'asked=1' TERM; n=0; sum=0; echo ready >&2
until [ $asked ]; do one=$(sleep 0.3 && echo 1); n=$((n+1)); sum=$((sum+one)); done
echo "short by $((n-sum))" >state; exit 85`)
	s.start()
	s.Eventually("the job to run", func() bool { log, _, _ := s.Try("logs", "--stderr", task); return strings.Contains(log, "ready") })
	s.check(cluster.Command("sbatch", "--partition=high", "--cpus-per-task=16", "--output=/dev/null", "--wrap=true").Run())
	s.Run("wait", task, "--timeout", "2m")
	if got := s.Run("logs", "--stdout", task); got != "short by 0" {
		t.Errorf("it printed %q:\n%s", got, s.Run("show", task))
	}
}
