package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// hitBy reports whether the move could act on the process.
func (p *process) hitBy(move scenario.Move) bool {
	return move.Kind == scenario.KindControl && p.Kind == move.Kind || slices.Contains(move.Nodes, p.Name)
}

// play carries out the moves on time until ctx ends. It then ends every pause
// and partition, and restarts the servers that were due to come back.
func (m *machine) play(ctx context.Context, zero time.Time) {
	var control, others []scenario.Move
	for _, move := range m.moves {
		if move.Kind != scenario.KindControl {
			others = append(others, move)
		} else if m.hosts(scenario.KindControl) {
			control = append(control, move)
		}
	}
	var playing sync.WaitGroup
	run := func(moves []scenario.Move, resolve func(*scenario.Move, time.Time) (leader bool, err error)) {
		for _, move := range moves {
			due := zero.Add(scenario.Seconds(move.TimeS))
			if over := flow.Sleep(ctx, time.Until(due)-m.lookAhead) != nil; over && move.Action != scenario.Join {
				continue
			} else if over {
				move.Nodes = slices.DeleteFunc(slices.Clone(move.Nodes), func(n string) bool {
					return m.processes[n] == nil || m.processes[n].Kind == scenario.KindPilot
				})
			}
			fault := &history.Fault{Event: move.Event}
			var err error
			if fault.Leader, err = resolve(&move, due); err != nil {
				fault.Error = err.Error()
			}
			_ = flow.Sleep(ctx, time.Until(due))
			m.carryOut(ctx, move, fault, &playing)
		}
	}
	// Finding the leader may take an election, so the control has a lane of its own.
	playing.Go(func() {
		run(control, (&targets{m: m, ctx: ctx, down: map[string][]string{}, away: map[string]time.Time{}}).resolve)
	})
	run(others, func(*scenario.Move, time.Time) (bool, error) { return false, nil })
	playing.Wait()
}

// carryOut starts a move on this machine's nodes, and records it once it is done.
func (m *machine) carryOut(ctx context.Context, move scenario.Move, fault *history.Fault, playing *sync.WaitGroup) {
	began := time.Now()
	var here []*process
	for _, name := range move.Nodes {
		if p := m.processes[name]; p != nil {
			here, fault.Nodes = append(here, p), append(fault.Nodes, name)
		}
	}
	if len(here) == 0 && fault.Error == "" {
		return
	}
	results := make(chan error, len(here))
	for _, p := range here {
		p.lane <- func() { results <- p.act(move) }
	}
	undo := func() {}
	switch {
	case move.Action == scenario.Pause:
		undo = func() {
			for _, p := range here {
				_ = p.do(func() error { p.resume(); return nil })
			}
		}
	case move.Action != scenario.Partition && move.Action != scenario.Throttle && move.Action != scenario.Slow:
	case m.gate != nil && cutsPilots(move):
		undo = m.gate.Cut(move.Nodes, move.OneWay)
	case m.gate != nil && move.Action == scenario.Throttle && move.Kind == scenario.KindSite:
		m.gate.Throttle(move.Kind, move.Target, move.Factor)
	case m.network == nil:
		fault.Error = "left to whoever shapes the network"
	case move.Action == scenario.Partition:
		undo = m.network.Cut(withStores(&m.scenario.Topology, move), move.OneWay)
	case move.Action == scenario.Slow:
		undo = m.network.Slow(move.Nodes, move.BytesPerS)
	default:
		m.network.Throttle(move.Kind, move.Target, move.Factor)
	}
	playing.Go(func() {
		for range here {
			if err := <-results; err != nil {
				fault.Error = err.Error()
			}
		}
		m.log.Later(began, func() history.Entry { return history.Entry{Fault: fault} })
		_ = flow.Sleep(ctx, time.Until(began.Add(scenario.Seconds(move.DurationS))))
		undo()
	})
}

// withStores adds to a partition's nodes the stores that stand in its site or region.
func withStores(t *scenario.Topology, move scenario.Move) []string {
	inside := slices.Clone(move.Nodes)
	for _, s := range t.RegionalStores {
		if move.Kind == scenario.KindSite && s.Site == move.Target || move.Kind == scenario.KindRegion && t.SiteRegions()[s.Site] == move.Target {
			inside = append(inside, s.Name)
		}
	}
	return inside
}

func (p *process) act(move scenario.Move) error {
	if p.pool != nil {
		p.pool.follow(p, move)
	}
	switch move.Action {
	case scenario.Join:
		if p.pool != nil {
			return nil
		}
		return p.start()
	case scenario.Reclaim:
		p.notice()
	case scenario.Kill:
		if p.noticed || !move.AfterNotice { // it may have joined again within its notice
			return p.kill()
		}
	case scenario.Pause:
		p.pause()
	case scenario.Wipe, scenario.Rollback:
		if err := errors.Join(p.kill(), p.m.discard(p.dir())); err != nil || move.Action == scenario.Wipe {
			return err
		}
		if err := copyDisk(p.m.work.snapshot(p.Name), p.dir()); !errors.Is(err, fs.ErrNotExist) { // it had no disk at time 0
			return err
		}
	case scenario.Corrupt:
		if p.Kind == move.Kind || p.Kind == scenario.KindCache { // a site's or region's data is in its caches
			return corrupt(p.dir(), rand.New(rand.NewPCG(uint64(move.TimeS*1000), 0))) //nolint:gosec // Repeatable on purpose.
		}
	}
	return nil
}

// targets resolves "control" and "follower". Every machine with a matchmaker
// resolves them alike, since all follow the same events and ask the same leader.
type targets struct {
	m    *machine
	ctx  context.Context      //nolint:containedctx // It lives as long as one play.
	down map[string][]string  // by target, oldest first
	away map[string]time.Time // until when a member is paused or cut off
}

func (t *targets) resolve(move *scenario.Move, due time.Time) (leader bool, err error) {
	down := t.down[move.Target]
	switch {
	case move.Target == scenario.AllMembers:
		move.Nodes = nil
		for i := range matchmakers {
			move.Nodes = append(move.Nodes, matchmakerName(i))
		}
		return move.Action != scenario.Join, nil
	case move.AfterNotice:
		move.Nodes = down[max(0, len(down)-1):]
		return false, nil
	case move.Action == scenario.Join:
		target := move.Target
		for other, list := range t.down {
			if len(down) == 0 && len(list) > 0 {
				target, down = other, list
			}
		}
		if len(down) > 0 {
			move.Nodes, t.down[target] = down[:1], down[1:]
		}
		return false, nil
	}
	name, err := t.leader()
	if err != nil {
		return false, err
	}
	if move.Target == scenario.Follower {
		var at int
		_, _ = fmt.Sscanf(name, "matchmaker-%d", &at)
		for i := 1; i < matchmakers; i++ {
			name = matchmakerName((at + i) % matchmakers)
			if !t.away[name].After(due) && !slices.Contains(slices.Concat(t.down[scenario.Leader], t.down[scenario.Follower]), name) {
				break
			}
		}
	}
	move.Nodes, t.away[name] = []string{name}, due.Add(scenario.Seconds(move.DurationS))
	if move.Stops() {
		t.down[move.Target] = append(down, name)
	}
	return move.Target == scenario.Leader, nil
}

func (t *targets) leader() (string, error) {
	ctx, cancel := context.WithTimeout(t.ctx, 15*time.Second)
	defer cancel()
	state, err := t.m.admin.Overview.Grid(ctx, new(api.GridRequest))
	if state.GetLeader() == "" {
		return "", fmt.Errorf("no leader was found: %w", cmp.Or(err, errors.New("none is named")))
	}
	return state.Leader, nil
}
