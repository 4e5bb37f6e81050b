package state

import "example.org/tess/internal/control/schedule/balance"

// A region is the pilots and caches behind one link.
type Region struct {
	fast       float64 // see Fast
	best       float64 // the same for one busy core in ten
	Name       string
	Index      int
	Caches     []*Cache
	Cores      int // of pilots that take work
	Busy       int // of those
	Potential  int // cores that factories could add
	Congested  int // pilots whose network is full
	SteadyFree int // of the following, those that run nothing
	Steady     int // cores that are never reclaimed

	Work       float64 // core-seconds of the waiting jobs whose home it is
	Unsaved    float64 // of those, the ones of jobs that cannot save
	HomedCores int     // of the same jobs
	Hunger     float64 // from 0, if its own jobs will last a typical job's time, to 1, if it has none
	running    float64 // core-seconds that its runs had left when they were last reviewed

	workByMarket [balance.Markets]float64 // of Work, what needs each scarce one

	classes    map[string]machineClass
	shapes     []*Shape
	shapeByKey map[shapeKey]*Shape
	Boards     [Tiers]board
	Offers     []*offer
	offerByKey map[offerKey]*offer
	Stirred    [Tiers]bool // the board has changed, so pilots that found nothing should look again
	Fresh      []*Pilot    // that have not looked since their free part grew
	Moving     []*Run      // off pilots that were dismissed
	lenders    []*Pilot    // see Lend
	Reserving  []*Pilot    // that have begun to make room for a job since the last Match

	link
	regionFlows
	cacheSpace
}

// Region returns the region of that name, and makes it if it is new.
func (s *Grid) Region(name string) *Region {
	for _, r := range s.Regions {
		if r.Name == name {
			return r
		}
	}
	r := &Region{Name: name, Index: len(s.Regions), shapeByKey: map[shapeKey]*Shape{}, offerByKey: map[offerKey]*offer{}}
	for t := range Tiers {
		r.Boards[t].index = r.Index*int(Tiers) + int(t)
		if s.Planned() && t.byRankAlone() {
			r.Boards[t].anyone = s.anyone
		}
	}
	r.metered = s.Now
	s.Regions, s.Plan.Regions = append(s.Regions, r), append(s.Plan.Regions, balance.Region{})
	s.ShareLinks()
	for _, j := range s.Window {
		j.Spots = append(j.Spots, Spot{Lack: j.Wants, Absent: j.sized()})
	}
	return r
}

// Stir has all r's idle pilots look for work again.
func (r *Region) Stir() {
	for t := range r.Stirred {
		r.Stirred[t] = true
	}
}

// Capacity is r's cores. One that a factory could add counts as half, so that data is staged before pilots start.
func (r *Region) Capacity() float64 { return float64(r.Cores) + float64(r.Potential)/2 }

// Idle is how many of r's cores would have nothing to do if all the jobs whose home it is were started.
func (r *Region) Idle() int { return r.Cores - r.Busy - r.HomedCores }

// Queued is how long the jobs whose home is r will wait for its slots.
func (r *Region) Queued() float64 {
	return max(r.Work, 0) * max(0, -float64(r.Idle())/float64(max(r.HomedCores, 1))) / max(r.Capacity(), 1)
}

// WaitAtHome is how long j, which has a home, may wait there for a core of the kind that it needs, or its output for the way out.
func (s *Grid) WaitAtHome(j *Job) float64 {
	r, kind := j.Home, j.homedAs
	wait, markets := r.Queued(), &s.Plan.Regions[r.Index].Markets
	if kind.Steady {
		wait = max(wait, r.workByMarket[balance.Steady]/max(markets[balance.Steady].Cores, 1))
	}
	if kind.Rare != balance.AnyCore {
		wait = max(wait, r.workByMarket[kind.Rare]/max(markets[kind.Rare].Cores, 1))
	}
	if kind.Levels[balance.Written] > 0 {
		if out := s.wayOut(r); out.rate > 0 && kind.Levels[out.flow] > out.share(0.5) {
			wait = max(wait, out.wait())
		}
	}
	return wait
}

// SetHome counts j's work toward r, which may be nil, in place of its old home.
func (j *Job) SetHome(r *Region) {
	j.Home.count(j, -1)
	j.Home, j.homedAs = r, j.Kind()
	j.Home.count(j, 1)
}

func (r *Region) count(j *Job, sign int) {
	if r == nil {
		return
	}
	j.Feed.placed += sign
	r.Work, r.HomedCores = r.Work+float64(sign)*j.Work(), r.HomedCores+sign*j.Need.Cores
	r.workByMarket[j.homedAs.Rare] += float64(sign) * j.Work() * float64(j.homedAs.Each)
	if j.homedAs.Steady {
		r.workByMarket[balance.Steady] += float64(sign) * j.Work()
	}
	if !j.Saves {
		r.Unsaved += float64(sign) * j.Work()
	}
}

// A pool sums up some regions that can share a job.
type Pool struct {
	cores, Free, Idle float64 // in all; that run nothing; that would do so even once the waiting jobs had started
	Waiting, running  float64 // core-seconds
}

// Add puts r in the pool, with the work that the plan would have it fetch.
func (p *Pool) Add(s *Grid, r *Region) {
	p.cores, p.Free, p.Idle = p.cores+float64(r.Cores), p.Free+float64(r.Cores-r.Busy), p.Idle+float64(r.Idle())
	p.Waiting, p.running = p.Waiting+max(r.Work, 0)+s.Plan.Regions[r.Index].Incoming, p.running+max(r.running, 0)
	p.Waiting += s.outside.total(s.Length) * r.Capacity() / s.Capacity
}

// Finish is when the pool would be done if all its work could be spread evenly.
func (p *Pool) Finish() float64 { return (p.Waiting + p.running) / max(p.cores, 1) }
