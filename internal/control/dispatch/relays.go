package dispatch

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/binding"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
)

// hearing is when a relay, or any relay of a region, was heard.
type hearing struct {
	heard float64
	back  float64 // when it was first heard, or last heard after a silence
}

// silent relies on relays' pulling again four times a lease.
func (c *hearing) silent(r *reconciler) bool { return r.now-c.heard > r.lease()/2 }

// hear reports whether a silence has ended.
func (c *hearing) hear(r *reconciler) (back bool) {
	if back = c.silent(r); back {
		c.back = r.now
	}
	c.heard = r.now
	return back
}

// A relay is one run of a relay process.
type relay struct {
	hearing
	broken       bool // the last that was seen of it was a pull's connection breaking
	name, region string
	outbox

	vouches   bool    // it is of release 0.9 or later
	accounted float64 // the leader has been told of every pilot that had called it by then
	owes      bool    // it says that it has more of its ledger to return
	cleared   float64 // it has said that it owes nothing, after it had read this time on the leader's clock
	returned  float64 // when it last returned some of its ledger
	carrying  bool    // it has been told to carry outputs, and no other relay that it has stopped
}

// maxInputs ends a pull's bindings. Each input takes about a kilobyte on its way through the leader and the relay.
const maxInputs = 10_000

// room is the size after which an answer to a relay ends. One of release 0.8 names none, and drops what does not arrive in time.
func room(asked int64) int {
	if asked <= 0 {
		return 256 << 10
	}
	return int(min(asked, dial.MostBatch))
}

func (r *reconciler) relay(caller *api.Claims, session string) *relay {
	key := caller.GetName() + "/" + session
	rel := r.relays[key]
	if rel == nil {
		rel = &relay{hearing: hearing{back: r.now}, name: caller.GetName(), region: caller.GetRegion(), accounted: r.now, cleared: math.Inf(-1)}
		r.relays[key] = rel
	}
	rel.hear(r)
	rel.broken = false
	returns{r}.hearRegion(rel.region)
	return rel
}

func (r *reconciler) sweepRelays() {
	for key, rel := range r.relays {
		if r.now-rel.heard > 2*silentLeases*r.lease() {
			delete(r.relays, key)
		}
	}
}

// Push implements api.DispatchHandler.
func (s *Service) Push(ctx context.Context, req *api.PushRequest) (*api.PushResponse, error) {
	req.Asks = slices.DeleteFunc(req.GetAsks(), func(a *api.Ask) bool { return !s.admits(a.GetPilot()) })
	s.vetReports(ctx, req.GetAsks())
	calls := callsOf(req.GetAsks())
	return ask(ctx, s, func(r *reconciler) *api.PushResponse {
		rel := r.relay(auth.Caller(ctx), req.GetRelaySession())
		for _, c := range prefetched(calls, r.fetch.calls) {
			r.hear(rel, c)
		}
		for _, h := range req.GetHangups() {
			if p := r.pilots[h.GetIncarnation()]; p != nil && p.relay == rel && p.seq == h.GetSeq() {
				p.hungUp, p.open = r.now, false
				r.disenrol(p)
			}
		}
		return &api.PushResponse{}
	})
}

// Pull implements api.DispatchHandler.
func (s *Service) Pull(ctx context.Context, req *api.PullRequest) (*api.PullResponse, error) {
	r, err := s.leading()
	if err != nil {
		return nil, err
	}
	resp := &api.PullResponse{Generation: r.id}
	if req.GetGeneration() != r.id {
		return resp, nil
	}
	var rel *relay
	call := &pull{line: req.GetLine(), answers: make(chan []*answer, 1)}
	r.post(func() {
		rel = r.relay(auth.Caller(ctx), req.GetRelaySession())
		rel.vouches = req.GetLine() > 0
		r.answerAgain(rel, rel.begin(call, req.GetGot()))
	})
	giveUp := func() { r.post(func() { rel.release(call) }) }
	defer time.AfterFunc(s.hold(req.GetHoldS()), giveUp).Stop()
	answers, err := await(ctx, r, call.answers)
	if err != nil {
		giveUp() // its next pull shows that the answers were lost
		r.post(func() { rel.broken = true })
		return nil, err
	}
	resp.Serial = call.serial
	if len(answers) == 0 {
		return resp, nil
	}
	kept := make(chan bool, 1)
	keep := func() { go func() { kept <- s.cfg.Kept == nil || s.keptSoon(ctx) }() }
	if resp.Answers, err = s.reveal(answers, room(req.GetMaxBytes()), keep); err != nil {
		return nil, unavailable(err)
	}
	if n := len(resp.GetAnswers()); n < len(answers) {
		r.post(func() { rel.putBack(call, n) })
	}
	// Or a restore could give an attempt's number twice. The pull itself succeeds, so pilots keep their leases while the stores are away, and ask again.
	if !<-kept {
		for _, a := range resp.GetAnswers() { // or each would wait out its poll, however soon the stores are back
			a.Response = new(api.SyncResponse)
		}
	}
	return resp, nil
}

// answerAgain is for answers that never reached a relay. They are made afresh, since they may be out of date.
func (r *reconciler) answerAgain(rel *relay, lost []*answer) {
	for _, a := range lost {
		if p := a.to; p.relay == rel && p.hungUp == 0 && r.pilots[p.id] == p {
			p.open = true
			r.touch(p)
		}
	}
}

// keptSoon gives the stores a moment to return, which also paces the pilots that ask again.
func (s *Service) keptSoon(ctx context.Context) bool {
	deadline := time.Now().Add(s.cfg.Node.Directory().Lease() / 30)
	for failures := 1; s.cfg.Kept(ctx) != nil; failures++ {
		if time.Now().After(deadline) || dial.Pause(ctx, failures, 250*time.Millisecond) != nil {
			return false
		}
	}
	return true
}

const (
	// roomyAnswer is the room for each answer from which a relay's link counts as cheaper than the leader's signatures.
	roomyAnswer = 4000
	// sharedToken is about the size of a token whose signature covers as many others as it can.
	sharedToken = 600
)

// reveal completes the first answers, or all, with their bindings. A pilot that gets only some of its own gets the rest when it asks again.
// It calls settled as soon as it has all of the log that the answers will reflect, so that the stores can confirm that meanwhile.
func (s *Service) reveal(answers []*answer, room int, settled func()) (out []*api.Answer, err error) {
	err = s.cfg.Jobs.Glance(s.cfg.Log, func(db pebble.Reader) error {
		keys, directory, nodes, secret := s.cfg.Node.Keys.For(nil), s.cfg.Node.Directory(), s.cfg.Nodes(), s.secret()
		settled()                                 // nothing below may read the log but through db
		builders := map[string]*binding.Builder{} // by site token, with which the capabilities end
		together := len(answers) > 1 && len(answers)*roomyAnswer <= room
		inputs, bytes := 0, 0
		full := func() bool { return inputs >= maxInputs || bytes >= room }
		for _, a := range answers {
			if full() {
				break
			}
			bytes += proto.Size(a.response)
			builder := builders[a.session.GetId()]
			if builder == nil && len(a.bind)+len(a.response.GetStop()) > 0 {
				builder = binding.NewBuilder(db, keys.For(a.session), directory)
				builder.Nodes, builder.Secret = func() []*api.NodeState { return nodes }, secret
				builder.Together = together
				builders[a.session.GetId()] = builder
			}
			if stop := a.response.GetStop(); len(stop) > 0 {
				var err error
				if a.response.LastLogs, err = builder.LastLogs(a.to.id, stop); err != nil {
					return err
				}
			}
			for i, id := range a.bind {
				if i > 0 && full() {
					break
				}
				b, err := builder.Build(wireID(id))
				if queue.OutOfReach(err) { // its task has been cancelled since
					continue
				} else if err != nil {
					return err
				}
				b.StagedColumns, b.GiveWay, b.KeepBlocks = a.staged[id], a.giveWay[id], slices.Contains(a.keep, id)
				if b.GetProgram().GetAutoSave() {
					b.MachineLifeS = a.life
				}
				a.response.Bindings, inputs = append(a.response.Bindings, b), inputs+len(b.GetInputs())
				if bytes += proto.Size(b); together {
					bytes += binding.Unsigned(b) * sharedToken
				}
			}
			out = append(out, &api.Answer{Incarnation: a.to.id, Response: a.response})
		}
		for _, builder := range builders {
			builder.Flush()
		}
		return nil
	})
	return out, err
}

func (s *Service) secret() []byte {
	if s.cfg.Secret == nil {
		return nil
	}
	return s.cfg.Secret()
}

// hold bounds the time for which a caller asks to wait.
func (s *Service) hold(seconds float64) time.Duration {
	return api.Duration(min(seconds, s.cfg.Node.Directory().Lease().Seconds()))
}
