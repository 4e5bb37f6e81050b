package job

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/syntax/cmdline"
)

func (a *Attempt) staysUp() bool { return a.b.GetProgram().GetStayUp() && !a.gathers() }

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
		slice, _ = a.plan.listed.Slice(step - a.plan.base)
	}
	if i, _ := a.plan.inputs(step); a.plan.listed.PerInput {
		input = a.inputs.name(i)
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
		err = a.takeAway(outputs)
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
		a.inputs.endReads()
		var known []cmdline.Value // the program fills in those that change from step to step
		if !a.plan.listed.PerInput {
			known = append(known, a.plan.files(step, a.inputs.name))
		}
		var err error
		if args, err = fill(a.plan.words, a.plan.placeholders(known...)); err != nil {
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
			a.resident.signalled = a.signalled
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

// takeAway removes a step's outputs from under the program, so that none is changed or counted again.
// One that is still open may lack its end.
func (a *Attempt) takeAway(outputs []file) error {
	if len(outputs) == 0 {
		return nil
	}
	work, err := openWork(a.box)
	if err != nil {
		return err
	}
	defer work.Close()
	open := a.box.Writing()
	for _, f := range outputs {
		info, err := work.Stat(f.name)
		if err == nil && slices.ContainsFunc(open, func(o fs.FileInfo) bool { return os.SameFile(o, info) }) {
			return blame("the program asked for its next step with the output %s still open: close it first", f.name)
		}
	}
	for _, f := range outputs {
		if err := work.Remove(f.name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return badName("the output", f.name, err)
		}
	}
	return nil
}
