package job

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/sandbox"
)

// residentEnv leaves out the variables that would go stale in a program that outlives its attempt.
func (a *Attempt) residentEnv() []string {
	return slices.DeleteFunc(slices.Clone(a.env), func(setting string) bool {
		name, _, _ := strings.Cut(setting, "=")
		return slices.Contains([]string{"TESS_JOB", "TESS_PIECE", "TESS_ATTEMPT"}, name)
	})
}

// runResident has the program that stays up do the steps from step up to end, and returns their outputs.
func (a *Attempt) runResident(ctx context.Context, step, end int) (outputs []file, err error) {
	first, last := a.counted.between(step, end)
	slice, input := 0, ""
	if a.b.GetProgram().GetSlices() > 0 {
		slice, _ = a.plan.sliceOf(step)
	}
	if i, _ := a.plan.inputs(step); a.plan.listed.PerInput {
		input = a.inputs.Name(i)
	}
	if strings.Contains(input, "\n") {
		return nil, blame("a program that stays up cannot be given a file with a line break in its name, except with --stream")
	}
	line := fmt.Sprint(a.b.GetId().GetJob(), slice, first, last) + " " + input

	fresh := !a.resident.up()
	if err = a.serve(ctx, step, line); errors.Is(err, errLeft) && !fresh {
		err = a.serve(ctx, step, line)
	}
	if errors.Is(err, errLeft) {
		err = blame("the program ended without taking a step: with --stay-up it must loop over tess.steps(), or read $TESS_STEP")
	}
	if err == nil {
		outputs, err = a.collectStep(step)
	}
	if err == nil && a.resident.up() {
		err = takeAway(a.box, outputs)
	}
	if err != nil {
		a.resident.stop()
	}
	return outputs, err
}

// serve gives a step to the program, which it starts in a clean directory if it is not up.
func (a *Attempt) serve(ctx context.Context, step int, line string) error {
	var args []string
	if !a.resident.up() {
		a.resident.stop()
		a.resident = nil
		a.inputs.End()
		var err error
		if args, err = a.plan.residentCommand(step, a.inputs.Name); err != nil {
			return err
		}
		if err := a.populate(nil); err != nil {
			return err
		}
	}
	started := a.startsAgain()
	end, err := a.runWith(ctx, args, 0, func(ctx context.Context, cmd sandbox.Command) (_ sandbox.Result, err error) {
		if a.resident == nil {
			cmd.Env = a.residentEnv()
			if a.resident, err = startResident(a.box, cmd, a.inImage); err != nil {
				return sandbox.Result{}, err
			}
		}
		return a.resident.serve(ctx, line, cmd, started)
	})
	if err != nil {
		return err
	}
	return end.failure()
}

// startsAgain keeps the time up to the call of started from counting against --time, if the program is only started because the job
// was cut. A start that outlasts the whole limit counts from there on.
func (a *Attempt) startsAgain() (started func()) {
	if a.first == 0 || a.resident != nil || a.freeUntil.Load() != nil || len(a.done) > 0 {
		return func() {}
	}
	latest := time.Now().Add(api.Duration(a.b.GetNeeds().GetTimeS()))
	a.freeUntil.Store(&latest)
	return func() {
		if now := time.Now(); now.Before(latest) {
			a.freeUntil.Store(&now)
		}
	}
}

// residentKey is the same for two attempts only if they would start the same program in the same way.
func (a *Attempt) residentKey() string {
	key := fmt.Sprintf("%q %q %q %q %v %p %d", a.plan.words, a.b.GetDataset(), a.b.GetLabels(), a.residentEnv(),
		a.shows, a.bundle, a.b.GetNeeds().GetResources().GetMemoryBytes())
	if len(a.b.GetInputs()) > 0 && !a.plan.listed.PerInput {
		return key + a.spool.dir // its arguments name this attempt's inputs
	}
	if slices.ContainsFunc(a.plan.words, func(word string) bool { return strings.Contains(word, "{job}") }) {
		return key + fmt.Sprint(" job ", a.b.GetId().GetJob())
	}
	return key
}

// acquire gets the attempt a sandbox: that of a waiting resident of its own kind, or else an empty one.
func (a *Attempt) acquire(tenant sandbox.Tenant) (err error) {
	a.shows = tenant
	if a.plan.staysUp() {
		key := a.residentKey()
		if p := a.runner.parking.take(func(p *parked) bool { return p.key == key }); p != nil {
			a.resident, a.box = p.resident, p.box
			p.held.release()
			return nil
		}
	}
	// The attempt may have been given the memory that a resident holds. A merge is brief, and its task may go on.
	if p := a.runner.parking.take(func(p *parked) bool { return !a.plan.gathers() || p.task != a.b.GetId().GetTask() }); p != nil {
		a.runner.parking.end(p)
	}
	a.box, err = a.buildBox(a.shows)
	return err
}

// setAside leaves the attempt's resident, if it has one, in its sandbox, and gets another sandbox for a merge.
func (a *Attempt) setAside() (err error) {
	if !a.resident.up() {
		return nil
	}
	a.box, err = a.buildBox(a.shows)
	return err
}

// park keeps the attempt's resident for the next attempt, with its sandbox and its software, or else ends it.
// The inputs must have been closed.
func (a *Attempt) park() {
	r := a.resident
	if r == nil {
		return
	}
	r.runUntil(time.Time{})
	p := &parked{resident: r, key: a.residentKey(), task: a.b.GetId().GetTask(), held: a.held}
	a.held = nil
	if a.box == r.box {
		a.box = nil
	}
	if !a.opts.Notice.given() && r.readyForAnother() {
		a.runner.parking.add(p)
	} else {
		a.runner.parking.end(p)
	}
}
