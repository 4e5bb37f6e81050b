package localgrid

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// stopWait is how long a process gets between SIGTERM and SIGKILL.
const stopWait = 10 * time.Second

type child struct {
	cmd  *exec.Cmd
	done chan struct{}
}

// LogPath is the file that takes a node's output.
func (g *Grid) LogPath(name string) string { return filepath.Join(g.Dir, "logs", name+".log") }

// Start runs a node in a session of its own, with any extra arguments. It does not update processes.json.
func (g *Grid) Start(name string, extra ...string) error {
	p := g.Process(name)
	if p.Name == "" {
		return fmt.Errorf("the grid has no node %q", name)
	}
	log, err := os.OpenFile(g.LogPath(name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.Argv[0], slices.Concat(p.Argv[1:], extra)...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = g.Dir, append(os.Environ(), g.spec.Env...), log, log
	if i := slices.IndexFunc(g.spec.Nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		cmd.Env = append(cmd.Env, g.spec.Nodes[i].Env...)
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !g.spec.Detach {
		cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	c := &child{cmd, make(chan struct{})}
	go func() {
		_ = cmd.Wait() // Wait gives the state to those who want it
		close(c.done)
	}()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.children[name], g.find(name).PID = c, cmd.Process.Pid
	return nil
}

func (g *Grid) child(name string) *child {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.children[name]
}

// Running reports whether the node was started by this Grid and has not exited.
func (g *Grid) Running(name string) bool {
	c := g.child(name)
	if c == nil {
		return false
	}
	select {
	case <-c.done:
		return false
	default:
		return true
	}
}

// Signal signals a node's own process, if it is running.
func (g *Grid) Signal(name string, signal syscall.Signal) {
	if c := g.child(name); c != nil {
		_ = c.cmd.Process.Signal(signal) // fails only if it has exited
	}
}

// Wait returns once the node's process has exited, with nil if it was never started.
func (g *Grid) Wait(name string) *os.ProcessState {
	c := g.child(name)
	if c == nil {
		return nil
	}
	<-c.done
	return c.cmd.ProcessState
}

// Kill ends a node with SIGKILL and waits until it has gone.
func (g *Grid) Kill(name string) *os.ProcessState {
	g.Signal(name, syscall.SIGKILL)
	return g.Wait(name)
}

// Stop ends all the grid's processes.
func (g *Grid) Stop() error { return stop(g.asStarted()) }

// Discard is Stop for a grid that will not run again. It kills the matchmakers, whose leader would wait a second for a successor.
func (g *Grid) Discard() error {
	all := g.asStarted()
	with := func(roles ...string) []Process {
		return slices.DeleteFunc(slices.Clone(all), func(p Process) bool { return !slices.Contains(roles, p.Role) })
	}
	err := stop(with(Factory, Pilot))
	end(with("matchmaker"), syscall.SIGKILL)
	return errors.Join(err, stop(all))
}

// asStarted lists the processes, and again with any extra arguments that they were started with.
func (g *Grid) asStarted() []Process {
	processes := g.Processes()
	for _, p := range g.Processes() {
		if c := g.child(p.Name); c != nil {
			p.Argv = c.cmd.Args
			processes = append(processes, p)
		}
	}
	return processes
}

// Down ends the processes of the grid in dir.
func Down(dir string) error {
	processes, err := ReadProcesses(dir)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s is not the folder of a grid: it has no processes.json", dir)
	} else if err != nil {
		return err
	}
	if original := originalOf(dir, processes); original != "" && len(findRunning(processes)) > 0 {
		return fmt.Errorf("%s is a copy of %s, and only that is running: stop it with `tess down --dir %[2]s`", dir, original)
	}
	return stop(processes)
}

// originalOf names the folder in which the processes were started, if that exists and is not dir.
func originalOf(dir string, processes []Process) string {
	if len(processes) == 0 {
		return ""
	}
	home := filepath.Dir(filepath.Dir(processes[0].Dir))
	here, _ := os.Stat(dir) // it has just been read
	if there, err := os.Stat(home); err != nil || os.SameFile(here, there) {
		return ""
	}
	return home
}

// stop ends factories and pilots first, so that their jobs can save and be released.
func stop(processes []Process) error {
	var stages [3][]Process
	for _, p := range processes {
		stage := 2
		if i := slices.Index([]string{Factory, Pilot}, p.Role); i >= 0 {
			stage = i
		}
		stages[stage] = append(stages[stage], p)
	}
	var err error
	for _, stage := range stages {
		if !end(stage, syscall.SIGTERM) && !end(stage, syscall.SIGKILL) {
			err = fmt.Errorf("processes %v did not stop", findRunning(stage))
		}
	}
	return err
}

// end signals the processes and reports whether they all went in time.
func end(processes []Process, signal syscall.Signal) bool {
	var handles []*os.Process
	for _, pid := range findRunning(processes) {
		if h, err := os.FindProcess(pid); err == nil {
			defer h.Release() //nolint:errcheck // only frees the handle
			handles = append(handles, h)
			_, _ = h.Signal(signal), h.Signal(syscall.SIGCONT) // these fail only if it has exited
		}
	}
	for deadline := time.Now().Add(stopWait); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		handles = slices.DeleteFunc(handles, exited)
		if len(handles) == 0 {
			return true
		}
	}
	return false
}

// exited reports whether the process has released its files: it is gone, or a zombie with no other thread.
func exited(h *os.Process) bool {
	p, err := procfs.NewProc(h.Pid)
	if err != nil {
		return true
	}
	stat, err := p.Stat()
	return err != nil || stat.State == "Z" && stat.NumThreads == 1
}

// findRunning finds processes by their command lines, which name their folders. A recorded pid
// would miss a node that was started again by hand, and could have passed to a stranger.
func findRunning(processes []Process) (pids []int) {
	if len(processes) == 0 {
		return nil
	}
	wanted := map[string]bool{}
	for _, p := range processes {
		wanted[strings.Join(p.Argv, "\x00")] = true
	}
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if argv, _ := p.CmdLine(); wanted[strings.Join(argv, "\x00")] {
			pids = append(pids, p.PID)
		}
	}
	return pids
}

// Idle returns when ctx ends or all the processes that this Grid started have exited, as after [Down].
func (g *Grid) Idle(ctx context.Context) {
	for _, p := range g.Processes() {
		if c := g.child(p.Name); c != nil {
			select {
			case <-c.done:
			case <-ctx.Done():
			}
		}
	}
}
