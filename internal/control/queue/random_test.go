package queue

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

type jobID struct {
	task uint64
	job  uint32
}

// world runs the same random commands on a leader, and on a follower that batches them otherwise and restarts.
// It knows of the queue only what results and the feed have told it.
type world struct {
	leader, follower *member
	spans            map[uint64]uint32 // of tasks that have not been removed
	uploads          uint64
	attempts         []*api.AttemptID // every one ever bound
	live             map[string]bool  // by object, as the feed has it
	waiting          map[jobID]bool   // as a dispatcher would have it
	changes          []Change
	ended            map[jobID]string // state and output when first seen ended
	commits          map[jobID]string
	logged           []*Command
}

func TestRandomHistories(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &world{
			leader: newMember(t), follower: newMember(t), spans: map[uint64]uint32{}, live: map[string]bool{},
			waiting: map[jobID]bool{}, ended: map[jobID]string{}, commits: map[jobID]string{},
		}
		w.leader.q.Follow(func(changes []Change) { w.changes = append(w.changes, changes...) })
		w.submit(t)
		for range rapid.IntRange(20, 120).Draw(t, "steps") {
			actions := []func(*rapid.T){w.submit, w.dispatch, w.dispatch, w.dispatch, w.dispatch, w.dispatch, w.control, w.retry, w.chore, w.start}
			actions[rapid.IntRange(0, len(actions)-1).Draw(t, "action")](t)
			w.follow(t)
			w.check(t)
		}
		if !bytes.Equal(w.leader.dump(), w.follower.dump()) {
			t.Fatalf("the members differ:\n%s\n%s", w.leader.dump(), w.follower.dump())
		}
	})
}

func (w *world) do(t *rapid.T, c *Command) Result {
	w.logged = append(w.logged, c)
	result, other := w.leader.do(c), w.follower.apply(c)
	if !reflect.DeepEqual(result, other) {
		t.Fatalf("%v gave %v on one member and %v on the other", c, result, other)
	}
	switch rapid.IntRange(0, 5).Draw(t, "follower") {
	case 0:
		w.follower.commit()
	case 1:
		w.follower.restart()
	}
	return result
}

func (w *world) pickJob(t *rapid.T) jobID {
	if len(w.spans) == 0 {
		return jobID{}
	}
	task := rapid.SampledFrom(slices.Sorted(maps.Keys(w.spans))).Draw(t, "task")
	// The last numbers lie past a page boundary in a large task, and one lies past the end.
	return jobID{task, w.spans[task] - rapid.Uint32Range(0, min(w.spans[task], 6)).Draw(t, "job")}
}

func (w *world) submit(t *rapid.T) {
	info := newInfo(rapid.SampledFrom([]string{"ada", "bob"}).Draw(t, "user"), rapid.SampledFrom([]uint32{1, 2, 3, 6, statePage + 2}).Draw(t, "jobs"))
	if n := rapid.Uint64Range(0, w.uploads).Draw(t, "bundle"); n > 0 {
		info.Spec.Bundle = upload(n)
	}
	info.MaySkip = rapid.Uint32Range(0, 2).Draw(t, "may skip")
	info.Spec.Program.Slices = 2
	earlier := w.pickJob(t).task
	if p, err := ReadProgress(w.leader.db, earlier); err == nil && p.GetRetryOf() == 0 && rapid.Bool().Draw(t, "awaits") {
		info.Awaits, info.Unplanned = []uint64{earlier}, info.GetSpan() == 1
	}
	c := &Submit{Info: info, Seal: &Seal{}, MaxQueued: 300}
	if rapid.Bool().Draw(t, "in parts") {
		c = &Submit{Draft: w.do(t, submitCommand(&Submit{Info: info})).ID, Seal: &Seal{}, MaxQueued: 300}
		w.chore(t)
		if c.GetDraft() == 0 {
			return
		}
	}
	if r := w.do(t, submitCommand(c)); r.Err == nil {
		w.spans[r.ID] = info.GetSpan()
	}
}

func (w *world) retry(t *rapid.T) {
	chain, err := ReadChain(w.leader.db, w.pickJob(t).task)
	if err != nil || chain[0].Info.GetRetryOf() != 0 {
		return
	}
	info, absent := newInfo(chain[0].Info.GetUser(), 0), Bits{}
	info.RetryOf, info.EarlierRetries = chain[0].ID, uint32(len(chain)-1)
	info.MaySkip, info.Spec.Program.Slices = chain[0].Info.GetMaySkip(), 2
	states, seal := rapid.SampledFrom([][]string{{Failed}, {Failed, Cancelled}, {Failed, Held, Running, Queued}}).Draw(t, "states"), &Seal{}
	w.leader.check(chain.Each(0, "", func(v *View, job uint32) (bool, error) {
		state, err := v.State(job)
		if !slices.Contains(states, state) {
			return true, err
		}
		for ; info.Span < job; info.Span++ {
			absent.Add(info.Span)
		}
		info.Span, info.Total = job+1, info.Total+1
		if state != Failed {
			info.RerunsCancelled++
		}
		if state != Failed && state != Cancelled {
			info.TakesOver++
		}
		if state == Held {
			(*Bits)(&seal.Held).Add(job)
		}
		if len(v.Info.GetAwaits()) > 0 {
			info.Awaits, info.Unplanned = v.Info.GetAwaits(), v.Info.GetUnplanned()
		}
		return true, nil
	}))
	if rapid.Bool().Draw(t, "overtaken by events") {
		w.dispatch(t)
	}
	seal.Absent, info.Sparse = absent, len(absent) > 0 && rapid.Bool().Draw(t, "sparse")
	if info.GetTotal() == 0 {
		return
	}
	if r := w.do(t, submitCommand(&Submit{Info: info, Seal: seal})); r.Err == nil {
		w.spans[r.ID] = info.GetSpan()
	}
}

// start may come at any time, and twice: whether the awaited tasks are done is the leader's to judge.
func (w *world) start(t *rapid.T) {
	v, err := Read(w.leader.db, w.pickJob(t).task)
	if err != nil {
		return
	}
	c := &Start{Task: v.ID, First: true, Seal: &Seal{}, MaxQueued: 300}
	if v.Info.GetUnplanned() && v.Progress.GetBlocked() > 0 {
		jobs := rapid.SampledFrom([]uint32{0, 1, 3, statePage + 2}).Draw(t, "jobs")
		c.Info = v.Info
		if jobs == 0 {
			c = &Start{Task: v.ID, Failure: "no output matches"}
		} else {
			c.Info.Span, c.Info.Total, c.Info.Unplanned = jobs, jobs, false
		}
	}
	if w.do(t, &Command{Kind: &Command_Start{c}}).Err == nil && c.GetInfo() != nil {
		w.spans[v.ID] = c.GetInfo().GetSpan()
	}
}

func (w *world) dispatch(t *rapid.T) {
	var ops []*Op
	for range rapid.IntRange(1, 6).Draw(t, "ops") {
		at := w.pickJob(t)
		id := &api.AttemptID{Task: at.task, Job: at.job, Attempt: rapid.Uint32Range(0, 3).Draw(t, "attempt")}
		kind := rapid.IntRange(0, 11).Draw(t, "kind")
		if v, err := Read(w.leader.db, at.task); err == nil && kind < 3 {
			if job, err := v.Job(at.job); err == nil {
				id.Attempt = job.NextAttempt
			}
		} else if n := len(w.attempts); n > 0 && kind > 3 {
			id = w.attempts[n-1-rapid.IntRange(0, min(n-1, 8)).Draw(t, "recent")]
		}
		switch {
		case kind <= 3:
			ops = append(ops, bindOp(id, rapid.Uint64Range(0, 2).Draw(t, "pilot")))
		case kind > 9:
			ops = append(ops, raceOp(id, id.GetAttempt()+rapid.Uint32Range(0, 3).Draw(t, "later")))
		case kind <= 5:
			r := &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 10)}
			for step := range rapid.SampledFrom([]uint32{0, 0, 1, 2}).Draw(t, "skipped") {
				r.Skipped = append(r.Skipped, &api.Skipped{Step: step, EndStep: step + 1})
			}
			ops = append(ops, &Op{Report: r})
		case kind <= 8:
			r := &api.Report{Id: id, Outcome: api.Outcome(rapid.Int32Range(0, 11).Draw(t, "outcome"))}
			if rapid.Bool().Draw(t, "logs") {
				r.Stored = stored(id, 1)
			}
			ops = append(ops, &Op{Report: r})
		default:
			ops = append(ops, &Op{Undo: id})
		}
	}
	for i, verdict := range w.do(t, batchCommand(rapid.SampledFrom([]int64{0, 0, 30}).Draw(t, "quota"), ops...)).Verdicts {
		if id := ops[i].GetBind().GetAttempt().GetId(); id != nil && verdict == Accepted {
			if slices.ContainsFunc(w.attempts, func(old *api.AttemptID) bool { return api.AttemptObject(old) == api.AttemptObject(id) }) {
				t.Fatalf("attempt %v was bound twice", id)
			}
			w.attempts = append(w.attempts, id)
		}
		if r := ops[i].GetReport(); r.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED && r.GetStored() != nil && verdict == Accepted {
			at := jobID{r.GetId().GetTask(), r.GetId().GetJob()}
			if len(r.GetSkipped()) > 0 && !w.committedBy(r) { // it left out too much
				continue
			}
			if first := w.commits[at]; first != "" && first != r.GetStored().GetObject() {
				t.Fatalf("job %v committed both %s and %s", at, first, r.GetStored().GetObject())
			}
			w.commits[at] = r.GetStored().GetObject()
		}
	}
}

func (w *world) committedBy(r *api.Report) bool {
	v, err := Read(w.leader.reader(), r.GetId().GetTask())
	w.leader.check(err)
	job, err := v.Job(r.GetId().GetJob())
	w.leader.check(err)
	return job.Output().GetObject() == r.GetStored().GetObject()
}

func (w *world) control(t *rapid.T) {
	at := w.pickJob(t)
	c := &Control{Action: Control_Action(rapid.Int32Range(1, 4).Draw(t, "control")), Task: at.task, By: "ada"}
	if c.GetAction() != Control_ACTION_REMOVE && rapid.Bool().Draw(t, "one job") {
		c.Jobs = []uint32{at.job}
	}
	p, _ := ReadProgress(w.leader.db, at.task)
	if w.do(t, &Command{Kind: &Command_Control{c}}).Err == nil && c.GetAction() == Control_ACTION_REMOVE {
		for _, id := range append(p.GetRetries(), at.task) {
			delete(w.spans, id)
		}
	}
}

func (w *world) chore(t *rapid.T) {
	switch rapid.IntRange(0, 7).Draw(t, "chore") {
	case 0, 1:
		if r := w.do(t, &Command{Kind: &Command_Reserve{&Reserve{User: "ada", Size: 1000}}}); r.ID == w.uploads+1 {
			w.uploads++
		}
	case 2:
		w.do(t, &Command{Kind: &Command_Restored{&Restored{}}})
	default:
		elapsed := time.Duration(rapid.IntRange(0, 100).Draw(t, "hours")) * time.Hour
		w.leader.now, w.follower.now = w.leader.now.Add(elapsed), w.follower.now.Add(elapsed)
		w.do(t, sweepCommand(elapsed))
	}
}

// follow obeys the feed as its documentation tells a dispatcher to.
func (w *world) follow(t *rapid.T) {
	for _, c := range w.changes {
		at, object := jobID{c.Task.ID, c.Job}, api.AttemptObject(c.Run.GetAttempt().GetId())
		switch c.Kind {
		case TaskRunnable, TaskStopped, TaskEnded:
			maps.DeleteFunc(w.waiting, func(id jobID, _ bool) bool { return id.task == at.task })
			for from, more := uint32(0), c.Kind == TaskRunnable; more; {
				jobs, next, err := Window(w.leader.db, at.task, from, 100)
				w.leader.check(err)
				for _, job := range jobs {
					w.waiting[jobID{at.task, job.Number}] = true
				}
				from, more = next, len(jobs) == 100
			}
		case JobWaiting:
			w.waiting[at] = true
		case JobWithdrawn:
			delete(w.waiting, at)
		case AttemptBound:
			delete(w.waiting, at)
			w.live[object] = true
		case AttemptEnded:
			if !w.live[object] {
				t.Fatalf("%s ended without being live", object)
			}
			delete(w.live, object)
		}
	}
	w.changes = nil
}

// check compares the disk with what the world has been told.
func (w *world) check(t *rapid.T) {
	m, tombstones := w.leader, w.leader.tombstones()
	keep := func(object string) {
		if slices.ContainsFunc(tombstones, func(prefix string) bool { return strings.HasPrefix(object, prefix) }) {
			t.Fatalf("%s is tombstoned, and still needed", object)
		}
	}
	var unended uint64
	var depth Depth
	waiting, live, owed := map[jobID]bool{}, map[string]bool{}, map[string]int64{}
	for task := range w.spans {
		v, err := Read(m.db, task)
		m.check(err)
		if bundle := v.Info.GetSpec().GetBundle(); bundle != nil {
			keep(bundle.GetStored().GetObject())
		}
		counts := map[string]uint32{}
		m.check(Chain{v}.Each(0, "", func(_ *View, number uint32) (bool, error) {
			job, err := v.Job(number)
			m.check(err)
			at := jobID{task, number}
			counts[job.State]++
			if job.Waiting {
				waiting[at] = true
			}
			for _, run := range job.Earlier {
				a := run.GetAttempt()
				owed[v.Info.GetUser()] += a.GetStored().GetSize()
				if run.Live() || a.GetStored() != nil {
					keep(api.AttemptObject(a.GetId()))
				}
				if run.Live() {
					live[api.AttemptObject(a.GetId())] = true
				}
			}
			w.checkJob(t, at, job)
			return true, nil
		}))
		p := v.Progress
		if got, want := []uint32{p.GetWaiting() + p.GetBlocked(), p.GetRunning(), p.GetHeld(), p.GetCommitted(), p.GetFailed(), p.GetCancelled()},
			[]uint32{counts[Queued], counts[Running], counts[Held], counts[Committed], counts[Failed], counts[Cancelled]}; !slices.Equal(got, want) {
			t.Fatalf("task %d counts %v, and its jobs are %v", task, got, want)
		}
		unended += uint64(p.unended())
		depth.replace(new(Depth), p.depth())
		if p.GetRetryOf() == 0 {
			w.checkChain(t, task)
		}
	}
	if counted, _ := m.q.Depth(); counted != depth {
		t.Fatalf("the disk has %+v, and the running count is %+v", depth, counted)
	}
	if !maps.Equal(waiting, w.waiting) || !maps.Equal(live, w.live) || unended != m.q.Unended() {
		t.Fatalf("the disk has waiting %v, live %v and %d unended; the feed %v, %v and %d", waiting, live, unended, w.waiting, w.live, m.q.Unended())
	}
	m.check(record.Each(m.db, record.Key("qr"), record.Key("qs"), func(_ record.Key, r *Reservation) (bool, error) {
		if !r.GetGroupAlone() {
			owed[r.GetUser()] += r.GetSize()
		}
		return true, nil
	}))
	for _, name := range []string{"ada", "bob"} {
		if u := m.q.user(name); u.account.GetStoredBytes() != owed[name] {
			t.Fatalf("%s is charged %d bytes, and stores %d", name, u.account.GetStoredBytes(), owed[name])
		}
	}
}

// checkChain demands that a job can commit in only one of a task and its retries, and that their status adds up.
func (w *world) checkChain(t *rapid.T, task uint64) {
	chain, err := ReadChain(w.leader.db, task)
	w.leader.check(err)
	counts, skipped := map[string]uint32{}, uint32(0)
	w.leader.check(chain.Each(0, "", func(last *View, job uint32) (bool, error) {
		for _, v := range chain {
			state, err := v.State(job)
			w.leader.check(err)
			if v == last {
				counts[state]++
			} else if state != "" && state != Failed && state != Cancelled {
				t.Fatalf("job %d is %s in task %d, and counts in task %d", job, state, v.ID, last.ID)
			}
		}
		counts[""]++
		return true, nil
	}))
	for _, v := range chain {
		skipped += v.Progress.GetSkipped()
	}
	s, err := Status(w.leader.db, task, chain[0].Progress)
	w.leader.check(err)
	got := []uint32{s.GetTotal(), s.GetQueued() + s.GetHeld(), s.GetRunning(), s.GetCommitted(), s.GetFailed(), s.GetCancelled()}
	if want := []uint32{counts[""], counts[Queued] + counts[Held], counts[Running], counts[Committed], counts[Failed], counts[Cancelled]}; !slices.Equal(got, want) {
		t.Fatalf("task %d has the status %v, and its jobs are %v", task, got, want)
	}
	lost, allowed := skipped+2*counts[Failed], chain[0].Info.GetMaySkip()
	if skipped > allowed || (s.GetState() == Done) != (counts[Committed] > 0 && counts[Committed]+counts[Failed] == counts[""] && lost <= allowed) {
		t.Fatalf("task %d is %s, with %d steps skipped and %d lost of %d allowed", task, s.GetState(), skipped, lost, allowed)
	}
}

func (w *world) checkJob(t *rapid.T, at jobID, job *Job) {
	if job.Output().GetObject() != w.commits[at] || (job.State == Committed) != (w.commits[at] != "") {
		t.Fatalf("job %v is %s with output %v, and the accepted commit is %q", at, job.State, job.Output(), w.commits[at])
	}
	if n := len(slices.DeleteFunc(slices.Clone(job.Earlier), func(r *Run) bool { return !r.Live() })); n > MaxRivals || (n > 0) != (job.State == Running) {
		t.Fatalf("job %v is %s with %d live attempts", at, job.State, n)
	}
	checkRaces(t, job)
	if job.State == Queued || job.State == Running || job.State == Held {
		if w.ended[at] != "" {
			t.Fatalf("job %v had ended, and is now %s", at, job.State)
		}
		return
	}
	now := fmt.Sprint(job.State, job.Reason, job.Earlier)
	if first := w.ended[at]; first != "" && first != now || job.State != Committed && job.Reason == "" {
		t.Fatalf("job %v ended as %s, and is now %s", at, first, now)
	}
	w.ended[at] = now
}
