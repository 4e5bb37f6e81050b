package check

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

// Loans are the figures of a night whose pilots were started by factories.
type Loans struct {
	Pilots int `json:"pilots"`
	// SlotS is all that was borrowed, from each pilot's submission to its exit.
	SlotS float64 `json:"slot_s"`
	// IdleShare is the part of the pilots' slot time in which no job was bound to the slot.
	IdleShare float64 `json:"idle_share"`
	// EmptyShare is the part in which the slot's pilot had no job at all, and so could have left.
	EmptyShare float64 `json:"empty_share"`
	// Filled is the share of slots that had a pilot, of those that had been on offer for three cycles while
	// warm work waited for them: three cycles after each new offer, and over the whole night.
	FilledAtFirst float64 `json:"filled_at_first"`
	Filled        float64 `json:"filled"`
}

// lend makes a machine present only while it has a pilot, and calls each pilot by its machine's name.
func (n *Night) lend(entries []history.Entry) {
	machines, presence := map[string]string{}, map[string][]scenario.Span{}
	for _, e := range entries {
		if l := e.Loan; l != nil && !l.Ended {
			machines[l.Pilot], presence[l.Machine] = l.Machine, append(presence[l.Machine], scenario.Span{From: e.T, To: math.Inf(1)})
		} else if l != nil && len(presence[l.Machine]) > 0 {
			presence[l.Machine][len(presence[l.Machine])-1].To = e.T
		}
	}
	n.lent = len(machines)
	if n.lent == 0 {
		return
	}
	for machine, spans := range presence {
		presence[machine] = nil
		for _, span := range spans { // a pause or partition still makes it absent
			presence[machine] = append(presence[machine], span.Clip(n.presence[machine])...)
		}
	}
	n.presence = presence
	for _, j := range n.jobs {
		for _, r := range j.records {
			for i, a := range r.Attempts {
				r.Attempts[i].Pilot = cmp.Or(machines[a.Pilot], a.Pilot)
			}
		}
	}
}

// A loadChange is cores being bound to a machine, or with a negative number freed.
type loadChange struct {
	at    float64
	cores int
}

// occupancy returns a machine's slot time with a job bound to the slot, and with one bound to any. A slot is bound
// again while its last job uploads or makes way, and that overlap must not make up for idle time elsewhere.
func occupancy(slots int, changes []loadChange) (bound, inUse float64) {
	slices.SortFunc(changes, func(a, b loadChange) int { return cmp.Compare(a.at, b.at) })
	var load int
	var since float64
	for _, c := range changes {
		bound += float64(min(load, slots)) * (c.at - since)
		inUse += float64(min(load, 1)*slots) * (c.at - since)
		load, since = load+c.cores, c.at
	}
	return bound, inUse
}

func (n *Night) measureLoans(r *Report) {
	if n.lent == 0 {
		return
	}
	changes := map[string][]loadChange{}
	for _, s := range n.stays() {
		for _, span := range s.held {
			changes[s.attempt.Pilot] = append(changes[s.attempt.Pilot], loadChange{span.From, s.Cores}, loadChange{span.To, -s.Cores})
		}
	}
	r.Loans = &Loans{Pilots: n.lent}
	var bound, inUse float64
	for _, p := range n.Pilots {
		r.Loans.SlotS += float64(p.Slots) * scenario.Length(scenario.Span{To: n.endS}.Clip(n.presence[p.Name]))
		b, u := occupancy(p.Slots, changes[p.Name])
		bound, inUse = bound+b, inUse+u
	}
	r.Loans.IdleShare, r.Loans.EmptyShare = 1-bound/cmp.Or(r.Loans.SlotS, 1), 1-inUse/cmp.Or(r.Loans.SlotS, 1)
	r.Loans.FilledAtFirst, r.Loans.Filled = n.filled()
}

func (n *Night) filled() (atFirst, allNight float64) {
	cycle, offers, regions := n.FactoryCycleS(), n.Presence(), n.SiteRegions()
	var first, always [2]float64 // slots filled, and slots that should have been
	for region, chances := range n.chances() {
		for at := 3 * cycle; at < n.endS; at += cycle {
			covers := func(s scenario.Span) bool { return s.From <= at-3*cycle && at < s.To }
			var waiting, filled, empty float64
			for _, c := range chances {
				if covers(c.span) {
					waiting += float64(c.needs.cores)
				}
			}
			var fresh bool
			for _, p := range n.Pilots {
				i := slices.IndexFunc(offers[p.Name], covers)
				if i < 0 || regions[p.Site] != region {
					continue
				}
				fresh = fresh || offers[p.Name][i].From > at-4*cycle
				if slices.ContainsFunc(n.presence[p.Name], func(s scenario.Span) bool { return s.From <= at && at < s.To }) {
					filled += float64(p.Slots)
				} else {
					empty += float64(p.Slots)
				}
			}
			if due := filled + min(empty, waiting); waiting > 0 {
				always[0], always[1] = always[0]+filled, always[1]+due
				if fresh {
					first[0], first[1] = first[0]+filled, first[1]+due
				}
			}
		}
	}
	return first[0] / cmp.Or(first[1], 1), always[0] / cmp.Or(always[1], 1)
}
