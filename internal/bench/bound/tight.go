package bound

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// ErrTooLarge means that Tight would take hours.
var ErrTooLarge = errors.New("the tight bound is for scenarios of up to about 10,000 slots")

const mostShares = 2e7

// Tight returns a bound on the finish that also counts the copies between regions, and is never below the scenario's own.
// It assumes one thing more: that a job which does not stream has all its inputs in the region where it runs.
//
// Work may be split among regions at will, but a region must hold or fetch what it runs, and its slots and its link
// can do only so much. Give each region a price for work and one for bytes, and share each file's price among its readers.
// Any schedule then pays at least what each piece of work costs where it is cheapest, and cannot pay more than the
// regions could supply by its end. So any prices prove a bound, and better ones are only searched for.
func Tight(s *scenario.Scenario) (float64, error) {
	m := newMarket(s)
	if len(m.shares) > mostShares {
		return 0, ErrTooLarge
	}
	const rounds = 800
	best := s.ScoredFromS + s.Bounds.FinishS
	for r := range m.regions {
		m.regions[r].work.price, m.regions[r].bytes.price = 1/(m.regions[r].work.until(best)+1), 1/(m.regions[r].bytes.until(best)+1)
	}
	for round := range rounds {
		blur := 0.15 * math.Pow(0.03, float64(round)/rounds)
		proven := m.affordable(m.shop(blur), s.LimitS)
		best = max(best, proven)
		m.reprice(max(proven, best/2), blur)
	}
	return math.Floor((best-s.ScoredFromS)*1000) / 1000, nil
}

// A good is a region's slots or its link.
type good struct {
	supply
	price, bought float64
}

// An order is work that needs some files wherever it runs.
type order struct {
	work  float64
	needs []need
}

type need struct {
	file  int32
	bytes float64
	at    int // of its first region in market.shares
}

type market struct {
	regions []struct{ work, bytes good }
	orders  []order
	// By file, or by need, and then by region:
	held           []bool
	totals, shares []float64 // a reader bears its share, over the file's total, of the price
}

func newMarket(s *scenario.Scenario) *market {
	n, archive, rates, presence := len(s.Regions), s.Archive(), ratesOf(s), s.Presence()
	m := &market{regions: make([]struct{ work, bytes good }, n), held: make([]bool, n*len(s.Files)), totals: make([]float64, n*len(s.Files))}
	numbers, regions := map[string]int{}, s.SiteRegions()
	for i, r := range s.Regions {
		numbers[r.Name], m.regions[i].bytes.supply = i, rates.of(scenario.KindRegion, r.Name, r.LinkBytesPerS)
		m.regions[i].work.supply = machines(s, presence, func(p scenario.Pilot) int {
			if regions[p.Site] != r.Name {
				return 0
			}
			return p.Slots
		})
	}
	for _, w := range s.Warm {
		m.held[n*int(archive.Index(w.File))+numbers[w.Region]] = true
	}
	known := map[string]int{}
	add := func(work float64, needs []need) {
		key := fmt.Sprint(needs)
		if _, ok := known[key]; !ok {
			known[key], m.orders = len(m.orders), append(m.orders, order{needs: slices.Clone(needs)})
			for i := range needs {
				m.orders[len(m.orders)-1].needs[i].at = len(m.shares)
				m.shares = append(m.shares, slices.Repeat([]float64{1}, n)...)
			}
		}
		m.orders[known[key]].work += work
	}
	for i := range s.Jobs {
		if j := &s.Jobs[i]; j.Commits() && len(m.shares) <= mostShares {
			split(j, archive, add)
		}
	}
	return m
}

// split gives a job as the least parts of it that could run in different regions.
func split(j *scenario.Job, archive *scenario.Archive, add func(work float64, needs []need)) {
	var needs []need
	var weights []float64
	var total float64
	for _, name := range j.Inputs {
		f := archive.File(name)
		_, length := archive.Extent(j, f)
		weight := float64(length)
		if j.Divisible() {
			weight *= f.Weight()
		}
		needs, weights, total = append(needs, need{file: archive.Index(name), bytes: float64(length)}), append(weights, weight), total+weight
	}
	if moves := j.Divisible() || j.Streams() && j.Checkpoints; !moves || total == 0 {
		add(j.Work()+j.WastedS()*float64(j.Cores), needs)
		return
	}
	for i := range needs {
		add(j.Work()*weights[i]/total, needs[i:i+1])
	}
}

// shop returns what the orders cost where each is cheapest. It also spreads each over the regions that are within about blur of
// that, notes what they would buy there, and has the readers that would fetch a file bear more of its price next time.
func (m *market) shop(blur float64) (cost float64) {
	n := len(m.regions)
	clear(m.totals)
	for _, o := range m.orders {
		for _, need := range o.needs {
			for r := range n {
				m.totals[n*int(need.file)+r] += m.shares[need.at+r]
			}
		}
	}
	for r := range m.regions {
		m.regions[r].work.bought, m.regions[r].bytes.bought = 0, 0
	}
	bytes, costs := make([]float64, n), make([]float64, n)
	for _, o := range m.orders {
		clear(bytes)
		for _, need := range o.needs {
			for r := range n {
				if at := n*int(need.file) + r; !m.held[at] {
					m.shares[need.at+r] /= m.totals[at]
					bytes[r] += need.bytes * m.shares[need.at+r]
				}
			}
		}
		for r := range m.regions {
			costs[r] = o.work*m.regions[r].work.price + bytes[r]*m.regions[r].bytes.price
		}
		least, parts, all := slices.Min(costs), costs, 0.0
		cost += least
		for r := range parts {
			parts[r] = math.Exp(max(-30, (least-costs[r])/(blur*least+math.SmallestNonzeroFloat64)))
			all += parts[r]
		}
		for r := range parts {
			part := parts[r] / all
			m.regions[r].work.bought += part * o.work
			m.regions[r].bytes.bought += part * bytes[r]
			for _, need := range o.needs {
				if !m.held[n*int(need.file)+r] {
					m.shares[need.at+r] = (m.shares[need.at+r] + 1e-7) * (1 + 4*blur*part)
				}
			}
		}
	}
	return cost
}

// worth is that of all that the regions can supply by a time.
func (m *market) worth(t float64) (sum float64) {
	for _, r := range m.regions {
		sum += r.work.price*r.work.until(t) + r.bytes.price*r.bytes.until(t)
	}
	return sum
}

// affordable returns a time by which the regions cannot have supplied that much.
func (m *market) affordable(cost, limit float64) (early float64) {
	for late := limit; late-early > 1e-5*limit; {
		if middle := (early + late) / 2; m.worth(middle) < cost {
			early = middle
		} else {
			late = middle
		}
	}
	return early
}

// reprice raises the price of what is bought beyond its supply by a time, and lowers the others.
func (m *market) reprice(t, pace float64) {
	scale := m.worth(t)
	for r := range m.regions {
		for i, g := range []*good{&m.regions[r].work, &m.regions[r].bytes} {
			g.price *= math.Pow(min(max(g.bought/(g.until(t)+1e-9), 0.3), 3), pace*float64(1+i)) / scale
		}
	}
}

// until is the amount that a supply has given by a time.
func (s supply) until(t float64) (amount float64) {
	for _, l := range s {
		amount += l.amount * max(0, t-l.at)
	}
	return amount
}
