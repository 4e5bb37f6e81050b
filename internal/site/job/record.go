package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
)

// Programs exit 0 after a signal, a failed write, a read that timed out or a damaged library. So a run is trusted only
// if nothing was recorded against it from its start until its work is taken, be that an output, a save or a step.

var errSignalled = errors.New("the job's processes got a signal from outside")

// folderLook is how often a run learns that a folder has been replaced under it, so that it need not go on for nothing.
const folderLook = 10 * time.Second

// record is what may speak against one run. Nothing in it is ever cleared.
type record struct {
	a        *Attempt
	diskFull func() bool
	checked  *time.Time // when its work was last taken, or it began
}

// startRecord begins the record of a run, which lasts until ctx ends.
func (a *Attempt) startRecord(ctx context.Context) record {
	return record{a, a.runner.disk.watch(ctx, a.box.Sandbox), new(time.Now())}
}

// spoilt returns why the run cannot be trusted, as far as that is known at little cost.
func (r record) spoilt() error {
	if err := cmp.Or(r.a.inputs.Failure(), r.a.box.Outdated(folderLook)); err != nil || !r.diskFull() {
		return err
	}
	r.a.nextDiskCheck = time.Time{}
	return cmp.Or(r.a.checkDisk(), errDiskFull)
}

// check must pass before any of the run's work is taken.
// After a signal not even a save is: a second may have cut it short, and the kernel merges signals, so they cannot be counted.
func (r record) check() error {
	r.a.runner.disk.look(r.a.box.Sandbox, true)
	work := time.Since(*r.checked)
	*r.checked = time.Now()
	if err := cmp.Or(r.a.setup.held.Check(work), local.Intact(r.a.shown...), r.a.inputs.Check(), r.a.box.Outdated(0), r.spoilt()); err != nil {
		return err
	}
	if r.a.box.Signalled() {
		return errSignalled
	}
	return nil
}

// A probation lasts until a run is so old that a signal which ended it would have reached its supervisor too,
// and its software, and the inputs that stay, have been read again. Later runs go on meanwhile, but nothing that holds its work leaves the machine.
type probation struct {
	over chan struct{}
	long bool // it may be, since there are files to read
	err  error
}

// startProbation follows a run's end or a live save. It takes in those before.
func (a *Attempt) startProbation() {
	var unread local.Items
	if a.inputs != nil {
		unread = a.inputs.Unread()
	}
	long := a.b.GetImage() != nil || a.b.GetSoftware() != nil || len(unread) > 0
	earlier, signalled, p := a.probation, a.box.Signalled, &probation{over: make(chan struct{}), long: long}
	a.probation = p
	reread := slices.Concat(unread, a.setup.held).RereadLater()
	time.AfterFunc(sandbox.SignalSkew, func() {
		if signalled() {
			p.err = errSignalled
		}
		p.err = cmp.Or(p.err, reread(), earlier.wait(context.Background()))
		close(p.over)
	})
}

// wait returns why the work must not be kept, if it must not. ctx ends only a long wait. There need be no probation.
func (p *probation) wait(ctx context.Context) error {
	if p == nil {
		return nil
	}
	if !p.long {
		ctx = context.WithoutCancel(ctx)
	}
	select {
	case <-p.over:
		return p.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// killedFromOutside reports whether a program died as it would of a batch system's signal.
func (e ending) killedFromOutside() bool {
	return slices.Contains([]syscall.Signal{syscall.SIGINT, syscall.SIGHUP}, syscall.Signal(e.code()-128)) ||
		!e.Terminated && e.code() == 128+int(syscall.SIGTERM)
}

// blameSignal turns an attempt's error into a reclaim if it came of a signal that the pilot has had too.
func (a *Attempt) blameSignal(err error) error {
	if errors.Is(err, errSignalled) && a.opts.Notice.comesSoon() {
		return fault.Reclaimed()
	}
	return err
}

var errDiskFull = fmt.Errorf("the machine's disk is full or failing, or was during the run: %w", syscall.ENOSPC)
