package queue

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

func TestPlansReadBackInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const jobs = 200
		m, pager, want := newMember(t), Pager{}, make([]*Plan, jobs)
		var pages []*Page
		for job := range uint32(jobs) {
			want[job] = &Plan{Job: job}
			if size := rapid.SampledFrom([]int{0, 0, 10, 500, 2 * pageSize}).Draw(t, "size"); size > 0 {
				want[job].Args = []string{strings.Repeat("x", size+int(job))}
			}
			m.check(pager.Add(want[job]))
			if job%70 == 0 {
				pages = append(pages, pager.Take()...)
			}
		}
		v, err := Read(m.db, m.do(submitCommand(&Submit{Info: newInfo("ada", jobs), Pages: append(pages, pager.Take()...), Seal: &Seal{}})).ID)
		m.check(err)
		for _, job := range rapid.SliceOfN(rapid.Uint32Range(0, jobs-1), 50, 50).Draw(t, "reads") {
			for _, job := range []uint32{job, job, min(job+1, jobs-1)} {
				if got, err := v.Plan(job); err != nil || !proto.Equal(got, want[job]) {
					t.Fatalf("job %d: got %.60v, %v", job, got, err)
				}
			}
		}
	})
}

func TestSeekAgreesWithALookAtEveryJob(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, jobs := newMember(t), rapid.Uint32Range(1, 5*statePage).Draw(t, "jobs")
		id := m.do(submitCommand(&Submit{Info: newInfo("ada", jobs), Seal: &Seal{}})).ID
		for range rapid.IntRange(0, 5).Draw(t, "changes") {
			c := &Control{Action: Control_Action(rapid.Int32Range(1, 3).Draw(t, "action")), Task: id}
			for job, n := rapid.Uint32Range(0, jobs).Draw(t, "first"), rapid.IntRange(0, 600).Draw(t, "n"); n > 0; job, n = job+1, n-1 {
				c.Jobs = append(c.Jobs, job)
			}
			m.do(&Command{Kind: &Command_Control{c}})
		}
		chain, err := ReadChain(m.db, id)
		m.check(err)
		for _, state := range []string{"", Queued, Held, Cancelled, Running} {
			from := rapid.Uint32Range(0, jobs).Draw(t, "from")
			var got, want []uint32
			m.check(chain.Each(from, state, func(_ *View, job uint32) (bool, error) { got = append(got, job); return true, nil }))
			for job := from; job < jobs; job++ {
				if is, _ := chain[0].State(job); is == state || state == "" {
					want = append(want, job)
				}
			}
			if !slices.Equal(got, want) {
				t.Fatalf("%q from %d: got %v, want %v", state, from, got, want)
			}
		}
	})
}

func TestFollowingInMidBatchWaitsForTheDatabase(t *testing.T) {
	m := newMember(t)
	m.apply(submitCommand(&Submit{Info: newInfo("ada", 3), Seal: &Seal{}}))
	var readable []int
	m.q.Follow(func(changes []Change) {
		for _, c := range changes {
			jobs, _, err := Window(m.db, c.Task.ID, 0, 10)
			m.check(err)
			readable = append(readable, len(jobs))
		}
	})
	m.apply(submitCommand(&Submit{Info: newInfo("ada", 2), Seal: &Seal{}}))
	m.commit()
	if !slices.Equal(readable, []int{3, 2}) {
		t.Fatalf("the follower could read %v jobs of the tasks that it heard of, want each task once and whole", readable)
	}
}

func TestOverrideKeepsTheTagsThatSoftwareNeeds(t *testing.T) {
	base := &api.Needs{Tags: []string{"gpu", "apptainer", "cvmfs=sft.cern.ch", "arch=amd64"}, Resources: &api.Resources{Cores: 2, MemoryBytes: 5}}
	got := Override(base, &api.Needs{Tags: []string{"big", "arch=arm64", "apptainer"}, Resources: &api.Resources{MemoryBytes: 9}})
	want := &api.Needs{Tags: []string{"cvmfs=sft.cern.ch", "big", "arch=arm64", "apptainer"}, Resources: &api.Resources{Cores: 2, MemoryBytes: 9}}
	if !proto.Equal(got, want) || len(base.GetTags()) != 4 {
		t.Fatalf("got %v from %v, want %v", got, base, want)
	}
}

func TestVisitsAreKeptForAYearOfWork(t *testing.T) {
	m := newMember(t)
	task := m.do(submitCommand(&Submit{Info: newInfo("ada", 100), Seal: &Seal{}})).ID
	for job := range uint32(visitWeeks + 3) {
		id := &api.AttemptID{Task: task, Job: job, Attempt: 1}
		m.do(batchCommand(0, bindOp(id, 1), &Op{Undo: id}))
		m.now = m.now.AddDate(0, 0, 7*int(1+job%2*100))
	}
	visits, err := Visits(m.db, &api.VisitsRequest{Site: "s0", Host: "p1", ToMs: m.now.UnixMilli()}, 1000)
	if err != nil || len(visits) != visitWeeks || visits[0].GetId().GetJob() != 3 {
		t.Fatalf("got %v, %v; want those of the last %d weeks that had any", visits, err, visitWeeks)
	}
}

func TestUnknownFormatsAreRefused(t *testing.T) {
	m := newMember(t)
	cmd, err := proto.Marshal(&Command{Version: formatPast09 + 1, Kind: &Command_Restored{&Restored{}}})
	m.check(err)
	if _, err := m.q.Apply(nil, m.now, cmd); err == nil || !strings.Contains(err.Error(), "upgrade tess") {
		t.Errorf("a newer command gave %v", err)
	}
	counters, err := proto.Marshal(&Counters{Version: formatPast09 + 1})
	m.check(err)
	m.check(m.db.Set(countersKey(), counters, nil))
	if err := New().Restore(m.db); err == nil || !strings.Contains(err.Error(), "upgrade tess") {
		t.Errorf("a newer disk gave %v", err)
	}
}

func TestReleasesBefore09StopAtEveryCommandAndRefuseTheRecords(t *testing.T) {
	m := newMember(t)
	c, logged, counters := submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}}), &Command{}, &Counters{}
	cmd, err := Encode(c)
	m.check(err)
	m.check(proto.Unmarshal(cmd, logged))
	m.check(m.do(c).Err)
	_, err = record.Get(m.db, countersKey(), counters)
	if m.check(err); logged.GetVersion() != formatPast08 || counters.GetVersion() != formatPast08 {
		t.Errorf("the command has format %d, and the records %d", logged.GetVersion(), counters.GetVersion())
	}
}

func TestAFullHistoryKeepsTheAttemptThatMayHoldTheNewestSave(t *testing.T) {
	m := newMember(t)
	task := m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}})).ID
	const silent = maxRuns
	for attempt := uint32(1); attempt <= silent+1; attempt++ {
		id := &api.AttemptID{Task: task, Attempt: attempt}
		end := &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_RECLAIMED, Usage: &api.Usage{Saves: 1, SavedS: float64(attempt)}}
		if attempt == silent {
			end = &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_LOST}
		}
		m.do(batchCommand(0, bindOp(id, 1), &Op{Report: end}))
	}
	v, err := Read(m.db, task)
	if err != nil {
		t.Fatal(err)
	}
	if job, err := v.Job(0); err != nil || len(job.Earlier) != maxRuns || job.History.index(&api.AttemptID{Attempt: silent}) < 0 {
		t.Fatalf("the history is %v, %v", job.History, err)
	}
}
