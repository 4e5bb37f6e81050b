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
// The manual's page of settings is generated from the comments at the ends of these lines.
type Config struct {
	Join    string `yaml:"join"`    // the site's token, or its file as in `"@site.token"`
	Name    string `yaml:"name"`    // tells apart the factories of one site (default the back end's name)
	Dir     string `yaml:"dir"`     // the folder for the factory's records and its pilots' logs (default `tess-factory`)
	Proxy   string `yaml:"proxy"`   // the proxy through which the factory reaches the grid
	Backend string `yaml:"backend"` // `local`, `slurm`, `htcondor`, `arc`, `kubernetes`, `ec2` or `commands`
	Metrics string `yaml:"metrics"` // the address at which to serve metrics for Prometheus

	// A limit that is left out is nil. One of 0 lets nothing start.
	MaxPilots  *int   `yaml:"max_pilots"`  // the most pilots that may exist, waiting or running; this or `max_cores` is needed
	MaxCores   *int   `yaml:"max_cores"`   // the most cores that they may have together
	MaxPending *int   `yaml:"max_pending"` // the most pilots that may be waiting to join (default no limit)
	Budget     Budget `yaml:"budget"`      // a limit on money, which `ec2` needs

	Cycle       units.Duration `yaml:"cycle"`        // how often the factory counts its pilots and starts more (default 30s)
	Timeout     units.Duration `yaml:"timeout"`      // the limit on each call to the back end (default 1m)
	JoinWithin  units.Duration `yaml:"join_within"`  // a pilot is stopped if it runs for this long without joining (default 10m)
	StartWithin units.Duration `yaml:"start_within"` // the site has a problem if no pilot runs and one has waited this long (default 6h)

	Pilot      PilotConfig               `yaml:"pilot"`      // what one pilot is like
	Slurm      *backend.SlurmConfig      `yaml:"slurm"`      // for `backend: slurm`
	HTCondor   *backend.HTCondorConfig   `yaml:"htcondor"`   // for `backend: htcondor`
	ARC        *backend.ARCConfig        `yaml:"arc"`        // for `backend: arc`
	Kubernetes *backend.KubernetesConfig `yaml:"kubernetes"` // for `backend: kubernetes`
	EC2        *backend.EC2Config        `yaml:"ec2"`        // for `backend: ec2`
	Commands   *backend.CommandsConfig   `yaml:"commands"`   // for `backend: commands`

	invitation *api.Invitation
	tags       []string // that its pilots are known to have
}

// Budget is money, in any one currency. A nil Limit is no budget.
type Budget struct {
	Limit       *float64 `yaml:"limit"`         // the most that may be spent, in any one currency
	PilotHour   float64  `yaml:"pilot_hour"`    // the most that a pilot costs an hour; on EC2 it is the bid
	EgressPerGB float64  `yaml:"egress_per_gb"` // the price of a gigabyte that the pilots' machines send
	Per         string   `yaml:"per"`           // `day` or `month`, in UTC (default all time)
}

// PilotConfig describes one pilot.
type PilotConfig struct {
	Cores       int            `yaml:"cores"`       // the cores that it lends; this is needed
	GPUs        int            `yaml:"gpus"`        // the NVIDIA devices that it lends; such pilots start only for jobs that need one
	Memory      units.Size     `yaml:"memory"`      // the memory that it lends
	Disk        units.Size     `yaml:"disk"`        // the disk that it lends
	Scratch     string         `yaml:"scratch"`     // the folder for that disk on the worker; without it, the back end is asked for the disk
	Time        units.Duration `yaml:"time"`        // how long it may run, `setup` included; Slurm, ARC and budgets need this
	Idle        units.Duration `yaml:"idle"`        // it ends after this long with no work (default four cycles)
	Notice      units.Duration `yaml:"notice"`      // how much warning the site gives before it takes a machine back (default 30s)
	Tags        []string       `yaml:"tags"`        // tags that jobs can `--require`
	Reclaimable bool           `yaml:"reclaimable"` // whether the site may take the machine back (default true)
	Program     string         `yaml:"program"`     // the path of tess on the worker, or `auto` to fetch it from the grid (default the factory's own path; `auto` for HTCondor, ARC and Kubernetes)
	TokenFile   string         `yaml:"token_file"`  // a file on the worker with the site's token, so that the pilot's script need not hold it
	Proxy       string         `yaml:"proxy"`       // the proxy or gateway through which it reaches the grid
	Setup       string         `yaml:"setup"`       // shell commands to run before it starts
	Args        []string       `yaml:"args"`        // more arguments for `tess pilot`, one to an item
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
		GPUs: p.GPUs, Notice: p.Notice.Std(), PerHour: &c.Budget.PilotHour, OwnScratch: hasFlag(args, "--dir")}, err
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
	case "arc":
		return backend.NewARC(job, *c.ARC)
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
