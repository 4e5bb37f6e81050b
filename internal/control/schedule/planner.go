package schedule

import "slices"

// The planner is the policy that binds only ready work, and stages for the rest.
//
// A job is ready in a region that holds all its inputs, and placed there once the rest are on order.
// Prices (prices.go) say where ready jobs should run and what it is worth to make a job ready elsewhere.
// That gives each missing file a value per byte (value.go), and each link takes the most valuable
// (staging.go), in turn with the jobs that are due (due.go). Slots take ready jobs in an order that
// cuts the night's tail (order.go), and caches are told what to keep (keep.go). Nothing is staged or
// bound that they have no room for (room.go, crowded.go), and refetching is rationed (ledger.go,
// frugal.go, lull.go).
//
// Events update only what they touch. Everything else is brought up to date by a sweep (sweep.go).
type planner struct {
	*Scheduler

	arrivals []*job  // that have yet to be greeted
	urgent   []*file // to be valued before the sweep reaches them
	unranked []*file // to be ranked before it does
	active   []*file // those with readers, runs or orders, or whose ranks may be wrong
	metered  float64 // when the outlets last were
	outlets  []*outlet
	stamp    uint32 // marks the files that one pass has seen
	sweep    sweep
	earmarks earmarks
	pending  pending
	returned float64 // when a task was last submitted that reads what some region has had

	lengths  float64 // expected run time of all waiting and running jobs
	counted  int     // those jobs
	length   float64 // of a typical one
	work     float64 // core-seconds in the window
	capacity float64 // cores, with those that could be lent
	fetching float64 // how long the links need for the bytes that jobs with no home lack
	horizon  float64 // how long the window's work will take: the slots' time, or the links' if that is longer
	slack    float64 // 1 while the slots are what holds the night up, and 0 when the links are by far
	strain   float64 // the links' time over the slots', up to 1

	waterline float64 // the share of the users who are being served now
	meanClaim float64 // of the users who have work
	// scarce is the core-seconds that wait, by the number of cores that fit them. Classes that fit the
	// same number mostly compete for the same machines.
	scarce map[float64]float64
}

// prospect is what the planner knows of a job.
type prospect struct {
	length    float32 // expected
	density   float32 // waiting core-seconds per byte of its inputs
	urgency   float32 // the time that it needs before the night's end
	load      float32 // on thin's link, in bytes a second
	through   int64   // bytes of thin's caches that are set aside for it to pass through
	home      *region // the least loaded where it is placed; nil if there is none
	nearest   *region // where it lacks least, of the others
	thin      *region // where it may run though it is not ready
	places    uint8   // regions where it is placed
	express   bool
	earmarked bool // for the needy regions, none of which is its home
	due       bool
	waiting   bool
	deferred  bool // every region would have to fetch some of its inputs again, and none can afford that
	passes    bool // it runs where its inputs cannot be kept
}

func (j *job) work() float64 { return float64(j.length) * float64(j.need.cores) }

func newPlanner(s *Scheduler) *planner {
	return &planner{Scheduler: s, length: s.cfg.Lease, returned: -never, scarce: map[float64]float64{}, sweep: sweep{scarce: map[float64]float64{}}}
}

// remaining is how long all the work that waits will take.
func (p *planner) remaining() float64 { return p.horizon + float64(p.outside)*p.length/p.capacity }

func (p *planner) admitted(j *job) {
	j.waiting = true
	p.noteReturn(j)
	p.measure(j)
	p.counted++
	if len(p.arrivals)%chunk == 0 {
		p.level()
	}
	for _, in := range j.inputs {
		p.activate(in.file)
		for _, st := range in.file.stakes {
			if st.flight != nil {
				j.spots[st.region.index].lack -= in.file.bytes(^in.file.parts(st.region))
			}
		}
	}
	p.locate(j)
	p.weigh(j)
	p.arrivals = append(p.arrivals, j)
}

// measure brings a waiting job's length up to date, and the sums that it is part of.
func (p *planner) measure(j *job) {
	length, work := j.length, j.work()
	j.length = float32(p.expected(j))
	p.lengths += float64(j.length) - float64(length)
	more := j.work() - work
	p.work += more
	j.task.user.waiting += more
	if j.home != nil {
		j.home.work += more
		if j.earmarked {
			j.home.earmarked += more
		}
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
	if !j.waiting {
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
		in.file.reads = min(in.file.reads+1, 2)
	}
	p.pin(j, r)
}

func (p *planner) ended(j *job, r *region) {
	p.lengths -= float64(j.length)
	p.counted--
	p.unthin(j)
	p.unpin(j, r)
}

func (p *planner) warmed(f *file, r *region, change int64, before uint64) {
	p.activate(f)
	st := f.find(r)
	if least := st.least(); least > 0 {
		p.promote(f, r, least)
	} else if len(f.readers) > 0 { // it must be ranked, or another copy in its place
		p.rerank(f)
	}
	if now := f.parts(r); before&^now != 0 {
		p.evicted(f, r, before&^now)
	} else if st != nil && now != before && (st.flight == nil && st.runs > 0 || st.flight != nil && st.flight.from.region == nil) {
		p.enter(f, r, now&^before)
	}
	if change == 0 {
		return
	}
	if st != nil && st.flight != nil {
		p.progress(st.flight, -change)
		return
	}
	if st != nil && change < 0 {
		st.feed(max(change, -st.fed))
	}
	for _, rd := range f.readers {
		p.relack(rd.job, r, change)
	}
}

// locate finds j a home, or else the regions that may complete it.
func (p *planner) locate(j *job) {
	var newest novelty
	if len(j.avoid) > 0 {
		newest = p.newest(j, nil)
	}
	for i, r := range p.regions {
		sp := &j.spots[i]
		sp.overflows, sp.avoided = p.overflows(j, r), newest > samePilot && p.newest(j, r) < newest
	}
	p.rehome(j)
	if p.ration(j) {
		p.rehome(j)
	}
}

func (p *planner) refit(j *job) { p.rehome(j) }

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

func (p *planner) rerank(f *file) {
	if !f.unranked && len(f.held) > 0 {
		f.unranked = true
		p.unranked = append(p.unranked, f)
	}
}

func (p *planner) plan() (orders []Orders, more bool) {
	p.level()
	for _, j := range p.arrivals {
		if j.waiting {
			p.greet(j)
		}
	}
	clear(p.arrivals)
	p.arrivals = p.arrivals[:0]

	n := min(len(p.unranked), 4*sliceSize)
	for _, f := range p.unranked[:n] {
		f.unranked = false
		p.keep(f, false)
	}
	p.unranked = p.unranked[n:]
	n = min(len(p.urgent), sliceSize)
	for _, f := range p.urgent[:n] {
		f.hurried = false
		p.appraise(f)
	}
	p.urgent = p.urgent[n:]
	behind := p.advanceSweep()
	p.stage()

	for _, r := range p.regions {
		if o := r.orders; len(o.Stage)+len(o.Unstage)+len(o.Ranks) > 0 {
			o.Region, r.orders = r.name, Orders{}
			orders = append(orders, o)
		}
	}
	stirred := slices.ContainsFunc(p.regions, func(r *region) bool { return r.stirred != [tiers]bool{} })
	return orders, len(p.urgent)+len(p.unranked) > 0 || behind || stirred
}
