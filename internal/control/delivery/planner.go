package delivery

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/crash"
	"example.org/tess/internal/platform/dial"
)

const (
	tick = 50 * time.Millisecond
	// logEvery gathers what all deliveries have done into one command, unless one waits for it.
	logEvery = 500 * time.Millisecond
	// manifestsAtOnce bounds the listings of whole tasks that the leader makes.
	manifestsAtOnce = 4
)

// A planner runs the deliveries of one leadership. Its state belongs to the goroutine of Lead, and all that waits is done aside.
type planner struct {
	*Service
	ctx     context.Context
	helpers sync.WaitGroup
	events  chan func()

	flows    map[uint64][]*flow // by task
	stirred  map[*flow]bool     // those to look at
	unlogged map[*flow]bool
	moving   int // flows that have loads

	unplaced []*load // whose holders are not known yet
	placing  bool
	lines    map[route]*line

	logging, logNow bool
	logged          time.Time

	described atomic.Int64 // bytes, in all flows
	manifests *semaphore.Weighted
	mounts    sync.Map // by a destination's path
	claiming  sync.Map // by NAME:/PATH
}

// Lead delivers, and expires, until ctx, that of one leadership, ends.
func (svc *Service) Lead(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	p := &planner{
		Service: svc, ctx: ctx, events: make(chan func()), flows: map[uint64][]*flow{}, stirred: map[*flow]bool{}, unlogged: map[*flow]bool{},
		lines: map[route]*line{}, manifests: semaphore.NewWeighted(manifestsAtOnce),
	}
	svc.swapNews(map[uint64]bool{})
	defer svc.swapNews(nil)
	defer svc.delays.Clear()
	defer p.helpers.Wait()
	defer cancel() // for a panic
	p.helpers.Go(func() { crash.Loop(ctx, svc.keepRoom) })
	p.helpers.Go(func() { crash.Loop(ctx, svc.hearOpen) })
	p.helpers.Go(func() { crash.Loop(ctx, svc.followMoves) })
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		var ticks <-chan time.Time
		if len(p.stirred)+len(p.unlogged) > 0 {
			ticks = ticker.C
		}
		select {
		case <-ctx.Done():
			return
		case then := <-p.events:
			then()
		case <-svc.heard:
			for task := range svc.swapNews(map[uint64]bool{}) {
				p.follow(task)
			}
		case <-ticks:
		}
		p.step()
	}
}

// hearOpen finds the deliveries that earlier leaders have left.
func (svc *Service) hearOpen(ctx context.Context) {
	for failures := 1; ctx.Err() == nil; failures++ {
		tasks, err := frontend.Read(ctx, svc.Front, queue.Delivering)
		if svc.Hear(tasks); err == nil {
			return
		}
		svc.Front.Note(ctx, "list the deliveries", err)
		_ = dial.Pause(ctx, failures, time.Minute) // the loop checks ctx
	}
}

// aside does work in a goroutine, and then what that returns in the planner's.
func (p *planner) aside(work func() (then func())) {
	p.helpers.Go(func() {
		if err := crash.Catch(p.ctx, func() error { p.post(work()); return nil }); err != nil {
			p.post(func() { panic(err) }) // the planner would wait for that work for ever, so it starts again
		}
	})
}

func (p *planner) post(then func()) {
	select {
	case p.events <- then:
	case <-p.ctx.Done():
	}
}

func (p *planner) step() {
	now := time.Now()
	for f := range p.stirred {
		if !now.Before(f.nextLook) {
			delete(p.stirred, f)
			f.look()
		}
	}
	p.place()
	if len(p.unlogged) > 0 && !p.logging && (p.logNow || now.Sub(p.logged) >= logEvery) {
		p.log()
	}
}

// follow makes a task's flows agree with the log, and stirs them.
func (p *planner) follow(task uint64) {
	var all []*queue.Delivery
	if err := p.Front.Log.View(func(r pebble.Reader) (err error) {
		all, err = queue.Deliveries(r, task)
		return err
	}); err != nil {
		time.AfterFunc(time.Second, func() { p.Hear([]uint64{task}) })
		return
	}
	var open []*flow
	for _, d := range slices.DeleteFunc(all, (*queue.Delivery).GetClosed) {
		if i := slices.IndexFunc(p.flows[task], func(f *flow) bool { return f.GetNumber() == d.GetNumber() && f.ctx.Err() == nil }); i >= 0 {
			open = append(open, p.flows[task][i])
		} else {
			open = append(open, newFlow(p, d))
		}
		open[len(open)-1].stir()
	}
	for _, f := range p.flows[task] {
		if !slices.Contains(open, f) {
			f.end()
		}
	}
	if p.flows[task] = open; len(open) == 0 {
		delete(p.flows, task)
	}
}

// log proposes what the flows have done. If that fails they do it again, and find the files there.
func (p *planner) log() {
	const mostFlows = 256
	var flows []*flow
	var advances []*queue.Advance
	for f := range p.unlogged {
		flows, advances = append(flows, f), append(advances, f.takeAdvance())
		if delete(p.unlogged, f); len(flows) == mostFlows {
			break
		}
	}
	p.logging, p.logNow, p.logged = true, len(p.unlogged) > 0, time.Now()
	p.aside(func() func() {
		err := p.propose(flows, advances)
		if p.Front.Note(p.ctx, "log what has been delivered", err); err != nil {
			_ = dial.Pause(p.ctx, 4, logEvery) // post checks ctx
		}
		return func() {
			p.logging = false
			for i, f := range flows {
				f.wasLogged(advances[i])
			}
		}
	})
}

// propose leaves out what was done where a destination no longer is.
func (p *planner) propose(flows []*flow, advances []*queue.Advance) error {
	c := &queue.Delivered{}
	for i, f := range flows {
		if !f.hasMoved(f.destination()) {
			c.Advances = append(c.Advances, advances[i])
		}
	}
	_, err := p.Front.Propose(p.ctx, &queue.Command{Kind: &queue.Command_Delivered{Delivered: c}})
	return err
}
