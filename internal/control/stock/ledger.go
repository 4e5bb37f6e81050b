package stock

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

const (
	// maxSightings and maxTicketBytes bound a relay's memory.
	maxSightings   = 1 << 20
	maxTicketBytes = 1 << 30
	// silentLeases is how long a pilot may go unheard before its handouts are started again.
	silentLeases = 2
	// roundLeases is past the time in which a pilot that is alone turns to its next relay.
	roundLeases = 0.5
)

type jobID struct {
	task uint64
	job  uint32
}

func jobOf(id *api.AttemptID) jobID { return jobID{id.GetTask(), id.GetJob()} }

func (a jobID) compare(b jobID) int {
	return cmp.Or(cmp.Compare(a.task, b.task), cmp.Compare(a.job, b.job))
}

// A Ledger is one relay's tickets, and what it has seen of attempts. Its times are in leases, from any start.
// The messages that it takes and gives are shared, and must not be modified.
type Ledger struct {
	opened    bool
	caughtUp  float64 // from when it may hand out. What it read from its disk may be old, until a leader or all the pilots have spoken.
	tickets   map[jobID]*api.Ticket
	room      room
	lacking   map[uint64]bool       // by task, whether the caches have yet to get what its jobs bring. Tasks that were read from the disk have no entry.
	seen      map[jobID][]*sighting // oldest first
	sightings int
	pilots    map[uint64]*pilot // by incarnation
	counter   *counter          // nil until a handout is asked for, and whenever tickets have come since
	searches  int               // of the counter, so far
	changes   []*api.LedgerEntry
	errands   errands
}

type sighting struct {
	*api.Sighting
	unheard bool // it has been handed out, and its pilot has yet to list it
}

func (s *sighting) id() *api.AttemptID { return s.GetReport().GetId() }
func (s *sighting) running() bool {
	return s.GetReport().GetOutcome() == api.Outcome_OUTCOME_UNSPECIFIED
}

// Reported tells a pilot's last word on an attempt from a relay's own account of it.
func Reported(r *api.Report) bool {
	return r.GetOutcome() != api.Outcome_OUTCOME_UNSPECIFIED && r.GetOutcome() != api.Outcome_OUTCOME_LOST
}

type pilot struct {
	heard   float64
	seq     uint64
	running []*api.AttemptID
	rest    rest
}

// Open returns the ledger that some changes have left.
func Open(changes []*api.LedgerEntry) *Ledger {
	l := &Ledger{tickets: map[jobID]*api.Ticket{}, lacking: map[uint64]bool{}, seen: map[jobID][]*sighting{}, pilots: map[uint64]*pilot{}}
	l.room = room{most: maxTicketBytes, byUser: map[string]int{}, byTask: map[holder]int{}}
	for _, e := range changes {
		if s := e.GetSeen(); s != nil && !Reported(s.GetReport()) { // until its pilot is heard
			e = &api.LedgerEntry{Seen: lost(s)}
		}
		l.apply(e)
	}
	l.changes, l.caughtUp = nil, math.Inf(1)
	return l
}

// apply makes a change that is to outlast a restart.
func (l *Ledger) apply(e *api.LedgerEntry) {
	l.changes = append(l.changes, e)
	switch {
	case e.GetOpened():
		l.opened = true
	case e.GetTicket() != nil:
		job := jobOf(e.GetTicket().GetId())
		l.room.count(l.tickets[job], -1)
		l.room.count(e.GetTicket(), +1)
		l.tickets[job], l.counter = e.GetTicket(), nil
	case e.GetDropped() != nil:
		l.room.count(l.tickets[jobOf(e.GetDropped())], -1)
		delete(l.tickets, jobOf(e.GetDropped()))
	case e.GetSeen() != nil:
		l.see(&sighting{Sighting: e.GetSeen()})
	case e.GetSettled() != nil:
		l.forget(e.GetSettled())
	}
}

// Changes returns those that have been made since the last call.
func (l *Ledger) Changes() (changes []*api.LedgerEntry) {
	changes, l.changes = l.changes, nil
	return changes
}

// Whole returns changes that stand for all that were ever made.
func (l *Ledger) Whole() []*api.LedgerEntry {
	all := []*api.LedgerEntry{{Opened: l.opened}}
	for _, job := range slices.SortedFunc(maps.Keys(l.tickets), jobID.compare) {
		all = append(all, &api.LedgerEntry{Ticket: l.tickets[job]})
	}
	for _, s := range l.Sightings() {
		all = append(all, &api.LedgerEntry{Seen: s})
	}
	return all
}

// Size counts the tickets and the sightings.
func (l *Ledger) Size() (tickets, sightings int) { return len(l.tickets), l.sightings }

// Stocked counts the tickets that wait for no files.
func (l *Ledger) Stocked() (n int) {
	for job := range l.tickets {
		if !l.lacking[job.task] {
			n++
		}
	}
	return n
}

// AwaitFiles withholds a task's jobs until HasFiles is called for it, unless that has been done.
func (l *Ledger) AwaitFiles(task uint64) {
	if _, known := l.lacking[task]; !known {
		l.lacking[task] = true
	}
}

// HasFiles takes word that the region's caches have what a task's jobs bring.
func (l *Ledger) HasFiles(task uint64) {
	if l.lacking[task] {
		l.counter = nil
	}
	l.lacking[task] = false
}

// OneOfEachTask returns tickets, in no order.
func (l *Ledger) OneOfEachTask() []*api.Ticket {
	byTask := map[uint64]*api.Ticket{}
	for job, t := range l.tickets {
		byTask[job.task] = t
	}
	return slices.Collect(maps.Values(byTask))
}

// Opened reports whether a leader has ever listed a stock. Until then the next may be too old to take returns.
func (l *Ledger) Opened() bool { return l.opened }

// Listed drops the tickets that are no longer in stock, and returns the jobs whose tickets are to be fetched.
func (l *Ledger) Listed(stock *api.Stock) (missing *api.Stock) {
	if l.caughtUp = 0; !l.opened {
		l.apply(&api.LedgerEntry{Opened: true})
	}
	missing, unlisted := &api.Stock{}, maps.Clone(l.tickets)
	tasks, largest := map[uint64]bool{}, l.room.largest()
	for _, some := range stock.GetTasks() {
		tasks[some.GetTask()] = true
		wanted := l.room.wants(holder{some.GetUser(), some.GetTask()}, largest)
		for _, number := range some.GetJobs() {
			job := jobID{some.GetTask(), number}
			if t := unlisted[job]; t == nil && wanted || t != nil && t.GetSigner() != stock.GetSigner() {
				missing.Add(job.task, job.job)
			}
			delete(unlisted, job)
		}
	}
	for _, job := range slices.SortedFunc(maps.Keys(unlisted), jobID.compare) {
		l.Drop(unlisted[job].GetId())
	}
	maps.DeleteFunc(l.lacking, func(task uint64, _ bool) bool { return !tasks[task] })
	return missing
}

// Add takes tickets, and reports whether there is room for more like the last.
func (l *Ledger) Add(tickets []*api.Ticket) bool {
	for _, t := range tickets {
		l.apply(&api.LedgerEntry{Ticket: t})
	}
	l.makeRoom()
	return len(tickets) == 0 || l.room.wants(holderOf(tickets[len(tickets)-1]), l.room.largest())
}

// Drop forgets the ticket of an attempt's job, which no longer waits.
func (l *Ledger) Drop(id *api.AttemptID) {
	if l.tickets[jobOf(id)] != nil {
		l.apply(&api.LedgerEntry{Dropped: id})
	}
}

func (l *Ledger) find(id *api.AttemptID) *sighting {
	for _, s := range l.seen[jobOf(id)] {
		if s.id().Key() == id.Key() {
			return s
		}
	}
	return nil
}

func (l *Ledger) see(s *sighting) {
	if old := l.find(s.id()); old != nil {
		*old = *s
	} else {
		l.seen[jobOf(s.id())] = append(l.seen[jobOf(s.id())], s)
		l.sightings++
	}
	l.putBack(jobOf(s.id()))
}

func (l *Ledger) forget(id *api.AttemptID) {
	job := jobOf(id)
	if i := slices.Index(l.seen[job], l.find(id)); i >= 0 {
		l.seen[job] = slices.Delete(l.seen[job], i, i+1)
		l.sightings--
	}
	if len(l.seen[job]) == 0 {
		delete(l.seen, job)
	}
	l.putBack(job)
}

// SightingOf is a report with all that a leader must know of its pilot.
func SightingOf(ask *api.Ask, report *api.Report) *api.Sighting {
	req, pilot := ask.GetRequest(), ask.GetPilot()
	if only := OnlyUser(pilot, req); only != pilot.GetOnlyUser() {
		pilot = proto.CloneOf(pilot)
		pilot.OnlyUser = only
	}
	return &api.Sighting{Pilot: pilot, Incarnation: req.GetIncarnation(), Host: api.Clip(req.GetMachine().GetHost()), Report: report}
}

// Keep takes reports into custody, and returns the ids of those that it has.
func (l *Ledger) Keep(now float64, ask *api.Ask, reports []*api.Report) (kept []*api.AttemptID) {
	for _, r := range reports {
		old := l.find(r.GetId())
		if !l.opened || !Reported(r) || old == nil && l.sightings >= maxSightings {
			continue
		}
		if kept = append(kept, r.GetId()); old == nil || !Reported(old.GetReport()) {
			l.apply(&api.LedgerEntry{Seen: SightingOf(ask, r)})
			l.judge(now, l.pilot(ask), r)
			l.errands.news = append(l.errands.news, jobOf(r.GetId()))
		}
	}
	return kept
}

func (l *Ledger) pilot(ask *api.Ask) *pilot {
	id := ask.GetRequest().GetIncarnation()
	if l.pilots[id] == nil {
		l.pilots[id] = &pilot{}
	}
	return l.pilots[id]
}

// Hear takes what a pilot that is alone holds. Pilots turn from relay to relay, so this is how each learns of the others' handouts.
func (l *Ledger) Hear(now float64, ask *api.Ask) {
	p, req := l.pilot(ask), ask.GetRequest()
	if !l.opened || req.GetSeq() <= p.seq {
		return
	}
	l.caughtUp = min(l.caughtUp, now+roundLeases)
	had := p.running
	p.heard, p.seq, p.running = now, req.GetSeq(), nil
	holds := map[api.AttemptKey]bool{}
	for _, h := range req.GetHeld() {
		if old := l.find(h.GetId()); old == nil && l.sightings < maxSightings || old != nil && !Reported(old.GetReport()) {
			s := SightingOf(ask, &api.Report{Id: h.GetId(), Usage: h.GetUsage()})
			// Nobody else knows that a handout has saves, or how far they go, so that must outlast a power cut.
			if h.GetId().GetHandout() != 0 && (old == nil || old.GetReport().GetUsage().GetSavedS() != h.GetUsage().GetSavedS()) {
				l.apply(&api.LedgerEntry{Seen: s})
			} else {
				l.see(&sighting{Sighting: s})
			}
			p.running, holds[h.GetId().Key()] = append(p.running, h.GetId()), true
		}
	}
	for _, id := range had {
		if s := l.find(id); s != nil && s.running() && !holds[id.Key()] {
			if !s.unheard { // a leader has stopped it, or has its report
				l.Drop(id)
			}
			l.apply(&api.LedgerEntry{Settled: id})
		}
	}
}

// Expire gives up the attempts of pilots that have fallen silent.
func (l *Ledger) Expire(now float64) {
	for _, incarnation := range slices.Sorted(maps.Keys(l.pilots)) {
		p := l.pilots[incarnation]
		if now < p.heard+silentLeases {
			continue
		}
		delete(l.pilots, incarnation)
		for _, id := range p.running {
			if s := l.find(id); s != nil && s.running() {
				l.see(&sighting{Sighting: lost(s.Sighting)})
			}
		}
	}
}

func lost(s *api.Sighting) *api.Sighting {
	s = proto.CloneOf(s)
	s.Report.Outcome, s.Report.Reason = api.Outcome_OUTCOME_LOST, "its pilot fell silent"
	return s
}

// Reports counts those that it keeps.
func (l *Ledger) Reports() (n int) {
	for _, seen := range l.seen {
		for _, s := range seen {
			if Reported(s.GetReport()) {
				n++
			}
		}
	}
	return n
}

// Sightings returns all that a leader has yet to settle, in job order.
func (l *Ledger) Sightings() (all []*api.Sighting) {
	for _, job := range slices.SortedFunc(maps.Keys(l.seen), jobID.compare) {
		for _, s := range l.seen[job] {
			all = append(all, s.Sighting)
		}
	}
	return all
}

// Settle forgets a sighting, unless a newer one has replaced it.
func (l *Ledger) Settle(settled *api.Sighting) {
	id := settled.GetReport().GetId()
	if s := l.find(id); s != nil && s.Sighting == settled {
		l.Drop(id)
		l.apply(&api.LedgerEntry{Settled: id})
	}
	if l.sightings == 0 {
		clear(l.pilots)
	}
}

// Parked reports whether an attempt's output has yet to be carried. A leader's answer cannot say, since it may be to an older sighting.
func (l *Ledger) Parked(id *api.AttemptID) bool {
	s := l.find(id)
	return s != nil && s.GetReport().GetParked() != nil
}

// Carried replaces the report of a parked output: it is now stored, or with nil is lost.
func (l *Ledger) Carried(id *api.AttemptID, stored *api.Stored) {
	if !l.Parked(id) {
		return
	}
	carried := proto.CloneOf(l.find(id).Sighting)
	r := carried.GetReport()
	if r.Parked, r.Stored = nil, stored; stored == nil {
		r.Outcome, r.Cause, r.Reason = api.Outcome_OUTCOME_SYSTEM_FAULT, api.Cause_CAUSE_GRID, "its output could not be taken from the caches to the stores"
	}
	l.apply(&api.LedgerEntry{Seen: carried})
	l.errands.news = append(l.errands.news, jobOf(id))
}
