package schedule

import "example.org/tess/internal/control/schedule/balance"

// A region is the pilots and caches behind one link.
type region struct {
	name       string
	index      int
	caches     []*cache
	cores      int // of pilots that take work
	busy       int // of those
	potential  int // cores that factories could add
	congested  int // pilots whose network is full
	steadyFree int // of the following, those that run nothing
	steady     int // cores that are never reclaimed

	work       float64 // core-seconds of the waiting jobs whose home it is
	unsaved    float64 // of those, the ones of jobs that cannot save
	homedCores int     // of the same jobs
	hunger     float64 // from 0, if its own jobs will last a typical job's time, to 1, if it has none
	running    float64 // core-seconds that its runs had left when they were last reviewed

	shapes     []*shape
	shapeByKey map[shapeKey]*shape
	boards     [tiers]board
	offers     []*offer
	offerByKey map[offerKey]*offer
	stirred    [tiers]bool // the board has changed, so pilots that found nothing should look again
	fresh      []*pilot    // that have not looked since their free part grew
	moving     []*run      // off pilots that were dismissed
	reserving  []*pilot    // that have begun to make room for a job since the last Match

	link
	cacheSpace
}

// region returns the region of that name, and makes it if it is new.
func (s *grid) region(name string) *region {
	for _, r := range s.regions {
		if r.name == name {
			return r
		}
	}
	r := &region{name: name, index: len(s.regions), shapeByKey: map[shapeKey]*shape{}, offerByKey: map[offerKey]*offer{}}
	for t := range tiers {
		r.boards[t].index = r.index*int(tiers) + int(t)
		if s.planned() && t.byRankAlone() {
			r.boards[t].anyone = s.anyone
		}
	}
	r.limit, r.metered = s.cfg.Links[name], s.now
	s.regions, s.plan.Regions = append(s.regions, r), append(s.plan.Regions, balance.Region{})
	for _, j := range s.window {
		j.spots = append(j.spots, spot{lack: j.bytes, absent: j.sized()})
	}
	return r
}

// stir has all r's idle pilots look for work again.
func (r *region) stir() {
	for t := range r.stirred {
		r.stirred[t] = true
	}
}

// capacity is r's cores. One that a factory could add counts as half, so that data is staged before pilots start.
func (r *region) capacity() float64 { return float64(r.cores) + float64(r.potential)/2 }

// idle is how many of r's cores would have nothing to do if all the jobs whose home it is were started.
func (r *region) idle() int { return r.cores - r.busy - r.homedCores }

// queued is how long the jobs whose home is r will wait for its slots.
func (r *region) queued() float64 {
	return max(r.work, 0) * max(0, -float64(r.idle())/float64(max(r.homedCores, 1))) / max(r.capacity(), 1)
}

// setHome counts j's work toward r, which may be nil, in place of its old home.
func (j *job) setHome(r *region) {
	j.home.count(j, -1)
	j.home = r
	j.home.count(j, 1)
}

func (r *region) count(j *job, sign int) {
	if r == nil {
		return
	}
	r.work, r.homedCores = r.work+float64(sign)*j.work(), r.homedCores+sign*j.need.cores
	if !j.saves {
		r.unsaved += float64(sign) * j.work()
	}
}

// A pool sums up some regions that can share a job.
type pool struct {
	cores, free, idle float64 // in all; that run nothing; that would do so even once the waiting jobs had started
	waiting, running  float64 // core-seconds
}

// add puts r in the pool, with the work that the plan would have it fetch.
func (p *pool) add(s *grid, r *region) {
	p.cores, p.free, p.idle = p.cores+float64(r.cores), p.free+float64(r.cores-r.busy), p.idle+float64(r.idle())
	p.waiting, p.running = p.waiting+max(r.work, 0)+s.plan.Regions[r.index].Incoming, p.running+max(r.running, 0)
	p.waiting += float64(s.outside) * s.length * r.capacity() / s.capacity
}

// finish is when the pool would be done if all its work could be spread evenly.
func (p *pool) finish() float64 { return (p.waiting + p.running) / max(p.cores, 1) }
