package queue

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/record"
)

// Usage is kept for good, with a row for each day of each site, user and group. The leader copies the oldest rows to
// the stores, a batch at a time, and logs where they went.

// recentDays are never archived, so that neither a new leader's fair share nor a report on the last month needs a store.
const recentDays = 35

func usageArchiveKeys() record.Key { return record.Key("qe") } // + number: UsageArchive

// DueUsage returns a batch of the oldest rows and the command that drops them, to which the caller must add their object.
// The command is nil until a whole batch is old enough.
func DueUsage(r pebble.Reader, by By, batch int) (*ArchiveUsage, []*Account, error) {
	var counters Counters
	if _, err := record.Get(r, countersKey(), &counters); err != nil {
		return nil, nil, err
	}
	prefix := pastKeys(by)
	recent := prefix.U32(max(day(counters.GetNowMs()), recentDays) - recentDays)
	if old, err := countRows(r, prefix, recent, batch); old < batch || err != nil {
		return nil, nil, err
	}
	c := &ArchiveUsage{Number: counters.GetUsageArchives() + 1, Rows: uint64(batch)}
	rows := make([]*Account, 0, batch)
	err := record.Scan(r, prefix, recent, func(key record.Key, value []byte) (bool, error) {
		a := &Account{}
		rows, c.Last = append(rows, a), append(c.Last[:0], key[len(prefix):]...)
		return len(rows) < batch, proto.Unmarshal(value, a)
	})
	if err != nil {
		return nil, nil, err
	}
	c.Archive = &UsageArchive{By: uint32(by), FirstDay: rows[0].GetDay(), LastDay: rows[batch-1].GetDay()}
	return c, rows, nil
}

func countRows(r pebble.Reader, from, to record.Key, most int) (n int, err error) {
	err = record.Scan(r, from, to, func(record.Key, []byte) (bool, error) {
		n++
		return n < most, nil
	})
	return n, err
}

// archiveUsage drops the rows only if they are exactly those that were copied. A day is filed when its account is next used,
// so one from long ago may have joined them since. Rows never change, and only an archive removes any, so counting them is enough.
func (s *step) archiveUsage(c *ArchiveUsage) {
	key, object, logged := usageArchiveKeys().U64(c.GetNumber()), c.GetArchive().GetStored().GetObject(), &UsageArchive{}
	if s.Get(key, logged) && logged.GetStored().GetObject() == object {
		return // a repeat
	}
	prefix := pastKeys(By(c.GetArchive().GetBy()))
	end := slices.Concat(prefix, c.GetLast()).End()
	rows, err := countRows(s.Batch, prefix, end, int(c.GetRows())+1)
	s.Check(err)
	if c.GetNumber() != s.counters.GetUsageArchives()+1 || uint64(rows) != c.GetRows() {
		s.tombstone(object)
		return
	}
	s.counters.UsageArchives = c.GetNumber()
	s.Put(key, c.GetArchive())
	s.Check(s.Batch.DeleteRange(prefix, end, nil))
}

func eachUsageArchive(r pebble.Reader, fn func(*UsageArchive) error) error {
	return record.Each(r, usageArchiveKeys(), usageArchiveKeys().End(), func(_ record.Key, a *UsageArchive) (bool, error) { return true, fn(a) })
}

// UsageArchives lists the archives that may hold a day of a period.
func UsageArchives(r pebble.Reader, by By, p Period) (archives []*UsageArchive, err error) {
	err = eachUsageArchive(r, func(a *UsageArchive) error {
		if By(a.GetBy()) == by && a.GetFirstDay() <= day(p.ToMs) && day(p.FromMs) <= a.GetLastDay() {
			archives = append(archives, a)
		}
		return nil
	})
	return archives, err
}
