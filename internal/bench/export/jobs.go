package export

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/bench/scenario"
)

// addTask adds those of a task's jobs that ended in the period. One that had to wait for other tasks counts as submitted when it started.
func (e *exporter) addTask(ctx context.Context, c *client.Client, t *api.TaskStatus) error {
	shown, err := c.Tasks.Show(ctx, &api.ShowRequest{Task: t.GetTask()})
	if err != nil {
		return err
	}
	spec, name := shown.GetSpec(), strconv.FormatUint(t.GetTask(), 10)
	like := scenario.Job{User: scenario.Label(t.GetUser()), Task: scenario.Label(name), SubmitS: e.at(t.GetSubmittedMs()), Checkpoints: spec.GetProgram().GetCheckpoint() != ""}
	if len(spec.GetAfter())+len(spec.GetInputTasks()) > 0 {
		like.SubmitS = e.at(t.GetFirstStartMs())
	}
	if every := spec.GetProgram().GetSaveEveryS(); every > 0 && like.Checkpoints {
		e.CheckpointIntervalS = min(e.CheckpointIntervalS, every)
	}
	like.Checkpoints, like.Deliver = like.Checkpoints || spec.GetProgram().GetAutoSave(), len(t.GetDeliveries()) > 0
	var divisible []int
	var steps, inputs int
	for job, err := range c.JobsAs(ctx, &api.JobsRequest{Task: t.GetTask(), WithoutInputs: true, WithNeeds: true}) {
		if err != nil {
			return err
		}
		j := like
		j.Name = scenario.Label(fmt.Sprintf("%s.%d", name, job.GetJob()))
		if !e.describeJob(&j, job.Job, spec.GetProgram().Streams()) {
			continue
		}
		if j.Tag == scenario.TagFails || len(j.Inputs) == 0 { // these cannot have slices, and a task's jobs must all have the same
			j.Task += "-whole"
			j.Checkpoints = j.Checkpoints || job.GetSteps() > 1
		} else {
			divisible, steps, inputs = append(divisible, len(e.Jobs)), steps+int(job.GetSteps()), inputs+len(j.Inputs)
		}
		e.Jobs = append(e.Jobs, j)
	}
	for _, i := range divisible {
		if steps > len(divisible) {
			e.Jobs[i].Slices, e.Jobs[i].Checkpoints = max(int(math.Round(float64(steps)/float64(inputs))), 1), false
		}
	}
	return nil
}

// describeJob fills j, and reports whether the job belongs in the scenario. Its length is the time that it computed in the period
// and did not lose, on whichever machines it had.
func (e *exporter) describeJob(j *scenario.Job, job *api.Job, streams bool) bool {
	var endedMs int64
	var kept []*api.Attempt
	var computed, read, failed, failures float64
	for _, a := range job.GetAttempts() {
		u := a.GetUsage()
		if endedMs = max(endedMs, a.GetEndedMs()); a.GetEndedMs() < e.FromMs || a.GetStartedMs() > e.toMs {
			continue
		}
		ran := max(u.GetWallS()-u.GetStalledS(), 0)
		switch a.GetOutcome() {
		case api.Outcome_OUTCOME_SUCCEEDED, api.Outcome_OUTCOME_PIECE_DONE:
			j.ComputeS, j.OutputBytes = j.ComputeS+ran, max(j.OutputBytes, a.GetStored().GetSize())
			kept, computed, read = append(kept, a), computed+ran, read+float64(u.GetReadBytes())
			continue
		case api.Outcome_OUTCOME_RECLAIMED, api.Outcome_OUTCOME_LOST:
			where, at := [2]string{a.GetSite(), fmt.Sprint(a.GetPilot(), int(e.at(a.GetEndedMs())/e.CheckpointIntervalS/2))}, e.at(a.GetStartedMs())+u.GetWallS()
			e.losses[where] = max(e.losses[where], at)
		case api.Outcome_OUTCOME_FAILED:
			failed, failures = failed+ran, failures+1
		default:
		}
		if !a.GetOutlived() {
			j.ComputeS += max(u.GetSavedS()-u.GetResumedS(), 0)
		}
		if u.GetSaveBytes() > 0 {
			e.saves.jobs, e.saves.bytes = e.saves.jobs+1, e.saves.bytes+u.GetSaveBytes()
		}
	}
	needs := job.GetNeeds().GetResources()
	j.Cores, j.GPUs, j.MemoryMB = int(max(needs.GetCores(), 1)), int(needs.GetGpus()), needs.GetMemoryBytes()/scenario.MB
	j.EstimateS, j.Fraction = job.GetNeeds().GetEstimateS(), 1
	switch {
	case endedMs != 0 && endedMs < e.FromMs:
		return false
	case endedMs > e.toMs, job.GetState() != "committed" && (job.GetState() != "failed" || failures == 0), len(kept)+int(failures) == 0:
		e.leftOut++
		return false
	case job.GetState() == "failed":
		j.Tag, j.ComputeS = scenario.TagFails, failed/failures
		return true
	}
	e.FinishS = max(e.FinishS, e.at(endedMs))
	if wasted := failed / max(failures, 1) / j.ComputeS; wasted > 0 {
		j.Crashes = slices.Repeat([]float64{min(wasted, 0.99)}, min(int(failures), scenario.MostCrashes))
	}
	var size float64
	for _, f := range job.GetInputFiles() {
		j.Inputs, size = append(j.Inputs, e.Files[e.file(f)].Name), size+float64(f.GetSize())
	}
	if streams && size > 0 && computed > 0 { // which part it read is not kept, so all jobs read the first
		j.Fraction = min(read*j.ComputeS/computed/size, 1)
	}
	for _, a := range kept {
		e.ranAt(a, j, job)
	}
	return true
}

// ranAt notes where a job, or a piece of it, ran.
func (e *exporter) ranAt(a *api.Attempt, j *scenario.Job, job *api.Job) {
	most := cmp.Or(e.largest[a.GetSite()], &scenario.Job{})
	most.Cores, most.GPUs, most.MemoryMB = max(most.Cores, j.Cores), max(most.GPUs, j.GPUs), max(most.MemoryMB, j.MemoryMB)
	e.largest[a.GetSite()] = most

	files := job.GetInputFiles()
	if steps, n := int(a.GetSteps()), len(files); a.GetEndStep() > 0 {
		files = files[min(int(a.GetId().GetPiece())*n/steps, n):min((int(a.GetEndStep())*n+steps-1)/steps, n)]
	}
	if e.reads[a.GetRegion()] == nil {
		e.reads[a.GetRegion()] = map[int]*reading{}
	}
	for _, f := range files {
		r := cmp.Or(e.reads[a.GetRegion()][e.file(f)], &reading{firstS: math.Inf(1)})
		r.firstS, r.bytes = min(r.firstS, e.at(a.GetStartedMs())), max(r.bytes, j.Fraction*float64(f.GetSize()))
		e.reads[a.GetRegion()][e.file(f)] = r
	}
}

// file returns a file's position, and adds it if it is new. Origins that share any file are taken to mirror each other.
func (e *exporter) file(f *api.File) int {
	if at, known := e.files[f.GetId()]; known {
		return at
	}
	home := e.Origins[0].Name
	holds := func(o scenario.Origin) bool {
		return len(f.GetOrigins()) == 0 || slices.Contains(f.GetOrigins(), o.Name)
	}
	if i := slices.IndexFunc(e.Origins, holds); i >= 0 {
		home = e.Origins[i].Name
	}
	for i, o := range e.Origins {
		if holds(o) && o.Name != home && !slices.Contains(o.Mirrors, home) {
			e.Origins[i].Mirrors = append(o.Mirrors, home)
		}
	}
	name := fmt.Sprintf("f%d", f.GetId())
	e.files[f.GetId()], e.Files = len(e.Files), append(e.Files, scenario.File{Name: name, Dataset: "all", Size: f.GetSize(), Origin: home, ContentSeed: scenario.Label(name)})
	return len(e.Files) - 1
}
