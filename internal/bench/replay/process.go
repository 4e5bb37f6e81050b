package replay

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"syscall"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/proc"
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
	if i := slices.IndexFunc(p.m.scenario.Pilots, func(o scenario.Pilot) bool { return o.Name == p.Name && o.Speed > 0 }); i >= 0 {
		p.m.witness.SetPace(p.m.grid.Process(p.Name).PID, p.m.scenario.Pilots[i].Speed)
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
			if p.pool != nil && p.pool.leftInOrder(p, state) {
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
		_, rss = proc.Memory(p.m.grid.Process(p.Name).PID)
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
	p.pauses++
	if p.frozen != nil || !p.m.grid.Running(p.Name) {
		return
	}
	p.frozen = proc.Freeze(p.m.grid.Process(p.Name).PID)
}

func (p *process) resume() {
	p.pauses--
	if p.pauses == 0 {
		proc.Thaw(p.frozen)
		p.frozen = nil
	}
}
