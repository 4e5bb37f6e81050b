package queue

import (
	"slices"
	"testing"
	"time"

	"example.org/tess/api"
)

// finished submits a task, and commits each of its jobs with an output of 10 bytes.
func finished(m *member, info *Info) uint64 {
	task := m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}})).ID
	for job := range info.GetTotal() {
		id := &api.AttemptID{Task: task, Job: job, Attempt: 1}
		m.apply(batchCommand(0, bindOp(id, 1), &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 10)}}))
		if job%1000 == 0 {
			m.commit()
		}
	}
	m.commit()
	return task
}

func deliveredCommand(a *Advance) *Command {
	return &Command{Kind: &Command_Delivered{&Delivered{Advances: []*Advance{a}}}}
}

func undelivered(m *member, task uint64, from uint32) (jobs []uint32) {
	all, err := Deliveries(m.db, task)
	m.check(err)
	chain, err := ReadChain(m.db, task)
	m.check(err)
	m.check(chain.Undelivered(all[0], from, func(_ *View, job uint32) (bool, error) {
		jobs = append(jobs, job)
		return true, nil
	}))
	return jobs
}

func TestRepeatedAndLateAdvancesCountOnce(t *testing.T) {
	m, info := newMember(t), newInfo("ada", 600)
	info.Delivery = &Delivery{Destination: "eos", Folder: "skim", DropCopies: true}
	m.do(&Command{Kind: &Command_GroupQuotas{&GroupQuotas{}}})
	task := finished(m, info)
	most := slices.DeleteFunc(undelivered(m, task, 0), func(job uint32) bool { return job == 7 || job == 599 })
	for range 2 {
		m.do(deliveredCommand(&Advance{Task: task, Number: 1, ReadBack: most}))
		m.restart()
	}
	if left := undelivered(m, task, 550); !slices.Equal(left, []uint32{599, 7}) || len(m.tombstones()) != 598 {
		t.Errorf("%v are left, after %d tombstones", left, len(m.tombstones()))
	}
	stores := func(want int64) {
		t.Helper()
		groups, err := StoredBy(m.db, ByGroup)
		if m.check(err); groups["physics"] != want || m.q.Storer("ada").Stored != want || m.q.StoredBytes() != want {
			t.Errorf("the group stores %d, its user %d and all %d, not %d", groups["physics"], m.q.Storer("ada").Stored, m.q.StoredBytes(), want)
		}
	}
	stores(20)

	m.check(m.do(&Command{Kind: &Command_Export{&Export{Delivery: &Delivery{Task: task, Destination: "eos", Folder: "skim"}}}}).Err)
	m.check(m.do(&Command{Kind: &Command_Export{&Export{Delivery: &Delivery{Task: task, Destination: "eos", Folder: "copy"}}}}).Err)
	m.do(deliveredCommand(&Advance{Task: task, Number: 1, ReadBack: []uint32{7}, Close: true}))
	m.do(deliveredCommand(&Advance{Task: task, Number: 2, Close: true, Retries: 1}))
	m.do(deliveredCommand(&Advance{Task: task, Number: 3, ReadBack: []uint32{7}}))
	if open, _ := Delivering(m.db); len(open) != 2 || len(undelivered(m, task, 0)) != 600 {
		t.Errorf("an outdated advance has counted: %v are open", open)
	}
	m.check(m.do(&Command{Kind: &Command_Control{&Control{Action: Control_ACTION_REMOVE, Task: task, Jobs: []uint32{6, 599}}}}).Err)
	stores(10)
	m.check(m.do(&Command{Kind: &Command_Control{&Control{Action: Control_ACTION_REMOVE, Task: task}}}).Err)
	if open, _ := Delivering(m.db); len(open) > 0 {
		t.Errorf("%v are open after the removal", open)
	}
	stores(0)
}

func TestExpiryGoesByNoClockAndIsNeverEarly(t *testing.T) {
	m, info := newMember(t), newInfo("ada", 1)
	lasting := finished(m, info)
	info.KeepMs, info.Delivery = time.Hour.Milliseconds(), &Delivery{Destination: "eos", Folder: "skim"}
	task := finished(m, info)
	after := func(what string, elapsed time.Duration, kept bool) {
		t.Helper()
		m.do(sweepCommand(elapsed))
		for _, id := range []uint64{lasting, task} {
			m.do(&Command{Kind: &Command_Expire{&Expire{Task: id}}})
			if _, err := ReadProgress(m.db, id); (err == nil) != (kept || id == lasting) {
				t.Fatalf("task %d after %s: %v", id, what, err)
			}
		}
		m.restart()
	}
	after("its end", time.Minute, true)
	after("a day undelivered", 24*time.Hour, true)
	m.do(deliveredCommand(&Advance{Task: task, Number: 1, Jobs: []uint32{0}, Close: true}))
	after("time that may have passed before its delivery", 2*time.Hour, true)
	m.now = m.now.AddDate(1, 0, 0)
	after("a jump of the clock", 59*time.Minute, true)
	m.do(&Command{Kind: &Command_Restored{&Restored{Thorough: true}}})
	after("a restore", time.Minute, true)
	after("most of an hour", 59*time.Minute, true)
	m.check(m.do(&Command{Kind: &Command_Prolong{&Prolong{Task: task, KeepMs: (10 * time.Minute).Milliseconds()}}}).Err)
	after("an extension", time.Minute, true)
	after("most of that", 9*time.Minute, true)
	after("all of it", time.Minute, false)
	if _, running, _ := DueExpiries(m.db, 1); running || !slices.Contains(m.tombstones(), api.TaskObjects(task)) {
		t.Errorf("its timer is left, or its tombstone is not in %v", m.tombstones())
	}
}

// Bug 8353.
func TestAReadingHoldsAnExpiryUpAndDoesNotPutItOff(t *testing.T) {
	for _, c := range []struct {
		doneBefore bool
		stopped    string
		expires    bool
	}{{true, "", true}, {true, "a file is in the way", false}, {false, "", false}} {
		m, info := newMember(t), newInfo("ada", 1)
		info.KeepMs, info.Delivery = (10 * time.Hour).Milliseconds(), &Delivery{Destination: "eos", Folder: "skim"}
		task := finished(m, info)
		goneAfter := func(elapsed time.Duration) bool {
			m.do(sweepCommand(time.Minute))
			m.do(sweepCommand(elapsed))
			m.do(&Command{Kind: &Command_Expire{&Expire{Task: task}}})
			_, err := ReadProgress(m.db, task)
			return err != nil
		}
		m.do(deliveredCommand(&Advance{Task: task, Number: 1, Jobs: []uint32{0}, Close: c.doneBefore}))
		early := goneAfter(8 * time.Hour)
		for range 2 {
			m.check(m.do(&Command{Kind: &Command_Export{&Export{Delivery: &Delivery{Task: task, Destination: "eos", Folder: "skim", ReadingMs: 1}}}}).Err)
		}
		if early || goneAfter(3*time.Hour) {
			t.Fatalf("%+v: it has expired before it was read back", c)
		}
		m.do(deliveredCommand(&Advance{Task: task, Number: 3, Jobs: []uint32{0}, Close: true, Stopped: c.stopped}))
		if goneAfter(lookAgain) != c.expires {
			t.Errorf("%+v: it is otherwise an hour after the reading", c)
		}
	}
}

// BenchmarkDelivered reports what a job's delivery costs the log, and times the search for the last job of a large task.
func BenchmarkDelivered(b *testing.B) {
	const jobs, perCommand = 250_000, 70
	m, info := newMember(b), newInfo("ada", jobs)
	info.Delivery = &Delivery{Destination: "eos", Folder: "skim"}
	task := finished(m, info)
	all, logged, start := undelivered(m, task, 0), 0, time.Now()
	for some := range slices.Chunk(all[:jobs-1], perCommand) {
		c := deliveredCommand(&Advance{Task: task, Number: 1, Jobs: some, Bytes: 1 << 30})
		text, _ := Encode(c)
		logged += len(text)
		m.do(c)
	}
	applying := time.Since(start)
	for b.Loop() {
		undelivered(m, task, 0)
	}
	b.ReportMetric(float64(logged)/jobs, "log-B/job")
	b.ReportMetric(float64(applying.Nanoseconds())/jobs, "apply-ns/job")
}
