package state

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

// A user's share orders the boards: the lowest goes first. It is their decayed core-seconds, plus an
// advance on what they have running, over their weight. The advance is the same for every core,
// so a user's own estimates cannot move their share.
type User struct {
	Name, group string
	serial      uint64
	priority    uint64 // in the treaps
	Weight      float64
	Used        float64 // decayed core-seconds, as of settled
	settled     float64
	Running     int
	Stocked     int  // jobs
	Capped      bool // has as many jobs running as a user may
	Tasks       int
	Pilots      int // that serve only this user
	Share       float64
	Delayed     int     // transfers
	Due         int     // jobs
	Waiting     float64 // core-seconds in the window
	LinkBytes   float64 // staged because jobs were due; they decay like used
	userTurns
	priorities priorities
	window     part
	feeds      map[feedKey]*feed
	seats      []*Seat // by board index; nil where it never had a job
	seated     []*Seat // the same, without the gaps
}

// shareStep is the relative change of a share below which a user's seats stay where they are.
// It saves a heavy user a move on every board for every job.
const shareStep = 1.0 / 256

// User returns the user of that name, and makes them if they are new.
func (s *Grid) User(name, group string) *User {
	u := s.Users[name]
	if u == nil {
		s.Serial++
		u = &User{
			Name: name, serial: s.Serial, priority: rand.NewPCG(s.Serial, 0).Uint64(),
			Weight: 1, settled: s.Now, feeds: map[feedKey]*feed{}, window: s.newPart(&s.whole),
		}
		u.Capped = s.MostRunning(u) == 0
		s.Users[name] = u
		s.UserList = append(s.UserList, u)
	}
	u.group = group
	return u
}

// Serve has p take only u's jobs from now on. The grid keeps u until p has gone.
func (s *Grid) Serve(p *Pilot, u *User) {
	p.Only, p.Machine.User = u, u.Name
	if !p.Gone {
		u.Pilots++
		s.Redescribe(p)
	}
}

func (u *User) seat(b *board) *Seat {
	if b.index >= len(u.seats) {
		u.seats = append(u.seats, make([]*Seat, b.index+1-len(u.seats))...)
	}
	if u.seats[b.index] == nil {
		u.seats[b.index] = &Seat{User: u, Board: b}
		u.seated = append(u.seated, u.seats[b.index])
	}
	return u.seats[b.index]
}

// MostRunning is how many jobs u may run at once.
func (s *Grid) MostRunning(u *User) int {
	most := cmp.Or(s.Config.MaxRunning, math.MaxInt)
	if limit, ok := s.Limits[u.Name]; ok {
		return min(most, limit)
	}
	return most
}

// settle brings u's accounts up to now.
func (s *Grid) settle(u *User) {
	if dt := s.Now - u.settled; dt > 0 {
		rate := math.Ln2 / s.Config.HalfLife
		gone := -math.Expm1(-rate * dt)
		u.Used += (float64(u.all.cores)/rate - u.Used) * gone
		u.LinkBytes -= u.LinkBytes * gone
		u.settled = s.Now
		s.advanceLeads(u, dt)
	}
}

// Charge brings u's usage up to now, and then changes what it has running.
func (s *Grid) Charge(u *User, jobs, cores int) {
	s.settle(u)
	u.Running += jobs
	if limit := s.Limits[u.Name]; jobs < 0 && limit > 0 { // a job that ends has used its part
		s.Limits[u.Name]--
	}
	u.all.cores += cores
	capped := u.Running >= s.MostRunning(u)
	if u.Capped && !capped {
		for _, r := range s.Regions {
			r.Stir()
		}
	}
	u.Capped = capped

	share := (u.Used + float64(u.all.cores)*s.Forecast.Typical()/2) / u.Weight
	if math.Abs(share-u.Share) <= shareStep*u.Share {
		return
	}
	u.Share = share
	for _, st := range u.seated {
		if len(st.Lanes) > 0 && !st.stale {
			st.stale = true
			st.Board.stale = append(st.Board.stale, st)
		}
	}
}

// Open counts one more task of u's.
func (s *Grid) Open(u *User) {
	if u.Tasks++; u.Tasks == 1 {
		s.members[u.group]++
		s.reweigh(u)
		s.weight += u.Weight
	}
}

// reweigh brings u's weight and share up to date.
func (s *Grid) reweigh(u *User) {
	u.Weight = 1
	if w := s.Config.GroupWeights[u.group]; w > 0 {
		u.Weight = w / max(s.members[u.group], 1)
	}
	s.Charge(u, 0, 0)
}

// ReviewShares divides each group's weight among its users that have work, settles every account,
// and forgets users and classes that no longer matter. A user outside any group weighs 1.
func (s *Grid) ReviewShares() {
	clear(s.members)
	var shares, users float64
	s.weight = 0
	for _, u := range s.UserList {
		if u.Tasks > 0 {
			s.members[u.group]++
			shares, users, s.weight = shares+u.Share, users+1, s.weight+u.Weight
		}
	}
	s.meanShare = shares / max(users, 1)
	s.UserList = slices.DeleteFunc(s.UserList, func(u *User) bool {
		s.reweigh(u)
		if u.Tasks > 0 || u.Running > 0 {
			return false
		}
		for _, f := range u.feeds {
			f.Class.feeds = Without(f.Class.feeds, f)
		}
		clear(u.feeds)
		u.queue = nil
		if u.Pilots > 0 || u.Used > s.Config.Lease/1000 {
			return false
		}
		delete(s.Users, u.Name)
		return true
	})
	s.classList = slices.DeleteFunc(s.classList, func(c *Class) bool {
		if len(c.feeds) > 0 {
			return false
		}
		delete(s.classes, c.classKey)
		return true
	})
}
