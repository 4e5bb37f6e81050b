// Package cachebench measures the cache as real processes, beside XCache and nginx.
package cachebench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.org/tess/internal/bench/flow"
)

// Options says what to measure, and with what.
type Options struct {
	Parts   []string // of Parts()
	Servers []string // of Servers(), for the part "serve"
	Tess    string   // the binary
	Scripts string   // the folder with the peers' scripts
	Dir     string   // under which all files go

	Cores    int // of each server; the load runs on the machine's other cores
	Readers  int
	Repeats  int
	Duration time.Duration // of one run

	DataBytes  int64
	LinkRates  []float64 // bytes a second
	Congestion string    // TCP's algorithm on those links
	Files      int       // in the part "start"
	LargeBytes int64
	Stampede   Stampede // in the part "limits"
}

// A Figure is one quantity, measured several times.
type Figure struct {
	Name string    `json:"name"`
	Unit string    `json:"unit"`
	Runs []float64 `json:"runs"`
}

func (f Figure) String() string {
	runs := slices.Sorted(slices.Values(f.Runs))
	median := (runs[len(runs)/2] + runs[(len(runs)-1)/2]) / 2
	return fmt.Sprintf("%-48s %8.3f %s (%.3f to %.3f)", f.Name, median, f.Unit, runs[0], runs[len(runs)-1])
}

// bench is one part in progress.
type bench struct {
	Options
	dir    string // the part's own
	cores  []int  // the machine's
	report func(Figure)
}

// Parts lists what can be measured.
func Parts() []string {
	return []string{"serve", "cost", "fill", "stage", "disk", "start", "crowd", "large", "limits"}
}

// Run measures the parts in turn, and reports each figure as soon as it has it.
func Run(ctx context.Context, o Options, report func(Figure)) error {
	cores, err := allowedCores()
	if err != nil {
		return err
	}
	if o.Cores < 1 || o.Readers < 1 || o.Repeats < 1 || len(cores) <= o.Cores {
		return fmt.Errorf("cores, readers and repeats must be positive, and the load needs one of this machine's %d cores", len(cores))
	}
	parts := map[string]func(*bench, context.Context) error{
		"serve": (*bench).serve, "fill": (*bench).fill, "stage": (*bench).stage, "disk": (*bench).disk,
		"start": (*bench).start, "crowd": (*bench).crowd, "large": (*bench).large, "cost": (*bench).cost, "limits": (*bench).limits,
	}
	for _, name := range o.Parts {
		if parts[name] == nil {
			return fmt.Errorf("there is no part %q; choose from %s", name, strings.Join(Parts(), ", "))
		}
	}
	// This process is the load. What it starts inherits its cores, until pinned elsewhere.
	if err := pin(os.Getpid(), cores[o.Cores:]); err != nil {
		return err
	}
	for _, name := range o.Parts {
		dir, err := os.MkdirTemp(o.Dir, "tessbench-cache-")
		if err != nil {
			return err
		}
		if err = os.Chmod(dir, 0o755); err == nil { // the peers run as nobody
			err = parts[name](&bench{o, dir, cores, report}, ctx)
		}
		if err := errors.Join(err, os.RemoveAll(dir)); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (b *bench) archive() string { return filepath.Join(b.dir, "archive") }

func fileName(i int) string { return fmt.Sprintf("file%04d", i) }

// writeArchive makes files of noise, which differ from each other.
func (b *bench) writeArchive(ctx context.Context, files int, size int64) error {
	if err := os.MkdirAll(b.archive(), 0o755); err != nil {
		return err
	}
	return flow.Parallel(ctx, files, 16, func(_ context.Context, i int) error {
		f, err := os.Create(filepath.Join(b.archive(), fileName(i)))
		if err != nil {
			return err
		}
		_, err = io.CopyN(f, noise(i), size)
		return errors.Join(err, f.Close())
	})
}
