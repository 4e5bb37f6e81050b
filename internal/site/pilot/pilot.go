// Package pilot lends one machine to the grid: it asks for work, runs what is
// bound to it, stores and reports the results, and leaves in good order.
//
// One goroutine, in loop.go, owns what the pilot holds. Every request to a relay
// is a full statement of that, so a lost, late or repeated message needs no care.
package pilot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/site/cloud"
	"example.org/tess/internal/site/fence"
	"example.org/tess/internal/site/gpu"
	"example.org/tess/internal/site/job"
	"example.org/tess/internal/site/pilot/crew"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
	"example.org/tess/internal/syntax/units"
)

// Config is how a pilot is started.
type Config struct {
	Invitation *api.Invitation
	Proxy      string
	Network    dial.Network
	// Dir is where the pilot works. It makes a folder of its own there, and removes that when it leaves.
	Dir  string
	Name string
	Host string // the machine's name, if not the one that it gives itself
	// Lend is what jobs may use. Zero fields are taken from the machine.
	Lend        *api.Resources
	GPUs        string // how many to lend; see gpu.Find
	Tags        []string
	Mounts      []string
	Hide        []string // from jobs, besides Dir
	Elsewhere   []string // those of Hide that are another machine's, if they are missing
	CVMFS       []string // repositories to offer, as REPO or REPO=FOLDER
	Apptainer   string   // the program that runs images; empty looks for one
	Reclaimable bool
	// KeepInputs is how long an input stays on the machine after its last job.
	KeepInputs time.Duration
	// KeepBytes is how much disk inputs may take before the unused ones go; 0 is KeepBytesPerCore for each core.
	KeepBytes int64
	// AnyUser serves every user even if the machine cannot isolate their jobs.
	AnyUser bool
	// FallbackUser, if set, is the one user who is served in that case. It must be one who may read the site's token.
	FallbackUser string
	// TokenFile is where the invitation was read, if in a file.
	TokenFile string
	// NeverMounted is the site's word that no pilot of this account, on any machine, shows Dir or TokenFile to jobs.
	NeverMounted bool
	// NoNamespaces does without isolation, and so without a fence that holds a job which means to get round it.
	NoNamespaces bool
	// NoTracing behaves as if it forbade ptrace.
	NoTracing bool
	// NoFuse behaves as if it had no FUSE.
	NoFuse bool
	// StandIn is as in sandbox.Config.
	StandIn func(*sandbox.Sandbox) sandbox.Runner
	// Barred is what jobs must not connect to, besides the clouds' metadata services. Unbarred lets them reach those.
	Barred   []fence.Range
	Unbarred bool
	// GridOnly bars everything but their inputs and their own processes. It is off since some jobs read databases, such as
	// those of calibrations. A site that must keep jobs off its network turns it on. See journal/confinement.md.
	GridOnly bool
	// PinCores holds each job to as many processors as it has cores. It is off since a job can then use no idle ones, and the machine
	// needs a processor for each slot. A site whose machines have other users turns it on. See journal/confinement.md.
	PinCores bool
	// Unguarded works even if the machine lets jobs be neither traced nor kept from those services.
	Unguarded bool

	// Notice is how long the machine stays after a notice that names no time.
	Notice time.Duration
	// End, if set, is when the machine goes in any case.
	End time.Time
	// Cloud, if set, is watched for notice.
	Cloud *cloud.Watcher
	// IdleExit, if set, is how long the pilot stays with nothing to do.
	IdleExit time.Duration
	// Crew, if set, is a folder shared with the other pilots of its allocation, with which it stays and leaves.
	Crew string
	// PerHour is what its factory pays for it, if one started it.
	PerHour *float64

	oneJob bool // so Dir holds nothing to keep from it
}

// Pilot is a checked machine, ready to Run.
type Pilot struct {
	crew    *crew.Member
	cfg     Config
	log     *slog.Logger
	folder  *folder
	boxes   *sandbox.Host
	gpus    *gpu.Pool
	cores   coreClaims
	machine *api.Machine
	cvmfs   map[string]string // by repository, its folder
	notice  *notice
	alarm   func(time.Duration, func()) *time.Timer
	health  health
	offers  offers

	uplink      *uplink
	runner      *job.Runner
	caches      *cacheclient.Client
	stores      *storeclient.Client
	outbox      *storeclient.Outbox
	checkpoints *checkpoint.Client
}

// New checks the machine and claims the pilot's folder. The caller must Close it.
func New(cfg Config) (*Pilot, error) {
	folder, err := newFolder(cfg.Dir)
	if err != nil {
		return nil, fmt.Errorf("make the pilot's folder: %w", err)
	}
	p := &Pilot{cfg: cfg, log: slog.With("pilot", cfg.Name), folder: folder, notice: newNotice(), alarm: time.AfterFunc}
	if err := p.inspect(); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// Close removes the pilot's files.
func (p *Pilot) Close() {
	if p.boxes != nil {
		p.boxes.Close()
	}
	p.cores.release()
	p.folder.remove()
}

// Cores is how many the pilot lends.
func (p *Pilot) Cores() int { return int(p.machine.GetTotal().GetCores()) }

// LeaveBy gives notice that the machine goes at t. The earliest time given holds.
func (p *Pilot) LeaveBy(t time.Time, why string) {
	if p.notice.give(t) {
		p.log.Info("leaving", "why", why, "within", time.Until(t).Round(time.Millisecond))
	}
}

// exposure says why the pilot must not work here, if it must not. A job that is not isolated can read whatever
// the pilot's account can, wherever the token came from, so that token must reach no further than the job's own user.
func (p *Pilot) exposure() error {
	why := p.boxes.Isolation()
	if why == nil {
		return p.sharedSecret()
	}
	if claims, _ := auth.Peek(p.cfg.Invitation.GetToken()); p.cfg.AnyUser || p.cfg.FallbackUser != "" || claims.GetOnlyUser() != "" {
		return nil
	}
	return fmt.Errorf("jobs cannot be isolated here (%w), so one could read the site's token and take other users' jobs with it; "+
		"allow user namespaces, or use a token for one user's jobs, from `tess admin token issue site NAME --only-user USER`", why)
}

// Run works until the pilot has left after a notice, or ctx ends, which kills its jobs.
func (p *Pilot) Run(ctx context.Context) error {
	if err := cmp.Or(p.exposure(), errors.Join(p.untraced(), p.unfenced(), p.unpinned())); err != nil {
		return err
	}
	held, release := p.folder.lock.Guard(ctx)
	defer release()
	ctx, cancel := p.notice.until(held)
	defer cancel()
	if !p.cfg.End.IsZero() {
		drain := p.alarm(time.Until(p.cfg.End)-p.drainTime(), func() { p.LeaveBy(p.cfg.End, "its time is up") })
		defer drain.Stop()
	}
	p.crew = crew.New(p.cfg.Crew, p.cfg.IdleExit)
	go p.crew.Run(ctx, func() { p.LeaveBy(time.Now().Add(p.cfg.Notice), "its allocation has no work") })
	if p.cfg.Cloud != nil {
		go func() {
			if t, err := p.cfg.Cloud.Wait(ctx); err == nil {
				p.LeaveBy(t, "the cloud is taking the machine back")
			}
		}()
	}
	var err error
	if p.uplink, err = p.enter(ctx); p.uplink == nil {
		return err
	}
	defer p.uplink.close()

	data := newDataClients(p.uplink.dialer, p.uplink.region, p.uplink.directory)
	defer data.close()
	data.caches.Site = p.uplink.site
	p.caches, p.stores, p.checkpoints = data.caches, data.stores, data.checkpoints
	p.checkpoints.Notice = p.notice.given
	site, _ := auth.Peek(p.cfg.Invitation.GetToken()) // the grid has just accepted it
	p.outbox = storeclient.NewOutbox(p.stores, site.GetName(), p.notice.came)
	if err := p.watchHealth(ctx); err != nil {
		return fmt.Errorf("watch the disk: %w", err)
	}
	if p.runner, err = p.newRunner(data.caches, fencedSaves{p.checkpoints, p.folder.lock}, p.uplink.directory); err != nil {
		return err
	}
	defer p.runner.Close()
	for {
		if err := p.lend(ctx); !errors.Is(err, errGrown) {
			if lost := context.Cause(held); errors.Is(lost, dirlock.ErrLost) {
				return lost
			}
			return err
		}
	}
}

// lend is one incarnation of the pilot, in which what its machine offers stays the same.
func (p *Pilot) lend(ctx context.Context) error {
	total := p.machine.GetTotal()
	p.runner.Lend(total.GetMemoryBytes(), total.GetDiskBytes(), softwareBytes(total))
	p.log.Info("asking for work", "region", p.uplink.region, "cores", total.GetCores(), "gpus", total.GetGpus(),
		"memory", units.Size(total.GetMemoryBytes()).Human(), "disk", units.Size(total.GetDiskBytes()).Human())
	return newLoop(p).run(ctx)
}

func (p *Pilot) newRunner(source stream.Source, checkpoints job.Checkpoints, directory func() *api.Directory) (*job.Runner, error) {
	return job.NewRunner(job.Config{
		Dir: filepath.Join(p.folder.work(), "jobs"), Sandboxes: p.boxes, Source: source, Checkpoints: checkpoints, LoadPart: p.loadPart, FetchEarlier: p.fetchEarlier,
		Settings:   func() *api.Settings { return directory().GetLayout().GetSettings() },
		KeepInputs: p.cfg.KeepInputs, KeepBytes: p.machine.GetKeepBytes(), DiskBytes: p.machine.GetTotal().GetDiskBytes(), MemoryBytes: p.machine.GetTotal().GetMemoryBytes(),
		SoftwareBytes: softwareBytes(p.machine.GetTotal()), Apptainer: p.cfg.Apptainer, CVMFS: p.cvmfs, GPUs: p.gpus,
	})
}

func softwareBytes(lent *api.Resources) int64 { return lent.GetDiskBytes() / 10 }

// drainTime is how long before its known end a pilot gives itself notice.
func (p *Pilot) drainTime() time.Duration {
	return min(max(p.cfg.Notice, 0), p.cfg.End.Sub(p.notice.born)/4)
}

// timeLeft is how long a job bound now could run, if there is a limit.
func (p *Pilot) timeLeft() *float64 {
	var left time.Duration
	switch {
	case p.notice.came():
		left = time.Until(p.notice.deadline())
	case !p.cfg.End.IsZero():
		left = time.Until(p.cfg.End) - p.drainTime()
	default:
		return nil
	}
	return new(max(left, 0).Seconds())
}
