// Package replay runs a scenario on real processes and writes its history.
//
// [Run] does so on one machine, with the links shaped by a proxy. [Spread] and
// [RunShare] do so on many, over whatever network they have.
package replay

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"time"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
	"example.org/tess/internal/bench/users"
	"example.org/tess/internal/bench/witness"
	"example.org/tess/internal/localgrid"
)

// HistoryFile is the history's name in the output folder.
const HistoryFile = "history.jsonl"

// AsTess is the first argument with which the running binary must act as tess.
const AsTess = "tess"

const (
	setUpLimit   = 10 * time.Minute
	loadPatience = 10 * time.Second
)

// Options say how to replay.
type Options struct {
	Out      string
	Work     string // where to make the scratch folder; by default the system's
	Policy   string
	Tess     string // the build to run; by default this binary's own
	Factory  bool   // pilots' joins are capacity on offer, which factories take up
	Keep     bool   // leave the scratch folder
	Progress io.Writer
	// MaxQueued, if not 0, lowers the grid's limit on queued jobs, so that submissions are refused.
	MaxQueued uint64
	// ExitOnSave, if not 0, has one task in so many exit 85 at each save instead of saving on a signal.
	ExitOnSave int
	// LearnColumns leaves it to the grid to learn which columns tasks read.
	LearnColumns bool
	// DeliverAll has every task delivered, and not only those whose jobs say so. The stores drop their copies of every other one.
	DeliverAll bool
	// Export writes the night as the grid remembers it, to check the export against its source.
	Export bool
}

func newMachine(s *scenario.Scenario, o Options, work, historyFile string) (m *machine, err error) {
	if err := errors.Join(os.MkdirAll(o.Out, 0o755), os.MkdirAll(work, 0o755)); err != nil {
		return nil, err
	}
	m = &machine{scenario: s, files: s.Archive(), moves: s.Timeline(), work: workDir(work), progress: o.Progress}
	if m.out, err = filepath.Abs(o.Out); err != nil {
		return nil, err
	}
	m.name, _ = os.Hostname()
	m.log, err = history.Create(filepath.Join(o.Out, historyFile))
	return m, err
}

func (o Options) program(ctx context.Context, self string) ([]string, error) {
	if o.Tess == "" {
		return []string{self, AsTess}, nil
	}
	path, err := filepath.Abs(o.Tess)
	if err != nil {
		return nil, err
	}
	version, err := exec.CommandContext(ctx, path, "version").Output()
	if err != nil {
		return nil, fmt.Errorf("run %s version: %w", path, err)
	} else if before07.Match(version) {
		return nil, fmt.Errorf("%s is %s, which cannot open the grid that a replay founds: use that release's own tessbench", path, bytes.TrimSpace(version))
	}
	return []string{path}, nil
}

var before07 = regexp.MustCompile(`^tess 0\.[0-6]\.`)

// Run replays the whole scenario here. It leaves the history, the results and the processes' logs in o.Out.
func Run(ctx context.Context, s *scenario.Scenario, o Options) (err error) {
	work, err := filepath.Abs(filepath.Join(cmp.Or(o.Work, os.TempDir()), "tessbench-"+rand.Text()[:8]))
	if err != nil {
		return err
	}
	if !o.Keep {
		defer func() { err = errors.Join(err, os.RemoveAll(work)) }()
	}
	m, err := newMachine(s, o, work, HistoryFile)
	if err != nil {
		return err
	}
	var warmed time.Time
	defer func() { err = errors.Join(err, m.close(warmed)) }()
	results := filepath.Join(o.Out, "results")
	if err := errors.Join(os.RemoveAll(results), os.RemoveAll(filepath.Join(o.Out, "logs")), os.Mkdir(results, 0o755)); err != nil {
		return err
	}

	setUp, crashed := context.WithCancelCause(ctx)
	defer crashed(nil)
	setUp, cancel := context.WithTimeout(setUp, setUpLimit)
	defer cancel()
	m.crashed = crashed
	u, err := m.setUpAlone(ctx, setUp, o)
	if err == nil {
		m.network.Freeze()
		m.limitArchives(true)
		warmed = time.Now()
		m.say("loading jobs")
		err = errors.Join(m.applyCaps(setUp, o.Policy, o.MaxQueued), m.all(m.offline, (*process).kill), u.Load(setUp, loadPatience), m.snapshot())
	}
	if err != nil {
		return cmp.Or(context.Cause(setUp), err)
	}

	zero := time.Now()
	m.log.SetZero(zero)
	m.network.Start()
	m.say("time 0; the bound is %.0f s and the limit %.0f s", s.Bounds.FinishS, s.LimitS)
	var atLimit bool
	m.night(ctx, zero, func() { atLimit = m.drive(ctx, u, zero, o.Policy) })
	m.network.Lift()
	m.saveHours(ctx, zero)
	if o.Export {
		m.export(ctx, zero)
	}
	if !atLimit {
		m.settle(ctx)
	}
	m.say("collecting results")
	if err := errors.Join(ctx.Err(), m.all(isPilot, (*process).kill)); err != nil {
		return err
	}
	m.probe(ctx)
	return errors.Join(u.Collect(ctx, results), ctx.Err())
}

// setUpAlone starts the grid behind the proxy and warms its caches.
func (m *machine) setUpAlone(ctx, setUp context.Context, o Options) (*users.Users, error) {
	self, socket := m.work.path("bin", "tessbench"), "@"+filepath.Base(string(m.work))
	program, err := o.program(ctx, self)
	if err := errors.Join(err, localgrid.Install("/proc/self/exe", self)); err != nil {
		return nil, err
	}
	m.nodes = nodes(m.scenario, m.work, m.out, self)
	m.adopt(func(node) bool { return true })
	m.network = shaper.New(&m.scenario.Topology)
	if err := m.serveArchives(ctx); err != nil {
		return nil, err
	}
	if m.proxy, err = shaper.Listen(ctx, m.network); err != nil {
		return nil, err
	}
	spec := localgrid.Spec{Layout: layout(&m.scenario.Topology, o.Policy), Program: program}
	for _, n := range m.nodes {
		ns := n.spec()
		ns.Proxy = m.proxy.URL(n.Name)
		spec.Nodes = append(spec.Nodes, ns)
	}
	if err := m.open(ctx, spec, socket); err != nil {
		return nil, err
	}
	for _, n := range m.nodes {
		m.network.Attach(n.Host, m.grid.Process(n.Name).Address)
	}
	if o.Factory {
		if err := m.makePools(ctx); err != nil {
			return nil, err
		}
	}
	m.say("starting the grid in %s", m.work)
	if err := m.startServers(setUp); err != nil {
		return nil, fmt.Errorf("start the grid: %w", err)
	}
	u, err := users.New(setUp, m.scenario, m.admin, m.log, self, socket)
	if err != nil {
		return nil, err
	}
	u.ExitOnSave(o.ExitOnSave)
	u.HideColumns = o.LearnColumns
	if m.destinations, err = u.DeliverTo(m.work.path("destination"), m.centralStores(), o.DeliverAll); err != nil {
		return nil, err
	}
	if err := errors.Join(u.Register(setUp), u.AddSoftware(setUp, m.work.path("software"))); err != nil {
		return nil, err
	}
	m.say("warming the caches")
	return u, errors.Join(m.warm(setUp), m.passTheDay(setUp))
}

// open prepares the grid's folder, and what a machine needs in order to talk to the grid and its jobs.
func (m *machine) open(ctx context.Context, spec localgrid.Spec, socket string) (err error) {
	if m.grid, err = localgrid.Prepare(m.work.grid(), spec); err != nil {
		m.grid = nil
		return err
	}
	if m.admin, err = m.client(""); err != nil {
		return err
	}
	if m.hosts(scenario.KindPilot) {
		m.witness, err = witness.Listen(ctx, socket, m.scenario, m.log)
	}
	return err
}

// drive plays the users from time 0 until their tasks have ended or the limit has come.
func (m *machine) drive(ctx context.Context, u *users.Users, zero time.Time, policy string) (atLimit bool) {
	m.log.Add(history.Entry{Start: &history.Start{Version: history.Version, Zero: zero, Policy: policy, LeaseS: m.scenario.LeaseS()}})
	ctx, cancel := context.WithDeadline(ctx, zero.Add(scenario.Seconds(m.scenario.LimitS)))
	defer cancel()
	m.background.Go(func() {
		for flow.Sleep(ctx, 10*time.Second) == nil {
			m.say("%4.0f s: %d of %d committed", time.Since(zero).Seconds(), u.Committed(), m.scenario.Bounds.MustCommit)
		}
	})
	u.Run(ctx, zero)
	m.log.Add(history.Entry{End: &history.End{AtLimit: ctx.Err() != nil}})
	return ctx.Err() != nil
}
