package queue

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
)

// scanCounter counts the ranges that are read through it.
type scanCounter struct {
	pebble.Reader
	scans int
}

func (c *scanCounter) NewIter(o *pebble.IterOptions) (*pebble.Iterator, error) {
	c.scans++
	return c.Reader.NewIter(o)
}

// failAllButOne submits a task, and has all its jobs fail but the first.
func (m *member) failAllButOne(info *Info) uint64 {
	task := m.do(submitCommand(&Submit{Info: info, Pages: plansOf(info.GetSpan()), Seal: &Seal{}})).ID
	id := &api.AttemptID{Task: task, Attempt: 1}
	ops := []*Op{bindOp(id, 1), {Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 10)}}}
	for job := uint32(1); job < info.GetSpan(); job++ {
		ops = append(ops, &Op{Fail: &Fail{Task: task, Job: job}})
	}
	m.do(batchCommand(0, ops...))
	return task
}

func (m *member) submitMerge(source uint64, percent float64) uint64 {
	info := newInfo("ada", 1)
	info.Awaits, info.Merges, info.Unplanned, info.Spec.SkipFailedPercent = []uint64{source}, "out", true, percent
	return m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}})).ID
}

func TestMergesOfAFailedTaskShareOneLookAtItsJobs(t *testing.T) {
	m := newMember(t)
	source := m.failAllButOne(newInfo("ada", 1000))
	var merges []uint64
	for i := range 20 {
		merges = append(merges, m.submitMerge(source, []float64{99.8, 99.9}[i%2]))
	}
	scans := func(merges []uint64) int {
		r := &scanCounter{Reader: m.db}
		due, err := DueHolds(r, merges, 0)
		if m.check(err); len(due) != len(merges)/2 || due[0] != merges[0] {
			t.Errorf("of the merges %v, %v are held", merges, due)
		}
		return r.scans
	}
	if two, all := scans(merges[:2]), scans(merges); all > two {
		t.Errorf("two merges take %d scans, and twenty take %d", two, all)
	}
}

func TestATaskWhoseStatusCannotBeReadStopsNoSweep(t *testing.T) {
	m := newMember(t)
	lost, cancelled := m.submitAfter("ada", 1), m.submitAfter("ada", 1)
	waiters := []uint64{m.submitAfter("ada", 1, lost), m.submitAfter("ada", 1, cancelled)}
	m.cancel(lost)
	m.cancel(cancelled)
	m.check(m.db.Delete(progressKey(lost), nil)) // as a bug might
	due, err := DueHolds(m.db, waiters, 0)
	if m.check(err); len(due) != 1 || due[0] != waiters[1] {
		t.Errorf("of %v, %v are due", waiters, due)
	}
	m.check(m.do(&Command{Kind: &Command_Sweep{&Sweep{ElapsedMs: 1, TimesHolds: true, NamesHolds: true, DueHolds: waiters}}}).Err)
	p, err := ReadProgress(m.db, waiters[1])
	if m.check(err); p.GetStrandedAge() == 0 {
		t.Error("the other task's hold was not noted")
	}
}

// takeOverJobs is a retry of the jobs from first up to end, which have not ended.
func takeOverJobs(task uint64, earlier int, first, end uint32) *Command {
	info, seal := newInfo("ada", end-first), &Seal{}
	info.Span, info.RetryOf, info.EarlierRetries, info.Sparse = end, task, uint32(earlier), first > 0
	info.TakesOver, info.RerunsCancelled = end-first, end-first
	for job := range first {
		(*Bits)(&seal.Absent).Add(job)
	}
	return submitCommand(&Submit{Info: info, Seal: seal})
}

// Bug 6507.
func TestARetryLooksAtOnePageForEachSingleRetryBeforeIt(t *testing.T) {
	const jobs, singles = 50 * statePage, 20
	m := newMember(t)
	task := m.submitAfter("ada", jobs)
	m.check(m.do(&Command{Kind: &Command_Control{&Control{Action: Control_ACTION_HOLD, Task: task}}}).Err)
	for n := range uint32(singles) {
		job := jobs - 1 - n*statePage
		m.check(m.do(takeOverJobs(task, int(n), job, job+1)).Err)
	}
	whole, looks := takeOverJobs(task, singles, 0, jobs), 0
	for range (&step{Queue: m.q}).earlierJobs(whole.GetSubmit().GetInfo()) {
		looks++
	}
	if looks < jobs || looks > jobs+singles*statePage {
		t.Errorf("it looks at %d states, for %d jobs and %d single retries", looks, jobs, singles)
	}
	m.check(m.do(whole).Err) // which is refused unless it finds each job once
}

// BenchmarkRetryAfterOthers applies a retry of a whole held task. Its time should not depend on the single retries before it.
func BenchmarkRetryAfterOthers(b *testing.B) {
	const jobs = 1_000_000
	for _, singles := range []uint32{0, 30, 300} {
		b.Run(fmt.Sprint(singles), func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				m := newMember(b)
				task := m.submitAfter("ada", jobs)
				m.check(m.do(&Command{Kind: &Command_Control{&Control{Action: Control_ACTION_HOLD, Task: task}}}).Err)
				for job := range singles {
					m.check(m.do(takeOverJobs(task, int(job), job, job+1)).Err)
				}
				b.StartTimer()
				m.check(m.do(takeOverJobs(task, int(singles), 0, jobs)).Err)
			}
		})
	}
}

func TestAMergeTakesItsSourcesStepsFromTheLog(t *testing.T) {
	m := newMember(t)
	scans := func(steps uint64) int {
		info := newInfo("ada", 1000)
		info.Steps = steps
		merge := m.submitMerge(m.failAllButOne(info), 10)
		r := &scanCounter{Reader: m.db}
		due, err := DueHolds(r, []uint64{merge}, 0)
		if m.check(err); len(due) != 1 {
			t.Errorf("with %d steps in the log, the merge is not held", steps)
		}
		return r.scans
	}
	if counted, logged := scans(0), scans(1000); counted == 0 || logged > 0 {
		t.Errorf("it takes %d scans if the steps are logged, and %d if not", logged, counted)
	}
}

func TestAListingOfSeedsIsBounded(t *testing.T) {
	for files, want := range map[int][2]int{3: {30_000, 0}, 100: {mostListedSeeds, 0}, 10_000: {mostListedSeeds, 99 * mostListedSeeds}} {
		info := newInfo("ada", 1)
		info.Seeds, info.SeedsPerJob, info.Spec.Program.SeedsPerFile = &api.Seeds{Key: 1}, uint32(files)*10_000, 10_000
		job := NewJob(info, &Plan{Files: make([]uint64, files)}, nil)
		job.Task = &Header{Info: info}
		list, more := job.SeedList()
		if last := len(list) - 1; [2]int{len(list), int(more)} != want || uint64(list[last]) != info.SeedsOf(0).Of(last) {
			t.Errorf("of %d files, %d seeds are listed and %d counted", files, len(list), more)
		}
	}
}
