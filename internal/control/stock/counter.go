package stock

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/api/resource"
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
type counter struct {
	rank, of int
	lanes    []*lane
	byTask   map[uint64]*lane
	served   map[string]*int // by user
}

// A lane has one task's jobs, the next one last. Some may have been taken meanwhile.
type lane struct {
	shares [2][]jobID // this relay's, and the others'
	served *int
	rest   rest
}

// lookAhead is how many of a lane's jobs are tried for a pilot. Most tasks' jobs differ only in their disk.
const lookAhead = 8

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
	if c := l.counter; c != nil && c.byTask[r.GetId().GetTask()] != nil {
		c.byTask[r.GetId().GetTask()].rest.note(now, failed)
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
	if c.byTask[job.task] == nil {
		user := l.tickets[job].GetUser()
		if c.served[user] == nil {
			c.served[user] = new(int)
		}
		c.byTask[job.task] = &lane{served: c.served[user]}
		c.lanes = append(c.lanes, c.byTask[job.task])
	}
	share := &c.byTask[job.task].shares[min(1, (job.task+uint64(job.job)+uint64(c.rank))%uint64(c.of))]
	*share = append(*share, job)
}

func (l *Ledger) openCounter(post Post) {
	l.counter = &counter{rank: max(post.Rank, 0), of: max(post.Of, 1), byTask: map[uint64]*lane{}, served: map[string]*int{}}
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
	for free := req.GetLocal().GetFree().Vector(); free.Cores > 0 && l.sightings < maxSightings; {
		t := l.next(now, func(t *api.Ticket) bool {
			return fits(t, ask, free) && (!limited || t.GetNeeds().GetTimeS() <= left.Seconds())
		})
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
		handouts, p.running, free = append(handouts, b), append(p.running, b.GetId()), free.Plus(-1, t.GetNeeds().Takes())
	}
	return handouts
}

func (l *Ledger) next(now float64, fits func(*api.Ticket) bool) (best *api.Ticket) {
	var from *lane
	for share := 0; share < 2 && best == nil; share++ {
		for _, lane := range l.counter.lanes {
			if now < lane.rest.until || from != nil && *from.served <= *lane.served {
				continue
			}
			if t := l.first(&lane.shares[share], fits); t != nil {
				best, from = t, lane
			}
		}
	}
	if best != nil {
		*from.served += best.GetNeeds().Takes().Cores
	}
	return best
}

// first also clears away the jobs that it finds taken.
func (l *Ledger) first(share *[]jobID, fits func(*api.Ticket) bool) *api.Ticket {
	for i := len(*share) - 1; i >= max(0, len(*share)-lookAhead); i-- {
		if t := l.available((*share)[i]); t == nil {
			*share = slices.Delete(*share, i, i+1)
		} else if fits(t) {
			return t
		}
	}
	return nil
}

func fits(t *api.Ticket, ask *api.Ask, free resource.Vector) bool {
	req, only := ask.GetRequest(), ask.GetPilot().GetOnlyUser()
	m := req.GetMachine()
	lacks := func(tag string) bool {
		if sites := api.TagSites(tag); sites != nil {
			return !slices.Contains(sites, ask.GetPilot().GetSite())
		}
		return !slices.Contains(m.GetTags(), tag)
	}
	return t.GetNeeds().Takes().Within(free) && t.GetMachineDiskBytes() <= m.GetTotal().GetDiskBytes() &&
		(req.TimeLeftS == nil || t.GetNeeds().GetTimeS() <= req.GetTimeLeftS()) && (!t.GetSteady() || !m.GetReclaimable()) &&
		(only == t.GetUser() || only == "" && (!m.GetOneUser() || req.GetUser() == t.GetUser())) && !slices.ContainsFunc(t.GetNeeds().GetTags(), lacks)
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
