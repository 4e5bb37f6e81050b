// Package jobsbench measures what the grid adds to a job: the rate of trivial
// jobs, the time from submission to start, an idle pilot's memory, and the cost
// of a reclaim. It drives real processes through the tess command, as a user would.
package jobsbench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"example.org/tess/internal/localgrid"
)

// Options say what to measure.
type Options struct {
	Tess    string // the binary
	Dir     string // on the disk to measure
	Jobs    int
	Pilots  int
	Slots   int // of each pilot
	Repeats int
	// Slurm and HTCondor are those peers' scripts; empty leaves one out.
	Slurm, HTCondor string
	Reclaim         bool
}

// Report takes one measurement. A name comes again with each repeat.
type Report func(name string, value float64)

type bench struct {
	Options
	ctx    context.Context
	grid   *localgrid.Grid
	report Report
}

// Run measures tess and then, on the same cores, the peers.
func Run(ctx context.Context, o Options, report Report) (err error) {
	if o.Dir, err = os.MkdirTemp(o.Dir, "tessbench-jobs-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.Dir)
	b := &bench{Options: o, ctx: ctx, report: report}
	if err := b.onGrid("rate", o.Pilots, o.Slots, b.trivialJobs); err != nil {
		return err
	}
	if o.Reclaim {
		if err := b.onGrid("reclaim", 2, 1, b.reclaims); err != nil {
			return err
		}
	}
	return errors.Join(b.peer("slurm", o.Slurm), b.peer("htcondor", o.HTCondor))
}

func (b *bench) onGrid(name string, pilots, slots int, measure func() error) error {
	shape := localgrid.DefaultShape()
	shape.Pilots, shape.Slots = pilots, slots
	return b.onShape(name, shape, measure)
}

func (b *bench) onShape(name string, shape localgrid.Shape, measure func() error) (err error) {
	shape.Regions, shape.AnyUser = 1, true
	if b.grid, err = localgrid.Up(b.ctx, filepath.Join(b.Dir, name), shape, b.Tess, false); err != nil {
		return err
	}
	return errors.Join(measure(), b.grid.Stop())
}

func output(cmd *exec.Cmd) (string, error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", strings.Join(cmd.Args[:2], " "), err, &stderr)
	}
	return strings.TrimSpace(string(out)), nil
}

func (b *bench) tess(args ...string) (string, error) {
	cmd := exec.CommandContext(b.ctx, b.Tess, args...)
	cmd.Env = append(os.Environ(), "TESS_CONFIG="+localgrid.ConfigPath(b.grid.Dir))
	return output(cmd)
}

func (b *bench) trivialJobs() error {
	for range b.Repeats {
		time.Sleep(4 * time.Second) // the pilots fall idle, and their sandboxes expire
		b.idleMemory()
		if err := errors.Join(b.startLatency(), b.rate()); err != nil {
			return err
		}
	}
	return nil
}

func seconds(t time.Time) float64 { return float64(t.UnixNano()) / 1e9 }

// startLatency times one job on an idle grid, from before `tess submit` starts
// until the program reads the clock.
func (b *bench) startLatency() error {
	began := time.Now()
	task, err := b.tess("submit", "--wait", "--count", "1", "--", "date", "+%s.%N")
	if err != nil {
		return err
	}
	printed, err := b.tess("logs", "--stdout", task)
	if err != nil {
		return err
	}
	started, err := strconv.ParseFloat(printed, 64)
	b.report("submit_to_start_s", started-seconds(began))
	return err
}

// rate relies on `tess wait` exiting 0 only if every job committed.
func (b *bench) rate() error {
	before := b.cpuByRole()
	began := time.Now()
	task, err := b.tess("submit", "--count", strconv.Itoa(b.Jobs), "--", "/bin/true")
	if err != nil {
		return err
	}
	if _, err := b.tess("wait", task); err != nil {
		return err
	}
	b.report("jobs_per_s", float64(b.Jobs)/time.Since(began).Seconds())
	after := b.cpuByRole()
	for _, role := range []string{"pilot", "relay", "matchmaker", "store"} {
		b.report(role+"_cpu_ms_per_job", (after[role]-before[role])*1000/float64(b.Jobs))
	}
	return nil
}

// peer runs the benchmark of the script at path, with a tenth of the jobs since the peers are slower.
func (b *bench) peer(name, path string) (err error) {
	if path == "" {
		return nil
	}
	if err := os.Chmod(b.Dir, 0o755); err != nil { // as root, it runs as another user
		return err
	}
	script := func(ctx context.Context, command string, args ...string) (string, error) {
		return output(exec.CommandContext(ctx, path, append([]string{command, filepath.Join(b.Dir, name)}, args...)...))
	}
	if _, err := script(b.ctx, "up", strconv.Itoa(b.Pilots*b.Slots)); err != nil {
		return err
	}
	defer func() {
		_, downErr := script(context.WithoutCancel(b.ctx), "down")
		err = errors.Join(err, downErr)
	}()
	for range b.Repeats {
		printed, err := script(b.ctx, "bench", strconv.Itoa(max(b.Jobs/10, 1)))
		if err != nil {
			return err
		}
		var start, jobs, took, rate float64
		if _, err := fmt.Sscanf(printed, "submit_to_start_s %g\njobs %g seconds %g jobs_per_s %g", &start, &jobs, &took, &rate); err != nil {
			return fmt.Errorf("read the figures of %s, %q: %w", name, printed, err)
		}
		b.report(name+"_submit_to_start_s", start)
		b.report(name+"_jobs_per_s", rate)
	}
	return nil
}
