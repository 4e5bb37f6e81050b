package job

import (
	"cmp"
	"context"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/plan"
	"example.org/tess/internal/site/sandbox"
)

// A Probe has a rehearsal repeat only what ended an earlier attempt. If that was the merge, all the steps run first.
type Probe struct {
	// Failed is that attempt's usage. With none, the job's first step is run.
	Failed *api.Usage
	// Attach, if set, is called in place of the program, or after a merge that has failed. No limit of time or memory then holds.
	Attach func(cmd sandbox.Command, run func(sandbox.Command) (sandbox.Result, error)) (sandbox.Result, error)
}

// steps returns those of the run to repeat. They are none for a merge, and if there is no probe.
func (p *Probe) steps(job plan.Plan) (first, end int) {
	if p == nil {
		return 0, 0
	}
	if run := p.Failed.GetFailedRun(); run != nil {
		first, end = int(run.GetFirst()), int(run.GetEnd())
	} else { // as from a pilot of release 0.6
		first = int(p.Failed.GetNextStep())
	}
	if first >= job.Steps() {
		return 0, 0
	}
	slice, of := job.SliceOf(first)
	if last := first - slice + of; end <= first || end > last {
		end = last
	}
	return first, end
}

// narrow leaves a new attempt only those steps.
func (p *Probe) narrow(a *Attempt) {
	if first, end := p.steps(a.plan); first < end {
		a.span, a.progress.First = plan.NewSpan(&api.Binding{Id: &api.AttemptID{Piece: uint32(first)}}, end), first
	}
}

func (p *Probe) narrows(a *Attempt) bool {
	first, end := p.steps(a.plan)
	return first < end
}

// run runs them, and returns their outputs under their own names.
func (p *Probe) run(ctx context.Context, a *Attempt) (files []outputs.File, err error) {
	first, end := p.steps(a.plan)
	defer func() {
		if err != nil {
			err = a.plan.During(first, err)
		}
	}()
	if err := a.inputs.Await(ctx, a.box.Sandbox, first); err != nil {
		return nil, err
	}
	reached, err := a.reach(ctx, first, end)
	if err != nil {
		return nil, err
	}
	if !a.counted.Covers(first) || a.counted.PerRun > 0 { // or else this machine would size the range afresh
		end = reached
	}
	if p.Attach == nil {
		return a.runEntries(ctx, first, end)
	}
	args, err := a.stepCommand(first, end)
	if err != nil {
		return nil, err
	}
	if err := p.attend(ctx, a, args); err != nil {
		return nil, err
	}
	return a.spool.Collect(a.box, nil)
}

// afterMerge follows a merge that has failed.
func (p *Probe) afterMerge(ctx context.Context, a *Attempt, args []string, failure error) error {
	if p == nil || p.Attach == nil || !stepsFault(failure) {
		return failure
	}
	return cmp.Or(p.attend(ctx, a, args), failure)
}

// attend hands a command to the person, in a clean directory.
func (p *Probe) attend(ctx context.Context, a *Attempt, args []string) error {
	if err := cmp.Or(a.populate(nil), a.listInputs()); err != nil {
		return err
	}
	defer a.inputs.End()
	defer a.inputs.Begin(func(error) {})()
	a.box.Untraced = true
	cmd := sandbox.Command{Args: args, Env: a.env, Threads: a.plan.MostThreads(), Cores: a.plan.Cores(), Stdout: a.stdout, Stderr: a.stderr}
	result, err := p.Attach(cmd, func(cmd sandbox.Command) (sandbox.Result, error) {
		cmd, err := a.setup.inImage(a.box, cmd)
		if err != nil {
			return sandbox.Result{}, err
		}
		return a.box.Run(ctx, cmd)
	})
	a.meter.Ran(result)
	return cmp.Or(err, ending{Result: result}.failure())
}
