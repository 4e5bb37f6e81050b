package dispatch

import (
	"maps"
	"slices"

	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
)

// A site keeps the account of what it has lent, and of what it could.
type site struct {
	name         string
	region       string  // empty if the layout does not list it
	lent         float64 // core-seconds that have yet to be logged
	fault        string  // why one of its pilots was last rested, unless a job has succeeded there since
	faultUntil   float64 // or until this time, by which a pilot that is still bad is resting again
	lastCommit   float64 // when a job last committed there
	disksHealing float64 // until when a pilot whose disk answers again brings no news
	tally        tally
	factories    map[string]*factory
	pilots       map[string]*pilot // the newest incarnation of each name
	versions     map[string]uint32 // of the pilots in its tally
	busy         map[string]uint32 // those of them that have an attempt, by their region
	draining     bool
	tags         map[string]map[uint64]bool // that it has for the tasks that are limited to it
}

func (r *reconciler) site(name string) *site {
	if r.sites[name] == nil {
		r.sites[name] = &site{
			name: name, factories: map[string]*factory{}, pilots: map[string]*pilot{},
			versions: map[string]uint32{}, busy: map[string]uint32{}, tags: map[string]map[uint64]bool{},
		}
		r.sites[name].follow(r.dir)
	}
	return r.sites[name]
}

// loan is the scheduler's name for a factory's offer.
func (s *site) loan(factory string) string { return s.name + "/" + factory }

// problem says why the site is failing, if it is.
func (s *site) problem() string {
	for _, key := range slices.Sorted(maps.Keys(s.factories)) {
		if problem := s.factories[key].problem; problem != "" {
			return problem
		}
	}
	return s.fault
}

func (r *reconciler) sweepSites() {
	logLent := r.now >= r.nextLent
	if logLent {
		r.nextLent = r.now + r.lease()
	}
	for _, s := range r.sites {
		if logLent && s.lent > 0 {
			r.log(&queue.Op{Lent: &queue.Lent{Site: s.name, CoreS: s.lent}}, nil)
			s.lent = 0
		}
		if r.now > s.faultUntil {
			s.fault = ""
		}
		for key, f := range s.factories {
			if r.now > f.until {
				delete(s.factories, key)
				r.sched.SetSupply(s.loan(key), schedule.Machine{}, 0)
			}
		}
	}
}
