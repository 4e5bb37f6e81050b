package queue

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// By is a way to add up usage.
type By byte

// The ways that are kept.
const (
	BySite  By = 's'
	ByUser  By = 'u'
	ByGroup By = 'g'
)

type spender struct {
	by   By
	name string
}

func day(ms int64) uint32 { return uint32(max(ms, 0) / (24 * time.Hour).Milliseconds()) }

// spend returns what the current command adds to a spender's day.
func (s *step) spend(by By, name string) *Spent {
	spent := s.spent[spender{by, name}]
	if spent == nil {
		spent = &Spent{Name: name}
		s.spent[spender{by, name}] = spent
	}
	return spent
}

func (s *step) saveSpent() {
	for who, spent := range s.spent {
		key, earlier := spentKeys(who.by).U32(day(s.now)).Text(who.name), &Spent{}
		s.Get(key, earlier)
		spent.add(earlier)
		s.Put(key, spent)
	}
}

func (s *Spent) add(other *Spent) {
	s.UsefulS += other.GetUsefulS()
	s.LostS += other.GetLostS()
	s.LentS += other.GetLentS()
	s.Attempts += other.GetAttempts()
	s.Committed += other.GetCommitted()
}

// account records an ended attempt in the books that outlive its task. Time is useful if it was committed or
// saved; savedBefore is how much of the job earlier attempts had saved.
func (s *step) account(t *task, run *Run, savedBefore float64) {
	a := run.GetAttempt()
	wall := wallSeconds(a)
	useful, spent := 0.0, &Spent{Attempts: 1}
	if a.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED {
		useful, spent.Committed = wall, 1
	} else if saved := a.GetUsage().GetSavedS() - savedBefore; saved > 0 {
		useful = min(wall, saved)
	}
	cores := float64(max(run.GetResources().GetCores(), 1))
	spent.UsefulS, spent.LostS = float64(useful*cores), float64((wall-useful)*cores) // the conversions forbid fused arithmetic, which differs by CPU
	s.spend(BySite, a.GetSite()).add(spent)
	s.spend(ByUser, t.User).add(spent)
	s.spend(ByGroup, t.Group).add(spent)

	id := a.GetId()
	key := visitsKey(a.GetSite(), a.GetHost()).U64(uint64(s.now)).U64(id.GetTask()).U32(id.GetJob()).U32(id.GetAttempt())
	s.Put(key, visit(t.User, a))
}

// wallSeconds prefers the pilot's word, which no jump of a matchmaker's clock can spoil.
func wallSeconds(a *api.Attempt) float64 {
	const year = 365 * 24 * 3600
	if reported := a.GetUsage().GetWallS(); reported > 0 && reported < year {
		return reported
	}
	return float64(a.GetEndedMs()-a.GetStartedMs()) / 1000
}

func visit(user string, a *api.Attempt) *api.Visit {
	return &api.Visit{User: user, Id: a.GetId(), Pilot: a.GetPilot(), StartedMs: a.GetStartedMs(), EndedMs: a.GetEndedMs()}
}

// Usage adds up the days in which two times fall, and those between.
func Usage(r pebble.Reader, by By, fromMs, toMs int64) ([]*api.UsageRow, error) {
	sums := map[string]*Spent{}
	sum := func(name string) *Spent {
		sums[name] = cmp.Or(sums[name], &Spent{})
		return sums[name]
	}
	err := record.Each(r, spentKeys(by).U32(day(fromMs)), spentKeys(by).U32(day(toMs)).End(), func(_ record.Key, s *Spent) (bool, error) {
		sum(s.GetName()).add(s)
		return true, nil
	})
	stored := map[string]int64{}
	if by == ByUser && err == nil {
		err = record.Each(r, accountKeys(), accountKeys().End(), func(_ record.Key, a *Account) (bool, error) {
			if a.GetStoredBytes() > 0 {
				stored[a.GetUser()] = a.GetStoredBytes()
				sum(a.GetUser())
			}
			return true, nil
		})
	}
	var rows []*api.UsageRow
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		s := sums[name]
		rows = append(rows, &api.UsageRow{
			Name: name, UsefulS: s.GetUsefulS(), LostS: s.GetLostS(), IdleS: max(s.GetLentS()-s.GetUsefulS()-s.GetLostS(), 0),
			Attempts: s.GetAttempts(), Committed: s.GetCommitted(), StoredBytes: stored[name],
		})
	}
	return rows, err
}

// Visits lists up to limit ended attempts that were on a host at some time from fromMs to toMs.
func Visits(r pebble.Reader, req *api.VisitsRequest, limit int) (visits []*api.Visit, err error) {
	host := visitsKey(req.GetSite(), req.GetHost())
	err = record.Each(r, host.U64(uint64(max(req.GetFromMs(), 0))), host.End(), func(_ record.Key, v *api.Visit) (bool, error) {
		if v.GetStartedMs() <= req.GetToMs() {
			visits = append(visits, v)
		}
		return len(visits) < limit, nil
	})
	return visits, err
}

// LiveVisits lists the attempts that are on a host now and were bound by toMs.
func (q *Queue) LiveVisits(req *api.VisitsRequest) (visits []*api.Visit) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range q.open {
		for _, h := range t.live {
			for _, run := range h.GetRuns() {
				if a := run.GetAttempt(); run.Live() && a.GetHost() == req.GetHost() && a.GetSite() == req.GetSite() && a.GetStartedMs() <= req.GetToMs() {
					visits = append(visits, visit(t.User, a))
				}
			}
		}
	}
	return visits
}
