package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/fence"
	"example.org/tess/internal/site/trace"
)

// guards are the tracer and the fence, as far as this machine allows them.
type guards struct {
	tracing, fencing error // why not
	pinning          error
	barred           fence.Barred
	confined         fence.Confinement
}

// Tracing returns nil if programs are traced, and otherwise why they are not.
func (h *Host) Tracing() error { return h.guards.tracing }

// Traces reports whether the sandbox traces its programs, unless a Command says otherwise.
func (c *Sandbox) Traces() bool { return c.owner.Tracing() == nil }

// Fencing returns nil if programs are kept from Config.Barred, and otherwise why they are not.
// One that is not isolated could still have another process of the account connect for it.
func (h *Host) Fencing() error { return h.guards.fencing }

// Pinning returns nil if programs are held to their share of Config.Cores, and otherwise why they are not.
func (h *Host) Pinning() error { return h.guards.pinning }

// tryGuards fails if a fault keeps it from finding out. It needs to know whether sandboxes are isolated.
func (h *Host) tryGuards(cfg Config) error {
	g := &h.guards
	var tracingErr, fencingErr, pinningErr error
	var trying sync.WaitGroup
	if cfg.NoTracing {
		g.tracing = errors.New("tracing is turned off")
	} else {
		trying.Go(func() { g.tracing, tracingErr = tracingTrial.try() })
	}
	if h.cores != nil {
		trying.Go(func() { g.pinning, pinningErr = pinningTrial.try() })
	}
	if cfg.Confined.Any() {
		g.fencing, fencingErr = confiningTrial.try()
	} else if len(cfg.Barred) > 0 || cfg.Confined.NeedsFence() {
		g.fencing, fencingErr = fencingTrial.try()
	}
	trying.Wait()
	if g.fencing == nil {
		g.barred, g.confined = cfg.Barred, cfg.Confined
	}
	if err := cmp.Or(tracingErr, fencingErr, pinningErr); err != nil {
		return fmt.Errorf("cannot tell whether this machine lets jobs be traced and fenced in (try again): %w", err)
	}
	return nil
}

// A trial is made in a process of its own, since a site's rules may kill one that makes a forbidden call.
type trial string

const (
	trialName = "tess-trial"

	tracingTrial   trial = "trace"
	fencingTrial   trial = "fence"
	connecting     trial = "connect" // the program that the last starts
	confiningTrial trial = "confine"
	pinningTrial   trial = "pin"

	exitRefused = 3
)

func (t trial) try() (refused, err error) {
	r, w, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer r.Close()
	process, err := startCopy([]string{trialName, string(t)}, &syscall.SysProcAttr{Setsid: true}, []*os.File{w})
	_ = w.Close()
	if err != nil {
		return nil, err
	}
	said, _ := io.ReadAll(r) // its exit code has the verdict
	end, err := process.Wait()
	switch {
	case err != nil || end.Success():
		return nil, err
	case end.ExitCode() == exitRefused:
		return errors.New(string(said)), nil
	case end.Sys().(syscall.WaitStatus).Signal() == unix.SIGSYS:
		return errors.New("a seccomp filter of the site's kills whoever tries"), nil
	}
	return nil, fmt.Errorf("%v: %s", end, said)
}

// run is the trial's own process, and returns its exit code.
func (t trial) run() int {
	if t == connecting {
		return connectToNothing()
	}
	runtime.LockOSThread()
	err := dropPrivileges(false)
	if err == nil {
		err = map[trial]func() error{tracingTrial: tryTracing, fencingTrial: tryFencing, confiningTrial: tryConfining, pinningTrial: tryPinning}[t]()
	}
	if err == nil {
		return 0
	}
	_, _ = unix.Write(supervisorFD, []byte(err.Error()))
	if errors.Is(err, trace.ErrRefused) || errors.Is(err, errNoFence) || errors.Is(err, errNoPin) {
		return exitRefused
	}
	return 1
}

func runToEnd(p trace.Program, opts *trace.Options) trace.Ending {
	p.Dir = "/"
	r, err := trace.Start(p, opts)
	if err != nil {
		return trace.Ending{Err: err}
	}
	r.Wait()
	end := r.Ending()
	if end.Status.Signal() == unix.SIGSYS {
		end.Err = fmt.Errorf("%w: a seccomp filter of the site's kills whoever adds one", trace.ErrRefused)
	}
	return end
}

// tryTracing starts a program that does not exist, which must be the only failure.
func tryTracing() error {
	end := runToEnd(trace.Program{}, &trace.Options{Tell: func(trace.Event, string) {}})
	if errors.Is(end.Err, unix.ENOENT) {
		return nil
	}
	return cmp.Or(end.Err, fmt.Errorf("a traced process ended with status %#x", end.Status))
}

var errNoFence = errors.New("connections cannot be checked, which needs Linux 5.6 and leave to inspect processes")

func tryConfining() error {
	if err := fence.TryConfining(); err != nil {
		return fmt.Errorf("%w: %w", errNoFence, err)
	}
	return tryFencing()
}

func tryFencing() error {
	if _, err := fence.Raise(nil, fence.Confinement{}, 0); err != nil {
		return fmt.Errorf("%w: %w", errNoFence, err)
	}
	end := runToEnd(trace.Program{Path: "/proc/self/exe", Args: []string{trialName, string(connecting)}}, nil)
	switch errno := syscall.Errno(end.Status.ExitStatus()); {
	case end.Err != nil || errno == unix.ECONNREFUSED:
		return end.Err
	case forbidden(errno) || errno == unix.EFAULT:
		return fmt.Errorf("%w: %w", errNoFence, errno)
	}
	return fmt.Errorf("a fenced process ended with status %#x", end.Status)
}

// connectToNothing returns the number of the error that a connection to an unused local name gives.
func connectToNothing() int {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err == nil {
		err = unix.Connect(socket, &unix.SockaddrUnix{Name: fmt.Sprintf("@%s-%d", trialName, now())})
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	return int(errno)
}

// fenceIn raises the fence before the first program, if there is to be one.
func (k *supervisor) fenceIn(barred fence.Barred, confined fence.Confinement) (err error) {
	if k.fence == nil && (len(barred) > 0 || confined.NeedsFence()) {
		account := 0
		if k.Root != "" { // or programs have the pilot's
			account = k.Who.account()
		}
		if k.fence, err = fence.Raise(barred, confined, account); err != nil {
			return fmt.Errorf("%w: %w", errNoFence, err)
		}
		k.fence.Lenient.Store(k.Root == "")
	}
	return err
}
