package factory

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// affordable is how many more pilots could run their whole time within the budget.
func (p policy) affordable() int {
	if p.cfg.Budget.Limit == nil {
		return math.MaxInt32
	}
	left := *p.cfg.Budget.Limit - p.Spent
	for _, name := range p.names() {
		left -= p.Pilots[name].SetAside
	}
	return int(min(max(left/p.cfg.fullCost(), 0), math.MaxInt32))
}

// cost is that of a pilot's time, if it ends then.
func (e *entry) cost(end time.Time) float64 {
	return min(e.SetAside, e.Hourly*max(end.Sub(e.Asked), time.Minute).Hours())
}

// chargeTraffic takes what each pilot has sent in all, so an answer that is lost or repeated changes nothing.
func (p policy) chargeTraffic(sent map[string]int64, ended map[string]*entry) {
	for _, name := range slices.Sorted(maps.Keys(sent)) {
		if e := cmp.Or(p.Pilots[name], ended[name]); e != nil && sent[name] > e.Sent {
			p.Spent += float64(sent[name]-e.Sent) / 1e9 * p.cfg.Budget.EgressPerGB
			e.Sent = sent[name]
		}
	}
}

// drained reports whether traffic has left only enough of the budget for the pilots to shut down.
func (p policy) drained(now time.Time) bool {
	b, used := p.cfg.Budget, p.Spent
	if b.EgressPerGB == 0 || b.Limit == nil {
		return false
	}
	for _, name := range p.names() {
		used += p.Pilots[name].cost(now.Add(overtime))
	}
	return used > *b.Limit
}
