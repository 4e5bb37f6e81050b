package state

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/balance"
)

// People wait for tasks, so each task has one turn, and slots serve the earliest first.
//
// A turn is how long an equal share of the grid would need for what is left of the task, and of its user's smaller ones. So the parts
// of a split task queue behind each other, and the last has the turn of the whole.
//
// Turns rest on forecasts, but are paid for in the cores that jobs really hold. A user's lead is what they have had beyond an equal share.
// A task is in turn while its turn and that lead together are under Weights.Turn. Otherwise it goes by fair share, after those in turn.
// So neither a stream of small tasks nor a false estimate gets more than an equal share for long.
//
// While a user with waiting work gets less than the share, the lead is a credit, which halves their turns again and again.
// What is then left of a turn is a little for its user's past use, so nobody is passed over for ever. journal/turns.md has the trials.

const (
	// mostOfGrid is the largest share that turns give one user. Anything more goes by fair share, which remembers past use.
	mostOfGrid = 1.0 / 20
	// leastJob is the least that a job counts for, in typical jobs, whatever its forecast.
	leastJob = 1.0 / 16
	// A credit of so many typical jobs' time halves a turn.
	halving = 6
	// A task that arrives has its user's turns worked out at once, unless the user has more tasks than this for each that has arrived.
	tasksPerArrival = 1024
)

// taskTurn is a task's place in the order.
type taskTurn struct {
	Turn    float64 // in typical jobs' lengths
	express bool
	size    float64 // of its jobs in the window
	queued  bool    // it is in its user's queue
}

// userTurns is what a user's turns are worked out from.
type userTurns struct {
	queue        []*Task // that have had jobs in the window since it was sorted
	arrived      int     // of those, the ones that have joined it since
	round        int     // of the sweep, when it was sorted
	all, express lead
	jumped       int // cores, see Jumps
}

// A lead is how far some of a user's jobs are ahead of an equal share, in core-seconds.
type lead struct {
	had      float64
	expected float64 // of those that run, in all
	cores    int
}

func (l *lead) advance(seconds, share, least, most float64) {
	l.had = min(max(l.had+(float64(l.cores)-share)*seconds, least), most)
}

func (l *lead) owed() float64 { return max(l.had, 0) + max(l.expected, 0)/2 }

// equalShare is the cores that turns give u.
func (s *Grid) equalShare(u *User) float64 {
	return float64(max(s.Cores, 1)) * min(u.Weight/s.weight, mostOfGrid)
}

// turnLength is the typical job's time, in which turns and leads are counted. Long jobs that only wait raise the mean,
// and would lend every user hours of the whole grid, so it stays near that of the jobs which finish.
func (s *Grid) turnLength() float64 { return min(s.Length, 4*s.Forecast.Typical()) }

// expressLimit is the core-seconds of small tasks that one user may have first in line.
func (s *Grid) expressLimit() float64 { return max(4, s.Capacity/250) * s.turnLength() }

// slight reports whether all of t, which has waiting jobs, is little for the grid. Jobs that are first in line fetch their inputs
// whatever those are worth, so on a small grid the last jobs of every task would fill the links.
func (s *Grid) slight(t *Task) bool {
	return t.Small() && t.Waiting[0].TaskWork() <= max(4, s.Capacity/50)*s.Length
}

// advanceLeads counts what u's running jobs have had in so many seconds. A lead is bounded, so that a wrong forecast is soon forgiven.
func (s *Grid) advanceLeads(u *User, seconds float64) {
	share, credit := s.equalShare(u), 0.0
	if len(u.queue) > 0 && float64(u.all.cores) < share { // or it could be saved up
		credit = Never
	}
	u.all.advance(seconds, share, -credit, s.Weights.Turn*s.turnLength()*share)
	u.express.advance(seconds, share, 0, 2*s.expressLimit())
}

// leastWork is j's work, unless that is too little to be believed.
func (s *Grid) leastWork(j *Job) float64 {
	return max(j.Work(), leastJob*s.turnLength()*float64(j.Share)*float64(j.Need.Cores))
}

// sizeOf is the most that j needs of the cores, the caches or the links, in core-seconds that are as large a part of the grid's.
// The links count only as far as they are the limit.
func (s *Grid) sizeOf(j *Job) float64 {
	var bytes float64
	if s.perCore > 0 {
		bytes = s.flowsOf(j)[balance.Read] / s.perCore
	}
	if j.Home == nil && j.Nearest != nil && len(j.Inputs) > 0 && s.rate > 0 {
		readers := max(len(j.Inputs[0].File.Readers), 1)
		bytes = max(bytes, float64(j.Spots[j.Nearest.Index].Lack)/float64(readers)/s.rate*s.Capacity*s.Plan.LinkBound)
	}
	return max(s.leastWork(j), s.Weights.Bytes*bytes)
}

// Enqueue counts j toward its task's turn as it enters the window, or with a sign of -1 leaves it.
func (s *Grid) Enqueue(j *Job, sign int) {
	t, u := j.Task, j.Task.Owner
	if sign > 0 {
		j.size = float32(s.sizeOf(j))
	}
	if t.size += float64(sign) * float64(j.size); sign > 0 && !t.queued {
		t.queued, t.Turn = true, cmp.Or(t.Turn, s.Weights.Turn)
		u.queue, u.arrived = append(u.queue, t), u.arrived+1
	}
}

// Expect counts j among its user's running jobs, or with a sign of -1 takes it off. The user has just been charged.
func (s *Grid) Expect(j *Job, sign int) {
	if sign > 0 {
		j.size = float32(s.leastWork(j))
	}
	u, size := j.Task.Owner, float64(sign)*float64(j.size)
	if j.Feed.running += sign; j.Jumped {
		u.jumped, s.jumped = u.jumped+sign*j.Need.Cores, s.jumped+sign*j.Need.Cores
	}
	if u.all.expected += size; j.Express {
		u.express.cores, u.express.expected = u.express.cores+sign*j.Need.Cores, u.express.expected+size
	}
}

// left is the size of all t's jobs that wait. Some must be in the window.
func (t *Task) left() float64 {
	return max(t.size, 0) * float64(len(t.Waiting)+t.Outside) / float64(len(t.Waiting))
}

// TakeTurn brings the turn of j, which waits, up to date.
func (s *Grid) TakeTurn(j *Job) {
	s.Enqueue(j, -1)
	s.Enqueue(j, 1)
	if u := j.Task.Owner; u.round != s.Round || u.arrived*tasksPerArrival >= len(u.queue) {
		s.reviewTurns(u)
	}
	j.Express = j.Task.express
}

func (s *Grid) reviewTurns(u *User) {
	s.settle(u)
	u.round, u.arrived = s.Round, 0
	u.queue = slices.DeleteFunc(u.queue, func(t *Task) bool {
		t.queued = len(t.Waiting) > 0
		return !t.queued
	})
	slices.SortStableFunc(u.queue, func(a, b *Task) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.left(), b.left()))
	})
	unit := s.equalShare(u) * s.turnLength()
	eased := math.Exp2(min(u.all.had, 0) / unit / halving)
	past := s.Weights.Past * u.Share / max(s.meanShare, u.Share/float64(len(s.UserList)), 1e-9)
	upTo, room := 0.0, s.expressLimit()-u.express.owed()
	for _, t := range u.queue {
		upTo += t.left()
		t.Turn = eased*upTo/unit + past
		if t.express = s.Planned() && room > 0 && s.slight(t); t.express {
			for _, j := range t.Waiting {
				room -= s.leastWork(j)
			}
			t.express = room >= 0
		}
		if t.Turn+u.all.owed()/unit >= s.Weights.Turn && !t.express {
			t.Turn = max(t.Turn, s.Weights.Turn)
		}
	}
}

// InTurn reports whether t goes before the tasks that go by fair share.
func (s *Grid) InTurn(t *Task) bool { return t.Turn < s.Weights.Turn }

// overdrawn reports whether u's lead leaves none of their tasks in turn.
func (s *Grid) overdrawn(u *User) bool {
	return u.all.owed() >= s.Weights.Turn*s.turnLength()*s.equalShare(u)
}

// Jumps reports whether j, which is to start from its board in r, would take a turn that its user's lead does not pay for.
func (s *Grid) Jumps(j *Job, r *Region) bool {
	l := j.Spots[r.Index].Lane
	return s.Planned() && l != nil && l.Seat.Board.Tier() == TurnTier && !s.InTurn(j.Task) && s.overdrawn(j.Task.Owner)
}

// MayJump reports whether j may go before its task's turn. Every such favour is paid from its user's lead. Once that is spent,
// such jobs may hold only an equal share. A few scouts, and any job that could end the night, may jump while all users' hold under half of the grid.
func (s *Grid) MayJump(j *Job) bool {
	u := j.Task.Owner
	paid := !s.overdrawn(u) || float64(u.jumped) < s.equalShare(u)
	return paid || 2*s.jumped < s.Cores && (u.jumped < scouts && j.Scout() || s.Pressure(j) > s.Weights.Critical)
}

// TurnPiece is the length up to which a piece holds t up by less than a cut costs. It ends with t's turn, or adds little to what t has waited already.
func (s *Grid) TurnPiece(t *Task) float64 {
	const leastTurn, ofWait = 0.3, 0.05
	return max(s.Weights.Spread*max(t.Turn, leastTurn)*s.Length, 4*s.Weights.Shortest*s.Start, ofWait*(s.Now-t.Submitted))
}

// Soon reports whether t's turn is so near that its jobs should start wherever they can.
func (t *Task) Soon() bool { return t.Turn < 2 }

// Cores is how many u's jobs hold.
func (u *User) Cores() int { return u.all.cores }
