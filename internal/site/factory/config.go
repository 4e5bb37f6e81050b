package factory

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/site/factory/backend"
	"example.org/tess/internal/syntax/units"
)

// Config is a site's file. Its paths on this machine are relative to the file.
type Config struct {
	Join    string `yaml:"join"` // the site's token, or @FILE
	Name    string `yaml:"name"` // tells apart factories of one site
	Dir     string `yaml:"dir"`
	Proxy   string `yaml:"proxy"`
	Backend string `yaml:"backend"`
	Metrics string `yaml:"metrics"` // the address at which to serve them

	// A limit that is left out is nil. One of 0 lets nothing start.
	MaxPilots  *int   `yaml:"max_pilots"`
	MaxCores   *int   `yaml:"max_cores"`
	MaxPending *int   `yaml:"max_pending"`
	Budget     Budget `yaml:"budget"`

	Cycle       units.Duration `yaml:"cycle"`
	Timeout     units.Duration `yaml:"timeout"`      // of each call to the back end
	JoinWithin  units.Duration `yaml:"join_within"`  // of starting to run, or a pilot is stopped
	StartWithin units.Duration `yaml:"start_within"` // of being asked for, or a site at which none runs has a problem

	Pilot      PilotConfig               `yaml:"pilot"`
	Slurm      *backend.SlurmConfig      `yaml:"slurm"`
	HTCondor   *backend.HTCondorConfig   `yaml:"htcondor"`
	Kubernetes *backend.KubernetesConfig `yaml:"kubernetes"`
	EC2        *backend.EC2Config        `yaml:"ec2"`
	Commands   *backend.CommandsConfig   `yaml:"commands"`

	invitation *api.Invitation
	tags       []string // that its pilots are known to have
}

// Budget is money, in any one currency. A nil Limit is no budget.
type Budget struct {
	Limit       *float64 `yaml:"limit"`
	PilotHour   float64  `yaml:"pilot_hour"`
	EgressPerGB float64  `yaml:"egress_per_gb"` // of what its machines send
	Per         string   `yaml:"per"`           // day or month, in UTC; empty for all time
}

// PilotConfig describes one pilot.
type PilotConfig struct {
	Cores       int            `yaml:"cores"`
	GPUs        int            `yaml:"gpus"`
	Memory      units.Size     `yaml:"memory"`
	Disk        units.Size     `yaml:"disk"`
	Scratch     string         `yaml:"scratch"` // the folder for that disk, on the worker
	Time        units.Duration `yaml:"time"`
	Idle        units.Duration `yaml:"idle"`
	Notice      units.Duration `yaml:"notice"`
	Tags        []string       `yaml:"tags"`
	Reclaimable bool           `yaml:"reclaimable"`
	Program     string         `yaml:"program"`    // tess, on the worker
	TokenFile   string         `yaml:"token_file"` // on the worker
	Proxy       string         `yaml:"proxy"`
	Setup       string         `yaml:"setup"`
	Args        []string       `yaml:"args"`
}

// usableTime is the longest job that a new pilot takes. It needs a while to start, and drains before its end.
func (p *PilotConfig) usableTime() time.Duration {
	life := p.Time.Std()
	return life - min(p.Notice.Std(), life/4) - min(life/10, overtime/2)
}

// limit is the most pilots that may exist, in any state.
func (c *Config) limit() int {
	if c.MaxCores == nil {
		return most(c.MaxPilots)
	}
	return min(most(c.MaxPilots), *c.MaxCores/c.Pilot.Cores)
}

// wholeNodes reports whether pilots come and go in allocations.
func (c *Config) wholeNodes() bool { return c.Slurm != nil && c.Slurm.Nodes.Most > 0 }

// largestBatch is a fifth of the instances that EC2 lets an account start at once by default.
const largestBatch = 200

// batch is how many pilots one call may ask for, if the back end takes several.
func (c *Config) batch() backend.NodeRange {
	if c.wholeNodes() {
		return c.Slurm.Nodes
	}
	return backend.NodeRange{Least: 1, Most: largestBatch}
}

// alwaysBatches reports whether even one pilot is asked for as a batch.
func (c *Config) alwaysBatches() bool { return c.wholeNodes() || c.EC2 != nil && c.EC2.Fleet() }

// most is what a limit allows.
func most(limit *int) int { return *cmp.Or(limit, new(math.MaxInt32)) }

// overtime covers a machine's start and end, around its pilot's time.
const overtime = 10 * time.Minute

// fullCost is set aside for a pilot before it is asked for.
func (c *Config) fullCost() float64 {
	return c.Budget.PilotHour * (c.Pilot.Time.Std() + overtime).Hours()
}

// id differs between grids and sites that share an account, and is the same after any restart or new token.
func (c *Config) id() string {
	claims, _ := auth.Peek(c.invitation.GetToken())
	return fmt.Sprintf("tess-%s-%.3x", c.Name, sha256.Sum256(append([]byte(claims.GetSite()), c.invitation.GetCa()...)))
}

func (c *Config) job() (backend.Job, error) {
	p := c.Pilot
	args := []string{"--idle-exit", p.Idle.Std().String(), "--notice", p.Notice.Std().String(), fmt.Sprint("--reclaimable=", p.Reclaimable)}
	own := []string{c.Dir}
	if file, ok := strings.CutPrefix(c.Join, "@"); ok {
		own = append(own, file)
	}
	for _, path := range own {
		args = append(args, "--hide", path)
	}
	for _, tag := range p.Tags {
		args = append(args, "--tag", tag)
	}
	if p.Proxy != "" {
		args = append(args, "--proxy", p.Proxy)
	}
	if p.Scratch != "" {
		args = append(args, "--dir", p.Scratch)
	}
	args = append(args, p.Args...)
	token, err := auth.FormatInvitation(c.invitation)
	return backend.Job{Prefix: c.id() + "-", Logs: filepath.Join(c.Dir, "logs"), Program: p.Program, Args: args, Setup: p.Setup, FactoryPaths: own,
		Token: token, TokenFile: p.TokenFile, Cores: p.Cores, Memory: int64(p.Memory), Disk: int64(p.Disk), Time: p.Time.Std(),
		GPUs: p.GPUs, Notice: p.Notice.Std(), OwnScratch: hasFlag(args, "--dir")}, err
}

func hasFlag(args []string, flag string) bool {
	return slices.ContainsFunc(args, func(arg string) bool { return arg == flag || strings.HasPrefix(arg, flag+"=") })
}

func (c *Config) backend(ctx context.Context, job backend.Job) (backend.Backend, error) {
	switch c.Backend {
	case "slurm":
		slurm := backend.Slurm{Job: job, SlurmConfig: *c.Slurm}
		if c.wholeNodes() {
			return backend.Backfill{Slurm: slurm}, nil
		}
		return slurm, nil
	case "htcondor":
		return backend.HTCondor{Job: job, Config: *c.HTCondor}, nil
	case "kubernetes":
		return backend.NewKubernetes(job, *c.Kubernetes)
	case "commands":
		return backend.Commands{Job: job, Config: *c.Commands}, nil
	case "ec2":
		return backend.NewEC2(ctx, job, *c.EC2, c.Budget.PilotHour)
	default:
		return backend.Local{Job: job}, nil
	}
}
