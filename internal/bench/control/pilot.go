package control

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/relayconn"
)

// A pilot has one slot. Like a real one it keeps a request waiting at its relay, and
// sends a new one at once when its state changes.
type pilot struct {
	*fleet
	site        int
	name        string
	incarnation uint64
	machine     *api.Machine
	relay       string // its address
	client      *relayconn.Client

	mu       sync.Mutex
	session  string
	hangUp   func() // on its newest request
	epoch    uint64
	seq      uint64
	acted    uint64 // the highest seq of a response that was acted on
	job      *api.AttemptID
	steps    span      // of the job
	since    time.Time // when the job started, or the slot became free
	report   *api.Report
	reported time.Time
	last     *api.AttemptID // the job before, whose binding may still be repeated
	leaving  bool
	silent   bool
	stale    bool // its report must be rejected
}

func sameAttempt(a, b *api.AttemptID) bool {
	return a != nil && b != nil && a.Task == b.Task && a.Job == b.Job && a.Piece == b.Piece && a.Attempt == b.Attempt
}

func (p *pilot) arrive(ctx context.Context, grid api.GridClient) error {
	resp, err := dial.Retry(ctx, time.Second, grid.Enter, &api.EnterRequest{Pilot: p.name, AllCaches: true})
	if err != nil {
		return fmt.Errorf("enter: %w", err)
	}
	relays := resp.Directory.Servers(api.Role_ROLE_RELAY, resp.Region)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.relay, p.session, p.epoch = relays[rand.IntN(len(relays))].Address, resp.Session, resp.Directory.Epoch
	p.client = p.relayClient(p.relay)
	p.sync()
	return nil
}

// sync sends the pilot's state. The caller holds mu.
func (p *pilot) sync() {
	p.seq++
	// Holds are spread, as those of pilots that did not all start together would be.
	req := &api.SyncRequest{
		Incarnation: p.incarnation, Seq: p.seq, Machine: p.machine, Leaving: p.leaving,
		DirectoryEpoch: p.epoch, HoldS: p.Lease.Seconds() / 3 * (1 - rand.Float64()/4),
	}
	if p.job != nil {
		req.Held = []*api.Held{{Id: p.job, Phase: api.Held_PHASE_RUNNING, TrimmedTo: p.steps.trimmedTo, Usage: p.steps.tell(&api.Usage{WallS: time.Since(p.since).Seconds()})}}
	}
	if p.report != nil {
		req.Reports = []*api.Report{p.report}
	}
	seq := p.seq
	p.hangUp = p.client.Start(p.relay, p.session, req, func(resp *api.SyncResponse, err error) {
		if err == nil {
			p.hear(seq, resp)
			return
		}
		go func() {
			if dial.Pause(p.ctx, 3, time.Second) == nil {
				p.hear(seq, nil)
			}
		}()
	})
}

// hear takes the response to a request, or nil if that failed.
func (p *pilot) hear(seq uint64, resp *api.SyncResponse) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.silent && (p.obey(resp) || seq == p.seq) && (!p.leaving || p.report != nil) && p.ctx.Err() == nil {
		p.sync()
	}
}

// obey acts on a response, and reports whether the pilot's state has changed.
func (p *pilot) obey(resp *api.SyncResponse) (changed bool) {
	p.epoch = max(p.epoch, resp.GetDirectory().GetEpoch())
	if resp == nil || resp.Seq < p.acted {
		return false
	}
	p.acted = resp.Seq
	if slices.ContainsFunc(resp.Settled, func(id *api.AttemptID) bool { return sameAttempt(id, p.report.GetId()) }) {
		p.noteSettled(p)
		p.report, changed = nil, true
	}
	if slices.ContainsFunc(resp.Stop, func(id *api.AttemptID) bool { return sameAttempt(id, p.job) }) {
		p.stopped.Add(1)
		p.free()
		changed = true
	}
	for _, t := range resp.Trims {
		if sameAttempt(t.Id, p.job) && t.EndStep != p.steps.trimmedTo {
			p.steps.trim(t.EndStep)
			p.steps.trimmedTo, changed = t.EndStep, true
		}
	}
	for _, b := range resp.Bindings {
		if p.job == nil && !p.leaving && !sameAttempt(b.Id, p.last) {
			p.noteStart(p, b.Id)
			p.job, p.steps, p.since, changed = b.Id, spanOf(b, regionName(p.site)), time.Now(), true
		}
	}
	return changed
}

func (p *pilot) free() {
	p.last, p.job, p.since = p.job, nil, time.Now()
	p.idle.Add(1)
}

// end ends the running job with an outcome. The caller holds mu.
func (p *pilot) end(outcome api.Outcome) {
	usage := p.steps.tell(&api.Usage{WallS: time.Since(p.since).Seconds(), ReadBytes: fileBytes})
	p.report = &api.Report{Id: p.job, Outcome: outcome, Usage: usage}
	switch {
	case outcome != api.Outcome_OUTCOME_SUCCEEDED:
	case p.steps.cut:
		p.report.Outcome, p.report.Part, usage.NextStep = api.Outcome_OUTCOME_PIECE_DONE, p.steps.part(p.job, usage.WallS), p.steps.end
	default:
		p.report.Stored = p.store(p.job)
	}
	p.free()
	p.reported = p.since
	p.sync()
}

// finish ends the job successfully. It returns false if the pilot is not ready to.
func (p *pilot) finish() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	ready := p.job != nil && p.report == nil && !p.silent && !p.leaving
	if ready {
		if p.PieceSteps > 0 {
			p.steps.trim(p.steps.first + uint32(p.PieceSteps))
		}
		p.end(api.Outcome_OUTCOME_SUCCEEDED)
	}
	return ready
}

// reclaim takes the machine away, with notice or without, and returns the attempt that was running, if any.
func (p *pilot) reclaim(notice bool) *api.AttemptID {
	p.mu.Lock()
	defer p.mu.Unlock()
	job := p.job
	if job == nil || p.report != nil {
		return nil
	}
	p.interrupted.Store(jobKey{job.Task, job.Job, job.Piece}, p)
	p.leaving = true
	if notice {
		p.end(api.Outcome_OUTCOME_RECLAIMED)
		p.idle.Add(-1)
	} else {
		p.silent = true
		p.hangUp()
	}
	return job
}

// returnStale has a silent pilot come back and claim to have finished.
func (p *pilot) returnStale() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.silent {
		p.silent, p.stale = false, true
		p.end(api.Outcome_OUTCOME_SUCCEEDED)
		p.idle.Add(-1)
	}
}
