package replay

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// A process is a node that runs on this machine. Only its lane touches its
// fields, so its events happen in order and a slow one delays no other node's.
type process struct {
	node
	m    *machine
	lane chan func()
	pool *pool // of a pilot that only a factory starts

	exited  chan history.Exit // nil while it is down; its watcher sends once
	asked   chan struct{}     // closed when the replay tells it to end
	noticed bool
	pauses  int
	frozen  []int
}

// do runs f in the process's lane and waits for it.
func (p *process) do(f func() error) error {
	done := make(chan error, 1)
	p.lane <- func() { done <- f() }
	return <-done
}

func (p *process) dir() string { return p.m.grid.Process(p.Name).Dir }

func (p *process) start(args ...string) error {
	if p.m.grid.Running(p.Name) && !p.noticed {
		return nil
	}
	if err := p.kill(); err != nil {
		return err
	}
	if err := p.m.grid.Start(p.Name, args...); err != nil {
		return err
	}
	exited, asked := make(chan history.Exit, 1), make(chan struct{})
	p.exited, p.asked = exited, asked
	go func() {
		state := p.m.grid.Wait(p.Name)
		exit := history.Exit{Node: p.Name, Kind: p.Kind, CPUS: (state.UserTime() + state.SystemTime()).Seconds()}
		if p.pool != nil {
			p.pool.ended(p)
		}
		select {
		case <-asked:
		default:
			if p.pool != nil && state.Success() { // it was idle
				break
			}
			exit.Unasked = fmt.Sprintf("%v: %s", state, logTail(p.m.grid.LogPath(p.Name)))
			p.m.log.Add(history.Entry{Exit: &exit})
			p.m.say("%s ended by itself, %s", p.Name, exit.Unasked)
			p.m.crashed(fmt.Errorf("%s ended by itself, %s", p.Name, exit.Unasked))
		}
		exited <- exit
	}()
	return nil
}

// logTail is the line of a log that most likely says why its process ended.
func logTail(path string) []byte {
	text, _ := os.ReadFile(path)
	text = append([]byte("\n"), text...)
	if at := max(bytes.LastIndex(text, []byte("\npanic: ")), bytes.LastIndex(text, []byte("\nfatal error: ")), bytes.LastIndex(text, []byte("\ntess: "))); at >= 0 {
		text, _, _ = bytes.Cut(text[at+1:], []byte("\n"))
	}
	text = bytes.TrimSpace(text)
	return text[max(bytes.LastIndexByte(text, '\n')+1, len(text)-400):]
}

func (p *process) notice() {
	if p.exited != nil && !p.noticed {
		p.noticed = true
		close(p.asked)
		p.m.grid.Signal(p.Name, syscall.SIGTERM)
	}
}

// kill ends the process. A pilot's jobs die with it, and it loses its disk.
func (p *process) kill() error {
	if p.exited == nil {
		return nil
	}
	if !p.noticed {
		close(p.asked)
	}
	var rss int64
	if p.m.grid.Running(p.Name) {
		rss = peakRSS(p.m.grid.Process(p.Name).PID)
	}
	p.m.grid.Kill(p.Name)
	if exit := <-p.exited; exit.Unasked == "" {
		exit.RSSBytes = rss
		p.m.log.Add(history.Entry{Exit: &exit})
	}
	p.exited, p.noticed, p.frozen = nil, false, nil
	if p.Kind == scenario.KindPilot {
		return p.m.discard(p.dir())
	}
	return nil
}

// pause freezes the process and all that it started.
func (p *process) pause() {
	if p.pauses++; p.frozen != nil || !p.m.grid.Running(p.Name) {
		return
	}
	p.frozen = []int{p.m.grid.Process(p.Name).PID}
	// A descendant may fork until it is stopped itself, so look until none is new.
	for stopped := 0; stopped < len(p.frozen); {
		for _, pid := range p.frozen[stopped:] {
			_ = syscall.Kill(pid, syscall.SIGSTOP)
		}
		if stopped = len(p.frozen); p.Kind != scenario.KindPilot {
			return
		}
		children := p.m.family.children()
		for i := 0; i < len(p.frozen); i++ {
			for _, child := range children[p.frozen[i]] {
				if !slices.Contains(p.frozen, child) {
					p.frozen = append(p.frozen, child)
				}
			}
		}
	}
}

func (p *process) resume() {
	if p.pauses--; p.pauses == 0 {
		for _, pid := range slices.Backward(p.frozen) {
			_ = syscall.Kill(pid, syscall.SIGCONT)
		}
		p.frozen = nil
	}
}

// family reads who is whose child. Callers that ask together share one reading.
type family struct {
	mu     sync.Mutex
	readAt time.Time
	table  map[int][]int
}

func (f *family) children() map[int][]int {
	asked := time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.readAt.After(asked) {
		return f.table
	}
	f.readAt, f.table = time.Now(), map[int][]int{}
	entries, _ := os.ReadDir("/proc")
	for _, e := range entries {
		if pid, err := strconv.Atoi(e.Name()); err == nil {
			stat, _ := os.ReadFile("/proc/" + e.Name() + "/stat")
			if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > 1 {
				parent, _ := strconv.Atoi(string(fields[1]))
				f.table[parent] = append(f.table[parent], pid)
			}
		}
	}
	return f.table
}

// peakRSS is read from /proc because a child's rusage starts at its parent's size.
func peakRSS(pid int) (size int64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := bytes.Cut(status, []byte("VmHWM:"))
	_, _ = fmt.Sscan(string(rest), &size)
	return size << 10
}
