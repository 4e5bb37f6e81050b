package schedule

import (
	"cmp"
	"slices"
)

// A job that saves can leave its slot for the price of a restart. So no slot need stand idle while room
// gathers for a wide job, and near the night's end a long job need not wait behind nearly finished ones:
// those step aside, and their short remainders fill the last minutes.

const (
	// runsSampled is how many of a region's movable runs one search for room starts from. Searches take
	// turns round the region, so their cost does not grow with it.
	runsSampled = 32
	// searchesPerRun is how often in a typical job's time a region searches again after finding nothing, at least.
	searchesPerRun = 100
	// displacementsPerCall bounds what one Match does in a region, and claimsPerSearch the jobs tried for each.
	displacementsPerCall = 16
	claimsPerSearch      = 3
)

// roomSearch is what a region keeps for displacing jobs.
type roomSearch struct {
	movable   []*run
	movableAt int     // where the next search begins
	searchAt  float64 // no sooner than this
	moving    []*run  // off pilots that Repack dismissed
	cramped   *job    // was first in line for a pilot whose free part it did not fit
	// expected is the cores of the runs that are moving here from other regions, which should have come by expectedUntil.
	expected      int
	expectedUntil float64
}

// SetMovable says that an attempt has saved, and would save again and leave if it were asked to. It has
// waited for its inputs for stalled seconds, which a restart would cost again, and its save has saveBytes.
func (s *Scheduler) SetMovable(id AttemptID, stalled float64, saveBytes int64) {
	r := s.runs[id]
	if r == nil {
		return
	}
	r.stalled, r.saveBytes = stalled, saveBytes
	if !r.released && !r.pilot.gone && r.movable == 0 && float64(r.job.displaced) < maxDisplaced {
		in := r.pilot.shape.region
		in.movable = append(in.movable, r)
		r.movable = len(in.movable)
		in.cramped = cmp.Or(r.pilot.reserved, in.cramped) // a drain can now be cut short
	}
}

// unlist takes r off its region's movable runs.
func (r *run) unlist() {
	if r.movable == 0 {
		return
	}
	in := r.pilot.shape.region
	n := len(in.movable) - 1
	in.movable[r.movable-1], in.movable[n].movable = in.movable[n], r.movable
	in.movable, r.movable = slices.Delete(in.movable, n, n+1), 0
}

func (r *region) nextMovable() *run {
	r.movableAt = (r.movableAt + 1) % len(r.movable)
	return r.movable[r.movableAt]
}

// interrupted reports whether an attempt of j has ended by accident.
func (j *job) interrupted() bool { return int(j.id.Attempt) > 1+j.displaced }

// makesRoom relies on displacing where enough runs are movable, unless j's class has starved for long all the same.
// If pl itself cannot make room, the region's other pilots are tried once its free slots have been served.
func (p *planner) makesRoom(pl *pilot, j *job) bool {
	r, starved := pl.shape.region, p.now-cmp.Or(j.class.starved, p.now)
	if starved >= crampAfter*p.patience() || j.express || j.id.Attempt > 1 || p.lag(j.task.user) > lagFirst || p.pressure(j) > pressureCramp {
		if leaving, cost := p.roomOn(pl, p.wideClaim(j)); cost < never {
			p.evict(leaving)
			return true
		}
		r.cramped = j
	}
	return float64(len(r.movable)) >= leastMovable*float64(r.busy) && starved < 2*p.patience()
}

// evict frees the cores and memory of some runs. Their pilot's next binding names them.
func (s *Scheduler) evict(runs []*run) {
	for _, v := range runs {
		v.pilot.leaving = append(v.pilot.leaving, v.job.id)
		s.Release(v.job.id)
	}
}

// A claim is a waiting job's right to the slots of others.
type claim struct {
	job   *job
	limit float64 // it may displace runs that have less than this left, at worst
	wide  bool    // it wants room, not time, so only narrower runs must give way
}

func (p *planner) displace(r *region, bound []Binding) []Binding {
	for n := 0; n < displacementsPerCall && p.now >= r.searchAt && len(r.movable) > 0; n++ {
		b, found := p.migrate(r)
		for claims := p.claims(r); !found && len(claims) > 0; claims = claims[1:] {
			b, found = p.makeRoom(r, claims[0])
		}
		if found {
			bound = append(bound, b)
			r.stir() // those that leave may free more than was needed
			// A restart reads the job's inputs again, so a burst of them would slow every start in the region.
			gap := p.length / (displacePace * float64(r.cores))
			r.searchAt = max(r.searchAt, p.now-displacementsPerCall*gap/4) + gap
		} else {
			r.searchAt = p.now + p.length/max(searchesPerRun, float64(len(r.movable))/2)
		}
	}
	return bound
}

// claims lists the jobs that should not wait for a free slot in r: the cramped one, and those at the
// head of the line that would otherwise end after the rest of the queue.
func (p *planner) claims(r *region) (claims []claim) {
	horizon := pressureDisplace * max(p.remaining(), r.level)
	for _, t := range []tier{expressTier, criticalTier} {
		st := r.boards[t].root // any one user's, on the express board
		if st == nil {
			continue
		}
		for _, l := range st.lanes {
			if j := l.posts[0].job; !j.task.user.capped && p.timeNeeded(j) > horizon {
				claims = append(claims, claim{job: j, limit: p.timeNeeded(j) - displaceGap*p.length})
			}
		}
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(b.job.urgency, a.job.urgency) })
	claims = claims[:min(len(claims), claimsPerSearch)]
	if j := r.cramped; j != nil && j.waiting && j.spots[r.index].lane != nil {
		claims = slices.Insert(claims, 0, p.wideClaim(j))
	}
	r.cramped = nil
	return claims
}

func (p *planner) wideClaim(j *job) claim {
	if j.express || j.reserved != nil {
		return claim{j, never, true}
	}
	return claim{j, max(p.timeNeeded(j)-displaceGap*p.length, crampLimit*p.remaining()), true}
}

// timeNeeded is how long before the end j should start. One that cannot save may have to start twice.
func (p *planner) timeNeeded(j *job) float64 {
	if j.saves {
		return p.worst(j, j.done)
	}
	return p.worst(j, 0) + unsavedLead*float64(j.length)
}

// makeRoom binds c's job to the sampled pilot where the runs that must leave cost least, if there is one.
func (p *planner) makeRoom(r *region, c claim) (Binding, bool) {
	var leaving []*run
	var on *pilot
	least := never
	for range min(runsSampled, len(r.movable)) {
		pl := r.nextMovable().pilot
		if runs, cost := p.roomOn(pl, c); cost < least {
			leaving, on, least = runs, pl, cost
		}
	}
	if on == nil {
		return Binding{}, false
	}
	p.evict(leaving)
	return p.bind(c.job, on), true
}

// roomOn returns the cheapest runs whose leaving lets c's job start on pl, and their cost. That is never if there are none.
func (p *planner) roomOn(pl *pilot, c claim) (leaving []*run, cost float64) {
	j, free := c.job, pl.free
	free.cores, free.memory, free.time = pl.machine.Cores, pl.machine.Memory, p.timeLeft(pl)
	if pl.reserved != nil && pl.reserved != j || !j.need.fits(free) || !j.class.taggedBy(pl.shape) || !p.takes(pl, j) {
		return nil, never
	}
	type priced struct {
		*run
		cost float64
	}
	candidates := make([]priced, 0, 8)
	for _, v := range pl.runs {
		if !p.givesWay(v, c) {
			continue
		}
		if left := p.worst(v.job, v.job.done+p.now-v.started); left < c.limit {
			candidates = append(candidates, priced{v, (left + p.length/2) * float64(v.job.need.cores)})
		}
	}
	slices.SortStableFunc(candidates, func(a, b priced) int { return cmp.Compare(a.cost, b.cost) })
	free.cores, free.memory = pl.free.cores, pl.free.memory
	for _, v := range candidates {
		if j.need.fits(free) {
			break
		}
		free.cores, free.memory = free.cores+v.job.need.cores, free.memory+v.job.need.memory
		leaving, cost = append(leaving, v.run), cost+v.cost
	}
	if !j.need.fits(free) {
		return nil, never
	}
	return leaving, cost
}

func (p *planner) cheapToRestart(v *run) bool { return v.stalled < restartShare*p.length }

// givesWay reports whether v is of a kind that c may displace. A run that is fed over the link would have to
// win its share of it again, and a wider one would need room made for it in turn.
func (p *planner) givesWay(v *run, c claim) bool {
	j := v.job
	if v.movable == 0 || !p.cheapToRestart(v) || j.express || j.thin != nil {
		return false
	}
	if c.wide {
		return p.width(j) < p.width(c.job)
	}
	return p.width(j) < p.width(c.job)+0.25 && (j.task.user == c.job.task.user || !p.favoured(j.task.user))
}
