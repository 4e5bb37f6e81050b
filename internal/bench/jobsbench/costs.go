package jobsbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/tess/internal/bench/proc"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/syntax/units"
)

// Costs says which of a job's and a byte's costs to measure.
type Costs struct {
	Options
	Parts    []string // of CostParts
	Software string   // the folder of a conda environment with uproot and ROOT
	Input    int64    // bytes; an output has a fifth of that
}

// CostParts lists what MeasureCosts knows.
func CostParts() []string { return []string{"software", "inputs", "outputs", "saves", "jobs"} }

// MeasureCosts gives each part a grid of its own.
func MeasureCosts(ctx context.Context, c Costs, report Report) (err error) {
	if c.Dir, err = os.MkdirTemp(c.Dir, "tessbench-costs-"); err != nil {
		return err
	}
	defer os.RemoveAll(c.Dir)
	b := &costBench{bench: &bench{Options: c.Options, ctx: ctx, report: report}, software: c.Software, size: c.Input, archive: filepath.Join(c.Dir, "archive")}
	// The pilot keeps no input, so each job stages its own.
	if err := errors.Join(os.Chmod(c.Dir, 0o755), os.Setenv("TESS_KEEP_INPUTS", "0s"), b.writeInput()); err != nil {
		return err
	}
	for _, part := range c.Parts {
		shape := localgrid.DefaultShape()
		shape.Pilots, shape.Slots, shape.Caches, shape.CacheSize = 1, 2, 2, units.Size(8*c.Input)
		shape.Archive, shape.Mounts = b.archive, []string{b.archive}
		measure := map[string]func() error{"software": b.warmSoftware, "inputs": b.inputs, "outputs": b.outputs, "saves": b.saves, "jobs": b.trivialRate}[part]
		if measure == nil {
			return fmt.Errorf("there is no part %q", part)
		} else if part == "jobs" {
			shape.Pilots, shape.Slots = c.Pilots, c.Slots
		}
		if err := errors.Join(b.onShape(part, shape, measure), os.RemoveAll(filepath.Join(c.Dir, part))); err != nil {
			return fmt.Errorf("%s: %w", part, err)
		}
	}
	return nil
}

type costBench struct {
	*bench
	software, archive string
	size              int64
}

func (b *costBench) writeInput() error {
	if err := os.Mkdir(b.archive, 0o755); err != nil {
		return err
	}
	f, err := os.Create(filepath.Join(b.archive, "input"))
	if err != nil {
		return err
	}
	_, err = io.CopyN(f, rand.NewChaCha8([32]byte{}), b.size)
	return errors.Join(err, f.Close())
}

// usage is what a grid's processes have used, by role. The role "programs" is all that pilots have started, tracers included.
type usage struct{ seconds, read, written map[string]float64 }

const programs = "programs"

func (b *costBench) add(u usage, sign float64) {
	for _, p := range b.grid.Processes() {
		read, written := proc.Moved(p.PID)
		u.seconds[p.Role] += sign * proc.ExactCPUSeconds(p.PID)
		u.read[p.Role] += sign * float64(read)
		u.written[p.Role] += sign * float64(written)
		if p.Role == localgrid.Pilot {
			u.seconds[programs] += sign * (proc.FamilyCPUSeconds(p.PID) - proc.CPUSeconds(p.PID))
		}
	}
}

// run returns what so many tasks have used, one after the other. No two are alike, so none reuses another's work.
func (b *costBench) run(tasks int, args ...string) (u usage, err error) {
	u = usage{map[string]float64{}, map[string]float64{}, map[string]float64{}}
	b.add(u, -1)
	for i := 0; i < tasks && err == nil; i++ {
		_, err = b.tess(slices.Concat([]string{"submit", "--wait", "--estimate", "1m", "--env", fmt.Sprint("N=", time.Now().UnixNano())}, args)...)
	}
	time.Sleep(300 * time.Millisecond) // for what is put off until after the result
	b.add(u, 1)
	return u, err
}

// repeat runs tasks once to warm the grid, and then for each repeat.
func (b *costBench) repeat(tasks int, args []string, report func(usage)) error {
	_, err := b.run(1, args...)
	for i := 0; i < b.Repeats && err == nil; i++ {
		var u usage
		if u, err = b.run(tasks, args...); err == nil {
			report(u)
		}
	}
	return err
}

func (b *costBench) warmSoftware() error {
	_, err := b.tess("software", "add", "env", b.software, "--links", "keep")
	for _, job := range []struct {
		name    string
		tasks   int
		command []string
	}{{"true", 10, []string{"true"}}, {"import uproot", 2, []string{"python", "-c", "import uproot"}}, {"import ROOT", 2, []string{"python", "-c", "import ROOT; ROOT.TH1F()"}}} {
		if err != nil {
			break
		}
		err = b.repeat(job.tasks, append([]string{"--software", "env", "--"}, job.command...), func(u usage) {
			b.report("Warm job, "+job.name+": pilot, s", u.seconds[localgrid.Pilot]/float64(job.tasks))
			b.report("Warm job, "+job.name+": program and tracer, s", u.seconds[programs]/float64(job.tasks))
		})
	}
	return err
}

func (b *costBench) inputs() error {
	if _, err := b.tess("dataset", "add", "input", "input"); err != nil {
		return err
	}
	gigabytes, size := float64(b.size)/1e9, float64(b.size)
	dd := func(piece string, flags ...string) []string {
		return slices.Concat([]string{"--dataset", "input"}, flags, []string{"--", "dd", "if={input}", "of=/dev/null", "bs=" + piece, "status=none"})
	}
	var once float64 // what the pilot reads to stage it, and for one run
	const slices = 10
	return errors.Join(
		b.repeat(1, dd("1M"), func(u usage) {
			once = u.read[localgrid.Pilot]
			b.report("Staged input: pilot, s/GB", u.seconds[localgrid.Pilot]/gigabytes)
			b.report("Staged input: pilot's reads of a byte, its arrival too", once/size)
		}),
		b.repeat(1, []string{"--dataset", "input", "--slices", strconv.Itoa(slices), "--keep-steps", "--", "sh", "-c", "head -c 1M $0 | wc -c; sleep 0.3", "{input}", "{slice}"}, func(u usage) {
			b.report("Share of an input read again at each slice", max(u.read[localgrid.Pilot]-once, 0)/size/(slices-1))
		}),
		b.repeat(1, dd("32K"), func(u usage) { b.report("Reads of 32 KiB, traced, s/GB", u.seconds[programs]/gigabytes) }),
		b.repeat(1, dd("32K", "--env", "TESS_TRACE=0"), func(u usage) { b.report("Reads of 32 KiB, untraced, s/GB", u.seconds[programs]/gigabytes) }),
	)
}

// writes is the command of a program whose output has so many bytes, and is like no other.
func (b *costBench) writes(size int64, then string) []string {
	return []string{"--output", "o", "--", "sh", "-c", fmt.Sprintf("(date +%%N; head -c %d %s/input) >o; %s", size, b.archive, then)}
}

func (b *costBench) outputs() error {
	size := float64(b.size / 5)
	return b.repeat(1, b.writes(b.size/5, ""), func(u usage) {
		b.report("Output: pilot's reads of a byte", u.read[localgrid.Pilot]/size)
		b.report("Output: pilot, s/GB", u.seconds[localgrid.Pilot]/size*1e9)
		b.report("Output: stores, s/GB", u.seconds["store"]/size*1e9)
	})
}

// saves has steps that last long enough for each to be saved by itself.
func (b *costBench) saves() error {
	const steps = 40
	args := slices.Concat([]string{"--slices", strconv.Itoa(steps), "--keep-steps"}, b.writes(b.size/20/steps, "sleep 0.15"), []string{"{slice}"})
	return b.repeat(1, args, func(u usage) {
		b.report("Caches' writes for a byte of a 40-step job's output", u.written["cache"]/float64(b.size/20))
	})
}

func (b *costBench) trivialRate() error {
	report := b.report
	defer func() { b.report = report }()
	b.report = func(name string, value float64) {
		report("Trivial jobs: "+strings.NewReplacer("_cpu_ms_per_job", ", ms a job", "jobs_per_s", "a second").Replace(name), value)
	}
	var err error
	for i := 0; i < b.Repeats && err == nil; i++ {
		err = b.rate()
	}
	return err
}
