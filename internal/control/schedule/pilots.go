package schedule

// SetPilot lets a pilot take work, or brings its description up to date.
func (s *Scheduler) SetPilot(id uint64, m Machine) {
	p := s.state.pilots[id]
	if p == nil {
		p = &pilot{id: id, machine: m, spareSince: s.state.now}
		p.shape = s.state.joinShape(p)
		p.free = size{cores: m.Cores, memory: m.Memory, disk: m.Disk, tags: p.shape.bits | narrowBit}
		s.state.pilots[id] = p
		s.state.refresh(p)
	}
	p.machine.Deadline = m.Deadline
	if m.OneUser && m.User != "" && p.only == nil {
		p.only = s.state.users[m.User]
		if p.only == nil {
			p.only = s.state.user(m.User, "")
		}
		s.state.refresh(p)
	}
}

// RemovePilot stops giving a pilot work. Its attempts count as running until they are ended.
func (s *Scheduler) RemovePilot(id uint64) {
	p := s.state.pilots[id]
	if p == nil {
		return
	}
	p.gone = true
	s.SetCongested(id, false)
	for _, r := range p.runs {
		s.state.unlist(r)
	}
	p.shape.region.busy -= p.machine.Cores - p.free.cores
	delete(s.state.pilots, id)
	s.state.leaveOffer(p)
	s.state.leaveShape(p)
	if j := p.reserved; j != nil {
		s.state.unreserve(j)
	}
}

// Reclaimed says that a site has taken a working machine back, or that one has fallen silent there.
func (s *Scheduler) Reclaimed(site string) {
	if reclaims := s.state.sites[site]; reclaims != nil {
		reclaims.Lose()
	}
}

// SetCongested says whether a pilot's network is full of inputs that it has yet to fetch. Other pilots then get work first.
func (s *Scheduler) SetCongested(id uint64, congested bool) {
	p := s.state.pilots[id]
	if p == nil || p.congested == congested {
		return
	}
	p.congested = congested
	if congested {
		p.shape.region.congested++
	} else {
		p.shape.region.congested--
	}
	s.state.refresh(p)
}

// Repack returns the pilots of a region whose jobs all fit in other pilots' free parts. patience says how
// long a pilot may have cores to spare before it is chosen; 0 is for ever, as for one that nobody would replace.
func (s *Scheduler) Repack(region string, patience func(pilot uint64) float64) []Dismissal {
	return s.preempter.repack(s.state.region(region), patience)
}

// Recall adds to a user's account the core-seconds that they used under earlier leaders, decayed to now.
func (s *Scheduler) Recall(name string, used float64) {
	u := s.state.users[name]
	if u == nil {
		u = s.state.user(name, "")
	}
	s.state.charge(u, 0, 0)
	u.used += used
	s.state.charge(u, 0, 0)
}

// RecallRuns tells a new Scheduler that so many of an open task's jobs have finished, in so many seconds.
func (s *Scheduler) RecallRuns(task uint64, finished int, seconds float64) {
	if t := s.tasks[task]; t != nil {
		s.state.forecast.Recall(&t.runTimes, finished, seconds)
		t.begun = max(t.begun, t.runTimes.Finished)
	}
}
