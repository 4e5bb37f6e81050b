package matching

import (
	"math"

	"example.org/tess/internal/control/schedule/spec"
	"example.org/tess/internal/control/schedule/state"
)

// Place posts j where it belongs, in every region.
func (m *Matcher) Place(j *state.Job) {
	for _, r := range m.Regions {
		m.PlaceIn(j, r)
	}
}

// PlaceIn posts j where it belongs in r.
func (m *Matcher) PlaceIn(j *state.Job, r *state.Region) {
	t, rank := state.Unposted, 0.0
	switch {
	case j.Homing && r != j.Resume, j.Spots[r.Index].Choked, !m.Feedable(j, r):
	case m.Planned():
		t, rank = m.post(j, r)
	default:
		t, rank = m.postPlainly(j, r)
	}
	l := j.Spots[r.Index].Lane
	// Idle pilots have seen it already if it only moves among the boards that offer it on the same terms.
	seen := l != nil && min(t, l.Seat.Board.Tier()) > state.UrgentTier
	if l != nil {
		if t != state.Unposted && l.Seat.Board == &r.Boards[t] {
			l.Rerank(j, rank)
			return
		}
		l.Remove(j)
		if p := j.Reserved; p != nil && p.Shape.Region == r && t == state.Unposted {
			m.Unreserve(j)
		}
	}
	if t != state.Unposted {
		r.Boards[t].Add(j, r.Index, rank)
		r.Stirred[t] = r.Stirred[t] || !seen && !behindMany(j, r)
	}
}

// behindMany reports whether r's idle pilots are many, and have passed over many jobs like j. It can wait for their next regular look.
func behindMany(j *state.Job, r *state.Region) bool {
	return len(r.Offers) > fewOffers && len(j.Spots[r.Index].Lane.Posts) > 16
}

// post returns the board of r on which j belongs, and its rank there, lowest first.
//
// Of a user's jobs, a region runs first those that it would be hardest to run elsewhere, and those of short tasks.
// What is easy to move is kept for the end, to fill whichever region then runs dry.
func (m *Matcher) post(j *state.Job, r *state.Region) (state.Tier, float64) {
	if sp := &j.Spots[r.Index]; sp.Absent > 0 && !m.stager.MayRun(j, r) {
		if !j.Divisible() || int(sp.Absent) == len(j.Inputs) || sp.Overflows || j.Streamed != nil {
			return state.Unposted, 0
		}
		if first, end := j.HeldRun(r); first == end {
			return state.Unposted, 0
		}
		if !j.Scattered {
			if m.Bulky(j) {
				return state.Unposted, 0
			}
			return state.PartialTier, float64(sp.Absent) / float64(len(j.Inputs))
		}
	}
	if m.stopgap(j) {
		return state.SurplusTier, state.Never
	}
	regret := m.Plan.Regret(j.Group, r.Index)
	// No job that is outranked is posted as urgent. The matcher sends such a job back here, and relies on that to get on.
	if !j.Outranked() && (j.Express || j.Interrupted() && !m.readySooner(j, r, regret) || j.Merge() || j.Preempted > 0 && m.InPeril(j)) {
		return state.UrgentTier, float64(j.Task.ID) + 1e12*float64(j.Spots[r.Index].Absent)
	}
	firmness, off := m.putsOff(j, r, regret)
	turn, favoured := m.favour(j, r, regret)
	rank := rankAmongOwn(j, regret)
	if favoured {
		rank = -state.Never
	}
	switch {
	case off:
		return state.SurplusTier, coarse(-firmness)
	case favoured && m.MayJump(j):
		return state.TurnTier, coarse(turn)
	case j.Task.Soon(), m.InTurn(j.Task) && regret > -m.Weights.Yield:
		return state.TurnTier, coarse(j.Task.Turn)
	case j.Preempted > 0 || j.Share < 1 && regret > -m.Weights.Yield: // a job that has begun is finished first
		return state.AnchoredTier, -state.Never
	case regret < -m.Weights.Yield && !favoured && !j.Task.Owner.HasPriorities():
		return state.SurplusTier, coarse(-firmness)
	case regret >= m.Weights.Anchored:
		return state.AnchoredTier, rank
	}
	return state.MobileTier, rank
}

// favour returns the turn of a job that should go before its task's: one that has booked a part of r's link, could end the night, or is a scout.
// It has that turn only if its user may pay for it, and otherwise is first among their own.
func (m *Matcher) favour(j *state.Job, r *state.Region, regret float64) (turn float64, ok bool) {
	switch pressure := m.Pressure(j); {
	case j.Outranked():
		return 0, false
	case pressure > m.Weights.Critical && (regret > -m.Weights.Yield || pressure > 1 || j.Streamed == r):
		return m.early(j, pressure), true
	}
	return min(j.Task.Turn, m.Weights.Ending), j.Streamed == r || j.Scout()
}

// early is the turn of a job that could end the night. It is the sooner the less time the job can spare, and the greater its peril.
// In a short queue all long jobs could, and a length may be a mere estimate, so it is no help to a user who holds much of the grid,
// unless the task has shown that its jobs are long.
func (m *Matcher) early(j *state.Job, pressure float64) float64 {
	const few = 8 // cores, which anybody may hold
	t, long := j.Task, m.Remaining()/4
	held := 2 * float64(t.Owner.Cores()) / (m.Capacity + few)
	if t.RunTimes.Finished > 0 && float64(j.Length) > long || t.LongestRun > long && m.InPeril(j) {
		held = 0
	}
	turn := min(t.Turn, m.Weights.Ending, m.Weights.Risk/float64(j.Peril+1e-9))
	return (turn + m.Weights.Turn*held*held*held) * math.Pow(m.Weights.Critical/pressure, 4)
}

// rankAmongOwn orders a user's jobs on a board that goes by fair share. One step of priority outweighs all else.
func rankAmongOwn(j *state.Job, regret float64) float64 {
	return coarse(math.Log(j.TaskWork())/2-2*math.Asinh(regret)) - 1000*float64(j.Task.Priority)
}

// coarse rounds x to a few digits, so that a rank does not change with every sweep.
func coarse(x float64) float64 { return math.Float64frombits(math.Float64bits(x) &^ (1<<47 - 1)) }

// postPlainly is post for the policies that exist for comparison. Blind ignores the caches. WarmFirst gives a slot the warmest job
// that fits, in quarters of its bytes; fair share chooses among users whose jobs are equally warm.
func (m *Matcher) postPlainly(j *state.Job, r *state.Region) (state.Tier, float64) {
	rank, lack := float64(j.Task.ID), j.Spots[r.Index].Lack
	if j.Earlier > 0 {
		rank = -2
	} else if j.Task.Small() {
		rank = -1
	}
	switch {
	case j.Resume == r:
		return 0, rank
	case lack == 0 || m.Config.Policy == spec.Blind:
		return 1, rank
	case lack == j.Bytes:
		return 6, rank
	}
	cold := float64(lack) / float64(j.Bytes)
	return 2 + state.Tier(min(cold*4, 3)), cold
}

// Review brings up to date what j needs of a machine. The caller places it again.
func (m *Matcher) Review(j *state.Job) {
	before := j.Need
	state.ShrinkDisk(m.Grid, j)
	m.guessTime(j)
	if !j.Saves || j.Task.Saving != (spec.Saving{}) {
		j.Need.Life = m.lifeNeeded(j)
		m.Label(j)
	}
	j.Need.Band = m.BandOf(j)
	if j.Need != before {
		m.Unreserve(j)
		j.Unpost()
	}
}

// Label sets the tags that j needs.
func (m *Matcher) Label(j *state.Job) {
	j.Need.Tags = j.Class.Bits
	if m.Width(j) < 1.25 && j.Need.Life == 0 {
		j.Need.Tags |= state.NarrowBit
	}
}
