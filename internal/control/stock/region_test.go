package stock_test

import (
	"fmt"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/stock"
	"example.org/tess/internal/site/pilot/custody"
)

const slots = 2 // of a pilot

func addresses() []string { return []string{"0", "1"} }

type region struct {
	*world
	site      *api.Site
	known     *api.Directory
	hasStores bool
	relays    [2]*relay
	pilots    []*pilot
	parked    map[string][]byte // on its caches, by object
	busy      int               // ticks of its slots
}

type relay struct {
	*region
	rank   int
	cut    bool
	keeper uint64
	ledger *stock.Ledger // nil while it is down
	disk   []*api.LedgerEntry
	owes   bool // it has been alone, and has yet to return its sightings
}

type pilot struct {
	region      *region
	incarnation uint64
	claims      *api.Claims
	custody     custody.Custody
	slots       []*slot
	seq         uint64
	relay       int
	keepers     [2]uint64
	askAt       int
	frozenUntil int
	actedOn     uint64
	leaving     bool
	dead        bool
}

type slot struct {
	binding *api.Binding
	left    int // ticks
	usage   *api.Usage
	report  *api.Report
}

func newRegion(w *world, site *api.Site, hasStores bool) *region {
	r := &region{world: w, site: site, known: clone(w.dir), hasStores: hasStores, parked: map[string][]byte{}}
	for i := range r.relays {
		r.relays[i] = &relay{region: r, rank: i}
		r.relays[i].start()
	}
	for range 3 {
		r.addPilot()
	}
	return r
}

func (r *region) addPilot() {
	name := fmt.Sprint(r.site.GetName(), "-", len(r.pilots))
	r.pilots = append(r.pilots, &pilot{
		region: r, incarnation: r.rand.Uint64(), relay: r.rand.IntN(2),
		claims: &api.Claims{Role: api.Role_ROLE_PILOT, Name: name, Id: name, Site: r.site.GetName(), Region: r.site.GetRegion()},
	})
}

func (r *region) cutOff() bool { return r.relays[0].cut && r.relays[1].cut }

func (r *region) step() {
	for _, rel := range r.relays {
		if rel.ledger != nil {
			rel.step()
		}
	}
	for _, p := range r.pilots {
		if !p.dead && r.tick >= p.frozenUntil {
			p.step()
		}
	}
}

func (r *relay) start() { r.ledger, r.keeper, r.owes = stock.Open(r.disk), r.rand.Uint64(), true }

func (r *relay) led() bool { return !r.cut && !r.down }

func (r *relay) step() {
	r.disk = append(r.disk, r.ledger.Changes()...)
	ledger := r.ledger
	if !r.led() {
		r.owes = true
		ledger.Expire(r.now())
		return
	}
	if r.tick%(ticksPerLease/2) == r.rank && !r.owes {
		listed, tickets := r.list(r.region)
		r.send(func() { ledger.Listed(listed); ledger.Add(tickets) })
	}
	if r.tick%(ticksPerLease/2) == r.rank || r.owes {
		for _, s := range ledger.Sightings() {
			r.send(func() { r.returned(ledger, s) })
		}
		r.after(1, func() { r.owes = false })
	}
}

func (r *relay) returned(ledger *stock.Ledger, s *api.Sighting) {
	if r.down {
		return
	}
	id := s.GetReport().GetId()
	if r.hear(clone(s)) == api.ReturnResponse_VERDICT_SETTLED {
		r.send(func() { ledger.Settle(s) })
	} else if hash := r.parked[api.AttemptObject(id)]; hash == nil {
		r.counts["parked and lost"]++
		ledger.Carried(id, nil)
	} else {
		r.counts["carried"]++
		ledger.Carried(id, r.store(id, hash))
	}
}

func (w *world) store(id *api.AttemptID, hash []byte) *api.Stored {
	w.stored[api.AttemptObject(id)] = hash // over any other, so that a shared name would show
	return &api.Stored{Object: api.AttemptObject(id), ManifestHash: hash}
}

// answer returns nil if the request is not answered.
func (r *relay) answer(p *pilot, ask *api.Ask) *api.SyncResponse {
	req := ask.GetRequest()
	if r.ledger == nil || r.led() && r.owes {
		return nil
	}
	resp := &api.SyncResponse{LeaderSilent: !r.led(), Kept: r.ledger.Keep(r.now(), ask, req.GetLocal().GetEntrusted())}
	if r.ledger.Opened() {
		resp.Keeper = r.keeper
	}
	if alone := req.GetLocal().GetAlone(); alone && !r.led() {
		r.ledger.Hear(r.now(), ask)
		resp.Handouts = r.ledger.Hand(r.now(), ask, stock.Post{Keeper: r.keeper, Rank: r.rank, Of: 2, Directory: r.known, Random: r.rand.Uint64})
	} else if !alone && r.led() {
		r.lead(p, ask, resp)
	}
	return resp
}

// lead is the leader's answer to a request.
func (r *relay) lead(p *pilot, ask *api.Ask, resp *api.SyncResponse) {
	req := ask.GetRequest()
	over := func(report *api.Report) bool {
		r.hear(&api.Sighting{Pilot: p.claims, Incarnation: p.incarnation, Report: report})
		return !r.live(report.GetId())
	}
	resp.Seq = req.GetSeq()
	for _, report := range req.GetReports() {
		if over(report) {
			resp.Settled = append(resp.Settled, report.GetId())
		}
	}
	for _, h := range req.GetHeld() {
		if over(&api.Report{Id: h.GetId(), Usage: h.GetUsage()}) {
			resp.Stop = append(resp.Stop, h.GetId())
		}
	}
	if len(req.GetHeld()) < slots && !req.GetLeaving() && !r.dir.Refuses(p.claims) {
		if b := r.bind(p); b != nil {
			r.ledger.Drop(b.GetId())
			resp.Bindings = append(resp.Bindings, b)
		}
	}
}

func (p *pilot) running() (n int) {
	for _, s := range p.slots {
		if s.left > 0 {
			n++
		}
	}
	return n
}

func (p *pilot) step() {
	r := p.region
	r.busy += p.running()
	for _, s := range p.slots {
		if s.left > 0 {
			s.left--
			s.usage = &api.Usage{StartedMs: s.usage.GetStartedMs(), WallS: s.usage.GetWallS() + 1, SavedS: s.usage.GetWallS(), Saves: 1}
		}
		if s.report == nil && (s.left == 0 || p.leaving) {
			p.finish(s)
		}
	}
	if r.tick >= p.askAt {
		p.ask()
	}
}

func (p *pilot) finish(s *slot) {
	r, id := p.region, s.binding.GetId()
	report, hash := &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Usage: s.usage}, fmt.Append(nil, r.rand.Uint64())
	switch {
	case s.left > 0:
		report.Outcome = api.Outcome_OUTCOME_RECLAIMED
	case r.lossy && r.rand.IntN(30) == 0:
		report.Outcome = api.Outcome_OUTCOME_FAILED
	case id.GetPiece() < s.binding.GetPiece().GetEndStep():
		report.Outcome, report.Part = api.Outcome_OUTCOME_PIECE_DONE, &api.Part{Region: r.site.GetRegion()}
	case r.hasStores || !r.cutOff():
		report.Stored = r.store(id, hash)
	case p.custody.Alone() && p.custody.Possible():
		r.parked[api.AttemptObject(id)], report.Parked = hash, &api.Parked{Hash: hash}
	default:
		return
	}
	s.report, s.left, p.askAt = report, 0, 0
}

func (p *pilot) ask() {
	r := p.region
	p.seq, p.askAt = p.seq+1, r.tick+ticksPerLease/3
	req := &api.SyncRequest{Incarnation: p.incarnation, Seq: p.seq, Leaving: p.leaving}
	for _, s := range p.slots {
		if s.report != nil {
			req.Reports = append(req.Reports, s.report)
		} else {
			req.Held = append(req.Held, &api.Held{Id: s.binding.GetId(), Usage: s.usage})
		}
	}
	p.custody.Amend(req, func() *api.Resources { return &api.Resources{Cores: uint32(max(slots-p.running(), 0))} })
	rel := r.relays[p.relay]
	r.send(func() {
		resp := rel.answer(p, &api.Ask{Pilot: p.claims, Request: clone(req)})
		r.send(func() { p.hear(rel.rank, req.GetSeq(), resp) })
	})
}

func (p *pilot) hear(from int, seq uint64, resp *api.SyncResponse) {
	if p.dead || p.region.tick < p.frozenUntil {
		return
	}
	p.custody.Answered(addresses()[from], resp)
	news := resp != nil && resp.GetKeeper() != p.keepers[from] // a real relay holds a request until it has some
	p.keepers[from] = resp.GetKeeper()
	if resp.GetSeq() > p.actedOn {
		p.actedOn = resp.GetSeq()
		for _, id := range slices.Concat(resp.GetSettled(), resp.GetStop()) {
			p.slots = slices.DeleteFunc(p.slots, func(s *slot) bool { return s.binding.GetId().Key() == id.Key() })
			p.custody.Forget(id)
		}
		p.start(resp.GetBindings())
	}
	if seq != p.seq {
		return
	}
	p.seq++ // a call has one reply
	wasAlone := p.custody.Alone()
	p.custody.Count(resp, addresses())
	p.start(resp.GetHandouts())
	if resp == nil || resp.GetLeaderSilent() {
		p.relay = 1 - from
	}
	p.dead = p.leaving && !slices.ContainsFunc(p.slots, func(s *slot) bool { return !p.custody.Kept(s.binding.GetId()) })
	if news || len(resp.GetHandouts())+len(resp.GetKept())+len(resp.GetBindings()) > 0 || resp != nil && wasAlone != resp.GetLeaderSilent() {
		p.ask()
	}
}

func (p *pilot) start(bindings []*api.Binding) {
	r := p.region
	for _, b := range bindings {
		object := api.AttemptObject(b.GetId())
		if r.started[object] {
			r.t.Fatalf("two runs share the name %s", object)
		}
		if r.started[object] = true; len(b.GetResume()) > 0 {
			r.counts["resumed"]++
		}
		r.runs[[2]uint64{b.GetId().GetTask(), uint64(b.GetId().GetJob())}]++
		p.slots = append(p.slots, &slot{binding: b, left: ticksPerLease + r.rand.IntN(4*ticksPerLease), usage: &api.Usage{StartedMs: r.ms()}})
	}
}

// giveUp ends the live attempts that no pilot has, and with some, a few that one has.
func (w *world) giveUp(some bool) {
	held := map[api.AttemptKey]bool{}
	for _, r := range w.regions {
		for _, p := range r.pilots {
			for _, s := range p.slots {
				held[s.binding.GetId().Key()] = !p.dead
			}
		}
	}
	w.eachJob(func(j *queue.Job) {
		for _, run := range j.Earlier {
			if id := run.GetAttempt().GetId(); run.Live() && (!held[id.Key()] || some && w.rand.IntN(8) == 0) {
				w.logOp(id, &queue.Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_LOST}})
			}
		}
	})
}
