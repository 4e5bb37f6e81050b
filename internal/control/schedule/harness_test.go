package schedule

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"example.org/tess/internal/control/schedule/state"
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
	cfg.Lease, cfg.HalfLife = lease, 86400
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
	caches := g.state.Region(region).Caches
	return caches[file%uint64(len(caches))].Name
}

// submit opens a task of jobs, which need what the first needs.
func (g *rig) submit(t Task, jobs ...Job) uint64 {
	g.nextID++
	t.ID, t.Jobs, t.Needs, t.Submitted = g.nextID, uint32(len(jobs)), jobs[0].Needs, g.state.Now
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
	if g.state.Caches[region] == nil {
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
	for _, j := range g.state.Window {
		for i, r := range g.state.Regions {
			var absent int32
			for _, in := range j.Inputs {
				if !in.File.HeldIn(r, j.Columns) {
					absent++
				}
				if g.state.Files[in.File.ID] != in.File || in.File.Readers[in.Reader].Job != j {
					g.t.Fatalf("job %v is not indexed under file %d", j.ID, in.File.ID)
				}
			}
			sp := j.Spots[i]
			if sp.Absent != absent {
				g.t.Fatalf("job %v lacks %d inputs in %s, but the index says %d", j.ID, absent, r.Name, sp.Absent)
			}
			if sp.Lane != nil {
				if posted++; sp.Lane.Posts[sp.Pos].Job != j {
					g.t.Fatalf("job %v is not where it says it is", j.ID)
				}
			}
		}
	}
	for _, r := range g.state.Regions {
		for t := range r.Boards {
			posted -= g.auditSeat(r.Boards[t].Root, math.Inf(-1), math.Inf(1))
		}
	}
	if posted != 0 {
		g.t.Fatalf("jobs and boards differ by %d posts", posted)
	}
	g.auditPlanner()
	for _, p := range g.state.Pilots {
		if p.Free.Cores < 0 || p.Free.Memory < 0 || p.Free.Disk < 0 {
			g.t.Fatalf("pilot %d is overcommitted: %+v", p.ID, p.Free)
		}
	}
}

func (g *rig) auditSeat(st *state.Seat, low, high float64) (posts int) {
	if st == nil {
		return 0
	}
	if below := st.Below; st.Share < low || st.Share > high || below != st.Sum().Below {
		g.t.Fatalf("the seat of %s is out of order or has a wrong summary", st.User.Name)
	}
	for at, l := range st.Lanes {
		if l.Posts[0].Before(st.Lanes[max(at-1, 0)].Posts[0]) {
			g.t.Fatalf("the lanes of %s are out of order", st.User.Name)
		}
		for i, p := range l.Posts {
			if p.Before(l.Posts[max(i-1, 0)/2]) || st.Own.Least(p.Job.Need) != st.Own {
				g.t.Fatalf("a lane of %s is out of order or hides job %v", st.User.Name, p.Job.ID)
			}
		}
		posts += len(l.Posts)
	}
	return posts + g.auditSeat(st.Left, low, st.Share) + g.auditSeat(st.Right, st.Share, high)
}

// auditPlanner recomputes the sums that the planner keeps.
func (g *rig) auditPlanner() {
	g.t.Helper()
	for i, r := range g.state.Regions {
		var work float64
		var flying int64
		for _, j := range g.state.Window {
			var lack int64
			for _, in := range j.Inputs {
				lack += in.File.Promised(r).Lack(in.File, j.Columns)
			}
			if lack != j.Spots[i].Lack {
				g.t.Fatalf("job %v lacks %d bytes that %s has not ordered, but the planner says %d", j.ID, lack, r.Name, j.Spots[i].Lack)
			}
			if j.Home == r {
				work += j.Work()
			}
		}
		for _, fl := range r.Transfers {
			held := fl.File.In(r)
			if flying += fl.Left; held.Meets(fl.Want) || fl.Want == nil && fl.Left != max(held.Lack(fl.File, nil), fl.Bytes/128) {
				g.t.Fatalf("%s awaits %d bytes of file %d, and lacks %d", r.Name, fl.Left, fl.File.ID, held.Lack(fl.File, nil))
			}
		}
		g.auditRoom(r)
		if math.Abs(work-r.Work) > 1e-3 || flying != r.Ordered {
			g.t.Fatalf("%s has %g core-seconds and %d bytes on order, but the planner says %g and %d", r.Name, work, flying, r.Work, r.Ordered)
		}
	}
	if g.state.Counted != len(g.state.Window)+len(g.runs) {
		g.t.Fatalf("the planner counts %d jobs of %d", g.state.Counted, len(g.state.Window)+len(g.runs))
	}
}

// auditRoom recomputes the accounts of r's caches.
func (g *rig) auditRoom(r *state.Region) {
	g.t.Helper()
	for _, c := range r.Caches {
		want := state.Room{Capacity: c.Capacity, Pinnable: c.Pinnable}
		for _, f := range g.state.Files {
			for _, h := range f.Held {
				if h.Cache == c && h.Rank >= Wanted {
					want.Ranked[h.Rank] += h.Bytes(f) + state.FileOverhead
				}
			}
			if st := f.Find(r); st != nil && st.Cache == c {
				want.Fed += st.Fed
			}
		}
		for _, fl := range slices.Concat(r.Transfers, r.Stalled) {
			if fl.Cache == c {
				want.Ordered += fl.Left
			}
		}
		if c.Room != want {
			g.t.Fatalf("cache %s is taken up by %+v, but the planner says %+v", c.Name, want, c.Room)
		}
	}
}
