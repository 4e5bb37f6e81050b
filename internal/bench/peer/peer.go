// Package peer runs a scenario's night on another system: an HTCondor pool, with an XCache in each region.
//
// The links, events, job program and history are those of a replay, so one checker judges both.
// Each pilot is a startd, and a broker stands for what collaborations put in front of HTCondor.
package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/job"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
	"example.org/tess/internal/bench/watch"
	"example.org/tess/internal/bench/witness"
	"example.org/tess/internal/localgrid"
)

// Options say how to run the night.
type Options struct {
	History        string // the file to write
	Work           string // where to make the scratch folder; by default the system's
	Keep           bool   // leave it
	Condor, XRootD string // the folders that hold their bin
	Policy         string
	// Clock is how many times faster HTCondor's clock runs, by way of the library Condor/lib/fastclock.so.
	Clock int
	// SaveEvery is the number of the scenario's save intervals between a job's saves, each of which restarts it.
	SaveEvery float64
	// FreeLinks lifts all rates. That leaves what HTCondor itself costs.
	FreeLinks bool
	Progress  io.Writer
}

// A night is one run.
type night struct {
	Options
	scenario *scenario.Scenario
	work     string
	began    time.Time
	zero     time.Time
	log      *history.Writer
	witness  *witness.Witness
	archive  *scenario.Archive
	network  *shaper.Network
	proxy    *shaper.Proxy
	fail     func(error)    // ends the run
	running  sync.WaitGroup // all that ends with it

	caches map[string]map[string]string // the start of a file's URL, by region and origin
	store  string                       // its address
	pilots map[string]*pilot

	submitting sync.Mutex // until the jobs have the numbers that their first events bear

	mu        sync.Mutex
	broker    *broker
	jobs      []*queued // that have been submitted and have not ended
	ended     []*queued
	addresses map[string]string // of pilots, as last seen
}

func (n *night) path(parts ...string) string { return filepath.Join(n.work, filepath.Join(parts...)) }
func (n *night) now() float64                { return time.Since(n.zero).Seconds() }

func (n *night) say(format string, args ...any) {
	fmt.Fprintf(n.Progress, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

// background runs f until the night ends. An error before that ends it.
func (n *night) background(f func() error) {
	n.running.Go(func() {
		if err := f(); err != nil {
			n.fail(err)
		}
	})
}

func confined() error {
	if interfaces, err := net.Interfaces(); err != nil || len(interfaces) != 1 || os.Geteuid() != 0 {
		return errors.New("the peer needs root and a network with only loopback, since XRootD listens on every address; use peers/night.sh")
	}
	return nil
}

// Run plays the scenario and writes its history.
func Run(ctx context.Context, s *scenario.Scenario, o Options) (err error) {
	if !slices.Contains(Policies(), o.Policy) || o.Clock < 1 {
		return fmt.Errorf("the policy must be one of %v, and the clock's rate at least 1", Policies())
	}
	if err := cmp.Or(supported(s), confined(), os.MkdirAll(filepath.Dir(o.History), 0o755)); err != nil {
		return err
	}
	n := &night{Options: o, scenario: s, archive: s.Archive(), began: time.Now(), network: shaper.New(&s.Topology), broker: newBroker(s, o.Policy), addresses: map[string]string{}}
	if n.work, err = os.MkdirTemp(o.Work, "peer-"); err != nil {
		return err
	}
	if !o.Keep {
		defer os.RemoveAll(n.work)
	}
	if n.work, err = filepath.Abs(n.work); err != nil {
		return err
	}
	if n.log, err = history.Create(o.History); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.log.Close()) }()
	if n.witness, err = witness.Listen(ctx, n.socket(), s, n.log); err != nil {
		return err
	}
	ctx, n.fail = context.WithCancelCause(ctx)
	n.fail(n.run(ctx)) // which ends every process
	n.running.Wait()
	if err := context.Cause(ctx); !errors.Is(err, errOver) {
		return errors.Join(err, n.witness.Close(time.Second))
	}
	n.collect()
	return n.witness.Close(10 * time.Second)
}

var errOver = errors.New("the night is over")

func (n *night) socket() string { return "@" + filepath.Base(n.work) }

// run returns errOver once all jobs have ended or the limit has come.
func (n *night) run(ctx context.Context) (err error) {
	if n.proxy, err = shaper.Listen(ctx, n.network); err != nil {
		return err
	}
	defer n.proxy.Close()
	n.say("starting the servers in %s, and warming the caches", n.work)
	for _, step := range []func(context.Context) error{n.prepare, n.startStorage, n.warm, n.startPool} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	due := n.submissions()
	if len(due) > 0 && due[0][0].SubmitS == 0 {
		if err := n.submit(ctx, due[0]); err != nil {
			return err
		}
		due = due[1:]
	}

	n.zero = time.Now()
	n.log.SetZero(n.zero)
	if !n.FreeLinks {
		n.network.Start()
	}
	n.log.Add(history.Entry{Start: &history.Start{Version: history.Version, Zero: n.zero, Policy: "HTCondor, " + n.Policy, LeaseS: n.scenario.LeaseS(), Peer: true}})
	host, _ := os.Hostname()
	n.running.Go(func() { watch.Links(ctx, n.log, n.network) })
	n.running.Go(func() { watch.Load(ctx, n.log, host) })
	n.background(func() error { return n.play(ctx) })
	n.background(func() error { return n.operate(ctx, due) })
	for _, r := range n.broker.regions {
		for _, origin := range slices.Repeat(n.broker.origins, transfers) {
			n.running.Go(func() { n.transfer(ctx, r, origin) })
		}
	}
	limited, cancel := context.WithDeadline(ctx, n.zero.Add(scenario.Seconds(n.scenario.LimitS)))
	defer cancel()
	n.running.Go(func() {
		for flow.Sleep(limited, 10*time.Second) == nil {
			n.say("%4.0f s: %s", n.now(), n.status())
		}
	})
	if err := n.follow(ctx, limited.Done()); err != nil {
		return err
	}
	n.log.Add(history.Entry{End: &history.End{AtLimit: limited.Err() != nil}})
	return errOver
}

func (n *night) prepare(context.Context) error {
	return errors.Join(os.Chmod(n.work, 0o755), localgrid.Install("/proc/self/exe", n.path("bin", "tessbench"))) //nolint:gosec // The servers run as nobody.
}

func (n *night) status() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	var busy, slots float64
	for _, r := range n.broker.regions {
		slots += r.slots()
	}
	for _, j := range n.jobs {
		if j.running() != nil {
			busy += float64(j.Cores)
		}
	}
	return fmt.Sprintf("%d of %d ended; %.0f of %.0f slots in use", len(n.ended), len(n.scenario.Jobs), busy, slots)
}

// collect records every job, and fetches the result of the attempt that HTCondor says ended it.
func (n *night) collect() {
	for _, j := range slices.Concat(n.ended, n.jobs) {
		j.record.Final = true
		n.log.Add(history.Entry{Job: &j.record})
		if j.record.State != history.Committed || len(j.record.Attempts) == 0 {
			continue
		}
		fetch := &history.Fetch{Job: j.Name, Final: true}
		if result, err := os.ReadFile(n.path("store", "files", j.record.Attempts[len(j.record.Attempts)-1].ID)); err != nil {
			fetch.Error = err.Error()
		} else {
			fetch.Describe(result)
		}
		n.log.Add(history.Entry{Fetch: fetch})
	}
}

func (n *night) jobEnvironment() (settings []string) {
	for name, value := range job.Environment() {
		settings = append(settings, name+"="+value)
	}
	return append(settings, "TESS_TASK=$(Cluster)", "TESS_JOB=$(Process)")
}
