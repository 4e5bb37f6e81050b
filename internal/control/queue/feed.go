package queue

import (
	"maps"
	"slices"
	"time"

	"example.org/tess/api"
)

// A Task is what the dispatcher needs of an open task. It is shared, and must not be modified: a new priority makes a new one.
type Task struct {
	ID      uint64
	User    string
	Group   string     // the user's first, or empty
	Jobs    uint32     // job numbers are below this; a retry does not use them all
	Mixed   bool       // some job may fit a pilot that Needs does not
	Needs   *api.Needs // of jobs that have none of their own
	Stream  bool
	Preview bool
	Warm    *api.Warm
	// StreamsFiles is set if Stream holds only on a pilot with api.FuseTag.
	StreamsFiles bool
	Columns      *api.Selection // that its user has named, or nil
	// Checkpoints is set if its program saves its own state, and SaveEveryS if its user has said how often.
	Checkpoints bool
	SaveEveryS  float64
	AutoSave    bool
	Submitted   time.Time
	Priority    int
}

// A Kind says what a Change is about.
type Kind uint8

// The kinds of change.
const (
	// TaskRunnable: the task was submitted, released or given a priority. Forget its waiting jobs, and read them from job 0.
	TaskRunnable Kind = iota + 1
	// TaskStopped: it was held or cancelled, and none of its jobs waits. Attempts that stop get their own changes.
	TaskStopped
	// TaskEnded: nothing more will be said about it.
	TaskEnded
	// JobWaiting: the job waits again, or is released or unblocked. It may belong to a stopped task.
	JobWaiting
	// JobWithdrawn: the job, or all that waited of it, has stopped waiting without being bound.
	JobWithdrawn
	// PieceWaiting: the job's steps from First up to End wait, or its merge does. It may belong to a stopped task.
	PieceWaiting
	// AttemptBound: Run is live, and may be revealed to its pilot. It is said again when the attempt is trimmed.
	AttemptBound
	// AttemptEnded: Run has its outcome. A pilot that still holds it must stop.
	AttemptEnded
)

// A Change is one event of the feed. What it points to is shared, and must not be modified.
type Change struct {
	Kind       Kind
	Task       *Task
	Job        uint32
	Waiting    uint32       // with TaskRunnable: how many jobs wait
	Running    *RunningJobs // with those of the present state
	First, End uint32
	Run        *Run
	Blamed     []*Run // with a commit or a finished piece: its attempts that failed, which their machines may have caused
}

// OfTask reports whether c is about a whole task, and not one job.
func (c Change) OfTask() bool { return c.Kind <= TaskEnded }

// News is what the services that wait on the queue need to hear.
type News struct {
	Settled    []uint64 // tasks that have ended, or will not without a release, and those that they retry
	Trees      []uint64 // tasks whose blocked jobs may now be able to run
	Starts     []uint64 // tasks that await others, and may now be able to start
	Deliveries []uint64 // tasks whose deliveries have changed, or may have more to do
	Tombstoned bool     // there are new tombstones
}

type follower struct {
	fn     func([]Change)
	joined bool
}

// feed holds changes back until the batch that made them is in the database, so that whoever hears of one can read it.
type feed struct {
	applying  bool // memory is ahead of the database
	followers []*follower
	pending   []Change
	news      News
	listener  func(News)
}

func (f *feed) add(c Change) {
	if len(f.followers) > 0 {
		f.pending = append(f.pending, c)
	}
}

// Follow calls fn with the present state, as a TaskRunnable for each open task, with its running
// jobs, and then with every later change in log order. A command's changes come before its result.
// fn runs on the apply path: it may keep the slice, and must neither block nor call the Queue.
// The feed does not cover a snapshot from another member, so it suits only a leader.
func (q *Queue) Follow(fn func([]Change)) (stop func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	f := &follower{fn: fn}
	q.feed.followers = append(q.feed.followers, f)
	if !q.feed.applying {
		q.join(f)
	}
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.feed.followers = slices.DeleteFunc(q.feed.followers, func(other *follower) bool { return other == f })
	}
}

func (q *Queue) join(f *follower) {
	changes := make([]Change, 0, len(q.open))
	for _, id := range slices.Sorted(maps.Keys(q.open)) {
		t := q.open[id]
		changes = append(changes, Change{Kind: TaskRunnable, Task: t.Task, Waiting: t.progress.GetWaiting(), Running: &RunningJobs{maps.Clone(t.live)}})
	}
	f.joined = true
	f.fn(changes)
}

// Listen sets the one function that hears News. It runs on the apply path, and must neither block nor call the Queue.
func (q *Queue) Listen(fn func(News)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.feed.listener = fn
}

// BlockedTasks lists the open tasks that have jobs waiting for other jobs. It looks at so many merges at most, and at others each time.
func (q *Queue) BlockedTasks(most int) (ids []uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for id, t := range q.trees {
		if most--; most < 0 {
			break
		}
		if t.progress.GetBlocked() > 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// Committed publishes the changes that have now reached the database.
func (q *Queue) Committed() {
	q.mu.Lock()
	defer q.mu.Unlock()
	pending, news := q.feed.pending, q.feed.news
	q.feed.pending, q.feed.news, q.feed.applying = nil, News{}, false
	for _, f := range q.feed.followers {
		if !f.joined {
			q.join(f)
		} else if len(pending) > 0 {
			f.fn(pending)
		}
	}
	if q.feed.listener != nil && (news.Tombstoned || len(news.Settled)+len(news.Trees)+len(news.Starts)+len(news.Deliveries) > 0) {
		q.feed.listener(news)
	}
}
