package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
)

// Programs exit 0 after a signal, a failed write, a read that timed out or a damaged library. So a run is trusted only
// if nothing was recorded against it from its start until its work is taken, be that an output, a save or a step.

var (
	errSignalled = errors.New("the job's processes got a signal from outside")
	errDiskFull  = fault.Host("the machine's disk is full or failing, or was during the run")
	errBadFile   = errors.New("a read or write failed through no fault of the program's")
)

// signalled returns an error if the sandbox has had that kind of signal.
func signalled(box *workdir.Box, kind trace.Event) error {
	if name, has := box.Seen()[kind]; has {
		return fmt.Errorf("%w (%s)", errSignalled, name)
	}
	return nil
}

// fileFault returns the error of the machine's that the sandbox's program has met, if it has.
func fileFault(box *workdir.Box) error {
	seen := box.SeenOfProgram()
	if details, has := seen[trace.DiskFailed]; has {
		return fmt.Errorf("%w: %s", errDiskFull, details)
	}
	if details, has := seen[trace.FileFailed]; has {
		return fmt.Errorf("%w: %s", errBadFile, details)
	}
	return nil
}

// barred returns an error if the site has kept the program from an address. Whether it then fails or goes on, it might do better elsewhere.
func barred(box *workdir.Box) error {
	if to, has := box.SeenOfProgram()[trace.Barred]; has {
		return fault.New(api.Outcome_OUTCOME_SYSTEM_FAULT, "the program tried to connect to %s, which its site bars", to).Because(api.Cause_CAUSE_BARRED)
	}
	return nil
}

// cramped returns an error if a limit that the site has set may have cut the program's work short. One that has failed gives its own reason.
func cramped(box *workdir.Box, failed bool) error {
	if limit, reached := box.AtFileLimit(); reached {
		return fmt.Errorf("%w: %s", errBadFile, trace.FileLimit(limit))
	}
	if limit, has := box.SeenOfProgram()[trace.Cramped]; has && !failed {
		return fmt.Errorf("one of the job's processes failed after it had met this machine's limit of %s", limit)
	}
	return nil
}

// folderLook is how often a run learns that a folder has been replaced under it, so that it need not go on for nothing.
const folderLook = 10 * time.Second

// record is what may speak against one run. Nothing in it is ever cleared.
type record struct {
	ctx  context.Context
	a    *Attempt
	disk *diskRecord
}

// startRecord begins the record of a run, which lasts until ctx ends.
func (a *Attempt) startRecord(ctx context.Context) record {
	return record{ctx, a, a.runner.disk.watch(ctx, a.box)}
}

// spoilt returns why the run cannot be trusted, as far as that is known at little cost.
func (r record) spoilt() error {
	if err := cmp.Or(r.a.inputs.Failure(), barred(r.a.box), r.a.box.Outdated(folderLook)); err != nil {
		return err
	}
	if err := r.disk.failure(); err != nil {
		r.a.nextDiskCheck = time.Time{}
		return cmp.Or(r.a.checkDisk(), err)
	}
	return nil
}

// check must pass before any of the run's work is taken. failed says that the program has.
//
// A signal that was kept from the program spoils no save. One that has reached it does: a second may have cut the save short,
// and the kernel merges signals, so they cannot be counted.
func (r record) check(failed bool) error {
	r.disk.lookAgain(failed)
	return cmp.Or(local.Reread(r.a.shown...), r.a.box.CheckCopies(r.a.rewrites...), r.a.inputs.Check(), r.a.box.Outdated(0), r.spoilt(), cramped(r.a.box, failed),
		r.missedNames(), signalled(r.a.box, trace.Struck), r.a.views.debugged(r.a, failed), r.leftRead(failed))
}

// missedNames fails an untraced run if its sandbox lacks a name that the machine has gained. The folder above its software
// may gain names all the time, so after a few attempts only those count that the program may have looked for.
func (r record) missedNames() error {
	const few = 3
	box, id := r.a.box, r.a.b.GetId()
	early := cmp.Or(uint32(id.GetHandout()), id.GetAttempt()) <= few // a handout goes by its ticket's number
	if box.Traces() {
		return nil
	}
	_, err := unlessSilent(r.a.setup, "the folders that it shows to jobs", func() (bool, error) { return true, box.Gained(early) }, nil)
	return err
}

// leftRead fails a run that has left a read which its task demands whole, unless the program has failed with a reason of its own.
func (r record) leftRead(failed bool) error {
	if failed {
		return nil
	}
	return r.a.inputs.Left()
}

// A probation lasts until what a run has used of its software, and of the inputs that stay, has been checked. For one that was not traced, it also lasts until a
// signal which ended it would have reached its supervisor too. Later runs go on meanwhile, but nothing that holds its work leaves the machine.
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
	earlier, box, p := a.probation, a.box, &probation{over: make(chan struct{}), long: long}
	a.probation = p
	whole, checkUsed := slices.Concat(unread, a.setup.held), func() error { return nil }
	if used, known := box.SoftwareUsed(); known && a.setup.software != nil {
		whole = slices.DeleteFunc(whole, func(it *local.Item) bool { return it == a.setup.software })
		checkUsed = a.setup.software.CheckUsedLater(used)
	}
	checkWhole := whole.CheckLater()
	skew := skewOf(box)
	time.AfterFunc(skew, func() {
		if skew > 0 {
			p.err = signalled(box, trace.Struck)
		}
		p.err = cmp.Or(p.err, earlier.wait(context.Background()), checkUsed(), checkWhole()) // in turn, so that quick steps share one check
		close(p.over)
	})
}

// watchSoftware checks each entry soon after the program has first used it, and ends a run that has met damage.
// A page that the device has given wrongly is still in memory then, and may not be hours later.
func (a *Attempt) watchSoftware(done <-chan struct{}, kill func(error)) {
	look := time.NewTicker(time.Second)
	defer look.Stop()
	for checked := 0; ; {
		select {
		case <-done:
			return
		case <-look.C:
		}
		if used, _ := a.box.SoftwareUsed(); len(used) > checked {
			check := a.setup.software.CheckUsedLater(used[checked:])
			checked = len(used)
			go func() { // the run's end does not wait for it, and its probation hears of any damage too
				if err := check(); errors.Is(err, local.ErrDamaged) {
					kill(err)
				}
			}()
		}
	}
}

// skewOf returns how long after a program's end its sandbox may yet learn of a signal that has reached it.
func skewOf(box *workdir.Box) time.Duration {
	if box.Traces() {
		return 0
	}
	return sandbox.SignalSkew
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
