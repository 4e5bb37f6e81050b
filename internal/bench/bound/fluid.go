package bound

import (
	"cmp"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// A lump is an amount that there is from a time on.
type lump struct{ at, amount float64 }

// A supply is a rate over time, as its changes in any order. Supplies add up by being joined.
type supply []lump

// heap adds an amount, if there is any, to a list that stays short while times repeat.
func heap(lumps []lump, at, amount float64) []lump {
	if last := len(lumps) - 1; amount <= 0 {
		return lumps
	} else if last >= 0 && lumps[last].at == at {
		lumps[last].amount += amount
		return lumps
	}
	return append(lumps, lump{at, amount})
}

func total(lumps []lump) (sum float64) {
	for _, l := range lumps {
		sum += l.amount
	}
	return sum
}

// A pair is a change to one or other of two quantities.
type pair struct{ at, first, second float64 }

func interleave(first, second []lump) []pair {
	changes := make([]pair, 0, len(first)+len(second))
	for _, l := range first {
		changes = append(changes, pair{at: l.at, first: l.amount})
	}
	for _, l := range second {
		changes = append(changes, pair{at: l.at, second: l.amount})
	}
	slices.SortStableFunc(changes, func(a, b pair) int { return cmp.Compare(a.at, b.at) })
	return changes
}

// drain pours the demand, as a fluid, into the supply, and returns when the last of it is done, or the supply ends.
func drain(demand []lump, from supply) (finish float64) {
	var now, rate, backlog float64
	for _, c := range interleave(from, demand) {
		if backlog > 0 && rate > 0 {
			finish = min(c.at, now+backlog/rate)
		}
		backlog = max(0, backlog-rate*(c.at-now)) + c.second
		now, rate = c.at, rate+c.first
	}
	return finish
}

// lesser is, at each time, the smaller of two supplies.
func lesser(a, b supply) (least supply) {
	var x, y, was float64
	for _, c := range interleave(a, b) {
		x, y = x+c.first, y+c.second
		least, was = append(least, lump{c.at, min(x, y) - was}), min(x, y)
	}
	return least
}

// machines is the compute_s that some part of the pilots can do in a second. One that is cut off counts, since it could work on.
func machines(s *scenario.Scenario, presence map[string][]scenario.Span, count func(scenario.Pilot) int) (all supply) {
	for _, p := range s.Pilots {
		for _, span := range presence[p.Name] {
			if rate := float64(count(p)) * p.Pace(); rate > 0 {
				all = append(all, lump{span.From, rate}, lump{span.To, -rate})
			}
		}
	}
	return all
}

// rates has the events that change what each link or server can carry.
type rates struct {
	limitS  float64
	changes map[[2]string][]rateChange // by kind and name
}

type rateChange struct {
	at     float64
	up     int     // 1 starts it, and -1 stops it
	halted int     // by pauses and partitions
	factor float64 // if it is throttled
	slowed bool
}

// ratesOf errs on the side of more: a cut one way is none, and a region's or a site's link stays up without its nodes.
func ratesOf(s *scenario.Scenario) rates {
	r := rates{s.LimitS, map[[2]string][]rateChange{}}
	add := func(kind, name string, c ...rateChange) {
		r.changes[[2]string{kind, name}] = append(r.changes[[2]string{kind, name}], c...)
	}
	for _, m := range s.Timeline() {
		server := m.Kind == scenario.KindOrigin || m.Kind == scenario.KindCache
		switch {
		case m.Action == scenario.Throttle:
			add(m.Kind, m.Target, rateChange{at: m.TimeS, factor: m.Factor, slowed: true})
		case m.Action == scenario.Partition && !m.OneWay, m.Action == scenario.Pause && server:
			add(m.Kind, m.Target, rateChange{at: m.TimeS, halted: 1}, rateChange{at: m.TimeS + m.DurationS, halted: -1})
		case m.Action == scenario.Join && m.Kind == scenario.KindRegion:
			for _, name := range m.Nodes {
				add(scenario.KindCache, name, rateChange{at: m.TimeS, up: 1})
			}
		case m.Action == scenario.Join && server:
			add(m.Kind, m.Target, rateChange{at: m.TimeS, up: 1})
		case m.Stops() && m.Action != scenario.Reclaim && server:
			add(m.Kind, m.Target, rateChange{at: m.TimeS, up: -1})
		}
	}
	return r
}

// of is the supply of one link or server, up to the scenario's limit.
func (r rates) of(kind, name string, rate float64) (s supply) {
	changes := slices.Concat([]rateChange{{up: 1}}, r.changes[[2]string{kind, name}], []rateChange{{at: r.limitS, halted: 1}})
	slices.SortStableFunc(changes, func(a, b rateChange) int { return cmp.Compare(a.at, b.at) })
	up, halted, was := false, 0, 0.0
	for _, c := range changes {
		if up, halted = c.up > 0 || up && c.up == 0, halted+c.halted; c.slowed {
			rate *= c.factor
		}
		is := 0.0
		if up && halted == 0 {
			is = rate
		}
		s, was = append(s, lump{c.at, is - was}), is
	}
	return s
}
