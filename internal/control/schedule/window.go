package schedule

import (
	"slices"

	"example.org/tess/internal/control/schedule/forecast"
	"example.org/tess/internal/control/schedule/state"
)

const (
	// The window holds defaultWindow jobs, or windowPerCore for each core, up to maxWindow. A job with many inputs counts as several.
	defaultWindow = 30_000
	windowPerCore = 4
	maxWindow     = 1_000_000
	// chunk is the number of jobs read at once, and chunksPerFill bounds the time of one Match.
	chunk         = 32
	chunksPerFill = 16
	// chunksToGrow is how many one Match adds to a window that has its default size, beyond what free cores will take.
	// It takes half a minute to fill the largest, and slots must not wait for that.
	chunksToGrow = 3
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
	tk := &state.Task{Task: t, Owner: s.state.User(t.User, t.Group)}
	if t.Preview {
		tk.Spread = &state.Spread{}
	}
	s.state.Open(tk.Owner)
	s.tasks[t.ID] = tk
	s.openHolds(tk)
	s.Reread(t.ID)
}

// Reread has all of an open task's jobs read from the queue again.
func (s *Scheduler) Reread(task uint64) {
	t := s.tasks[task]
	s.state.Postpone(s.state.Feed(t, t.Needs), state.Span{Task: t, From: 0, To: t.Jobs})
}

// HasWaiting reports whether an open task has units in the window, or jobs that have yet to be read.
func (s *Scheduler) HasWaiting(task uint64) bool {
	t := s.tasks[task]
	return len(t.Waiting) > 0 || t.Outside+t.Parked+t.Aside > 0
}

// HasPieces reports whether pieces of a task's jobs wait in the window, or may since none of its jobs has been read.
func (s *Scheduler) HasPieces(task uint64) bool {
	t := s.tasks[task]
	return t != nil && (slices.ContainsFunc(t.Waiting, (*state.Job).OfCutJob) || len(t.Waiting) == 0 && t.Outside > 0)
}

// CloseTask forgets a task's waiting jobs. Its running attempts keep their pilots until they end.
func (s *Scheduler) CloseTask(id uint64) {
	t := s.tasks[id]
	if t == nil {
		return
	}
	for len(t.Waiting) > 0 {
		s.drop(t.Waiting[len(t.Waiting)-1])
	}
	s.state.DropSpans(t)
	s.SetColumns(id, Columns{})
	t.Owner.Tasks--
	delete(s.tasks, id)
}

// Offer puts a unit that waits again straight into the window, in place of any older records of its steps.
func (s *Scheduler) Offer(spec Job) {
	if t := s.tasks[spec.ID.Task]; t != nil && s.runs[spec.ID] == nil {
		s.withdraw(spec.ID.JobID, func(j *state.Job) bool { return overlaps(j, spec) })
		s.stocks.enter(t, spec)
	}
}

func overlaps(j *state.Job, spec Job) bool {
	return j.ID.Piece == spec.ID.Piece || j.ID.Piece < spec.End && spec.ID.Piece < j.End
}

// Offers reports whether a unit is in the window, or set aside.
func (s *Scheduler) Offers(id JobID) bool {
	return s.find(id, func(j *state.Job) bool { return j.ID.Piece == id.Piece }) != nil || s.stocks.SetAside(id)
}

// Withdraw forgets a unit that no longer waits.
func (s *Scheduler) Withdraw(id JobID) {
	s.withdraw(id, func(j *state.Job) bool { return j.ID.Piece == id.Piece })
}

// WithdrawJob forgets all of a job's units that wait.
func (s *Scheduler) WithdrawJob(task uint64, number uint32) {
	s.withdraw(JobID{Task: task, Job: number}, func(*state.Job) bool { return true })
}

func (s *Scheduler) withdraw(id JobID, which func(*state.Job) bool) {
	s.stocks.withdraw(id)
	for j := s.find(id, which); j != nil; j = s.find(id, which) {
		s.drop(j)
	}
}

// find returns one of a job's units in the window that passes a test, or nil.
func (s *Scheduler) find(id JobID, test func(*state.Job) bool) *state.Job {
	j := s.jobs[numberOf(id)]
	for j != nil && !test(j) {
		j = j.Sibling
	}
	return j
}

// fill tops the window up, evens out its users' parts, and reports whether more is to come.
func (s *Scheduler) fill() (more bool) {
	g := s.state
	limit := s.mostLoad()
	enough := max(g.Config.Window, len(g.Window)) + chunksToGrow*chunk
	for _, r := range g.Regions {
		enough += r.Cores - r.Busy
	}
	more = g.Unpark()
	for n := range chunksPerFill {
		if len(g.Window) >= enough {
			break
		}
		before := g.Load()
		claim, ok := g.NextClaim(limit-before, chunk, n%2 == 1)
		if !ok {
			return more
		}
		s.read(claim)
		for owed := g.Load() - before; owed > 0; {
			j := claim.Payment()
			if j == nil {
				break
			}
			owed -= j.Weight()
			s.putBack(j)
		}
	}
	return true
}

func (s *Scheduler) mostLoad() int {
	return max(s.state.Config.Window, min(windowPerCore*s.state.Cores, maxWindow)) * state.LightJob
}

// putBack has a job leave the window, to be read again after its task's others.
func (s *Scheduler) putBack(j *state.Job) {
	s.state.Postpone(j.Feed, j.Span())
	s.drop(j)
}

// givesUpPlace takes j out of the window if no pilot suits it, or it keeps out a job that might start, and reports that.
func (s *Scheduler) givesUpPlace(j *state.Job) bool {
	g := s.state
	if g.Unfit(j) > graceLeases*g.Config.Lease && j.MayGoBack() { // by then a region that is cut off has had its stock set aside
		s.drop(j)
		g.Park(j)
		return true
	}
	if g.Load() < s.mostLoad() {
		return false
	}
	claim, ok := g.Successor(j)
	if ok {
		s.putBack(j)
		s.read(claim)
	}
	return ok
}

// read sorts the jobs of a claim's span. Those of its own feed enter the window as far as it has room.
func (s *Scheduler) read(c state.Claim) {
	g, t, until, found := s.state, c.Task, s.state.Load()+c.Room, false
	for _, j := range g.Queue.Waiting(t.ID, c.From, c.To) {
		if s.runs[j.ID] != nil || s.find(j.ID.JobID, func(o *state.Job) bool { return overlaps(o, j) }) != nil {
			continue
		}
		own := g.Feed(t, j.Needs)
		if len(own.Class.Shapes) == 0 || own != c.Feed && g.Load() >= s.mostLoad() {
			g.Postpone(own, state.Span{Task: t, From: j.ID.Job, To: j.ID.Job + 1})
		} else if !g.ParkUnit(t, own, j) {
			if found = found || own == c.Feed; own == c.Feed && g.Load() >= until {
				g.Unread(own, state.Span{Task: t, From: j.ID.Job, To: c.To})
				break
			}
			s.stocks.enter(t, j)
		}
	}
	if !found {
		g.Scan(t, c.Feed)
	}
}

// newJob makes the record of a unit. Steps that are saved count for nothing, and nor do their inputs.
func (s *Scheduler) newJob(t *state.Task, spec Job) *state.Job {
	g, piece := s.state, spec.ID.Piece > 0 || spec.End < spec.Steps
	if piece && !slices.Contains(spec.Needs.Tags, state.PiecesTag) {
		spec.Needs.Tags = append(slices.Clip(spec.Needs.Tags), state.PiecesTag)
	}
	f := g.Feed(t, spec.Needs)
	t.Spread.Note(spec.ID.Job, spec.Dataset)
	g.Serial++
	j := &state.Job{
		ID: spec.ID, Serial: g.Serial, Task: t, Feed: f, Class: f.Class, Entered: g.Now, Fitted: g.Now, Live: spec.Live, Inputs: make([]state.Input, len(spec.Inputs)),
		Need:  state.Size{Resources: spec.Needs.Max(f.Class.Slot), MachineDisk: t.MachineDisk(spec.Needs.Disk), Time: spec.Needs.Time},
		Steps: state.Steps{Next: spec.ID.Piece, End: spec.End, All: spec.Steps, CutFrom: max(spec.CutFrom, spec.Next+1, spec.ID.Piece+1), Share: 1, Room: spec.Room, Sparse: spec.Sparse},
		Done:  spec.Done, Avoid: spec.Avoid, AvoidsUntil: spec.AvoidsUntil, Saves: spec.Saves, Earlier: int32(spec.Interrupted), Preempted: int32(spec.Preempted),
		Barren: float32(spec.Barren), Untried: spec.Untried, Starved: spec.Starved, Outgrew: spec.Outgrew, Missed: spec.Missed, ReturnLeases: spec.ReturnLeases, Fork: float32(spec.Fork), ForkStep: spec.ForkStep, LeastDisk: spec.LeastDisk,
	}
	j.Columns = g.Selection(j)
	if !g.Planned() || j.Copies() {
		j.CutFrom = j.End
	} else {
		j.Untold = spec.Untold && spec.ID.Handout == 0
	}
	for i, in := range spec.Inputs {
		j.Inputs[i] = state.Input{File: g.File(in.File), First: in.First, End: in.End}
		j.Inputs[i].File.Size = in.Size
		g.NoteStored(j.Inputs[i].File, in)
		j.Bytes += in.Size
	}
	for _, lost := range spec.Lost {
		j.Lost, j.AtLeast = j.Lost+float32(lost), max(j.AtLeast, float32(lost))
	}
	j.Features = forecast.Job{Estimate: spec.Estimate, Bytes: j.Bytes}
	if piece {
		j.Share = float32(spec.Share)
		if len(j.Inputs) > 0 && spec.Share > 0 {
			j.Features.Bytes = int64(min(j.BytesOf(j.Next, j.End)/spec.Share, 1<<62))
		}
	}
	if spec.Steps > 1 && spec.Next > j.Next {
		s.narrow(j, min(spec.Next, j.End), j.End)
		j.Done = 0
	}
	if spec.Resume != "" {
		j.Resume = g.Region(spec.Resume)
	}
	j.Image = spec.Image
	g.UpdateImage(j)
	s.matcher.Label(j)
	g.Estimate(j)
	return j
}

// narrow leaves j, which is not in the window, with the share and the inputs of the steps from next up to end.
func (s *Scheduler) narrow(j *state.Job, next, end uint32) {
	j.Share, j.Next, j.End = j.Share*float32(j.Part(next, end)), next, end
	j.Inputs = slices.DeleteFunc(j.Inputs, func(in state.Input) bool {
		unread := in.End <= next || in.First >= end
		if unread {
			j.Bytes -= in.File.Size
		}
		return unread
	})
}

func (s *Scheduler) countWaiting(j *state.Job, sign int) {
	s.state.Count(j, sign)
	s.state.Work += float64(sign) * j.Work()
	j.Task.Owner.Waiting += float64(sign) * j.Work()
	s.state.Enqueue(j, sign)
}

// admit puts a job in the window. It is posted once it has been greeted, at the next Match.
func (s *Scheduler) admit(j *state.Job) {
	g, t, number := s.state, j.Task, numberOf(j.ID.JobID)
	j.Waiting, j.InWindow, j.InTask = true, int32(len(g.Window)), int32(len(t.Waiting))
	g.Window, t.Waiting = append(g.Window, j), append(t.Waiting, j)
	j.Sibling, s.jobs[number] = s.jobs[number], j
	j.CountPriority(1)
	g.CountInFeed(j, 1)
	g.Rewindow(t)
	g.Index(j)
	s.countWaiting(j, 1)
	if g.Counted == 1 {
		g.Length = float64(j.Whole)
	}
	s.startHoming(j)
	s.stager.Admitted(j)
}

// drop takes a job out of the window.
func (s *Scheduler) drop(j *state.Job) {
	g, t, number := s.state, j.Task, numberOf(j.ID.JobID)
	g.Unreserve(j)
	j.Unpost()
	s.stager.Dropped(j)
	s.stocks.dropped(j)
	s.countWaiting(j, -1)
	g.Unindex(j)
	j.Homing, j.Waiting = false, false

	last := g.Window[len(g.Window)-1]
	g.Window[j.InWindow], last.InWindow = last, j.InWindow
	g.Window = slices.Delete(g.Window, len(g.Window)-1, len(g.Window))

	last = t.Waiting[len(t.Waiting)-1]
	t.Waiting[j.InTask], last.InTask = last, j.InTask
	t.Waiting = slices.Delete(t.Waiting, len(t.Waiting)-1, len(t.Waiting))

	switch before := s.find(j.ID.JobID, func(o *state.Job) bool { return o.Sibling == j }); {
	case before != nil:
		before.Sibling = j.Sibling
	case j.Sibling != nil:
		s.jobs[number] = j.Sibling
	default:
		delete(s.jobs, number)
	}
	j.Sibling = nil
	j.CountPriority(-1)
	g.CountInFeed(j, -1)
	g.Rewindow(t)
}
