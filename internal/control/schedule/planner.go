package schedule

import (
	"cmp"
	"slices"
)

// The planner is the policy that binds only ready work, and stages for the rest.
//
// A job is ready in a region that holds all its inputs, and placed there once the rest are on order.
// A judge (prices.go) says where ready jobs should run and what it is worth to make a job ready
// elsewhere. That gives each missing file a value per byte (value.go), and each link takes the most
// valuable (staging.go), after the jobs that are due (due.go). The same pass ranks what the caches hold (keep.go).
//
// Events update only what they touch. Everything else is brought up to date by a sweep, which goes
// round the window a slice at a time, so no call takes long however large the window is.
type planner struct {
	*Scheduler
	judge judge

	arrivals []*job  // that have yet to be reviewed
	urgent   []*file // to be valued before the sweep reaches them
	active   []*file // those with readers, runs or orders, or whose ranks may be wrong
	origins  []*origin
	stamp    uint32 // marks the files that one pass has seen

	sweep struct {
		jobs, files int // left in this round; both lists are walked backwards
		credit      float64
		at          float64
	}

	lengths  float64             // expected run time of all waiting and running jobs
	counted  int                 // those jobs
	work     float64             // core-seconds in the window
	length   float64             // of a typical job
	horizon  float64             // until the window's work is done, if every core shares in it
	capacity float64             // cores, with those that could be lent
	scarce   map[float64]float64 // by the cores that fit a class: core-seconds waiting for them
	counting map[float64]float64 // the same, as this round has it so far

	fetching  float64 // how long the links need for the bytes that jobs with no home lack
	strain    float64 // that time over the slots' horizon, up to 1
	waterline float64 // the share that users have had who are being served now
	meanClaim float64 // of the users that have work
}

// A judge is the part of the planner that tells regions apart.
type judge interface {
	// reprice is called once the regions' levels have changed.
	reprice()
	// gain is what it is worth, for each core-second of j, that it be ready in r too.
	gain(j *job, r *region) float64
	// yields reports whether r should leave j, which is ready there, to other regions, and how dearly they can run it.
	yields(j *job, r *region) (bool, float64)
}

// prospect is what the planner knows of a job.
type prospect struct {
	length  float32 // expected
	density float32 // waiting core-seconds per byte of its inputs
	urgency float32 // the time that it needs before the night's end
	home    *region // the cheapest where it is placed; nil if there is none
	nearest *region // if it has no home: where it lacks least
	thin    *region // where it may run though it is not ready
	load    float32 // on that region's link, in bytes a second
	places  uint8   // regions where it is placed
	express bool
	due     bool
	waiting bool
}

func (j *job) work() float64 { return float64(j.length) * float64(j.need.cores) }

// The planner's boards.
const (
	expressTier  tier = iota // interrupted jobs and small tasks, by fair share
	criticalTier             // jobs that would be the night's tail, longest first
	plainTier                // by fair share
	yieldedTier              // better run elsewhere, but not worth an idle slot
)

func newPlanner(s *Scheduler, newJudge func(*planner) judge) *planner {
	p := &planner{Scheduler: s, length: s.cfg.Lease, scarce: map[float64]float64{}, counting: map[float64]float64{}}
	p.judge = newJudge(p)
	return p
}

func (p *planner) ranked(t tier) bool {
	return t == criticalTier || t == yieldedTier || t == plainTier && noFair > 0
}

func (p *planner) post(j *job, r *region) (tier, float64) {
	if j.spots[r.index].missing > 0 && j.thin != r {
		return unposted, 0
	}
	if j.express || j.id.Attempt > 1 {
		return expressTier, -never
	}
	yields, elsewhere := p.judge.yields(j, r)
	pressure := float64(j.urgency) / p.remaining()
	switch {
	case j.thin == r && r.missLoad > r.missBudget()/2:
		return criticalTier, -float64(j.urgency) - p.length
	case pressure > lateK && (!yields || pressure > critYield):
		return criticalTier, -coarse(float64(j.urgency))
	case yields && pressure < critYield && p.lag(j.task.user) < lagYield:
		return yieldedTier, -coarse(elsewhere)
	case j.task.small() && float64(j.task.Jobs)*j.work() < p.smallWork():
		return plainTier, -never
	case pressure > critical || j.task.scout == j:
		return plainTier, -coarse(float64(j.urgency))
	}
	return plainTier, coarse(1 / (elsewhere + 1e-9))
}

// lag is the part of its due that u has not had, if u has so much work that one region could not make that up.
func (p *planner) lag(u *user) float64 {
	return max(0, 1-u.share/(p.waterline+1e-9)) * min(1, max(0, u.waiting/(p.work+1)*bigK-0.5))
}

// remaining is how long all the work that waits will take.
func (p *planner) remaining() float64 { return p.horizon + float64(p.outside)*p.length/p.capacity }

func (p *planner) pressed(j *job) bool {
	return float64(j.urgency) > pressK*p.remaining() || !j.class.steady
}

// overtake changes the order of a board in two ways.
//
// A user who asks for little goes before the critical jobs of others, so that cutting the tail only reorders
// the work of those who have most. And room for a wide job goes to one, if its user's turn has about come:
// once narrow jobs have it, it can only be had again by leaving slots idle.
func (p *planner) overtake(r *region, t tier, q *query, first *job) *job {
	if t != criticalTier && t != plainTier {
		return nil
	}
	if t == criticalTier {
		if j := r.boards[plainTier].first(q); j != nil && j.task.user.claim() < lightK*p.meanClaim {
			return j
		}
	}
	if first.need.tags&narrowBit == 0 && first.need.fits(q.free) || holeK == 0 {
		return nil
	}
	wide := *q
	wide.free.tags &^= narrowBit
	if j := r.boards[criticalTier].first(&wide); j != nil {
		return j
	}
	if j := r.boards[plainTier].first(&wide); j != nil && j.task.user.share <= max(first.task.user.share, p.waterline)*holeK {
		return j
	}
	return nil
}

// drains reports whether the pilot should stand idle until j fits. That is worth more, the nearer j is to being late.
func (p *planner) drains(pl *pilot, j *job) bool {
	pressure := float64(j.urgency) / p.remaining()
	if pressure < critical {
		return false
	}
	ends := slices.SortedFunc(slices.Values(pl.runs), func(a, b *run) int { return cmp.Compare(p.left(a), p.left(b)) })
	free, waste, at := pl.free, 0.0, 0.0
	for _, r := range ends {
		if j.need.cores <= free.cores && j.need.memory <= free.memory {
			break
		}
		waste, at = waste+float64(free.cores)*(p.left(r)-at), p.left(r)
		free.cores, free.memory = free.cores+r.job.need.cores, free.memory+r.job.need.memory
	}
	return waste < drainK*pressure*pressure*p.length*float64(j.need.cores)
}

// left is how much longer r is expected to run.
func (p *planner) left(r *run) float64 {
	return max(r.started+float64(r.job.length)-p.now, float64(r.job.length)/8)
}

func (p *planner) refit(j *job) { p.rehome(j) }

func (p *planner) admitted(j *job) {
	j.waiting = true
	p.measure(j, p.expected(j))
	p.counted++
	if len(p.arrivals)%chunk == 0 {
		p.level()
	}
	p.weigh(j)
	for _, in := range j.inputs {
		p.activate(in.file)
		for _, st := range in.file.stakes {
			if st.flight != nil {
				j.spots[st.region.index].lack -= in.file.bytes(^in.file.parts(st.region))
			}
		}
	}
	p.rehome(j)
	p.arrivals = append(p.arrivals, j)
}

// measure sets a waiting job's length, and keeps the sums that it is part of.
func (p *planner) measure(j *job, length float64) {
	before := j.work()
	p.lengths -= float64(j.length)
	j.length = float32(length)
	p.lengths += float64(j.length)
	p.work += j.work() - before
	j.task.user.waiting += j.work() - before
	if j.home != nil {
		j.home.work += j.work() - before
	}
}

func (p *planner) dropped(j *job) {
	p.setHome(j, nil)
	p.undue(j)
	if j.ranIn == nil {
		p.unthin(j)
	}
	p.lengths -= float64(j.length)
	p.work -= j.work()
	j.task.user.waiting -= j.work()
	p.counted--
	j.waiting = false
}

func (p *planner) started(j *job, r *region) {
	if j.length == 0 {
		j.length = float32(p.expected(j))
	}
	p.lengths += float64(j.length)
	p.counted++
	if t := j.task; !t.started {
		t.started, t.startedAt, t.scout = true, p.now, nil
	}
	p.waterline += (j.task.user.share - p.waterline) / 32
	if j.thin != r {
		p.unthin(j)
	}
	for _, in := range j.inputs {
		in.file.stake(r).runs++
		p.activate(in.file)
		p.rank(in.file, r, Pinned)
	}
}

func (p *planner) ended(j *job, r *region) {
	p.lengths -= float64(j.length)
	p.counted--
	p.unthin(j)
	for _, in := range j.inputs {
		in.file.stake(r).runs--
	}
}

func (p *planner) warmed(f *file, r *region, change int64) {
	p.activate(f)
	if st := f.find(r); st != nil && st.flight != nil {
		p.progress(st.flight, -change)
		return
	}
	for _, rd := range f.readers {
		p.relack(rd.job, r, change)
	}
}

// relack changes what r has neither got nor ordered of j's inputs.
func (p *planner) relack(j *job, r *region, change int64) {
	sp := &j.spots[r.index]
	was := sp.lack
	if sp.lack += change; was == 0 || sp.lack == 0 || j.home == nil {
		p.rehome(j)
	}
}

func (p *planner) activate(f *file) {
	if !f.active {
		f.active = true
		p.active = append(p.active, f)
	}
}

func (p *planner) hurry(f *file) {
	if !f.hurried {
		f.hurried = true
		p.urgent = append(p.urgent, f)
	}
}

const (
	// The sweep visits sweepRate jobs or files a second at most, and takes at least sweepPeriod seconds a round.
	// Where jobs are long it goes up to sweepThrift times slower, but round at least sweepsPerJob times a job.
	sweepRate    = 20_000
	sweepPeriod  = 0.5
	sweepThrift  = 15
	sweepsPerJob = 15
	// sliceSize bounds the visits of one call.
	sliceSize = 256
)

func (p *planner) plan() (orders []Orders, more bool) {
	p.level()
	for _, j := range p.arrivals {
		if j.waiting {
			p.greet(j)
		}
	}
	clear(p.arrivals)
	p.arrivals = p.arrivals[:0]

	n := min(len(p.urgent), sliceSize)
	for _, f := range p.urgent[:n] {
		f.hurried = false
		p.appraise(f)
	}
	p.urgent = p.urgent[n:]
	p.advanceSweep()
	p.stage()

	for _, r := range p.regions {
		if o := r.orders; len(o.Stage)+len(o.Unstage)+len(o.Ranks) > 0 {
			o.Region, r.orders = r.name, Orders{}
			orders = append(orders, o)
		}
	}
	stirred := slices.ContainsFunc(p.regions, func(r *region) bool { return r.stirred != [tiers]bool{} })
	return orders, len(p.urgent) > 0 || p.sweep.credit >= sliceSize || stirred
}

func (p *planner) due() float64 {
	if len(p.window)+len(p.active) == 0 {
		return never
	}
	return p.now + sweepPeriod/5
}

func (p *planner) advanceSweep() {
	w := &p.sweep
	size := float64(len(p.window) + len(p.active))
	period := max(sweepPeriod, size/sweepRate, min(p.length/sweepsPerJob, sweepThrift*(size/sweepRate-1)))
	w.credit = min(w.credit+(p.now-w.at)*size/period, size)
	w.at = p.now
	for n := 0; w.credit >= 1 && n < sliceSize; n, w.credit = n+1, w.credit-1 {
		w.jobs = min(w.jobs, len(p.window))
		switch {
		case w.jobs > 0:
			if w.jobs--; w.jobs%32 == 0 {
				p.level()
			}
			p.reviewJob(p.window[w.jobs])
		case w.files > 0:
			w.files--
			p.reviewFile(w.files)
		default:
			p.endRound()
			w.jobs, w.files = len(p.window), len(p.active)
		}
	}
}

func (p *planner) reviewJob(j *job) {
	p.measure(j, p.expected(j))
	var cost float64
	for _, in := range j.inputs {
		cost += float64(in.file.size) / float64(max(in.file.density, float32(j.work()/float64(j.bytes+1))))
	}
	j.density = float32(float64(j.bytes) / (cost + 1e-9))

	p.counting[p.reach(j.class).cores] += j.work()
	p.weigh(j)
	p.rehome(j)
	p.considerThin(j)
	p.considerDue(j)
	p.place(j)
}

// weigh works out how long before the night's end j should be first in line.
func (p *planner) weigh(j *job) {
	fit := p.reach(j.class).cores
	urgency := float64(j.length) + ageWeight*(p.now-j.entered) + wideBonus*p.length*min(p.width(j)-1, 2)
	if fit > 0 && fit < p.capacity {
		urgency += p.scarce[fit] / fit * (1 - fit/p.capacity)
	}
	if j.class.steady {
		urgency += waryK * float64(j.length)
	}
	if t := j.task; t.finished == 0 {
		urgency += unknownK * float64(j.length)
		if t.started { // its first job is still running, so it is at least as long as that has taken
			urgency += min(max(0, 1.3*(p.now-t.startedAt)-float64(j.length)), 2*float64(j.length))
		}
		if !t.started && j.home != nil && (t.scout == nil || t.scout.home == nil) {
			t.scout = j
		}
		if t.scout == j && t.Jobs > 3 {
			urgency += scoutK * p.length
		}
	}
	j.urgency = float32(urgency)
}

func (p *planner) reviewFile(at int) {
	f := p.active[at]
	p.appraise(f)
	p.keep(f)
	p.countLacking(f)
	f.stakes = slices.DeleteFunc(f.stakes, func(st stake) bool { return st.runs == 0 && st.flight == nil })
	if len(f.readers)+len(f.stakes) == 0 {
		last := len(p.active) - 1
		p.active[at], p.active[last] = p.active[last], nil
		p.active, f.active = p.active[:last], false
		p.forget(f)
	}
}

func (p *planner) endRound() {
	p.scarce, p.counting = p.counting, p.scarce
	clear(p.counting)
	var claims, users float64
	for _, u := range p.userList {
		if u.tasks > 0 {
			claims, users = claims+u.claim(), users+1
		}
	}
	p.meanClaim = claims / max(users, 1)
	p.timeFetching()
	for _, r := range p.regions {
		r.kept, r.keeping = r.keeping, 0
		for i := range r.wishes {
			r.wishes[i].floor *= 0.8
		}
	}
}
