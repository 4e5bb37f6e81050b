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

type spenderID struct {
	by   By
	name string
}

// A spender is a site, user or group in memory.
type spender struct {
	by       By
	account  *Account
	unended  uint64 // a user's jobs
	output   int64  // the size of a user's recent outputs. It is not stored, so no command may go by it
	awaiting uint64 // of those, the ones that wait for other tasks
	tasks    int    // a user's that are open
	touched  bool
}

func (q *Queue) spender(by By, name string) *spender {
	who := q.spenders[spenderID{by, name}]
	if who == nil {
		who = &spender{by: by, account: &Account{Name: name}}
		q.spenders[spenderID{by, name}] = who
	}
	return who
}

func (q *Queue) user(name string) *spender { return q.spender(ByUser, name) }

func day(ms int64) uint32 { return uint32(max(ms, 0) / (24 * time.Hour).Milliseconds()) }

// today returns an account to add to, having filed away its last day if that is over.
func (s *step) today(who *spender) *Account {
	if !who.touched {
		who.touched, s.spent = true, append(s.spent, who)
	}
	if a := who.account; a.GetDay() != day(s.now) {
		if a.used() {
			key, filed := pastKeys(who.by).U32(a.GetDay()).Text(a.GetName()), &Account{}
			if s.Get(key, filed) { // time was taken back, so the day came twice
				a.add(filed)
			}
			s.Put(key, a)
		}
		who.account = &Account{Name: a.GetName(), StoredBytes: a.GetStoredBytes(), Day: day(s.now)}
	}
	return who.account
}

func (s *step) charge(user *spender, bytes int64) { s.today(user).StoredBytes += bytes }

func (a *Account) used() bool { return a.GetAttempts() > 0 || a.GetLentS() > 0 || a.GetCpuS() > 0 }

func (a *Account) add(other *Account) {
	a.UsefulS += other.GetUsefulS()
	a.LostS += other.GetLostS()
	a.LentS += other.GetLentS()
	a.CpuS += other.GetCpuS()
	a.Attempts += other.GetAttempts()
	a.Committed += other.GetCommitted()
}

// account records an ended attempt in the books that outlive its task. Time is useful if it was committed or
// saved; savedBefore is how much of the job earlier attempts had saved.
func (s *step) account(t *task, run *Run, savedBefore float64) {
	a := run.GetAttempt()
	wall := wallSeconds(a)
	useful, spent := 0.0, &Account{Attempts: 1}
	if a.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED {
		spent.Committed = 1
		t.owner.noteOutput(a.GetStored().GetSize())
	}
	if Finished(a.GetOutcome()) {
		useful = wall
	} else if saved := a.GetUsage().GetSavedS() - savedBefore; saved > 0 {
		useful = min(wall, saved)
	}
	cores := float64(max(run.GetResources().GetCores(), 1))
	spent.UsefulS, spent.LostS = float64(useful*cores), float64((wall-useful)*cores) // the conversions forbid fused arithmetic, which differs by CPU
	// The commands of older logs counted none.
	if s.counters.GetVersion() >= formatPast06 {
		spent.CpuS = run.credible(a.GetUsage().GetCpuS())
	}
	s.book(t, a, spent)
	v := s.visit(t.User, a)
	if v.Spent != nil {
		v.Spent = &api.UsageRow{Group: t.Group, UsefulS: spent.UsefulS, LostS: spent.LostS, CpuS: spent.CpuS, Attempts: 1, Committed: spent.Committed}
	}
	s.fileVisit(a, v)
}

func (s *step) book(t *task, a *api.Attempt, spent *Account) {
	s.today(s.spender(BySite, a.GetSite())).add(spent)
	s.today(t.owner).add(spent)
	s.today(s.spender(ByGroup, t.Group)).add(spent)
}

// yearS is longer than any attempt runs.
const yearS = 365 * 24 * 3600

// credible keeps a pilot's nonsense out of sums that are kept for good.
func (r *Run) credible(cpuS float64) float64 {
	if cpuS > 0 && cpuS < yearS*float64(max(r.GetResources().GetCores(), 1)) {
		return cpuS
	}
	return 0
}

// wallSeconds prefers the pilot's word, which no jump of a matchmaker's clock can spoil.
func wallSeconds(a *api.Attempt) float64 {
	if reported := a.GetUsage().GetWallS(); reported > 0 && reported < yearS {
		return reported
	}
	return float64(a.GetEndedMs()-a.GetStartedMs()) / 1000
}

// A Period is the days in which two times fall, and those between.
type Period struct{ FromMs, ToMs int64 }

// Has reports whether a day, counted from 1970, is in the period.
func (p Period) Has(d uint32) bool { return day(p.FromMs) <= d && d <= day(p.ToMs) }

// Sums holds accounts, of any number of days each, by name.
type Sums map[string]*Account

func (s Sums) of(name string) *Account {
	if s[name] == nil {
		s[name] = &Account{Name: name}
	}
	return s[name]
}

// Add counts an account's use.
func (s Sums) Add(a *Account) { s.of(a.GetName()).add(a) }

// AddLogged counts the days of a period that have not been archived, and notes what each user stores.
func (s Sums) AddLogged(r pebble.Reader, by By, p Period) error {
	count := func(_ record.Key, a *Account) (bool, error) {
		if a.used() && p.Has(a.GetDay()) {
			s.Add(a)
		}
		return true, nil
	}
	return cmp.Or(
		record.Each(r, pastKeys(by).U32(day(p.FromMs)), pastKeys(by).U32(day(p.ToMs)).End(), count),
		record.Each(r, accountKeys(by), accountKeys(by).End(), func(key record.Key, a *Account) (bool, error) {
			if a.GetStoredBytes() > 0 {
				s.of(a.GetName()).StoredBytes = a.GetStoredBytes()
			}
			return count(key, a)
		}))
}

// Rows lists the sums in name order.
func (s Sums) Rows() (rows []*api.UsageRow) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		a := s[name]
		rows = append(rows, &api.UsageRow{
			Name: name, UsefulS: a.GetUsefulS(), LostS: a.GetLostS(), IdleS: max(a.GetLentS()-a.GetUsefulS()-a.GetLostS(), 0),
			Attempts: a.GetAttempts(), Committed: a.GetCommitted(), StoredBytes: a.GetStoredBytes(), CpuS: a.GetCpuS(),
		})
	}
	return rows
}

// Usage adds up the days in which two times fall, and those between. It leaves out the archives, which lack the last recentDays.
func Usage(r pebble.Reader, by By, fromMs, toMs int64) ([]*api.UsageRow, error) {
	sums := Sums{}
	err := sums.AddLogged(r, by, Period{fromMs, toMs})
	return sums.Rows(), err
}

// HasUser reports whether anything has been submitted or stored under a name.
func HasUser(r pebble.Reader, name string) (found bool, err error) {
	if found, err = record.Get(r, accountKeys(ByUser).Text(name), &Account{}); found || err != nil {
		return found, err
	}
	err = List(r, name, 0, func(uint64, *Progress) (bool, error) {
		found = true
		return false, nil
	})
	return found, err
}

// RunTime is for how long the tasks' live attempts have run, on average. It looks at only a few.
func (q *Queue) RunTime(tasks []uint64, now time.Time) time.Duration {
	const sample = 64
	q.mu.Lock()
	defer q.mu.Unlock()
	var sum time.Duration
	n := 0
	for _, id := range tasks {
		for _, j := range cmp.Or(q.open[id], &task{}).live {
			h := j.history()
			if i := slices.IndexFunc(h.GetRuns(), (*Run).Live); i >= 0 {
				sum, n = sum+now.Sub(time.UnixMilli(h.Runs[i].GetAttempt().GetStartedMs())), n+1
			}
			if n >= sample {
				break
			}
		}
	}
	return sum / time.Duration(max(n, 1))
}
