package factory

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/factory/backend"
)

// The pause after a failure doubles from one cycle up to 2^this.
const maxDoublings = 5

// policy makes every decision. It has no clock and does no I/O.
type policy struct {
	*ledger
	cfg *Config
	// withheld is how much of the limit the site cannot lend just now.
	withheld int
	// wanted is the matchmaker's last answer; nil if there was none.
	wanted *int
	// started is when the site's file was read.
	started time.Time
	// observed is when the back end last listed its pilots.
	observed time.Time
	// missed means that a job sized for a hole did not start, and no pilot has joined since. The holes may not be open to this account.
	missed bool
	// joins counts the pilots that have joined since.
	joins int
}

func (p policy) names() []string { return slices.Sorted(maps.Keys(p.Pilots)) }

// ask enters a pilot that is about to be asked for.
func (p policy) ask(name string, now, dueBy time.Time) {
	p.Pilots[name] = &entry{Asked: now, DueBy: dueBy, Cores: p.cfg.Pilot.Cores, Hourly: p.cfg.Budget.PilotHour, SetAside: p.cfg.fullCost(),
		Time: new(p.cfg.Pilot.Time.Std())}
}

// observe reconciles the ledger with the back end's list, taken after the time now. It returns the pilots that have ended.
//
// A pilot that still holds a lease stays, listed or not: a batch system that
// has lost its state forgets jobs that are running. So does one that has yet to
// join, while the list may lag: a cloud can show it once and then leave it out.
func (p *policy) observe(now time.Time, listed []backend.Pilot) (ended map[string]*entry) {
	ended, p.observed = map[string]*entry{}, now
	// A later period only: a clock that steps back must not renew the budget.
	if period := now.UTC().Format(map[string]string{"day": "2006-01-02", "month": "2006-01"}[p.cfg.Budget.Per]); len(period) != len(p.Period) {
		p.Period = period
	} else if period > p.Period {
		p.Period, p.Spent = period, 0
	}
	for _, e := range p.Pilots {
		e.listed = nil
	}
	p.adopt(now, listed)
	begun := map[string]bool{}
	for _, pilot := range listed {
		begun[pilot.Allocation] = true
		e := p.Pilots[pilot.Name]
		e.listed = append(e.listed, pilot)
		if pilot.State == backend.Running && e.Running.IsZero() {
			e.Running = now
		}
	}
	for _, name := range p.names() {
		if e := p.Pilots[name]; e.listed == nil && !e.Joined && e.Running.IsZero() && begun[backend.Batch(name)] {
			delete(p.Pilots, name) // its allocation has started with fewer nodes
		} else if e.listed == nil && !e.connected && (e.Joined || now.After(e.DueBy)) {
			e.charged = e.cost(now)
			p.Spent += e.charged
			delete(p.Pilots, name)
			ended[name] = e
		}
	}
	return ended
}

// adopt enters the listed pilots that the ledger lacks. One that the back end has named takes a place that was kept for its batch.
// For any other, the ledger was lost or it has turned up very late.
func (p policy) adopt(now time.Time, listed []backend.Pilot) {
	shown, kept := map[string]bool{}, map[string][]string{}
	for _, pilot := range listed {
		shown[pilot.Name] = true
	}
	for _, name := range p.names() {
		if e, batch := p.Pilots[name], backend.Batch(name); !shown[name] && !e.Joined && backend.IsMember(name) {
			kept[batch] = append(kept[batch], name)
		}
	}
	for _, pilot := range listed {
		batch := backend.Batch(pilot.Name)
		switch places := kept[batch]; {
		case p.Pilots[pilot.Name] != nil:
		case len(places) > 0 && !backend.IsMember(pilot.Name):
			p.Pilots[pilot.Name], kept[batch] = p.Pilots[places[0]], places[1:]
			delete(p.Pilots, places[0])
		default:
			p.ask(pilot.Name, now, now)
		}
	}
}

// hear records which pilots hold a lease, and which have held one. A new one proves that the site works.
// One that holds a lease counts against the limits, though the ledger has lost it or has just taken it for ended.
func (p *policy) hear(now time.Time, answer *api.OfferResponse, ended map[string]*entry) {
	join := func(e *entry, connected bool) {
		if !e.Joined {
			p.Failures, p.Cause, p.NotBefore = 0, "", time.Time{}
			p.joins++
			p.missed = false
		}
		e.connected, e.Joined = connected, true
	}
	for _, e := range p.Pilots {
		e.connected = e.connected && answer.GetIncomplete()
	}
	for _, name := range answer.GetLeft() {
		if e := cmp.Or(p.Pilots[name], ended[name]); e != nil {
			join(e, false)
		}
	}
	for _, name := range answer.GetConnected() {
		if e := ended[name]; e != nil {
			p.Pilots[name], p.Spent = e, p.Spent-e.charged
			delete(ended, name)
		} else if p.Pilots[name] == nil {
			p.ask(name, now, now)
		}
		join(p.Pilots[name], true)
	}
	p.chargeTraffic(answer.GetSentBytes(), ended)
}

// excuse is for a cycle in which the matchmaker did not answer. That a pilot does
// not join then is no fault of the site's, and must not pause it once the grid is back.
func (p *policy) excuse(ended map[string]*entry) {
	p.wanted = nil
	for _, e := range slices.AppendSeq(p.coming(), maps.Values(ended)) {
		e.Excused = true
	}
}

// failed reports whether an ended pilot counts against the site.
func (e *entry) failed() bool { return !e.Joined && !e.Doomed && !e.Excused }

// fail backs off. Failures during a pause are of pilots asked for before it, and do not lengthen it.
func (p policy) fail(now time.Time, cause string) {
	p.Cause = cause
	if !now.Before(p.NotBefore) {
		p.NotBefore = now.Add(p.cfg.Cycle.Std() << min(p.Failures, maxDoublings))
		p.Failures++
	}
}

// coming lists the pilots that may yet join, newest first.
func (p policy) coming() []*entry {
	var coming []*entry
	for _, name := range p.names() {
		if e := p.Pilots[name]; !e.Joined && !e.Doomed {
			coming = append(coming, e)
		}
	}
	slices.SortStableFunc(coming, func(a, b *entry) int { return b.Asked.Compare(a.Asked) })
	return coming
}

func (e *entry) copies() int { return max(len(e.listed), 1) }

// room is how many more pilots the limits allow. It is negative if they are passed.
func (p policy) room(counts func(*entry) bool) int { return p.roomBeside(p.count(counts)) }

func (p policy) count(counts func(*entry) bool) (pilots, cores int) {
	for _, e := range p.Pilots {
		if counts(e) {
			pilots, cores = pilots+e.copies(), cores+e.copies()*e.Cores
		}
	}
	return pilots, cores
}

func (p policy) roomBeside(pilots, cores int) int {
	room := most(p.cfg.MaxPilots) - pilots
	if p.cfg.MaxCores != nil {
		room = min(room, int(math.Floor(float64(*p.cfg.MaxCores-cores)/float64(p.cfg.Pilot.Cores))))
	}
	return room
}

// startable counts every pilot against the limits, those that are leaving too.
func (p policy) startable(now time.Time) int {
	n := max(min(p.room(func(*entry) bool { return true }), p.cfg.limit()-p.withheld, p.affordable()), 0)
	switch {
	case now.Before(p.NotBefore) || most(p.cfg.MaxPending) == 0:
		return 0
	case p.Failures > 1: // one call at a time, until one joins
		n = min(n, p.cfg.batch().Least-len(p.coming()))
	}
	if n < p.cfg.batch().Least {
		return 0
	}
	return n
}

func (p policy) lendable(now time.Time) int { return len(p.coming()) + p.startable(now) }

// holding is what the factory takes of a budget that it may share, when it can lend so many more pilots.
func (p policy) holding(lendable int) *api.Holding {
	coming := min(len(p.coming()), lendable)
	h := &api.Holding{Coming: uint32(coming), Startable: uint32(max(min(lendable, most(p.cfg.MaxPending))-coming, 0)), PilotHour: p.cfg.Budget.PilotHour}
	for _, name := range p.names() {
		e := p.Pilots[name]
		h.Cores, h.PerHour = h.Cores+uint32(e.copies()*e.Cores), h.PerHour+float64(e.copies())*e.Hourly
	}
	return h
}

// granted is how many of so many pilots the matchmaker's answer lets it ask for.
func granted(answer *api.OfferResponse, pilots int) int {
	if answer.MayStart == nil {
		return pilots
	}
	return min(pilots, int(answer.GetMayStart()))
}

func (p policy) problem() string {
	switch {
	case min(p.cfg.limit(), most(p.cfg.MaxPending)) == 0:
		return "a limit in its file is 0"
	case p.Failures > 1:
		return fmt.Sprintf("no pilot has joined in %d tries: %s", p.Failures, p.Cause)
	case p.Failures > 0 && p.room(func(e *entry) bool { return e.Doomed }) <= 0: // so the second try is minutes away
		return "its first try has failed: " + p.Cause
	case p.affordable() == 0 && len(p.Pilots) == 0:
		return fmt.Sprintf("its budget is used up: %.2f of %.2f", p.Spent, *p.cfg.Budget.Limit)
	}
	for _, e := range p.coming() {
		if len(e.listed) > 0 && e.listed[0].Stuck != "" {
			return fmt.Sprintf("pilot %s cannot start: %s", e.listed[0].Name, e.listed[0].Stuck)
		}
	}
	return cmp.Or(p.stalled(), p.fullOfLost())
}

// stalled covers every cause that no back end knows to be lasting: no pilot runs, and one has waited for long.
func (p policy) stalled() string {
	for _, e := range p.Pilots {
		if e.connected || !e.Running.IsZero() && !e.Doomed {
			return ""
		}
	}
	for _, name := range p.names() {
		e := p.Pilots[name]
		if within := p.cfg.StartWithin; within > 0 && len(e.listed) > 0 && e.listed[0].State == backend.Pending && !e.Joined && p.observed.Sub(e.Asked) > within.Std() {
			return strings.TrimSuffix(fmt.Sprintf("no pilot runs, and %s has waited for over %s: %s", name, within.Human(), cmp.Or(e.listed[0].Stuck, e.listed[0].Waits)), ": ")
		}
	}
	return ""
}

// decide takes the matchmaker's word that wanted of the lendable pilots would find work.
// It dooms the pilots that are of no use, and returns how many to ask for.
func (p *policy) decide(now time.Time, wanted int) int {
	last := p.wanted
	p.wanted = new(wanted)
	p.abandon(now)
	p.giveUpLost(now)
	p.replaceStuck(now)
	p.withdraw(now, wanted)
	// The pilots that are here take a short burst of work before new ones could join, so demand must
	// last a cycle. That cannot matter when there is more than the site could take.
	if last != nil && wanted < p.lendable(now) {
		wanted = min(wanted, *last)
	}
	coming := len(p.coming())
	if wanted <= coming {
		return 0
	}
	return max(min(max(wanted-coming, p.cfg.batch().Least), p.startable(now), most(p.cfg.MaxPending)-coming), 0)
}

// withdraw dooms the waiting pilots that have had no work in sight for as long as a running one would wait.
func (p policy) withdraw(now time.Time, wanted int) {
	coming := p.coming()
	if surplus := len(coming) - wanted; surplus <= 0 {
		p.Surplus = time.Time{}
	} else if p.Surplus.IsZero() {
		p.Surplus = now
	} else if now.Sub(p.Surplus) >= p.cfg.Pilot.Idle.Std() {
		needed := allocations(coming[surplus:])
		for _, e := range coming[:surplus] {
			e.Doomed = e.Running.IsZero() && e.listed != nil && !needed[e.allocation()]
		}
	}
}

func (e *entry) allocation() string {
	if len(e.listed) == 0 {
		return ""
	}
	return e.listed[0].Allocation
}

// allocations are those in which one of some pilots is not doomed.
func allocations(pilots []*entry) map[string]bool {
	set := map[string]bool{}
	for _, e := range pilots {
		if !e.Doomed && e.allocation() != "" {
			set[e.allocation()] = true
		}
	}
	return set
}

// abandon dooms the pilots that run and do not join. It is only for cycles in which the matchmaker answered.
// Some bad nodes in an allocation that works are no failure of the site's.
func (p policy) abandon(now time.Time) {
	working := allocations(slices.DeleteFunc(slices.Collect(maps.Values(p.Pilots)), func(e *entry) bool { return !e.Joined }))
	for _, e := range p.coming() {
		if !e.Running.IsZero() && now.Sub(e.Running) > p.cfg.JoinWithin.Std() {
			e.Doomed = true
			if !working[e.allocation()] {
				p.fail(now, fmt.Sprintf("a pilot ran for %s without reaching the grid%s", p.cfg.JoinWithin.Human(), e.cause()))
			}
		}
	}
}

// replaceStuck dooms the pilots that the back end will not start, which would stand in for ones that it might.
// One from before the site's file was read may have been asked for wrongly, and goes at once.
func (p *policy) replaceStuck(now time.Time) {
	for _, e := range p.coming() {
		switch {
		case len(e.listed) > 0 && e.listed[0].Missed && e.Running.IsZero():
			e.Doomed, p.missed = true, true
		case len(e.listed) == 0 || e.listed[0].Stuck == "":
			e.stuck = time.Time{}
		case e.Asked.Before(p.started):
			e.Doomed = true
		case e.stuck.IsZero():
			e.stuck = now
		case now.Sub(e.stuck) > p.cfg.JoinWithin.Std() && !e.listed[0].MayStart:
			e.Doomed = true
			p.fail(now, "a pilot cannot start: "+e.listed[0].Stuck)
		}
	}
}

// shed dooms pilots in the order of their names, each with its allocation, until the rest are within the limits.
func (p policy) shed(names []string) {
	staying := func(e *entry) bool { return !e.Doomed && (e.listed != nil || e.connected) }
	members := map[string][]*entry{}
	for _, e := range p.Pilots {
		members[e.allocation()] = append(members[e.allocation()], e)
	}
	pilots, cores := p.count(staying)
	for _, name := range names {
		e := p.Pilots[name]
		if p.roomBeside(pilots, cores) >= 0 || !staying(e) || e.listed == nil {
			continue
		}
		leaving := members[e.allocation()]
		if e.allocation() == "" {
			leaving = []*entry{e}
		}
		for _, e := range leaving {
			if staying(e) {
				pilots, cores = pilots-e.copies(), cores-e.copies()*e.Cores
			}
			e.Doomed = true
		}
	}
}

// stops dooms the pilots that are past their time, the limits or the budget, or were held or evicted after they had joined.
// It returns the doomed ones that are still listed. Of an allocation it returns one, once all are doomed.
func (p policy) stops(now time.Time) (stops []backend.Pilot) {
	names := p.names()
	slices.SortStableFunc(names, func(a, b string) int { return p.Pilots[b].Asked.Compare(p.Pilots[a].Asked) })
	broke := p.drained(now)
	for _, name := range names {
		e := p.Pilots[name]
		life := *cmp.Or(e.Time, new(p.cfg.Pilot.Time.Std()))
		if broke || life > 0 && !e.Running.IsZero() && now.Sub(e.Running) > life+overtime/2 {
			e.Doomed = true
		}
		if e.Joined && len(e.listed) == 1 && e.listed[0].Stuck != "" && !e.listed[0].MayStart {
			e.Doomed = true
		}
	}
	p.shed(names)
	spared := allocations(slices.Collect(maps.Values(p.Pilots)))
	for _, name := range names {
		if e := p.Pilots[name]; e.Doomed && !spared[e.allocation()] {
			stops = append(stops, e.listed...)
			spared[e.allocation()] = e.allocation() != ""
		}
	}
	return stops
}
