// Package factory keeps as many pilots coming at one site as the grid can feed there.
//
// Each cycle it lists its pilots, offers the matchmaker what the site could
// still lend, and starts or stops pilots by the answer. The back end's list is
// the truth about what exists; the ledger covers what it cannot show yet.
package factory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/secret"
	"example.org/tess/internal/site/factory/backend"
	"example.org/tess/internal/site/sitetoken"
)

// throttledCycles is for how many cycles in a row a back end may refuse to list pilots for being asked too often, before that is a problem.
const throttledCycles = 10

// Factory runs one site's file.
type Factory struct {
	policy
	log     *slog.Logger
	job     backend.Job
	backend backend.Backend
	demand  api.DemandClient
	grid    api.GridClient
	token   *sitetoken.Held
	release release
	dryRun  bool

	jobKey      uint32 // of the token in job
	newestKey   uint32 // as the grid last said
	saved       []byte // the ledger as it is on disk
	listFailure string // why the last two or more lists failed
	listsFailed int    // in a row
	seen        experience
}

// New prepares a factory. It calls nothing and writes nothing.
func New(ctx context.Context, cfg *Config, log *slog.Logger) (*Factory, error) {
	f := &Factory{policy: policy{ledger: new(ledger), cfg: cfg, started: time.Now()}, log: log}
	dialer, err := dial.New(cfg.invitation.GetCa(), cfg.Proxy)
	if err != nil {
		return nil, err
	}
	f.token, f.jobKey = cfg.heldToken(), auth.KeyID(cfg.invitation.GetToken())
	grid := dial.WithToken(dialer.Matchmakers(f.allMatchmakers), f.token.Token)
	f.grid = api.NewGridClient(grid, dial.MatchmakerURL)
	f.demand, f.release = api.NewDemandClient(grid, dial.MatchmakerURL), release{cfg: cfg, grid: api.NewReleasesClient(grid, dial.MatchmakerURL)}
	if f.job, err = cfg.job(); err != nil {
		return nil, err
	}
	f.job.Matchmakers = f.newMatchmakers
	if cfg.Pilot.Program == autoProgram {
		f.job.Fetch = f.release.lines
	}
	f.backend, err = cfg.backend(ctx, f.job)
	return f, err
}

// Lender is a back end that knows how many more pilots it could start at once.
type Lender interface {
	backend.Backend
	OnOffer() int
}

// Use replaces the back end of the site's file.
func (f *Factory) Use(l Lender) { f.backend = l }

// Run cycles until ctx ends. Pilots on other machines then carry on, and end themselves when idle.
func (f *Factory) Run(ctx context.Context) error {
	lock, err := dirlock.Dir(f.cfg.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	ctx, release := lock.Guard(ctx)
	defer release()
	if f.ledger, err = loadLedger(f.cfg.Dir); err != nil {
		return err
	}
	if err := os.MkdirAll(f.job.Logs, 0o700); err != nil {
		return err
	}
	for _, e := range f.Pilots {
		e.connected = e.Joined // until the matchmaker says otherwise
	}
	shown := newMetrics(f.cfg)
	closeMetrics, err := shown.serve(ctx, f.cfg.Metrics)
	if err != nil {
		return err
	}
	defer closeMetrics()
	f.log.Info("lending", "factory", f.cfg.id(), "backend", f.cfg.Backend, "pilots", f.cfg.limit(), "cores_each", f.cfg.Pilot.Cores)
	tick := time.NewTicker(f.cfg.Cycle.Std())
	defer tick.Stop()
	for said := ""; ; {
		if err := f.cycle(ctx); err == nil {
			said = ""
		} else if ctx.Err() == nil && err.Error() != said {
			said = err.Error()
			f.log.Warn(said)
		}
		shown.update(f)
		select {
		case <-tick.C:
		case <-ctx.Done():
			if err := context.Cause(ctx); errors.Is(err, dirlock.ErrLost) {
				return err
			}
			return f.retire(context.WithoutCancel(ctx))
		}
	}
}

func (f *Factory) cycle(ctx context.Context) error {
	if err := f.followKey(ctx); err != nil {
		return err
	}
	f.followRelease(ctx)
	now := time.Now()
	listed, err := f.list(ctx)
	if err != nil {
		// Nothing is started while it is unknown what exists.
		f.listsFailed++
		if f.listsFailed > throttledCycles || f.listsFailed > 1 && !errors.Is(err, backend.ErrThrottled) {
			f.listFailure = "its pilots cannot be listed: " + err.Error()
		}
		if answer, err := f.offer(ctx, 0, f.listFailure); err == nil {
			f.hear(now, answer, nil)
		}
		return err
	}
	f.listsFailed, f.listFailure = 0, ""
	ended := f.observe(now, listed)
	if l, ok := f.backend.(Lender); ok {
		f.withheld = f.cfg.limit() - l.OnOffer()
	}
	answer, offerErr := f.consult(ctx, now, ended)
	if offerErr != nil {
		f.excuse(ended)
	}
	sweepErr := f.sweep(ctx, listed)
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(ended))) { // a batch's first is the likeliest to have a log
		f.keepFailureLog(now, name, ended[name])
	}
	var starts int
	if offerErr == nil {
		starts = granted(answer, f.decide(now, int(answer.GetWanted())))
	}
	return errors.Join(offerErr, sweepErr, f.stop(ctx, f.stops(now)), f.start(ctx, starts), f.save())
}

// keepFailureLog keeps the log of the last pilot that failed, and no other.
func (f *Factory) keepFailureLog(now time.Time, name string, e *entry) {
	if !e.failed() {
		_ = os.Remove(f.job.Log(name))
		return
	}
	cause, kept := "a pilot ended or vanished before it joined", filepath.Join(f.cfg.Dir, "last-failure.log")
	if os.Rename(f.job.Log(name), kept) == nil {
		text, _ := os.ReadFile(kept)
		cause += fmt.Sprintf(", saying %q", bytes.TrimSpace(text[max(len(text)-300, 0):]))
	}
	f.log.Warn(cause, "pilot", name)
	f.fail(now, cause)
}

func (f *Factory) save() error {
	text := f.encode()
	if bytes.Equal(text, f.saved) {
		return nil
	}
	if err := saveLedger(f.cfg.Dir, text); err != nil {
		return fmt.Errorf("save the ledger: %w", err)
	}
	f.saved = text
	return nil
}

// retire withdraws the offer, and stops the pilots that are this machine's own.
func (f *Factory) retire(ctx context.Context) error {
	withdrawal, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	_, _ = f.offer(withdrawal, 0, "") // it would lapse anyway
	if _, local := f.backend.(backend.Local); !local {
		return nil
	}
	pilots, err := f.list(ctx)
	for _, p := range pilots {
		if e := f.Pilots[p.Name]; e != nil {
			e.Doomed = true
		}
	}
	err = errors.Join(err, f.stop(ctx, pilots), f.save())
	for deadline := time.Now().Add(f.cfg.Pilot.Notice.Std()); err == nil && len(pilots) > 0 && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
		pilots, err = f.list(ctx)
	}
	return err
}

// DryRun writes what one cycle would submit. It starts and stops nothing, and
// leaves the ledger alone, and the leader forgets its offer.
func (f *Factory) DryRun(ctx context.Context, w io.Writer) (err error) {
	f.dryRun = true
	if f.ledger, err = loadLedger(f.cfg.Dir); err != nil {
		return err
	}
	if f.followRelease(ctx); f.release.lack != "" {
		return errors.New("the site would fail: " + f.release.lack)
	}
	fmt.Fprintf(w, "Each pilot is submitted as:\n\n%s\n", secret.Scrub(f.backend.Describe(f.newName())))
	now := time.Now()
	listed, err := f.list(ctx)
	if err != nil {
		return err
	}
	f.observe(now, listed)
	answer, err := f.offer(ctx, f.lendable(now), f.problem())
	if err != nil {
		return err
	}
	f.hear(now, answer, nil)
	fmt.Fprintf(w, "The site has %d of at most %d pilots, and there is work for %d more. This cycle would start %d and stop %d.\n",
		len(f.Pilots), f.cfg.limit(), answer.GetWanted(), granted(answer, f.decide(now, int(answer.GetWanted()))), len(f.stops(now)))
	return nil
}
