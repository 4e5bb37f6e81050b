package schedule

import (
	"math"
	"math/rand/v2"
	"slices"
)

// A user's share orders the boards: the lowest goes first. It is their decayed core-seconds, plus an
// advance on what they have running, over their weight. The advance is the same for every core,
// so a user's own estimates cannot move their share.
type user struct {
	name, group      string
	serial           uint64
	priority         uint64 // in the treaps
	weight           float64
	used             float64 // decayed core-seconds, as of settled
	settled          float64
	cores            int
	running          int
	capped           bool // has as many jobs running as a user may
	tasks            int
	share            float64
	delayed          int     // transfers
	due              int     // jobs
	rushed, rushedAt float64 // core-seconds of small tasks that went first, and when
	shortUntil       float64 // when the short tasks that went first will have been paid for
	waiting          float64 // core-seconds in the window
	linkBytes        float64 // staged because jobs were due; they decay like used
	feeds            map[*class]*feed
	seats            []*seat // by board index; nil where it never had a job
	seated           []*seat // the same, without the gaps
}

// shareStep is the relative change of a share below which a user's seats stay where they are.
// It saves a heavy user a move on every board for every job.
const shareStep = 1.0 / 256

func (s *grid) user(name, group string) *user {
	u := s.users[name]
	if u == nil {
		s.serial++
		u = &user{
			name: name, serial: s.serial, priority: rand.NewPCG(s.serial, 0).Uint64(),
			weight: 1, settled: s.now, feeds: map[*class]*feed{},
		}
		s.users[name] = u
		s.userList = append(s.userList, u)
	}
	u.group = group
	return u
}

// claim is what u's share would be once its jobs in the window have run.
func (u *user) claim() float64 { return u.share + u.waiting/u.weight }

func (u *user) seat(b *board) *seat {
	if b.index >= len(u.seats) {
		u.seats = append(u.seats, make([]*seat, b.index+1-len(u.seats))...)
	}
	if u.seats[b.index] == nil {
		u.seats[b.index] = &seat{user: u, board: b}
		u.seated = append(u.seated, u.seats[b.index])
	}
	return u.seats[b.index]
}

// charge brings u's usage up to now, and then changes what it has running.
func (s *grid) charge(u *user, jobs, cores int) {
	if dt := s.now - u.settled; dt > 0 {
		rate := math.Ln2 / s.cfg.HalfLife
		gone := -math.Expm1(-rate * dt)
		u.used += (float64(u.cores)/rate - u.used) * gone
		u.linkBytes -= u.linkBytes * gone
		u.settled = s.now
	}
	u.running += jobs
	u.cores += cores
	capped := s.cfg.MaxRunning > 0 && u.running >= s.cfg.MaxRunning
	if u.capped && !capped {
		for _, r := range s.regions {
			r.stir()
		}
	}
	u.capped = capped

	share := (u.used + float64(u.cores)*s.forecast.Typical()/2) / u.weight
	if math.Abs(share-u.share) <= shareStep*u.share {
		return
	}
	u.share = share
	for _, st := range u.seated {
		if len(st.lanes) > 0 && !st.stale {
			st.stale = true
			st.board.stale = append(st.board.stale, st)
		}
	}
}

func (s *grid) reweigh(u *user) {
	u.weight = 1
	if w := s.cfg.GroupWeights[u.group]; w > 0 {
		u.weight = w / max(s.members[u.group], 1)
	}
	s.charge(u, 0, 0)
}

// reviewShares divides each group's weight among its users that have work, settles every account,
// and forgets users and classes that no longer matter. A user outside any group weighs 1.
func (s *grid) reviewShares() {
	clear(s.members)
	var claims, users float64
	s.weight = 0
	for _, u := range s.userList {
		if u.tasks > 0 {
			s.members[u.group]++
			claims, users, s.weight = claims+u.claim(), users+1, s.weight+u.weight
		}
	}
	s.meanClaim = claims / max(users, 1)
	s.userList = slices.DeleteFunc(s.userList, func(u *user) bool {
		s.reweigh(u)
		if u.tasks > 0 || u.running > 0 {
			return false
		}
		for c, f := range u.feeds {
			c.feeds = without(c.feeds, f)
		}
		clear(u.feeds)
		if u.used > s.cfg.Lease/1000 {
			return false
		}
		delete(s.users, u.name)
		return true
	})
	s.classList = slices.DeleteFunc(s.classList, func(c *class) bool {
		if len(c.feeds) > 0 {
			return false
		}
		delete(s.classes, c.classKey)
		return true
	})
}

// lag is the part of its due that u has not had, if u has so much work that one region could not make that up.
func (s *grid) lag(u *user) float64 {
	return max(0, 1-u.share/(s.waterline+1e-9)) * min(1, max(0, 8*u.waiting/(s.work+1)-0.5))
}

// light reports whether u asks for little.
func (s *grid) light(u *user) bool { return u.claim() < s.w.Light*s.meanClaim }

// favoured reports whether u asks for little, lags, or runs less than half of an equal share and is owed more.
// Such a user's jobs do not give way to shorten the night.
func (s *grid) favoured(u *user) bool {
	return s.light(u) || s.lag(u) > s.w.Lag || u.share < s.waterline && float64(u.cores) < s.capacity*u.weight/s.weight/2
}
