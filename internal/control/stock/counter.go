package stock

import (
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A Post is a relay's place among those of its region, as it sees them now.
type Post struct {
	Keeper    uint64 // as it gives that to pilots
	Rank, Of  int
	Directory *api.Directory
	NowMs     int64 // is shown, and compared with downtimes
	Random    func() uint64
	Lend      func(b *api.Binding, tokenID string) // as auth.Lend
}

// The counter has the tickets in the order in which they go out. Users take turns, by the cores that each has been handed.
// Each relay first gives its own share, from a task's last job down, since the leader begins at the other end.
// Most requests come from pilots that nothing fits, so those are answered from earlier misses, with no search.
type counter struct {
	rank, of int
	lanes    []*lane
	byKind   map[kind]*lane
	served   map[string]*int  // by user
	rests    map[uint64]*rest // by task
	misses   map[machine][]miss
}

// A kind is those of a task's jobs that the same pilots admit.
type kind struct {
	task   uint64
	tags   string
	steady bool
}

// A lane has the jobs of one kind, the next one last. Some may have been taken meanwhile.
type lane struct {
	like   *api.Ticket // any of them
	least  amounts     // that any of them needs
	shares [2][]place  // this relay's, and the others'
	served *int
	rest   *rest
}

type place struct {
	job   jobID
	needs amounts
}

// A rest keeps a broken machine or task from using up the stock. It is twice as long after each failure that follows one.
type rest struct {
	until   float64
	strikes int
}

func (r *rest) note(now float64, failed bool) {
	if !failed {
		*r = rest{}
	} else if now >= r.until {
		r.until, r.strikes = now+float64(int(1)<<r.strikes)/8, min(r.strikes+1, 8)
	}
}

func interrupted(r *api.Report) bool {
	return r.GetOutcome() == api.Outcome_OUTCOME_RECLAIMED || r.GetOutcome() == api.Outcome_OUTCOME_LOST
}

func (l *Ledger) judge(now float64, p *pilot, r *api.Report) {
	if interrupted(r) || r.GetId().GetHandout() == 0 {
		return
	}
	failed := !queue.Finished(r.GetOutcome())
	if r.GetOutcome() != api.Outcome_OUTCOME_STOPPED { // then it lacked an input, as it would on any machine
		p.rest.note(now, failed)
	}
	if c := l.counter; c != nil && c.rests[r.GetId().GetTask()] != nil {
		rest := c.rests[r.GetId().GetTask()]
		if !failed && now < rest.until {
			clear(c.misses)
		}
		rest.note(now, failed)
	}
}

// available returns a job's ticket, unless its files are lacking, an attempt of it runs, has finished or has failed, or a leader has bound it.
func (l *Ledger) available(job jobID) *api.Ticket {
	seen := l.seen[job]
	if l.lacking[job.task] || len(seen) >= queue.MaxHandouts/2 || slices.ContainsFunc(seen, func(s *sighting) bool { return !interrupted(s.GetReport()) || s.id().GetHandout() == 0 }) {
		return nil
	}
	return l.tickets[job]
}

// putBack makes a job the next of its share, if it is available.
func (l *Ledger) putBack(job jobID) {
	c := l.counter
	if c == nil || l.available(job) == nil {
		return
	}
	t := l.tickets[job]
	lane, needs := c.laneOf(t), needsOf(t)
	for i, need := range needs {
		lane.least[i] = min(lane.least[i], need)
	}
	share := &lane.shares[min(1, (job.task+uint64(job.job)+uint64(c.rank))%uint64(c.of))]
	*share = append(*share, place{job, needs})
	clear(c.misses)
}

func (c *counter) laneOf(t *api.Ticket) *lane {
	k := kind{t.GetId().GetTask(), joined(t.GetNeeds().GetTags()), t.GetSteady()}
	if c.byKind[k] == nil {
		if c.served[t.GetUser()] == nil {
			c.served[t.GetUser()] = new(int)
		}
		if c.rests[k.task] == nil {
			c.rests[k.task] = &rest{}
		}
		c.byKind[k] = &lane{like: t, least: needsOf(t), served: c.served[t.GetUser()], rest: c.rests[k.task]}
		c.lanes = append(c.lanes, c.byKind[k])
	}
	return c.byKind[k]
}

func (l *Ledger) openCounter(post Post) {
	l.counter = &counter{
		rank: max(post.Rank, 0), of: max(post.Of, 1),
		byKind: map[kind]*lane{}, served: map[string]*int{}, rests: map[uint64]*rest{}, misses: map[machine][]miss{},
	}
	for _, job := range slices.SortedFunc(maps.Keys(l.tickets), jobID.compare) {
		l.putBack(job)
	}
	for _, lane := range l.counter.lanes {
		slices.Reverse(lane.shares[1]) // so two relays meet only at a share's last job
	}
}

// Hand fills a pilot that is alone. It gives nothing for a request that has been replaced, nor before the pilot has shown it all its reports.
func (l *Ledger) Hand(now float64, ask *api.Ask, post Post) (handouts []*api.Binding) {
	req := ask.GetRequest()
	p, site := l.pilots[req.GetIncarnation()], ask.GetPilot().GetSite()
	if p == nil || p.seq != req.GetSeq() || now < max(p.rest.until, l.caughtUp) || !req.GetLocal().GetAlone() || !slices.Contains(req.GetLocal().GetKeepers(), post.Keeper) ||
		req.GetLeaving() || req.GetTrouble() == api.Trouble_TROUBLE_DISK ||
		post.Directory.Site(site).GetRegion() != ask.GetPilot().GetRegion() || slices.Contains(post.Directory.GetDrainingSites(), site) {
		return nil
	}
	left, limited := post.Directory.WorkLeft(site, req.GetMachine().GetHost(), time.UnixMilli(post.NowMs))
	if limited && left == 0 {
		return nil
	}
	if l.counter == nil {
		l.openCounter(post)
	}
	seconds := math.Inf(1)
	if limited {
		seconds = left.Seconds()
	}
	for o := offerOf(ask, seconds); o.hasCore() && l.sightings < maxSightings; {
		t := l.next(now, o)
		if t == nil {
			break
		}
		b, err := l.bind(t, ask.GetPilot().GetRegion(), post)
		if err != nil {
			l.Drop(t.GetId())
			continue
		}
		if t.GetLend() {
			post.Lend(b, ask.GetPilot().GetId())
		}
		l.apply(&api.LedgerEntry{Seen: SightingOf(ask, &api.Report{Id: b.GetId(), Usage: &api.Usage{StartedMs: post.NowMs}})})
		l.find(b.GetId()).unheard = true
		handouts, p.running = append(handouts, b), append(p.running, b.GetId())
		o.take(needsOf(t))
	}
	return handouts
}

func (l *Ledger) next(now float64, o *offer) (best *api.Ticket) {
	c, proof := l.counter, newMiss()
	known := c.misses[o.machine]
	if slices.ContainsFunc(known, func(m miss) bool { return m.covers(now, &o.room) }) {
		return nil
	}
	l.searches++
	var from *lane
	for share := 0; share < 2 && best == nil; share++ {
		for _, lane := range c.lanes {
			switch {
			case len(lane.shares[share]) == 0, from != nil && *from.served <= *lane.served:
			case proof.excludes(&lane.least, &o.room), !o.admits(lane.like):
			case now < lane.rest.until:
				proof.until = min(proof.until, lane.rest.until)
			default:
				if t := l.first(&lane.shares[share], o, &proof); t != nil {
					best, from = t, lane
				}
			}
		}
	}
	if best == nil {
		c.misses[o.machine] = append(known[max(0, len(known)+1-mostMisses):], proof)
		return nil
	}
	*from.served += best.GetNeeds().Takes().Cores
	return best
}

// first also clears away the jobs that it finds taken.
func (l *Ledger) first(share *[]place, o *offer, proof *miss) *api.Ticket {
	for i := len(*share) - 1; i >= 0; i-- {
		if proof.excludes(&(*share)[i].needs, &o.room) {
			continue
		}
		if t := l.available((*share)[i].job); t != nil {
			return t
		}
		*share = slices.Delete(*share, i, i+1)
	}
	return nil
}

// bind makes a handout of a ticket. It goes on from the saves of those before it.
func (l *Ledger) bind(t *api.Ticket, region string, post Post) (*api.Binding, error) {
	b := &api.Binding{}
	if err := proto.Unmarshal(t.GetBinding(), b); err != nil {
		return nil, err
	}
	b.Id = api.NewHandout(t.GetId(), post.Random())
	for _, s := range slices.Backward(l.seen[jobOf(t.GetId())]) {
		u := s.GetReport().GetUsage()
		b.Resume = append(b.Resume, &api.Resume{
			Attempt: s.id().GetAttempt(), Handout: s.id().GetHandout(), Serial: u.GetSaveSerial(), SavedS: u.GetSavedS(),
			Caches: post.Directory.Servers(api.Role_ROLE_CACHE, region),
		})
		if u.GetSeals() {
			b.Resume[len(b.Resume)-1].SealedWith = b.GetSaveKey()
		}
	}
	return b, nil
}
