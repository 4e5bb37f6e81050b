package schedule

import "math"

// outlook is what the planner knows of a region's slots.
type outlook struct {
	capacity   float64 // cores, with those that could be lent
	work       float64 // core-seconds of the jobs whose home it is
	homedCores int     // of the same jobs
	level      float64 // how long they will take
	price      float64
	earmarked  float64 // of its work, the core-seconds that needy regions should have
	needy      bool

	bonus  float64 // of a byte that no region has
	hunger float64 // up to 1: how far any work will do, whatever its price elsewhere
	speed  float64 // its link's rate
	tally  tally   // of the file that is being valued
}

// loanWeight is what a core that could be lent counts for, beside one that is there.
const loanWeight = 0.5

// A reach says where a class can run.
type reach struct {
	version int
	cores   float64
	most    []limits // by region, over the shapes that it fits; negative if there are none
}

func (p *planner) reach(c *class) *reach {
	if c.reach.version != p.version || len(c.reach.most) != len(p.regions) {
		c.reach = reach{version: p.version, most: c.reach.most[:0]}
		for range p.regions {
			c.reach.most = append(c.reach.most, limits{disk: -1})
		}
		for _, sh := range c.shapes {
			c.reach.most[sh.region.index].widen(sh.limits)
			c.reach.cores += float64(sh.cores) * (float64(sh.pilots) + loanWeight*float64(sh.lendable))
		}
	}
	return &c.reach
}

// fits reports whether r has, or could be lent, a pilot for j.
func (p *planner) fits(j *job, r *region) bool { return p.reach(j.class).fits(j, r, p.now) }

func (c *reach) fits(j *job, r *region, now float64) bool {
	most := &c.most[r.index]
	return !j.spots[r.index].avoided && j.need.disk <= most.disk && (j.need.time == 0 || j.need.time <= most.deadline-now)
}

// level works out how long each region has work for, and prices that.
func (p *planner) level() {
	if p.counted > 0 {
		p.length = max(p.lengths/float64(p.counted), 1e-3)
	}
	p.capacity = 0
	for _, r := range p.regions {
		r.capacity = float64(r.cores) + loanWeight*float64(r.lendable)
		p.capacity += r.capacity
		// Jobs that idle cores will take as soon as their inputs land do not wait for anything.
		queued := max(0, 1-float64(r.cores-r.busy)/float64(max(r.homedCores, 1)))
		r.level = p.ownWork(r)*min(queued, 1)/max(r.capacity, 1) + p.length/2
	}
	p.capacity = max(p.capacity, 1)
	p.horizon = max(p.work, 0)/p.capacity + p.length/2
	p.slack = ramp(p.fetching/p.horizon, slackUntil, slackBelow)
	p.strain = min(p.fetching/p.horizon, 1)
	p.horizon = max(p.horizon, p.fetching+p.length/2)
	p.reprice()
}

// rehome counts j toward the cheapest region where it is placed. Since that raises the region's level,
// going round the window like this spreads the work as evenly as the data allows.
func (p *planner) rehome(j *job) {
	var home *region
	var lowest float64
	j.places, j.nearest = 0, nil
	for i, r := range p.regions {
		switch lack := j.spots[i].lack; {
		case !p.fits(j, r):
		case lack == 0 || j.thin == r:
			j.places = min(j.places+1, 100)
			level := p.ownWork(r) / max(r.capacity, 1)
			if r != j.home {
				level += j.work() / max(r.capacity, 1)
			}
			if home == nil || level < lowest {
				home, lowest = r, level
			}
		case len(r.caches) > 0 && !j.spots[i].barred && (j.nearest == nil || lack < j.spots[j.nearest.index].lack):
			j.nearest = r
		}
	}
	p.setHome(j, home)
}

func (p *planner) setHome(j *job, r *region) {
	if old := j.home; old != nil {
		old.work -= j.work()
		if j.earmarked {
			old.earmarked -= j.work()
		}
		old.homedCores -= j.need.cores
	}
	if j.home = r; r != nil {
		r.work += j.work()
		if j.earmarked = j.earmarked && !r.needy; j.earmarked {
			r.earmarked += j.work()
		}
		r.homedCores += j.need.cores
	}
}

// nearness is 1 in the region that lacks least of a job with no home, and falls fast in the others.
func (j *job) nearness(r *region) float64 {
	x := float64(j.spots[j.nearest.index].lack) / float64(j.spots[r.index].lack)
	x *= x * x
	return x * x
}

// reprice sets what a core-second costs in each region. That rises steeply with the time that the region's
// own work will take, and is 1 where that is the grid's average.
func (p *planner) reprice() {
	for _, r := range p.regions {
		r.price = math.Pow(min(r.level/p.horizon, 4), steepness)
		starving := p.slack * ramp(r.level-p.length/2, min(starveSpan*p.length, p.horizon), 0)
		if r.hunger = starveGain * starving; r.needy {
			r.hunger = max(r.hunger, starveGain*p.earmarks.firmness)
		}
		r.speed, r.bonus = r.rate(), p.firstCopyBonus(r)*(1-starveEase*starving)
	}
}

// gain is what it is worth, for each core-second of j, that it be ready in r too, given its user's lag.
//
// To a region whose slots stand idle one core-second is as good as another. If it followed the others' prices,
// which change with every file that they order, it would start many runs of files and finish none.
func (p *planner) gain(j *job, r *region, lag float64) float64 {
	gain := p.pricedGain(j, r, lag)
	if j.home == nil || gain > 0 && j.home.hunger < r.hunger/2 {
		gain += r.hunger * (1 - gain)
	}
	return gain
}

// toll is the difference in price that a second copy must beat, while it would take the link from bytes that the night waits for.
func (p *planner) toll() float64 { return copyToll * (1 - p.slack) }

func (p *planner) pricedGain(j *job, r *region, lag float64) float64 {
	home := j.home
	if home == nil {
		// Another region that is nearer to having all of j's inputs will probably finish the job.
		near := j.nearness(r)
		return max(near*max(coldPrice-r.price, insurance), j.nearest.price-r.price-p.toll()) + near*lagGain*lag
	}
	copying := float64(j.spots[r.index].lack) / r.speed
	if home.cores == 0 || p.now-j.entered > p.overdue() && r.cores-r.busy > r.homedCores {
		// Its home has only been promised slots, or has not run it for whatever reason, and r could.
		return max(home.price-r.price, insurance)
	}
	if home.level-p.length/2 <= copying {
		return 0 // it will have started before a copy could land
	}
	return lagGain*lag/float64(j.places) + max(home.price-r.price-p.toll(), 0) + p.slack*insurance*max(0, 1.5-r.price)/float64(j.places)/float64(j.places)
}

// yields reports whether r should leave j, which is ready there, to other regions. Its anchor is the
// bytes that would have to move for each core-second of it to run in the regions that want work.
func (p *planner) yields(j *job, r *region) (yields bool, anchor float64) {
	for i, other := range p.regions {
		if other == r {
			continue
		}
		share, fits := 1.0, p.fits(j, other)
		if fits {
			share = float64(j.spots[i].lack) / float64(j.bytes+1)
		}
		anchor += max(share, float64(j.spots[i].missing)/float64(j.bytes+1)) * other.capacity / (other.level + p.length)
		switch {
		case !fits || other.cores == 0:
		case share == 0:
			yields = yields || other.price < r.price*(1-tolerance)
		default:
			yields = yields || other.level < hungry*r.level && other.marginal > 0 && float64(j.density) > mobility*share*other.density
		}
	}
	yields = yields || p.discount(j, r) > earmarkDiscount/2
	return yields && j.thin != r, anchor * (p.horizon + p.length) / p.capacity / float64(j.density+1e-20)
}
