// Package demo runs a small analysis on a throwaway local grid, takes machines away while it runs,
// and checks the answer.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/syntax/units"
)

// JobCommand is the subcommand of tess that must call [Job].
const JobCommand = "demo-job"

const (
	files         = 36
	eventsPerFile = 50_000
	output        = "hist.json"
	// A step is stretched to about this, so that the reclaim wave finds jobs at work.
	stepTime = 500 * time.Millisecond
)

func cuts() []string { return strings.Fields("10 14 18 22 26 30 34 38 42 46") }

// Job is the program that the demo's jobs run: "fill CUT FILE" or "add OUTPUT PART...".
func Job(args []string) error {
	var h histogram
	switch {
	case len(args) == 3 && args[0] == "fill":
		cut, err := strconv.ParseFloat(args[1], 64)
		time.Sleep(stepTime/2 + rand.N(stepTime))
		return errors.Join(err, h.fill(args[2], cut), h.save(output))
	case len(args) > 2 && args[0] == "add":
		for _, part := range args[2:] {
			if err := h.add(part); err != nil {
				return err
			}
		}
		return h.save(args[1])
	}
	return errors.New("expected fill CUT FILE, or add OUTPUT and its parts")
}

// Demo is one run.
type Demo struct {
	Program  string                // the tess binary
	Out      io.Writer             // takes the results
	Say      func(string, ...any)  // takes the story
	Progress func(*api.TaskStatus) // is called while a task runs

	dir    string
	tool   string // what jobs run
	grid   *localgrid.Grid
	client *client.Client
}

// Run runs the demo in a temporary folder, and leaves nothing behind.
func (d *Demo) Run(ctx context.Context) (err error) {
	if d.dir, err = os.MkdirTemp("", "tess-demo-"); err != nil {
		return err
	}
	defer os.RemoveAll(d.dir)
	if err := d.writeArchive(); err != nil {
		return err
	}
	// Jobs run a copy, since root's may run only what everybody may.
	d.tool = filepath.Join(d.dir, "bin", "tess")
	if err := errors.Join(localgrid.Install(d.Program, d.tool), os.Chmod(d.tool, 0o755)); err != nil {
		return err
	}
	shape := localgrid.DefaultShape()
	shape.AnyUser, shape.Unguarded = true, true // all of its users are the one who runs it
	shape.Archive, shape.Mounts = filepath.Join(d.dir, "archive"), []string{d.tool}
	shape.Pilots, shape.CacheSize, shape.Lease = 5, 256*units.MiB, units.Duration(6*time.Second)
	d.Say("Starting a grid of %d regions, each with %d caches and %d pilots...", shape.Regions, shape.Caches, shape.Pilots)
	if d.grid, err = localgrid.Up(ctx, filepath.Join(d.dir, "grid"), shape, d.Program, false); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.grid.Stop()) }()
	d.Say("%d processes are up.", len(d.grid.Processes()))
	if d.client, err = client.New(d.grid.Config); err != nil {
		return err
	}
	defer d.client.Close()

	task, err := d.analyse(ctx)
	if err == nil {
		err = d.mergeAndCheck(ctx, task)
	}
	if err == nil {
		err = d.report(ctx, task)
	}
	return err
}

func (d *Demo) file(i int) string {
	return filepath.Join(d.dir, "archive", "dimuon", fmt.Sprintf("events-%02d.bin", i))
}

func (d *Demo) writeArchive() error {
	err := os.MkdirAll(filepath.Dir(d.file(0)), 0o755)
	for i := range files {
		err = errors.Join(err, os.WriteFile(d.file(i), generate(uint64(i), eventsPerFile), 0o644))
	}
	return err
}

func (d *Demo) adder() []string { return []string{d.tool, JobCommand, "add", "{output}", "{parts}"} }

func (d *Demo) analyse(ctx context.Context) (uint64, error) {
	dataset, err := d.client.AddDataset(ctx, "dimuon", "dimuon/")
	if err != nil {
		return 0, err
	}
	d.Say("Dataset dimuon has %d files of toy muon pairs, %s in all.", dataset.GetFiles(), units.Size(dataset.GetBytes()).Human())
	task, err := d.client.Submit(ctx, client.Submission{Spec: &api.TaskSpec{
		Name: "dimuon mass", Datasets: []string{"dimuon"}, FilesPerJob: 3, Each: []*api.Sweep{{Name: "cut", Values: cuts()}},
		Program: &api.Program{
			Command: []string{d.tool, JobCommand, "fill", "{cut}", "{input}"}, Outputs: []string{output}, Merge: d.adder(),
		},
	}})
	if err != nil {
		return 0, err
	}
	d.Say("Task %d fills a mass histogram for each of %d momentum cuts, in %d jobs.", task.GetTask(), len(cuts()), task.GetJobs())
	reclaimed := false
	_, err = d.client.Wait(ctx, task.GetTask(), func(s *api.TaskStatus) {
		d.Progress(s)
		if !reclaimed && s.GetCommitted() >= s.GetTotal()/4 {
			reclaimed = true
			d.reclaim()
		}
	})
	return task.GetTask(), err
}

func (d *Demo) reclaim() {
	d.Say("Reclaim wave: the owners take back 4 of the 10 machines, 3 with notice and 1 without.")
	for _, name := range []string{"r0-pilot-0", "r0-pilot-1", "r1-pilot-0"} {
		d.grid.Signal(name, syscall.SIGTERM)
	}
	d.grid.Kill("r1-pilot-1")
}

func (d *Demo) mergeAndCheck(ctx context.Context, task uint64) error {
	merge, err := d.client.Merge(ctx, &api.MergeRequest{Task: task, Output: output, Command: d.adder()}, nil, "")
	if err != nil {
		return err
	}
	d.Say("Every job committed. Task %d merges their histograms.", merge.GetTask())
	if _, err := d.client.Wait(ctx, merge.GetTask(), d.Progress); err != nil {
		return err
	}
	results, folders := filepath.Join(d.dir, "results"), map[string]string{}
	if _, err := d.client.Get(ctx, merge.GetTask(), results, client.GetOptions{Progress: func(job client.ManifestJob) {
		folders[job.Labels["cut"]] = filepath.Join(results, fmt.Sprint(job.Job))
	}}); err != nil {
		return err
	}
	for i, label := range cuts() {
		var got, want histogram
		cut, err := strconv.ParseFloat(label, 64)
		for file := range files {
			err = errors.Join(err, want.fill(d.file(file), cut))
		}
		if err = errors.Join(err, got.add(filepath.Join(folders[label], output))); err != nil {
			return err
		}
		if got != want {
			return fmt.Errorf("wrong answer for cut %s: the grid gave %v, and this machine %v", label, got[:], want[:])
		}
		if i == 0 {
			d.Say("")
			fmt.Fprintf(d.Out, "Dimuon mass, both muons above %s GeV:\n%s\n", label, &got)
		}
	}
	fmt.Fprintf(d.Out, "answer        correct: all %d histograms equal those computed directly\n", len(cuts()))
	return nil
}

func (d *Demo) report(ctx context.Context, task uint64) error {
	var jobs, interrupted int
	for job, err := range d.client.Jobs(ctx, task, "") {
		if err != nil {
			return err
		}
		jobs++
		if job.AttemptCount() > 1 {
			interrupted++
		}
	}
	grid, err := d.client.Overview.Grid(ctx, &api.GridRequest{})
	if err != nil {
		return err
	}
	var origin, served units.Size
	for _, r := range grid.GetRegions() {
		origin, served = origin+units.Size(r.GetOriginBytes()), served+units.Size(r.GetServedBytes())
	}
	fmt.Fprintf(d.Out, "jobs          %d committed once each; %d of them were interrupted and went on elsewhere\n", jobs, interrupted)
	fmt.Fprintf(d.Out, "hit rate      %.1f%% of %s read by jobs\n", 100*(1-float64(origin)/float64(max(served, 1))), served.Human())
	_, err = fmt.Fprintf(d.Out, "origin bytes  %s, for a dataset of %s\n", origin.Human(), units.Size(files*eventsPerFile*eventBytes).Human())
	return err
}
