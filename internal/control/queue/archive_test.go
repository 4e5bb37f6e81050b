package queue

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/bugtest"
)

// newRuled returns a member of a grid that has no matchmaker of release 0.8 left.
func newRuled(t tester) *member {
	m := newMember(t)
	m.do(&Command{Kind: &Command_Recall{&Recall{}}})
	return m
}

func (m *member) reader() pebble.Reader {
	return WithLibrary(m.db, func(v *Volume) (*JobRecords, error) {
		if records := m.stores[v.GetStored().GetObject()]; records != nil {
			return records, nil
		}
		return nil, errors.New("no store answers")
	})
}

// prepare stores the next volume of a task, and returns the command that would archive it, or nil.
func (m *member) prepare(task uint64, size int) *Command {
	c, records, err := NextVolume(m.db, task, size)
	if m.check(err); c == nil {
		return nil
	}
	if len(records.GetHistories())+len(records.GetPlans()) > 0 {
		c.Volume.Stored = &api.Stored{Object: fmt.Sprintf("task/%d/records-%d/", task, len(m.stores))}
		m.stores[c.Volume.Stored.Object] = records
	}
	return &Command{Kind: &Command_ArchiveJobs{c}}
}

func (m *member) due() (tasks []uint64) {
	below, err := Unarchived(m.db, 0, math.MaxInt64, func(task uint64) bool { tasks = append(tasks, task); return true })
	m.check(err)
	m.do(&Command{Kind: &Command_ArchiveJobs{&ArchiveJobs{ArchivedBelow: below}}})
	return tasks
}

func (m *member) archiveAll(size int) {
	for _, task := range m.due() {
		for c := m.prepare(task, size); c != nil; c = m.prepare(task, size) {
			m.check(m.do(c).Err)
		}
	}
}

// recalls returns what must come before a removal of one job.
func (m *member) recalls(task uint64, job uint32) (commands []*Command) {
	if chain, err := ReadChain(m.reader(), task); err == nil {
		recalls, err := chain.Recalls([]uint32{job})
		m.check(err)
		for _, recall := range recalls {
			commands = append(commands, &Command{Kind: &Command_Recall{recall}})
		}
	}
	return commands
}

func removalCommand(task uint64, jobs ...uint32) *Command {
	return &Command{Kind: &Command_Control{&Control{Action: Control_ACTION_REMOVE, Task: task, Jobs: jobs, Recorded: true}}}
}

// allRead is all that readers can learn of jobs, and what the stores are told.
func allRead(m *member, r pebble.Reader) (lines []string) {
	say := func(what ...any) { lines = append(lines, fmt.Sprintln(what...)) }
	encoded := func(message proto.Message) string {
		data, err := record.Encode(message)
		m.check(err)
		return fmt.Sprintf("%x", data)
	}
	m.check(List(r, "", 0, func(task uint64, p *Progress) (bool, error) {
		v, err := Read(r, task)
		m.check(err)
		say(task, p.GetStoredBytes(), p.GetRemovals())
		status, err := Status(m.db, task, p) // with no library, as when a command is applied
		m.check(err)
		say(encoded(status))
		m.check(v.Histories(func(job uint32, h *History) error { say(job, encoded(h)); return nil }))
		m.check(v.Removed(func(job uint32) error { say("removed", job); return nil }))
		for job := v.Info.GetSpan(); job > 0; job -= min(job, 37) { // against the order that views expect
			plan, err := v.Plan(job - 1)
			m.check(err)
			say(encoded(plan))
		}
		return true, Chain{v}.Each(0, "", func(v *View, number uint32) (bool, error) {
			job, err := v.Job(number)
			m.check(err)
			say(job.State, job.Reason, encoded(job.Plan), encoded(job.History))
			for _, run := range job.Earlier {
				object := api.AttemptObject(run.GetAttempt().GetId())
				referred, err := Refers(r, object)
				say(object, referred, err, CheckKept(r, &api.File{Object: object}))
			}
			return true, nil
		})
	}))
	m.check(EachPromised(r, func(s *api.Stored) error {
		if !strings.Contains(s.GetObject(), "records-") {
			say("promised", s.GetObject())
		}
		return nil
	}, m.check))
	say(m.tombstones(), m.q.StoredBytes())
	return lines
}

func plansOf(span uint32) []*Page {
	var pager Pager
	for job := uint32(0); job < span; job += 1 + job%3 {
		_ = pager.Add(&Plan{Job: job, Args: []string{strings.Repeat(fmt.Sprint(job), 40)}}) // it cannot fail
	}
	return pager.Take()
}

// One history is applied twice. On one member, volumes are cut anywhere, and they and recalls are logged late or twice.
func TestArchivingChangesNothingThatIsReadOrDeleted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &world{leader: newMember(t), follower: newMember(t), spans: map[uint64]uint32{}, commits: map[jobID]string{}}
		plain, m := newRuled(t), newRuled(t)
		var late []*Command
		both := func(c *Command) {
			want, got := plain.do(proto.CloneOf(c)), m.do(proto.CloneOf(c))
			for i, op := range c.GetBatch().GetOps() {
				if p, _ := ReadProgress(m.db, cmp.Or(op.GetReport().GetId(), op.GetUndo()).GetTask()); p.GetArchived() > 0 && got.Verdicts[i] == Stale {
					want.Verdicts[i] = Stale
				}
			}
			if !reflect.DeepEqual(want, got) {
				t.Fatalf("%v gave %v, and without archives %v", c, got, want)
			}
		}
		w.submit(t)
		for range rapid.IntRange(20, 80).Draw(t, "steps") {
			rapid.SampledFrom([]func(*rapid.T){w.submit, w.dispatch, w.dispatch, w.dispatch, w.control, w.retry, w.chore}).Draw(t, "action")(t)
			for _, c := range w.logged {
				if submit := c.GetSubmit(); submit.GetInfo() != nil {
					submit.Pages = plansOf(submit.GetInfo().GetSpan())
				}
				both(c)
			}
			w.logged = nil
			switch at := w.pickJob(t); rapid.IntRange(0, 3).Draw(t, "archiving") {
			case 0:
				recalls := m.recalls(at.task, at.job)
				for _, c := range recalls {
					m.do(c)
				}
				both(removalCommand(at.task, at.job))
				late = append(late, recalls...)
			case 1:
				for _, task := range m.due() {
					late = append(late, m.prepare(task, rapid.SampledFrom([]int{1, 100, 5000, 1 << 20}).Draw(t, "size")))
				}
			default:
				for _, c := range late {
					if rapid.Bool().Draw(t, "arrives") {
						m.do(c)
					}
				}
				late = late[len(late)/2:]
			}
		}
		for _, finally := range []func(){func() {}, func() { m.archiveAll(300) }, m.restart} {
			finally()
			want, got := allRead(plain, plain.db), allRead(m, m.reader())
			for i := range want {
				if i >= len(got) || got[i] != want[i] || len(got) != len(want) {
					t.Fatalf("line %d of %d and %d is %q, and without archives %q", i, len(got), len(want), got[min(i, len(got)-1)], want[i])
				}
			}
		}
		if tasks := m.due(); len(tasks) > 0 {
			t.Fatalf("%v are still due", tasks)
		}
	})
}

// runAll runs a new task whose jobs all commit.
func (m *member) runAll(info *Info) uint64 {
	task := m.do(submitCommand(&Submit{Info: info, Pages: plansOf(info.GetSpan()), Seal: &Seal{}})).ID
	for job := range info.GetSpan() {
		id := &api.AttemptID{Task: task, Job: job, Attempt: 1}
		m.apply(batchCommand(0, bindOp(id, 1), &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 10)}}))
	}
	m.commit()
	return task
}

func (m *member) bytesUnder(prefixes ...record.Key) (size int) {
	for _, prefix := range prefixes {
		m.check(record.Scan(m.db, prefix, prefix.End(), func(key record.Key, value []byte) (bool, error) {
			size += len(key) + len(value)
			return true, nil
		}))
	}
	return size
}

func TestAnArchivedTaskKeepsLittleMoreThanAByteForEachJob(t *testing.T) {
	m := newRuled(t)
	task := m.runAll(newInfo("ada", 3000))
	open := m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}})).ID
	if _, err := Unarchived(m.db, 0, m.now.UnixMilli()-1, func(task uint64) bool { t.Errorf("task %d is due early", task); return true }); err != nil {
		t.Fatal(err)
	}
	m.archiveAll(1 << 20)
	if size := m.bytesUnder(changingKeys(task), plansKey(task)); size > 3600 {
		t.Errorf("it keeps %d bytes", size)
	}
	if m.due(); m.q.counters.GetArchivedBelow() != open {
		t.Errorf("the next search begins at task %d", m.q.counters.GetArchivedBelow())
	}
	m.check(m.do(removalCommand(task)).Err)
	if size := m.bytesUnder(changingKeys(task), plansKey(task)); size > 0 || !slices.Equal(m.tombstones(), []string{api.TaskObjects(task)}) {
		t.Errorf("its removal leaves %d bytes, and the tombstones %v", size, m.tombstones())
	}
}

func TestAVolumeThatCannotBeReadIsNeverTakenForNothing(t *testing.T) {
	m := newRuled(t)
	task := m.runAll(newInfo("ada", 2))
	m.archiveAll(1 << 20)
	volumes, object := slices.Collect(maps.Keys(m.stores)), api.AttemptObject(&api.AttemptID{Task: task, Attempt: 1})
	clear(m.stores)
	for _, r := range []pebble.Reader{m.db, m.reader()} {
		v, err := Read(r, task)
		m.check(err)
		_, jobErr := v.Job(0)
		_, planErr := v.Plan(0)
		_, _, makerErr := Maker(r, object)
		_, recallErr := Chain{v}.Recalls([]uint32{0})
		for i, err := range []error{jobErr, planErr, makerErr, recallErr, v.Histories(nil)} {
			if !errors.Is(err, ErrArchived) || record.IsRefusal(err) {
				t.Errorf("read %d gave %v", i, err)
			}
		}
		if referred, err := Refers(r, object); !referred || err != nil || CheckKept(r, &api.File{Object: object}) != nil {
			t.Errorf("the output is given up: %v", err)
		}
		var promised []string
		unread := 0
		m.check(EachPromised(r, func(s *api.Stored) error { promised = append(promised, s.GetObject()); return nil }, func(error) { unread++ }))
		if !slices.Equal(promised, volumes) || unread != 1 {
			t.Errorf("the stores must have %v, and %d volumes are unread", promised, unread)
		}
	}
	if err := m.do(removalCommand(task, 0)).Err; !errors.Is(err, record.ErrFull) {
		t.Errorf("a removal with no recall gave %v", err)
	}
}

func TestTheRepeatOfAnArchivedHandoutDeletesNothing(t *testing.T) {
	m := newRuled(t)
	task := m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}})).ID
	m.do(&Command{Kind: &Command_AddStock{&AddStock{Region: "r0", Tasks: []*api.StockedJobs{{Task: task, Jobs: []uint32{0}}}}}})
	id := &api.AttemptID{Task: task, Attempt: 1, Handout: 1<<32 | 1}
	adopt := func() {
		m.do(batchCommand(0, &Op{Adopt: &Adopt{Run: bindOp(id, 1).GetBind(), Report: &api.Report{Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 10)}}}))
	}
	adopt()
	want := allRead(m, m.db)
	m.archiveAll(1 << 20)
	adopt()
	if got := allRead(m, m.reader()); len(m.stores) != 1 || !slices.Equal(got, want) {
		t.Errorf("with %d volumes, %v has become %v", len(m.stores), want, got)
	}
}

func TestCopiesAreStillDroppedOnceAStoppedDeliveryGoesOn(t *testing.T) {
	m, info := newRuled(t), newInfo("ada", 2)
	info.Delivery = &Delivery{Destination: "tape", Folder: "ada/out", DropCopies: true}
	task := m.runAll(info)
	if due := m.due(); len(due) > 0 {
		t.Errorf("%v are due while they are delivered", due)
	}
	deliver := func(number, job uint32) {
		m.do(&Command{Kind: &Command_Delivered{&Delivered{Advances: []*Advance{{Task: task, Number: number, ReadBack: []uint32{job}, Close: true}}}}})
	}
	deliver(1, 0)
	m.archiveAll(1 << 20)
	m.check(m.do(&Command{Kind: &Command_Export{&Export{Delivery: &Delivery{Task: task, Destination: "tape", Folder: "ada/out"}}}}).Err)
	deliver(2, 1)
	for job := range uint32(2) {
		object := api.AttemptObject(&api.AttemptID{Task: task, Job: job, Attempt: 1})
		if to, err := DroppedTo(m.reader(), object); to != "tape" || len(m.stores) != 1 || !slices.Contains(m.tombstones(), object) {
			t.Errorf("job %d is dropped to %q (%v), and the tombstones are %v", job, to, err, m.tombstones())
		}
	}
}

func TestNothingIsArchivedInALogOfRelease08(t *testing.T) {
	m := newMember(t)
	m.oldLog = true
	m.runAll(newInfo("ada", 1))
	if _, err := Unarchived(m.db, 0, math.MaxInt64, func(task uint64) bool { t.Errorf("task %d is due", task); return true }); err != nil {
		t.Fatal(err)
	}
}

func TestATaskFromTheFutureHoldsUpNoOther(t *testing.T) {
	m := newRuled(t)
	m.now = m.now.AddDate(10, 0, 0)
	m.runAll(newInfo("ada", 1))
	m.now = m.now.AddDate(-10, 0, 0)
	task := m.runAll(newInfo("ada", 1))
	var due []uint64
	_, err := Unarchived(m.db, 0, m.now.UnixMilli(), func(task uint64) bool { due = append(due, task); return true })
	if m.check(err); !slices.Equal(due, []uint64{task}) {
		t.Errorf("%v are due", due)
	}
}

func TestWhereArchivedOutputsBelongIsKnownWithoutTheirVolume(t *testing.T) {
	for _, regions := range [][]string{{""}, {"r0"}, {"r0", "", "r2"}} {
		m := newRuled(t)
		task := m.runAll(newInfo("ada", 20))
		home := func(a *api.Attempt) string { return regions[int(a.GetId().GetJob())%len(regions)] }
		for range 2 {
			c := m.prepare(task, 600)
			volume := c.GetArchiveJobs().GetVolume()
			m.check(volume.NoteHomes(m.stores[volume.GetStored().GetObject()], home))
			m.check(m.do(c).Err)
		}
		p, err := ReadProgress(m.db, task)
		m.check(err)
		for job := range uint32(20) {
			a := &api.Attempt{Id: &api.AttemptID{Task: task, Job: job, Attempt: 1}}
			got, noted, err := ArchivedHome(m.db, api.AttemptObject(a.GetId()))
			if m.check(err); noted != (job < p.GetArchived()) || noted && got != home(a) || p.GetArchived() == 20 {
				t.Errorf("with %q and %d jobs archived, job %d belongs in %q (%v)", regions, p.GetArchived(), job, got, noted)
			}
		}
	}
}

// Commands and chores ask for the states of old tasks, and have no library.
func TestWhatFailedJobsLeaveOutIsKnownWithoutTheirVolume(t *testing.T) {
	for _, size := range []int{1, 1 << 20} {
		m, info := newRuled(t), newInfo("ada", 6)
		info.MaySkip, info.Spec.Program = 5, &api.Program{Command: []string{"run", "{input}"}}
		var pager Pager
		for job, files := range []int{1, 1, 3, 2, 2, 1} {
			m.check(pager.Add(&Plan{Job: uint32(job), Files: make([]uint64, files), Sizes: make([]int64, files)}))
		}
		task := m.do(submitCommand(&Submit{Info: info, Pages: pager.Take(), Seal: &Seal{}})).ID
		for job := range info.GetSpan() {
			for attempt := uint32(1); attempt <= 3; attempt++ {
				id := &api.AttemptID{Task: task, Job: job, Attempt: attempt}
				report := &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 10)}
				if job == 2 || job == 4 {
					report = &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_FAILED, ExitCode: 1}
				}
				m.do(batchCommand(0, bindOp(id, uint64(attempt)), &Op{Report: report}))
			}
		}
		waiter := newInfo("ada", 1)
		waiter.Awaits = []uint64{task}
		waiting := m.do(submitCommand(&Submit{Info: waiter, Seal: &Seal{}})).ID
		m.archiveAll(size)
		p, err := ReadProgress(m.db, task)
		m.check(err)
		s, err := Status(m.db, task, p)
		if m.check(err); s.GetState() != Done || s.GetSkippedSteps() != 5 || p.GetArchived() != 6 {
			t.Errorf("with %d jobs archived, the status is %v", p.GetArchived(), s)
		}
		s.SkippedSteps = 0 // as if the task had failed
		for percent, want := range map[float64]bool{49: false, 50: true} {
			if got, err := NewStatuses(m.db).Tolerates(&api.TaskSpec{SkipFailedPercent: percent}, s); got != want || err != nil {
				t.Errorf("a merge that may skip %v%% takes it: %v, %v", percent, got, err)
			}
		}
		m.check(m.do(&Command{Kind: &Command_Sweep{&Sweep{TimesHolds: true, NamesHolds: true, DueHolds: []uint64{waiting}}}}).Err)
	}
}

func TestEachVolumeIsVisitedOnceInALap(t *testing.T) {
	m := newRuled(t)
	for range 5 {
		m.runAll(newInfo("ada", 2))
	}
	m.archiveAll(1)
	seen := map[string]int{}
	for from, rounds := uint64(0), 0; from > 0 || rounds == 0; rounds++ {
		var err error
		from, err = EachVolume(m.db, from, 2, func(v *Volume) { seen[v.GetStored().GetObject()]++ })
		m.check(err)
	}
	for object := range m.stores {
		if seen[object] != 1 {
			t.Errorf("%s was visited %d times", object, seen[object])
		}
	}
}

func TestAnOutputWhoseJobsRecordIsLost(t *testing.T) {
	m := newRuled(t)
	task := m.runAll(newInfo("ada", 1))
	m.archiveAll(1 << 20)
	clear(m.stores)
	v, err := Read(m.reader(), task)
	m.check(err)
	_, err = v.Job(0)
	bugtest.Shows(t, errors.Is(err, ErrArchived), "5402: nothing else says which object is the job's output", err)
}
