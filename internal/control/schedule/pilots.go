package schedule

import "example.org/tess/internal/control/schedule/state"

// SetPilot lets a pilot take work, or brings its description up to date.
func (s *Scheduler) SetPilot(id uint64, m Machine) {
	p := s.state.Pilots[id]
	if p == nil {
		p = &state.Pilot{ID: id, Machine: m, SpareSince: s.state.Now}
		p.Shape = s.state.JoinShape(p)
		p.JoinSite()
		s.state.CountClass(p, 1)
		p.Free = state.Size{Resources: m.Resources, MachineDisk: m.Disk, Tags: p.Shape.Bits | state.NarrowBit}
		s.state.Pilots[id] = p
		s.state.Speeds.Join(p)
		s.state.Refresh(p)
	}
	if p.Machine.Deadline != m.Deadline {
		p.Machine.Deadline = m.Deadline
		s.state.Redescribe(p)
	}
	if m.OneUser && m.User != "" && p.Only == nil {
		s.state.Serve(p, s.user(m.User))
		s.state.Refresh(p)
	}
}

// user is for callers that do not know the user's group.
func (s *Scheduler) user(name string) *state.User {
	if u := s.state.Users[name]; u != nil {
		return u
	}
	return s.state.User(name, "")
}

// RemovePilot stops giving a pilot work. Its attempts count as running until they are ended.
func (s *Scheduler) RemovePilot(id uint64) {
	p := s.state.Pilots[id]
	if p == nil {
		return
	}
	s.dropHolds(p)
	p.Gone = true
	s.state.NoteAway(p)
	s.state.Speeds.Leave(p)
	if p.Only != nil {
		p.Only.Pilots--
	}
	s.SetCongested(id, false)
	for _, r := range p.Runs {
		s.state.Unlist(r)
	}
	p.Shape.Region.Busy -= p.Machine.Cores - p.Free.Cores
	delete(s.state.Pilots, id)
	s.state.LeaveOffer(p)
	s.state.LeaveShape(p)
	p.LeaveSite()
	s.state.CountClass(p, -1)
	if j := p.Reserved; j != nil {
		s.state.Unreserve(j)
	}
}

// Reclaimed says that a site has taken a working machine back, or that one has fallen silent there.
func (s *Scheduler) Reclaimed(site string) {
	if reclaims := s.state.Sites[site]; reclaims != nil {
		reclaims.Lose()
	} else {
		s.state.WaryUntil = s.state.Now + s.state.Config.HalfLife
	}
}

// Life is the mean time until an attempt's machine is reclaimed, going by its site's, or 0 if it never is.
func (s *Scheduler) Life(id AttemptID) float64 {
	if v := s.runs[id]; v != nil && v.Pilot.Machine.Reclaimable {
		return float64(s.state.Life(v.Pilot.Shape))
	}
	return 0
}

// SetCongested says whether a pilot's network is full of inputs that it has yet to fetch. Other pilots then get work first.
func (s *Scheduler) SetCongested(id uint64, congested bool) {
	p := s.state.Pilots[id]
	if p == nil || p.Congested == congested {
		return
	}
	p.Congested = congested
	if congested {
		p.Shape.Region.Congested++
	} else {
		p.Shape.Region.Congested--
	}
	s.state.Refresh(p)
}

// Repack returns the pilots of a region whose jobs all fit in other pilots' free parts. patience says how
// long a pilot may have cores to spare before it is chosen; 0 is for ever, as for one that nobody would replace.
func (s *Scheduler) Repack(region string, patience func(pilot uint64) float64) []Dismissal {
	return s.preempter.Repack(s.state.Region(region), patience)
}

// Recall adds to a user's account the core-seconds that they used under earlier leaders, decayed to now.
func (s *Scheduler) Recall(name string, used float64) {
	u := s.user(name)
	s.state.Charge(u, 0, 0)
	u.Used += used
	s.state.Charge(u, 0, 0)
}

// RecallRuns tells a new Scheduler that so many of an open task's jobs have finished, in so many seconds.
func (s *Scheduler) RecallRuns(task uint64, finished int, seconds float64) {
	if t := s.tasks[task]; t != nil {
		s.state.Forecast.Recall(&t.RunTimes, finished, seconds)
		t.Begun = max(t.Begun, int(t.RunTimes.Finished))
	}
}
