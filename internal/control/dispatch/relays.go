package dispatch

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/binding"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
)

// contact is when a relay, or any relay of a region, was heard.
type contact struct {
	heard  float64
	back   float64 // when it was last heard after a silence
	pushed bool    // of a region: its relays have returned what they saw before this leader
}

// silent relies on relays' pulling again four times a lease.
func (c *contact) silent(r *reconciler) bool { return r.now-c.heard > r.lease()/2 }

func (c *contact) hear(r *reconciler) {
	if c.silent(r) {
		c.back = r.now
	}
	c.heard = r.now
}

// A relay is one run of a relay process.
type relay struct {
	contact
	broken bool // the last that was seen of it was a pull's connection breaking
	outbox []answer
	pulls  []chan []answer // calls that wait, oldest first; each gets one value
}

// An answer is a response whose bindings have yet to be read, which happens outside the loop.
type answer struct {
	incarnation uint64
	response    *api.SyncResponse
	bind        []schedule.AttemptID
	giveWay     map[schedule.AttemptID]float64
	staged      map[schedule.AttemptID]*api.Selection // for those that are asked for a lesson
	session     *api.Claims                           // of its pilot
}

const (
	maxAnswers = 500
	// maxInputs ends a pull's bindings. Each input takes about a kilobyte on its way through the leader and the relay.
	maxInputs = 10_000
	// maxPullBytes ends them too, since a program and each input's path may be long.
	maxPullBytes = 16 << 20
)

func (r *reconciler) relay(caller *api.Claims, session string) *relay {
	key := caller.GetName() + "/" + session
	rel := r.relays[key]
	if rel == nil {
		rel = &relay{}
		r.relays[key] = rel
	}
	r.hearRegion(caller.GetRegion())
	rel.hear(r)
	rel.broken = false
	return rel
}

func (r *reconciler) hearRegion(name string) {
	if r.contact[name] == nil {
		r.contact[name] = &contact{back: r.now}
	}
	r.contact[name].hear(r)
}

func (r *reconciler) sweepRelays() {
	for key, rel := range r.relays {
		if r.now-rel.heard > 2*silentLeases*r.lease() {
			delete(r.relays, key)
		}
	}
}

func (rel *relay) deliver() {
	for len(rel.outbox) > 0 && len(rel.pulls) > 0 {
		n := min(len(rel.outbox), maxAnswers)
		rel.pulls[0] <- slices.Clip(rel.outbox[:n])
		rel.pulls, rel.outbox = rel.pulls[1:], rel.outbox[n:]
		if len(rel.outbox) == 0 {
			rel.outbox = nil
		}
	}
}

// Push implements api.DispatchHandler.
func (s *Service) Push(ctx context.Context, req *api.PushRequest) (*api.PushResponse, error) {
	s.vetReports(ctx, req.GetAsks())
	calls := callsOf(req.GetAsks())
	return ask(ctx, s, func(r *reconciler) *api.PushResponse {
		rel := r.relay(auth.Caller(ctx), req.GetRelaySession())
		returns{r}.pushed(auth.Caller(ctx).GetRegion())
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

// maxPartField bounds the name of a part's region, and its hash.
const maxPartField = 256

// freeListBytes of an output's manifest count against no quota, so that a job with a few files is charged just their size.
const freeListBytes = 4 << 10

// vet makes a report fit for the log: small, and naming an object only if two stores vouch for it.
func (s *Service) vet(report *api.Report) {
	report.Fit()
	if part := report.GetPart(); len(part.GetHash()) > maxPartField || len(part.GetRegion()) > maxPartField {
		report.Part = nil
	}
	report.LostParts = report.GetLostParts()[:min(len(report.GetLostParts()), 2*api.MaxPieces)]
	var stored *api.Stored
	if claimed := report.GetStored(); claimed != nil {
		if err := s.cfg.Node.Keys.CheckStored(claimed, api.AttemptObject(report.GetId())); err == nil {
			stored = &api.Stored{Object: claimed.GetObject(), ManifestHash: claimed.GetManifestHash(), Size: claimed.GetSize()}
			if listed := auth.ListBytes(claimed) - freeListBytes; listed > 0 {
				stored.ListBytes = listed
			}
			if regions := placement.Regions(s.cfg.Node.Directory(), auth.Holders(claimed)...); len(regions) > 0 {
				stored.Regions = regions
			}
		} else if queue.Finished(report.GetOutcome()) {
			report.Outcome, report.Reason = api.Outcome_OUTCOME_SYSTEM_FAULT, "its output is not proven to be stored: "+err.Error()
		}
	}
	report.Stored, report.Parked = stored, nil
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
	pull := make(chan []answer, 1)
	r.post(func() {
		rel = r.relay(auth.Caller(ctx), req.GetRelaySession())
		rel.pulls = append(rel.pulls, pull)
	})
	giveUp := func() {
		r.post(func() {
			if i := slices.Index(rel.pulls, pull); i >= 0 {
				rel.pulls = slices.Delete(rel.pulls, i, i+1)
				pull <- nil
			}
		})
	}
	defer time.AfterFunc(s.hold(req.GetHoldS()), giveUp).Stop()
	answers, err := await(ctx, r, pull)
	if err != nil {
		giveUp() // the relay repeats its requests after a failed pull, so answers may be dropped
		r.post(func() { rel.broken = true })
		return nil, err
	}
	if resp.Answers, err = s.reveal(answers); err != nil {
		return nil, unavailable(err)
	}
	if rest := answers[len(resp.GetAnswers()):]; len(rest) > 0 {
		r.post(func() { rel.outbox = slices.Concat(rest, rel.outbox) })
	}
	// Or a restore could give an attempt's number twice. The pull itself succeeds, so pilots keep their leases while the stores are away, and ask again.
	if len(resp.GetAnswers()) > 0 && s.cfg.Kept != nil && !s.keptSoon(ctx) {
		for _, a := range resp.GetAnswers() { // or each would wait out its poll, however soon the stores are back
			a.Response = new(api.SyncResponse)
		}
	}
	return resp, nil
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

// reveal completes the first answers, or all, with their bindings. A pilot that gets only some of its own gets the rest when it asks again.
func (s *Service) reveal(answers []answer) (out []*api.Answer, err error) {
	if len(answers) == 0 {
		return nil, nil
	}
	err = s.cfg.Log.View(func(db pebble.Reader) error {
		builders := map[string]*binding.Builder{} // by site token, with which the capabilities end
		nodes := sync.OnceValue(s.cfg.Nodes)
		inputs, bytes := 0, 0
		full := func() bool { return inputs >= maxInputs || bytes >= maxPullBytes }
		for _, a := range answers {
			if full() {
				break
			}
			builder := builders[a.session.GetId()]
			if builder == nil && len(a.bind) > 0 {
				builder = binding.NewBuilder(db, s.cfg.Node.Keys.For(a.session), s.cfg.Node.Directory())
				builder.Nodes = nodes
				builders[a.session.GetId()] = builder
			}
			for _, id := range a.bind {
				if full() {
					break
				}
				b, err := builder.Build(wireID(id))
				if errors.Is(err, record.ErrNotFound) { // its task has been cancelled and removed since
					continue
				} else if err != nil {
					return err
				}
				b.StagedColumns, b.GiveWay = a.staged[id], a.giveWay[id]
				a.response.Bindings, inputs = append(a.response.Bindings, b), inputs+len(b.GetInputs())
				bytes += proto.Size(b)
			}
			out = append(out, &api.Answer{Incarnation: a.incarnation, Response: a.response})
		}
		return nil
	})
	return out, err
}

// hold bounds the time for which a caller asks to wait.
func (s *Service) hold(seconds float64) time.Duration {
	return api.Duration(min(seconds, s.cfg.Node.Directory().Lease().Seconds()))
}

func (a *answer) askToGiveWay(at *attempt, sched fleetScheduler) {
	if !at.task.Preview {
		return
	}
	if a.giveWay == nil {
		a.giveWay = map[schedule.AttemptID]float64{}
	}
	a.giveWay[at.id] = sched.GiveWay(at.id)
}
