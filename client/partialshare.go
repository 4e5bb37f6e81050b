package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"sync"
	"time"

	"example.org/tess/api"
)

func digestOf(sizes []int64) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, sizes)))
}

// An amount of work is entries or steps that have been counted, and the bytes of those that have not.
type amount struct{ counted, countedBytes, bytes float64 }

// A groupTally is the work of one PartialGroup.
type groupTally struct {
	PartialGroup
	done, all amount
}

// shares works out how much of a task some runs are.
// A file whose entries have not been counted is taken to have as many for each byte as the others of its group.
type shares struct {
	program *api.Program
	groups  []*groupTally
	index   map[string]int
}

func newShares(program *api.Program) *shares {
	return &shares{program: program, index: map[string]int{}}
}

func (j *PartialJob) committed() bool { return len(j.Runs) == 1 && j.Runs[0].Object != "" }

// noteCounts takes what pilots have counted.
func (j *PartialJob) noteCounts(steps api.Steps) {
	for _, run := range j.Runs {
		if input, _ := steps.Inputs(run.First, run.End); run.Of != nil {
			j.Entries[input] = *run.Of
		}
	}
}

// countRest counts a job's other inputs, in a region where its task has begun, as far as that is quick.
func (g *gleaner) countRest(ctx context.Context, task uint64, job Job, found *PartialJob, opts PartialOptions) {
	const fewFiles, patience = 64, time.Second
	files, region := 0, ""
	for _, other := range job.page.GetJobs()[:min(len(job.page.GetJobs()), fewFiles+1)] {
		if files += len(other.GetInputSizes()); len(other.GetAttempts()) > 0 {
			region = other.GetAttempts()[0].GetRegion()
		}
	}
	if files > fewFiles || region == "" || len(found.Entries) == len(job.GetInputSizes()) || found.committed() && found.Runs[0].Entries > 0 && len(job.GetSkipped()) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	rehearsal, _ := g.Tasks.Rehearse(ctx, &api.RehearseRequest{Task: task, Job: job.GetJob(), Region: region}) // without it the estimate does
	var counting sync.WaitGroup
	counts := make([]*int64, len(rehearsal.GetBinding().GetInputs()))
	for i, input := range rehearsal.GetBinding().GetInputs() {
		if _, known := found.Entries[i]; !known {
			counting.Go(func() {
				if n, err := opts.Count(ctx, rehearsal, input); err == nil {
					counts[i] = &n
				}
			})
		}
	}
	counting.Wait()
	for i, n := range counts {
		if n != nil {
			found.Entries[i] = *n
		}
	}
}

// add counts a job and its runs, and returns the number of its group.
func (s *shares) add(job *api.Job, steps api.Steps, found PartialJob) int {
	name := fmt.Sprintf("%q %q", job.GetDataset(), job.GetLabels())
	if _, known := s.index[name]; !known {
		s.index[name], s.groups = len(s.groups), append(s.groups, &groupTally{PartialGroup: PartialGroup{Dataset: job.GetDataset(), Labels: job.GetLabels()}})
	}
	g := s.groups[s.index[name]]
	if s.program.GetEntries() != "" {
		g.addEntries(job, steps, found, cmp.Or(s.program.GetSample(), 1))
		return s.index[name]
	}
	g.all.counted += float64(steps.Count())
	for _, run := range found.Runs {
		g.done.counted += float64(run.End - run.First)
	}
	if found.committed() {
		g.done.counted -= float64(len(job.GetSkipped()))
	}
	return s.index[name]
}

func (g *groupTally) addEntries(job *api.Job, steps api.Steps, found PartialJob, sample float64) {
	sizes := job.GetInputSizes()
	for _, run := range found.Runs {
		if g.done.counted += float64(run.Entries); run.Of == nil && run.Entries == 0 { // what a pilot of release 0.6 has stored has no count
			from, to := steps.Inputs(run.First, min(run.End, steps.Count()))
			for i := from; i < to; i++ {
				first, end := steps.Reading(i)
				g.done.add(found.Entries, sizes, i, sample*float64(min(end, run.End)-max(first, run.First))/float64(end-first))
			}
		}
	}
	if found.committed() && found.Runs[0].Entries > 0 && len(job.GetSkipped()) == 0 {
		g.all.counted, g.all.countedBytes = g.all.counted+float64(found.Runs[0].Entries)/sample, g.all.countedBytes+steps.Bytes(sizes, 0, steps.Count())
		return
	}
	for i := range sizes {
		g.all.add(found.Entries, sizes, i, 1)
	}
}

// add takes a part of one input.
func (a *amount) add(entries map[int]int64, sizes []int64, input int, part float64) {
	if n, counted := entries[input]; !counted {
		a.bytes += part * float64(max(sizes[input], 1))
	} else if n > 0 {
		a.counted, a.countedBytes = a.counted+part*float64(n), a.countedBytes+part*float64(sizes[input])
	}
}

// sum returns each group's share, and the task's.
func (s *shares) sum(done bool) (groups []PartialGroup, share float64) {
	most := math.Nextafter(1, 0)
	if done {
		most = 1
	}
	ratio := func(part, whole float64) float64 { return min(part/max(whole, 1e-9), most) }
	var counted, countedBytes, part, whole float64
	for _, g := range s.groups {
		counted, countedBytes = counted+g.all.counted, countedBytes+g.all.countedBytes
	}
	for _, g := range s.groups {
		density := cmp.Or(g.all.counted/max(g.all.countedBytes, 1), counted/max(countedBytes, 1), 1)
		own, all := g.done.counted+density*g.done.bytes, g.all.counted+density*g.all.bytes
		g.Share, part, whole = ratio(own, all), part+own, whole+all
		groups = append(groups, g.PartialGroup)
	}
	return groups, ratio(part, whole)
}
