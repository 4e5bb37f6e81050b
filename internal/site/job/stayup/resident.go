// Package stayup talks to a program that stays up from step to step, and keeps it between attempts.
package stayup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/sandbox"
)

// pipesDir is the folder, among a sandbox's inputs, of the two named pipes.
const pipesDir = "steps"

// A Resident is a program that stays up from step to step. It writes a line to one named pipe to ask
// for a step, which also says that it has finished the one before, and reads the step from another.
type Resident struct {
	Box            *workdir.Box
	endReads       func() // of the last attempt that it served; may be nil
	asks, steps    *os.File
	stdout, stderr outputSwitch
	kill           context.CancelFunc
	steering       chan sandbox.Steer
	until          time.Time // as last steered

	values  string // the names of what it is told after a step's first line, which it must repeat when it asks
	request string // the line with which it last asked
	asked   chan string
	ended   chan struct{} // closed once result and err are set, and all its processes are gone
	result  sandbox.Result
	err     error
	waiting bool          // it has asked, and has had no answer
	served  bool          // it has been given a step
	cpu     time.Duration // that earlier steps were charged

	starter bool   // it forks the programs: see starter.go
	order   string // for the fork that is to take the next step
	// Program tells apart the programs that stay up. It is that of the one that takes steps, if there is one.
	Program string
	// Began has the places in their inputs at which a starter's forks have begun.
	Began map[string]bool
}

// Start runs cmd in the sandbox until it ends or is stopped. Each step will have a further line for each of values.
func Start(box *workdir.Box, cmd sandbox.Command, values []string, inImage func(*workdir.Box, sandbox.Command) (sandbox.Command, error)) (*Resident, error) {
	r := &Resident{Box: box, steering: make(chan sandbox.Steer), values: strings.Join(values, " "), asked: make(chan string), ended: make(chan struct{})}
	dir := filepath.Join(box.Inputs(), pipesDir)
	if err := cmp.Or(os.RemoveAll(dir), sandbox.MkdirAll(dir)); err != nil {
		return nil, err
	}
	var askErr, stepErr error
	r.asks, askErr = makePipe(box, dir+"/ask")
	r.steps, stepErr = makePipe(box, dir+"/step")
	if err := cmp.Or(askErr, stepErr); err != nil {
		r.closePipes()
		return nil, err
	}
	r.stdout.set(cmd.Stdout)
	r.stderr.set(cmd.Stderr)
	cmd, err := inImage(box, sandbox.Command{
		Args: cmd.Args, Memory: cmd.Memory, Disk: cmd.Disk, Threads: cmd.Threads, Cores: cmd.Cores, Stdout: &r.stdout, Stderr: &r.stderr, Steering: r.steering,
		Env: append(slices.Clip(cmd.Env), "TESS_ASK="+box.Inside(r.asks.Name()), "TESS_STEP="+box.Inside(r.steps.Name()), "TESS_VALUES="+r.values),
	})
	if err != nil {
		r.closePipes()
		return nil, err
	}
	ctx, kill := context.WithCancel(context.Background())
	r.kill = kill
	go func() {
		defer close(r.ended)
		r.result, r.err = box.Run(ctx, cmd)
		_ = r.steps.SetWriteDeadline(time.Now()) // a step may be more than the pipe holds
	}()
	go r.listen(ctx)
	return r, nil
}

// makePipe holds a new named pipe open at both ends, so the program may open and close it as often as it likes.
func makePipe(box *workdir.Box, path string) (*os.File, error) {
	if err := cmp.Or(unix.Mkfifo(path, 0o600), os.Chmod(path, 0o600), box.Give(path)); err != nil {
		return nil, fmt.Errorf("make a named pipe for --stay-up: %w", err)
	}
	return os.OpenFile(path, os.O_RDWR, 0)
}

func (r *Resident) listen(ctx context.Context) {
	const longest = 64 << 10 // far more than any values' names
	var line []byte
	for in := bufio.NewReaderSize(r.asks, 16); ; {
		c, err := in.ReadByte()
		if err != nil {
			return
		}
		if c != '\n' {
			line = append(line[:min(len(line), longest)], c)
			continue
		}
		select {
		case r.asked <- string(line):
			line = line[:0]
		case <-ctx.Done():
			return
		}
	}
}

// Up reports whether there is a program, and it has not ended.
func (r *Resident) Up() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.ended:
		return false
	default:
		return true
	}
}

// await reports whether the program has asked for a step. Otherwise it has ended, as it does with ctx.
func (r *Resident) await(ctx context.Context, steering <-chan sandbox.Steer) bool {
	defer context.AfterFunc(ctx, r.kill)()
	for {
		select {
		case s := <-steering:
			r.RunUntil(s.Until)
		case r.request = <-r.asked:
			return true
		case <-r.ended:
			return false
		}
	}
}

// RunUntil says when the program must be stopped. Zero is never.
func (r *Resident) RunUntil(until time.Time) {
	if until.Equal(r.until) {
		return
	}
	r.until = until
	select {
	case r.steering <- sandbox.Steer{Until: until}:
	case <-r.ended:
	}
}

// ErrLeft says that a program ended cleanly between two steps.
var ErrLeft = errors.New("the program left without taking its step")

// Serve gives the program a step, and returns when it has asked for the next or has ended, as if it had run for this one alone.
func (r *Resident) Serve(ctx context.Context, step string, cmd sandbox.Command, started func()) (result sandbox.Result, err error) {
	r.stdout.set(cmd.Stdout)
	r.stderr.set(cmd.Stderr)
	defer r.stdout.set(nil)
	defer r.stderr.set(nil)
	r.RunUntil(cmd.Until)
	given := r.waiting || r.await(ctx, cmd.Steering)
	if order := r.order; given && order != "" {
		r.order = ""
		if given, err = r.give(ctx, order, cmd.Steering); err != nil {
			return result, err
		}
		given = given && r.waiting
	}
	started()
	if given && r.Program != "" && r.values != "" && r.request != r.values { // it would take their names for their values
		return result, fault.Blame("the program does not ask for each step's %s (--stay-up): use this release's tess.steps() or tess_steps.h, or write $TESS_VALUES to $TESS_ASK", r.values)
	}
	if given {
		before := r.firstProcesses()
		if given, err = r.give(ctx, step, cmd.Steering); err != nil {
			return result, err
		}
		if r.starter && r.waiting && (r.request == idle) != (r.Program == "") {
			return result, fault.Blame("the program's starter has asked out of turn")
		}
		if given && r.waiting && r.mustEnd(ctx, before) {
			if err := r.dismiss(ctx, cmd.Steering); err != nil {
				return result, err
			}
		}
	}
	if r.waiting {
		r.Box.Flush()
		result.CPU, result.PeakMemory = r.Box.Usage()
	} else {
		result, err = r.result, r.err
	}
	result.CPU, r.cpu = max(result.CPU-r.cpu, 0), max(result.CPU, r.cpu)
	switch {
	case err != nil || result.ExitCode != 0 || given:
		return result, err
	case r.waiting:
		return result, fault.Blame("the program asked for another step before it had read the last (--stay-up)")
	}
	return result, ErrLeft
}

// give writes a line to a program that has asked, and returns when that has asked again or has ended. It reports whether the line was read.
func (r *Resident) give(ctx context.Context, line string, steering <-chan sandbox.Steer) (bool, error) {
	stop := context.AfterFunc(ctx, r.kill)
	_, err := r.steps.WriteString(line + "\n")
	if stop(); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return false, err
	}
	r.waiting = r.await(ctx, steering)
	return err == nil && r.taken(), nil
}

// taken reports whether the program has read all that it was told.
func (r *Resident) taken() bool {
	unread := -1
	if raw, err := r.steps.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { unread, _ = unix.IoctlGetInt(int(fd), unix.TIOCINQ) }) // Linux's FIONREAD
	}
	return unread == 0
}

// Stop returns when nothing of the program is left in its sandbox. There need be no program.
func (r *Resident) Stop() {
	if r != nil {
		r.kill()
		<-r.ended
		r.closePipes()
		r.KeepReading(nil)
	}
}

// KeepReading ends the reads that were kept open before, and keeps those that end ends.
func (r *Resident) KeepReading(end func()) {
	if r.endReads != nil {
		r.endReads()
	}
	r.endReads = end
}

func (r *Resident) closePipes() {
	r.asks.Close()
	r.steps.Close()
}

// outputSwitch passes on what a resident prints to the attempt that it is working for, if any.
type outputSwitch struct {
	mu sync.Mutex
	w  io.Writer
}

func (o *outputSwitch) set(w io.Writer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.w = w
}

func (o *outputSwitch) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.w == nil {
		return len(p), nil
	}
	return o.w.Write(p)
}
