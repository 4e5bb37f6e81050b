package backend

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/factory/backend/peertest"
	"example.org/tess/internal/syntax/units"
)

const (
	token   = "tessjoin1.secret"
	awkward = `it's "$(touch x)" ; *`

	// fakePilot notes its token and arguments, and runs until it is told to end or gets notice.
	fakePilot = `#!/bin/sh
PATH=/usr/bin:/bin
notes=$(dirname "$0")/$5
trap 'echo > "$notes.noticed"; exit' TERM
{ cat "${3#@}"; printf '%s\n' "$@" "end=$SLURM_JOB_END_TIME" "gpus=$CUDA_VISIBLE_DEVICES"; } > "$notes.new"
mv "$notes.new" "$notes.began"
while [ -d "$(dirname "$0")" ] && [ ! -e "$notes.quit" ]; do sleep 0.05 & wait $!; done
`
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func newJob(t *testing.T, dir string) Job {
	job := Job{Prefix: "tess-a-", Logs: dir, Program: dir + "/fake pilot", Args: []string{awkward}, Token: token, Cores: 2, Memory: 1 << 30, Time: time.Hour}
	check(t, os.WriteFile(job.Program, []byte(fakePilot), 0o755))
	return job
}

func awaitFile(t *testing.T, path string) string {
	var text []byte
	waittest.Until(t, path, func() (ok bool) { text, _ = os.ReadFile(path); return len(text) > 0 })
	return string(text)
}

// conforms is what every back end must do. Each call goes to a new one, as after a restart.
func conforms(t *testing.T, job Job, open func(Job) Backend) {
	other := job
	other.Prefix = "tess-b-"
	awaitRunning := func(job Job, want ...string) (pilots []Pilot) {
		t.Helper()
		waittest.Until(t, "exactly these to run: "+strings.Join(want, " "), func() bool {
			var err error
			pilots, err = open(job).List(t.Context())
			check(t, err)
			slices.SortFunc(pilots, func(a, b Pilot) int { return strings.Compare(a.Name, b.Name) })
			return slices.EqualFunc(pilots, want, func(p Pilot, name string) bool { return p.Name == name && p.State == Running })
		})
		return pilots
	}
	notes := func(name string) string { return filepath.Join(filepath.Dir(job.Program), name) }
	if text := open(job).Describe("tess-a-1"); strings.Contains(text, token) || !strings.Contains(text, "tess-a-1") {
		t.Errorf("the description has the token, or lacks the name:\n%s", text)
	}
	awaitRunning(job)
	check(t, open(job).Start(t.Context(), "tess-a-1"), open(job).Start(t.Context(), "tess-a-2"), open(other).Start(t.Context(), "tess-b-1"))
	if pilots, err := open(job).List(t.Context()); open(job).Lag() == 0 && len(pilots) != 2 {
		t.Fatalf("with no lag, %d of 2 pilots are listed at once: %v", len(pilots), err)
	}
	pilots := awaitRunning(job, "tess-a-1", "tess-a-2")
	began := awaitFile(t, notes("tess-a-1.began"))
	if !strings.HasPrefix(began, token+"\n") || strings.Count(began, token) != 1 || !strings.Contains(began, "\n--slots\n2\n") || !strings.Contains(began, "\n"+awkward+"\n") {
		t.Fatalf("the pilot's token and arguments were:\n%s", began)
	}
	check(t, open(job).Stop(t.Context(), pilots[0]))
	awaitFile(t, notes("tess-a-1.noticed"))
	awaitRunning(job, "tess-a-2")
	check(t, open(job).Stop(t.Context(), pilots[0]), os.WriteFile(notes("tess-a-2.quit"), nil, 0o644))
	awaitRunning(job)
	check(t, open(other).Stop(t.Context(), awaitRunning(other, "tess-b-1")[0]))
	awaitRunning(other)
}

func TestLocal(t *testing.T) {
	conforms(t, newJob(t, t.TempDir()), func(job Job) Backend { return Local{job} })
}

func TestCommands(t *testing.T) {
	cfg := CommandsConfig{
		Start: `cat > "$TESS_LOG.sh"; (sh "$TESS_LOG.sh" & echo "$TESS_PILOT Running $!" > "$TESS_LOG.job"; wait; echo "$TESS_PILOT ended" > "$TESS_LOG.job") > "$TESS_LOG" 2>&1 &`,
		List:  `printf 'NAME STATE\r\n\n'; find "$(dirname "$TESS_LOG")" -name '*.job' -exec cat {} +`,
		Stop:  `grep -q ended "$TESS_LOG.job" || kill "$TESS_ID"`,
		Lag:   units.Duration(time.Minute),
	}
	job := newJob(t, t.TempDir())
	conforms(t, job, func(job Job) Backend { return Commands{job, cfg} })

	pilots, err := Commands{job, CommandsConfig{List: "echo tess-a-1 HELD; echo tess-a-2"}}.List(t.Context())
	if err != nil || len(pilots) != 2 || pilots[0].State != Pending || pilots[1].State != Pending {
		t.Errorf("unknown states gave %v, %v", pilots, err)
	}
	if _, err := (Commands{job, CommandsConfig{List: "echo no quorum >&2; exit 3"}}).List(t.Context()); err == nil || !strings.Contains(err.Error(), "no quorum") {
		t.Errorf("a failing list gave %v", err)
	}
}

func TestEC2AgainstAMock(t *testing.T) {
	job, cfg, mock := startMockEC2(t)
	conforms(t, job, func(job Job) Backend {
		e, err := NewEC2(t.Context(), job, cfg, 0.25)
		check(t, err)
		return e
	})
	if notes := awaitFile(t, mock.bin+"/shutdown.notes"); strings.Count(notes, "-h +60\n") != 3 || !strings.Contains(notes, "-h now\n") {
		t.Errorf("instances must power off when their time is up and when their pilot ends, and ran shutdown with:\n%s", notes)
	}

	e, err := NewEC2(t.Context(), job, cfg, 0.25)
	check(t, err, os.WriteFile(mock.bin+"/cloud-init", []byte("#!/bin/sh\necho $INDEX\n"), 0o755))
	if started, err := e.StartBatch(t.Context(), "tess-a-3", 5); len(started) != 2 || err != nil {
		t.Fatalf("with room for 2 of 5, one call started %v: %v", started, err)
	}
	pilots, err := e.List(t.Context())
	check(t, err)
	if len(pilots) != 2 {
		t.Fatalf("the batch is listed as %v", pilots)
	}
	for i, p := range pilots {
		awaitFile(t, filepath.Join(filepath.Dir(job.Program), Members("tess-a-3", 2)[i]+".began"))
		check(t, e.Stop(t.Context(), p))
		if p.Name != Members("tess-a-3", 2)[i] {
			t.Errorf("pilot %d of the batch is listed as %s", i, p.Name)
		}
		waittest.Until(t, "it has ended", mock.instances[3+i].ended.Load)
	}
	mock.mu.Lock()
	mock.throttles = true
	mock.mu.Unlock()
	if _, err := e.StartBatch(t.Context(), "tess-a-4", 5); !errors.Is(err, ErrThrottled) {
		t.Errorf("a throttled call gave %v", err)
	}
}

func TestRealSlurm(t *testing.T) {
	cluster := peertest.Slurm(t, 1)
	cluster.Expose("sbatch", "squeue", "scancel", "sinfo")
	t.Setenv("SCANCEL_PARTITION", "high")
	t.Setenv("SQUEUE_PARTITION", "high")
	job := newJob(t, cluster.Dir)
	cfg := SlurmConfig{Account: "physics", Partition: "low", MinTime: units.Duration(10 * time.Minute)}
	conforms(t, job, func(job Job) Backend { return Slurm{job, cfg} })

	s := Slurm{job, cfg}
	s.Disk, s.GPUs = 1<<30, 2 // its nodes declare no TmpDisk
	check(t, s.Start(t.Context(), "tess-a-3"))
	if began := awaitFile(t, cluster.Dir+"/tess-a-3.began"); strings.Contains(began, "end=\n") || !strings.Contains(began, "gpus=0,1\n") {
		t.Errorf("the pilot is not told when its allocation ends, or which GPUs it has:\n%s", began)
	}
	pilots, err := s.List(t.Context())
	check(t, err)
	shown, err := cluster.Command("scontrol", "show", "job", pilots[0].ID).Output()
	for _, want := range []string{"Account=physics", "Partition=low", "TimeLimit=01:00:00", "TimeMin=00:10:00", "NumCPUs=2", "Requeue=0"} {
		if !strings.Contains(string(shown), want) {
			t.Errorf("the job lacks %s (%v):\n%s", want, err, shown)
		}
	}
	check(t, cluster.Command("sbatch", "--partition=high", "--cpus-per-task=16", "--output=/dev/null", "--wrap=true").Run())
	awaitFile(t, cluster.Dir+"/tess-a-3.noticed")
	if log, _ := os.ReadFile(job.Log("tess-a-3")); strings.Contains(string(log), "*** JOB") {
		t.Errorf("the pilot heard of its preemption only when the grace was over:\n%s", log)
	}
	check(t, cluster.Command("scontrol", "update", "PartitionName=main", "MaxTime=5").Run(), Slurm{job, SlurmConfig{Partition: "main"}}.Start(t.Context(), "tess-a-5"))
	waittest.Until(t, "a pilot that is longer than its partition allows is stuck", func() bool {
		pilots, _ := s.List(t.Context())
		return slices.ContainsFunc(pilots, func(p Pilot) bool { return p.Name == "tess-a-5" && strings.Contains(p.Stuck, "PartitionTimeLimit") })
	})
	cfg.Partition = "absent"
	if err := (Slurm{job, cfg}).Start(t.Context(), "tess-a-4"); err == nil || !strings.Contains(err.Error(), "invalid partition") {
		t.Errorf("a bad partition gave %v", err)
	}
}
