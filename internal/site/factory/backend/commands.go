package backend

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"example.org/tess/internal/syntax/cmdline"
	"example.org/tess/internal/syntax/units"
)

// CommandsConfig is the commands section of a site's file. Each command is run by
// /bin/sh, and is told everything through its environment, never by substitution.
type CommandsConfig struct {
	Preset  string   `yaml:"preset"`  // `pbs` or `lsf`, which supplies the commands that are left out
	Options []string `yaml:"options"` // the arguments of `start` and `list`

	Start string         `yaml:"start"` // a command that starts a pilot, and gets its script on standard input
	List  string         `yaml:"list"`  // a command that prints `NAME STATE [ID [REASON]]` for each pilot
	Stop  string         `yaml:"stop"`  // a command that stops a pilot
	Lag   units.Duration `yaml:"lag"`   // how long `list` may omit a pilot after `start` (default the `timeout`)
}

// Commands drives any system through the admin's commands.
type Commands struct {
	Job
	Config CommandsConfig
}

func (c Commands) environment(p Pilot) []string {
	return []string{"TESS_PREFIX=" + c.Prefix, "TESS_PILOT=" + p.Name, "TESS_ID=" + p.ID, "TESS_LOG=" + c.Log(p.Name),
		fmt.Sprint("TESS_CORES=", c.Cores), fmt.Sprint("TESS_MEMORY_MB=", mebibytes(c.Memory)),
		fmt.Sprint("TESS_DISK_MB=", mebibytes(c.neededDisk())), fmt.Sprint("TESS_GPUS=", c.GPUs), "TESS_MINUTES=" + minutes(c.Time)}
}

func shell(command string, args []string) []string {
	return append([]string{"/bin/sh", "-ec", command, "/bin/sh"}, args...)
}

func (c Commands) run(ctx context.Context, which, command, stdin string, p Pilot, args ...string) (string, error) {
	out, err := run(ctx, stdin, c.environment(p), shell(command, args)...)
	if err != nil {
		return "", fmt.Errorf("the %s command: %w", which, err)
	}
	return out, nil
}

// Start implements Backend.
func (c Commands) Start(ctx context.Context, name string) error {
	_, err := c.run(ctx, "start", c.Config.Start, c.script(name, "", "exec"), Pilot{Name: name}, c.Config.Options...)
	return err
}

// List implements Backend.
func (c Commands) List(ctx context.Context) (pilots []Pilot, err error) {
	out, err := c.run(ctx, "list", c.Config.List, "", Pilot{}, c.Config.Options...)
	for line := range strings.Lines(out) {
		f := append(strings.Fields(line), "", "", "")
		p := Pilot{Name: f[0], ID: f[2], State: Pending}
		switch state, reason := strings.ToLower(f[1]), strings.TrimSpace(strings.Join(f[3:], " ")); state {
		case "ended":
			continue
		case "running":
			p.State = Running
		case "suspended", "unreachable":
			p.State, p.Waits = Running, cmp.Or(reason, "it is "+state)
		case "stuck", "held":
			p.Stuck = cmp.Or(reason, "it is "+state)
		default:
			p.Waits = cmp.Or(reason, "its state is "+f[1])
		}
		if strings.HasPrefix(p.Name, c.Prefix) {
			pilots = append(pilots, p)
		}
	}
	return pilots, err
}

// Stop implements Backend.
func (c Commands) Stop(ctx context.Context, p Pilot) error {
	_, err := c.run(ctx, "stop", c.Config.Stop, "", p)
	return err
}

// Lag implements Backend.
func (c Commands) Lag() time.Duration { return c.Config.Lag.Std() }

// Describe implements Backend.
func (c Commands) Describe(name string) string {
	return fmt.Sprintf("env %s %s <<'SCRIPT'\n%sSCRIPT\n", cmdline.Join(c.environment(Pilot{Name: name})),
		cmdline.Join(shell(c.Config.Start, c.Config.Options)), c.redacted().script(name, "", "exec"))
}
