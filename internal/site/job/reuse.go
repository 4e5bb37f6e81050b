package job

import (
	"context"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/earlier"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/saves"
)

// reusing is an attempt's part in --reuse: it takes up what its binding offers, and keeps the job's steps for later ones.
type reusing struct {
	a      *Attempt
	runs   earlier.Runs
	whole  *api.Reused    // if all of the job has been taken from another
	hidden []outputs.File // which that one had
	site   siteNotes
}

func (r *reusing) offers() []*api.Offer { return r.a.b.GetReuse().GetOffers() }

func (r *reusing) loader() earlier.Loader {
	return earlier.Loader{Fetch: r.a.runner.cfg.FetchEarlier, Spool: r.a.spool, SameSite: r.sameSite}
}

// takeWhole returns the outputs of a job that is the same altogether, if they are to be had. That needs no software and no sandbox.
func (r *reusing) takeWhole(ctx context.Context) (files []outputs.File, taken bool, err error) {
	a := r.a
	if len(r.offers()) != 1 || !r.offers()[0].GetWork().GetWhole() || a.b.GetPiece() != nil {
		return nil, false, nil
	}
	var job *earlier.Job
	offer := r.offers()[0]
	err = a.waitFor(ctx, func(ctx context.Context) (err error) {
		job, err = r.loader().Job(ctx, offer)
		return err
	})
	if job == nil || a.span.Claim(a.plan.Steps()) < a.plan.Steps() {
		return nil, false, err
	}
	r.whole, r.hidden = offer.GetWork(), job.Hidden
	r.print(job.Printed, offer.GetResumedLog())
	a.span.Finish(a.plan.Steps())
	return job.Outputs, true, nil
}

// load gets the offered runs among the steps that are left.
func (r *reusing) load(ctx context.Context) error {
	if len(r.offers()) == 0 {
		return nil
	}
	r.takeMarks()
	end, _ := r.a.span.Limit()
	return r.a.waitFor(ctx, func(ctx context.Context) (err error) {
		r.runs, err = r.loader().Runs(ctx, r.offers(), r.a.progress.Next(), end)
		return err
	})
}

// take finishes the run that begins at a step, if it has been loaded.
func (r *reusing) take(step int) bool {
	run := r.runs.From(step)
	if run == nil || run.First != step || r.a.span.Claim(run.End) < run.End {
		return false
	}
	if len(r.a.progress.State) > 0 { // an earlier attempt has begun the step, and its logs have that
		return false
	}
	r.print(run.Printed[:], run.Resumed)
	run.Site = r.site.fresh(run.Site)
	if r.a.finish(run.Finished); r.a.progress.Next() < run.End { // it has been given back
		return true
	}
	r.a.pacer.Count(run.Entries)
	// It could be loaded again, so it is saved only before a step that runs, for a racer and for partial results.
	if end, _ := r.a.span.Limit(); run.End < r.upTo(run.End-1, end) {
		r.a.save()
	}
	return true
}

// upTo brings the limit of a run that begins at a step forward to where the next loaded one begins.
func (r *reusing) upTo(step, limit int) int {
	if run := r.runs.From(step + 1); run != nil {
		return min(limit, run.First)
	}
	return limit
}

func (r *reusing) print(texts [][]byte, resumed bool) {
	_, _ = r.a.stdout.Write(texts[0]) // a log keeps its own error
	_, _ = r.a.stderr.Write(texts[1])
	r.a.progress.Resumed = r.a.progress.Resumed || resumed
}

// keep returns what to store beside a job's outputs. That is nothing if it would not fit, which must not fail the job.
func (r *reusing) keep(files []outputs.File) (hidden []outputs.File, err error) {
	a := r.a
	if !a.b.GetReuse().GetKeepSteps() || earlier.Clashes(files) {
		return nil, nil
	}
	if hidden = r.hidden; r.whole == nil {
		folders := stepFolders(a.b.GetProgram(), a.plan.Steps(), a.progress.Done)
		hidden, err = earlier.Keep(a.progress.Done, func(run int, name string) string {
			if a.plan.Merges() {
				return ""
			}
			return folders[run] + name
		})
	}
	if all := slices.Concat(files, hidden); parcelShare(all) >= fullParcel || a.spool.CheckSize(outputs.SizeOf(all)) != nil {
		return nil, err
	}
	return hidden, err
}

// pack makes the parcel of a job that has succeeded.
func (r *reusing) pack(files []outputs.File) (_ *parcel.Parcel, err error) {
	done := slices.Clone(r.a.progress.Done)
	if r.a.progress.Done = done; len(done) > 0 { // the last run answers for the merge
		done[len(done)-1].Site = slices.Concat(done[len(done)-1].Site, r.takeSite())
	}
	noted := len(r.hidden) > 0 || slices.ContainsFunc(done, func(f saves.Finished) bool { return len(f.Site) > 0 })
	if r.hidden, err = r.keep(files); err != nil {
		return nil, err
	} else if len(r.hidden) == 0 {
		r.a.progress.Unvetted = r.a.progress.Unvetted || noted // nobody could check the site's files
		return r.a.pack(files, nil)
	}
	return r.a.pack(slices.Concat(files, r.hidden), []byte(parcel.HidingNote))
}

// takeMarks gives the job the doubts of the work that it is offered. A leader of release 0.7 offers work that is not vetted.
func (r *reusing) takeMarks() {
	p := &r.a.progress
	for _, o := range r.offers() {
		p.Unvetted, p.Untraced = p.Unvetted || !o.GetVetted(), p.Untraced || o.GetUntraced()
	}
}

// describe says what a job that has been packed took from others, and whether it keeps its steps.
func (r *reusing) describe(u *api.Usage) {
	r.takeMarks()
	u.KeptSteps, u.Vetted, u.Untraced = len(r.hidden) > 0, !r.a.progress.Unvetted, r.a.progress.Untraced
	if r.whole != nil {
		u.Reused = []*api.Reused{r.whole}
		return
	}
	from, step := map[saves.Origin]*api.Reused{}, 0
	for _, done := range r.a.progress.Done {
		if o := done.Reused; o != nil {
			job := saves.Origin{Task: o.Task, Job: o.Job}
			if from[job] == nil {
				from[job] = &api.Reused{Task: o.Task, Job: o.Job, StepsPerInput: r.stepsPerInput()}
				u.Reused = append(u.Reused, from[job])
			}
			from[job].Add(uint32(step), uint32(done.End), uint32(o.Step))
		}
		step = done.End
	}
}

func (r *reusing) stepsPerInput() uint32 {
	if one := api.StepsOf(r.a.b.GetProgram(), r.a.b.GetArgs(), []int64{0}); one.PerInput {
		return uint32(one.Count())
	}
	return 0
}
