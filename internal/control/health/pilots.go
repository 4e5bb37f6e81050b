package health

import (
	"log/slog"

	"example.org/tess/api"
	"example.org/tess/internal/control/retry"
)

// strikesToRest is how many jobs in a row a pilot may spoil before it is rested.
const strikesToRest = 3

// A Pilot is the record of one incarnation. Its owner sets the exported fields, and keeps it at one address.
type Pilot struct {
	ID         uint64
	Name, Site string

	strikes   int
	spoiltFor string // the user whose job last met a fault on it, unless one has finished since
	restUntil float64
	ailment   api.Trouble // what it last said, even if it has fallen silent since
	troubled  bool        // it is in Grid.troubled
}

// RestsAt reports whether it is kept from work at a time, for spoiling jobs.
func (p *Pilot) RestsAt(now float64) bool { return now < p.restUntil }

// Troubled reports whether it is kept from work because it says that it gets nowhere.
func (p *Pilot) Troubled() bool { return p.troubled }

type site struct {
	fault        string  // what is wrong with one of its pilots, unless a job has finished there since
	faultUntil   float64 // or until this time
	lastCommit   float64
	disksHealing float64 // until when a pilot whose disk answers again brings no news
}

// A Grid is the health of all. Its owner keeps Now, Lease and Stores up to date. Times are in seconds.
type Grid struct {
	Now, Lease float64
	Stores     Stores

	log           *slog.Logger
	sites         map[string]*site
	troubled      map[*Pilot]bool
	slow          map[string]map[uint64]float64 // when each pilot last named a server
	slowCounted   float64
	storesHealing float64 // until when a pilot that regains the stores brings no news
}

// New returns a grid of which nothing is known.
func New(log *slog.Logger) *Grid {
	return &Grid{log: log, sites: map[string]*site{}, troubled: map[*Pilot]bool{}, slow: map[string]map[uint64]float64{}}
}

func (g *Grid) site(name string) *site {
	if g.sites[name] == nil {
		g.sites[name] = &site{}
	}
	return g.sites[name]
}

// Fit reports whether p may be given work.
func (g *Grid) Fit(p *Pilot) bool { return !p.RestsAt(g.Now) && !p.troubled }

// Finished takes word that an attempt has done all that it was bound for, and perhaps committed its job.
func (g *Grid) Finished(p *Pilot, committed bool) {
	s := g.site(p.Site)
	if p.strikes, p.spoiltFor, s.fault = 0, "", ""; committed {
		s.lastCommit = g.Now
	}
}

// Failed takes word that an attempt of a user's has not. It reports whether p has begun to rest.
func (g *Grid) Failed(p *Pilot, user string, blame retry.Blame, reason string) (rests bool) {
	if blame < retry.IfShared {
		return false
	}
	shared := p.spoiltFor != "" && p.spoiltFor != user
	p.spoiltFor = user
	return (blame == retry.AtOnce || shared) && g.Strike(p, reason)
}

// Strike rests a pilot that keeps spoiling jobs, for longer each time, so that it cannot eat the queue.
func (g *Grid) Strike(p *Pilot, reason string) (rests bool) {
	if p.RestsAt(g.Now) { // its other jobs have met the same trouble
		return false
	}
	if p.strikes++; p.strikes < strikesToRest {
		return false
	}
	rest := g.Lease * float64(int(1)<<min(p.strikes-strikesToRest, 6)) / 4
	p.restUntil = g.Now + rest
	g.Complain(p, "pilot "+p.Name+" spoils its jobs: "+reason, rest+g.Lease) // by then one that is still bad is resting again
	g.log.Warn("resting a pilot", "site", p.Site, "pilot", p.Name, "seconds", rest, "reason", reason)
	return true
}

// Complain makes something the problem of p's site for a while.
func (g *Grid) Complain(p *Pilot, problem string, seconds float64) {
	s := g.site(p.Site)
	s.fault, s.faultUntil = problem, g.Now+seconds
}

// SiteProblem says what is wrong with a site's pilots, if anything.
func (g *Grid) SiteProblem(name string) string {
	if s := g.sites[name]; s != nil && g.Now <= s.faultUntil {
		return s.fault
	}
	return ""
}
