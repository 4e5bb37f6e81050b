package scenario

import (
	"cmp"
	"slices"
)

// A Move is an event resolved to the processes that it acts on.
type Move struct {
	Event
	// Nodes are process names. A target of kind control is left for the replay
	// to resolve, and has none.
	Nodes []string
	// AfterNotice marks the kill that ends a reclaim.
	AfterNotice bool
}

// Members lists the processes that a target stands for: a site's pilots, or a
// region's caches, relays and pilots.
func (t *Topology) Members(kind, target string) []string {
	var nodes []string
	switch kind {
	case KindControl:
		return nil
	case KindSite:
	case KindRegion:
		r := t.Regions[slices.IndexFunc(t.Regions, func(r Region) bool { return r.Name == target })]
		for _, c := range r.CacheNodes {
			nodes = append(nodes, c.Name)
		}
		for i := range RelaysPerRegion {
			nodes = append(nodes, RelayName(target, i))
		}
	default:
		return []string{target}
	}
	regions := t.SiteRegions()
	for _, p := range t.Pilots {
		if kind == KindSite && p.Site == target || kind == KindRegion && regions[p.Site] == target {
			nodes = append(nodes, p.Name)
		}
	}
	return nodes
}

// Timeline resolves the events, in time order. It opens with a join, at time 0,
// of the pilots that are online at the start. A reclaim is followed by its kill,
// and a throttle that has a duration by its inverse.
//
// The join of a site or region starts its servers, the pilots that went down
// with a site or region, and those that have never run. Of the last it leaves
// out any whose own first event, or whose site's, is a join, and any that fit a parked job.
func (s *Scenario) Timeline() []Move {
	absent := s.absentPilots()
	offline := map[string]bool{}
	for _, r := range s.Regions {
		offline[r.Name] = !r.OnlineAtStart
	}
	regions, sites := s.SiteRegions(), map[string]string{}
	first := Move{Event: Event{Action: Join, Kind: KindPilot}}
	up := map[string]bool{}
	for _, p := range s.Pilots {
		sites[p.Name] = p.Site
		if p.OnlineAtStart && !offline[regions[p.Site]] {
			first.Nodes, up[p.Name] = append(first.Nodes, p.Name), true
		}
	}
	moves := []Move{first}
	for _, e := range s.Events {
		m := Move{Event: e, Nodes: s.Members(e.Kind, e.Target)}
		group := e.Kind == KindSite || e.Kind == KindRegion
		if group && e.Action == Join {
			m.Nodes = slices.DeleteFunc(m.Nodes, func(n string) bool {
				return absent[n] == KindPilot || absent[n] == KindSite && e.Kind == KindRegion
			})
		}
		for _, n := range m.Nodes {
			switch {
			case sites[n] == "":
			case e.Action == Join:
				up[n], absent[n] = true, ""
			case e.Stops() && up[n] && !group:
				up[n], absent[n] = false, KindPilot
			case e.Stops():
				up[n] = false
			}
		}
		moves = append(moves, m)
		if e.Action == Reclaim {
			m.Action, m.TimeS, m.AfterNotice = Kill, e.TimeS+s.Notice(e), true
			moves = append(moves, m)
		} else if e.Action == Throttle && e.DurationS > 0 {
			m.TimeS, m.Factor, m.DurationS = e.TimeS+e.DurationS, 1/e.Factor, 0
			moves = append(moves, m)
		}
	}
	slices.SortStableFunc(moves, func(a, b Move) int { return cmp.Compare(a.TimeS, b.TimeS) })
	return moves
}

// Stops reports whether the event leaves its target down until a join.
func (e Event) Stops() bool {
	return e.Action == Kill || e.Action == Reclaim || e.Action == Wipe || e.Action == Rollback
}

// absentPilots maps each pilot that a wider join must not start to the widest
// kind of join that may.
func (s *Scenario) absentPilots() map[string]string {
	joins := map[[2]string]bool{} // whether a target's first event is a join
	for _, e := range slices.Backward(s.Events) {
		joins[[2]string{e.Kind, e.Target}] = e.Action == Join
	}
	var parked []Job
	for _, j := range s.Jobs {
		if j.Tag == TagParked && !slices.ContainsFunc(parked, func(o Job) bool { return o.Cores <= j.Cores && o.MemoryMB <= j.MemoryMB && o.GPUs <= j.GPUs }) {
			parked = append(parked, j)
		}
	}
	absent := map[string]string{}
	for _, p := range s.Pilots {
		switch {
		case p.OnlineAtStart:
		case joins[[2]string{KindPilot, p.Name}] || slices.ContainsFunc(parked, func(j Job) bool { return p.Fits(&j) }):
			absent[p.Name] = KindPilot
		case joins[[2]string{KindSite, p.Site}]:
			absent[p.Name] = KindSite
		}
	}
	return absent
}

// Presence returns, for each pilot, the spans up to limit_s in which it is
// running and not paused.
func (s *Scenario) Presence() map[string][]Span {
	type change struct {
		at         float64
		up, paused int // up: 1 starts, -1 stops
	}
	changes := map[string][]change{}
	for _, m := range s.Timeline() {
		for _, n := range m.Nodes {
			switch {
			case m.Action == Join:
				changes[n] = append(changes[n], change{at: m.TimeS, up: 1})
			case m.Action == Pause:
				changes[n] = append(changes[n], change{at: m.TimeS, paused: 1}, change{at: m.TimeS + m.DurationS, paused: -1})
			case m.Stops() && m.Action != Reclaim:
				changes[n] = append(changes[n], change{at: m.TimeS, up: -1})
			}
		}
	}
	presence := map[string][]Span{}
	for _, p := range s.Pilots {
		list := append(changes[p.Name], change{at: s.LimitS})
		slices.SortStableFunc(list, func(a, b change) int { return cmp.Compare(a.at, b.at) })
		up, paused, last := false, 0, 0.0
		for _, c := range list {
			if up && paused == 0 && c.at > last && c.at <= s.LimitS {
				presence[p.Name] = append(presence[p.Name], Span{last, c.at})
			}
			up, paused, last = c.up > 0 || up && c.up == 0, paused+c.paused, c.at
		}
	}
	return presence
}
