package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/tess/api"
)

// A pilot that is alive but gets nowhere says so, and gets no work meanwhile. The jobs of attempts that stay stuck on it are offered to others.

const (
	// stuckForLeases is how long an attempt is left to a pilot that has said that it is stuck.
	stuckForLeases = 2
	// mostReprieves bounds how long pilots that keep falling ill and recovering can hold up another's job.
	mostReprieves = 10
	// troubledShown is how many such pilots get a line each among the grid's problems.
	troubledShown = 5
)

// Words continues a sentence about a pilot.
func Words(t api.Trouble) string {
	switch t {
	case api.Trouble_TROUBLE_DISK:
		return "has a disk that takes no writes"
	case api.Trouble_TROUBLE_STORES:
		return "reaches only stores that can take nothing, or cannot reach any store"
	default:
		return "cannot work"
	}
}

// Hear takes what p now says of itself. If it has recovered, those that shared its trouble are about to notice the same.
// Hear returns their ids, and their attempts should be reprieved, or the first would take the others' jobs.
func (g *Grid) Hear(p *Pilot, trouble api.Trouble) (healing []uint64) {
	was := p.ailment
	p.ailment = trouble
	switch {
	case trouble == api.Trouble_TROUBLE_UNSPECIFIED:
		if g.Silent(p); was != trouble {
			return g.sharing(p.Site, was)
		}
	case trouble == api.Trouble_TROUBLE_STORES && g.Stores.Lone: // no pilot finds a store with a partner, and all go on computing
		g.Silent(p)
	case !p.troubled:
		p.troubled, g.troubled[p] = true, true
		g.log.Warn("a pilot gets no work, since it "+Words(trouble), "site", p.Site, "pilot", p.Name)
	}
	return nil
}

// Silent takes word that p no longer tells of any trouble.
func (g *Grid) Silent(p *Pilot) {
	if p.troubled {
		p.troubled = false
		delete(g.troubled, p)
	}
}

// sharing returns the pilots that have a trouble, unless they have just been told of. A disk is shared only within a site.
func (g *Grid) sharing(site string, trouble api.Trouble) (ids []uint64) {
	stores, healing := trouble == api.Trouble_TROUBLE_STORES, &g.site(site).disksHealing
	if stores {
		healing = &g.storesHealing
	}
	if g.Now < *healing {
		return nil
	}
	*healing = g.Now + g.Lease/2
	for p := range g.troubled {
		if p.ailment == trouble && (stores || p.Site == site) {
			ids = append(ids, p.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// A Stall is the record of how one attempt is held up by its pilot's trouble.
type Stall struct {
	Since   float64     // 0 unless it is
	Offered api.Trouble // set once its job is offered to others for that
	Sites   []string    // if set, only these sites' pilots are offered it

	reprieves int
}

// Overdue takes word whether an attempt on p is stuck, and reports whether that has lasted too long.
func (g *Grid) Overdue(p *Pilot, s *Stall, stuck bool) bool {
	if !stuck || p.ailment == api.Trouble_TROUBLE_STORES && (g.Stores.Up == 0 || g.Stores.Lone) {
		*s = Stall{reprieves: s.reprieves}
		return false
	}
	if s.Since == 0 {
		s.Since = g.Now
	}
	return g.Now >= s.Since+stuckForLeases*g.Lease
}

// Reprieve leaves a stuck attempt to its pilot afresh, and reports whether it has.
func (g *Grid) Reprieve(s *Stall) bool {
	if s.Since == 0 || s.reprieves >= mostReprieves {
		return false
	}
	*s = Stall{Since: g.Now, reprieves: s.reprieves + 1}
	return true
}

// CommittedSince names the sites that have reached the stores since a time.
func (g *Grid) CommittedSince(since float64) (sites []string) {
	for name, s := range g.sites {
		if s.lastCommit > since {
			sites = append(sites, name)
		}
	}
	slices.Sort(sites)
	return sites
}

// Troubled counts the pilots that get nowhere.
func (g *Grid) Troubled() int { return len(g.troubled) }

// Problems has a line for each of the first of them, and one for the rest.
func (g *Grid) Problems() (lines []string) {
	pilots := slices.SortedFunc(maps.Keys(g.troubled), func(a, b *Pilot) int { return strings.Compare(a.Name, b.Name) })
	for i, p := range pilots {
		if i == troubledShown {
			return append(lines, fmt.Sprintf("%d more pilots have such trouble", len(pilots)-i))
		}
		lines = append(lines, fmt.Sprintf("pilot %s at %s %s, so it gets no work", p.Name, p.Site, Words(p.ailment)))
	}
	return lines
}
