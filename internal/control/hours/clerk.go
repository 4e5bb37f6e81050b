package hours

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"example.org/tess/internal/control/schedule"
)

// Planner is what a Clerk asks of the scheduler.
type Planner interface {
	Queued(task uint64) int
	Holdups(task uint64, pick int, h *schedule.Holdups)
	Inflows() []schedule.Inflow
}

// A Clerk takes one leader's notes. Its times are in seconds on that leader's clock.
type Clerk struct {
	planner Planner
	epoch   float64 // the time of day at which that clock read 0
	finest  int     // among the widths

	accounts map[uint64]*account
	roll     []*account // in the order in which they are visited; ended ones leave when their turn comes
	cursor   int
	picks    int

	regions    map[string]*region
	sites      map[string]*site
	origins    map[string]origin
	flows      []*region // in the planner's order
	idle, lent float64   // cores, at the last look
	looked     float64
	work       [2]float64 // the last time between two looks in which the grid had work
	round      demand     // of the visits so far
	demand     demand     // of the last whole round

	generation, seq uint64 // of the open entry
	periods         map[period]*sums
	tasks           map[uint64]*sums
	news            bool // it has more than an idle grid
	sealed          *Entry
}

type period struct {
	width uint32
	start int64
}

func (p period) sheet(s *sums) *Sheet { return s.into(&Sheet{WidthS: p.width, StartS: p.start}) }

// NewClerk returns one for a leadership that began at some time of day.
func NewClerk(p Planner, generation uint64, beganMs int64) *Clerk {
	return &Clerk{
		planner: p, epoch: float64(beganMs) / 1000, generation: generation, seq: 1, accounts: map[uint64]*account{},
		regions: map[string]*region{}, sites: map[string]*site{}, periods: map[period]*sums{}, tasks: map[uint64]*sums{},
	}
}

func (c *Clerk) ms(t float64) int64 { return int64(math.Round((c.epoch + t) * 1000)) }

func (c *Clerk) period(p period) *sums {
	if c.periods[p] == nil {
		c.periods[p] = &sums{}
	}
	return c.periods[p]
}

// over calls fn with the periods that cover a stretch of time, and the part of it that lies in each. They are wider further back,
// so that hours of lost work change only some twenty periods.
func (c *Clerk) over(from, to float64, fn func(s *sums, from, to float64)) {
	all, latest := widths(), c.epoch+to
	for end, first := latest, c.epoch+from; end > first; {
		i := c.finest
		for i+1 < len(all) && latest-end >= float64(all[i+1]) && math.Mod(end, float64(all[i+1])) == 0 {
			i++
		}
		width := float64(all[i])
		start := (math.Ceil(end/width) - 1) * width
		fn(c.period(period{all[i], int64(start)}), max(start, first)-c.epoch, end-c.epoch)
		end = start
	}
}

// move puts some core-seconds that were counted as running, evenly over a stretch of time, down to another cause.
func (c *Clerk) move(region string, to key, coreS, from, until float64) {
	c.over(from, until, func(s *sums, a, b float64) {
		part := coreS * (b - a) / (until - from)
		s.add(key{Running, region}, -part)
		s.add(to, part)
	})
}

const (
	// rowsPerEntry bounds the size of one, and the time to apply it. The rest follow at once, and a reader may miss them meanwhile.
	rowsPerEntry = 10_000
	// idlePeriods is how many of an idle grid's gather before they are worth a write.
	idlePeriods = 300
)

// Seal returns the entry that is to be logged next, if there is one, and whether more is waiting. It returns the same until Logged is called.
func (c *Clerk) Seal() (e *Entry, more bool) {
	if c.sealed != nil || !c.news && len(c.tasks) == 0 && len(c.periods) <= idlePeriods {
		return c.sealed, false
	}
	e, rows := &Entry{Generation: c.generation, Seq: c.seq}, 0
	for p, s := range c.periods {
		if rows += len(s.rows); rows > rowsPerEntry && len(e.Periods) > 0 {
			break
		}
		e.Periods = append(e.Periods, p.sheet(s))
		delete(c.periods, p)
	}
	for task, s := range c.tasks {
		if rows += len(s.rows) + 1; rows > rowsPerEntry {
			break
		}
		e.Tasks = append(e.Tasks, s.into(&Sheet{Task: task}))
		delete(c.tasks, task)
	}
	c.sealed, c.seq, c.news = e, c.seq+1, len(c.periods)+len(c.tasks) > 0
	return e, c.news
}

// Logged takes word that the sealed entry has been applied.
func (c *Clerk) Logged() { c.sealed = nil }

// Shed bounds what waits while the log takes no entries.
func (c *Clerk) Shed() {
	if len(c.periods) > keptPeriods {
		oldest := slices.SortedFunc(maps.Keys(c.periods), func(a, b period) int { return cmp.Compare(a.start, b.start) })
		for _, p := range oldest[:len(oldest)-keptPeriods] {
			delete(c.periods, p)
		}
	}
	if len(c.tasks) > KeptTasks/2 {
		clear(c.tasks)
	}
}

// Unlogged returns the entries that the log may lack: all their periods, or with tasks, all that they say of those.
func (c *Clerk) Unlogged(tasks ...uint64) []*Entry {
	open := &Entry{Generation: c.generation, Seq: c.seq}
	if len(tasks) == 0 {
		for p, s := range c.periods {
			open.Periods = append(open.Periods, p.sheet(s))
		}
	}
	for _, task := range tasks {
		if s := c.tasks[task]; s != nil {
			open.Tasks = append(open.Tasks, s.into(&Sheet{Task: task}))
		}
	}
	if c.sealed != nil {
		return []*Entry{c.sealed, open}
	}
	return []*Entry{open}
}
