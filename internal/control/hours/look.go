package hours

import (
	"math"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule"
)

// A Scene is what the leader knows of the grid at one moment.
type Scene struct {
	Now     float64
	NowMs   int64 // the time of day
	Lease   float64
	Sites   []Site
	Regions []Region
	// ColdBytes have been fetched since the last scene, when no region had them.
	ColdBytes float64
	// Origins have the bytes that each has sent since then, and Egress their rates in the layout.
	Origins, Egress map[string]float64
}

// A Site has the cores that its pilots lend, and those that jobs hold.
type Site struct {
	Name, Region string
	Cores, Busy  float64
	// Withheld are the empty cores of drained machines. No job could have had them, so they count only in the accounts of usage.
	Withheld float64

	Pilots, Reclaimable, MemoryBytes, GPUs float64
}

// A Region has the bytes that its caches have moved since the last scene.
type Region struct {
	Name            string
	CutOff          bool
	Fetched, Served float64
	Capped          bool // the layout has its link's rate
	Waits           *api.FetchWaits
}

const (
	tasksPerLook = 128
	jobsPerVisit = 2
	// postLeases is how often an open task's sums are logged, and so the most of them that a failover loses.
	// With many tasks open it is less often, so that no more than postsPerLease are.
	postLeases    = 0.25
	postsPerLease = 2000
)

// demand is the cores that the waiting jobs want.
type demand struct {
	cores  float64
	unfit  float64                     // that no pilot could give
	capped float64                     // that their users may not have
	unread float64                     // that are too far back in the queue to be planned for, and are taken to be like the rest
	room   map[*region]map[key]float64 // that would find room in a region, by what keeps them out
}

// Look counts the time since the last.
func (c *Clerk) Look(s Scene) {
	c.epoch = float64(s.NowMs)/1000 - s.Now
	for i, width := range widths() {
		if i == 0 || float64(width) <= s.Lease {
			c.finest = i
		}
	}
	if s.Now-c.looked > s.Lease+1 { // this process stood still, and saw nothing
		c.looked = s.Now
	}
	rates, bytes := c.survey(s)
	c.visitSome(s)
	busy := c.shareCores(rates)
	if busy && s.Now > c.looked {
		c.work = [2]float64{c.looked, s.Now}
	}
	// Caches tell of their traffic late, so what is heard within a lease of some work is that work's.
	if from, until := c.work[0], c.work[1]; until > from && s.Now-until <= s.Lease {
		c.over(from, until, func(p *sums, a, b float64) {
			for k, n := range bytes.rows {
				if busy || k.kind != linkBytes {
					p.add(k, n*(b-a)/(until-from))
					c.news = c.news || n > 0
				}
			}
		})
	}
	c.over(c.looked, s.Now, func(p *sums, from, to float64) {
		for k, rate := range rates.rows {
			p.add(k, rate*(to-from))
		}
		if busy {
			p.worked(c.ms(from), c.ms(to))
		}
	})
	c.looked, c.news = s.Now, c.news || busy
}

// survey takes in the sites and links. It returns what they add in a second, and what they have added since the last look.
func (c *Clerk) survey(s Scene) (rates, bytes *sums) {
	rates, bytes, c.idle, c.lent = &sums{}, &sums{}, 0, 0
	for _, r := range c.regions {
		r.idle, r.sites = 0, r.sites[:0]
	}
	hour := c.period(period{3600, s.NowMs / 3600_000 * 3600})
	for _, at := range s.Sites {
		site, idle := c.site(at.Name, at.Region), max(at.Cores-at.Withheld-at.Busy, 0)
		site.region.idle, site.region.sites = site.region.idle+idle, append(site.region.sites, site)
		c.idle, c.lent = c.idle+idle, c.lent+idle+at.Busy
		rates.add(key{Running, at.Region}, at.Busy)
		rates.add(key{lentCores, at.Region}, idle+at.Busy)
		rates.add(key{siteCores, at.Name}, at.Cores-at.Withheld)
		rates.add(key{withheldCores, at.Name}, at.Withheld)
		for i, n := range [...]float64{at.Pilots, at.Cores, at.MemoryBytes, at.GPUs, at.Reclaimable} {
			hour.add(key{shapePilots + Kind(i), at.Name}, n*(s.Now-c.looked))
		}
	}
	bytes.add(key{kind: coldBytes}, s.ColdBytes)
	for name, n := range s.Origins {
		bytes.add(key{originBytes, name}, n)
	}
	seen := map[string]Region{}
	for _, r := range s.Regions {
		seen[r.Name] = r
		bytes.add(key{fetchedBytes, r.Name}, r.Fetched)
		bytes.add(key{servedBytes, r.Name}, r.Served)
		for i, n := range [...]float64{r.Waits.GetCappedS(), r.Waits.GetOfOrigins(), r.Waits.GetOriginsQueuedS(), r.Waits.GetOfOthers(), r.Waits.GetOthersQueuedS()} {
			bytes.add(key{cappedSeconds + Kind(i), r.Name}, n)
		}
	}
	c.judgeLinks(s, seen)
	for _, r := range c.flows {
		if r.judgeSites(c.fade(s)); r.flow.Caches > 0 {
			bytes.add(key{linkBytes, r.name}, r.flow.Top*(s.Now-c.looked))
		}
	}
	return rates, bytes
}

// visitSome goes on with the round of the open tasks.
func (c *Clerk) visitSome(s Scene) {
	postAfter := s.Lease * max(postLeases, float64(len(c.accounts))/postsPerLease)
	for visits := 0; visits < tasksPerLook && c.cursor < len(c.roll); {
		a := c.roll[c.cursor]
		if a.ended {
			last := len(c.roll) - 1
			c.roll[c.cursor], c.roll[last], c.roll = c.roll[last], nil, c.roll[:last]
			continue
		}
		if c.visit(a, s.Now); s.Now-a.posted >= postAfter && a.running+a.uploading+a.queued > 0 || s.Now-a.posted >= 100*postAfter {
			c.post(a, s.Now)
		}
		c.cursor, visits = c.cursor+1, visits+1
	}
	if c.cursor == len(c.roll) {
		c.cursor, c.demand, c.round = 0, c.round, demand{}
	}
}

// visit finds out why a task's jobs wait, and adds them to the round's demand.
func (c *Clerk) visit(a *account, now float64) {
	a.advance(now)
	if a.queued = c.planner.Queued(a.task); a.queued > 0 {
		var h schedule.Holdups
		a.why = a.why[:0]
		for range jobsPerVisit {
			c.picks += 7919 // a prime, so that all jobs get their turn
			c.planner.Holdups(a.task, c.picks%math.MaxInt32, &h)
			a.why = c.sample(a.why, &h, float64(a.queued*h.Cores)/jobsPerVisit)
		}
	}
	if a.why != nil {
		a.explain()
	}
}

// sample appends the causes of one job's wait, which stands for so many cores of demand.
func (c *Clerk) sample(why []share, h *schedule.Holdups, cores float64) []share {
	const part = 1.0 / jobsPerVisit
	c.round.cores += cores
	switch {
	case h.Unfit:
		c.round.unfit += cores
		return append(why, share{key{kind: Machine}, part})
	case h.Capped:
		c.round.capped += cores
		return append(why, share{key{kind: FairShare}, part})
	case len(h.In) == 0:
		c.round.unread += cores
		return c.likeOthers(why, part, cores)
	}
	idle, room := part*c.idleShare(cores), 0.0
	for i, r := range c.flows {
		if h.In[i] != schedule.NoSlot {
			room += r.idle
		}
	}
	if why = append(why, share{key{kind: FairShare}, part - idle}); room == 0 {
		return append(why, share{key{kind: Machine}, idle})
	}
	for i, r := range c.flows {
		if h.In[i] != schedule.NoSlot && r.idle > 0 {
			k := c.blame(h, i)
			why = append(why, share{k, idle * r.idle / room})
			c.round.want(r, k, cores*r.idle/room)
		}
	}
	return why
}

func (d *demand) want(r *region, k key, cores float64) {
	if d.room == nil {
		d.room = map[*region]map[key]float64{}
	}
	if d.room[r] == nil {
		d.room[r] = map[key]float64{}
	}
	d.room[r][k] += cores
}

// idleShare is the part of a wait that would be saved if the empty cores were filled. The rest is a wait for other jobs to end.
func (c *Clerk) idleShare(wanted float64) float64 {
	if c.lent == 0 {
		return 1
	}
	return min(1, c.idle/min(c.lent, max(wanted, c.demand.cores-c.demand.unfit-c.demand.capped, 1)))
}

// likeOthers appends the causes of a wait that is known only to be like that of the jobs which the planner has in hand.
func (c *Clerk) likeOthers(why []share, part, cores float64) []share {
	idle, all, kinds := part*c.idleShare(cores), 0.0, map[Kind]float64{}
	for _, causes := range c.demand.room {
		for k, n := range causes {
			kinds[k.kind], all = kinds[k.kind]+n, all+n
		}
	}
	if why = append(why, share{key{kind: FairShare}, part - idle}); all == 0 {
		return append(why, share{key{kind: Scheduler}, idle})
	}
	for kind, n := range kinds {
		why = append(why, share{key{kind: kind}, idle * n / all})
	}
	return why
}

// shareCores adds the causes of the empty cores to rates, and reports whether the grid has work.
//
// Jobs that would find room claim it first. The cores that are left are shared by what the unfinished jobs are doing,
// since the night would be over but for them.
func (c *Clerk) shareCores(rates *sums) (busy bool) {
	d, doing := &c.demand, sums{}
	spare, placed, fit := c.idle, 0.0, d.cores-d.unfit-d.capped
	scale := fit / max(fit-d.unread, 1e-9)
	doing.add(key{kind: Tail}, c.lent-c.idle)
	for _, r := range c.regions {
		doing.add(key{Upload, r.name}, r.uploading)
		for k, cores := range d.room[r] {
			doing.add(k, scale*cores)
			placed += scale * cores
		}
	}
	for r, causes := range d.room {
		wanted := 0.0
		for _, cores := range causes {
			wanted += cores
		}
		taken := min(r.idle, scale*wanted)
		for k, cores := range causes {
			rates.add(k, taken*cores/wanted)
		}
		spare -= taken
	}
	unplaced := d.cores - d.capped - placed
	doing.add(key{kind: FairShare}, d.capped)
	doing.add(key{kind: Machine}, max(unplaced, 0))
	all := 0.0
	for _, cores := range doing.rows {
		all += cores
	}
	if all == 0 {
		rates.add(key{kind: NoWork}, c.idle)
		rates.add(key{kind: idleSeconds}, 1)
		return false
	}
	for k, cores := range doing.rows {
		rates.add(k, max(spare, 0)*cores/all)
	}
	rates.add(key{kind: busySeconds}, 1)
	return true
}

// NothingFits reports whether jobs wait, and no pilot could run any of those that were last sampled.
func (c *Clerk) NothingFits() bool { return c.demand.cores > 0 && c.demand.unfit == c.demand.cores }
