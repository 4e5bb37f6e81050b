package hours

import (
	"cmp"
	"math"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule"
)

const (
	// fullLink is the share of its rate from which a link is taken to be the limit.
	fullLink = 0.7
	// brimful is the share from which it is, unless fetches from other sources show otherwise: a link that carries a little less than its stated rate has a queue too.
	brimful = 0.9
	// farSlower is how many times slower one way must be than its like, before it is blamed in place of what they share.
	farSlower = 2
	// memoryLeases is the time over which rates are judged.
	memoryLeases = 5
)

// A region is what the Clerk knows of one.
type region struct {
	name         string
	flow         schedule.Inflow
	got, awaited float64        // bytes that came over its link, and seconds for which some were asked for, lately
	waits        api.FetchWaits // lately
	full         bool
	rate         float64            // of its link while it is in use
	miss         key                // what a wait for bytes that it lacks is put down to; zero while none are asked for
	drew         map[string]float64 // by origin: its rate when it last drew on that, if that filled its link
	sites        []*site
	idle         float64 // cores
	uploading    float64 // cores that those attempts had
}

// A site is what the Clerk knows of one.
type site struct {
	name         string
	region       *region
	waited, read float64 // seconds and bytes, lately, for what the caches had
	slow         bool    // far more than at another site of its region
}

func (c *Clerk) region(name string) *region {
	if c.regions[name] == nil {
		c.regions[name] = &region{name: name, drew: map[string]float64{}}
	}
	return c.regions[name]
}

func (c *Clerk) site(name, region string) *site {
	s := c.sites[name]
	if s == nil || s.region.name != region {
		s = &site{name: name, region: c.region(region)}
		c.sites[name] = s
	}
	return s
}

// fade is what is left of a recent figure after the time since the last look.
func (c *Clerk) fade(s Scene) float64 { return math.Exp((c.looked - s.Now) / (memoryLeases * s.Lease)) }

// judgeLinks decides, for each region, whether its link or an origin keeps data from it.
//
// A link that is in use and not full is held back by its origin, unless another region gets far more from that same origin.
// One that is nearly full may be either. Fetches wait at the narrowest place, so it is the origin if they have waited longer
// there than for the link, or if the origin is nearer to its own stated rate than the link is.
func (c *Clerk) judgeLinks(s Scene, seen map[string]Region) {
	c.flows = c.flows[:0]
	best := map[string]float64{}
	c.gaugeOrigins(s)
	for _, f := range c.planner.Inflows() {
		r := c.region(f.Region)
		if r.flow, c.flows = f, append(c.flows, r); f.Busy {
			r.got, r.awaited = r.got*c.fade(s)+seen[r.name].Fetched, r.awaited*c.fade(s)+s.Now-c.looked
			trust := s.Lease / 2 // the first bytes take a while to be told of
			r.waits.Add(&r.waits, c.fade(s)-1)
			r.waits.Add(seen[r.name].Waits, 1)
			r.rate, r.drew[f.Origin] = (r.got+trust*f.Top)/(r.awaited+trust), 0
			forLink, atOrigin := r.waits.Split()
			gauged := r.waits.GetOfOthers() >= 1 // or the link's own queue cannot be told from the origin's
			queued := f.Origin != "" && atOrigin > forLink && (gauged || seen[r.name].Capped && r.rate < brimful*f.Top)
			spent := c.origins[f.Origin].load()*f.Top > r.rate && r.rate < brimful*f.Top
			if r.full = r.rate >= fullLink*f.Top && !queued && !spent; r.full {
				r.drew[f.Origin] = r.rate
			}
		}
		for origin, rate := range r.drew {
			best[origin] = max(best[origin], rate)
		}
	}
	for _, r := range c.flows {
		switch f := r.flow; {
		case seen[r.name].CutOff, f.Busy && r.full:
			r.miss = key{Link, r.name}
		case f.Caches == 0:
			r.miss = key{Cache, r.name}
		case f.Stuck != "":
			r.miss = key{Origin, f.Stuck}
		case f.Busy && best[f.Origin] > farSlower*r.rate:
			r.miss = key{Link, r.name}
		case f.Busy:
			r.miss = key{Origin, f.Origin}
		case f.Crowded:
			r.miss = key{CacheRoom, r.name}
		default:
			r.miss = key{}
		}
	}
}

// An origin has what it has lately sent, and could have at its stated rate.
type origin struct{ sent, allowed float64 }

func (o origin) load() float64 { return o.sent / max(o.allowed, 1) }

// gaugeOrigins follows those whose rate the layout has.
func (c *Clerk) gaugeOrigins(s Scene) {
	was := c.origins
	c.origins = map[string]origin{}
	for name, rate := range s.Egress {
		if o := was[name]; rate > 0 {
			c.origins[name] = origin{o.sent*c.fade(s) + s.Origins[name], o.allowed*c.fade(s) + rate*(s.Now-c.looked)}
		}
	}
}

// judgeSites finds those whose jobs wait far longer for each byte than others that read the same caches. Their figures then fade.
func (r *region) judgeSites(fade float64) {
	best := math.Inf(1)
	for _, s := range r.sites {
		if s.read > 0 {
			best = min(best, s.waited/s.read)
		}
	}
	for _, s := range r.sites {
		s.slow = s.waited > farSlower*best*s.read
		s.waited, s.read = s.waited*fade, s.read*fade
	}
}

// stall divides the seconds for which an attempt waited while it read some bytes, of which the caches had to fetch some.
func (s *site) stall(seconds, read, missed float64) [2]share {
	r, fetching := s.region, 0.0
	if missed > 0 {
		fetching = min(seconds, max(seconds*missed/max(read, missed), missed/max(cmp.Or(r.rate, r.flow.Top), 1)))
	} else if read <= 0 && r.miss != (key{}) { // nothing has come yet
		fetching = seconds
	}
	if read > 0 {
		s.waited, s.read = s.waited+seconds-fetching, s.read+read
	}
	serving := key{Cache, r.name}
	if s.slow {
		serving = key{SiteLink, s.name}
	}
	return [2]share{{cmp.Or(r.miss, key{Link, r.name}), fetching}, {serving, seconds - fetching}}
}

// blame gives the cause of a sampled job's not starting in a region that has room for it.
func (c *Clerk) blame(h *schedule.Holdups, in int) key {
	r := c.flows[in]
	switch h.In[in] {
	case schedule.NoData:
		if r.miss == (key{}) && h.Awaits >= 0 {
			r = c.flows[h.Awaits]
		}
		return cmp.Or(r.miss, key{kind: Scheduler})
	case schedule.NoCacheRoom:
		return key{CacheRoom, r.name}
	case schedule.NoReading:
		for _, s := range r.sites {
			if s.slow {
				return key{SiteLink, s.name}
			}
		}
		return key{Cache, r.name}
	case schedule.NoWayOut:
		return key{Upload, r.name}
	}
	return key{kind: Scheduler}
}
