package job

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/sameness"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/plan"
	"example.org/tess/internal/site/job/stayup"
	"example.org/tess/internal/site/sandbox"
)

// runResident has the program that stays up do the steps from step up to end, and returns their outputs.
func (a *Attempt) runResident(ctx context.Context, step, end int) (files []outputs.File, err error) {
	first, last := a.counted.Between(step, end)
	slice, input := 0, ""
	if a.b.GetProgram().GetSlices() > 0 {
		slice, _ = a.plan.SliceOf(step)
	}
	if i, _ := a.plan.Inputs(step); a.plan.Listed.PerInput {
		input = a.inputs.Name(i * a.plan.Width())
	}
	lines := append([]string{fmt.Sprint(a.plan.ResidentJob(), slice, first, last) + " " + input},
		a.plan.Told(step, a.inputs.Name, a.plan.Own(step, a.counted, a.friends.trees))...)
	line := strings.Join(lines, "\n")
	if strings.Count(line, "\n") >= len(lines) {
		return nil, fault.Blame("a program that stays up cannot be given a file with a line break in its name, except with --stream")
	}

	fresh := !a.resident.Up() // or it may leave, as a starter too may
	if err = a.serve(ctx, step, line); errors.Is(err, stayup.ErrLeft) && !fresh {
		err = a.serve(ctx, step, line)
	}
	if errors.Is(err, stayup.ErrLeft) {
		err = fault.Blame("the program ended without taking a step: with --stay-up it must loop over tess.steps(), or read $TESS_STEP")
	}
	if err == nil && a.resident.Up() { // its files add up, though no step lasts until it is measured
		err = a.checkDisk()
	}
	if fault.Outcome(err) == api.Outcome_OUTCOME_OUT_OF_DISK && a.box.Used {
		err = outputs.ErrLeftOver
		a.nextDiskCheck = time.Time{}
	}
	if err == nil {
		files, err = a.collectStep(step)
	}
	if err == nil && a.resident.Up() {
		err = outputs.TakeAway(a.box, files)
	}
	// A sent file that has been taken as an output comes back only with a clean directory.
	if err != nil || slices.ContainsFunc(files, func(f outputs.File) bool { return a.box.Sent.Has(f.Name) }) {
		a.resident.Stop()
	}
	return files, err
}

// serve gives a step to the program, which it starts in a clean directory if it is not up.
func (a *Attempt) serve(ctx context.Context, step int, line string) error {
	var args []string
	if !a.resident.Serves() {
		a.retire()
		var err error
		if args, err = a.plan.ResidentCommand(step, a.inputs.Name); err != nil {
			return err
		}
		if err := a.populate(nil); err != nil {
			return err
		}
	}
	started := a.startsAgain()
	end, err := a.runWith(ctx, args, 0, func(ctx context.Context, cmd sandbox.Command) (sandbox.Result, error) {
		if args != nil {
			cmd.Env = plan.ForResident(a.env)
			if err := a.startResident(cmd); err != nil {
				return sandbox.Result{}, err
			}
		}
		return a.resident.Serve(ctx, line, cmd, started)
	})
	if err != nil {
		return err
	}
	return end.failure()
}

// retire comes before a program is started. It leaves the attempt an idle starter, or no resident.
func (a *Attempt) retire() {
	if a.resident.Retire(); !a.resident.Up() {
		a.resident = nil
	}
	a.inputs.End()
}

// startResident starts the program that stays up, or has it forked before its first step.
func (a *Attempt) startResident(cmd sandbox.Command) (err error) {
	if a.forks() {
		if err = a.needStarter(cmd); err == nil {
			a.resident.Fork(a.residentKey(), a.orderFor(cmd), a.plan.Changing())
			a.resident.Began[a.beginning()] = a.beginning() != ""
		}
	} else if a.resident, err = stayup.Start(a.box, cmd, a.plan.Changing(), a.setup.inImage); err == nil {
		a.resident.Program = a.residentKey()
	}
	return err
}

// startsAgain keeps the time up to the call of started from counting against --time, if the program is only started because the job
// was cut. A start that outlasts the whole limit counts from there on.
func (a *Attempt) startsAgain() (started func()) {
	if a.progress.First == 0 || a.resident.Serves() || a.freeUntil.Load() != nil || len(a.progress.Done) > 0 {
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
// It is that of their bindings, and what this machine has made of them.
func (a *Attempt) residentKey() string {
	key := fmt.Sprintf("%x %q %v %p", sameness.Of(sameness.Process).Add(a.b).Key(), plan.ForResident(a.env), a.setup.tenant, a.setup.bundle)
	if len(a.b.GetInputs()) > 0 && !a.plan.Listed.PerInput {
		return key + a.spool.Dir // its arguments name this attempt's inputs
	}
	if slices.ContainsFunc(a.plan.Words, func(word string) bool { return strings.Contains(word, "{job}") }) {
		return key + fmt.Sprint(" job ", a.b.GetId().GetJob())
	}
	return key
}

// acquire gets the attempt a sandbox: that of a waiting resident of its own kind, or else an empty one.
func (a *Attempt) acquire() (err error) {
	parking := &a.runner.parking
	a.memory = a.b.GetNeeds().GetResources().GetMemoryBytes()
	a.runner.memory.Add(a.memory)
	var p *stayup.Parked
	if a.plan.StaysUp() {
		key := a.residentKey()
		p = parking.Take(func(p *stayup.Parked) bool { return p.Program == key })
	}
	if p == nil && a.forks() {
		p = a.takeStarter()
	}
	if p != nil {
		a.resident, a.box = p.Resident, p.Box
		p.Held.Release()
		return nil
	}
	// The attempt may have been given the memory that a resident holds. A merge is brief, and its task may go on.
	// That of a held slot is another's only if the machine's does not do for both.
	if p := parking.Take(func(p *stayup.Parked) bool {
		return p.Hold == 0 && (!a.plan.Gathers() || p.Task != a.b.GetId().GetTask())
	}); p != nil {
		parking.End(p)
	}
	for a.runner.memory.Load()+parking.Memory() > a.runner.cfg.MemoryBytes {
		if p = parking.Take(func(p *stayup.Parked) bool { return p.Hold > 0 }); p == nil {
			break
		}
		parking.End(p)
	}
	a.box, err = a.setup.buildBox(a.setup.tenant)
	return err
}

// setAside leaves the attempt's resident, if it has one, in its sandbox, and gets another sandbox for a merge.
func (a *Attempt) setAside() (err error) {
	if !a.resident.Up() || a.forks() {
		return nil
	}
	a.box, err = a.setup.buildBox(a.setup.tenant)
	return err
}

// park keeps the attempt's resident for the next attempt, with its sandbox and its software, or else ends it.
// The inputs must have been closed.
func (a *Attempt) park() {
	a.runner.memory.Add(-a.memory)
	r := a.resident
	if r == nil {
		return
	}
	r.RunUntil(time.Time{})
	p := &stayup.Parked{Resident: r, Task: a.b.GetId().GetTask(), Memory: a.memory, Held: a.setup.held}
	if a.forks() {
		p.Key, p.Hold = a.starterKey(), api.Duration(a.b.GetProgram().GetWarm().GetHoldS())
	}
	a.setup.held = nil
	if a.box == r.Box {
		a.box = nil
	}
	if !a.opts.Notice.given() && a.gpus == nil && r.ReadyForAnother() { // its GPUs go to the next job
		a.runner.parking.Add(p)
	} else {
		a.runner.parking.End(p)
	}
}
