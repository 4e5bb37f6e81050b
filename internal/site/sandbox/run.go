package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Command is a program to run in a sandbox.
type Command struct {
	// Args[0] is looked up on Env's PATH, then in the working directory.
	Args []string
	// Env is the whole environment, except HOME and TMPDIR. Later entries win.
	Env []string
	// Memory, if not zero, is the most that all its processes may hold, in bytes.
	Memory int64
	// Grows, if set, is called when they first hold half of that, and what it returns when they have ended.
	Grows func() (ended func())
	// Threads, if not zero, is the most that its processes may have in all.
	Threads int
	// Cores is how many processors it gets, where the host pins programs. 0 is one.
	Cores int
	// Disk is what it may write, which the caller must see to.
	Disk int64

	// Untraced runs it as on a machine that forbids tracing, so that it can use a debugger.
	Untraced bool
	// NoLoans is as in trace.Options.
	NoLoans bool
	// Contained says that Args start a container runtime, which starts the program in another root.
	Contained bool
	// Until, if set, is when all its processes are stopped, as by SIGSTOP.
	Until time.Time
	// Steering is read while the program runs.
	Steering       <-chan Steer
	Stdout, Stderr io.Writer
	// Stdin, if set, is a pipe or a terminal that has been made for the program alone.
	Stdin *os.File
	// Terminal says that it is the latter. The program then controls it, and prints there.
	Terminal bool
	// Images, if set, lets the caller take those of a traced program that has no Stdin.
	Images *Images
}

// Result says how a program ended.
type Result struct {
	// Grown is set only in a supervisor's message that comes before the result: see Command.Grows.
	Grown bool
	// StartError is why the program could not be started, if it could not.
	StartError string
	// Shortage is set if that was the machine's fault. Run returns an error then.
	Shortage bool
	// Stuck is set if some process outlasted SIGKILL. Run returns an error then too.
	Stuck bool
	// ExitCode is -1 if Signal ended the program.
	ExitCode int
	Signal   syscall.Signal
	// Terminated is set if a Steer's SIGTERM was sent in time to be seen.
	Terminated bool
	// OutOfMemory is set if the program was killed for passing Command.Memory.
	OutOfMemory bool
	// Refused is why the image of Command.Images was not resumed. With Exposed, it is why the program was ended that has seen a pause.
	Refused string
	Exposed bool
	// Breach, if set, says how it broke another limit, for which it was killed.
	Breach     string
	CPU        time.Duration
	PeakMemory int64
}

// Temp is the programs' TMPDIR, as they know it.
func (c *Sandbox) Temp() string { return c.Inside(c.dir + "/tmp") }

func (c supervised) Run(ctx context.Context, cmd Command) (Result, error) {
	c.contained.Store(cmd.Contained)
	traced := c.Traces() && !cmd.Untraced
	c.alarms.noteStart(traced)
	defer c.alarms.noteEnd()
	var ledger string
	cmd.Env, ledger = withLedger(cmd.Env, c.Temp(), traced)
	cmd.Env = append([]string{"HOME=" + c.Home(), "TMPDIR=" + c.Temp()}, cmd.Env...)
	if c.owner.guards.confined.Any() { // names are then looked up over TCP
		cmd.Env = append([]string{"RES_OPTIONS=use-vc"}, cmd.Env...)
	}
	cores, giveBack := c.owner.cores.take(max(cmd.Cores, 1))
	defer giveBack()
	if !c.isolated {
		cmd.Env = append(cmd.Env, markName+c.dir+"/")
	}
	var copying sync.WaitGroup
	var reading, writing []*os.File
	var outlets []*outputCopier
	err := errors.Join(c.awaitSupervisor(), c.cgroup.setLimit(c.groupLimit(cmd)))
	writers, site := []io.Writer{cmd.Stdout, cmd.Stderr}, c.siteFolders()
	if c.lookups.Store(&lookups{began: time.Now()}); len(site) > 0 {
		writers = append(writers, c.lookups.Load())
	}
	for _, w := range writers {
		r, pipe, pipeErr := c.pipe()
		if err = errors.Join(err, pipeErr); pipeErr == nil {
			reading, writing = append(reading, r), append(writing, pipe)
			o := &outputCopier{pipe: r, w: w}
			outlets = append(outlets, o)
			copying.Go(o.drain)
		}
	}
	c.outlets.Store(&outlets)
	given := writing
	if cmd.Stdin != nil {
		if given = append(given, cmd.Stdin); c.chown {
			err = errors.Join(err, cmd.Stdin.Chown(nobody, nobody))
		}
	}
	var result Result
	if err == nil {
		run := &launch{
			Args: cmd.Args, Env: cmd.Env, Memory: cmd.Memory, Threads: cmd.Threads, Disk: cmd.Disk, KillTicks: c.killTicks,
			Barred: c.owner.guards.barred, Confined: c.owner.guards.confined, Cores: cores, Traced: traced, NoLoans: cmd.NoLoans, Ledger: ledger, Site: site, Terminal: cmd.Terminal,
		}
		uses, list := c.startUses(run, cmd.Contained)
		defer func() { uses.end(err == nil && result.StartError == "") }()
		if run.Images = cmd.Images != nil && traced; run.Images {
			list = append(list, cmd.Images.theirs)
		}
		err = c.link.send(order{Run: run, Dir: c.Inside(c.Work()), Until: instantOf(cmd.Until)}, slices.Concat(given, list)...)
	}
	closeAll(writing)
	if err == nil {
		result, err = c.await(ctx, cmd)
	}
	c.broken = c.broken || result.Breach != ""
	if result.Stuck {
		c.stuck, err = true, errStuck
	} else if result.Shortage {
		result, err = Result{}, errors.New(result.StartError)
	}
	if err == nil {
		err = reopen(c.Work())
	}
	if (err != nil || result.ExitCode != 0) && c.cgroup.passedLimit() {
		c.broken, result, err = true, Result{OutOfMemory: true, ExitCode: -1, Signal: syscall.SIGKILL, PeakMemory: cmd.Memory}, nil
	}
	if err != nil {
		c.broken = true
		closeAll(reading)
		err = fmt.Errorf("the sandbox failed: %w", err)
	}
	// The pipes are at their end unless the program handed one out of the sandbox.
	abandon := time.AfterFunc(10*time.Second, func() { closeAll(reading) })
	copying.Wait()
	abandon.Stop()
	closeAll(reading)
	return result, err
}

// groupLimit is the memory that the kernel may charge to a program, which on tmpfs includes its files.
// The supervisor's own watch still holds its processes to cmd.Memory.
func (c *Sandbox) groupLimit(cmd Command) int64 {
	if cmd.Memory > 0 && c.cgroup.dir != "" && c.inMemory() {
		if cmd.Images != nil { // the last, and the one that is being taken
			return 3 * (cmd.Memory + cmd.Disk)
		}
		return cmd.Memory + cmd.Disk
	}
	return cmd.Memory
}

// pipe returns a pipe that the program may open again as /dev/stdout.
func (c *Sandbox) pipe() (r, w *os.File, err error) {
	var ends [2]int // os.Pipe would have Go watch the program's end too
	if err := syscall.Pipe2(ends[:], syscall.O_CLOEXEC); err != nil {
		return nil, nil, os.NewSyscallError("pipe2", err)
	}
	err = syscall.SetNonblock(ends[0], true)
	r, w = os.NewFile(uintptr(ends[0]), "output"), os.NewFile(uintptr(ends[1]), "output")
	if err == nil && c.chown {
		err = w.Chown(nobody, nobody)
	}
	if err != nil {
		closeAll([]*os.File{r, w})
		return nil, nil, err
	}
	return r, w, nil
}

// await relays steering to the supervisor until it reports the program's end.
func (c *Sandbox) await(ctx context.Context, cmd Command) (Result, error) {
	done := make(chan struct{})
	var relay sync.WaitGroup
	obeyed := true
	relay.Go(func() {
		// A failed send means that the supervisor is gone, which receive reports.
		for {
			select {
			case s := <-cmd.Steering:
				_ = c.link.send(order{Signal: s.Signal, Until: instantOf(s.Until)})
			case <-ctx.Done():
				obeyed = c.kill(done)
				return
			case <-done:
				return
			}
		}
	})
	var result Result
	_, err := c.link.receive(&result)
	if result.Grown {
		if result = (Result{}); cmd.Grows != nil {
			defer cmd.Grows()()
		}
		_, err = c.link.receive(&result)
	}
	close(done)
	relay.Wait() // so that no signal meant for this program follows the next one's start
	result.Stuck = result.Stuck || !obeyed
	return result, err
}
