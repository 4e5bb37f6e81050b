package factory

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
	"example.org/tess/internal/site/factory/backend"
	"example.org/tess/internal/textfile"
	"example.org/tess/internal/units"
)

// Config is a site's file. Its paths on this machine are relative to the file.
type Config struct {
	Join    string `yaml:"join"` // the site's token, or @FILE
	Name    string `yaml:"name"` // tells apart factories of one site
	Dir     string `yaml:"dir"`
	Proxy   string `yaml:"proxy"`
	Backend string `yaml:"backend"`

	MaxPilots  int    `yaml:"max_pilots"`
	MaxCores   int    `yaml:"max_cores"`
	MaxPending int    `yaml:"max_pending"`
	Budget     Budget `yaml:"budget"`

	Cycle      units.Duration `yaml:"cycle"`
	Timeout    units.Duration `yaml:"timeout"`     // of each call to the back end
	JoinWithin units.Duration `yaml:"join_within"` // of starting to run, or a pilot is stopped

	Pilot    PilotConfig             `yaml:"pilot"`
	Slurm    *backend.SlurmConfig    `yaml:"slurm"`
	EC2      *backend.EC2Config      `yaml:"ec2"`
	Commands *backend.CommandsConfig `yaml:"commands"`

	invitation *api.Invitation
	tags       []string // that its pilots are known to have
}

// Budget is money, in any one currency. A zero Limit is no budget.
type Budget struct {
	Limit     float64 `yaml:"limit"`
	PilotHour float64 `yaml:"pilot_hour"`
	Per       string  `yaml:"per"` // day or month, in UTC; empty for all time
}

// PilotConfig describes one pilot.
type PilotConfig struct {
	Cores       int            `yaml:"cores"`
	Memory      units.Size     `yaml:"memory"`
	Disk        units.Size     `yaml:"disk"`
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

// Load reads and checks a site's file. Its errors name the line.
func Load(path string) (*Config, error) {
	c := &Config{Dir: "tess-factory", Cycle: units.Duration(30 * time.Second), Timeout: units.Duration(time.Minute),
		JoinWithin: units.Duration(10 * time.Minute), Pilot: PilotConfig{Reclaimable: true, Notice: units.Duration(30 * time.Second)}}
	var document yaml.Node
	if err := cmp.Or(textfile.ReadYAML(path, c), textfile.ReadYAML(path, &document)); err != nil {
		return nil, err
	}
	base, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	var problems []error
	c.complete(base, func(ok bool, key, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf("%s: line %d: %s %s", path, line(document.Content[0], key), key, fmt.Sprintf(format, args...)))
		}
	})
	return c, errors.Join(problems...)
}

// line finds a dotted key, or else the section in which it is missing.
func line(section *yaml.Node, key string) int {
	at := section.Line
	for word := range strings.SplitSeq(key, ".") {
		for pair := range slices.Chunk(section.Content, 2) {
			if len(pair) == 2 && pair[0].Value == word {
				at, section = pair[0].Line, pair[1]
			}
		}
	}
	return at
}

// complete fills in the defaults that depend on other keys, and calls need for every rule.
func (c *Config) complete(base string, need func(ok bool, key, format string, args ...any)) {
	resolve := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(base, path)
	}
	c.Dir, c.Name = resolve(c.Dir), cmp.Or(c.Name, c.Backend)
	if file, ok := strings.CutPrefix(c.Join, "@"); ok {
		c.Join = "@" + resolve(file)
	}
	var err error
	c.invitation, err = auth.ReadInvitation(c.Join)
	need(err == nil, "join", "must be the site's token or @FILE: %v", err)
	if claims, err := auth.Peek(c.invitation.GetToken()); err == nil {
		need(claims.GetRole() == api.Role_ROLE_SITE, "join", "is the token of a %s; a factory needs a site's", claims.GetRole().Word())
	}
	need(slices.Contains([]string{"local", "slurm", "ec2", "commands"}, c.Backend), "backend", "must be local, slurm, ec2 or commands")
	need(len(c.Name) <= 24 && strings.Trim(c.Name, "abcdefghijklmnopqrstuvwxyz0123456789") == "", "name", "may have up to 24 small letters and digits")

	p := &c.Pilot
	p.Idle = cmp.Or(p.Idle, 4*c.Cycle)
	need(p.Cores > 0 && p.Cores <= 1<<16, "pilot.cores", "must say how many cores each pilot lends")
	need(c.Cycle.Std() >= 10*time.Millisecond, "cycle", "must be at least 10ms")
	need(c.Timeout > 0, "timeout", "must be more than 0")
	need(c.JoinWithin > 0, "join_within", "must be more than 0")
	need(p.Idle >= c.Cycle, "pilot.idle", "must be at least a cycle, or pilots would leave faster than they can be replaced")
	need(c.MaxPilots != 0 || c.MaxCores != 0, "max_pilots", "or max_cores must say how much the site lends")
	need(c.MaxPilots >= 0, "max_pilots", "cannot be negative")
	need(c.MaxPending >= 0, "max_pending", "cannot be negative")
	need(c.MaxCores == 0 || c.MaxCores >= p.Cores, "max_cores", "is less than one pilot's %d", p.Cores)

	cloud, b := c.Backend == "ec2", c.Budget
	if cloud || b != (Budget{}) {
		need(b.Limit > 0 && !math.IsInf(b.Limit, 0), "budget.limit", "must say how much may be spent")
		need(b.PilotHour > 0, "budget.pilot_hour", "must say the most that a pilot costs an hour")
		need(slices.Contains([]string{"", "day", "month"}, b.Per), "budget.per", "must be day or month, or be left out for all time")
		need(b.Limit <= 0 || b.Limit >= c.fullCost(), "budget.limit", "is less than the %.2f that is set aside for one pilot", c.fullCost())
	}
	need(p.Time > 0 || !cloud && b == (Budget{}) && c.Backend != "slurm", "pilot.time", "must say how long a pilot may run")

	need(c.Slurm == nil || c.Backend == "slurm", "slurm", "is given, but the backend is %s", c.Backend)
	need(c.EC2 == nil || cloud, "ec2", "is given, but the backend is %s", c.Backend)
	need(c.Commands == nil || c.Backend == "commands", "commands", "is given, but the backend is %s", c.Backend)
	switch c.Backend {
	case "slurm":
		c.Slurm = cmp.Or(c.Slurm, &backend.SlurmConfig{})
		need(c.Slurm.MinTime <= p.Time, "slurm.min_time", "is longer than pilot.time")
	case "commands":
		c.Commands = cmp.Or(c.Commands, &backend.CommandsConfig{})
		c.Commands.Lag = cmp.Or(c.Commands.Lag, c.Timeout)
		need(c.Commands.Start != "", "commands.start", "is missing")
		need(c.Commands.List != "", "commands.list", "is missing")
		need(c.Commands.Stop != "", "commands.stop", "is missing")
	case "ec2":
		c.EC2 = cmp.Or(c.EC2, &backend.EC2Config{})
		need(c.MaxCores > 0, "max_cores", "must cap a cloud site")
		need(c.EC2.Region != "", "ec2.region", "is missing")
		need(c.EC2.InstanceType != "", "ec2.instance_type", "is missing")
		need(c.EC2.Image != "" || c.EC2.LaunchTemplate != "", "ec2.image", "or launch_template is needed")
		need(c.EC2.Credentials != "", "ec2.credentials", "must be a file with an access key and a secret key, or sdk to search the SDK's usual places")
		need(p.TokenFile != "", "pilot.token_file", "must name a file on the instance that holds the site's token, since jobs can read an instance's user data")
		if c.EC2.Credentials != "sdk" {
			c.EC2.Credentials = resolve(c.EC2.Credentials)
		}
		p.Program = cmp.Or(p.Program, "tess")
	}
	if c.tags = slices.Clone(p.Tags); p.Program == "" {
		c.tags = append(c.tags, "arch="+runtime.GOARCH)
		p.Program, err = os.Executable()
		need(err == nil, "pilot.program", "is needed: %v", err)
	}
}

// usableTime is the longest job that a new pilot takes. It needs a while to start, and drains before its end.
func (p *PilotConfig) usableTime() time.Duration {
	life := p.Time.Std()
	return life - min(p.Notice.Std(), life/4) - min(life/10, overtime/2)
}

// limit is the most pilots that may exist, in any state.
func (c *Config) limit() int {
	return min(cmp.Or(c.MaxPilots, math.MaxInt32), cmp.Or(c.MaxCores/c.Pilot.Cores, math.MaxInt32))
}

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
	args := []string{"--idle-exit", p.Idle.Std().String(), "--notice", p.Notice.Std().String(), fmt.Sprint("--reclaimable=", p.Reclaimable), "--hide", c.Dir}
	if file, ok := strings.CutPrefix(c.Join, "@"); ok {
		args = append(args, "--hide", file)
	}
	for _, tag := range p.Tags {
		args = append(args, "--tag", tag)
	}
	if p.Proxy != "" {
		args = append(args, "--proxy", p.Proxy)
	}
	token, err := auth.FormatInvitation(c.invitation)
	return backend.Job{Prefix: c.id() + "-", Logs: filepath.Join(c.Dir, "logs"), Program: p.Program, Args: append(args, p.Args...), Setup: p.Setup,
		Token: token, TokenFile: p.TokenFile, Cores: p.Cores, Memory: int64(p.Memory), Disk: int64(p.Disk), Time: p.Time.Std()}, err
}

func (c *Config) backend(ctx context.Context, job backend.Job) (backend.Backend, error) {
	switch c.Backend {
	case "slurm":
		return backend.Slurm{Job: job, SlurmConfig: *c.Slurm}, nil
	case "commands":
		return backend.Commands{Job: job, Config: *c.Commands}, nil
	case "ec2":
		return backend.NewEC2(ctx, job, *c.EC2, c.Budget.PilotHour)
	default:
		return backend.Local{Job: job}, nil
	}
}
