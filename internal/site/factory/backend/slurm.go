package backend

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/tess/internal/syntax/cmdline"
	"example.org/tess/internal/syntax/units"
)

// SlurmConfig is the slurm section of a site's file.
type SlurmConfig struct {
	Account   string         `yaml:"account"`   // the account to charge
	Partition string         `yaml:"partition"` // the partition to submit to
	QOS       string         `yaml:"qos"`       // the quality of service to ask for
	MinTime   units.Duration `yaml:"min_time"`  // lets backfill shorten a pilot to this time
	Nodes     NodeRange      `yaml:"nodes"`     // asks for jobs of this many whole nodes, as in `8-256`, with a pilot on each
	Options   []string       `yaml:"options"`   // more arguments for `sbatch`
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
	slurmStep = `trap : TERM
srun --cpus-per-task="$SLURM_CPUS_PER_TASK" --export=ALL`
	slurmLauncher = slurmStep + " --ntasks=1"
)

// sbatch is the command that submits a job of some shape.
func (s Slurm) sbatch(name, log string, shape ...string) []string {
	argv := slices.Concat([]string{"sbatch"}, shape, []string{"--cpus-per-task=" + strconv.Itoa(s.Cores), "--time=" + minutes(s.Time),
		"--no-requeue", "--chdir=/", "--output=" + slurmPath(log)})
	for _, option := range []struct {
		format string
		amount int64
	}{{"--mem=%dM", mebibytes(s.Memory)}, {"--tmp=%dM", mebibytes(s.neededDisk())}, {"--gres=gpu:%d", int64(s.GPUs)}} {
		if option.amount > 0 {
			argv = append(argv, fmt.Sprintf(option.format, option.amount))
		}
	}
	if s.MinTime > 0 {
		argv = append(argv, "--time-min="+minutes(s.MinTime.Std()))
	}
	// The name comes last, so that no option can hide a pilot from List.
	return slices.Concat(argv, flag("account", s.Account), flag("partition", s.Partition), flag("qos", s.QOS), s.Options, flag("job-name", name))
}

func slurmPath(path string) string { return strings.ReplaceAll(path, "%", "%%") }

// flag is an option, if it has a value.
func flag(name, value string) []string {
	if value == "" {
		return nil
	}
	return []string{"--" + name + "=" + value}
}

// Start implements Backend.
func (s Slurm) Start(ctx context.Context, name string) error {
	return s.submit(ctx, s.script(name, slurmPreamble, slurmLauncher), name, s.Log(name), "--nodes=1", "--ntasks=1")
}

func (s Slurm) submit(ctx context.Context, script, name, log string, shape ...string) error {
	if s.neededDisk() > 0 {
		// Nodes have no TmpDisk unless the site has written it down, and Slurm then refuses any --tmp.
		sizes, err := s.nodes(ctx, "%d", "--exact")
		if err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
		s.OwnScratch = !slices.ContainsFunc(sizes, func(size string) bool { return size != "0" })
	}
	if _, err := run(ctx, script, nil, s.sbatch(name, log, shape...)...); err != nil {
		return fmt.Errorf("sbatch: %w", err)
	}
	return nil
}

// nodes returns sinfo's lines for the partitions to which pilots go.
func (s Slurm) nodes(ctx context.Context, format string, args ...string) (lines []string, err error) {
	named := flag("partition", s.option("p", "partition"))
	out, err := s.ask(ctx, "sinfo", slices.Concat(named, args, []string{"--noheader", "--format=%P " + format})...)
	for line := range strings.Lines(out) {
		partition, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		if strings.HasSuffix(partition, "*") || named != nil && rest != "" && partition != "CLUSTER:" {
			lines = append(lines, rest)
		}
	}
	return lines, err
}

// option is the value that sbatch takes for one of its options.
func (s Slurm) option(letter, name string) string {
	value := os.Getenv("SBATCH_" + strings.ToUpper(name))
	spelling := regexp.MustCompile("^(?:-" + letter + "|--" + strings.TrimSuffix(name, "s") + "s?(?:=|$))(.*)")
	argv := append(s.sbatch("", ""), "")
	for i, arg := range argv {
		if m := spelling.FindStringSubmatch(arg); m != nil {
			value = cmp.Or(m[1], argv[i+1])
		}
	}
	return value
}

// ask runs a command at the clusters to which pilots go, without the variables that would narrow what it sees.
func (s Slurm) ask(ctx context.Context, command string, args ...string) (string, error) {
	argv := []string{"env"}
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, strings.ToUpper(command)+"_") {
			argv = append(argv, "-u", name)
		}
	}
	out, err := run(ctx, "", []string{"SLURM_TIME_FORMAT=%s"}, slices.Concat(argv, []string{command}, flag("clusters", s.option("M", "clusters")), args)...)
	if err != nil {
		return "", fmt.Errorf("%s: %w", command, err)
	}
	return out, nil
}

// List implements Backend. It is the only truth: a job that sbatch acknowledged can vanish in a controller's crash.
func (s Slurm) List(ctx context.Context) (pilots []Pilot, err error) {
	out, err := s.ask(ctx, "squeue", "--noheader", "--me", "--all", "--states=all", "--format=%i %T %j %r|%D")
	ended := []string{"BOOT_FAIL", "CANCELLED", "COMPLETED", "DEADLINE", "FAILED", "NODE_FAIL", "OUT_OF_MEMORY", "PREEMPTED", "TIMEOUT"}
	for line := range strings.Lines(out) {
		line, count, _ := strings.Cut(line, "|")
		f := strings.Fields(line)
		if len(f) < 3 || !strings.HasPrefix(f[2], s.Prefix) || slices.Contains(ended, f[1]) {
			continue
		}
		p := Pilot{Name: f[2], ID: f[0], State: Pending}
		if f[1] == "RUNNING" || f[1] == "COMPLETING" {
			p.State = Running
		} else if slices.Contains([]string{"SUSPENDED", "STOPPED", "SIGNALING", "RESIZING", "STAGE_OUT"}, f[1]) {
			p.State, p.Waits = Running, "Slurm gives it the state "+f[1]
		} else if reason := strings.Join(f[3:], " "); lasting(reason) {
			p.Stuck = "Slurm holds it for the reason " + reason
			p.MayStart = s.MinTime > 0 && reason == "PartitionTimeLimit" // when backfill shortens it
		} else {
			p.Waits = "Slurm gives the reason " + reason
		}
		pilots = append(pilots, onEachNode(p, strings.TrimSpace(count), p.State == Running)...)
	}
	return pilots, err
}

// lasting reports whether one of Slurm's reasons for a pending job is about the job, a hold or a used-up allocation, and not about what else runs.
func lasting(reason string) bool {
	return !strings.Contains(reason, "RunMinutes") && slices.ContainsFunc([]string{
		"Partition", "PerJob", "PerNode", "MaxMemPerLimit", "QOSMin", "BadConstraints", "Invalid", "NotAllowed", "NeverSatisfied", "Held", "held", "Hold",
		"Minutes", "GrpWall",
	}, func(word string) bool { return strings.Contains(reason, word) })
}

// Stop implements Backend. It goes by the name, since a controller that has lost its state reuses ids.
func (s Slurm) Stop(ctx context.Context, p Pilot) error {
	name := p.Name
	if p.Allocation != "" {
		name = p.ID
	}
	_, err := s.ask(ctx, "scancel", "--quiet", "--name="+name)
	return err
}

// Lag implements Backend.
func (Slurm) Lag() time.Duration { return 0 }

// Describe implements Backend.
func (s Slurm) Describe(name string) string {
	return fed(s.sbatch(name, s.Log(name), "--nodes=1", "--ntasks=1"), s.redacted().script(name, slurmPreamble, slurmLauncher))
}

// fed shows a command with its standard input.
func fed(argv []string, script string) string {
	return cmdline.Join(argv) + " <<'SCRIPT'\n" + script + "SCRIPT\n"
}
