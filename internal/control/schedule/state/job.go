package state

import (
	"slices"

	"example.org/tess/internal/control/schedule/balance"
	"example.org/tess/internal/control/schedule/forecast"
	"example.org/tess/internal/control/schedule/spec"
)

// A task is one whose jobs may run.
type Task struct {
	spec.Task
	Owner   *User
	Waiting []*Job // those in the window
	Outside int    // the jobs in its spans
	Aside   int    // those that are left to regions which are away
	Parked  int    // and those that fit no pilot
	taskLots
	RunTimes forecast.Task
	Parts    float64 // the bytes of outputs for each core-second of its last piece; 0 is unknown
	Appetite Appetite
	Spread   *Spread
	taskFlows
	taskTurn
	Columns   *Columns // that its jobs read, if that is known
	streamers streamers
	Begun     int // attempts
	// LongestRun is the most that one of its jobs has been seen to compute so far.
	LongestRun float64
	moved      []uint32 // the last few jobs that were asked to move to a better machine
	last       *Run     // about the one of its runs that has most left

	KeptUntil float64 // when its jobs may have other slots than those that its user holds
}

// SmallTask is the most jobs that a small task has.
const SmallTask = 20

// Small reports whether t has so few jobs that it goes before its user's larger tasks.
func (t *Task) Small() bool { return t.Jobs <= SmallTask }

// Appetite is what a streaming task's jobs have been seen to do.
type Appetite struct {
	Read, Of       float64 // bytes that they read, and that their inputs had for the same stretch of their runs
	Missed, Lacked float64 // bytes that crossed the link for finished jobs, and that their regions lacked
}

// A job is a unit of work that waits or runs: a whole job, a piece of one, or its merge.
type Job struct {
	ID      spec.AttemptID
	Serial  uint64
	Task    *Task
	Feed    *feed
	Class   *Class
	Need    Size
	Inputs  []Input
	Sought  int32      // the last of many that was found lacking
	Bytes   int64      // of their files
	Columns *Selection // that it is staged for
	Wants   int64      // the bytes of that, while it waits
	Steps

	Features forecast.Job // of the whole job
	Whole    float32      // the whole job's expected run time
	Length   float32      // the part of that which is left to this unit
	Feared   float32      // what it has left with one chance in ten
	Urgency  float32      // the time that it needs before the queue's end
	Peril    float32      // see peril.go
	Done     float64      // run time that its save covers, beyond whole steps
	size     float32      // that it counts for in turns
	Lost     float32      // run time that interruptions have cost it in all, if it cannot save
	AtLeast  float32      // the longest of those runs, or what an image that it gave up had covered
	Barren   float32      // as in spec.Job
	Fork     float32      // as in spec.Job, until it is raced
	ForkStep uint32

	LeastDisk int64 // as in spec.Job

	Saves        bool
	Guessed      bool  // need.time is what it is expected to take, and not its user's limit
	Express      bool  // it is of a small task that is first in line
	Jumped       bool  // it started out of turn, though its user had no lead left
	Earlier      int32 // attempts, and
	Preempted    int32 // those of them that were stopped on purpose
	Starved      bool
	Avoid        []spec.Place
	Outgrew      int
	Missed       int
	AvoidsUntil  float64
	ReturnLeases float32
	Image        string  // the class of machine that it waits for, or has saved on
	Resume       *Region // where its checkpoint or its parts are
	Homing       bool    // only that region may take it yet

	Waiting          bool
	Cautious         float64 // since when it has been ready for a machine that is never reclaimed
	Choosy           float64 // since when it has refused a slow one
	Unpinned         float64 // since when it has been refused for want of room in a cache
	Overtaken        float64 // since when narrower jobs had gone before it, when a pilot was last asked to make room
	Entered          float64
	Spots            []Spot // by region
	Reserved         *Pilot // which is making room for it
	Sibling          *Job   // the next waiting unit of the same job
	InWindow, InTask int32
	lot              *Lot // nil if it cannot go back among the spans
	inLot            int32
	Live             bool    // as in spec.Job
	Fitted           float64 // when a pilot was last known to suit it
	Stock            *Region // whose relays may start it
	InStock          int32
	Untried          bool // it is a whole job that has had no attempt
	WasAside         bool // for a region that is away
	placement

	Shared bool // others were waiting to read its inputs when it started
	RanIn  *Region
	Lacked int64 // bytes, there, when it started
	Passes bool  // it runs where its inputs cannot be kept
}

// placement is where a job's inputs are, or are to go.
type placement struct {
	Group     *balance.Group
	Home      *Region  // the least loaded that holds or has ordered them all; nil if there is none
	Nearest   *Region  // where it lacks least, of the others
	Streamed  *Region  // where it may run though it is not ready, and fetch what it reads
	Origin    *Source  // that its misses go to
	Load      float32  // on that region's link, in bytes a second
	Booked    Standing // with which it has that
	Density   float32  // waiting core-seconds per byte of its inputs
	Through   int64    // bytes of that region's caches that are set aside for it to pass through
	Scattered bool     // no region holds all its inputs, but each step could run somewhere
	Due       *Region  // whose link is to complete its inputs, whatever they are worth
	Stranded  bool     // the slots that are idle in its home do not fit it, and some elsewhere do
	Deferred  bool     // every region would have to fetch some of its inputs again, and none can afford that

	choked  bool         // in some region
	homedAs balance.Kind // under which its home counts it
}

// Work is the core-seconds that j is expected to take.
func (j *Job) Work() float64 { return float64(j.Length) * float64(j.Need.Cores) }

// TaskWork is the core-seconds of j's task, if its jobs are alike.
func (j *Job) TaskWork() float64 {
	return float64(j.Task.Jobs) * float64(j.Whole) * float64(j.Need.Cores)
}

// Confined reports whether j may have only machines that are never reclaimed, so that its inputs must go where there are some.
func (j *Job) Confined() bool { return j.Need.Life == Steady }

// Interrupted reports whether an attempt of j has ended by accident.
func (j *Job) Interrupted() bool { return j.Earlier > j.Preempted }

// Hurried reports whether j is of a small task, or has run before.
func (j *Job) Hurried() bool { return j.Express || j.Earlier > 0 }

// sized counts j's inputs that are not empty.
func (j *Job) sized() (n int32) {
	for _, in := range j.Inputs {
		if in.File.Size > 0 {
			n++
		}
	}
	return n
}

// Width is how many average slots j takes.
func (s *Grid) Width(j *Job) float64 {
	return max(float64(j.Need.Cores), min(float64(j.Need.Memory)*float64(s.Cores)/max(s.memory, 1), 4))
}

// A run is an attempt that has been given a pilot.
type Run struct {
	Job      *Job
	Pilot    *Pilot
	Started  float64
	Held     float64 // how long it had its cores, once it has released them
	Left     float64 // how much longer it was expected to take, when it was last reviewed
	Freed    int64   // the disk that it gave back when only its output was left
	Index    int     // in grid.running, from 1; 0 if it is not there
	Step     uint32  // the first that it has not finished
	Observed bool    // its reading has been learned from
	Trimming bool    // it has been asked to give up steps, and has not answered
	Saved    bool    // it has saved, and would leave if it were asked to
	Movable  bool    // and it has waited so little for its inputs that leaving is cheap
	Lapsed   bool    // it stores no images just now, whatever it did before
	Ended    bool
	Released bool // its cores and memory are free again
	runFlows

	Leaving    bool    // it has been asked to move to a faster machine
	RaceAfter  float64 // when a racer may be sought for it again
	Claiming   bool    // it is listed among the runs whose racers want the next free slots
	Unraceable bool    // the queue allowed none, when it was last asked
	Stopgap    bool    // it saves seldom, and began on a reclaimable machine though a steady one was to come
	Exposed    bool    // it is listed among the runs that need one on a steady machine
	Keeps      bool    // it races in a slot that it need not give up to waiting jobs
	Rival      *Run    // that runs the same steps
	Progress
}

// Racing reports whether v races an older attempt that is still live.
func (v *Run) Racing() bool { return v.Rival != nil && v.Rival.Job.ID.Attempt < v.Job.ID.Attempt }

// List counts v among the runs that hold cores.
func (s *Grid) List(v *Run) {
	s.Running = append(s.Running, v)
	v.Index = len(s.Running)
	s.listFlows(v)
	v.setLeft(s.Ahead(v, 0.5) / s.Speed(v.Pilot))
}

// Unlist undoes list, if it was called.
func (s *Grid) Unlist(v *Run) {
	if v.Index == 0 {
		return
	}
	v.setLeft(0)
	v.countFlows(-1)
	n := len(s.Running) - 1
	s.Running[v.Index-1], s.Running[n].Index = s.Running[n], v.Index
	s.Running, v.Index, v.Movable = slices.Delete(s.Running, n, n+1), 0, false
}

func (v *Run) setLeft(left float64) {
	left = balance.Amount(left)
	v.Pilot.Shape.Region.running += (left - v.Left) * float64(v.Job.Need.Cores)
	v.Left = left
	if t := v.Job.Task; left > t.RunsFor() {
		t.last = v
	} else if t.last == v && left == 0 {
		t.last = nil
	}
}

// RunsFor is about how long t's running jobs have left.
func (t *Task) RunsFor() float64 {
	if t.last == nil {
		return 0
	}
	return t.last.Left
}
