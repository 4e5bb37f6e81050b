package schedule

import (
	"fmt"
	"strings"
)

// Policies returns the names that Config.Policy accepts, the default first.
func Policies() []string { return []string{"planned", "warm-first", "blind"} }

// A tier is one of a region's boards. Pilots take from the lowest that has a job for them.
type tier int

const (
	tiers    tier = 7
	unposted tier = -1
)

// A policy says where jobs stand, and what caches should fetch.
type policy interface {
	// post returns the board of r on which j belongs, and its rank there, lowest first.
	post(j *job, r *region) (tier, float64)
	// ranked reports whether a tier's boards go by rank alone, and not by fair share first.
	ranked(t tier) bool

	// admits reports whether r's caches can keep j's inputs while it runs.
	admits(j *job, r *region) bool
	// pressed reports whether j should not wait any longer for a steady machine.
	pressed(j *job) bool
	// overtake returns a job that should go before those on one of r's boards, if any.
	overtake(r *region, t tier, q *query, first *job) *job
	// drains reports whether p should be reserved for j even though j's class is not starved.
	drains(p *pilot, j *job) bool
	// makesRoom takes word that j is first in line for p and does not fit. It may displace p's jobs at once.
	// It reports whether displacing, now or later, makes a drain needless.
	makesRoom(p *pilot, j *job) bool
	// displace adds to bound the jobs that take the slots of others in r. Its free slots have been served.
	displace(r *region, bound []Binding) []Binding
	refit(j *job)    // its class has changed
	admitted(j *job) // to the window
	dropped(j *job)  // from it
	started(j *job, r *region)
	ended(j *job, r *region)
	pin(j *job, r *region) // it is bound there, but has not been started
	unpin(j *job, r *region)
	warmed(f *file, r *region, missingChange int64, before uint64)
	unavailable(f *file)
	// explain adds what the policy knows of the wait of j, which is nil if it is not in the window.
	explain(j *job, w *Wait)
	reset(r *region) // its caches have changed

	plan() (orders []Orders, more bool)
	due() float64
}

func newPolicy(name string, s *Scheduler) (policy, error) {
	switch name {
	case "", "planned":
		return newPlanner(s), nil
	case "warm-first":
		return warmFirst{}, nil
	case "blind":
		return blind{}, nil
	}
	return nil, fmt.Errorf("unknown policy %q: use one of %s", name, strings.Join(Policies(), ", "))
}

// passive is the part of a policy that leaves the links and caches to the readers.
type passive struct{}

func (passive) ranked(tier) bool                          { return false }
func (passive) admits(*job, *region) bool                 { return true }
func (passive) pressed(*job) bool                         { return true }
func (passive) refit(*job)                                {}
func (passive) overtake(*region, tier, *query, *job) *job { return nil }
func (passive) drains(*pilot, *job) bool                  { return false }
func (passive) makesRoom(*pilot, *job) bool               { return false }
func (passive) displace(_ *region, b []Binding) []Binding { return b }
func (passive) unavailable(*file)                         {}
func (passive) explain(*job, *Wait)                       {}
func (passive) admitted(*job)                             {}
func (passive) dropped(*job)                              {}
func (passive) started(*job, *region)                     {}
func (passive) ended(*job, *region)                       {}
func (passive) pin(*job, *region)                         {}
func (passive) unpin(*job, *region)                       {}
func (passive) warmed(*file, *region, int64, uint64)      {}
func (passive) reset(*region)                             {}
func (passive) plan() ([]Orders, bool)                    { return nil, false }
func (passive) due() float64                              { return never }

// arrivalRank puts a user's interrupted jobs first, then their small tasks, then the rest by task.
func arrivalRank(j *job) float64 {
	switch {
	case j.id.Attempt > 1:
		return -2
	case j.task.small():
		return -1
	}
	return float64(j.task.ID)
}

// blind ignores the caches. It exists for comparison.
type blind struct{ passive }

func (blind) post(j *job, r *region) (tier, float64) {
	if j.resume == r {
		return 0, arrivalRank(j)
	}
	return 1, arrivalRank(j)
}

// warmFirst gives a slot the warmest job that fits, else any job that fits. Warmth counts in quarters
// of a job's bytes; fair share chooses among users whose jobs are equally warm, and then their warmest goes.
type warmFirst struct{ passive }

func (warmFirst) post(j *job, r *region) (tier, float64) {
	missing := j.spots[r.index].missing
	switch {
	case j.resume == r:
		return 0, arrivalRank(j)
	case missing == 0:
		return 1, arrivalRank(j)
	case missing == j.bytes:
		return 6, arrivalRank(j)
	}
	cold := float64(missing) / float64(j.bytes)
	return 2 + tier(min(cold*4, 3)), cold
}
