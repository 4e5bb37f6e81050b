package backend

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/tess/internal/syntax/cmdline"
	"example.org/tess/internal/syntax/units"
)

// SlurmConfig is the slurm section of a site's file.
type SlurmConfig struct {
	Account   string         `yaml:"account"`
	Partition string         `yaml:"partition"`
	QOS       string         `yaml:"qos"`
	MinTime   units.Duration `yaml:"min_time"` // lets backfill shorten a pilot to this
	Options   []string       `yaml:"options"`  // more arguments for sbatch
}

// Slurm runs each pilot as a one-node job that has the pilot's name.
type Slurm struct {
	Job
	SlurmConfig
}

const (
	// Backfill may have shortened the job, and Slurm before 23.02 does not say so in the environment.
	slurmPreamble = `: "${SLURM_JOB_END_TIME:=$(SLURM_TIME_FORMAT=%s scontrol show job "$SLURM_JOB_ID" | sed -n 's/.* EndTime=\([0-9][0-9]*\).*/\1/p')}"
export SLURM_JOB_END_TIME`
	// Slurm sends the first signal of a preemption to job steps only, so the pilot must be one.
	slurmLauncher = `trap : TERM
srun --ntasks=1 --cpus-per-task="$SLURM_CPUS_PER_TASK" --export=ALL`
)

func (s Slurm) sbatch(name string) []string {
	argv := []string{"sbatch", "--nodes=1", "--ntasks=1", "--cpus-per-task=" + strconv.Itoa(s.Cores), "--time=" + minutes(s.Time),
		"--no-requeue", "--chdir=/", "--output=" + strings.ReplaceAll(s.Log(name), "%", "%%")}
	if s.Memory > 0 {
		argv = append(argv, fmt.Sprintf("--mem=%dM", (s.Memory+1<<20-1)>>20))
	}
	if s.MinTime > 0 {
		argv = append(argv, "--time-min="+minutes(s.MinTime.Std()))
	}
	for _, option := range [][2]string{{"--account=", s.Account}, {"--partition=", s.Partition}, {"--qos=", s.QOS}} {
		if option[1] != "" {
			argv = append(argv, option[0]+option[1])
		}
	}
	// The name comes last, so that no option can hide a pilot from List.
	return append(append(argv, s.Options...), "--job-name="+name)
}

// Start implements Backend.
func (s Slurm) Start(ctx context.Context, name string) error {
	if _, err := run(ctx, s.script(name, slurmPreamble, slurmLauncher), nil, s.sbatch(name)...); err != nil {
		return fmt.Errorf("sbatch: %w", err)
	}
	return nil
}

// List implements Backend. It is the only truth: a job that sbatch acknowledged can vanish in a controller's crash.
func (s Slurm) List(ctx context.Context) (pilots []Pilot, err error) {
	argv := []string{"env"}
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "SQUEUE_") { // each could hide pilots
			argv = append(argv, "-u", name)
		}
	}
	out, err := run(ctx, "", nil, append(argv, "squeue", "--noheader", "--me", "--all", "--states=all", "--format=%i %T %j %r")...)
	if err != nil {
		return nil, fmt.Errorf("squeue: %w", err)
	}
	ended := []string{"BOOT_FAIL", "CANCELLED", "COMPLETED", "DEADLINE", "FAILED", "NODE_FAIL", "OUT_OF_MEMORY", "PREEMPTED", "TIMEOUT"}
	for line := range strings.Lines(out) {
		f := strings.Fields(line)
		if len(f) < 3 || !strings.HasPrefix(f[2], s.Prefix) || slices.Contains(ended, f[1]) {
			continue
		}
		p := Pilot{Name: f[2], ID: f[0], State: Pending}
		if f[1] == "RUNNING" || f[1] == "COMPLETING" {
			p.State = Running
		} else if reason := strings.Join(f[3:], " "); lasting(reason) {
			p.Stuck = "Slurm holds it for the reason " + reason
			p.MayStart = s.MinTime > 0 && reason == "PartitionTimeLimit" // when backfill shortens it
		}
		pilots = append(pilots, p)
	}
	return pilots, nil
}

// lasting reports whether one of Slurm's reasons for a pending job is about the job or a hold, and not about what else runs.
func lasting(reason string) bool {
	return slices.ContainsFunc([]string{
		"Partition", "PerJob", "PerNode", "MaxMemPerLimit", "QOSMin", "BadConstraints", "Invalid", "NotAllowed", "NeverSatisfied", "Held", "held",
	}, func(word string) bool { return strings.Contains(reason, word) })
}

// Stop implements Backend. It goes by the name, since a controller that has lost its state reuses ids.
func (s Slurm) Stop(ctx context.Context, p Pilot) error {
	if _, err := run(ctx, "", nil, "scancel", "--quiet", "--name="+p.Name); err != nil {
		return fmt.Errorf("scancel: %w", err)
	}
	return nil
}

// Lag implements Backend.
func (Slurm) Lag() time.Duration { return 0 }

// Describe implements Backend.
func (s Slurm) Describe(name string) string {
	return cmdline.Join(s.sbatch(name)) + " <<'SCRIPT'\n" + s.redacted().script(name, slurmPreamble, slurmLauncher) + "SCRIPT\n"
}
