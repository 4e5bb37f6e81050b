package queue

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// A visit says whose attempt ran on a host, and when. New ones are filed here under a number, which is a week or higher.
// The leader closes that number, copies its visits to the stores, and logs where they went, so that the replicated state
// holds only the latest.

const (
	week = 7 * 24 * time.Hour
	// visitWeeks is how many weeks' visits are kept. Time is the queue's age, so a clock that jumps costs none.
	visitWeeks = 54
	// VisitsKept is the least time for which they are.
	VisitsKept = (visitWeeks - 1) * week
	// longestUnheard is how long a pilot that is cut off may go on computing.
	longestUnheard = 8 * time.Hour
)

func visitArchiveKeys() record.Key { return record.Key("qv") } // + number: VisitArchive

func (s *step) week() uint32 {
	c, week := s.counters, day(s.now)/7
	if n := len(c.GetWeeks()); n > 0 && c.GetWeeks()[n-1] >= week {
		return c.GetWeeks()[n-1]
	}
	c.Weeks = append(c.Weeks, week)
	if len(c.GetWeeks()) > visitWeeks {
		s.DeleteAll(weekKeys(c.GetWeeks()[0]))
		c.Weeks = c.GetWeeks()[1:]
	}
	return week
}

// visit describes an attempt that has ended.
func (s *step) visit(user string, a *api.Attempt) *api.Visit {
	v := visit(user, a)
	if s.format >= formatPast07 && a.GetCause() == api.Cause_CAUSE_LOST {
		v.Unheard, v.GivenUpMs = true, a.GetEndedMs()
	}
	if s.format >= formatPast08 {
		v.Spent = &api.UsageRow{}
	}
	return v
}

func (s *step) fileVisit(a *api.Attempt, v *api.Visit) { s.Put(s.visitKey(a), v) }

// refileVisit files a later word on an attempt. One of the same millisecond takes the place of the earlier, and so carries what that spent.
func (s *step) refileVisit(a *api.Attempt, v *api.Visit) {
	if earlier := (&api.Visit{}); v.Spent != nil && s.Get(s.visitKey(a), earlier) && earlier.Spent != nil {
		earlier.Spent.CpuS += v.GetSpent().GetCpuS()
		earlier.Spent.Group = cmp.Or(earlier.GetSpent().GetGroup(), v.GetSpent().GetGroup())
		v.Spent = earlier.GetSpent()
	}
	s.fileVisit(a, v)
}

func (s *step) visitKey(a *api.Attempt) record.Key {
	id := a.GetId()
	key := visitsKey(s.week(), a.GetSite(), a.GetHost()).U64(uint64(s.now)).U64(id.GetTask()).U32(id.GetJob()).U32(id.GetAttempt())
	if id.GetPiece() > 0 {
		key = key.U32(id.GetPiece())
	}
	if id.GetHandout() != 0 {
		key = key.U64(id.GetHandout())
	}
	return key
}

func visit(user string, a *api.Attempt) *api.Visit {
	return &api.Visit{User: user, Id: a.GetId(), Pilot: a.GetPilot(), StartedMs: a.GetStartedMs(), EndedMs: a.GetEndedMs()}
}

// LastConcern is the latest time about which a visit has anything to say.
func LastConcern(v *api.Visit) int64 {
	if v.GetGivenUpMs() == 0 {
		return v.GetEndedMs()
	}
	return max(v.GetEndedMs(), v.GetGivenUpMs()+longestUnheard.Milliseconds())
}

// Concerns reports whether SumUpVisits needs an ended visit for a request's period.
func Concerns(v *api.Visit, req *api.VisitsRequest) bool {
	return v.GetStartedMs() <= req.GetToMs() && req.GetFromMs() <= LastConcern(v)
}

// SumUpVisits orders the visits that concern a period, and keeps the last word on each attempt that ran then, or may have.
func SumUpVisits(visits []*api.Visit, fromMs int64) []*api.Visit {
	order := func(a, b *api.Visit) int {
		return cmp.Or(cmp.Compare(a.GetStartedMs(), b.GetStartedMs()), cmp.Compare(api.AttemptObject(a.GetId()), api.AttemptObject(b.GetId())))
	}
	knownEnd := func(v *api.Visit) int64 {
		if v.GetUnheard() {
			return 1 // after that of one that runs
		}
		return v.GetEndedMs()
	}
	for _, v := range visits {
		v.Spent = nil
	}
	slices.SortFunc(visits, func(a, b *api.Visit) int { return cmp.Or(order(a, b), cmp.Compare(knownEnd(b), knownEnd(a))) })
	visits = slices.CompactFunc(visits, func(a, b *api.Visit) bool { return order(a, b) == 0 })
	return slices.DeleteFunc(visits, func(v *api.Visit) bool { return !v.GetUnheard() && v.GetEndedMs() != 0 && v.GetEndedMs() < fromMs })
}

// VisitObjects is the prefix of the objects that leaders have stored as the archive with that number. At most one is logged.
func VisitObjects(number uint64) string { return fmt.Sprintf("visits/%d/", number) }

// archiveVisits changes nothing if it is repeated, or comes from a leader that saw an older state.
func (s *step) archiveVisits(c *ArchiveVisits) {
	counters := s.counters
	weeks := counters.GetWeeks()
	if len(weeks) == 0 || weeks[0] != c.GetWeek() || c.GetNumber() != counters.GetVisitArchives()+1 {
		return
	}
	if len(weeks) == 1 {
		counters.Weeks, counters.VisitsClosedAge = append(weeks, weeks[0]+1), s.age
		return
	}
	if archive := c.GetArchive(); archive != nil {
		counters.VisitArchives, archive.MadeAge = c.GetNumber(), s.age
		s.Put(visitArchiveKeys().U64(c.GetNumber()), archive)
		s.Check(s.Batch.DeleteRange(weekKeys(weeks[0]), slices.Concat(weekKeys(weeks[0]), c.GetLast(), []byte{0}), nil))
	}
	left := false
	s.Check(record.Scan(s.Batch, weekKeys(weeks[0]), weekKeys(weeks[0]).End(), func(record.Key, []byte) (bool, error) {
		left = true
		return false, nil
	}))
	if !left {
		counters.Weeks = weeks[1:]
	}
	var expired []uint64
	s.Check(record.Each(s.Batch, visitArchiveKeys(), visitArchiveKeys().End(), func(key record.Key, a *VisitArchive) (bool, error) {
		old := s.age-a.GetMadeAge() > (visitWeeks * week).Milliseconds()
		if old {
			expired = append(expired, key.LastU64())
		}
		return old, nil
	}))
	for _, number := range expired {
		s.Delete(visitArchiveKeys().U64(number))
		s.tombstone(VisitObjects(number))
	}
}

// DueVisits returns the next step in archiving visits, or nil if fewer than batch have been filed, and for less than a week.
// Unless the step only closes a number, it first calls add with up to twice batch visits, which the caller must
// store and put in the command. A key is that of a host, as HostKey gives it, and then more.
func DueVisits(r pebble.Reader, batch int, add func(key, visit []byte) error) (*ArchiveVisits, error) {
	var counters Counters
	if _, err := record.Get(r, countersKey(), &counters); err != nil || len(counters.GetWeeks()) == 0 {
		return nil, err
	}
	c := &ArchiveVisits{Week: counters.GetWeeks()[0], Number: counters.GetVisitArchives() + 1}
	prefix, open, seen := weekKeys(c.GetWeek()), len(counters.GetWeeks()) == 1, 0
	err := record.Scan(r, prefix, prefix.End(), func(key record.Key, value []byte) (bool, error) {
		seen++
		if open {
			return seen < batch, nil
		}
		c.Last = append(c.Last[:0], key[len(prefix):]...)
		return seen < 2*batch, add(c.GetLast(), value)
	})
	if open && seen < batch && (seen == 0 || counters.GetAge()-counters.GetVisitsClosedAge() < week.Milliseconds()) {
		return nil, err
	}
	return c, err
}

// HostKey starts the keys of a host's visits.
func HostKey(site, host string) []byte { return record.Key{}.Text(site).Text(host) }

// VisitArchives lists the archives that may hold a visit between two times, oldest first.
func VisitArchives(r pebble.Reader, fromMs, toMs int64) (archives []*api.Stored, err error) {
	err = record.Each(r, visitArchiveKeys(), visitArchiveKeys().End(), func(_ record.Key, a *VisitArchive) (bool, error) {
		if a.GetFromMs() <= toMs && fromMs <= a.GetToMs() {
			archives = append(archives, a.GetStored())
		}
		return true, nil
	})
	return archives, err
}

// Visits lists up to limit ended attempts, not yet archived, that concern a host and a period.
func Visits(r pebble.Reader, req *api.VisitsRequest, limit int) (visits []*api.Visit, err error) {
	var c Counters
	_, err = record.Get(r, countersKey(), &c)
	for i := 0; i < len(c.GetWeeks()) && len(visits) < limit && err == nil; i++ {
		host := visitsKey(c.GetWeeks()[i], req.GetSite(), req.GetHost())
		err = record.Each(r, host.U64(uint64(max(req.GetFromMs(), longestUnheard.Milliseconds())-longestUnheard.Milliseconds())), host.End(), func(_ record.Key, v *api.Visit) (bool, error) {
			if Concerns(v, req) {
				visits = append(visits, v)
			}
			return len(visits) < limit, nil
		})
	}
	return visits, err
}

// EachVisit calls fn with those that have not been archived. A key is as in DueVisits.
func EachVisit(r pebble.Reader, fn func(key []byte, v *api.Visit)) error {
	return record.Each(r, weekKeys(0), weekKeys(math.MaxUint32), func(key record.Key, v *api.Visit) (bool, error) {
		fn(key[len(weekKeys(0)):], v)
		return true, nil
	})
}

// LiveVisits lists the attempts that are on a host now and were bound by toMs.
func (q *Queue) LiveVisits(req *api.VisitsRequest) (visits []*api.Visit) {
	host := []byte(req.GetHost())
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range q.open {
		for _, j := range t.live {
			if !bytes.Contains(j.encoded, host) {
				continue
			}
			for _, run := range j.history().GetRuns() {
				if a := run.GetAttempt(); run.Live() && a.GetHost() == req.GetHost() && a.GetSite() == req.GetSite() && a.GetStartedMs() <= req.GetToMs() {
					visits = append(visits, visit(t.User, a))
				}
			}
		}
	}
	return visits
}
