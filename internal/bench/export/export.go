// Package export writes what a real grid did in a period as a scenario. It uses only the public API, as an admin.
//
// A grid does not keep all that a scenario says. What is inferred instead is told beside the code that does it, and in journal/what-to-buy.md.
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/bench/bound"
	"example.org/tess/internal/bench/scenario"
)

// A Night is a scenario, and what is known of it beside.
type Night struct {
	*scenario.Scenario `json:"-"`
	FromMs             int64    `json:"from_ms"`
	FinishS            float64  `json:"finish_s"` // when its last job really ended
	Notes              []string `json:"notes"`    // what had to be assumed or left out
}

const observedFile = "observed.json"

// Save writes n as a scenario's folder.
func (n *Night) Save(dir string) error {
	if err := n.Scenario.Save(dir); err != nil {
		return err
	}
	return scenario.WriteJSON(filepath.Join(dir, observedFile), n)
}

// ObservedS returns how long the night in a folder really took, or 0 if it was not exported.
func ObservedS(dir string) (float64, error) {
	var n Night
	if err := scenario.ReadJSON(filepath.Join(dir, observedFile), &n); !errors.Is(err, fs.ErrNotExist) {
		return n.FinishS, err
	}
	return 0, nil
}

// An exporter gathers a night.
type exporter struct {
	Night
	hours *api.Hours
	toMs  int64 // a little after the last work that the report saw, which is sampled

	files   map[uint64]int              // positions in Files, by id
	reads   map[string]map[int]*reading // by region and file
	largest map[string]*scenario.Job    // by site: the most of each resource that a job there had
	losses  map[[2]string]float64       // by site and pilot: when it was reclaimed or fell silent
	saves   struct{ jobs, bytes int64 }
	leftOut int
}

func (e *exporter) note(format string, args ...any) {
	e.Notes = append(e.Notes, fmt.Sprintf(format, args...))
}

// at is a time of day in the scenario's seconds.
func (e *exporter) at(ms int64) float64 { return float64(max(ms-e.FromMs, 0)) / 1000 }

// From exports the work that a grid did in a period.
func From(ctx context.Context, c *client.Client, period *api.HoursRequest) (*Night, error) {
	dir, err := c.Admin.GetDirectory(ctx, &api.GetDirectoryRequest{})
	if err != nil {
		return nil, err
	}
	h, err := c.Accounts.Report(ctx, period)
	if err != nil {
		return nil, err
	}
	e := &exporter{
		Night: Night{Scenario: &scenario.Scenario{}, FromMs: h.GetFromMs()}, hours: h,
		files: map[uint64]int{}, reads: map[string]map[int]*reading{}, largest: map[string]*scenario.Job{}, losses: map[[2]string]float64{},
	}
	e.toMs = min(h.GetToMs()+int64(1000*dir.GetLayout().GetSettings().GetLeaseS()), cmp.Or(period.GetToMs(), math.MaxInt64))
	e.describeGrid(dir)
	var tasks []*api.TaskStatus
	for t, err := range c.ListTasks(ctx, true) {
		if err != nil {
			return nil, err
		}
		if t.GetRetryOf() == 0 && t.GetSubmittedMs() < e.toMs && cmp.Or(t.GetEndedMs(), e.toMs) > h.GetFromMs() {
			tasks = append(tasks, t)
		}
	}
	for _, t := range slices.Backward(tasks) {
		if err := e.addTask(ctx, c, t); err != nil {
			return nil, fmt.Errorf("task %d: %w", t.GetTask(), err)
		}
	}
	if len(e.Jobs) == 0 || len(h.GetSites()) == 0 {
		return nil, errors.New("no job is recorded as having ended in that period")
	}
	if e.leftOut > 0 {
		e.note("jobs that did not end in the period, or ended without running, are left out: %d", e.leftOut)
	}
	e.Version, e.LimitS, e.NoticeS = 2, 10*e.FinishS, e.CheckpointIntervalS/10
	e.CheckpointBytes, e.OutputBytes = max(e.saves.bytes/max(e.saves.jobs, 1), 1), 1
	e.inferWarmth()
	for _, site := range h.GetSites() {
		e.addPilots(site)
	}
	e.SortEvents()
	if err := e.Validate(); err != nil {
		return nil, err
	}
	e.Bounds = bound.Of(e.Scenario)
	return &e.Night, nil
}
