package schedule

import (
	"math"

	"example.org/tess/internal/control/schedule/balance"
)

// A Budget is what some factories may yet add together. A limit that is not set is infinite.
type Budget struct{ Cores, PerHour float64 }

// A Bid is a factory's wish for more pilots, all of which would find work.
type Bid struct {
	Region, Site  string
	Pilots, Cores int     // the latter of each
	PerHour       float64 // for each
	Coming        int     // pilots that it has asked for already
}

// keenness is the power by which a core is worth more in a region that would finish later. One that needs a fifth longer is worth twice the price.
const keenness = 4

// Divide returns how many pilots each bid gets of a budget. They go where the plan would otherwise end last, for what they take of the scarcer limit.
func (s *Scheduler) Divide(left Budget, bids []Bid) (grants []int) {
	grants = make([]int, len(bids))
	added, wished := map[string]float64{}, Budget{}
	for _, b := range bids {
		added[b.Region] += float64(b.Coming * b.Cores)
		wished.Cores, wished.PerHour = wished.Cores+float64(b.Pilots*b.Cores), wished.PerHour+float64(b.Pilots)*b.PerHour
	}
	byMoney := wished.PerHour/left.PerHour > wished.Cores/left.Cores
	for {
		best, most := -1, math.Inf(-1)
		for i, b := range bids {
			if grants[i] >= b.Pilots || float64(b.Cores) > left.Cores || b.PerHour > left.PerHour+1e-9 {
				continue
			}
			cost := math.Log(b.PerHour/float64(b.Cores) + 1e-9)
			if !byMoney { // the price only settles near ties
				cost /= 16
			}
			if worth := keenness*math.Log(s.need(b, added[b.Region])) - cost; worth > most {
				best, most = i, worth
			}
		}
		if best < 0 {
			return grants
		}
		b := bids[best]
		fit := min(float64(b.Pilots-grants[best]), left.Cores/float64(b.Cores), (left.PerHour+1e-9)/b.PerHour)
		n := max(min(int(fit), grants[best]/16), 1) // a large budget goes in larger steps
		grants[best] += n
		added[b.Region] += float64(n * b.Cores)
		left.Cores, left.PerHour = left.Cores-float64(n*b.Cores), left.PerHour-float64(n)*b.PerHour
	}
}

// need is how long a bid's region would take, with so many more cores, for the work that the plan gives it and whose inputs it has.
// It counts for less where the cores would wait for the site's link or the caches.
func (s *Scheduler) need(b Bid, more float64) float64 {
	g := s.state
	r := g.Region(b.Region)
	planned := &g.Plan.Regions[r.Index]
	work := max(planned.Finish*planned.Markets[balance.AnyCore].Cores-planned.Incoming, 0)
	return (min(work/(float64(r.Cores)+more+1), 4*g.Remaining()) + g.Length/10) * r.Fed(b.Site, more)
}
