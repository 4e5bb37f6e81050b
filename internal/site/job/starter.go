package job

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/stayup"
	"example.org/tess/internal/site/sandbox"
)

// forks reports whether the attempt's programs are forked by its task's starter. They are not if they need more than a sandbox.
func (a *Attempt) forks() bool {
	p := a.b.GetProgram()
	_, listsInputs := p.GetEnv()[api.InputsVariable]
	return len(p.GetWarm().GetStarter()) > 0 && !a.setup.hasImage() && a.b.GetNeeds().GetResources().GetGpus() == 0 &&
		!a.savesWithinSteps() && !a.setup.tenant.Fuse && !listsInputs && a.opts.Probe == nil
}

// numbersAttempt reports whether a setting is one of those that a starter is given with each order.
func numbersAttempt(setting string) bool {
	name, _, _ := strings.Cut(setting, "=")
	return slices.Contains([]string{"TESS_TASK", api.JobVariable, "TESS_PIECE", "TESS_ATTEMPT"}, name)
}

func starterEnv(env []string) []string { return slices.DeleteFunc(slices.Clone(env), numbersAttempt) }

// starterKey is the same for two attempts only if they are one user's, and would start the same starter in the same way.
func (a *Attempt) starterKey() string {
	needs := a.b.GetNeeds().GetResources()
	return fmt.Sprintf("%q %q %q %v %p %d %d %t %t", a.b.GetUser(), a.b.GetProgram().GetWarm().GetStarter(), starterEnv(a.env), a.setup.tenant, a.setup.software,
		needs.GetMemoryBytes(), needs.GetDiskBytes()-a.inputs.Disk(), a.reusing.notesSystem(), a.runner.debuggers.has(a.b.GetId().GetTask()))
}

// takeStarter returns a waiting starter of the attempt's kind, which is idle or has ended, or nil.
// One that has read the same before comes first, and one whose fork may be wanted again last.
func (a *Attempt) takeStarter() *stayup.Parked {
	key, task := a.starterKey(), a.b.GetId().GetTask()
	for _, suits := range []func(*stayup.Parked) bool{
		func(p *stayup.Parked) bool { return p.Began[a.beginning()] },
		func(p *stayup.Parked) bool { return p.Task != task || p.Program == "" },
		func(*stayup.Parked) bool { return true },
	} {
		if p := a.runner.parking.Take(func(p *stayup.Parked) bool { return p.Key == key && suits(p) }); p != nil {
			p.Retire()
			return p
		}
	}
	return nil
}

// beginning is the file and the step at which a program that stays up begins to read. It is empty for any other.
func (a *Attempt) beginning() string {
	if inputs := a.b.GetInputs(); len(inputs) > 0 && a.plan.StaysUp() {
		return fmt.Sprint(inputs[0].GetFile().GetId(), a.b.GetId().GetPiece())
	}
	return ""
}

func (a *Attempt) orderFor(cmd sandbox.Command) stayup.Order {
	order := stayup.Order{Args: cmd.Args, Env: map[string]string{}}
	if a.b.GetProgram().GetWarm().GetHoldS() > 0 {
		order.Room = cmd.Disk
	}
	for _, setting := range cmd.Env {
		if name, value, _ := strings.Cut(setting, "="); numbersAttempt(setting) {
			order.Env[name] = value
		}
	}
	return order
}

// needStarter starts the attempt's, unless it has one, with the limits of a command.
func (a *Attempt) needStarter(cmd sandbox.Command) (err error) {
	if a.resident != nil {
		return nil
	}
	cmd.Args, cmd.Env = a.b.GetProgram().GetWarm().GetStarter(), starterEnv(cmd.Env)
	if a.resident, err = stayup.Start(a.box, cmd, nil, a.setup.inImage); err == nil {
		a.resident.AsStarter()
	}
	return err
}

// runForked is runOnce, for an attempt that has a starter.
func (a *Attempt) runForked(ctx context.Context, args []string, result string) error {
	a.retire()
	fresh := a.resident == nil
	if err := a.makeWay(result); err != nil {
		return err
	}
	end, err := a.runWith(ctx, args, 0, func(ctx context.Context, cmd sandbox.Command) (sandbox.Result, error) {
		if err := a.needStarter(cmd); err != nil {
			return sandbox.Result{}, err
		}
		return a.resident.Serve(ctx, a.orderFor(cmd).Line(), cmd, func() {})
	})
	a.inputs.End()
	if err == nil {
		err = end.failure()
	}
	if err != nil {
		a.resident.Stop()
	}
	switch {
	case !errors.Is(err, stayup.ErrLeft):
		return err
	case fresh:
		return fault.Blame("the task's --starter ended without taking an order")
	}
	return a.runForked(ctx, args, result)
}
