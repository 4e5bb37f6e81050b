package schedule

import (
	"cmp"
	"slices"

	"example.org/tess/internal/control/schedule/forecast"
)

const (
	// The window holds defaultWindow jobs, or windowPerCore for each core, up to maxWindow.
	defaultWindow = 30_000
	windowPerCore = 4
	// It is also full when its jobs have inputsPerJob times that many inputs.
	inputsPerJob = 12
	maxWindow    = 1_000_000
	// chunk is the number of jobs read at once, and chunksPerFill bounds the time of one Match.
	chunk         = 32
	chunksPerFill = 16
)

// A jobNumber names a job with all its pieces.
type jobNumber struct {
	task uint64
	job  uint32
}

func numberOf(id JobID) jobNumber { return jobNumber{id.Task, id.Job} }

// OpenTask makes a task's waiting jobs eligible.
func (s *Scheduler) OpenTask(t Task) {
	if s.tasks[t.ID] != nil {
		return
	}
	tk := &task{Task: t, user: s.state.user(t.User, t.Group)}
	tk.user.tasks++
	if tk.user.tasks == 1 {
		s.state.members[t.Group]++
		s.state.reweigh(tk.user)
	}
	s.tasks[t.ID] = tk
	s.state.postpone(s.state.feed(tk.user, t.Needs), span{task: tk, from: 0, to: t.Jobs})
}

// CloseTask forgets a task's waiting jobs. Its running attempts keep their pilots until they end.
func (s *Scheduler) CloseTask(id uint64) {
	t := s.tasks[id]
	if t == nil {
		return
	}
	for len(t.jobs) > 0 {
		s.drop(t.jobs[len(t.jobs)-1])
	}
	for _, f := range t.feeds {
		f.spans = slices.DeleteFunc(f.spans, func(sp span) bool {
			if sp.task == t {
				f.outside -= int(sp.to - sp.from)
			}
			return sp.task == t
		})
		s.state.requeue(f)
	}
	t.user.tasks--
	delete(s.tasks, id)
}

// Offer puts a unit that waits again straight into the window, in place of any older records of its steps.
func (s *Scheduler) Offer(spec Job) {
	if t := s.tasks[spec.ID.Task]; t != nil && s.runs[spec.ID] == nil {
		s.withdraw(spec.ID.JobID, func(j *job) bool { return overlaps(j, spec) })
		s.admit(s.newJob(t, spec))
	}
}

func overlaps(j *job, spec Job) bool {
	return j.id.Piece == spec.ID.Piece || j.id.Piece < spec.End && spec.ID.Piece < j.end
}

// Withdraw forgets a unit that no longer waits.
func (s *Scheduler) Withdraw(id JobID) {
	s.withdraw(id, func(j *job) bool { return j.id.Piece == id.Piece })
}

// WithdrawJob forgets all of a job's units that wait.
func (s *Scheduler) WithdrawJob(task uint64, number uint32) {
	s.withdraw(JobID{Task: task, Job: number}, func(*job) bool { return true })
}

func (s *Scheduler) withdraw(id JobID, which func(*job) bool) {
	for j := s.find(id, which); j != nil; j = s.find(id, which) {
		s.drop(j)
	}
}

// find returns one of a job's units in the window that passes a test, or nil.
func (s *Scheduler) find(id JobID, test func(*job) bool) *job {
	j := s.jobs[numberOf(id)]
	for j != nil && !test(j) {
		j = j.sibling
	}
	return j
}

// fill tops the window up from the feeds that have least in it, and reports whether more is to come.
func (s *Scheduler) fill() (more bool) {
	limit := max(s.state.cfg.Window, min(windowPerCore*s.state.cores, maxWindow))
	full := func() bool { return len(s.state.window) >= limit || s.inputs >= inputsPerJob*limit }
	for range chunksPerFill {
		if len(s.state.feeds) == 0 {
			return false
		}
		f, n := s.state.feeds[0], uint32(chunk)
		if full() {
			if !f.pressing() {
				return false
			}
			n = feedFloor
		}
		sp := f.spans[0]
		sp.to = min(sp.to, sp.from+n)
		f.spans[0].from = sp.to
		if sp.to == f.spans[0].to {
			f.spans = f.spans[1:]
		}
		f.outside -= int(sp.to - sp.from)
		s.state.requeue(f)
		for _, j := range s.state.source.Waiting(sp.task.ID, sp.from, sp.to) {
			if s.runs[j.ID] != nil || s.find(j.ID.JobID, func(o *job) bool { return overlaps(o, j) }) != nil {
				continue
			}
			own := s.state.feed(f.user, j.Needs)
			crowded := (own != f || s.inputs >= inputsPerJob*limit) && full() && own.windowed >= feedFloor
			if crowded || len(own.class.shapes) == 0 {
				s.state.postpone(own, span{task: sp.task, from: j.ID.Job, to: j.ID.Job + 1})
			} else {
				s.admit(s.newJob(sp.task, j))
			}
		}
	}
	return true
}

// newJob makes the record of a unit. Steps that are saved count for nothing, and nor do their inputs.
func (s *Scheduler) newJob(t *task, spec Job) *job {
	g, piece := s.state, spec.ID.Piece > 0 || spec.End < spec.Steps
	if piece && !slices.Contains(spec.Needs.Tags, piecesTag) {
		spec.Needs.Tags = append(slices.Clip(spec.Needs.Tags), piecesTag)
	}
	f := g.feed(t.user, spec.Needs)
	g.serial++
	j := &job{
		id: spec.ID, serial: g.serial, task: t, feed: f, class: f.class, entered: g.now, inputs: make([]input, len(spec.Inputs)),
		need:  size{cores: f.class.cores, memory: spec.Needs.Memory, disk: spec.Needs.Disk, time: spec.Needs.Time},
		steps: steps{next: spec.ID.Piece, end: spec.End, all: spec.Steps, cutFrom: max(spec.CutFrom, spec.Next+1, spec.ID.Piece+1), share: 1, room: spec.Room},
		done:  spec.Done, avoid: spec.Avoid, saves: spec.Saves, earlier: int32(spec.Interrupted), preempted: int32(spec.Preempted),
	}
	if !g.cfg.Pieces || !g.planned() {
		j.cutFrom = j.end
	}
	for i, in := range spec.Inputs {
		j.inputs[i] = input{file: g.file(in.File), first: in.First, end: in.End}
		j.inputs[i].file.size = in.Size
		j.bytes += in.Size
	}
	j.features = forecast.Job{Estimate: spec.Estimate, Bytes: j.bytes, Cores: j.need.cores}
	if piece {
		j.share = float32(spec.Share)
		if len(j.inputs) > 0 && spec.Share > 0 {
			j.features.Bytes = int64(j.bytesOf(j.next, j.end) / spec.Share)
		}
	}
	if spec.Steps > 1 && spec.Next > j.next {
		s.narrow(j, min(spec.Next, j.end), j.end)
		j.done = 0
	}
	if spec.Resume != "" {
		j.resume = g.region(spec.Resume)
	}
	s.matcher.label(j)
	g.estimate(j)
	return j
}

// narrow leaves j, which is not in the window, with the share and the inputs of the steps from next up to end.
func (s *Scheduler) narrow(j *job, next, end uint32) {
	j.share, j.next, j.end = j.share*float32(j.part(next, end)), next, end
	j.inputs = slices.DeleteFunc(j.inputs, func(in input) bool {
		unread := in.end <= next || in.first >= end
		if unread {
			j.bytes -= in.file.size
		}
		return unread
	})
}

func (s *Scheduler) countWaiting(j *job, sign int) {
	s.state.count(j, sign)
	s.inputs += sign * len(j.inputs)
	s.state.work += float64(sign) * j.work()
	j.task.user.waiting += float64(sign) * j.work()
}

// admit puts a job in the window. It is posted once it has been greeted, at the next Match.
func (s *Scheduler) admit(j *job) {
	g, t, number := s.state, j.task, numberOf(j.id.JobID)
	j.waiting, j.inWindow, j.inTask = true, int32(len(g.window)), int32(len(t.jobs))
	g.window, t.jobs = append(g.window, j), append(t.jobs, j)
	j.sibling, s.jobs[number] = s.jobs[number], j
	j.feed.windowed++
	g.requeue(j.feed)
	g.index(j)
	s.countWaiting(j, 1)
	if g.counted == 1 {
		g.length = float64(j.whole)
	}
	s.startHoming(j)
	if !j.express {
		s.matcher.considerExpress(j)
	}
	s.stager.admitted(j)
}

// drop takes a job out of the window.
func (s *Scheduler) drop(j *job) {
	g, t, number := s.state, j.task, numberOf(j.id.JobID)
	g.unreserve(j)
	j.unpost()
	s.stager.dropped(j)
	s.countWaiting(j, -1)
	g.unindex(j)
	j.homing, j.waiting = false, false

	last := g.window[len(g.window)-1]
	g.window[j.inWindow], last.inWindow = last, j.inWindow
	g.window = slices.Delete(g.window, len(g.window)-1, len(g.window))

	last = t.jobs[len(t.jobs)-1]
	t.jobs[j.inTask], last.inTask = last, j.inTask
	t.jobs = slices.Delete(t.jobs, len(t.jobs)-1, len(t.jobs))

	switch before := s.find(j.id.JobID, func(o *job) bool { return o.sibling == j }); {
	case before != nil:
		before.sibling = j.sibling
	case j.sibling != nil:
		s.jobs[number] = j.sibling
	default:
		delete(s.jobs, number)
	}
	j.sibling = nil
	j.feed.windowed--
	g.requeue(j.feed)
}

// homing is a job's wait for a slot in the region that holds its checkpoint or its parts. After it those may follow the job over a link.
type homing struct {
	job   *job
	until float64
}

func (s *Scheduler) startHoming(j *job) {
	j.homing = j.resume != nil && j.class.fitsIn(j.resume)
	if !j.homing {
		return
	}
	h := homing{j, s.state.now + s.state.cfg.Lease/60}
	if j.merge() { // its parts may be large
		h.until += max(s.state.cfg.Lease, s.state.length) / 4
	}
	at, _ := slices.BinarySearchFunc(s.homing, h.until, func(o homing, until float64) int { return cmp.Or(cmp.Compare(o.until, until), -1) })
	s.homing = slices.Insert(s.homing, at, h)
}

func (s *Scheduler) endHoming() {
	for len(s.homing) > 0 && s.homing[0].until <= s.state.now {
		if j := s.homing[0].job; j.homing {
			j.homing = false
			s.matcher.place(j)
		}
		s.homing[0] = homing{}
		s.homing = s.homing[1:]
	}
}
