package schedule

import (
	"fmt"
	"math"
	"slices"
	"testing"
)

const (
	gib   = 1 << 30
	lease = 60
)

// A rig is a queue and some pilots around a Scheduler.
type rig struct {
	*Scheduler
	t       testing.TB
	waiting map[JobID]Job
	running []Binding
	orders  []Orders
	origin  func(uint64) string
	ranks   map[string]map[uint64]Rank // as each cache was last told
	reads   int                        // jobs that the scheduler has read
	nextID  uint64
}

func newRig(t testing.TB, cfg Config) *rig {
	g := &rig{t: t, waiting: map[JobID]Job{}, ranks: map[string]map[uint64]Rank{}, origin: func(uint64) string { return "" }}
	cfg.Lease, cfg.HalfLife, cfg.Pieces = lease, 86400, true
	var err error
	if g.Scheduler, err = New(cfg, g); err != nil {
		t.Fatal(err)
	}
	g.Advance(1)
	return g
}

func (g *rig) Waiting(task uint64, from, to uint32) (jobs []Job) {
	for n := from; n < to; n++ {
		if j, ok := g.waiting[JobID{Task: task, Job: n}]; ok {
			jobs = append(jobs, j)
			g.reads++
		}
	}
	return jobs
}

func (g *rig) Origin(file uint64) string { return g.origin(file) }

// Owner gives a region's files to its caches in turn.
func (g *rig) Owner(file uint64, region string) string {
	caches := g.state.region(region).caches
	return caches[file%uint64(len(caches))].name
}

// submit opens a task of jobs, which need what the first needs.
func (g *rig) submit(t Task, jobs ...Job) uint64 {
	g.nextID++
	t.ID, t.Jobs, t.Needs, t.Submitted = g.nextID, uint32(len(jobs)), jobs[0].Needs, g.state.now
	for n, j := range jobs {
		j.ID = AttemptID{JobID: JobID{Task: t.ID, Job: uint32(n)}, Attempt: 1}
		g.waiting[j.ID.JobID] = j
	}
	g.OpenTask(t)
	return t.ID
}

func many(n int, j Job) []Job { return slices.Repeat([]Job{j}, n) }

func reading(files ...uint64) Job {
	j := Job{Saves: true, Estimate: 1000}
	for _, f := range files {
		j.Inputs = append(j.Inputs, Input{File: f, Size: gib})
	}
	return j
}

func (g *rig) join(m Machine) uint64 {
	g.nextID++
	if m.Pilot = fmt.Sprint("p", g.nextID); m.Host == "" {
		g.SetPilot(g.nextID, withHost(m))
	} else {
		g.SetPilot(g.nextID, m)
	}
	return g.nextID
}

func withHost(m Machine) Machine {
	m.Host = m.Pilot
	return m
}

// hold gives a region's one cache the whole of some files.
func (g *rig) hold(region string, files ...uint64) {
	if g.state.caches[region] == nil {
		g.AddCache(region, region)
		g.ranks[region] = map[uint64]Rank{}
		g.SetTraffic(region, Traffic{Capacity: 1000 * gib})
	}
	for _, f := range files {
		g.SetWarmth(region, f, Whole)
	}
}

func (g *rig) match() (bound []Binding) {
	for more := true; more; {
		var next []Binding
		next, more = g.Match()
		orders, morePlans := g.Plan()
		for _, o := range orders {
			for _, rk := range o.Ranks {
				g.ranks[rk.Cache][rk.File] = rk.Rank
			}
		}
		bound, g.orders, more = append(bound, next...), append(g.orders, orders...), more || morePlans
	}
	for _, b := range bound {
		if _, ok := g.waiting[b.ID.JobID]; !ok && b.Steps <= 1 {
			g.t.Fatalf("job %v was bound while it did not wait", b.ID)
		}
		delete(g.waiting, b.ID.JobID)
	}
	g.running = append(g.running, bound...)
	return bound
}

// expect matches, and checks which tasks got which pilots.
func (g *rig) expect(want ...[2]uint64) {
	g.t.Helper()
	var got [][2]uint64
	for _, b := range g.match() {
		got = append(got, [2]uint64{b.ID.Task, b.Pilot})
	}
	if !slices.Equal(got, want) {
		g.t.Fatalf("bound (task, pilot) %v, want %v", got, want)
	}
}

// finish ends the oldest running attempt.
func (g *rig) finish(after float64) Binding {
	b := g.running[0]
	g.running = g.running[1:]
	g.End(b.ID, &Usage{Computed: after})
	return b
}

// audit recomputes every index and summary, and compares.
func (g *rig) audit() {
	g.t.Helper()
	posted := 0
	for _, j := range g.state.window {
		for i, r := range g.state.regions {
			var absent int32
			for _, in := range j.inputs {
				if !in.file.heldIn(r) {
					absent++
				}
				if g.state.files[in.file.id] != in.file || in.file.readers[in.reader].job != j {
					g.t.Fatalf("job %v is not indexed under file %d", j.id, in.file.id)
				}
			}
			sp := j.spots[i]
			if sp.absent != absent {
				g.t.Fatalf("job %v lacks %d inputs in %s, but the index says %d", j.id, absent, r.name, sp.absent)
			}
			if sp.lane != nil {
				if posted++; sp.lane.posts[sp.pos].job != j {
					g.t.Fatalf("job %v is not where it says it is", j.id)
				}
			}
		}
	}
	for _, r := range g.state.regions {
		for t := range r.boards {
			posted -= g.auditSeat(r.boards[t].root, math.Inf(-1), math.Inf(1))
		}
	}
	if posted != 0 {
		g.t.Fatalf("jobs and boards differ by %d posts", posted)
	}
	g.auditPlanner()
	for _, p := range g.state.pilots {
		if p.free.cores < 0 || p.free.memory < 0 || p.free.disk < 0 {
			g.t.Fatalf("pilot %d is overcommitted: %+v", p.id, p.free)
		}
	}
}

func (g *rig) auditSeat(st *seat, low, high float64) (posts int) {
	if st == nil {
		return 0
	}
	if below := st.below; st.share < low || st.share > high || below != st.sum().below {
		g.t.Fatalf("the seat of %s is out of order or has a wrong summary", st.user.name)
	}
	for _, l := range st.lanes {
		for i, p := range l.posts {
			if p.before(l.posts[max(i-1, 0)/2]) || st.own.least(p.job.need) != st.own {
				g.t.Fatalf("a lane of %s is out of order or hides job %v", st.user.name, p.job.id)
			}
		}
		posts += len(l.posts)
	}
	return posts + g.auditSeat(st.left, low, st.share) + g.auditSeat(st.right, st.share, high)
}

// auditPlanner recomputes the sums that the planner keeps.
func (g *rig) auditPlanner() {
	g.t.Helper()
	for i, r := range g.state.regions {
		var work float64
		var flying int64
		for _, j := range g.state.window {
			var lack int64
			for _, in := range j.inputs {
				if in.file.lacks(r) {
					lack += in.file.bytes(^in.file.parts(r))
				}
			}
			if lack != j.spots[i].lack {
				g.t.Fatalf("job %v lacks %d bytes that %s has not ordered, but the planner says %d", j.id, lack, r.name, j.spots[i].lack)
			}
			if j.home == r {
				work += j.work()
			}
		}
		for _, fl := range r.transfers {
			flying += fl.file.bytes(^fl.file.parts(r))
		}
		g.auditRoom(r)
		if math.Abs(work-r.work) > 1e-3 || flying != r.ordered {
			g.t.Fatalf("%s has %g core-seconds and %d bytes on order, but the planner says %g and %d", r.name, work, flying, r.work, r.ordered)
		}
	}
	if g.state.counted != len(g.state.window)+len(g.runs) {
		g.t.Fatalf("the planner counts %d jobs of %d", g.state.counted, len(g.state.window)+len(g.runs))
	}
}

// auditRoom recomputes the accounts of r's caches.
func (g *rig) auditRoom(r *region) {
	g.t.Helper()
	for _, c := range r.caches {
		want := room{capacity: c.capacity, pinnable: c.pinnable}
		for _, f := range g.state.files {
			for _, h := range f.held {
				if h.cache == c && h.rank >= Wanted {
					want.ranked[h.rank] += f.bytes(h.parts) + fileOverhead
				}
			}
			if st := f.find(r); st != nil && st.cache == c {
				want.fed += st.fed
			}
		}
		for _, fl := range slices.Concat(r.transfers, r.stalled) {
			if fl.cache == c {
				want.ordered += fl.left
			}
		}
		if c.room != want {
			g.t.Fatalf("cache %s is taken up by %+v, but the planner says %+v", c.name, want, c.room)
		}
	}
}
