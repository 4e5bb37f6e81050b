package dispatch

import (
	"maps"
	"slices"

	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
)

// sites follows the directory's sites, and what their factories offer.
type sites struct {
	*generation
	sched    supplyScheduler
	reenrol  func(*site) // is called when what its pilots may run has changed
	byName   map[string]*site
	limited  map[uint64]map[string]bool // by task: its tags that name sites
	nextLent float64
}

// A site keeps the account of what it has lent, and of what it could.
type site struct {
	name      string
	region    string  // empty if the layout does not list it
	lent      float64 // core-seconds that have yet to be logged
	tally     tally
	factories map[string]*factory
	silent    map[string]*factory // whose offers have lapsed, and whose stakes have not
	price     float64             // of a core for an hour, at the dearest of those that have ever been silent, or of their pilots
	pilots    map[string]*pilot   // the newest incarnation of each name
	namesakes map[*pilot]bool     // the others that have been heard
	versions  map[string]uint32   // of the pilots in its tally
	busy      map[string]uint32   // those of them that have an attempt, by their region
	absent    absentees
	draining  bool
	downtimes []downtime // that are not over
	finishing []uint64   // the tasks whose pieces it takes all the same

	claimed, vouched []string // the tags that vouch last took and gave
}

func (ss *sites) get(name string) *site {
	if ss.byName[name] == nil {
		ss.byName[name] = &site{
			name: name, factories: map[string]*factory{}, silent: map[string]*factory{}, pilots: map[string]*pilot{}, namesakes: map[*pilot]bool{},
			versions: map[string]uint32{}, busy: map[string]uint32{},
		}
		ss.byName[name].follow(ss.generation)
	}
	return ss.byName[name]
}

// loan is the scheduler's name for a factory's offer.
func (s *site) loan(factory string) string { return s.name + "/" + factory }

// problem says why a factory of the site is failing, if one is.
func (s *site) problem() string {
	for _, key := range slices.Sorted(maps.Keys(s.factories)) {
		if problem := s.factories[key].problem; problem != "" {
			return problem
		}
	}
	return ""
}

// giveName makes p the pilot of its name, and returns the one that was.
func (s *site) giveName(p *pilot) *pilot {
	old := s.pilots[p.name]
	if s.pilots[p.name] = p; old != nil {
		s.namesakes[old] = true
	}
	delete(s.namesakes, p)
	return old
}

// passNames gives the names of pilots that have gone to those that live. A new leader cannot tell which of two is the newer.
func (s *site) passNames() {
	for p := range s.namesakes {
		if old := s.pilots[p.name]; !p.expired && p.hungUp == 0 && (old == nil || old.expired) {
			s.giveName(p)
		}
	}
}

func (ss *sites) sweep() {
	logLent := ss.now >= ss.nextLent && (ss.Unkept == nil || !ss.Unkept())
	if logLent {
		ss.nextLent = ss.now + ss.lease()
	}
	for _, s := range ss.byName {
		if logLent && s.lent > 0 {
			ss.log(&queue.Op{Lent: &queue.Lent{Site: s.name, CoreS: s.lent}}, nil)
			s.lent = 0
		}
		s.passNames()
		for key, f := range s.factories {
			if ss.now > f.until {
				s.silent[key], s.price = f, max(s.price, f.price())
				delete(s.factories, key)
				ss.sched.SetSupply(s.loan(key), schedule.Machine{}, 0)
			}
		}
		maps.DeleteFunc(s.silent, func(_ string, f *factory) bool { return ss.now > f.until+stakeLeases*ss.lease() })
	}
}
