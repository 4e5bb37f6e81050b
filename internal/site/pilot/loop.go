package pilot

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/site/pilot/custody"
)

var (
	errOverdue      = errors.New("the relay's answer is overdue")
	errLeaderSilent = errors.New("the relays hear no leader")
	errGrown        = errors.New("the machine has more to lend")
)

// A request lists every attempt, so the more there are, the more of their news should share one.
const (
	newsGapPerAttempt = 200 * time.Microsecond
	longestNewsGap    = 6 * time.Millisecond
)

// loop is the pilot's state. Only run's goroutine touches it, except the channels.
type loop struct {
	*Pilot
	incarnation uint64
	slots       map[attemptKey]*slot
	room        *room
	custody     custody.Custody

	peeks []*api.Peek // to answer in the next request

	changed  chan struct{} // a slot has something new to say
	replies  chan reply
	renewals chan error
	working  sync.WaitGroup

	seq        uint64 // of the newest request
	actedOn    uint64 // the newest response's
	leavingSeq uint64 // of the first request that said so
	failures   int    // in a row
	overdue    bool   // the last failure was only a late answer, which has been waited for enough
	renewing   bool
	nextNews   time.Time // before which a change waits for others
	heard      time.Time // from a leader
	busy       time.Time // when it last held anything
	computed   time.Time // when a job was last seen computing
}

type reply struct {
	seq   uint64
	relay string
	resp  *api.SyncResponse
	err   error
}

func newLoop(p *Pilot) *loop {
	return &loop{
		Pilot: p, incarnation: rand.Uint64() | 1, slots: map[attemptKey]*slot{}, room: newRoom(p.machine.GetTotal()),
		changed: make(chan struct{}, 1), replies: make(chan reply), renewals: make(chan error),
		// A machine or grid so slow that joining took long will be slow with the first binding too.
		heard: time.Now(), busy: time.Now().Add(min(time.Since(p.notice.born), p.uplink.lease())),
	}
}

// run keeps one request waiting at a relay, and replaces it whenever there is news.
func (l *loop) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l.health.notify(func() { signal(l.changed) })
	l.working.Go(func() { l.uplink.spread(ctx) })
	l.working.Go(func() { l.followKey(ctx) })
	err := l.serve(ctx)
	cancel()
	l.working.Wait() // not deferred: a panic must not wait for an attempt that is stuck
	return err
}

func (l *loop) serve(ctx context.Context) error {
	notice := l.notice.given
	for ask := true; ; {
		if ask {
			l.ask(ctx)
		}
		ask = true
		select {
		case <-ctx.Done():
			return nil
		case <-notice:
			notice = nil
		case <-l.changed:
			time.Sleep(time.Until(l.nextNews))
		case err := <-l.renewals:
			l.renewing, ask = false, err == nil
			if errors.Is(err, errMoved) {
				l.LeaveBy(time.Now().Add(max(l.uplink.lease(), l.cfg.Notice)), err.Error())
			} else if errors.Is(err, errRefused) {
				return err
			}
		case r := <-l.replies:
			if !l.hear(ctx, r) {
				ask = false // the newer request's reply will come
				continue
			}
			if l.mayGo(r) {
				return nil
			}
			if err := l.review(ctx, r); err != nil {
				return err
			}
			// A held slot is this incarnation's, so a worker that waits for its pool counts as work.
			if idle := len(l.slots) == 0 && !l.runner.Parks(); idle && !l.notice.came() && l.grow() {
				return errGrown
			}
		}
	}
}

// ask sends the pilot's state. After a failure it first waits a little.
func (l *loop) ask(ctx context.Context) {
	select {
	case <-l.changed: // this request says it all
	default:
	}
	l.seq, l.nextNews = l.seq+1, time.Now().Add(min(time.Duration(len(l.slots))*newsGapPerAttempt, longestNewsGap))
	lease := l.uplink.lease()
	req := &api.SyncRequest{
		Incarnation: l.incarnation, Seq: l.seq, Machine: l.machine, BacklogBytes: l.runner.Backlog(), SentBytes: l.cfg.Cloud.Sent(),
		TimeLeftS: l.timeLeft(), Leaving: l.notice.came(), DirectoryEpoch: l.uplink.directory().GetEpoch(), SetupS: l.runner.Setup().Seconds(),
	}
	if l.machine.GetOneUser() {
		req.User = l.cfg.FallbackUser
	}
	for _, s := range l.slots {
		s.describe(req)
	}
	for _, held := range req.GetHeld() {
		held.LoadsSave = l.checkpoints.Loads(held.GetId())
	}
	for _, q := range l.peeks {
		answer := &api.Peeked{Serial: q.GetSerial(), Stdout: &api.LogPiece{Next: q.GetStdoutFrom()}, Stderr: &api.LogPiece{Next: q.GetStderrFrom()}}
		if s := l.slots[keyOf(q.GetId())]; s != nil {
			answer = s.attempt.Peek(q)
		}
		req.Peeked = append(req.Peeked, answer)
	}
	l.peeks, req.FindsSlow, req.ToCentre = nil, l.findsSlow(), l.health.toCentre.Load()
	l.health.describe(req)
	l.custody.Amend(req, l.free)
	req = fit(req)
	// Spread, so that pilots that came together do not renew together.
	hold := lease/3 - rand.N(lease/12+1)
	if limit := l.cfg.IdleExit; limit > 0 && len(l.slots) == 0 {
		hold = min(hold, max(limit-time.Since(l.busy), limit/10))
	}
	if req.Leaving {
		if l.leavingSeq == 0 {
			l.leavingSeq = l.seq
		}
		if len(l.slots) == 0 {
			hold = min(hold, api.Duration(req.GetTimeLeftS())/4, 100*time.Millisecond)
		}
	}
	req.HoldS = hold.Seconds()
	failures, pause := l.failures, !l.overdue && !l.custody.Possible() // a relay that keeps reports holds a request until it has news
	l.working.Go(func() {
		if failures > 1 && pause { // the first retry goes to another relay, at once
			_ = dial.Pause(ctx, failures, min(lease/8, 2*time.Second)) // sync sees the end of ctx
		}
		relay := l.uplink.choose()
		deliver := func(resp *api.SyncResponse, err error) {
			select {
			case l.replies <- reply{req.Seq, relay, resp, err}:
			case <-ctx.Done():
			}
		}
		deliver(l.uplink.sync(ctx, relay, req, func() { deliver(nil, errOverdue) }))
	})
}

// obey does what a response says.
func (l *loop) obey(ctx context.Context, resp *api.SyncResponse) {
	if len(l.slots) > 0 {
		l.busy = time.Now()
	}
	if !resp.GetLeaderSilent() {
		l.heard = time.Now()
	}
	// An older response could bring back an attempt that has been settled and forgotten.
	if resp.GetSeq() < l.actedOn {
		return
	}
	l.actedOn, l.peeks = resp.GetSeq(), resp.GetPeeks()
	if resp.ToCentre != nil || resp.GetLeaderSilent() {
		l.health.toCentre.Store(resp.GetToCentre())
	}
	for _, id := range resp.GetCommitted() {
		l.discardSaves(ctx, id)
	}
	l.stop(resp.GetStop(), resp.GetLastLogs())
	for _, id := range resp.GetSettled() {
		l.forget(id)
	}
	for _, id := range resp.GetDisplace() {
		if s := l.slots[keyOf(id)]; s != nil {
			s.eviction.displace(l.uplink.lease())
		}
	}
	for _, b := range resp.GetBindings() {
		l.accept(ctx, b)
	}
	for _, trim := range resp.GetTrims() {
		if s := l.slots[keyOf(trim.GetId())]; s != nil {
			s.trim(trim.GetEndStep())
			s.tell()
		}
	}
	if resp.GetDismissed() && len(l.slots) == 0 {
		l.leaveIdle("the region can do without it")
	}
}

// accept starts an attempt. A leaving pilot turns it down by not listing it.
func (l *loop) accept(ctx context.Context, b *api.Binding) {
	if l.slots[keyOf(b.GetId())] == nil && !l.notice.came() {
		l.slots[keyOf(b.GetId())] = l.start(ctx, b)
	}
}

// mayGo reports whether a leaving pilot holds nothing and has said so, or cannot, or has left all that it holds with its relays.
func (l *loop) mayGo(r reply) bool {
	if l.leavingSeq == 0 || len(l.slots) > 0 {
		return l.leavingSeq != 0 && l.entrusted()
	}
	return r.err == nil && !r.resp.GetLeaderSilent() || l.failures > 2
}

// review counts the newest request's outcome, and decides whether to stay.
func (l *loop) review(ctx context.Context, r reply) error {
	l.overdue = errors.Is(r.err, errOverdue)
	switch {
	case r.err == nil && !r.resp.GetLeaderSilent():
		if l.failures > 2 {
			l.log.Info("back in touch with the grid")
		}
		l.failures = 0
	case r.err != nil && !l.renewing && l.uplink.needsRenewal(r.err, l.failures):
		l.renewing = true
		busy := len(l.slots) > 0 && time.Since(l.heard) < orphanLeases*l.uplink.lease() // its relays may be gone for good
		l.working.Go(func() {
			select {
			case l.renewals <- l.uplink.renewAfter(ctx, r.err, busy):
			case <-ctx.Done():
			}
		})
		fallthrough
	default:
		l.failures++
		if l.failures == 3 {
			l.log.Warn("out of touch with the grid; jobs go on", "error", cmp.Or(r.err, errLeaderSilent))
		}
	}
	return l.reviewStay()
}
