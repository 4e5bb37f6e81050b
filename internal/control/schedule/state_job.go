package schedule

import (
	"slices"

	"example.org/tess/internal/control/schedule/balance"
	"example.org/tess/internal/control/schedule/forecast"
)

// A task is one whose jobs may run.
type task struct {
	Task
	user     *user
	jobs     []*job  // those in the window
	feeds    []*feed // that may hold its spans
	runTimes forecast.Task
	appetite appetite
	short    bool // it goes before other users' long tasks
	begun    int  // attempts
}

// smallTask is the most jobs that a small task has.
const smallTask = 20

// small reports whether t has so few jobs that it goes before its user's larger tasks.
func (t *task) small() bool { return t.Jobs <= smallTask }

// appetite is what a streaming task's jobs have been seen to do.
type appetite struct {
	read, of       float64 // bytes that they read, and that their inputs had for the same stretch of their runs
	missed, lacked float64 // bytes that crossed the link for finished jobs, and that their regions lacked
}

// A job is a unit of work that waits or runs: a whole job, a piece of one, or its merge.
type job struct {
	id     AttemptID
	serial uint64
	task   *task
	feed   *feed
	class  *class
	need   size
	inputs []input
	bytes  int64
	steps

	features forecast.Job // of the whole job
	whole    float32      // the whole job's expected run time
	length   float32      // the part of that which is left to this unit
	urgency  float32      // the time that it needs before the queue's end
	done     float64      // run time that its save covers, beyond whole steps

	saves     bool
	guessed   bool  // need.time is what it is expected to take, and not its user's limit
	express   bool  // it is of a small task, and within its user's allowance
	earlier   int32 // attempts, and
	preempted int32 // those of them that were stopped on purpose
	avoid     []Place
	resume    *region // where its checkpoint or its parts are
	homing    bool    // only that region may take it yet

	waiting          bool
	cautious         float64 // since when it has been ready for a machine that is never reclaimed
	entered          float64
	spots            []spot // by region
	reserved         *pilot // which is making room for it
	sibling          *job   // the next waiting unit of the same job
	inWindow, inTask int32
	placement

	ranIn  *region
	lacked int64 // bytes, there, when it started
	passes bool  // it runs where its inputs cannot be kept
}

// placement is where a job's inputs are, or are to go.
type placement struct {
	group     *balance.Group
	home      *region // the least loaded that holds or has ordered them all; nil if there is none
	nearest   *region // where it lacks least, of the others
	streamed  *region // where it may run though it is not ready, and fetch what it reads
	load      float32 // on that region's link, in bytes a second
	density   float32 // waiting core-seconds per byte of its inputs
	through   int64   // bytes of that region's caches that are set aside for it to pass through
	scattered bool    // no region holds all its inputs, but each step could run somewhere
	due       bool
	deferred  bool // every region would have to fetch some of its inputs again, and none can afford that
}

// work is the core-seconds that j is expected to take.
func (j *job) work() float64 { return float64(j.length) * float64(j.need.cores) }

// taskWork is the core-seconds of j's task, if its jobs are alike.
func (j *job) taskWork() float64 {
	return float64(j.task.Jobs) * float64(j.whole) * float64(j.need.cores)
}

// interrupted reports whether an attempt of j has ended by accident.
func (j *job) interrupted() bool { return j.earlier > j.preempted }

// hurried reports whether j is of a small task, or has run before.
func (j *job) hurried() bool { return j.express || j.earlier > 0 }

// sized counts j's inputs that are not empty.
func (j *job) sized() (n int32) {
	for _, in := range j.inputs {
		if in.file.size > 0 {
			n++
		}
	}
	return n
}

// width is how many average slots j takes.
func (s *grid) width(j *job) float64 {
	return max(float64(j.need.cores), min(float64(j.need.memory)*float64(s.cores)/max(s.memory, 1), 4))
}

// estimate works out j's lengths and urgency afresh. The caller keeps the sums that they are part of.
func (s *grid) estimate(j *job) {
	whole := s.forecast.Length(&j.task.runTimes, j.features)
	length := whole * float64(j.share)
	j.whole, j.length = float32(whole), float32(max(forecast.Left(length, j.done), 1e-3))
	urgency := s.forecast.Worst(&j.task.runTimes, max(length, 1e-3), j.done)
	switch {
	case j.divisible():
		urgency /= float64(j.end - j.next)
	case !j.saves: // it may have to start twice
		urgency += s.w.Unsaved * length
	}
	j.urgency = float32(urgency)
}

// A run is an attempt that has been given a pilot.
type run struct {
	job      *job
	pilot    *pilot
	started  float64
	held     float64 // how long it had its cores, once it has released them
	left     float64 // how much longer it was expected to take, when it was last reviewed
	index    int     // in grid.running, from 1; 0 if it is not there
	step     uint32  // the first that it has not finished
	observed bool    // its reading has been learned from
	trimming bool    // it has been asked to give up steps, and has not answered
	movable  bool    // it has saved, and would leave if it were asked to
	ended    bool
	released bool // its cores and memory are free again
}

// list counts v among the runs that hold cores.
func (s *grid) list(v *run) {
	s.running = append(s.running, v)
	v.index = len(s.running)
	s.review(v)
}

// unlist undoes list, if it was called.
func (s *grid) unlist(v *run) {
	if v.index == 0 {
		return
	}
	v.setLeft(0)
	n := len(s.running) - 1
	s.running[v.index-1], s.running[n].index = s.running[n], v.index
	s.running, v.index, v.movable = slices.Delete(s.running, n, n+1), 0, false
}

// review brings what a listed run has left up to date.
func (s *grid) review(v *run) {
	j, ran := v.job, s.now-v.started
	length := s.forecast.Length(&j.task.runTimes, j.features) * float64(j.share)
	if !j.divisible() || v.step >= j.end || v.step <= j.next {
		v.setLeft(forecast.Left(length, j.done+ran))
		return
	}
	// Its own pace counts for more than the forecast, the more of its steps it has finished.
	done, current := j.part(j.next, v.step), j.part(v.step, v.step+1)
	length += done * (ran/(done+current) - length)
	v.setLeft(length * max(1-done-current/2, 0))
}

func (v *run) setLeft(left float64) {
	v.pilot.shape.region.running += (left - v.left) * float64(v.job.need.cores)
	v.left = left
}
