package factory

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/syntax/textfile"
	"example.org/tess/internal/syntax/units"
)

// Load reads and checks a site's file. Its errors name the line.
// parseArgs, if set, says whether this program's pilot would accept the file's pilot.args.
func Load(path string, parseArgs func([]string) error) (*Config, error) {
	c := &Config{Dir: "tess-factory", Cycle: units.Duration(30 * time.Second), Timeout: units.Duration(time.Minute),
		JoinWithin: units.Duration(10 * time.Minute), StartWithin: units.Duration(6 * time.Hour),
		Pilot: PilotConfig{Reclaimable: true, Notice: units.Duration(30 * time.Second)}}
	l := &loader{Config: c, path: path, parseArgs: parseArgs}
	if err := textfile.ReadYAML(path, c); err != nil {
		return nil, err
	}
	var err error
	if l.base, err = localpath.Abs(filepath.Dir(localpath.Clean(path))); err != nil {
		return nil, err
	}
	l.factory()
	l.limits()
	l.site()
	l.pilot()
	return c, errors.Join(l.problems...)
}

// A loader checks a Config, and fills in the defaults that depend on other keys.
type loader struct {
	*Config
	path, base string
	parseArgs  func([]string) error
	problems   []error
}

// need notes a problem with a dotted key.
func (l *loader) need(ok bool, key, format string, args ...any) {
	if !ok {
		l.problems = append(l.problems, textfile.BadKey(l.path, key, fmt.Sprintf(format, args...)))
	}
}

func hasPort(address string) bool {
	_, port, _ := net.SplitHostPort(address)
	_, err := strconv.ParseUint(port, 10, 16)
	return err == nil
}

func (l *loader) resolve(key, path string) string {
	if rest, ok := strings.CutPrefix(path, "~/"); ok {
		home, err := os.UserHomeDir()
		l.need(err == nil, key, "starts with ~, but %v", err)
		return filepath.Join(home, rest)
	}
	if filepath.IsAbs(path) {
		return path
	}
	return localpath.From(l.base, path)
}

func (l *loader) factory() {
	l.need(len(l.Name) <= 24 && strings.Trim(l.Name, "abcdefghijklmnopqrstuvwxyz0123456789") == "", "name", "may have up to 24 small letters and digits")
	l.Dir, l.Name = l.resolve("dir", l.Dir), cmp.Or(l.Name, l.Backend)
	l.need(l.Cycle.Std() >= 10*time.Millisecond, "cycle", "must be at least 10ms")
	l.need(l.Timeout > 0, "timeout", "must be more than 0")
	l.need(l.JoinWithin > 0, "join_within", "must be more than 0")
	l.need(l.StartWithin > 0, "start_within", "must be more than 0")
	l.need(hasPort(l.Metrics) || l.Metrics == "", "metrics", "must be an address like 127.0.0.1:7446")

	if file, ok := strings.CutPrefix(l.Join, "@"); ok {
		l.Join = "@" + l.resolve("join", file)
	}
	var err error
	l.invitation, err = auth.ReadInvitation(l.Join)
	l.need(err == nil, "join", `must be the site's token, or its file after an @ as in "@site.token": %v`, err)
	if err != nil {
		return
	}
	if claims, err := auth.Peek(l.invitation.GetToken()); err == nil {
		l.need(claims.GetRole() == api.Role_ROLE_SITE, "join", "is the token of a %s; a factory needs a site's", claims.GetRole().Word())
	}
	for _, proxy := range [][2]string{{"proxy", l.Proxy}, {"pilot.proxy", l.Pilot.Proxy}} {
		_, err := dial.New(l.invitation.GetCa(), proxy[1])
		l.need(err == nil || proxy[1] == "", proxy[0], "is no good: %v", err)
	}
}

func (l *loader) limits() {
	l.need(l.MaxPilots != nil || l.MaxCores != nil, "max_pilots", "or max_cores must say how much the site lends")
	l.need(most(l.MaxPilots) >= 0, "max_pilots", "cannot be negative")
	l.need(most(l.MaxPending) >= 0, "max_pending", "cannot be negative")
	l.need(most(l.MaxCores) == 0 || most(l.MaxCores) >= l.Pilot.Cores, "max_cores", "is less than one pilot's %d", l.Pilot.Cores)
	b := l.Budget
	paid := l.Backend == "ec2" || b != (Budget{})
	if paid {
		limit := *cmp.Or(b.Limit, new(-1.0))
		l.need(limit >= 0 && !math.IsInf(limit, 0), "budget.limit", "must say how much may be spent")
		l.need(b.PilotHour > 0, "budget.pilot_hour", "must say the most that a pilot costs an hour")
		l.need(b.EgressPerGB >= 0 && b.EgressPerGB < 1e9, "budget.egress_per_gb", "must be a price")
		l.need(b.EgressPerGB == 0 || l.Backend == "ec2" || hasFlag(l.Pilot.Args, "--cloud"), "budget.egress_per_gb", "needs --cloud in pilot.args, since only such pilots count their traffic")
		l.need(slices.Contains([]string{"", "day", "month"}, b.Per), "budget.per", "must be day or month, or be left out for all time")
		l.need(limit <= 0 || limit >= l.fullCost(), "budget.limit", "is less than the %.2f that is set aside for one pilot", l.fullCost())
	}
	l.need(l.Pilot.Time > 0 || !paid && l.Backend != "slurm", "pilot.time", "must say how long a pilot may run")
}

func (l *loader) pilot() {
	p := &l.Pilot
	p.Idle = cmp.Or(p.Idle, 4*l.Cycle)
	l.need(p.Cores > 0 && p.Cores <= 1<<16, "pilot.cores", "must say how many cores each pilot lends")
	l.need(p.Idle >= l.Cycle, "pilot.idle", "must be at least a cycle, or pilots would leave faster than they can be replaced")
	// Batch systems count in megabytes, so a bare number is likely to mean those.
	l.need(p.Memory == 0 || p.Memory >= 16*units.MiB, "pilot.memory", "is only %d bytes; give it a unit, like 16GB", int64(p.Memory))
	l.need(p.Disk == 0 || p.Disk >= 16*units.MiB, "pilot.disk", "is only %d bytes; give it a unit, like 100GB", int64(p.Disk))
	l.need(p.GPUs >= 0 && p.GPUs <= 64, "pilot.gpus", "must be from 0 to 64")
	l.need(p.Scratch == "" || filepath.IsAbs(p.Scratch) && !strings.Contains(p.Scratch, "$"), "pilot.scratch", "must be a whole path on the worker; for one that a variable names, export TMPDIR in pilot.setup")
	for _, arg := range p.Args {
		flag, _, _ := strings.Cut(arg, "=")
		l.need(!slices.Contains([]string{"--slots", "--name"}, flag), "pilot.args", "cannot set %s, by which the factory counts pilots against its limits", flag)
		l.need(flag != "--gpus", "pilot.args", "cannot set --gpus: use pilot.gpus, so that they are asked for and offered")
	}
	l.tags = slices.Clone(p.Tags)
	if l.parseArgs != nil && (p.Program == "" || p.Program == autoProgram) { // any other may be a wrapper with arguments of its own
		err := l.parseArgs(p.Args)
		l.need(err == nil, "pilot.args", "must be arguments of `tess pilot`, one to an item: %v; if a later release has added one, upgrade the factory", err)
	}
	if p.Program != "" {
		return // it may be another version, or for other processors
	}
	l.tags = append(l.tags, api.ArchTag+runtime.GOARCH)
	var err error
	p.Program, err = os.Executable()
	l.need(err == nil, "pilot.program", "is needed: %v", err)
}
