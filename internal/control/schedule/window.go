package schedule

import (
	"container/heap"
	"slices"
)

// Task is a task whose jobs may run.
type Task struct {
	ID          uint64
	User, Group string
	Jobs        uint32
	Needs       Needs // what every one of its jobs needs at least
	Streams     bool  // its jobs read only what they ask for
	Submitted   float64
}

// Job is a job that waits for its next attempt.
type Job struct {
	ID       AttemptID
	Needs    Needs
	Estimate float64 // the user's idea of its run time; 0 is unknown
	Saves    bool    // a reclaim costs it one save at most
	Inputs   []Input
	Resume   string  // the region that may hold its checkpoint
	Done     float64 // run time that the checkpoint covers
	Avoid    []Place // where it failed
	// Displaced counts the earlier attempts that were stopped on purpose.
	Displaced int
	// Interrupted counts all the earlier attempts, those included.
	Interrupted int

	// The unit is steps ID.Piece to End-1 of the job's Steps. A merge has none, and begins at Steps.
	End, Steps uint32
	Next       uint32  // the first step that is not known to be saved
	CutFrom    uint32  // the first step at which it may be cut
	Share      float64 // its part of the job. Estimate is the whole job's, and Done the unit's.
	Room       int64   // the part of Needs.Disk that is for Inputs
}

// Place names a pilot and its machine.
type Place struct{ Host, Pilot string }

// Input is a file that a job reads.
type Input struct {
	File       uint64
	Size       int64
	First, End uint32 // the steps that read it
}

// Source is the queue, as the Scheduler reads it.
type Source interface {
	// Waiting returns the waiting jobs among a task's numbers from to to-1.
	Waiting(task uint64, from, to uint32) []Job
	// Origin names the origin that a file comes from, or is empty if several have it.
	Origin(file uint64) string
	// Owner names the cache of a region that would fetch a file.
	Owner(file uint64, region string) string
}

const (
	// The window holds defaultWindow jobs, or windowPerCore for each core, up to maxWindow.
	defaultWindow = 30_000
	windowPerCore = 3
	maxWindow     = 1_000_000
	// Even a full window takes feedFloor jobs of each user and class, so no user hides another's work.
	feedFloor = 8
	// chunk is the number of jobs read at once, and chunksPerFill bounds the time of one Match.
	chunk         = 32
	chunksPerFill = 16
	// A task of at most smallTask jobs goes before its user's larger ones.
	smallTask = 20
)

type task struct {
	Task
	user      *user
	jobs      []*job  // those in the window
	feeds     []*feed // that may hold its spans
	ran       float64 // total run time of its finished jobs
	appetite  appetite
	scout     *job // goes early, so that the length of the others is known
	started   bool
	startedAt float64
	finished  int
	begun     int     // attempts
	misses    float64 // squares of the logarithms of its run times over what was expected
	foretold  float64 // what estimates said of the same jobs
}

func (t *task) small() bool { return t.Jobs <= smallTask }

type job struct {
	id        AttemptID
	serial    uint64
	task      *task
	feed      *feed
	class     *class // the feed's, or its steady variant
	need      size
	estimate  float64
	done      float64
	end       uint32
	inputs    []input
	bytes     int64
	spots     []spot  // by region
	resume    *region // where its checkpoint is
	homing    bool    // only that region may take it yet
	avoid     []Place
	guessed   bool // need.time is what it is expected to take, and not its user's limit
	saves     bool
	displaced int
	entered   float64
	reserved  *pilot // which is draining for it
	ranIn     *region
	lacked    int64 // bytes, there, when it started
	prospect
	inWindow int32
	inTask   int32
}

// A feed is one user's jobs of one class. Those outside the window cost only their spans.
type feed struct {
	user     *user
	class    *class
	spans    []span
	outside  int
	counted  int // in Scheduler.outside
	windowed int
	pos      int // in Scheduler.feeds, or -1
}

type span struct {
	task     *task
	from, to uint32
}

// OpenTask makes a task's waiting jobs eligible.
func (s *Scheduler) OpenTask(t Task) {
	if s.tasks[t.ID] != nil {
		return
	}
	tk := &task{Task: t, user: s.user(t.User, t.Group)}
	if tk.user.tasks++; tk.user.tasks == 1 {
		s.members[t.Group]++
		s.reweigh(tk.user)
	}
	s.tasks[t.ID] = tk
	s.postpone(s.feed(tk.user, t.Needs), span{tk, 0, t.Jobs})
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
		s.requeue(f)
	}
	t.user.tasks--
	delete(s.tasks, id)
}

// Offer puts a job that waits again straight into the window, in place of any older record of it.
func (s *Scheduler) Offer(j Job) {
	if t := s.tasks[j.ID.Task]; t != nil && s.runs[j.ID] == nil {
		s.Withdraw(j.ID.JobID)
		s.admit(t, s.feed(t.user, j.Needs), j)
	}
}

// Withdraw forgets a job that no longer waits.
func (s *Scheduler) Withdraw(id JobID) {
	if j := s.jobs[id]; j != nil {
		s.drop(j)
	}
}

func (s *Scheduler) feed(u *user, n Needs) *feed {
	c := s.class(n.Cores, n.Memory, n.Tags, false)
	f := u.feeds[c]
	if f == nil {
		f = &feed{user: u, class: c, pos: -1}
		u.feeds[c] = f
		c.feeds = append(c.feeds, f)
	}
	return f
}

// postpone leaves jobs outside the window until f's turn comes.
func (s *Scheduler) postpone(f *feed, sp span) {
	if !slices.Contains(sp.task.feeds, f) {
		sp.task.feeds = append(sp.task.feeds, f)
	}
	switch last := len(f.spans) - 1; {
	case last >= 0 && f.spans[last].task == sp.task && f.spans[last].to == sp.from:
		f.spans[last].to = sp.to
	case sp.task.small():
		at := slices.IndexFunc(f.spans, func(o span) bool { return !o.task.small() })
		if at < 0 {
			at = len(f.spans)
		}
		f.spans = slices.Insert(f.spans, at, sp)
	default:
		f.spans = append(f.spans, sp)
	}
	f.outside += int(sp.to - sp.from)
	s.requeue(f)
}

// pressing reports whether f has jobs that must enter the window even if it is full.
func (f *feed) pressing() bool {
	return f.windowed < feedFloor || f.windowed < maxWindow/10 && f.spans[0].task.small()
}

// requeue keeps f in the heap of feeds exactly when it has jobs to give that fit some pilot.
func (s *Scheduler) requeue(f *feed) {
	open := len(f.spans) > 0 && len(f.class.shapes) > 0
	s.outside -= f.counted
	if f.counted = 0; open {
		f.counted = f.outside
	}
	s.outside += f.counted
	switch {
	case open && f.pos < 0:
		heap.Push(&s.feeds, f)
	case open:
		heap.Fix(&s.feeds, f.pos)
	case f.pos >= 0:
		heap.Remove(&s.feeds, f.pos)
	}
}

// fill tops the window up from the feeds that have least in it, and reports whether more is to come.
func (s *Scheduler) fill() (more bool) {
	limit := max(s.cfg.Window, min(windowPerCore*s.cores, maxWindow))
	for range chunksPerFill {
		if len(s.feeds) == 0 {
			return false
		}
		f, n := s.feeds[0], uint32(chunk)
		if len(s.window) >= limit {
			if !f.pressing() {
				return false
			}
			n = feedFloor
		}
		sp := f.spans[0]
		sp.to = min(sp.to, sp.from+n)
		if f.spans[0].from = sp.to; sp.to == f.spans[0].to {
			f.spans = f.spans[1:]
		}
		f.outside -= int(sp.to - sp.from)
		s.requeue(f)
		for _, j := range s.source.Waiting(sp.task.ID, sp.from, sp.to) {
			if s.jobs[j.ID.JobID] != nil || s.runs[j.ID] != nil {
				continue
			}
			own := s.feed(f.user, j.Needs)
			crowded := own != f && len(s.window) >= limit && own.windowed >= feedFloor
			if crowded || len(own.class.shapes) == 0 {
				s.postpone(own, span{sp.task, j.ID.Job, j.ID.Job + 1})
			} else {
				s.admit(sp.task, own, j)
			}
		}
	}
	return true
}

func (s *Scheduler) newJob(t *task, f *feed, spec Job) *job {
	s.serial++
	j := &job{
		id: spec.ID, serial: s.serial, task: t, feed: f, class: f.class,
		need: size{f.class.cores, spec.Needs.Memory, spec.Needs.Disk, spec.Needs.Time, f.class.bits},
		end:  spec.End, estimate: spec.Estimate, done: spec.Done, avoid: spec.Avoid, saves: spec.Saves, displaced: spec.Displaced, entered: s.now,
		inputs: make([]input, len(spec.Inputs)),
	}
	s.label(j)
	for i, in := range spec.Inputs {
		f := s.file(in.File)
		f.size = in.Size
		j.inputs[i].file = f
		j.bytes += in.Size
	}
	if t.foretold == 0 { // any finished jobs were recalled, and are taken to have been like this one
		t.foretold = float64(t.finished) * j.basis()
	}
	return j
}

// label sets the tags that j needs.
func (s *Scheduler) label(j *job) {
	if j.need.tags = j.class.bits; s.width(j) < 1.25 && !j.class.steady {
		j.need.tags |= narrowBit
	}
}

// width is how many average slots j takes.
func (s *Scheduler) width(j *job) float64 {
	return max(float64(j.need.cores), min(float64(j.need.memory)*float64(s.cores)/max(s.memory, 1), 4))
}

func (s *Scheduler) admit(t *task, f *feed, spec Job) {
	j := s.newJob(t, f, spec)
	j.inWindow, j.inTask = int32(len(s.window)), int32(len(t.jobs))
	s.window, t.jobs = append(s.window, j), append(t.jobs, j)
	s.jobs[j.id.JobID] = j
	f.windowed++
	s.requeue(f)
	s.index(j)
	if spec.Resume != "" {
		s.startHoming(j, s.region(spec.Resume))
	}
	s.setCaution(j, s.risky(j))
	s.guessTime(j)
	s.policy.admitted(j)
	s.place(j)
}

// drop takes a job out of the window.
func (s *Scheduler) drop(j *job) {
	s.unreserve(j)
	s.unpost(j)
	s.policy.dropped(j)
	s.unindex(j)
	j.homing = false

	last := s.window[len(s.window)-1]
	s.window[j.inWindow], last.inWindow = last, j.inWindow
	s.window = slices.Delete(s.window, len(s.window)-1, len(s.window))

	t := j.task
	last = t.jobs[len(t.jobs)-1]
	t.jobs[j.inTask], last.inTask = last, j.inTask
	t.jobs = slices.Delete(t.jobs, len(t.jobs)-1, len(t.jobs))

	delete(s.jobs, j.id.JobID)
	j.feed.windowed--
	s.requeue(j.feed)
}

type feedHeap []*feed

func (h feedHeap) Len() int { return len(h) }

func (h feedHeap) Less(a, b int) bool {
	if p, q := h[a].pressing(), h[b].pressing(); p != q {
		return p
	}
	return h[a].windowed < h[b].windowed
}

func (h feedHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].pos, h[b].pos = a, b
}

func (h *feedHeap) Push(x any) {
	f := x.(*feed)
	f.pos = len(*h)
	*h = append(*h, f)
}

func (h *feedHeap) Pop() any {
	f := (*h)[len(*h)-1]
	*h, f.pos = (*h)[:len(*h)-1], -1
	return f
}
