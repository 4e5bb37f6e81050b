package schedule

import (
	"maps"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule/state"
)

const (
	// stockPerCore bounds a stock of short jobs, and stockRate how many jobs a second may enter all stocks, after a first stockBurst.
	stockPerCore = 64
	stockRate    = 1000
	stockBurst   = 30_000
)

// Stocks chooses the waiting jobs that each region may start by itself when it is cut off: those that have never run and are
// ready there, each in one region. While a region is in touch, its stock changes no other decision.
type Stocks struct {
	s        *Scheduler
	byRegion []*stock
	owed     float64 // jobs that have entered stocks ahead of stockRate
	paid     float64 // when that was last reduced

	aside    map[JobID]*asideJob
	released int // cores of the jobs that were set aside and are in the window again
}

type stock struct {
	region *state.Region
	jobs   []entry
	work   float64
	hasRun map[uint64]bool // tasks with much software, which it then holds
	listed bool            // so its relays can take one

	away      bool
	returning bool // it is away, but its relays are telling what they have seen
	since     float64
	aside     []*asideJob // the next to be released last; some may have gone
	// sorted is how many of them are in order, and judged when their urgency was last looked at.
	sorted int
	judged float64
}

// An entry has what List needs of a job, so that it need not visit each of a very large stock.
type entry struct {
	job   *state.Job
	id    JobID
	owner *state.User
	work  float64
	ready bool
}

func entryOf(j *state.Job) entry {
	return entry{j, j.ID.JobID, j.Task.Owner, j.Work(), j.Spots[j.Stock.Index].Absent == 0}
}

// note takes word that a waiting job's length, or where it is ready, may have changed.
func (ss *Stocks) note(j *state.Job) {
	if j.Stock != nil {
		ss.of(j.Stock).jobs[j.InStock] = entryOf(j)
	}
}

// Stocked is a job in a stock.
type Stocked struct {
	ID          AttemptID
	Tags        []string
	MachineDisk int64
	Time        float64 // that its pilot must have left
	Steady      bool    // it keeps off reclaimable machines
}

// Stocks is the part that keeps regions' stocks.
func (s *Scheduler) Stocks() *Stocks { return &s.stocks }

func (ss *Stocks) of(r *state.Region) *stock {
	for i := len(ss.byRegion); i <= r.Index; i++ {
		ss.byRegion = append(ss.byRegion, &stock{region: ss.s.state.Regions[i], hasRun: map[uint64]bool{}})
	}
	return ss.byRegion[r.Index]
}

// List returns a region's stock. A region has none until this has been called.
func (ss *Stocks) List(region string) []JobID {
	g := ss.s.state
	st := ss.of(g.Region(region))
	st.listed, st.work = true, 0
	maps.DeleteFunc(st.hasRun, func(task uint64, _ bool) bool { return ss.s.tasks[task] == nil })
	ids := make([]JobID, 0, len(st.jobs))
	limited := g.Config.MaxRunning > 0 || len(g.Limits) > 0
	for _, e := range slices.Backward(st.jobs) {
		if !e.ready && g.Now > g.Config.Lease || limited && e.owner.Stocked > g.MostRunning(e.owner) {
			ss.remove(e.job)
		} else {
			ids = append(ids, e.id)
		}
	}
	for _, e := range st.jobs {
		st.work += e.work
	}
	return ids
}

// Find describes a job if it is in a region's stock.
func (ss *Stocks) Find(region string, id JobID) (Stocked, bool) {
	j := ss.s.find(id, func(j *state.Job) bool { return j.Stock != nil && j.Stock.Name == region })
	if j == nil {
		return Stocked{}, false
	}
	return Stocked{ID: j.ID, Tags: j.Class.Tags, MachineDisk: j.Need.MachineDisk, Time: j.Need.Time, Steady: j.Confined()}, true
}

func (st *stock) load(more float64) float64 { return (st.work + more) / float64(st.region.Cores) }

// consider puts a job in the least loaded stock that has room for it, or moves it there from a much fuller one.
func (ss *Stocks) consider(j *state.Job) {
	g, u := ss.s.state, j.Task.Owner
	ss.note(j)
	ss.owed, ss.paid = max(0, ss.owed-(g.Now-ss.paid)*stockRate), g.Now
	if !j.Untried || g.Now-j.Entered < g.Config.Lease/4 || ss.owed > stockBurst || j.Stock == nil && u.Stocked >= g.MostRunning(u)-u.Running {
		return
	}
	if float64(j.Length)*stockPerCore < graceLeases*g.Config.Lease { // their tickets would cost the leader a tenth of its speed, and last only moments
		return
	}
	best, least := (*stock)(nil), api.CutLeases*g.Config.Lease+float64(j.Length)
	if j.Stock != nil {
		if j.Stock.Cores == 0 && g.Now < ss.of(j.Stock).since+graceLeases*g.Config.Lease { // it may be cut off, and not yet known to be
			return
		}
		least = min(least, 0.75*ss.of(j.Stock).load(0))
	}
	for i, st := range ss.byRegion {
		r, sp := st.region, &j.Spots[i]
		if sp.Lane != nil && sp.Absent == 0 && st.listed && !st.away && len(st.jobs) < stockPerCore*r.Cores && st.load(j.Work()) < least &&
			(r.Steady > 0 || !j.Confined()) && (j.Task.Software <= api.StockedSoftwareBytes || st.hasRun[j.Task.ID]) && j.Class.FitsIn(r) {
			best, least = st, st.load(j.Work())
		}
	}
	if best != nil {
		ss.remove(j)
		ss.add(j, best)
		ss.owed++
	}
}

func (ss *Stocks) add(j *state.Job, st *stock) {
	j.Stock, j.InStock = st.region, int32(len(st.jobs))
	st.jobs, st.work = append(st.jobs, entryOf(j)), st.work+j.Work()
	j.Task.Owner.Stocked++
}

func (ss *Stocks) remove(j *state.Job) {
	if j.Stock == nil {
		return
	}
	st := ss.of(j.Stock)
	n := len(st.jobs) - 1
	st.jobs[j.InStock], st.jobs[n].job.InStock = st.jobs[n], j.InStock
	st.jobs, st.work, j.Stock = slices.Delete(st.jobs, n, n+1), max(st.work-j.Work(), 0), nil
	j.Task.Owner.Stocked--
}

// dropped is for a job that leaves the window.
func (ss *Stocks) dropped(j *state.Job) {
	if j.RanIn != nil && j.Task.Software > api.StockedSoftwareBytes && ss.of(j.RanIn).listed {
		ss.of(j.RanIn).hasRun[j.Task.ID] = true
	}
	if ss.remove(j); j.WasAside {
		ss.released -= j.Need.Cores
	}
}
