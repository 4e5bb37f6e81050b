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
	if n.lent = len(machines); n.lent == 0 {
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

// measureLoans needs measureSlots to have run.
func (n *Night) measureLoans(r *Report) {
	if n.lent == 0 {
		return
	}
	present := r.SlotS.Computing + r.SlotS.Stalled + r.SlotS.Redone + r.SlotS.Idle
	r.Loans = &Loans{Pilots: n.lent, IdleShare: (r.SlotS.Idle - r.OverheadSlotS) / cmp.Or(present, 1)}
	held := map[string][]scenario.Span{}
	for _, s := range n.stays() {
		held[s.attempt.Pilot] = append(held[s.attempt.Pilot], s.held...)
	}
	r.Loans.EmptyShare = 1
	for _, p := range n.Pilots {
		slices.SortFunc(held[p.Name], func(a, b scenario.Span) int { return cmp.Compare(a.From, b.From) })
		r.Loans.EmptyShare -= float64(p.Slots) * scenario.Length(scenario.Union(held[p.Name])) / cmp.Or(present, 1)
	}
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
				if always[0], always[1] = always[0]+filled, always[1]+due; fresh {
					first[0], first[1] = first[0]+filled, first[1]+due
				}
			}
		}
	}
	r.Loans.FilledAtFirst, r.Loans.Filled = first[0]/cmp.Or(first[1], 1), always[0]/cmp.Or(always[1], 1)
}
