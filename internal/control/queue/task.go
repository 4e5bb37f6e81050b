package queue

import (
	"bytes"
	"time"

	"example.org/tess/api"
)

// A state is a job's phase, and whether it has a History. A job that nothing has happened to has state 0.
type state byte

type phase byte

const (
	waiting phase = iota
	blocked       // on other jobs of its task, or on the tasks that that awaits
	running
	held
	committed // this and the later phases never change
	failed
	cancelled
	absent // a number that a retry does not use
)

const (
	hasHistory state = 0x80
	inPieces   state = 0x40 // its History has pieces
	flags            = hasHistory | inPieces
)

// States are stored in pages of this many. A page that is missing, or short, is filled up with zeros, but see Info.sparse.
const statePage = 256

func (s state) phase() phase { return phase(s &^ flags) }
func (p phase) ended() bool  { return p >= committed }

// task is an open task in memory.
type task struct {
	*Task
	owner     *spender
	progress  *Progress
	states    jobStates
	live      map[uint32]liveJob // of exactly the running jobs
	sources   []uint64
	uploads   []string // that it reads as datasets
	awaiting  uint32   // its part of Queue.awaiting
	depth     Depth    // likewise
	sparse    bool
	tree      bool
	hardTime  bool
	finalExit uint32
	dirty     []uint32 // pages of states that the current command has changed
	touched   bool
}

// admit brings an open task into memory, with every job's state zero.
func (q *Queue) admit(id uint64, info *Info, p *Progress) *task {
	spec := info.GetSpec()
	t := &task{
		Task: &Task{
			ID: id, User: info.GetUser(), Jobs: info.GetSpan(), Mixed: info.GetMixed(), Needs: spec.GetNeeds(), Columns: spec.GetProgram().Selection(),
			Stream: spec.GetProgram().Streams(), StreamsFiles: spec.GetProgram().StreamsFiles(), Submitted: time.UnixMilli(info.GetSubmittedMs()),
			Checkpoints: spec.GetProgram().GetCheckpoint() != "", AutoSave: spec.GetProgram().GetAutoSave(), SaveEveryS: spec.GetProgram().GetSaveEveryS(), Priority: int(p.GetPriority()),
			Preview: spec.GetProgram().GetPreview(), Warm: spec.GetProgram().GetWarm(),
		},
		owner: q.user(info.GetUser()), progress: p, sparse: info.GetSparse(),
		sources: info.GetSources(), uploads: info.GetReadUploads(), tree: info.GetMerges() != "" && !info.GetUnplanned(), hardTime: spec.GetHardTime(), finalExit: spec.GetFinalExit(),
	}
	if !t.sparse {
		t.states = jobStates{{states: make([]state, t.Jobs)}}
	}
	if groups := info.GetGroups(); len(groups) > 0 {
		t.Group = groups[0]
	}
	q.enter(t)
	t.owner.unended += uint64(p.unended())
	q.unended += uint64(p.unended())
	return t
}

func (p *Progress) unended() uint32 {
	return p.GetWaiting() + p.GetBlocked() + p.GetRunning() + p.GetHeld()
}

// Stalled reports whether the task will not end until somebody releases it.
func (p *Progress) Stalled() bool {
	return p.GetHeld() > 0 && (p.GetHold() != "" || p.GetWaiting()+p.GetRunning() == 0)
}

func (p *Progress) counter(of phase) *uint32 {
	return [...]*uint32{&p.Waiting, &p.Blocked, &p.Running, &p.Held, &p.Committed, &p.Failed, &p.Cancelled}[of]
}

// find returns an open task and the phase of one of its jobs, which is absent if either is unknown.
func (q *Queue) find(id uint64, job uint32) (*task, phase) {
	t := q.open[id]
	if t == nil {
		return t, absent
	}
	return t, t.states.of(job).phase()
}

func (s *step) touch(t *task) {
	if !t.touched {
		t.touched = true
		s.touched = append(s.touched, t)
	}
}

// move is the only place where an open job's phase changes. The job must not have ended.
func (s *step) move(t *task, job uint32, to phase) {
	from := t.states.of(job).phase()
	*t.progress.counter(from)--
	*t.progress.counter(to)++
	if to.ended() && t.states.of(job)&inPieces != 0 { // it ends with its whole task, which writes no other record
		h := s.history(t, job)
		s.forgetPieces(t, job, h)
		s.Put(jobsKey(t.ID).U32(job), h)
		t.states.set(job, t.states.of(job)&^inPieces)
	}
	if to.ended() {
		t.owner.unended--
		s.unended--
	}
	if from == running && to != running {
		delete(t.live, job)
	}
	t.states.set(job, t.states.of(job)&flags|state(to))
	t.markDirty(job)
	s.touch(t)
}

func (t *task) markDirty(job uint32) {
	if page := job / statePage; len(t.dirty) == 0 || t.dirty[len(t.dirty)-1] != page {
		t.dirty = append(t.dirty, page)
	}
}

// history returns a job's record, or a new one. A change to it counts once it is stored.
func (s *step) history(t *task, job uint32) *History {
	if j, runs := t.live[job]; runs {
		h := j.history()
		t.setLive(s, job, h)
		return h
	}
	h := &History{}
	if t.states.of(job)&hasHistory != 0 {
		s.Get(jobsKey(t.ID).U32(job), h)
	}
	return h
}

// settle stores a job's record, moves it to a phase other than running, and tells the feed.
func (s *step) settle(t *task, job uint32, h *History, to phase) {
	waited := t.states.of(job).phase() == waiting || t.states.of(job)&inPieces != 0
	switch {
	case s.store(t, job, h, to) == waiting:
		s.feed.add(Change{Kind: JobWaiting, Task: t.Task, Job: job})
	case waited:
		s.feed.add(Change{Kind: JobWithdrawn, Task: t.Task, Job: job})
	}
}

// store writes a job's record and moves it to a phase, which it returns: a job of a held task is held instead of waiting.
func (s *step) store(t *task, job uint32, h *History, to phase) phase {
	if to == waiting && t.progress.GetHold() != "" {
		to = held
	}
	if to == waiting || to == held {
		h.SinceMs, h.SinceAge = s.now, s.age
	}
	if to.ended() {
		s.forgetPieces(t, job, h)
	}
	t.states.set(job, t.states.of(job)&^inPieces|hasHistory)
	if len(h.GetPieces()) > 0 {
		t.states.set(job, t.states.of(job)|inPieces)
	}
	s.move(t, job, to)
	s.Put(jobsKey(t.ID).U32(job), h)
	if to == running {
		t.setLive(s, job, h)
	}
	return to
}

// save writes what a command has changed in a task, and drops it from memory if it has ended.
func (s *step) save(t *task) {
	var written []byte
	for _, page := range t.dirty {
		written = written[:0]
		for _, st := range t.states.from(page * statePage)[:min(statePage, t.Jobs-page*statePage)] {
			written = append(written, byte(st))
		}
		s.Set(statesKey(t.ID).U32(page), bytes.TrimRight(written, "\x00"))
	}
	t.dirty, t.touched = nil, false
	p := t.progress
	s.countAwaiting(t, p.awaiting())
	s.depth.replace(&t.depth, p.depth())
	if p.unended() == 0 {
		p.EndedMs, p.Hold = max(s.now, p.GetSubmittedMs(), p.GetFirstStartMs()), ""
		s.Delete(openKeys().U64(t.ID))
		s.Delete(waitTimer.key(p.GetTimerAge(), t.ID))
		s.leave(t)
		expiring{s}.ended(t)
		s.feed.add(Change{Kind: TaskEnded, Task: t.Task})
	}
	s.Put(progressKey(t.ID), p)
	s.feed.news.noteProgress(t.ID, p)
	if p.unended() == 0 || p.Stalled() || len(p.GetAwaits()) > 0 {
		s.announce(t)
	}
	if t.tree && p.GetBlocked() > 0 {
		s.feed.news.Trees = append(s.feed.news.Trees, t.ID)
	}
}

// change calls fn with the progress of a task, open or ended, and stores the result.
func (s *step) change(id uint64, fn func(*Progress)) {
	if t := s.open[id]; t != nil {
		fn(t.progress)
		s.touch(t)
		return
	}
	p := &Progress{}
	if s.Get(progressKey(id), p) {
		fn(p)
		s.Put(progressKey(id), p)
	}
}

// progressOf returns nil if there is no such task.
func (s *step) progressOf(id uint64) *Progress {
	if t := s.open[id]; t != nil {
		return t.progress
	}
	if p := (&Progress{}); s.Get(progressKey(id), p) {
		return p
	}
	return nil
}

// restartWait starts the wait of all a task's jobs afresh.
func (s *step) restartWait(t *task) {
	t.progress.SinceMs, t.progress.SinceAge = s.now, s.age
	s.touch(t)
}

// Live reports whether the attempt has not ended.
func (r *Run) Live() bool { return r.GetAttempt().GetOutcome() == api.Outcome_OUTCOME_UNSPECIFIED }
