package dispatch

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule"
)

// Factories that share a budget each say what they hold, and may add only what they are granted. A grant counts as held
// until their next offer. Nothing is logged, so a new leader grants nothing until it has heard them all, or waited for them.

// stakeLeases is how long a stake outlasts its factory's offer. One that is slow to start pilots, or restarts, is silent just when they have yet to join.
const stakeLeases = 10

// A stake is a factory's part in a budget.
type stake struct {
	holding *api.Holding
	bid     schedule.Bid
	granted int
}

// price is what a core costs for an hour.
func (s stake) price() float64 { return s.bid.PerHour / float64(max(s.bid.Cores, 1)) }

// A purse is one budget, as it stands.
type purse struct {
	*sites
	*api.Budget
}

// refusal says why a factory can have no part in the budget, if it cannot.
func (p purse) refusal(h *api.Holding) string {
	if h == nil {
		return fmt.Sprintf("its factory is too old for budget %s: upgrade it", p.GetName())
	}
	if p.PerHour != nil && h.GetPilotHour() == 0 {
		return fmt.Sprintf("budget %s limits money, so its factory needs a budget.pilot_hour", p.GetName())
	}
	return ""
}

// left is what may yet be granted.
func (p purse) left(cycle float64) schedule.Budget {
	unheard := func(site string) bool { return len(p.get(site).factories) == 0 }
	if p.now < max(p.graceUntil, offerCycles*cycle) && slices.ContainsFunc(p.GetSites(), unheard) {
		return schedule.Budget{}
	}
	balance, guessed := p.balance()
	return schedule.Budget{Cores: max(balance.Cores, 0), PerHour: max(balance.PerHour-guessed, 0)}
}

// balance is what nobody holds or has been granted. Pilots that no factory speaks for count too, at the prices that they carry.
// Some carry none. So guessed is what more they would cost at their site's highest price, or else at the highest on offer.
func (p purse) balance() (left schedule.Budget, guessed float64) {
	left = schedule.Budget{Cores: math.Inf(1), PerHour: math.Inf(1)}
	if p.MaxCores != nil {
		left.Cores = float64(p.GetMaxCores())
	}
	if p.PerHour != nil {
		left.PerHour = p.GetPerHour()
	}
	var unpriced, dearest float64
	for _, name := range p.GetSites() {
		s, spoken, paid := p.get(name), 0.0, 0.0
		for _, f := range slices.AppendSeq(slices.Collect(maps.Values(s.factories)), maps.Values(s.silent)) {
			spoken += float64(f.holding.GetCores()) + float64(f.granted*f.bid.Cores)
			paid += f.holding.GetPerHour() + float64(f.granted)*f.bid.PerHour
			dearest = max(dearest, f.price())
		}
		strays, carried := max(float64(s.tally.cores)-spoken, 0), max(s.tally.perHour-paid, 0)
		if s.price == 0 {
			unpriced += strays
		}
		guessed += max(strays*s.price-carried, 0)
		left.Cores, left.PerHour = left.Cores-spoken-strays, left.PerHour-paid-carried
	}
	return left, guessed + unpriced*dearest
}

// price is what a pilot costs an hour, if a factory has started it.
func (p *pilot) price() (perHour float64, known bool) {
	m := p.request.GetMachine()
	if m == nil || m.PerHour == nil || !priced(&api.Holding{PerHour: m.GetPerHour()}) {
		return 0, false
	}
	return m.GetPerHour(), true
}

// overdraws notes the price of a pilot that is not yet counted, and reports whether it must leave to keep its site's budget.
// That is so if the budget was lowered, or its factory's stake went to others, while it waited. One that has work is never sent away.
func (ss *sites) overdraws(p *pilot) bool {
	perHour, known := p.price()
	if !known || p.tally.pilots > 0 {
		return false
	}
	s, cores := p.site, float64(p.request.GetMachine().GetTotal().GetCores())
	for _, factory := range slices.AppendSeq(slices.Collect(maps.Keys(s.factories)), maps.Keys(s.silent)) {
		if madeBy(factory, p.name) { // whose stake has counted it
			cores, perHour = 0, 0
		}
	}
	s.price = max(s.price, perHour/max(cores, 1))
	shared := purse{ss, ss.dir.Budget(s.name)}
	if shared.Budget == nil || len(p.attempts) > 0 {
		return false
	}
	left, _ := shared.balance()
	return cores > left.Cores || perHour > left.PerHour+1e-6
}

// grant gives f, which has just made an offer, its part of what is left. The other factories' parts are kept for their next offers.
func (p purse) grant(f *factory, cycle float64) {
	bids := []schedule.Bid{f.bid}
	for _, name := range p.GetSites() {
		factories := p.get(name).factories
		for _, key := range slices.Sorted(maps.Keys(factories)) {
			if other := factories[key]; other != f && other.bid.Cores > 0 {
				bid := other.bid
				bid.Pilots, bid.Coming = bid.Pilots-other.granted, bid.Coming+other.granted
				bids = append(bids, bid)
			}
		}
	}
	f.granted = p.sched.Divide(p.left(cycle), bids)[0]
}
