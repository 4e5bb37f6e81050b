package schedule

import "math"

// place posts j where it belongs, in every region.
func (m *matcher) place(j *job) {
	for _, r := range m.regions {
		m.placeIn(j, r)
	}
}

// placeIn posts j where it belongs in r.
func (m *matcher) placeIn(j *job, r *region) {
	t, rank := unposted, 0.0
	switch {
	case j.homing && r != j.resume:
	case m.planned():
		t, rank = m.post(j, r)
	default:
		t, rank = m.postPlainly(j, r)
	}
	sp := &j.spots[r.index]
	if l := sp.lane; l != nil {
		if t != unposted && l.seat.board == &r.boards[t] {
			l.rerank(j, rank)
			return
		}
		l.remove(j)
		if p := j.reserved; p != nil && p.shape.region == r && t == unposted {
			m.unreserve(j)
		}
	}
	if t != unposted {
		r.boards[t].add(j, r.index, rank)
		r.stirred[t] = true
	}
}

// post returns the board of r on which j belongs, and its rank there, lowest first.
//
// Of a user's jobs, a region runs first those that it would be hardest to run elsewhere, and those of short tasks.
// What is easy to move is kept for the end, to fill whichever region then runs dry.
func (m *matcher) post(j *job, r *region) (tier, float64) {
	if sp := &j.spots[r.index]; sp.absent > 0 && !m.stager.mayRun(j, r) {
		if !j.divisible() || int(sp.absent) == len(j.inputs) || sp.overflows || j.streamed != nil {
			return unposted, 0
		}
		if first, end := j.heldRun(r); first == end {
			return unposted, 0
		}
		if !j.scattered {
			return partialTier, float64(sp.absent) / float64(len(j.inputs))
		}
	}
	if j.express || j.interrupted() || j.merge() {
		return urgentTier, float64(j.task.ID) + 1e12*float64(j.spots[r.index].absent)
	}
	u, regret, pressure := j.task.user, m.plan.Regret(j.group, r.index), m.pressure(j)
	switch {
	case j.streamed == r, pressure > m.w.Critical && (regret > -m.w.Yield || pressure > 1):
		urgency := float64(j.urgency)
		if j.streamed == r || m.light(u) { // or being late would put it behind longer jobs of others
			urgency += 2 * m.remaining()
		}
		return criticalTier, -coarse(urgency)
	case j.task.short && !m.favoured(u):
		return criticalTier, float64(j.task.ID)
	case j.preempted > 0 || j.share < 1 && regret > -m.w.Yield: // a job that has begun is finished first
		return anchoredTier, -never
	case regret < -m.w.Yield && !m.favoured(u):
		return surplusTier, -math.Round(2 * regret)
	}
	t := anchoredTier
	if regret < m.w.Anchored {
		t = mobileTier
	}
	return t, coarse(math.Log(j.taskWork())/2 - min(regret, m.w.Anchored))
}

// coarse rounds x to a few digits, so that a rank does not change with every sweep.
func coarse(x float64) float64 { return math.Float64frombits(math.Float64bits(x) &^ (1<<47 - 1)) }

// postPlainly is post for the policies that exist for comparison. Blind ignores the caches. WarmFirst gives a slot the warmest job
// that fits, in quarters of its bytes; fair share chooses among users whose jobs are equally warm.
func (m *matcher) postPlainly(j *job, r *region) (tier, float64) {
	rank, lack := float64(j.task.ID), j.spots[r.index].lack
	if j.earlier > 0 {
		rank = -2
	} else if j.task.small() {
		rank = -1
	}
	switch {
	case j.resume == r:
		return 0, rank
	case lack == 0 || m.cfg.Policy == Blind:
		return 1, rank
	case lack == j.bytes:
		return 6, rank
	}
	cold := float64(lack) / float64(j.bytes)
	return 2 + tier(min(cold*4, 3)), cold
}

// considerExpress lets a small task go before everything else, out of an allowance that gives a user about a hundredth
// of the grid that way. Splitting a large task into small ones therefore gains almost nothing.
func (m *matcher) considerExpress(j *job) {
	u, small := j.task.user, max(4, m.capacity/250)*m.length
	if !m.planned() || !j.task.small() || j.taskWork() > small {
		return
	}
	u.rushed, u.rushedAt = max(0, u.rushed-(m.now-u.rushedAt)*m.capacity/100), m.now
	if u.rushed <= 2*small {
		u.rushed, j.express = u.rushed+j.work(), true
	}
}

// considerShort lets a task that would take the grid only moments go before other users' long ones, however much its user has had.
// A user may have a fiftieth of the grid that way.
func (m *matcher) considerShort(j *job) {
	t, u := j.task, j.task.user
	if work := j.taskWork(); !t.short && !j.express && j.home != nil && work < m.w.Short*m.capacity*m.length && u.shortUntil <= m.now+m.length {
		t.short, u.shortUntil = true, max(u.shortUntil, m.now)+50*work/m.capacity
	}
}

// review brings up to date what j needs of a machine. The caller places it again.
func (m *matcher) review(j *job) {
	m.considerShort(j)
	if j.saves {
		return
	}
	before := j.need
	j.need.life = m.lifeNeeded(j)
	m.label(j)
	m.guessTime(j)
	if j.need != before {
		m.unreserve(j)
		j.unpost()
	}
}

// label sets the tags that j needs.
func (m *matcher) label(j *job) {
	j.need.tags = j.class.bits
	if m.width(j) < 1.25 && j.need.life == 0 {
		j.need.tags |= narrowBit
	}
}
