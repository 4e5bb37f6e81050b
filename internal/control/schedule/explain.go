package schedule

import (
	"cmp"
	"slices"

	"example.org/tess/api/resource"
	"example.org/tess/internal/control/schedule/state"
)

// Wait is what stands between a waiting job and a slot.
type Wait struct {
	Pilots int // that take work
	// Each pilot that could never run the job is counted under the first thing it lacks.
	LackTags                         int
	Lack                             [resource.Kinds]int
	LackTime, OtherUser, Reclaimable int

	Disk int64 // that a pilot must lend
	// Time is what a pilot must have left: the job's limit, or else what it is expected to take.
	Time float64

	ImageWait float64 // for which it may yet wait for the class of machine that its image needs

	Fit        int  // pilots that could run it
	FitFree    int  // of those, the ones that have room now
	Avoided    int  // and of those, the ones that it keeps away from, since it has failed there
	Backlogged int  // or that do not take it, since other outputs wait to leave there
	Jammed     int  // or since the jobs there wait for their caches or their site's link already
	OwnHeld    int  // slots that are held, idle, for its user's pool
	Capped     bool // its user runs as many jobs as a user may
	Draining   bool // a pilot is making room for it
	// Its task is in turn, or else goes by fair share after those that are.
	InTurn              bool
	Earlier, OwnEarlier int // tasks with waiting jobs that go before it: other users' that are in turn, and its own user's
	Ahead               int // users with work whose share comes before its user's

	// Region is where it is closest to ready, among those with pilots that fit, and Missing what that lacks.
	Region         string
	Bytes, Missing int64
	Columns        int64 // the part of Bytes that it is staged for, if its columns are known. Missing is then of those.
	Reads          int64 // the part of Missing that it would fetch, which is less if it streams

	// What the planner, if there is one, means to do about that.
	Data    Data
	Rate    float64 // of the region's link, in bytes a second
	Arrival float64 // seconds until its inputs are expected there
	Delayed float64 // seconds since the archive was asked
	Start   float64 // and until it starts, if all that waits there goes first
}

// Data says how a waiting job's inputs stand.
type Data int

// The zero Data means that nothing is planned: the job fetches what it lacks once it runs.
const (
	DataReady     Data = iota + 1
	DataOnOrder        // they are crossing the link, or are next
	DataStuck          // they were ordered, and do not arrive
	DataQueued         // the link carries other things first
	DataDelayed        // their archive has yet to begin sending them, or others of its user's
	DataStreamed       // it will fetch what it reads as it runs
	DataPassing        // they do not fit the caches, which few such jobs may read through at once
	DataUnplanned      // it is too far back in the queue to be planned for
)

// Explain says why a waiting job of an open task waits. It visits every pilot, so it is for people's questions only.
func (s *Scheduler) Explain(spec Job) Wait {
	w := Wait{Pilots: len(s.state.Pilots)}
	t := s.tasks[spec.ID.Task]
	if t == nil {
		return w
	}
	j := s.find(spec.ID.JobID, func(j *state.Job) bool { return overlaps(j, spec) })
	w.Capped, w.Draining = t.Owner.Capped, j != nil && j.Reserved != nil
	if h := s.holds.byUser[t.Owner]; h != nil && t.HoldSlots == 0 && !t.Borrows {
		w.OwnHeld = len(h.idle)
	}
	n, tags := spec.Needs, state.Class{Tags: spec.Needs.Tags}
	w.Time, w.Disk = n.Time, t.MachineDisk(n.Disk)
	if j != nil {
		w.Time = j.Need.Time
	}
	if j != nil {
		w.ImageWait = s.state.ImageWait(j)
	}
	fitsIn := make([]bool, len(s.state.Regions))
	for _, p := range s.state.Pilots {
		switch lacking := n.WithDisk(w.Disk).Lacking(p.Machine.Resources); {
		case !tags.TaggedBy(p.Shape):
			w.LackTags++
		case lacking < resource.Kinds:
			w.Lack[lacking]++
		case s.state.TimeLeft(p) < w.Time:
			w.LackTime++
		case p.Only != nil && p.Only != t.Owner:
			w.OtherUser++
		case j != nil && j.Need.Life > s.state.Life(p.Shape):
			w.Reclaimable++
		default:
			w.Fit++
			fitsIn[p.Shape.Region.Index] = true
			if p.Free.Cores > 0 && n.Within(p.Free.Resources) {
				w.FitFree++
				if j != nil && s.state.Avoids(j, p) {
					w.Avoided++
				} else if j != nil && !j.Need.Band.Within(s.state.ReadBand(p.Shape.Region, p.Machine.Site)) {
					w.Jammed++
				} else if j != nil && (j.Spots[p.Shape.Region.Index].Choked || !j.Need.Band.Within(s.state.PilotBand(p))) {
					w.Backlogged++
				}
			}
		}
	}
	for _, u := range s.state.UserList {
		if u.Tasks > 0 && u.Share < t.Owner.Share {
			w.Ahead++
		}
	}
	w.InTurn = s.state.Planned() && s.state.InTurn(t)
	for _, o := range s.tasks {
		switch {
		case !s.state.Planned() || len(o.Waiting) == 0:
		case o.Owner == t.Owner && cmp.Or(cmp.Compare(t.Priority, o.Priority), cmp.Compare(o.Turn, t.Turn)) < 0:
			w.OwnEarlier++
		case o.Owner != t.Owner && s.state.InTurn(o) && o.Turn < t.Turn:
			w.Earlier++
		}
	}
	for _, in := range spec.Inputs {
		w.Bytes += in.Size
	}
	warm := s.Warmth(spec.Inputs)
	for i, r := range s.state.Regions {
		if missing := w.Bytes - warm[r.Name]; fitsIn[i] && (w.Region == "" || missing < w.Missing) {
			w.Region, w.Missing, w.Reads = r.Name, missing, missing
		}
	}
	if w.Fit > 0 && s.state.Planned() {
		s.explainData(j, &w)
	}
	return w
}

// Runnable reports whether any waiting job fits a pilot.
func (s *Scheduler) Runnable() bool { return s.state.Runnable() }

// AwaitsSteadyPilots reports whether a job is kept to machines that are never reclaimed, and none of its kind has come.
func (s *Scheduler) AwaitsSteadyPilots() bool {
	return slices.ContainsFunc(s.state.Window, func(j *state.Job) bool {
		return j.Confined() && !slices.ContainsFunc(j.Class.Shapes, func(sh *state.Shape) bool { return sh.Site == nil && sh.Pilots > 0 })
	})
}

// UnfitPieces lists the waiting pieces of jobs that have begun, which fit no machine that takes work or could be started.
// It also lists the tasks that may have some: their jobs are not read while no machine is of their class.
func (s *Scheduler) UnfitPieces() (pieces []JobID, unread []uint64) {
	for id, t := range s.tasks {
		if len(t.Waiting) == 0 && t.LacksMachines() {
			unread = append(unread, id)
		}
	}
	for _, j := range s.state.Window {
		if j.OfCutJob() && !j.Class.AnyShape(nil, func(sh *state.Shape) bool { return sh.Welcomes(j) }) {
			pieces = append(pieces, j.ID.JobID)
		}
	}
	return pieces, unread
}

// Unavailable takes word that no origin can supply a file, and returns the jobs in the window that read it.
func (s *Scheduler) Unavailable(file uint64) (jobs []JobID) {
	if f := s.state.Files[file]; f != nil {
		s.stager.Unavailable(f)
		for _, rd := range f.Readers {
			jobs = append(jobs, rd.Job.ID.JobID)
		}
	}
	return jobs
}

// explainData adds what is planned for the inputs of j, which is nil if it is not in the window.
func (s *Scheduler) explainData(j *state.Job, w *Wait) {
	g := s.state
	if j == nil {
		w.Data, w.Start = DataUnplanned, g.Remaining()
		return
	}
	r := cmp.Or(j.Home, j.Nearest)
	for _, other := range g.Regions {
		if j.Due == other {
			r = other
		}
	}
	if r == nil {
		return
	}
	var stuck, delayed bool
	w.Region, w.Missing, w.Rate = r.Name, 0, r.Rate()
	if j.Columns != nil {
		w.Columns = j.Wants
	}
	for _, in := range j.Inputs {
		w.Missing += in.File.In(r).Lack(in.File, j.Columns)
		if st := in.File.Find(r); st != nil && st.Transfer != nil {
			stuck = stuck || st.Transfer.Stuck
			if st.Transfer.Delayed != nil {
				delayed, w.Delayed = true, max(w.Delayed, g.Now-st.Transfer.Moved)
			}
		}
	}
	w.Reads = int64(s.stager.Ratio(j) * float64(w.Missing))
	own := float64(w.Reads) / r.Rate()
	switch {
	case j.Streamed != nil:
		w.Data = DataStreamed
	case w.Missing == 0 || j.Scattered:
		w.Data = DataReady
	case j.Spots[r.Index].Overflows:
		w.Data = DataPassing
	case delayed || j.Home == nil && j.Task.Owner.Delayed > 0:
		w.Data = DataDelayed
	case stuck:
		w.Data = DataStuck
	case j.Home != nil:
		w.Data, w.Arrival = DataOnOrder, max(own, float64(r.Ordered)/r.Rate())
	case j.Due != nil:
		w.Data, w.Arrival = DataOnOrder, 2*s.stager.DueIn(j, r)
	default:
		w.Data, w.Arrival = DataQueued, own+min(g.Plan.Fetching, max(0, j.Entered+g.Overdue()-g.Now))
	}
	w.Start = max(w.Arrival, r.Queued())
}
