//go:build linux

package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/logs"
	"example.org/tess/internal/site/cloud"
	"example.org/tess/internal/site/fence"
	"example.org/tess/internal/site/pilot"
	"example.org/tess/internal/syntax/units"
)

// interruptNotice is what a pilot takes to hand its jobs back after Ctrl-C.
const interruptNotice = 2 * time.Second

type pilotFlags struct {
	pilot.Config
	join                string
	slots               uint32
	memory, disk        units.Size
	lifetime            time.Duration
	cloud, cloudAddress string
	check               bool
}

func newPilotCommand() *cobra.Command {
	o := &pilotFlags{Config: pilot.Config{Notice: 30 * time.Second, IdleExit: 10 * time.Minute, KeepInputs: 6 * time.Hour}}
	if keep, err := time.ParseDuration(os.Getenv("TESS_KEEP_INPUTS")); err == nil {
		o.KeepInputs = keep
	}
	if keep, err := units.ParseSize(os.Getenv("TESS_KEEP_DISK")); err == nil {
		o.KeepBytes = int64(keep)
	}
	cmd := &cobra.Command{
		Use:   "pilot --join TOKEN",
		Short: "Lend this machine to the grid",
		Long: `Lend this machine to the grid. The pilot only ever calls out.

SIGTERM is notice: the pilot takes no more work, has its jobs save, hands them back and exits within --notice.
SIGINT does the same within 2s. Under Slurm it also leaves before SLURM_JOB_END_TIME.`,
		Args: cobra.NoArgs,
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return runPilot(cmd, o, *asJSON) }
	f := cmd.Flags()
	f.StringVar(&o.join, "join", "", "a site's `token` from 'tess admin token issue', or @FILE, which keeps it out of the process list")
	f.StringVar(&o.Dir, "dir", "", "the `folder` in which to make one for the jobs, best on a local disk; pilots may share it (default: TMPDIR)")
	f.StringVar(&o.Name, "name", "", "a `name` that is unique within the site (default: the host's, the process id and random letters)")
	f.Uint32Var(&o.slots, "slots", 0, "the `cores` to lend (default: all that this process may use)")
	f.StringVar(&o.GPUs, "gpus", "", "lend `N` of the GPUs that CUDA_VISIBLE_DEVICES names, or all of them with auto (default: none)")
	f.Var(&o.memory, "memory", "the memory to lend (default: 95% of what this process may use)")
	f.Var(&o.disk, "disk", "the disk space to lend (default: 80% of what is free in --dir)")
	f.StringArrayVar(&o.Tags, "tag", nil, "a `tag` that jobs can ask for with --require; may repeat")
	f.StringArrayVar(&o.Mounts, "mount", nil, "a `path` to show to jobs, whole and read-only; may repeat")
	f.StringArrayVar(&o.Hide, "hide", nil, "a `path` that no --mount may show; a folder that holds --dir is covered instead; may repeat")
	f.BoolVar(&o.NeverMounted, "never-mounted", false, "allow a --dir or a token on a shared file system, since no pilot of this account, on any machine, mounts them")
	f.StringArrayVar(&o.CVMFS, "cvmfs", nil, "a `repository` under /cvmfs to offer, or REPOSITORY=FOLDER if it is mounted elsewhere; may repeat")
	f.BoolVar(&o.Reclaimable, "reclaimable", true, "the machine may be taken back at any time; say false for one that stays, to attract jobs that cannot save")
	f.BoolVar(&o.AnyUser, "any-user", false, "run even if the machine forbids the namespaces that keep jobs apart; any job can then read the site's token, and other users' jobs")
	f.StringVar(&o.FallbackUser, "fallback-user", "", "if the machine cannot isolate jobs, serve only this `user`, whose jobs can then read the site's token")
	f.BoolVar(&o.NoNamespaces, "no-namespaces", false, "do not isolate jobs; one can then read all that the pilot can, and get round to a cloud's metadata service")
	f.BoolVar(&o.NoFuse, "no-fuse", false, "do not use FUSE, as if the machine had none; the inputs of --stream=file are then copied whole")
	f.BoolVar(&o.NoTracing, "no-tracing", false, "do not trace jobs; a stray signal or a brief fault of the disk may then go unseen")
	f.Func("bar", "an IP `address`, with or without a port, that jobs must not connect to, or a range such as 10.0.0.0/8, which also leaves them only TCP; may repeat", func(text string) error {
		barred, err := fence.ParseRange(text)
		o.Barred = append(o.Barred, barred)
		return err
	})
	f.Func("network", "the `reach` of jobs: open, or grid-only for nothing but their inputs and their own processes (default: open)", func(text string) error {
		if o.GridOnly = text == "grid-only"; !o.GridOnly && text != "open" {
			return errors.New("it must be open or grid-only")
		}
		return nil
	})
	f.BoolVar(&o.PinCores, "pin-cores", false, "hold each job to as many processors as it has cores")
	f.BoolVar(&o.Unguarded, "allow-unguarded", false, "run even if the machine cannot trace jobs or keep them from a cloud's metadata service, and do both where it can")
	f.BoolVar(&o.Unbarred, "lend-metadata", false, "let jobs reach the cloud's metadata service, and so the machine's credentials")
	f.Var((*units.Duration)(&o.Notice), "notice", "how long the machine stays after SIGTERM")
	f.Var((*units.Duration)(&o.lifetime), "lifetime", "leave before this much time has passed (default: no limit)")
	f.Var((*units.Duration)(&o.IdleExit), "idle-exit", "leave after this long with no work; 0 is never")
	f.Var((*units.Duration)(&o.KeepInputs), "keep-inputs", "keep an input this long for later jobs, in lent disk space that is not in use; TESS_KEEP_INPUTS sets the default")
	f.Var((*units.Size)(&o.KeepBytes), "keep-disk", "drop the inputs that no job uses once all inputs take this much; TESS_KEEP_DISK sets the default (default: 20GB for each slot)")
	f.StringVar(&o.Apptainer, "apptainer", "", "the `program` that runs jobs' images (default: apptainer on PATH, or in the bin of a --mount)")
	f.StringVar(&o.cloud, "cloud", "", "watch the metadata service of this `vendor` for notice: aws, gcp or azure (default: none)")
	f.StringVar(&o.cloudAddress, "cloud-address", "", "that service's `URL` (default: the vendor's usual one)")
	f.BoolVar(&o.check, "check", false, "say whether this machine will do, and exit; with --join, also whether it reaches the grid")
	f.StringVar(&o.Proxy, "proxy", "", "an HTTP proxy's `URL`, for all outgoing connections (default: HTTPS_PROXY)")
	return cmd
}

func runPilot(cmd *cobra.Command, o *pilotFlags, asJSON bool) error {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGTERM, syscall.SIGINT)
	defer signal.Stop(signals)
	logs.GuardDefault()
	if o.join == "" && !o.check {
		return usagef("a pilot needs --join, with its site's token")
	}
	cfg, err := o.config()
	if err != nil {
		return err
	}
	p, err := pilot.New(cfg)
	if err != nil {
		return err
	}
	defer p.Close()
	if o.check {
		return printCheck(cmd, p.Check(cmd.Context()), asJSON)
	}
	if cmd.Context().Err() != nil {
		return nil //nolint:nilerr // told to leave before it had begun
	}

	// The pilot's own work is small beside its jobs', and idle threads cost each wake-up.
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), max(2, p.Cores()/4)))
	ctx, cancel := context.WithCancel(context.WithoutCancel(cmd.Context()))
	defer cancel()
	go func() {
		for {
			select {
			case sig := <-signals:
				notice := cfg.Notice
				if sig == syscall.SIGINT {
					notice = min(notice, interruptNotice)
				}
				p.LeaveBy(time.Now().Add(notice), sig.String())
			case <-ctx.Done():
				return
			}
		}
	}()
	return p.Run(ctx)
}

func printCheck(cmd *cobra.Command, findings []pilot.Finding, asJSON bool) (verdict error) {
	for _, f := range findings {
		if f.Status == pilot.Bad {
			verdict = errors.New("this machine will not do")
		}
		if !asJSON {
			fmt.Fprintf(cmd.OutOrStdout(), "%-8s %-10s %s\n", f.Status, f.What, f.Detail)
		} else if err := printJSON(cmd.OutOrStdout(), f); err != nil {
			return err
		}
	}
	return verdict
}

func (o *pilotFlags) config() (cfg pilot.Config, err error) {
	cfg = o.Config
	cfg.Dir = cmp.Or(cfg.Dir, os.TempDir())
	cfg.Lend = &api.Resources{Cores: o.slots, MemoryBytes: int64(o.memory), DiskBytes: int64(o.disk)}
	if o.join != "" {
		if cfg.Invitation, err = auth.ReadInvitation(o.join); err != nil {
			return cfg, err
		}
		cfg.Invitation.Matchmakers = append(cfg.Invitation.Matchmakers, strings.Fields(os.Getenv("TESS_FACTORY_MATCHMAKERS"))...)
	}
	if path, ok := strings.CutPrefix(o.join, "@"); ok {
		cfg.Hide, cfg.TokenFile = append(cfg.Hide, path), path
	}
	cfg.Elsewhere = filepath.SplitList(os.Getenv("TESS_FACTORY_PATHS"))
	cfg.Crew = os.Getenv("TESS_CREW")
	if price, err := strconv.ParseFloat(os.Getenv("TESS_FACTORY_PRICE"), 64); err == nil {
		cfg.PerHour = &price
	}
	if o.cloud != "" || o.cloudAddress != "" {
		if cfg.Cloud, err = cloud.New(o.cloud, o.cloudAddress); err != nil {
			return cfg, usagef("--cloud: %w", err)
		}
	}
	host, _ := os.Hostname() // the rest will do
	host, _, _ = strings.Cut(host, ".")
	// Containers on one host may share its name and their process ids.
	cfg.Name = cmp.Or(cfg.Name, fmt.Sprintf("%.44s-%d-%.5s", cmp.Or(host, "pilot"), os.Getpid(), strings.ToLower(rand.Text())))
	if o.lifetime > 0 {
		cfg.End = time.Now().Add(o.lifetime)
	}
	if seconds, err := strconv.ParseInt(os.Getenv("SLURM_JOB_END_TIME"), 10, 64); err == nil {
		if end := time.Unix(seconds, 0); cfg.End.IsZero() || end.Before(cfg.End) {
			cfg.End = end
		}
	}
	return cfg, nil
}
